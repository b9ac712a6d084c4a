package host

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/agent/tracker"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// burst makes a few changes within about a second, and returns them.
func (s *scene) burst() (changes []Change) {
	for range 1 + s.random.IntN(4) {
		s.advance(time.Microsecond + s.upTo(400*time.Millisecond))
		steps := []Step{Resize, Hibernate, End}
		if s.sandbox.size == 0 {
			steps = []Step{Start, Wake}
		}
		step, size := steps[s.random.IntN(len(steps))], 1+s.random.Int64N(9)
		if step.Stops() {
			size = 0
		}
		changes = append(changes, s.named(step, size))
	}
	return changes
}

// A daemon dates some changes by a second clock, dies with others unrecorded, and keeps its history in whole seconds.
// Each burst may be billed a second off. A change that is put out of order costs far more, since a minute passes after each.
func TestBug5022RoundedHistoriesAndTwoClocksMoveNoChangeByOverASecond(t *testing.T) {
	const bursts = 6
	for seed := range uint64(testkit.Seeds(300)) {
		s := newScene(t)
		s.random = rand.New(rand.NewPCG(seed, 2))
		s.advance(3 * time.Second)
		var history []Change
		for range bursts {
			changes := s.burst()
			recorded := s.random.IntN(len(changes) + 1)
			for i := range changes[:recorded] {
				if changes[i].Step.Stops() && s.one(3) {
					changes[i] = earlier(changes[i], s.upTo(300*time.Millisecond))
				}
				s.confirm(changes[i])
			}
			for i, c := range changes {
				if history = append(history, c); c.Step.Takes() && i <= recorded && s.one(2) {
					history = history[len(history)-1:] // all before this take is confirmed
				}
			}
			s.idle(time.Minute)
			testkit.Check(t, s.restart(tracker.Config{}, s.sandbox.size > 0, rounded(history...)...))
			s.given = map[Name][]Change{}
			s.pass(2 * time.Second)
		}
		if s.sandbox.size > 0 {
			s.confirm(s.named(End, 0))
		}
		events, ran := s.events(s.sandbox.Name), s.sandbox.ran
		const most = bursts * 1_500_000
		if got := billOf(events); max(got.running-ran.running, ran.running-got.running) > most || max(got.vcpu-ran.vcpu, ran.vcpu-got.vcpu) > 9*most {
			t.Fatalf("seed %d: %+v ran, and %+v is billed: %s", seed, ran, got, describe(events))
		}
	}
}
