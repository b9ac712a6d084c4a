package intake

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

func TestAReaderHasAMomentToTellOfAClose(t *testing.T) {
	r := newRig(t)
	h := r.enrol("h")
	closed := r.now.Wall.Window(r.id.Window).Add(5 * r.id.Window).Add(time.Minute).Window(r.id.Window)
	r.check(r.ask(func(done func(error), now clock.Now) {
		r.leader.Register(Registration{Name: "biller", ClosedThrough: closed}, Turn{}, func(_ cell.Reader, err error) { done(err) }, now)
	}))
	for _, step := range []struct{ past, want time.Duration }{{reportLag / 2, 0}, {2 * reportLag, 2 * reportLag}} {
		r.now.Wall = closed.Add(r.id.Window + step.past)
		h.send(r.now.Wall)
		r.settle()
		if got := r.leader.Readers()[0].BehindSeconds; got != step.want.Seconds() {
			t.Errorf("%v after the next window's end, it is %v s behind", step.past, got)
		}
	}
}
