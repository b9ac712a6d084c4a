package tracker

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
)

const maxIDBytes = 128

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
	Start: event.Claim, Adopt: event.Adopt, Wake: event.Wake, Resize: event.Renew, Meter: event.Usage,
	Hibernate: event.Hibernate, End: event.Reap,
}

// Takes reports whether the step begins a run on this host.
func (s Step) Takes() bool { return s == Start || s == Adopt || s == Wake }

// Stops reports whether the step ends a run on this host.
func (s Step) Stops() bool { return s == Hibernate || s == End }

// Sizes reports whether the step gives the sandbox's size.
func (s Step) Sizes() bool { return s.Takes() || s == Resize }

// undoes reports whether the step leaves nothing of an earlier step of the same time.
func (s Step) undoes(earlier Step) bool {
	return earlier.Takes() && s.Stops() || earlier.Stops() && s.Takes() || earlier == Resize && s.Sizes()
}

// Change is something that has happened to a sandbox. It is saved once however often it is given. A daemon can keep it as JSON.
type Change struct {
	Name
	Step Step      `json:"step"`
	At   time.Time `json:"at"` // when it happened
	// ID names the change among all the changes that its sandbox's name ever has. A change with Meters needs one.
	// A change with no ID is named by its Step and At.
	ID string `json:"id,omitzero"`
	// Uptime is optional. Read together with At, it lets a journal date the change although the wall clock was wrong.
	Uptime event.Uptime `json:"uptime,omitzero"`
	// UptimeDeduced is for client libraries. It says that Uptime was worked out from At, so another clock may have given At.
	UptimeDeduced bool `json:"uptime_deduced,omitzero"`
	// WaitedMS is for client libraries too. It says how long the change has been in the client's queue.
	WaitedMS int64 `json:"waited_ms,omitzero"`
	// Unnamed is for an agent's clients as well. It says that a stop is dated after a list of running sandboxes which left
	// out its sandbox, although the history had that. The daemon has not said since that the sandbox runs.
	Unnamed bool `json:"-"`
	Size
	// Sizes and Dimensions each replace the sandbox's earlier set whole. A nil map keeps that set, and an empty
	// map clears it. A Start keeps nothing. A change with Meters needs Dimensions. Those of a meter or a stop apply only to its Meters.
	Sizes      map[string]int64  `json:"sizes,omitzero"`      // more sizes, which are multiplied by time as VCPUMilli is
	Dimensions map[string]string `json:"dimensions,omitzero"` // strings to bill by
	Meters     map[string]int64  `json:"meters,omitzero"`     // amounts used since they were last reported
	Labels     map[string]string `json:"labels,omitzero"`
}

// Check refuses a change that could not be recorded. Call it before keeping a change for the history.
func (c *Change) Check() error {
	switch err := c.CheckKept(); {
	case err != nil || len(c.Meters) == 0:
		return err
	case c.ID == "":
		return c.refusal(cell.Invalid, `a change with meters needs an "id", which stays the same if the change is given again`)
	case c.Dimensions == nil:
		return c.refusal(cell.Invalid, `a change with meters needs "dimensions": give an empty set for none`)
	}
	return nil
}

// CheckKept is Check for a change of a history. Release 0.5.0 recorded meters with no ID or Dimensions, so those pass.
func (c *Change) CheckKept() error {
	switch {
	case eventTypes[c.Step] == 0:
		return c.refusal(cell.Invalid, `"step" is %.80q: use start, adopt, wake, resize, meter, hibernate or end`, c.Step)
	case c.Sandbox == "":
		return c.refusal(cell.Invalid, `"sandbox" is required`)
	case c.At.IsZero():
		return c.refusal(cell.Invalid, `"at" is required: a change needs the time at which it happened`)
	case !event.TimeOf(c.At).Valid():
		return c.refusal(cell.Invalid, `"at" must be after 1970-01-01T00:00:00Z and before the year 10000`)
	case len(c.ID) > maxIDBytes || !utf8.ValidString(c.ID): // JSON would alter other bytes, and so the change's identity
		return c.refusal(cell.Invalid, `"id" must be UTF-8 of at most %d bytes`, maxIDBytes)
	case c.Step.Sizes() && c.Size == Size{} && len(c.Sizes) == 0:
		return c.refusal(cell.Invalid, `a %s needs the sandbox's size: give "vcpu_milli", "memory_mib" or "sizes"`, c.Step)
	}
	for name := range c.Meters {
		if event.IsSize(name) {
			return c.refusal(cell.Invalid, `"meters" has %s, which is not a meter`, name)
		}
	}
	e := c.event()
	if c.Step.Sizes() {
		own := c.terms()
		own.fill(&e, time.Second)
	}
	switch err := e.Normalize(); {
	case errors.Is(err, event.ErrTooLarge):
		return c.refusal(cell.TooLarge, "%v", err)
	case err != nil:
		return c.refusal(cell.Invalid, "%v", err)
	}
	return nil
}

func (c *Change) refusal(code cell.Code, format string, args ...any) error {
	return cell.Errorf(code, "sandbox %.200q: %s", c.Sandbox, fmt.Sprintf(format, args...))
}

// event returns the change's event, without the id and the terms that a tracker adds. The event shares no memory with the change's maps.
func (c *Change) event() event.Event {
	return event.Event{
		Type: eventTypes[c.Step], Tenant: c.Tenant, Sandbox: c.Sandbox, Time: event.TimeOf(c.At), Tracked: c.Step != Meter,
		Values: valuesOf(c.Meters), Labels: labelsOf(c.Labels), Dimensions: labelsOf(c.Dimensions),
	}
}

// terms returns the terms that the change itself gives.
func (c *Change) terms() terms {
	if !c.Step.Sizes() {
		return terms{}
	}
	return terms{Size: c.Size, sizes: valuesOf(c.Sizes), dimensions: labelsOf(c.Dimensions)}
}

func valuesOf(amounts map[string]int64) []event.Value {
	return byName(amounts, func(name string, amount int64) event.Value { return event.Value{Name: name, Amount: amount} })
}

func labelsOf(texts map[string]string) []event.Label {
	return byName(texts, func(name, text string) event.Label { return event.Label{Name: name, Text: text} })
}

// byName lists a map in order of its keys. Only a nil map gives a nil list.
func byName[V, T any](all map[string]V, item func(string, V) T) []T {
	if all == nil {
		return nil
	}
	list := make([]T, 0, len(all))
	for _, name := range slices.Sorted(maps.Keys(all)) {
		list = append(list, item(name, all[name]))
	}
	return list
}
