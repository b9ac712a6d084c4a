package intake

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// trailer is a connected host whose bound stays some way behind the time.
type trailer struct {
	by time.Duration
	// reportsTake is how long its link takes.
	reportsTake time.Duration
	trouble     wire.Trouble
}

// trail runs one such host beside others that keep up.
func (r *rig) trail(d time.Duration, h *host, as trailer, others ...*host) {
	for ; d > 0; d -= 100 * time.Millisecond {
		report := &wire.Report{Clock: int64(r.now.Wall.Add(-as.reportsTake)), Trouble: as.trouble}
		h.up(&wire.Up{Batch: h.batch(r.now.Wall.Add(-as.by)), Report: report})
		r.run(50 * time.Millisecond)
		for _, other := range others {
			other.send(r.now.Wall)
		}
		r.run(50 * time.Millisecond)
	}
}

// wantNonePassedFrom fails unless some windows from a time on are cut or sealed, and none of those names a host.
func (r *rig) wantNonePassedFrom(from event.Time) {
	r.Helper()
	if cutoff := r.follower.applied.Cutoff(); cutoff < from.Add(2*r.id.Window) {
		r.Fatalf("the cutoff is at %v, and should be well past %v", cutoff, from)
	}
	if at := slices.IndexFunc(r.cuts(), func(c cell.Cut) bool { return c.Start >= from && len(c.Passed) > 0 }); at >= 0 {
		r.Fatalf("after %v comes the cut %+v", from, r.cuts()[at])
	}
}

func TestBug5069AHostWithASlowClockIsAwaitedAndOneWithASlowLinkIsPassed(t *testing.T) {
	for cause, as := range map[cell.Cause]trailer{
		cell.CauseHostClock: {by: 4500 * time.Millisecond},
		cell.CauseSlowLink:  {by: 12 * time.Second, reportsTake: 12 * time.Second},
	} {
		t.Run(string(cause), func(t *testing.T) {
			r, hosts := newCutoffRig(t, 4)
			r.keepUp(6*time.Second, hosts...)
			for by := time.Duration(0); by < as.by; by += 50 * time.Millisecond {
				r.trail(100*time.Millisecond, hosts[0], trailer{by: by, reportsTake: min(by, as.reportsTake)}, hosts[1:]...)
			}
			r.trail(10*time.Second, hosts[0], as, hosts[1:]...)
			if cause == cell.CauseSlowLink {
				r.wantPassed(hosts[0])
			} else {
				r.wantPassed()
			}
			if h := r.watermark().HeldBy[0]; h.Cause != cause {
				t.Errorf("the cause is %s", h.Cause)
			}
		})
	}
}

// Hosts with slow clocks and overlapping holds leave and return at random, and the leader changes.
func TestBug5070OnceFaultsEndTheCutoffPassesNobody(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r, hosts := newCutoffRig(t, 3)
			random, trailing := testkit.Rand(seed), hosts[0]
			as := trailer{by: 3*time.Second + time.Duration(random.IntN(1800))*time.Millisecond}
			if seed%2 == 0 {
				as = trailer{by: time.Duration(1+random.IntN(9)) * time.Second, trouble: wire.Trouble_TROUBLE_HOLD}
			}
			for range 1 + seed%3 {
				r.leader.Close(trailing.session)
				r.keepUp(as.by+time.Duration(7+random.IntN(4))*time.Second, hosts[1:]...)
				if random.IntN(2) == 0 {
					r.failOver()
					hosts[1], hosts[2] = r.connect(hosts[1].again()), r.connect(hosts[2].again())
				}
				trailing = r.connect(trailing.again())
				r.trail(time.Duration(random.IntN(4))*time.Second, trailing, as, hosts[1:]...)
			}
			r.wantPassed(trailing)
			r.trail(2*time.Second, trailing, as, hosts[1:]...)
			from := r.now.Wall
			r.trail(as.by+5*time.Second, trailing, as, hosts[1:]...)
			r.wantNonePassedFrom(from)
		})
	}
}

func TestBug5122TheCutoffResumesAfterAnOutageLongerThanRetention(t *testing.T) {
	for name, ship := range map[string]func(h *host, before, now event.Time){
		"one event":                     func(h *host, _, now event.Time) { h.send(now, now) },
		"a batch that spans the outage": func(h *host, before, now event.Time) { h.send(now, before, now) },
		"an early event that is queued": func(h *host, before, now event.Time) { h.send(before, now); h.send(now, before) },
		"a bound that waits for credit": func(h *host, before, now event.Time) { h.sendBacklog(1<<10, before, now) },
	} {
		t.Run(name, func(t *testing.T) {
			r, hosts := newCutoffRig(t, 2)
			here, away := hosts[0], hosts[1]
			r.leader.Close(away.session)
			r.keepBilling(10*time.Second, here)
			before := r.now.Wall
			r.leader.Close(here.session)
			r.now.Wall, r.now.Boot = r.now.Wall.Add(30*time.Second), r.now.Boot+30*time.Second
			r.failOver()
			r.leader.cfg.Retain, r.space = 5*time.Second, testReserve+512<<20
			here = r.connect(here.again())
			ship(here, before, r.now.Wall)
			for i := 0; i < 80 && r.follower.applied.Producer(here.id).Seq < here.seq; i++ {
				here.up(&wire.Up{Report: &wire.Report{SavedSeq: uint64(here.seq), BacklogBytes: 1 << 10}})
				r.run(100 * time.Millisecond)
			}
			here.wantLanded(here.seq)
			here.sendBacklog(0, r.now.Wall)
			r.keepUp(3*time.Second, here)
			if lag := r.worstCutoffLag(time.Second, here); lag > time.Second {
				t.Fatalf("the cutoff trails by %v", lag)
			}
			r.wantPassed(away)
		})
	}
}

func TestBug5210ACutNamesAHostThatEnrolsLateWithEarlierEvents(t *testing.T) {
	r, hosts := newCutoffRig(t, 2)
	r.leader.Close(hosts[1].session)
	r.keepUp(time.Second, hosts[0])
	saved := r.now.Wall
	r.keepUp(6*time.Second, hosts[0])
	late := r.enrol("late")
	late.send(r.now.Wall, saved)
	r.keepUp(3*time.Second, hosts[0], late)
	cuts := r.cuts()
	if !slices.ContainsFunc(cuts, func(c cell.Cut) bool { return c.Late.Events == 1 }) {
		t.Fatalf("its event is late in none of %+v", cuts)
	}
	wrong := errors.New("no cut names it")
	for _, cut := range cuts {
		if slices.ContainsFunc(cut.Passed, func(p cell.Passed) bool { return p.Producer == late.id }) {
			wrong = nil
		}
	}
	testkit.KnownBug(t, 5210, wrong)
}
