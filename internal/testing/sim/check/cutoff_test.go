package check

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/truth"
	"github.com/larchpoint/plimsoll/reader"
)

func second(n float64) event.Time { return origin.Add(time.Duration(n * float64(time.Second))) }

// absence is a host that lands its first window, is passed at the end of the second, and lands the rest in the third.
type absence struct {
	pages   [2]reader.Page
	markers []Marker
}

func newAbsence() *absence {
	events := saved()
	batch := func(from int) (reader.Batch, event.Tally) {
		b := reader.Batch{Producer: host, FirstSeq: event.Seq(from + 1), Columns: columns(events[from : from+4])}
		for _, tally := range b.Tallies(host.DigestKey(), b.FirstSeq, time.Second) {
			return b, tally
		}
		return b, event.Tally{}
	}
	first, firstTally := batch(0)
	late, lateTally := batch(4)
	last, lastTally := batch(8)
	late.Cutoff, last.Cutoff = second(2.5), second(2.5)
	passed := func() []cell.Passed { return []cell.Passed{{Producer: host, Bound: second(1), LandedSeq: 4}} }
	return &absence{
		pages: [2]reader.Page{
			{Batches: []reader.Batch{first}, Watermark: second(1), Cutoff: second(2.5), Cuts: []cell.Cut{
				{Start: second(0), End: second(1), Tally: firstTally, CompleteThrough: second(1)},
				{Start: second(1), End: second(2), CompleteThrough: second(1), Passed: passed()},
			}},
			{Batches: []reader.Batch{late, last}, Watermark: second(3), Cutoff: second(3), Cuts: []cell.Cut{
				{Start: second(2), End: second(3), Tally: lastTally, Late: lateTally, CompleteThrough: second(3)},
			}},
		},
		markers: []Marker{
			{Start: second(0), End: second(1), CompleteThrough: second(1)},
			{Start: second(1), End: second(2), CompleteThrough: second(1), Passed: passed()},
			{Start: second(2), End: second(3), CompleteThrough: second(3)},
		},
	}
}

func TestPlantedFaultsOfTheCutoffAreCaught(t *testing.T) {
	for want, plant := range map[string]func(*absence){
		"[]":                            func(*absence) {},
		"after a cutoff of":             func(a *absence) { a.pages[1].Cutoff = second(2) },
		"an event is due at":            func(a *absence) { a.pages[1].Batches[0].Cutoff = event.Unset },
		"no cut covers":                 func(a *absence) { a.pages[1].Cuts = nil },
		"and a reader saw":              func(a *absence) { a.pages[1].Cuts[0].Late.Digest++ },
		"was cut as complete":           func(a *absence) { a.pages[0].Cuts[1].CompleteThrough = second(2) },
		"was cut on a page":             func(a *absence) { a.pages[1].Cuts = append(a.pages[1].Cuts, a.pages[0].Cuts[1]) },
		"the cut does not name it":      func(a *absence) { a.pages[0].Cuts[1].Passed[0].LandedSeq++ },
		"does not name it":              func(a *absence) { a.pages[0].Cuts[1].Passed = nil },
		"but an event of":               func(a *absence) { a.markers[1].CompleteThrough = second(2) },
		"and the one before it through": func(a *absence) { a.markers[1].CompleteThrough = second(0) },
		"and its cuts through":          func(a *absence) { a.markers[2].CompleteThrough = second(2) },
		"lists 0 passed hosts":          func(a *absence) { a.markers[1].Passed = nil },
	} {
		a, v := newAbsence(), new(Violations)
		plant(a)
		cuts := NewCuts(v, time.Second)
		for i := range a.pages {
			cuts.Page(Summarize(&a.pages[i], time.Second))
		}
		CompareMarkers(v, a.markers, []Dues{cuts.Dues()})
		if got := fmt.Sprint(v.List()); !strings.Contains(got, want) {
			t.Errorf("want %q, got %s", want, got)
		}
	}
}

func TestARowHasTheEventsThatWereDue(t *testing.T) {
	due := func(kind event.Type, at, dueAt float64) truth.Due {
		e := event.Event{Type: kind, Tenant: "t", Sandbox: "s", Time: second(at), Values: []event.Value{{Name: event.LeaseMS, Amount: 2000}}}
		return truth.Due{Landed: truth.NewLanded(0, host, event.Seq(1+at), &e), At: second(dueAt)}
	}
	// The lease is billed until the late reap refunds most of it.
	rows := truth.RowsByRules([]truth.Due{due(event.Claim, 0.5, 0.5), due(event.Reap, 1.25, 4.5)}, time.Second, second(10))
	billed := truth.Rows{}
	for end, us := range map[float64]int64{1: 500_000, 2: 1_000_000, 3: 500_000, 5: -1_250_000} {
		billed.Add("t", second(end), truth.Usage{RunningUS: us})
	}
	var v Violations
	if compared := CompareRows(&v, rows, billed, second(10)); compared != 4 || len(v.List()) > 0 {
		t.Errorf("%d rows were compared: %v", compared, v.List())
	}
	// The total is right, but the refund is a window early.
	billed["t"][second(4)] = billed["t"][second(5)]
	delete(billed["t"], second(5))
	if CompareRows(&v, rows, billed, second(10)); len(v.List()) != 2 {
		t.Errorf("got %v", v.List())
	}
}

func TestP11ABillAtTheCutoffListsADropOrPassesItsHost(t *testing.T) {
	drop := cell.Drop{Producer: host, From: second(1), To: second(6)}
	window, passed := Listing{Start: second(1), End: second(2)}, newAbsence().markers[1]
	unnamed, complete := passed, passed
	unnamed.Passed, complete.CompleteThrough = nil, second(2)
	for i, m := range []Marker{passed, unnamed, complete} {
		var v Violations
		if CompareDropsAtCutoff(&v, window, m, []cell.Drop{drop}, nil); len(v.List()) != min(i, 1) {
			t.Errorf("%+v: %v", m, v.List())
		}
	}
}
