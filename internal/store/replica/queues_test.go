package replica

import (
	"testing"
	"testing/synctest"

	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

func TestP8ARequestDoesNotWaitBehindTheHostsMessages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &Replica{calls: make(chan func(clock.Now), maxCalls), asks: make(chan func(clock.Now), maxAsks)}
		for range maxCalls {
			r.Do(func(clock.Now) {})
		}
		answered := false
		go func() { _ = r.Call(t.Context(), func(clock.Now) { answered = true }) }()
		synctest.Wait()
		r.cfg.Clock = clock.System{}
		r.takeQueued(r.calls)
		r.takeQueued(r.asks)
		if !answered {
			t.Error("one turn of the loop did not answer it")
		}
	})
}
