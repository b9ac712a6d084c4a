package feed

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/format/wire"
)

func TestOnlyASustainedHeavyStreamIsHeavy(t *testing.T) {
	now, frame := time.Unix(0, 0), &wire.ReadFrame{Entries: []*wire.Logged{{Entry: make([]byte, 1<<20)}}}
	m := meter{since: now}
	for _, c := range []struct {
		frames int
		gap    time.Duration
		want   int
	}{{100, 100 * time.Millisecond, 0}, {400, 10 * time.Millisecond, 2}, {100, 100 * time.Millisecond, 0}} {
		got := 0
		for range c.frames {
			if now = now.Add(c.gap); m.heavy(frame, now) {
				got++
			}
		}
		if got != c.want {
			t.Errorf("a MiB every %v was heavy %d times, want %d", c.gap, got, c.want)
		}
	}
}
