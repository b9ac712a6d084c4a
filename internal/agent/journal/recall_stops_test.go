package journal

import (
	"fmt"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/clue"
	"github.com/larchpoint/plimsoll/internal/testing/eventtest"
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
		recall := testkit.Must(r.BeginRecall(HostLandings{Epochs: map[event.Epoch]event.Seq{other: event.Seq(len(landed))}}, r.now))
		r.must(recall.Take(other, 1, eventtest.Columns(landed), clue.Set{}))
		r.must(recall.Done())
		r.disk.Crash()
		r.reopen()
		if saved, list := r.save(landed[i])[0], r.Running().Sandboxes; !saved.Duplicate || len(list) != listed {
			t.Errorf("event %d is given again and gets %+v, and the list has %+v", i, saved, list)
		}
	}
}
