package billstream

import (
	"fmt"
	"maps"
	"math/big"
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/biller/billing/history"
	"github.com/larchpoint/plimsoll/internal/biller/billing/lines"
	"github.com/larchpoint/plimsoll/internal/biller/billing/sets"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func hour(n int) event.Time { return billingtest.Start.Add(time.Duration(n) * time.Hour) }

// usage is a made-up row. Each of its lines has a meter whose sum depends on amount.
type usage struct {
	tenant string
	lines  int
	amount uint64
}

// madeRows implements lines.Rows.
type madeRows []billing.Line

func (madeRows) Adjust(lines.Account, *lines.Time) {}

func (r madeRows) Time(a lines.Account) lines.Time {
	return lines.Time{r[a.Tenant].Running, r[a.Tenant].Sized[0], r[a.Tenant].Sized[1]}
}

func (r madeRows) Complete(a lines.Account, sizes, meters []lines.Named, list lines.List) {
	r[a.Tenant].Sizes, r[a.Tenant].Meters, r[a.Tenant].Lines = sizes, meters, list
}

// windowWith returns the nth window, for a Session to write.
func windowWith(n int, life uint64, usages ...usage) *core.Window {
	rows, clerk := make(madeRows, len(usages)), lines.Clerk{Ledger: new(lines.Room).NewLedger()}
	gpus := sets.Sizes(sets.AppendSizes(nil, []event.Value{{Name: "gpu", Amount: 2}}))
	for i, u := range usages {
		account, charge := lines.Account{Tenant: uint32(i)}, lines.Time{{u.amount}, {2000 * u.amount}, {4096 * u.amount}}
		all := u.amount * uint64(max(u.lines, 1))
		rows[i].Tenant = u.tenant
		rows[i].Usage = billing.Usage{Events: 3, Running: billing.Sum{all}, Sized: [2]billing.Sum{{2000 * all}, {4096 * all}}}
		for line := range u.lines {
			dimensions := sets.Dimensions(fmt.Sprintf(`{"model":"%07d","region":"eu"}`, line))
			clerk.AddTime(account, dimensions, gpus, &charge)
			clerk.AddMeter(account, dimensions, "tokens", billing.Sum{u.amount + uint64(line)})
		}
	}
	clerk.Flush()
	closing := clerk.Ledger.Close()
	for stripe := range lines.Stripes {
		testkit.OK(closing.Finish(stripe, rows))
	}
	return &core.Window{Start: hour(n), End: hour(n + 1), Lives: []uint64{life}, Bill: billing.Bill{Lines: rows}}
}

// writer stands in for a biller.
type writer struct {
	*billdb.Session
	db *billdb.DB
}

func openWriter(t testing.TB, dsn string) writer {
	db := testkit.Must(billdb.Open(t.Context(), dsn))
	t.Cleanup(func() { _ = db.Close() })
	testkit.Must(db.Pin(t.Context(), billdb.Pin{Cells: []billdb.Cell{{ID: 1, Name: "c"}}, WindowSeconds: 3600}))
	return writer{testkit.Must(db.Load(t.Context())), db}
}

// commit writes windows at some time. The checkpoint tells the next Session which life they had.
func (w writer) commit(t testing.TB, now event.Time, windows ...*core.Window) {
	checkpoint := &core.Checkpoint{State: billing.State{AsOf: hour(0), File: 1}, Lives: windows[0].Lives}
	write := &billdb.Write{Windows: windows, ClosedAt: now, Checkpoint: checkpoint}
	if w.Base() == nil {
		write.Pages = []history.Page{history.NewPage(1, 0, history.End, nil)}
	}
	w.NumberFrom(int64(now))
	testkit.Check(t, w.Write(t.Context(), write))
}

func openStream(t testing.TB, dsn string) *Stream {
	stream := testkit.Must(Open(t.Context(), dsn))
	t.Cleanup(func() { _ = stream.Close() })
	return stream
}

// follower keeps a cursor and charges each id once, as the manual says to.
type follower struct {
	cursor  bills.Cursor
	charged map[string]bills.Row
	through event.Time // the end of the last window
	repeats int
}

// take charges a page, and returns an error if the page breaks a promise of the stream.
func (f *follower) take(page *bills.Page) error {
	if f.charged == nil {
		f.charged = map[string]bills.Row{}
	}
	if page.Behind && (!page.Empty() || page.Cursor != f.cursor) {
		return fmt.Errorf("a database that is behind gives %+v", page)
	}
	for _, row := range page.Rows {
		first, repeated := f.charged[row.ID]
		switch {
		case row.Start < f.through:
			return fmt.Errorf("row %s comes after its window", row.ID)
		case repeated && string(first.AppendJSON(nil)) != string(row.AppendJSON(nil)):
			return fmt.Errorf("row %s has changed", row.ID)
		case repeated:
			f.repeats++
		}
		f.charged[row.ID] = row
	}
	for _, window := range page.Windows {
		if window.Start != f.through && f.through != event.Unset {
			return fmt.Errorf("window %v follows the window that ends at %v", window.Start, f.through)
		}
		f.through = window.End
	}
	f.cursor = page.Cursor
	return nil
}

func (f *follower) catchUp(t testing.TB, stream *Stream, limit int) error {
	for {
		page, err := stream.Read(t.Context(), f.cursor, limit)
		if err != nil {
			return err
		}
		if limit > 0 && max(len(page.Rows), len(page.Windows)) > limit {
			return fmt.Errorf("a page has %d rows and %d windows, with a limit of %d", len(page.Rows), len(page.Windows), limit)
		}
		if err := f.take(page); err != nil || !page.More {
			return err
		}
	}
}

// totals adds up amounts by window, tenant, dimensions and kind. It has no sum of 0.
type totals map[string]*big.Int

func (sums totals) add(key string, l billing.RowLine) {
	named := namedSums(sums)
	named.add(map[string]*big.Int{key + " running": l.RunningUS, key + " vcpu": l.VCPUMilliUS, key + " memory": l.MemoryMiBUS})
	for name, sum := range l.Values {
		named.add(map[string]*big.Int{key + " meter " + name: sum})
	}
	for name, sum := range l.SizesUS {
		named.add(map[string]*big.Int{key + " size " + name: sum})
	}
}

func (sums totals) addRow(start event.Time, tenant string, events uint64, whole billing.RowLine, lines []billing.RowLine) {
	key := fmt.Sprintf("%v %q", start, tenant)
	namedSums(sums).add(map[string]*big.Int{key + " events": new(big.Int).SetUint64(events)})
	sums.add(key, whole)
	for _, line := range lines {
		sums.add(fmt.Sprint(key, line.Dimensions), line)
	}
}

func rowLine(dimensions map[string]string, a bills.Amounts) billing.RowLine {
	return billing.RowLine{Dimensions: dimensions, RunningUS: a.RunningUS, VCPUMilliUS: a.VCPUMilliUS, MemoryMiBUS: a.MemoryMiBUS, Values: a.Values, SizesUS: a.SizesUS}
}

// compare returns an error unless the follower has exactly the rows, lines and windows that `plimsoll bills` reads.
func (f *follower) compare(t testing.TB, db *billdb.DB) error {
	charged, billed, reader := totals{}, totals{}, db.LineReader()
	for _, row := range f.charged {
		var lines []billing.RowLine
		for _, line := range row.Lines {
			lines = append(lines, rowLine(line.Dimensions, line.Amounts))
		}
		charged.addRow(row.Start, row.Tenant, row.Events, rowLine(nil, row.Amounts), lines)
	}
	for row, err := range db.Rows(t.Context(), 0, 0) {
		testkit.Check(t, err)
		var lines []billing.RowLine
		for line, err := range reader.Lines(t.Context(), &row) {
			lines = append(lines, testkit.Must(line, err))
		}
		billed.addRow(row.Start, row.Tenant, row.Events, row.Whole(), lines)
	}
	charged, billed = namedSums(charged).withoutZeros(), namedSums(billed).withoutZeros()
	for _, key := range slices.AppendSeq(slices.Collect(maps.Keys(charged)), maps.Keys(billed)) {
		if charged[key] == nil || billed[key] == nil || charged[key].Cmp(billed[key]) != 0 {
			return fmt.Errorf("%s: the follower has charged %v, and the bills have %v", key, charged[key], billed[key])
		}
	}
	if closed := testkit.Must(db.ClosedThrough(t.Context())); f.through != closed {
		return fmt.Errorf("the follower has windows through %v, and the database through %v", f.through, closed)
	}
	return nil
}
