package host

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// Each error of the wall clock lasts a minute, and a sandbox starts in it. The agent is down from the middle of one until the last.
func TestP9AWrongClockThatReturnsDatesNoChange(t *testing.T) {
	for _, wrong := range []time.Duration{time.Hour, -time.Hour} {
		for _, errs := range [][]time.Duration{{wrong, 0, wrong, 0}, {0, wrong, 0, wrong}, {0, wrong, 0, wrong, 0}, {wrong, 0, wrong, 0, wrong}} {
			for down := range len(errs) - 1 {
				m, random := newMachine(t), rand.New(rand.NewPCG(1, 2))
				m.bootsWrong, m.cutOff = errs[0], true
				m.powerCycle(time.Minute)
				m.track(time.Hour, nil)
				m.cutOff = false
				started := map[Name]event.Time{}
				for i := range errs {
					m.wrong = errs[i]
					m.observe()
					m.advance(30 * time.Second)
					if i == down {
						m.failing, m.refusing = true, true
					}
					m.advance(time.Second)
					name := Name{Tenant: "t", Sandbox: string(rune('a' + i))}
					started[name] = m.now
					m.record(Change{Name: name, Step: Start, At: m.wall().Std(), Size: Size{VCPUMilli: 1}})
					m.send(random)
					m.advance(29 * time.Second)
					m.observe()
				}
				m.failing, m.refusing = false, false
				m.advance(0)
				m.send(random)
				for name, want := range started {
					e := m.events(name)[0].Event
					got := e.Time
					if e.Moved() && !e.ClockFault {
						got = e.ReportedTime
					}
					if got != want {
						t.Errorf("errors %v, down from the one at %d: %s is billed %v from its start", errs, down, name.Sandbox, got.Sub(want))
					}
				}
				testkit.Check(t, m.journal.Close())
			}
		}
	}
}
