package billing

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/fold"
	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/biller/billing/lines"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
	"github.com/larchpoint/plimsoll/internal/biller/billing/state"
)

// Legacy accounts for what releases 0.1 and 0.2 left in a Book. Package migrate implements it. A Book
// calls it only if its state goes back to one of those, and itself knows only the present rules.
type Legacy interface {
	// BeforeRound may correct what a round's tenants have been charged so far.
	BeforeRound(Correction) error
	// Reconcile is given all the steps of a name that has been billed up to a time. It returns
	// those that are judged, and may overwrite the others.
	Reconcile(b *Book, tenant string, reached event.Time, steps []rules.Step) []rules.Step
	// Charged is given the same. It returns the verdict by which the name has been charged, or nil if that is the present rules'.
	Charged(b *Book, tenant string, reached event.Time, steps []rules.Step) *rules.Verdict
	// IsUnsure reports whether what a verdict charges in [from, to) may be wrong, for want of what release 0.1 did not keep.
	IsUnsure(b *Book, steps []rules.Step, verdict *rules.Verdict, from, to event.Time) bool
}

// Inheritance is the part of a State that goes back to those releases.
type Inheritance struct {
	// UpgradedCells is how many cells release 0.1 left sandboxes for.
	UpgradedCells int `json:"upgraded_cells,omitzero"`
	// Rebuilt says that the cells' logs have been read again for those, and Unjoined that a window has yet
	// to record that some were not in them.
	Rebuilt  bool `json:"rebuilt,omitzero"`
	Unjoined bool `json:"unjoined,omitzero"`
	// Disjoint says that release 0.2 has closed windows without saving what it made of those sandboxes.
	Disjoint bool `json:"disjoint,omitzero"`
	// RevisedAt is where each tenant's rows by the former rules end. None of its times is before
	// FormerFrom or after FormerUntil. Up to release 0.5, only FormerUntil was kept.
	RevisedAt   Progress   `json:"revised_at,omitzero"`
	FormerFrom  event.Time `json:"former_from,omitzero"`
	FormerUntil event.Time `json:"former_until,omitzero"`
}

// hasLegacy reports whether the state goes back to one of those releases.
func (s *State) hasLegacy() bool {
	return s.Edition == 0 || s.FormerUntil != event.Unset || s.UpgradedCells > 0
}

// judged makes all the steps of a name into those that are judged. It overwrites them.
func (b *Book) judged(tenant string, reached event.Time, steps []rules.Step) []rules.Step {
	if b.hasLegacy() {
		steps = b.Legacy.Reconcile(b, tenant, reached, steps)
	}
	return rules.DropSplit(steps)
}

// unlabelled returns rules.Judge.Unlabelled for a round. One that only bills closed windows again looks for no label,
// since it could not list a stop that is gone.
func (b *Book) unlabelled(r *round) event.Time {
	if r.Slice == nil || r.Start < b.FormerFrom {
		return event.Unset
	}
	return b.FormerUntil
}

// Correction is a round of no length, which comes before another and has the same tenants.
type Correction struct {
	*Book
	At    event.Time // up to which those tenants have been billed
	Early bool       // whether the round closes them before the others
	round *round
}

func (b *Book) correctBefore(next *round) error {
	if !b.hasLegacy() || next.rehearsal {
		return nil
	}
	r := b.newRound(&fold.Slice{Start: next.Start, End: next.Start}, next.totals, next.party)
	r.prepays = false // the next round has yet to charge the rates
	return b.Legacy.BeforeRound(Correction{Book: b, At: r.Start, Early: r.totals != b.totals, round: r})
}

// Bills reports whether a tenant is in the round.
func (c Correction) Bills(tenant uint32) bool { return c.round.bills(tenant) }

// EndPrepayments must come before sandboxes are taken out of the Store.
func (c Correction) EndPrepayments() error { return c.endAllPrepayments(c.round) }

// Rejudged is a name whose verdict is about to be charged.
type Rejudged struct {
	*state.Sandbox
	Steps    []rules.Step // that are judged
	Recalled []rules.Step // as they were before Reconcile, or nil if the archive was not read
	// The Book charges the difference between these, which begin alike.
	Before, After *rules.Verdict
}

// Rejudge judges some sandboxes that are in no shard by all their steps, and puts them back. A function
// may first change each one's verdicts. Calls of that function overlap.
func (c Correction) Rejudge(sandboxes []state.Sandbox, amend func(Rejudged)) error {
	b, r, w := c.Book, c.round, c.workers[0]
	var had [ident.Shards]int64
	for i := range b.store.Shards {
		had[i] = b.store.Shards[i].HeldBytes()
	}
	r.named, w.round, w.arrivals = make([]bool, len(b.store.Unnamed.Sandboxes)), r, nil
	for _, sb := range sandboxes {
		w.takeUnnamed(&sb)
		w.waiting = append(w.waiting, &visitor{Sandbox: sb, shard: &b.store.Shards[sb.Key[0]], steps: sb.AppendSteps(nil), need: past, amend: amend})
	}
	i := -1
	b.store.Unnamed.Keep(state.SkipNone, func(*state.Sandbox) bool {
		i++
		return !r.named[i]
	})
	if err := b.serveVisitors(r); err != nil {
		return err
	}
	err := b.work(r, ident.Shards, 0, func(w *worker, i int) error {
		w.shard = &b.store.Shards[i]
		if err := b.store.Fetch(w.shard); err != nil {
			return err
		}
		w.retireDormant(b.MaxDormant / ident.Shards)
		return b.store.Fit(w.shard, had[i])
	})
	if err == nil && b.store.RetiredBytes() > b.MaxBytes/16 {
		err = b.store.Archive()
	}
	return err
}

// Post charges a tenant for time in the round's window or an earlier one.
func (c Correction) Post(tenant uint32, window event.Time, u *Usage) {
	if window == c.round.window {
		c.round.totals.add(tenant, u)
		return
	}
	clerk := lines.Clerk{Ledger: c.round.totals.ledger}
	c.round.totals.adjust(&clerk, account{window, tenant}, u)
	clerk.Flush()
}

// Pending returns, by window, what a tenant has been charged that no row has yet.
func (c Correction) Pending(tenant uint32) (map[event.Time]Usage, error) {
	pending := map[event.Time]Usage{c.round.window: *c.round.totals.stripes[tenant%stripes].line(tenant)}
	add := func(window event.Time, time *lines.Time, sign int64) {
		sum := pending[window]
		sum.add(new(usageOf(&lines.Time{time[0].Times(sign), time[1].Times(sign), time[2].Times(sign)})))
		pending[window] = sum
	}
	return pending, c.round.totals.ledger.Adjusted(tenant, func(window event.Time, time *lines.Time) {
		add(window, time, 1)
		add(c.round.window, time, -1)
	})
}

// Unresolve adds an entry to the round's window.
func (c Correction) Unresolve(u Unresolved) { c.round.totals.unresolved[u] = true }

// Release 0.1 kept no names. Its sandboxes that still run are billed in a shard of their own, until an event names them.

// takeUnnamed gives a sandbox that has just arrived the steps that were left under its old keys.
func (w *worker) takeUnnamed(sb *state.Sandbox) {
	unnamed := w.book.store.Unnamed.Sandboxes
	for cell := range w.book.UpgradedCells {
		old := ident.ReleasedKey(cell, w.book.Tenants.Value(sb.Tenant), nameOf(sb, w.arrivals))
		i, found := slices.BinarySearchFunc(unnamed, &old, func(sb state.Sandbox, k *ident.Key) int { return slices.Compare(sb.Key[:], k[:]) })
		if found && !w.named[i] {
			w.named[i] = true
			sb.SetSteps(unnamed[i].AppendSteps(sb.AppendSteps(nil)))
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
