package intake

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/flow"
)

func TestAHostThatStumblesDoesNotWaitOutAReturn(t *testing.T) {
	r := newRig(t)
	r.commitDelay = 10 * time.Millisecond
	all := r.returners(200, func(int) (int, time.Duration) { return 400, 5 * time.Millisecond })
	stumbler := &returner{host: r.enrol("live"), blocks: 1}
	stumbler.send(at(5 * time.Hour))
	r.run(2 * flow.UsualBoundsEvery)
	all = append(all, stumbler)
	stumbler.up(&wire.Up{Report: stumbler.report()})
	for step := 0; stumbler.last.Standing.Seq == 0; step++ {
		if step == 200 {
			t.Fatal("a block that is a few seconds old waits behind hours of backlog")
		}
		for _, h := range all {
			h.step()
		}
		r.run(time.Millisecond)
	}
}
