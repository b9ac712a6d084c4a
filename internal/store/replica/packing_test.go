package replica

import (
	"math"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/store/seglog"
)

func TestSegmentsThatSomeoneLacksAreSparedWithinALimit(t *testing.T) {
	segments := []seglog.Segment{{First: 1, Last: 10, Bytes: 100}, {First: 11, Last: 20, Bytes: 100}, {First: 21, Last: 25, Bytes: 50}}
	for _, c := range []struct {
		had   uint64
		spare int64
		want  uint64
	}{{25, 1000, math.MaxUint64}, {20, 1000, 20}, {19, 1000, 10}, {0, 1000, 0}, {0, 249, 10}, {0, 0, math.MaxUint64}} {
		if got := packable(segments, c.had, c.spare); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}

func TestAReaderThatHasGoneStopsSparingSegments(t *testing.T) {
	var l laggards
	now := time.Now()
	l.had(now)
	l.want(9)
	l.want(5)
	for i, want := range []uint64{4, 4, math.MaxUint64} {
		if got := l.had(now.Add(time.Duration(i) * laggardsEvery)); got != want {
			t.Errorf("after %d periods: %d, want %d", i, got, want)
		}
	}
}
