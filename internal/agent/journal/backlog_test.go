package journal

import (
	"errors"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/lineage"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestALateEventDoesNotHoldTheBoundBelowALongBacklog(t *testing.T) {
	for seconds, moves := range map[int]bool{10: false, 100: true} {
		r := newRig(t, 1)
		r.saveBacklog(seconds)
		r.must(r.Close())
		r.reopen()
		late := event.Event{Type: event.Reap, Tenant: "acme", Sandbox: "late", Time: start.Add(3 * time.Second)}
		r.save(late)
		events, _ := r.shipped(0)
		if last := events[seconds]; last.Moved() != moves || last.FirstTime() != late.Time || last.ClockFault {
			t.Errorf("after %d s, the late event is saved as %+v", seconds, last)
		}
		if halfWay := testkit.Must(r.Bound(event.Seq(seconds / 2))); halfWay > r.Ceiling() {
			t.Errorf("a cut-off journal promises %v", halfWay)
		}
		r.pass(10 * time.Second)
		if halfWay := testkit.Must(r.Bound(event.Seq(seconds / 2))); moves && halfWay < start.Add(50*time.Second) {
			t.Errorf("with 50 s of the backlog landed, the bound is at %v", halfWay.Sub(start))
		}
	}
}

func TestALongQueueThatIsRetriedAfterAStartKeepsItsTimes(t *testing.T) {
	r := newRig(t, 1, func(o *Options) { o.RetryWait = RetryWait })
	r.saveBacklog(100)
	r.must(r.Close())
	queued := r.now.Wall
	r.now.Wall, r.now.Boot = r.now.Wall.Add(time.Minute), r.now.Boot+time.Minute
	r.reopen()
	for i, e := range noise(100) {
		if saved := r.save(dated(e, queued.Add(time.Duration(i)*time.Millisecond))); saved[0].Moved {
			t.Fatalf("event %d of the queue is saved as %+v", i, saved)
		}
	}
	if saved := r.save(dated(about(event.Reap, "late"), start.Add(3*time.Second))); !saved[0].Moved {
		t.Errorf("an event from before the whole backlog is saved as %+v", saved)
	}
}

func TestAHoldKeepsItsTimeBehindALongBacklog(t *testing.T) {
	r := newRig(t, 1)
	hold := r.hold(5 * time.Minute)
	r.saveBacklog(100)
	if saved := r.save(event.Event{Type: event.Reap, Tenant: "acme", Sandbox: "held", Hold: hold.Token}); saved[0].Moved {
		t.Errorf("it is saved as %+v", saved)
	}
}

func TestANewEpochCarriesABacklogWithinTheBudget(t *testing.T) {
	const budget = 4 << 20
	r := newRig(t, 1, func(o *Options) { o.MaxBytes = budget })
	r.saveBacklog(100)
	plan := lineage.Plan{Branch: &lineage.Branch{Epoch: 1}, Carry: runs.Between(0, runs.End)}
	r.must(r.Prepare(&lineage.Enrolment{Plan: plan}))
	err := ErrCarrying
	for errors.Is(err, ErrCarrying) {
		err = r.Begin(7, 2, r.now.Wall, r.now)
	}
	r.must(err)
	if events, _ := r.shipped(0); len(events) != 100 || r.Bytes() > budget {
		t.Errorf("the new epoch has %d events, and the journal takes %d bytes", len(events), r.Bytes())
	}
}
