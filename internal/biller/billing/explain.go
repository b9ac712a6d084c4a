package billing

import (
	"cmp"
	"encoding/hex"
	"math/big"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
	"github.com/larchpoint/plimsoll/internal/biller/billing/sets"
)

// Stay is what one stay is charged within some time, while its further sizes and dimensions are the same.
type Stay struct {
	// Sandbox is its name. One that has had no event since an upgrade has only "#" and its old key.
	Sandbox string
	Key     ident.Key
	rules.Host
	From, To event.Time // of the whole stay, up to when the Book was saved
	Began    event.Type
	Ended    string // a rules.Ending, or "" if it still ran when the Book was saved
	Usage
	Sizes      sets.Sizes
	Dimensions sets.Dimensions
}

// Explain returns a tenant's stays that touch [from, to), by sandbox and then time. It reads a
// saved Book, and charges up to where that has billed the tenant at most.
func Explain(options Options, saved State, tenant string, from, to event.Time) ([]Stay, error) {
	return ExplainShards(options, saved, tenant, ident.AllShards, from, to)
}

// ExplainShards is Explain for the tenant's sandboxes in some shards.
func ExplainShards(options Options, saved State, tenant string, shards ident.ShardRange, from, to event.Time) ([]Stay, error) {
	b := New(options, saved.File+1)
	defer b.Discard()
	b.State, b.store.Runs = saved, saved.Runs
	found, err := b.store.HistoryOf(b.File, tenant, shards, b.UpgradedCells)
	if err != nil {
		return nil, err
	}
	var stays []Stay
	judge := rules.Judge{Hosts: b.Hosts.Value, Sets: &b.Sets}
	reached := saved.Reached(tenant)
	to = min(to, reached)
	for k, r := range found {
		var verdict *rules.Verdict
		if b.hasLegacy() {
			verdict = b.Legacy.Charged(b, tenant, reached, r.Steps)
		}
		if verdict == nil {
			verdict = judge.Bill(b.judged(tenant, reached, r.Steps))
		}
		name := cmp.Or(r.Name, "#"+hex.EncodeToString(k[:]))
		for _, stay := range slices.Concat(b.staysOf(verdict, from, to)...) {
			if stay.From >= to || stay.From < from && stay.To <= from {
				continue
			}
			if stay.Sandbox, stay.Key = name, k; stay.To >= reached {
				stay.To, stay.Ended = reached, ""
			}
			stays = append(stays, stay)
		}
	}
	slices.SortStableFunc(stays, func(a, b Stay) int { return cmp.Or(cmp.Compare(a.Sandbox, b.Sandbox), cmp.Compare(a.From, b.From)) })
	return stays, b.Sets.Err()
}

// staysOf returns each of a verdict's stays, with what it is charged in [from, to). It divides a stay where a renew
// has given it other further sizes or dimensions.
func (b *Book) staysOf(verdict *rules.Verdict, from, to event.Time) [][]Stay {
	divided := make([][]Stay, len(verdict.Stays))
	for i, s := range verdict.Stays {
		divided[i] = []Stay{{Host: b.Hosts.Value(s.Host), From: s.From, To: s.To, Began: s.Kind, Ended: s.End.String()}}
	}
	for _, c := range verdict.Covers {
		last := &divided[c.Stay][len(divided[c.Stay])-1]
		next := *last
		next.Sizes, next.Dimensions = c.Sets.Sizes(&b.Sets), c.Sets.Dimensions(&b.Sets)
		if next == *last || c.From == last.From {
			*last = next
			continue
		}
		last.To, last.Ended = c.From, rules.Renewed.String()
		next.From, next.Began = c.From, event.Renew
		divided[c.Stay] = append(divided[c.Stay], next)
	}
	at := make([]int, len(divided))
	for _, c := range verdict.Charged {
		parts := divided[c.Stay]
		for at[c.Stay]+1 < len(parts) && parts[at[c.Stay]+1].From <= c.From {
			at[c.Stay]++
		}
		parts[at[c.Stay]].charge(&c.Size, max(min(c.To, to)-max(c.From, from), 0))
	}
	return divided
}

// SizesTimes returns each of the stay's further sizes times a factor. With Running, that is its part of sizes_us.
func (s *Stay) SizesTimes(factor Sum) map[string]*big.Int {
	products := map[string]*big.Int{}
	for name, amount := range s.Sizes.All {
		products[name] = factor.Times(amount).Big()
	}
	return products
}
