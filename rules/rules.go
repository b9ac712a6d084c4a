// Package rules says which time a sandbox is charged for, by the rules in docs/reference/billing-rules.md.
// It runs the code that `plimsoll tally` bills with, so a biller of your own need not write the rules again.
//
// The caller keeps the events, sums the meters and divides time into windows. examples/biller shows how.
package rules

import (
	"cmp"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	steps "github.com/larchpoint/plimsoll/internal/biller/billing/rules"
)

// Event is an event as a cell gave it, and where it came from.
type Event struct {
	event.Event
	event.Producer
	Seq event.Seq
	// Cell tells cells apart. Its order breaks ties, so number the cells as `tally` was first given them.
	Cell int
	// Level is that of the reader.Page that had the event. 0 stands for the highest.
	Level int
}

// Place is the time that the event is billed at. Its meters belong to the window that has this time.
func (e *Event) Place() event.Time {
	if e.Moved() && !e.ClockFault {
		return min(e.Time, e.ReportedTime)
	}
	return e.Time
}

// Stay is a stretch in which one host ran the sandbox.
type Stay struct {
	Cell     int
	Host     string
	From, To event.Time // if the sandbox still runs, To is where its last lease ends
	Began    event.Type // Claim, Wake, Adopt or Renew
	Ended    string     // "hibernate", "reap", "cut", "lease", "reboot" or "missing"
	// Charges is the stay's charged time, in order. It leaves out lapsed leases, and time that another stay is charged for.
	Charges []Charge
}

// Charge is the time in [From, To), with the terms that were in force throughout it. A missing size is 0.
type Charge struct {
	From, To             event.Time
	VCPUMilli, MemoryMiB int64
	Sizes                map[string]int64  // nil if there is none
	Dimensions           map[string]string // likewise
}

// Stays returns the stays of one tenant's sandbox name, in the order in which they begin. Give it all of that name's
// events so far, from every cell and in any order. It passes over usage events. It is safe for concurrent use.
//
// A later event can change what earlier time is charged. To close a window, call Stays on the events whose Time is
// before the window's end, count the charges up to that end, and subtract what earlier windows have billed.
func Stays(events []Event) []Stay {
	names := new(ident.Names)
	judge := steps.Judge{Hosts: names.Hosts.Value, Sets: &names.Sets}
	verdict := judge.Bill(stepsOf(events, names))
	var stays []Stay
	for _, s := range verdict.Stays {
		host := names.Hosts.Value(s.Host)
		stays = append(stays, Stay{Cell: host.Cell, Host: host.Name, From: s.From, To: s.To, Began: s.Kind, Ended: s.End.String()})
	}
	for _, c := range verdict.Charged {
		stays[c.Stay].Charges = append(stays[c.Stay].Charges, Charge{
			From: c.From, To: c.To, VCPUMilli: c.Size[steps.VCPU], MemoryMiB: c.Size[steps.Memory],
			Sizes: c.Sets.Sizes(&names.Sets).Map(), Dimensions: c.Sets.Dimensions(&names.Sets).Map(),
		})
	}
	return stays
}

// stepsOf makes a step of each event. Such steps hide no renew, so the verdict on them is exact.
func stepsOf(events []Event, names *ident.Names) []steps.Step {
	all := make([]steps.Step, 0, len(events))
	var one event.Builder
	for i := range events {
		e := &events[i]
		if e.Type == event.Usage {
			continue
		}
		one.Reset()
		one.Add(&e.Event)
		step := steps.StepOf(e.Type, &one.Shapes[0], e.Place(), e.Seq, cmp.Or(e.Level, cell.HighestLevel), &names.Sets)
		step.Host, step.Epoch = names.HostNumber(steps.Host{Cell: e.Cell, Name: e.Host}), e.Epoch
		all = append(all, step)
	}
	return all
}
