package intake

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

func TestP8ABoundThatRisesMoreSlowlyThanTheTimeIsNotHealthy(t *testing.T) {
	r := newRig(t)
	h, bound := r.enrol("h"), r.now.Wall
	r.commitDelay = 150 * time.Millisecond
	for range 100 {
		bound = bound.Add(50 * time.Millisecond)
		h.up(&wire.Up{Batch: h.batch(bound, bound), Report: &wire.Report{Clock: int64(r.now.Wall)}})
		r.run(100 * time.Millisecond)
	}
	if got := r.watermark().HeldBy[0]; got.Reason != cell.Backlog || got.Cause != cell.CauseStoreBusy || got.Remedy == "" {
		t.Errorf("a host that is %v behind is %+v", r.now.Wall.Sub(bound), got)
	}
}

// The leader visits a session only when its alarm rings. This compares the result with a look at every session.
func TestAlarmsMissNoHeartbeatAndNoAbsence(t *testing.T) {
	const tick = 100 * time.Millisecond // more than the longest
	for seed := range uint64(4) {
		random, r := rand.New(rand.NewPCG(seed, 0)), newRig(t)
		r.id.Window = 15 * time.Second
		r.restart(nil)
		r.leader.cfg.MoreHosts = int(seed) * 700
		hosts := make([]*host, 12)
		for i := range hosts {
			hosts[i] = r.enrol(fmt.Sprint("h", i))
		}
		for step := range 2000 {
			i := random.IntN(len(hosts))
			switch h := hosts[i]; {
			case (step/300+i)%5 == 0: // it is frozen
			case h.session.send == nil:
				hosts[i] = r.connect(h.again())
			case random.IntN(40) == 0:
				r.leader.Close(h.session)
			case step > 300 && random.IntN(100) == 0: // a new leader declares no loss
				r.leader.Close(h.session)
				r.check(r.declareLost(h))
				hosts[i] = r.enrol(fmt.Sprint("new", step))
			case random.IntN(10) == 0:
				h.send(r.now.Wall, r.now.Wall)
			default:
				h.send(r.now.Wall)
			}
			r.run(20 * time.Millisecond)
			term, absent := r.leader.term, 0
			for _, s := range term.sessions {
				if late := r.now.Boot - s.heartbeatAt(); late > tick && r.now.Boot-s.pulse.HeardAt() > tick {
					t.Fatalf("seed %d: a heartbeat is %v late", seed, late)
				}
			}
			for _, p := range r.leader.applied.Minimum() {
				listed := term.absent[p.Producer] != nil
				if listed && term.connection(p.Producer, r.now) != nil || !listed && term.connection(p.Producer, clock.Now{Boot: r.now.Boot - tick}) == nil {
					t.Fatalf("seed %d: %v is listed as absent: %t", seed, p.Producer, listed)
				}
				if listed {
					absent++
				}
			}
			if absent != len(term.absent) {
				t.Fatalf("seed %d: a producer that has left is listed as absent", seed)
			}
		}
	}
}

func TestALargeCellsProducersAreCountedInSteps(t *testing.T) {
	r := newRig(t)
	var last *host
	for i := range 1500 {
		last = r.dial(newHello(fmt.Sprint("h", i), "journal"))
	}
	r.settle()
	r.leader.Close(last.session)
	load, steps := r.leader.Load(r.now), 1
	for ; !load.Done(); steps++ {
		r.leader.CountMore(&load.Count, r.now)
	}
	if steps < 3 || load.Reasons[cell.Healthy] != 1499 || load.Reasons[cell.Unreachable] != 1 {
		t.Errorf("%d steps gave %v", steps, load.Reasons)
	}
}
