package truth

import (
	"cmp"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/naive"
)

// Landed is an event as a cell holds it.
type Landed = naive.Event

// NewLanded keeps what bills depend on.
func NewLanded(cell int, producer event.Producer, seq event.Seq, e *event.Event) Landed {
	kept := e.Clone()
	kept.ID, kept.Labels = "", nil
	return Landed{Cell: cell, Producer: producer, Seq: seq, Event: kept}
}

// Histories sorts events, and splits them by tenant and sandbox.
func Histories(landed []Landed) (histories [][]Landed) {
	byName := func(a, b Landed) int {
		return cmp.Or(cmp.Compare(a.Tenant, b.Tenant), cmp.Compare(a.Sandbox, b.Sandbox))
	}
	slices.SortStableFunc(landed, byName)
	from := 0
	for i := range landed {
		if i+1 == len(landed) || byName(landed[i], landed[i+1]) != 0 {
			histories = append(histories, landed[from:i+1])
			from = i + 1
		}
	}
	return histories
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
