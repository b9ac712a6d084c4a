package intake

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

func TestANewLeaderKnowsHowFarAReaderHasClosedAndWhetherItRuns(t *testing.T) {
	r := newRig(t)
	a := r.enrol("a")
	checkpointed := cell.Cursor{Index: r.index}
	r.run(30 * time.Second)
	a.send(at(30 * time.Second))
	r.check(r.ask(func(done func(error), now clock.Now) {
		r.leader.Register(Registration{Name: "tally", Cursor: checkpointed, ClosedThrough: at(30 * time.Second)}, Turn{}, func(_ cell.Reader, err error) { done(err) }, now)
	}))
	r.failOver()
	r.wantWatermark(at(30 * time.Second))
	if got := r.leader.Readers()[0]; got.BehindSeconds != 0 || !got.Running {
		t.Errorf("after an election: %+v", got)
	}
	if r.run(runningFor); r.leader.Readers()[0].Running {
		t.Error("a silent reader is running")
	}
}
