package clock

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
)

// machine has two clocks, and lets time pass before each reading of either.
type machine struct {
	uptime, difference time.Duration
	delay              func() time.Duration
}

func (m *machine) boot() time.Duration {
	m.uptime += m.delay()
	return m.uptime
}

func (m *machine) wall() time.Duration { return m.boot() + m.difference }

func TestAPauseBetweenTheTwoClocksIsNoStep(t *testing.T) {
	random := rand.New(rand.NewPCG(516, 1))
	delays := []time.Duration{0, 0, 0, 0, 0, 0, 3 * time.Microsecond, 400 * time.Microsecond, 2 * time.Second}
	m := &machine{difference: 1_800_000_000 * time.Second, delay: func() time.Duration { return delays[random.IntN(len(delays))] }}
	p := &pairer{wall: m.wall, boot: m.boot}
	for _, step := range []time.Duration{0, time.Hour, -3 * time.Second, -time.Millisecond} {
		m.difference += step
		want := Offset(m.difference.Microseconds())
		for i := range 10_000 {
			// The first readings after a step narrow the estimate, and all later ones are exact.
			tolerance := 100 * time.Millisecond
			if i >= 20 {
				tolerance = 0
			}
			if got := p.now().WallOffset(); !got.Within(tolerance, want) {
				t.Fatalf("reading %d after a step of %v is %d µs off", i, step, got-want)
			}
		}
	}
}

func TestAReadingEndsOnAMachineThatIsAlwaysSlow(t *testing.T) {
	m := &machine{difference: time.Hour, delay: func() time.Duration { return 20 * time.Millisecond }}
	p := &pairer{wall: m.wall, boot: m.boot}
	if got := p.now().WallOffset(); !got.Within(20*time.Millisecond, Offset(time.Hour.Microseconds())) {
		t.Fatalf("the offset is %d µs", got)
	}
}

func TestTheSystemsWallClockIsReadDuringTheCall(t *testing.T) {
	for range 10_000 {
		before := event.TimeOf(time.Now())
		got := System{}.Now().Wall
		if after := event.TimeOf(time.Now()); got < before || got > after {
			t.Fatalf("%v is not from %v to %v", got, before, after)
		}
	}
}
