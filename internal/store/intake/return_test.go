package intake

import (
	"fmt"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// drainsAReturn has a host come back with 90 MiB from 15 s away, to a store of 30 MiB. Each of its events stands for a MiB of the log.
func drainsAReturn(t *testing.T, atCutoff bool) error {
	const away, perSecond, room = 15, 6, 30 << 20
	r := newDropRig(t)
	r.leader.cfg.Retain = time.Second
	here, returning := r.enrol("here"), r.enrol("away")
	if atCutoff {
		r.tell(cell.Database{Owner: "db", ID: "a", CloseAt: []cell.CloseAtChange{{From: t0, Cutoff: true}}})
	}
	r.keepUp(time.Second, here, returning)
	second := func() {
		here.send(r.now.Wall, r.now.Wall)
		for range 10 {
			r.space = testReserve + room
			for _, e := range r.log[max(r.leader.Keep(r.now), 1)-1:] {
				for _, b := range e.Batches {
					if b.Host == "away" {
						r.space -= int64(b.Count) << 20
					}
				}
			}
			r.keepUp(100*time.Millisecond, here)
		}
	}

	left := r.now.Wall
	r.leader.Close(returning.session)
	for range away {
		second()
	}
	returning = r.connect(returning.again())
	landed := func() int { return int(r.follower.applied.Producer(returning.id).Seq) }
	for sent, tries := 0, 0; landed() < away*perSecond; tries++ {
		if tries == 4*away {
			return fmt.Errorf("%d of %d MiB have landed", landed(), away*perSecond)
		}
		for range perSecond * min(1, landed()+1-sent, away*perSecond-sent) {
			saved := left.Add(time.Duration(sent) * time.Second / perSecond)
			sent++
			returning.sendBacklog(uint64(away*perSecond-sent), saved, saved)
		}
		second()
	}
	return nil
}

func TestAReturnLargerThanTheStoreDrainsWhileBillsWait(t *testing.T) {
	testkit.Check(t, drainsAReturn(t, false))
}

func TestBug5108AReturnLargerThanTheStoreDrainsAtTheCutoff(t *testing.T) {
	testkit.KnownBug(t, 5108, drainsAReturn(t, true))
}
