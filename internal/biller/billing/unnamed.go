package billing

import (
	"iter"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/biller/billing/state"
	"github.com/larchpoint/plimsoll/internal/biller/billing/upgrade"
)

// Upgrade fills a new Book from the shards and archived parcels of a database of format 2, whose
// oldest shard is as of one time and whose windows are closed through another.
func (b *Book) Upgrade(asOf, closedThrough event.Time, states, parcels iter.Seq2[[]byte, error]) error {
	b.State = State{AsOf: asOf, Since: closedThrough, Edition: edition, FormerUntil: closedThrough, UpgradedCells: b.Cells}
	return upgrade.ReadFormat2(b.store, states, parcels)
}

// findUnnamed returns the indices of the unnamed sandboxes that have a name's old keys.
func (b *Book) findUnnamed(tenant, name string) (indices []int) {
	for cell := range b.UpgradedCells {
		old := ident.ReleasedKey(cell, tenant, name)
		i, found := slices.BinarySearchFunc(b.store.Unnamed.Sandboxes, &old, func(sb state.Sandbox, k *ident.Key) int { return slices.Compare(sb.Key[:], k[:]) })
		if found {
			indices = append(indices, i)
		}
	}
	return indices
}

// takeUnnamed gives a sandbox that has just arrived the steps that were left under its old keys.
func (w *worker) takeUnnamed(sb *state.Sandbox) {
	for _, i := range w.book.findUnnamed(w.book.Tenants.Value(sb.Tenant), nameOf(sb, w.arrivals)) {
		if !w.named[i] {
			w.named[i] = true
			sb.SetSteps(w.book.store.Unnamed.Sandboxes[i].AppendSteps(sb.AppendSteps(nil)))
			sb.Claimed = true
		}
	}
}

// billUnnamed bills the sandboxes that still have no name, and archives those that have come to rest.
func (b *Book) billUnnamed(r *round, unnamed *state.Shard) error {
	if len(unnamed.Sandboxes) == 0 {
		return nil
	}
	return b.work(r, 1, 0, func(w *worker, _ int) error {
		w.shard, w.arrivals = unnamed, w.arrivals[:0]
		i := -1
		unnamed.Keep(state.SkipNone, func(sb *state.Sandbox) bool {
			i++
			return !r.named[i] && (!r.bills(sb.Tenant) || w.bill(sb))
		})
		w.retireDormant(0)
		return nil
	})
}

// reviseUnnamed revises the summaries whose names no log has, and drops those that have been named.
func (b *Book) reviseUnnamed(r *round) error {
	return b.work(r, 1, 0, func(w *worker, _ int) error {
		w.shard = &b.store.Unnamed
		i := -1
		b.store.Unnamed.Keep(state.SkipNone, func(sb *state.Sandbox) bool {
			if i++; r.named[i] || !r.bills(sb.Tenant) {
				return !r.named[i]
			}
			steps := sb.AppendSteps(nil)
			w.reviseVisitor(&visitor{steps: steps, charged: steps})
			return w.settle(sb, nil)
		})
		return nil
	})
}
