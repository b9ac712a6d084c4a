package host

import (
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
)

// Name identifies a sandbox: its Tenant and Sandbox.
type Name = running.Name

// Size is what a sandbox is charged for while it runs.
type Size struct {
	VCPUMilli int64 `json:"vcpu_milli,omitzero"`
	MemoryMiB int64 `json:"memory_mib,omitzero"`
}

// Step is a kind of Change.
type Step string

// The steps of a sandbox's life on one host.
const (
	Start     Step = "start"     // it was created, with a Size
	Adopt     Step = "adopt"     // it arrived from another host, with a Size
	Wake      Step = "wake"      // it was resumed, here or from elsewhere, with a Size
	Resize    Step = "resize"    // it has a new Size
	Meter     Step = "meter"     // it has only Meters to report
	Hibernate Step = "hibernate" // it was paused
	End       Step = "end"       // it was destroyed, died, or left for another host
)

var eventTypes = map[Step]event.Type{
	Start: event.Claim, Adopt: event.Adopt, Wake: event.Wake, Resize: event.Renew, Meter: event.Renew,
	Hibernate: event.Hibernate, End: event.Reap,
}

func (s Step) takes() bool { return s == Start || s == Adopt || s == Wake }
func (s Step) stops() bool { return s == Hibernate || s == End }
func (s Step) sizes() bool { return s.takes() || s == Resize }

// Change is something that has happened to a sandbox. Its Name, Step, At and amounts identify it, so it
// is saved once however often it is given. A daemon can keep it as JSON.
type Change struct {
	Name
	Step Step      `json:"step"`
	At   time.Time `json:"at"` // when it happened
	Size
	Meters map[string]int64  `json:"meters,omitzero"` // amounts used since they were last reported
	Labels map[string]string `json:"labels,omitzero"`
}

// Check refuses a change that could not be recorded. Call it before keeping one for the History.
func (c *Change) Check() error {
	switch {
	case eventTypes[c.Step] == 0:
		return cell.Errorf(cell.Invalid, "sandbox %q: %q is not a step", c.Sandbox, c.Step)
	case c.At.IsZero():
		return cell.Errorf(cell.Invalid, "sandbox %q: a change needs the time at which it happened", c.Sandbox)
	case c.Step.sizes() && c.Size == Size{}:
		return cell.Errorf(cell.Invalid, "sandbox %q: a %s needs the sandbox's size", c.Sandbox, c.Step)
	}
	for name := range c.Meters {
		if event.IsSize(name) {
			return cell.Errorf(cell.Invalid, "sandbox %q: %s is not a meter", c.Sandbox, name)
		}
	}
	e := c.event(c.Size, time.Second)
	if err := e.Normalize(); err != nil {
		return cell.Errorf(cell.Invalid, "sandbox %q: %v", c.Sandbox, err)
	}
	return nil
}

func (c *Change) event(size Size, lease time.Duration) event.Event {
	e := newEvent(c.Name, eventTypes[c.Step], event.TimeOf(c.At), string(c.Step))
	if !c.Step.stops() {
		e.Values = terms(size, lease)
	}
	for name, amount := range c.Meters {
		e.Values = append(e.Values, event.Value{Name: name, Amount: amount})
	}
	for name, text := range c.Labels {
		e.Labels = append(e.Labels, event.Label{Name: name, Text: text})
	}
	return e
}

func terms(size Size, lease time.Duration) []event.Value {
	return []event.Value{
		{Name: event.LeaseMS, Amount: lease.Milliseconds()},
		{Name: event.MemoryMiB, Amount: size.MemoryMiB},
		{Name: event.VCPUMilli, Amount: size.VCPUMilli},
	}
}

func newEvent(name Name, kind event.Type, at event.Time, reason string) event.Event {
	return event.Event{ID: eventID(name, at, reason), Type: kind, Tenant: name.Tenant, Sandbox: name.Sandbox, Time: at}
}

func eventID(name Name, at event.Time, reason string) string {
	return journal.TimedID(name, at, reason)
}
