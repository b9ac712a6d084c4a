package billing

import (
	"cmp"
	"encoding/hex"
	"slices"
	"sync"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/history"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
	"github.com/larchpoint/plimsoll/internal/format/varint"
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
func Explain(options Options, state State, tenant string, from, to event.Time) ([]Stay, error) {
	b := New(options, state.File+1)
	b.State = state
	found, err := b.historyOf(tenant)
	if err != nil {
		return nil, err
	}
	var stays []Stay
	judge := rules.Judge{Hosts: b.hosts.value}
	reached := state.Reached(tenant)
	to, judge.Former = min(to, reached), state.former(reached)
	for k, r := range found {
		verdict := judge.Bill(b.history(r.steps, judge.Former))
		usage := make([]Usage, len(verdict.Stays))
		for _, c := range verdict.Charged {
			usage[c.Stay].charge(&c.Size, max(min(c.To, to)-max(c.From, from), 0))
		}
		for i, s := range verdict.Stays {
			if s.From >= to || s.From < from && s.To <= from {
				continue
			}
			stay := Stay{Sandbox: cmp.Or(r.name, "#"+hex.EncodeToString(k[:])), Host: b.hosts.value(s.Host), From: s.From, To: min(s.To, reached), Began: s.Kind, Usage: usage[i]}
			if s.To < reached {
				stay.Ended = s.End.String()
			}
			stays = append(stays, stay)
		}
	}
	slices.SortStableFunc(stays, func(a, b Stay) int { return cmp.Or(cmp.Compare(a.Sandbox, b.Sandbox), cmp.Compare(a.From, b.From)) })
	return stays, nil
}

// historyOf gathers all the steps of each of a tenant's names.
func (b *Book) historyOf(tenant string) (map[key]*record, error) {
	var mu sync.Mutex
	found := map[key]*record{}
	add := func(r record, skip rules.Flags) {
		mu.Lock()
		defer mu.Unlock()
		if found[r.key] == nil {
			found[r.key] = &record{}
		}
		all := found[r.key]
		all.name = cmp.Or(all.name, r.name)
		all.steps = append(all.steps, slices.DeleteFunc(r.steps, func(s rules.Step) bool { return s.Flags&skip != 0 })...)
	}
	err := b.eachPart(b.File, func(part int, r *varint.Reader) error {
		if part == totalsPart {
			r.Take(r.Len())
			return nil
		}
		b.readShard(r, func(int) {}, func(sb sandbox, owner string) {
			if owner == tenant {
				steps, ok := b.decodeSteps(sb.appendSteps(nil), sb.older())
				r.Check(ok)
				add(record{key: sb.key, name: sb.name(), steps: steps}, archived)
			}
		})
		return nil
	})
	visit := func(_ int64, body []byte) error {
		if owner := varint.NewReader(body); borrow(owner.Sized()) != tenant {
			return nil
		}
		r, err := b.readRecord(body)
		add(r, 0)
		return err
	}
	if err == nil {
		first, last := tenantLocators(tenant)
		err = history.Range(b.Pages, b.Runs, first, last, visit)
	}
	if err != nil || b.UpgradedCells == 0 {
		return found, err
	}
	return found, b.addReleased(tenant, found, visit)
}

// addReleased adds to a tenant's names what the archive has under their old keys.
func (b *Book) addReleased(tenant string, found map[key]*record, visit history.Visit) error {
	byOldKey := map[key]*record{}
	for _, r := range found {
		for cell := 0; cell < b.UpgradedCells && r.name != ""; cell++ {
			byOldKey[releasedKey(cell, tenant, r.name)] = r
		}
	}
	first, last := tenantLocators("")
	return history.Range(b.Pages, b.Runs, first, last, func(locator int64, body []byte) error {
		old, err := b.readRecord(body)
		if err != nil {
			return err
		}
		if r := byOldKey[old.key]; r != nil {
			r.steps = append(r.steps, old.steps...)
			return nil
		}
		return visit(locator, body)
	})
}
