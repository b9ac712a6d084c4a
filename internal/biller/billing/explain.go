package billing

import (
	"cmp"
	"encoding/hex"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
)

// Stay is what one stay is charged within some time.
type Stay struct {
	// Sandbox is its name. One that has had no event since an upgrade has only "#" and its old key.
	Sandbox string
	rules.Host
	From, To event.Time // of the whole stay, up to when the Book was saved
	Began    event.Type
	Ended    string // a rules.Ending, or "" if it still ran when the Book was saved
	Usage
}

// Explain returns a tenant's stays that touch [from, to), by sandbox and then time. It reads a
// saved Book, and charges up to where that has billed the tenant at most.
func Explain(options Options, saved State, tenant string, from, to event.Time) ([]Stay, error) {
	b := New(options, saved.File+1)
	b.State, b.store.Runs = saved, saved.Runs
	found, err := b.store.HistoryOf(b.File, tenant, b.UpgradedCells)
	if err != nil {
		return nil, err
	}
	var stays []Stay
	judge := rules.Judge{Hosts: b.Hosts.Value}
	reached := saved.Reached(tenant)
	to, judge.Former = min(to, reached), saved.former(reached)
	for k, r := range found {
		verdict := judge.Bill(b.history(r.Steps, judge.Former))
		usage := make([]Usage, len(verdict.Stays))
		for _, c := range verdict.Charged {
			usage[c.Stay].charge(&c.Size, max(min(c.To, to)-max(c.From, from), 0))
		}
		for i, s := range verdict.Stays {
			if s.From >= to || s.From < from && s.To <= from {
				continue
			}
			stay := Stay{Sandbox: cmp.Or(r.Name, "#"+hex.EncodeToString(k[:])), Host: b.Hosts.Value(s.Host), From: s.From, To: min(s.To, reached), Began: s.Kind, Usage: usage[i]}
			if s.To < reached {
				stay.Ended = s.End.String()
			}
			stays = append(stays, stay)
		}
	}
	slices.SortStableFunc(stays, func(a, b Stay) int { return cmp.Or(cmp.Compare(a.Sandbox, b.Sandbox), cmp.Compare(a.From, b.From)) })
	return stays, nil
}
