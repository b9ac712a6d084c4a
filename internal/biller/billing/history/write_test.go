package history_test

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/larchpoint/plimsoll/internal/biller/billing/history"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// oneFile is a store that can only be scanned.
type oneFile struct {
	history.Store
	pages []history.Page
}

func (f *oneFile) Put(pages []history.Page) error {
	f.pages = append(f.pages, pages...)
	return nil
}

func (f *oneFile) Scan(_, from int64, limit int) ([]history.Page, error) {
	at := slices.IndexFunc(f.pages, func(p history.Page) bool { return p.Last >= from })
	return f.pages[at:min(at+limit, len(f.pages))], nil
}

func TestARunHasEachRecordOnceAndInOrder(t *testing.T) {
	const records, bodyBytes = 20_000, 200
	random := rand.New(rand.NewPCG(1, 2))
	for name, c := range map[string]struct {
		locator    func() int64
		leastParts int
	}{
		"spread out":    {random.Int64, 7},
		"one tenant":    {func() int64 { return 5<<32 + random.Int64N(1<<32) }, 7},
		"few locators":  {func() int64 { return random.Int64N(3) }, 3},
		"all at an end": {func() int64 { return random.Int64N(2) * history.End }, 2},
	} {
		t.Run(name, func(t *testing.T) {
			lists, want := make([][]byte, 300), map[uint64]int64{}
			for n := range uint64(records) {
				want[n] = c.locator()
				i := random.IntN(len(lists))
				lists[i] = history.AppendRecord(lists[i], want[n], binary.BigEndian.AppendUint64(make([]byte, bodyBytes), n))
			}
			store, parts := &oneFile{}, 0
			run, err := history.Write(store, 1, lists, func(tasks int, do func(int) error) error {
				parts = tasks
				for task := range tasks {
					testkit.Check(t, do(task))
				}
				return nil
			})
			testkit.Check(t, err)
			if parts < c.leastParts {
				t.Errorf("written in %d parts, want at least %d", parts, c.leastParts)
			}
			var last int64
			testkit.Check(t, history.Range(store, []history.Run{run}, 0, history.End, func(locator int64, body []byte) error {
				n := binary.BigEndian.Uint64(body[bodyBytes:])
				if wanted, ok := want[n]; !ok || wanted != locator || locator < last {
					t.Fatalf("record %d is at %d, after %d; expected: %v, at %d", n, locator, last, ok, wanted)
				}
				delete(want, n)
				last = locator
				return nil
			}))
			if len(want) > 0 {
				t.Errorf("%d records are missing", len(want))
			}
		})
	}
}
