package truth

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/naive"
)

// Landed is an event as a cell holds it.
type Landed = naive.Event

// NewLanded keeps what bills depend on, and the event's first time.
func NewLanded(cell int, producer event.Producer, seq event.Seq, e *event.Event) Landed {
	kept := e.Clone()
	kept.ID = ""
	kept.Labels = slices.DeleteFunc(kept.Labels, func(l event.Label) bool { return l.Name != event.FirstTimeLabel && l.Name != event.AssumedLabel })
	return Landed{Cell: cell, Producer: producer, Seq: seq, Event: kept}
}

// ByRules returns what the closed windows before until must add up to, for one sandbox's history.
func ByRules(history []Landed, until event.Time) (total Usage) {
	history = slices.DeleteFunc(slices.Clone(history), func(e Landed) bool { return e.Time >= until })
	for _, c := range naive.Rules(history).Covers {
		total.Add(usageOf(c, until))
	}
	for i := range history {
		total.Add(metersOf(&history[i]))
	}
	return total
}

// BySandbox splits events into the histories of their names, in order.
func BySandbox[E any](events []E, of func(*E) *Landed) map[[2]string][]E {
	histories := map[[2]string][]E{}
	for i := range events {
		e := of(&events[i])
		name := [2]string{e.Tenant, e.Sandbox}
		histories[name] = append(histories[name], events[i])
	}
	return histories
}

// ChargeAllByRules counts what the rules give for the events before until, by line.
func (a *Account) ChargeAllByRules(events []Landed, until event.Time) {
	events = slices.DeleteFunc(slices.Clone(events), func(e Landed) bool { return e.Time >= until })
	for name, history := range BySandbox(events, func(e *Landed) *Landed { return e }) {
		for _, c := range naive.Rules(history).Covers {
			used := usageOf(c, until)
			a.ChargeLine(name[0], LineOf(c.Dimensions), used)
			a.ByRulesUS += used.RunningUS
		}
		for i := range history {
			a.ChargeLine(name[0], LineOf(history[i].Dimensions), metersOf(&history[i]))
		}
	}
}

// usageOf returns a cover's usage before until.
func usageOf(c naive.Cover, until event.Time) Usage {
	used := Size{c.VCPUMilli, c.MemoryMiB}.For(c.From, min(c.To, until))
	for _, size := range c.Sizes {
		used.AddSize(size.Name, size.Amount*used.RunningUS)
	}
	return used
}

func metersOf(e *Landed) (used Usage) {
	for _, v := range e.Values {
		if !event.IsSize(v.Name) {
			used.AddValue(v.Name, v.Amount)
		}
	}
	return used
}
