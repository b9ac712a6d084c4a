package intake

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/format/wire"
)

func TestAConnectionGivenUpInACutDoesNotHoldTheReturningHost(t *testing.T) {
	for _, speaksOn := range []bool{false, true} {
		r := newRig(t)
		old := r.enrol("a")
		before := at(10 * time.Millisecond)
		old.send(before)
		r.run(3 * silentAfter)
		fresh := r.connect(old.again())
		old.send(before)
		if speaksOn { // so it is a copy, which may be about to enrol a branch
			r.run(2 * staleBurst)
			old.up(&wire.Up{})
		}
		r.leader.Close(old.session)
		want := r.now.Wall
		fresh.send(want)
		if r.settle(); speaksOn {
			want = before
		}
		r.wantWatermark(want)
	}
}
