package intake

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
)

const joinGrace = 250 * time.Millisecond

func joiningHello(name string, clock event.Time) *wire.Hello {
	hello := newHello(name, "journal")
	hello.Clock, hello.GraceMs, hello.MaxSkewMs = int64(clock), uint32(joinGrace.Milliseconds()), 5000
	return hello
}

// 200 hosts join and 200 leave in each second, with replicas 70 ms apart.
func TestAStreamOfJoinsAndLeavesDoesNotHoldTheWatermark(t *testing.T) {
	const gap, stay, commit = 5 * time.Millisecond, time.Second, 70 * time.Millisecond
	r := newRig(t)
	r.commitDelay = commit
	var hosts []*host
	for i := range 1000 {
		hosts = append(hosts, r.dial(joiningHello(fmt.Sprint("h", i), r.now.Wall)))
		r.run(gap)
		hosts = slices.DeleteFunc(hosts, func(h *host) bool {
			if h.welcome == nil {
				return false
			}
			b := h.batch(r.now.Wall.Add(-joinGrace))
			b.Seal = r.now.Wall.Sub(event.Time(h.hello.Clock)) >= stay
			h.up(&wire.Up{Batch: b})
			return b.Seal
		})
		// A new host's first bound lands two commits after its hello.
		if lag := r.now.Wall.Sub(r.leader.applied.Watermark()); i > 100 && lag > joinGrace+2*commit+25*time.Millisecond {
			t.Fatalf("after %d joins, the watermark is %v behind", i, lag)
		}
	}
}

func TestOnlyAnEmptyJournalWithTheRightTimeEnrolsAboveTheWatermark(t *testing.T) {
	const atWatermark = time.Hour
	for name, c := range map[string]struct {
		skew   time.Duration
		saved  uint64
		behind time.Duration // the floor, from the time of the hello
	}{
		"right":          {0, 0, joinGrace},
		"a little slow":  {-2 * time.Second, 0, 2*time.Second + joinGrace},
		"a little fast":  {2 * time.Second, 0, joinGrace},
		"far too fast":   {time.Hour, 0, atWatermark},
		"far too slow":   {-6 * time.Second, 0, atWatermark},
		"carries events": {0, 3, atWatermark},
	} {
		r := newRig(t)
		r.enrol("absent")
		r.run(10 * time.Second)
		hello, want := joiningHello("new", r.now.Wall.Add(c.skew)), max(r.now.Wall.Add(-c.behind), r.watermark().Watermark)
		hello.Epochs[0].Saved = c.saved
		if floor := event.Time(r.connect(hello).welcome.EnrolFloor); floor < want || floor.Sub(want) > 2*requestsEvery {
			t.Errorf("%s: the floor is %v, want %v", name, floor, want)
		}
	}
}
