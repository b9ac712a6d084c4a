package journal

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
)

func TestBug2581AStartKnowsWhichEventsHadAHold(t *testing.T) {
	for marked, want := range map[bool]event.Seq{true: 2, false: 3} {
		r := newRig(t, 1)
		r.save(renews(1)...)
		r.pass(2 * markEvery)
		held := renews(1)
		held[0].Hold = r.hold(time.Minute).Token
		r.save(held...)
		if r.save(renews(1)...); marked {
			r.pass(2 * markEvery)
		}
		for range 2 {
			r.disk.Kill()
			if r.reopen(); r.pinned != want {
				t.Errorf("with marked=%t, the events up to %d count as promised, not %d", marked, r.pinned, want)
			}
			r.pass(2 * markEvery)
		}
	}
}
