package host

import (
	"fmt"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/agent/tracker"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// meteredMachine has one sandbox, and a tracker that can ask the journal for its dimensions.
type meteredMachine struct{ *machine }

func (m meteredMachine) Tracked(part int) TrackedPart { return m.journal.Tracked(part, m.clocks()) }

func (m meteredMachine) MayLackTracked() bool { return m.journal.MayLackTracked() }

func (m meteredMachine) FindTracked(name Name) (journal.Sandbox, bool) {
	return m.journal.FindTracked(name, m.clocks())
}

func (m meteredMachine) LastDimensions(name Name, at event.Time) []event.Label {
	return m.journal.LastDimensions(name, at)
}

func (m meteredMachine) restartTracker(history ...Change) {
	cfg := tracker.Config{Lease: tracker.DefaultLease, Paced: true}.Connect(m.machine)
	cfg.Register = m
	m.tracker, m.started, m.sender = tracker.NewCore(cfg, m.read()), false, tracker.Sender{Journal: m.machine}
	testkit.Check(m.t, m.tracker.Replay(history))
	m.send(nil)
}

// next returns a change that happens a second later.
func (m meteredMachine) next(step Step, plan string) Change {
	m.advance(time.Second)
	c := Change{Name: Name{Tenant: "t", Sandbox: "sb"}, Step: step, At: time.UnixMicro(0).Add(m.wall().Sub(0)), Uptime: m.uptime()}
	if step == Meter {
		c.Meters = map[string]int64{"tokens": 1000}
	} else if step.Sizes() {
		c.VCPUMilli, c.Dimensions = 1000, map[string]string{"plan": plan}
	}
	return c
}

func (m meteredMachine) save(c Change) Change {
	m.observe()
	m.tracker.Record(&c)
	m.send(nil)
	return c
}

// setClock leaves the wall clock wrong by so much, and lets the journal find that out.
func (m meteredMachine) setClock(wrong time.Duration) {
	m.wrong = wrong
	for range 20 {
		m.advance(time.Second)
	}
}

// checkPlan returns an error unless one meter was saved, with this plan.
func (m meteredMachine) checkPlan(want string) error {
	var plans []string
	for _, e := range m.events(Name{Sandbox: "sb"}) {
		if e.Type == event.Usage && len(e.Dimensions) > 0 {
			plans = append(plans, e.Dimensions[0].Text)
		}
	}
	if len(plans) != 1 || plans[0] != want {
		return fmt.Errorf("the meter has the plans %q, and not %q", plans, want)
	}
	return nil
}

func TestBug2129ALateMeterHasTheDimensionsOfItsTimeOnceTheClockIsRight(t *testing.T) {
	for _, wrong := range []time.Duration{10 * time.Second, time.Hour, -time.Hour} {
		for _, how := range []string{"recorded", "alone in a history", "last in a history"} {
			t.Run(fmt.Sprint(wrong, " ", how), func(t *testing.T) {
				m := meteredMachine{newMachine(t)}
				m.setClock(wrong)
				m.setClock(0)
				m.restartTracker()
				start, meter := m.save(m.next(Start, "free")), m.next(Meter, "")
				resize, end := m.save(m.next(Resize, "paid")), m.save(m.next(End, ""))
				switch how {
				case "recorded":
					m.restartTracker()
					m.save(meter)
				case "alone in a history":
					m.restartTracker(meter)
				default:
					m.restartTracker(start, resize, end, meter)
				}
				testkit.Check(t, m.checkPlan("free"))
			})
		}
	}
}

func TestBug2129ALateMeterFollowsAResizeThatAFastClockDatedAfterIt(t *testing.T) {
	for _, fromBoot := range []bool{false, true} {
		m := meteredMachine{newMachine(t)}
		if fromBoot {
			m.cutOff, m.bootsWrong = true, time.Minute
			m.powerCycle(time.Minute)
		}
		m.setClock(time.Minute)
		m.restartTracker()
		m.save(m.next(Start, "free"))
		m.save(m.next(Resize, "paid"))
		m.cutOff = false
		m.setClock(0)
		meter := m.next(Meter, "")
		m.advance(2 * time.Minute)
		m.save(m.next(End, ""))
		m.restartTracker(meter)
		testkit.Check(t, m.checkPlan("paid"))
	}
}

func TestBug2129ALateMeterThatAWrongClockDatedHasTheDimensionsOfItsTime(t *testing.T) {
	m := meteredMachine{newMachine(t)}
	m.restartTracker()
	m.save(m.next(Start, "free"))
	m.setClock(time.Minute)
	meter := m.next(Meter, "")
	m.setClock(0)
	m.save(m.next(Resize, "paid"))
	m.save(m.next(End, ""))
	m.restartTracker(meter)
	testkit.KnownBug(t, 2129, m.checkPlan("free"))
}
