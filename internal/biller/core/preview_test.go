package core_test

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/biller/billing/tags"
	"github.com/larchpoint/plimsoll/internal/biller/core/memdb"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

// previewOf returns the rows of a preview, by window and then by tenant.
func previewOf(t *testing.T, b *memdb.Biller, q billing.Question) (rows []billing.Row, answer billing.Answer) {
	q.Until, q.Windows = max(q.Until, b.Shown()+1), 1000
	q.Visit = func(window event.Time, row *billing.Line) error {
		rows = append(rows, billingtest.RowOf(row, window, window.Add(b.WindowLength())))
		return nil
	}
	answer, err := b.Preview(q)
	if !errors.Is(err, billing.ErrBusy) {
		testkit.Check(t, err)
	}
	slices.SortFunc(rows, func(a, b billing.Row) int {
		return strings.Compare(fmt.Sprint(int64(a.Start), a.Tenant), fmt.Sprint(int64(b.Start), b.Tenant))
	})
	return rows, answer
}

// onlooker asks for previews wherever the biller lets another goroutine in, and holds each to the naive rules.
type onlooker struct {
	*trial
	tenants []string
	landed  map[journalKey]int // how many events of each journal the present biller has read
	latest  event.Time         // of those events
	asking  bool
	seen    *sights
}

type journalKey struct {
	cell int
	event.Producer
}

// sights counts the previews that were checked, by what made them hard.
type sights struct{ all, guessed, inRound, uncommitted, ahead, replayed, stalled int }

// watch has a new biller's previews checked.
func (o *onlooker) watch(b *memdb.Biller) {
	o.landed, o.latest = map[journalKey]int{}, event.Unset
	var reading *reader.Page
	lookSeldom := func(rarity int) {
		if reading == nil && !o.asking && b.Shown() != event.Unset && o.r.IntN(rarity*(len(o.cells[0])*o.Cells/2+int(o.End.Sub(billingtest.Start)/o.Window))) == 0 {
			o.asking = true
			o.look(b)
			o.asking = false
		}
	}
	look := func() { lookSeldom(1) }
	b.Guard.OnOpen = look
	inRound := 0 // how often the present round has opened the guard
	b.Book().Guard.OnOpen = func() {
		switch inRound++; {
		case !b.Book().InRound():
			inRound = 0
			lookSeldom(2)
		case inRound <= ident.Shards:
			lookSeldom(60)
		default: // the few openings among the meters come after those between the shards
			lookSeldom(6)
		}
	}
	b.OnFolding = func(slot int, page *reader.Page) func() {
		reading = page
		for _, batch := range page.Batches {
			if batch.Columns == nil {
				batch.Columns = testkit.Must(new(reader.Decoder).Decode(batch.Encoded))
			}
			o.latest = max(o.latest, slices.Max(append(slices.Clip(batch.Times), event.Unset)))
			key := journalKey{slot, batch.Producer}
			o.landed[key] = max(o.landed[key], int(batch.FirstSeq)+batch.Len()-1)
		}
		return func() {
			reading = nil
			look()
		}
	}
}

// known returns a tenant's history, as far as the biller has read it or has billed the tenant.
func (o *onlooker) known(tenant string, billed event.Time) billingtest.History {
	h := o.History
	h.Journals = slices.Clone(h.Journals)
	for i := range h.Journals {
		j := &h.Journals[i]
		n := o.landed[journalKey{j.Cell, j.Producer}]
		j.Events = slices.Clone(j.Events)
		for k, e := range j.Events {
			if e.Tenant != tenant || k >= n && e.Time >= billed { // the stand-in keeps the seqs of the others
				j.Events[k] = event.Event{Type: event.Usage, Time: event.MaxTime}
			}
		}
	}
	return h
}

func (o *onlooker) look(b *memdb.Biller) {
	tenants := slices.DeleteFunc(slices.Clone(o.tenants), func(string) bool { return o.r.IntN(2) == 0 })
	q := billing.Question{Wanted: b.Wanted(tenants), Until: o.latest + 1}
	switch o.r.IntN(8) {
	case 0:
		q.Wanted, tenants = tags.Share(0, 1), o.tenants
	case 1:
		q.Enough = b.Shown().Add(-o.Window)
	}
	rows, answer := previewOf(o.T, b, q)
	if answer.To == event.Unset && b.Book().Store().HasStowed.Load() {
		return
	}
	for _, tenant := range tenants {
		closed, charged := answer.Closed.Of(tenant), answer.Charged.Of(tenant)
		if want := max(o.db.ClosedThrough, o.db.Closed.Of(tenant)); closed != want {
			o.Fatalf("the open windows of %q begin at %v, and the closed ones end at %v", tenant, closed, want)
		}
		if charged <= b.Shown() && (q.Enough == event.Unset || charged < q.Enough) {
			o.Fatalf("%q is charged up to %v, and the cells have shown %v", tenant, charged, b.Shown())
		}
		got := slices.DeleteFunc(slices.Clone(rows), func(r billing.Row) bool { return r.Tenant != tenant })
		rows = slices.DeleteFunc(rows, func(r billing.Row) bool { return r.Tenant == tenant })
		if o.seen.all++; answer.Guessed {
			o.seen.guessed++
			continue
		}
		var want []billing.Row
		h := o.known(tenant, b.Book().Reached(tenant))
		for start := max(closed, billingtest.Start.Window(o.Window)); start < charged; start = start.Add(o.Window) {
			want = append(want, h.CloseAt(start, min(start.Add(o.Window), charged)).Rows...)
		}
		if got, want := billingtest.Text(got), billingtest.Text(want); got != want {
			o.Fatalf("the usage of %q from %v to %v is\n%swant\n%s", tenant, closed, charged, got, want)
		}
		o.count(b.Book(), tenant, closed, charged)
	}
	if len(rows) > 0 {
		o.Fatalf("a preview of %q has the rows\n%s", tenants, billingtest.Text(rows))
	}
}

func (o *onlooker) count(book *billing.Book, tenant string, closed, charged event.Time) {
	switch {
	case book.InRound():
		o.seen.inRound++
	case book.Reached(tenant).Window(o.Window) > closed:
		o.seen.uncommitted++
	case closed > o.db.ClosedThrough:
		o.seen.ahead++
	case book.AsOf < closed:
		o.seen.replayed++
	case charged > closed.Add(2*o.Window):
		o.seen.stalled++
	}
}

// At every moment, a tenant's open rows begin where its committed ones end, and are what the naive rules give for
// the events read so far. That holds in the middle of a seal, a slice, a close, an early close and a checkpoint, and after a restart.
func TestUsageIsThatOfTheNaiveRules(t *testing.T) {
	testkit.Slow(t)
	for kind, generate := range map[string]func(uint64) billingtest.History{
		"dense": billingtest.Generate, "lives": billingtest.GenerateLives, "moves": billingtest.GenerateMoves, "tracked": billingtest.GenerateTracked,
		"reboots": billingtest.GenerateReboots, "silent reboots": billingtest.GenerateSilentReboots,
	} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			var seen sights
			for seed := range uint64(testkit.Seeds(*seeds) / 5) {
				t.Run(fmt.Sprint(seed), func(t *testing.T) { lookOn(t, generate(seed).WithSets(seed).AmongTenants(3), seed, &seen) })
			}
			t.Logf("%+v", seen)
			if !testing.Short() && (2*seen.guessed > seen.all || min(seen.inRound, seen.uncommitted, seen.ahead, seen.stalled) == 0 || kind == "dense" && seen.replayed == 0) {
				t.Errorf("the histories are too easy: %+v", seen)
			}
		})
	}
}

func lookOn(t *testing.T, h billingtest.History, seed uint64, seen *sights) {
	x := newTrial(t, h, seed)
	x.faults = []float64{0, 0.02, 0.3}[x.r.IntN(3)]
	x.config.LongestSlice = x.Window / time.Duration(1+x.r.IntN(5))
	x.config.ShortestSlice = x.config.LongestSlice / []time.Duration{1, 12}[x.r.IntN(2)]
	x.config.MaxDormant *= x.r.IntN(2)
	if x.r.IntN(4) == 0 {
		x.config.MaxBytes = 1 << 10
	}
	x.config.ByTenant = seed%2 == 0
	x.land()
	tenants := map[string]bool{}
	for name := range h.Names() {
		tenants[name.Tenant] = true
	}
	o := &onlooker{trial: x, tenants: slices.Sorted(maps.Keys(tenants)), seen: seen}
	x.watch = o.watch
	x.finish()
	x.check(t.Name())
}
