package journal

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/dedupe"
	"github.com/larchpoint/plimsoll/internal/agent/journal/recall"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retryid"
	"github.com/larchpoint/plimsoll/internal/format/clue"
	"github.com/larchpoint/plimsoll/internal/testing/eventtest"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestP9ADuplicateListsNoSandboxThatARecalledStopHasEnded(t *testing.T) {
	var landed []event.Event
	for i, kind := range []event.Type{event.Claim, event.Renew, event.Hibernate, event.Wake, event.Hibernate, event.Wake} {
		e := dated(about(kind, "sb"), start.Add(time.Duration(i-10)*time.Second))
		e.ID = fmt.Sprint(i)
		landed = append(landed, e)
	}
	for i, listed := range []int{0, 0, 0, 0, 0, 1} {
		r := newRig(t, 1)
		other := r.State().Epoch + 1
		recall := testkit.Must(r.BeginRecall(recall.HostLandings{Epochs: map[event.Epoch]event.Seq{other: event.Seq(len(landed))}}, r.now))
		r.must(recall.Take(other, 1, eventtest.Columns(landed), clue.Set{}))
		r.must(recall.Done())
		r.disk.Crash()
		r.reopen()
		if saved, list := r.save(landed[i])[0], r.Running().Sandboxes; !saved.Duplicate || len(list) != listed {
			t.Errorf("event %d is given again and gets %+v, and the list has %+v", i, saved, list)
		}
	}
}

// recallAll has the journal read another epoch's events, one landing for each.
func (r *rig) recallAll(landings ...[]event.Event) {
	other, first := r.State().Epoch+1, event.Seq(1)
	recall := testkit.Must(r.BeginRecall(recall.HostLandings{Epochs: map[event.Epoch]event.Seq{other: event.Seq(len(slices.Concat(landings...)))}}, r.now))
	for _, events := range landings {
		r.must(recall.Take(other, first, eventtest.Columns(events), clue.Set{}))
		first += event.Seq(len(events))
	}
	r.must(recall.Done())
}

func TestP9ADuplicateListsItsSandboxAsTheLastRecalledEventLeftIt(t *testing.T) {
	for _, others := range []int{0, recall.MaxLastWords + 1} {
		claim := dated(about(event.Claim, "sb"), start.Add(-30*time.Second))
		claim.ID, claim.Values = "claim", []event.Value{{Name: event.LeaseMS, Amount: 9000}, {Name: event.VCPUMilli, Amount: 1000}}
		resize, renew := dated(about(event.Renew, "sb"), start.Add(-20*time.Second)), dated(about(event.Renew, "sb"), start.Add(-10*time.Second))
		resize.ID, resize.Values, renew.Values = "resize", []event.Value{{Name: event.VCPUMilli, Amount: 2000}}, nil
		crowd := []event.Event{claim}
		for i := range others {
			crowd = append(crowd, dated(about(event.Renew, fmt.Sprint(i)), claim.Time))
		}
		r := newRig(t, 1)
		r.recallAll(crowd, []event.Event{resize, renew})
		r.disk.Crash()
		r.reopen()
		for _, e := range []event.Event{claim, resize} {
			r.save(e)
			if list := r.Running().Sandboxes; len(list) != 1 || list[0].Time != renew.Time || list[0].VCPUMilli != 2000 || list[0].LeaseMS != 9000 {
				t.Fatalf("among %d others, the %s is given again and the list has %+v", others, e.ID, list)
			}
		}
	}
}

// Reads stand for the work, as they do not depend on the machine.
func TestP8EventsThatAreAlikeTakeNoQuadraticWork(t *testing.T) {
	testkit.Slow(t)
	const alike = 2000
	r, reads := newRig(t, 1), 0
	meter := dated(about(event.Renew, "sb"), start.Add(-time.Second+1))
	landing := slices.Repeat([]event.Event{meter}, alike)
	var filler []event.Event // which has the ids before it written out
	for i := range retryid.InMemory / 4 {
		filler = append(filler, dated(meter, meter.Time-1-event.Time(i)))
	}
	r.disk.SetHook(func(op memdisk.Op, _ string) error {
		if op == memdisk.OpRead {
			reads++
		}
		return nil
	})
	r.recallAll(landing, filler[:alike], filler[alike:], landing)
	for i, saved := range r.save(withIDs("id", slices.Concat(landing, landing, landing[:1]))...) {
		if saved.Duplicate { // a new id is a new event
			t.Fatalf("try %d gets %+v", i+1, saved)
		}
	}
	if reads > 50*alike {
		t.Errorf("it took %d reads", reads)
	}
}

func TestABackfillTakesAnOldStopThatHasNoID(t *testing.T) {
	r := newRig(t, 1)
	stop := dated(about(event.Reap, "sb"), start.Add(-2*DefaultMaxLate))
	stop.Values = nil
	_, err := r.AppendCall(&Call{ByJournal: true}, Slice{stop}, make([]dedupe.Saved, 1), r.now)
	r.must(err)
	r.Flush()
	r.refuses(cell.Invalid, stop)
}
