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
		total.Add(Size{c.VCPUMilli, c.MemoryMiB}.For(c.From, min(c.To, until)))
	}
	for _, e := range history {
		for _, v := range e.Values {
			if !event.IsSize(v.Name) {
				total.AddValue(v.Name, v.Amount)
			}
		}
	}
	return total
}
