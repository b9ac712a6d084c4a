package billing_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/biller/billing/history"
	"github.com/larchpoint/plimsoll/internal/biller/core/memdb"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// listMany closes a window in which each of many sandboxes is unwatched, in several slices and with restarts. Some began before
// the history, and a later stop takes back part of what others have listed.
func listMany(t *testing.T, seed uint64, maxBytes int64) billing.Bill {
	const slicesEach, slice = 6, 10 * time.Second
	r, now, dir := rand.New(rand.NewPCG(seed, 5900)), billingtest.Start.Window(time.Minute), t.TempDir()
	options := billing.Options{Cells: 1, Window: time.Minute, MaxBytes: maxBytes, MaxDormant: 1 << 18, Pages: new(memdb.DB)}
	options.Scratch = func() (billing.Scratch, error) { return os.CreateTemp(dir, "") }
	book, seq := billing.New(options, 1), event.Seq(1)
	t.Cleanup(func() { book.Discard() })
	book.Since = now.Add(-5 * time.Minute)
	var running []event.Event
	for range slicesEach {
		var b event.Builder
		for _, e := range running[:len(running)/2] {
			b.Add(&event.Event{Type: event.Reap, Tenant: e.Tenant, Sandbox: e.Sandbox, Time: now, ReportedTime: e.Time.Add(-time.Second), Tracked: true})
		}
		running = nil
		for range 1 + r.IntN(1500) {
			e := event.Event{Type: event.Claim, Tenant: fmt.Sprint("t", r.IntN(7)), Sandbox: fmt.Sprint(r.Uint64()), Time: now, Tracked: true}
			e.ReportedTime, e.Values = now.Add(-time.Duration(2+r.IntN(400))*time.Second), []event.Value{{Name: event.LeaseMS, Amount: 10_000}}
			b.Add(&e)
			e.Type, e.ReportedTime, e.Boot = event.Renew, event.Unset, event.Boot(strings.Repeat("b", event.BootBytes))
			b.Add(&e)
			running = append(running, e)
		}
		folder := book.Folder()
		folder.Cut(now.Add(slice))
		testkit.Must(folder.Fold([]billing.Batch{{Producer: event.Producer{Host: "h", Epoch: 1}, FirstSeq: seq, Columns: &b.Columns}}, now))
		for end := now.Add(slice); now < end; now = book.AsOf {
			testkit.Check(t, book.Advance(folder.Seal(now, end)))
		}
		if seq += event.Seq(b.Len()); r.IntN(2) == 0 {
			saved, _, err := book.Save()
			testkit.Check(t, err)
			book.Discard()
			book = billing.New(options, saved.File+1)
			testkit.Check(t, book.Load(saved))
		}
	}
	return testkit.Must(book.Close())
}

func readUnresolved(bill *billing.Bill) (all []billing.Unresolved) {
	for next := bill.UnresolvedReader(); len(all) < bill.UnresolvedCount(); {
		all = append(all, testkit.Must(next()))
	}
	return all
}

func TestBug5900UnresolvedEntriesLeaveMemoryAndStayTheSame(t *testing.T) {
	for seed := range uint64(4) {
		want, got := listMany(t, seed, 1<<30), listMany(t, seed, 64<<10<<(2*seed))
		if len(want.Unresolved) < 2000 || len(want.UnresolvedByReason()) < 2 || len(got.Unresolved) > 0 {
			t.Fatalf("seed %d: of %v, %d are in memory", seed, want.UnresolvedByReason(), len(got.Unresolved))
		}
		for _, dropped := range []string{"none", "t0"} {
			for _, bill := range []*billing.Bill{&want, &got} {
				testkit.Check(t, bill.DropUnresolved(func(u billing.Unresolved) bool { return u.Tenant == dropped }))
			}
			if !slices.Equal(readUnresolved(&got), want.Unresolved) || got.FirstUnresolved() != want.Unresolved[0] || got.Counts != want.Counts ||
				fmt.Sprint(got.UnresolvedByReason()) != fmt.Sprint(want.UnresolvedByReason()) {
				t.Errorf("seed %d, without %s: it lists %v, and not %v", seed, dropped, got.UnresolvedByReason(), want.UnresolvedByReason())
			}
		}
	}
}

func FuzzSavedEntries(f *testing.F) {
	f.Add([]byte("\x02\x04\x07guessed\x01t\x01s\x00\x00"))
	f.Fuzz(func(t *testing.T, content []byte) {
		options := billing.Options{Cells: 1, Window: time.Minute, Pages: new(memdb.DB)}
		saved, _, err := billing.New(options, 2).Save()
		testkit.Check(t, err)
		saved.Entries = 1
		testkit.Check(t, options.Pages.Put([]history.Page{history.NewPage(1, 0, history.End, content)}))
		if book := billing.New(options, saved.File+1); book.Load(saved) == nil {
			_, _ = book.Close() // it must neither panic nor hang
		}
	})
}
