package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

// This takes about a second. With each name put into a sorted list, it takes many minutes.
func TestAWindowWithHalfAMillionValueNamesClosesSoon(t *testing.T) {
	testkit.Slow(t)
	const events, perEvent = 2000, 256
	s := newStall(t)
	s.config.Names, s.config.ByTenant, s.config.MaxBytes = []string{"a"}, false, 1<<30
	b, began := s.start(), time.Now()
	last := reader.Page{Watermark: minute(1), Sealed: []cell.Manifest{{Start: minute(0), End: minute(1), Sealed: true}}}
	for n := range 2 * events { // each name comes twice, far apart
		e := event.Event{Type: event.Reap, Tenant: "t", Sandbox: "s", Time: minute(0)}
		for i := range perEvent {
			e.Values = append(e.Values, event.Value{Name: fmt.Sprintf("%03d-%04d", i, events-n%events), Amount: 3})
		}
		var builder event.Builder
		builder.Add(&e)
		page := s.pageOf("a", &builder)
		for _, tally := range page.Batches[0].Tallies(page.Batches[0].DigestKey(), page.Batches[0].FirstSeq, s.Window) {
			last.Sealed[0].Add(tally)
		}
		testkit.Check(t, b.Read(0, page))
	}
	last.Cursor = s.nextCursor()
	testkit.Check(t, b.Read(0, &last))
	if took := time.Since(began); took > time.Minute {
		t.Errorf("it took %v", took)
	}
	meters := s.db.Windows[0].Lines[0].Meters
	for i, m := range meters {
		if m.Sum.Big().Int64() != 6 || i > 0 && m.Name <= meters[i-1].Name {
			t.Fatalf("meter %d is %q, with %v", i, m.Name, m.Sum.Big())
		}
	}
	if len(meters) != events*perEvent {
		t.Errorf("%d meters", len(meters))
	}
}
