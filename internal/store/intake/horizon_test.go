package intake

import (
	"errors"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// newShortRig retains a second, and has room for three seconds of backlog.
func newShortRig(t *testing.T) *rig {
	r := newRig(t)
	r.leader.cfg.Retain, r.space = time.Second, testReserve+3*mostBytesPerSecond+1<<20
	r.run(10 * time.Second)
	return r
}

func TestEventsFarAheadOfTheWatermarkWaitOnlyInASmallStoreWithShortRetention(t *testing.T) {
	for name, end := range map[string]func(r *rig, absent, live *host){
		"the return":       func(_ *rig, absent, _ *host) { absent.send(at(17 * time.Second)) },
		"more room":        func(r *rig, _, _ *host) { r.space *= 4 },
		"longer retention": func(r *rig, _, _ *host) { r.leader.cfg.Retain = time.Minute },
		"a fence": func(r *rig, _, live *host) {
			r.check(r.ask(func(done func(error), now clock.Now) { r.leader.Fence(live.id, "op", done, now) }))
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newShortRig(t)
			absent, live := r.enrol("absent"), r.enrol("live")
			absent.send(at(10 * time.Second))
			r.run(10 * time.Second)
			live.send(at(13*time.Second), at(13*time.Second))
			r.settle()
			live.send(at(20*time.Second), at(20*time.Second))
			r.settle()
			live.wantLanded(1)
			if h := r.watermark().HeldBy[1]; h.Cause != cell.CauseAwaitsWatermark {
				t.Errorf("the host that waits: %+v", h)
			}
			end(r, absent, live)
			r.settle()
			live.wantLanded(2)
		})
	}
}

func TestBug3861AHostThatLeavesWaitsIfTheKnownBacklogsCouldNotFollowIt(t *testing.T) {
	for name, fits := range map[string]bool{"they fit": true, "they do not": false} {
		t.Run(name, func(t *testing.T) {
			r := newShortRig(t)
			returning, leaving := r.enrol("returning"), r.enrol("leaving")
			returning.send(at(10 * time.Second))
			leaving.send(at(12 * time.Second))
			r.run(10 * time.Second)
			r.check(r.ask(func(done func(error), now clock.Now) { r.leader.Fence(leaving.id, "op", done, now) }))
			backlog, want := uint64(2*r.space), event.Seq(0)
			if fits {
				backlog, want = uint64(r.space/4), 1
			}
			returning.up(&wire.Up{Report: &wire.Report{BacklogBytes: backlog}})
			r.settle()
			leaving.send(at(20*time.Second), at(20*time.Second))
			r.settle()
			leaving.wantLanded(want)
			returning.up(&wire.Up{Batch: returning.batch(at(18 * time.Second)), Report: &wire.Report{BacklogBytes: backlog / 10}})
			r.settle()
			leaving.wantLanded(1)
		})
	}
}

func TestBug2416AnAdoptionEndsBeforeTheNextBeginsThoughTheReturnIsLargerThanTheStore(t *testing.T) {
	r := newShortRig(t)
	dead, returning, adopted := r.enrol("dead"), r.enrol("returning"), r.enrol("adopted")
	r.leader.Close(dead.session)
	returning.send(at(12 * time.Second))
	adopted.send(at(12 * time.Second))
	r.run(10 * time.Second)
	r.check(r.ask(func(done func(error), now clock.Now) { r.leader.Fence(adopted.id, "op", done, now) }))
	returning.up(&wire.Up{Report: &wire.Report{BacklogBytes: uint64(2 * r.space)}})
	r.settle()
	adopted.send(at(20*time.Second), at(20*time.Second))
	r.run(10 * time.Second)
	var wrong error
	if r.follower.applied.Producer(adopted.id).Seq == 0 {
		wrong = errors.New("the adoption waits for the next one")
	}
	testkit.KnownBug(t, 2416, wrong)
}

func TestABlockThatSpansAnAbsenceLandsOnlyUpToTheHorizon(t *testing.T) {
	r := newShortRig(t)
	absent, quiet := r.enrol("absent"), r.enrol("quiet")
	absent.send(at(10 * time.Second))
	r.run(20 * time.Second)
	checker := NewChecker(quiet.id, time.Second)
	checker.Retain = time.Second
	block := quiet.batch(0, at(10*time.Second), at(12*time.Second), at(20*time.Second), at(29*time.Second))
	r.leader.Receive(quiet.session, checker.Check(&wire.Up{Batch: block}), r.now)
	r.run(time.Second) // a host raises its bound some time after it returns
	quiet.send(at(30 * time.Second))
	r.settle()
	quiet.wantLanded(2)
	absent.send(at(30 * time.Second))
	r.settle()
	quiet.wantLanded(4)
	r.wantWatermark(at(30 * time.Second))
}

func TestTheHorizonNeverKeepsOutWhatTheWatermarkWaitsFor(t *testing.T) {
	r := newShortRig(t)
	h := r.enrol("a")
	h.send(at(10 * time.Second))
	r.run(10 * time.Second)
	h.send(0, at(20*time.Second))
	h.send(0, at(10*time.Second))
	r.settle()
	h.wantLanded(2)

	h.send(0, at(20*time.Second)) // and the early event behind it has no credit yet
	r.settle()
	h.wantLanded(2)
	for range 2 { // and no connection lasts for the whole wait
		r.run(boundPatience / 2)
		r.leader.Close(h.session)
		h = r.connect(h.again())
		if h.seq == 2 {
			h.send(0, at(20*time.Second))
		}
	}
	r.settle()
	h.wantLanded(3)
}

// Such a host's bound is kept down by its own events, and would cost the wait again in every window.
func TestAHostWaitsForItsBoundOnlyOnceInABacklog(t *testing.T) {
	r := newShortRig(t)
	h, other := r.enrol("a"), r.enrol("b")
	h.send(at(10 * time.Second))
	other.send(at(10 * time.Second))
	r.run(20 * time.Second)
	r.leader.Receive(h.session, NewChecker(h.id, time.Second).Check(&wire.Up{Report: &wire.Report{BacklogBytes: 1000}}), r.now)
	h.send(0, at(20*time.Second))
	r.run(boundPatience + time.Second)
	h.wantLanded(1)
	h.send(at(11*time.Second), at(10*time.Second))
	r.run(time.Second)
	other.send(at(30 * time.Second))
	h.send(0, at(25*time.Second))
	r.run(time.Second)
	h.wantLanded(3)
}

// holdsOtherTenants returns an error if a host with grants, away for 15 s, holds up a tenant that it never had.
func holdsOtherTenants(t *testing.T, free int64) error {
	r := newShortRig(t)
	r.space = testReserve + free
	here, away := r.enrolByTenant("here", "t"), r.enrolByTenant("away", "own")
	r.leader.Close(away.session)
	r.keepUp(10*time.Second, here)
	saved := r.now.Wall
	here.send(saved, saved)
	r.keepUp(5*time.Second, here)
	w := testkit.Must(r.leader.TenantWatermark("t", r.now))
	if w.Watermark > saved {
		return nil
	}
	if w.HeldBy[0].Cause != cell.CauseAwaitsWatermark {
		t.Fatalf("the tenant is held by %+v", w.HeldBy)
	}
	return errors.New("a tenant that the absent host never had waits for it")
}

func TestBug2078AnAbsenceHoldsOnlyItsOwnTenantsWhileThereIsRoomForItsBacklog(t *testing.T) {
	testkit.Check(t, holdsOtherTenants(t, 30*passedBytesPerSecond))
}

func TestBug2078AnAbsencePastTheHorizonHoldsOnlyTheHostsOwnTenants(t *testing.T) {
	testkit.KnownBug(t, 2078, holdsOtherTenants(t, 3*passedBytesPerSecond))
}
