package migrate

import (
	"slices"
	"sync"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/history"
	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
	"github.com/larchpoint/plimsoll/internal/biller/billing/state"
	"github.com/larchpoint/plimsoll/internal/biller/migrate/former"
)

// revision judges anew every name of the tenants whose rows end at one time.
type revision struct {
	billing.Correction
	batch []state.Sandbox // that wait to be judged

	mu         sync.Mutex // guards what follows, while a batch is judged
	unresolved []billing.Unresolved
	strays     map[uint32][]stray // by tenant
	lacksLog   bool
}

func revise(c billing.Correction) error {
	r := &revision{Correction: c, strays: map[uint32][]stray{}}
	for _, step := range []func() error{r.EndPrepayments, r.Store().Archive, r.reviseNamed, r.reviseUnnamed, r.refund} {
		if err := step(); err != nil {
			return err
		}
	}
	for _, u := range r.unresolved {
		r.Unresolve(u)
	}
	r.Unjoined = r.Unjoined || r.lacksLog
	return nil
}

func (r *revision) revises(tenant uint32) bool {
	return r.Bills(tenant) && r.RevisedAt.Of(r.Tenants.Value(tenant)) == r.At
}

// reviseNamed revises the sandboxes in memory, and then the names that only the archive has.
func (r *revision) reviseNamed() error {
	store, inMemory := r.Store(), map[ident.Key]bool{}
	runs := store.Runs
	for i := range store.Shards {
		shard := &store.Shards[i]
		had := shard.HeldBytes()
		if err := store.Fetch(shard); err != nil {
			return err
		}
		shard.Keep(state.SkipNone, func(sb *state.Sandbox) bool {
			if r.revises(sb.Tenant) {
				inMemory[sb.Key], sb.Whole = true, sb.Whole && !r.Rebuilt
				r.batch = append(r.batch, sb.Clone())
			}
			return !r.revises(sb.Tenant)
		})
		if err := store.Fit(shard, had); err != nil {
			return err
		}
		if err := r.judgeIfFull(); err != nil {
			return err
		}
	}
	err := history.EachLocator(r.Pages, runs, 0, history.End, func(bodies [][]byte) error {
		taken := map[ident.Key]bool{} // a name may have several records
		for _, body := range bodies {
			found, err := store.ReadRecord(body)
			if err != nil {
				return err
			}
			if found.Name == "" || inMemory[found.Key] || taken[found.Key] || !r.revises(r.TenantNumber(found.Tenant)) {
				continue
			}
			sb := state.Sandbox{Key: found.Key, Tenant: r.TenantNumber(found.Tenant), Horizon: max(r.At, r.Since+state.Margin)}
			sb.SetText(found.Name, nil)
			r.batch, taken[found.Key] = append(r.batch, sb), true
		}
		return r.judgeIfFull()
	})
	if err != nil {
		return err
	}
	return r.Rejudge(r.batch, r.amend)
}

func (r *revision) judgeIfFull() error {
	const full = 32 << 10
	if len(r.batch) < full {
		return nil
	}
	defer func() { r.batch = nil }()
	return r.Rejudge(r.batch, r.amend)
}

// reviseUnnamed revises the summaries whose names no log has.
func (r *revision) reviseUnnamed() error {
	before, after := rules.Judge{Hosts: r.Hosts.Value, Sets: &r.Sets}, rules.Judge{Hosts: r.Hosts.Value, Sets: &r.Sets}
	for i := range r.Store().Unnamed.Sandboxes {
		sb := &r.Store().Unnamed.Sandboxes[i]
		if !r.revises(sb.Tenant) {
			continue
		}
		steps, owed := sb.AppendSteps(nil), accounts{}
		name := billing.Rejudged{Sandbox: sb, Steps: steps, Before: before.Bill(steps), After: after.Bill(steps)}
		r.amend(name)
		owed.charge(r.Correction, name.After.Charged, 1)
		owed.charge(r.Correction, name.Before.Charged, -1)
		for window, u := range owed {
			r.Post(sb.Tenant, window, u)
		}
	}
	return nil
}

// amend puts what a name has been charged in the place of its verdict before the revision.
func (r *revision) amend(name billing.Rejudged) {
	steps := name.Steps
	if slices.ContainsFunc(name.Recalled, isReread) {
		steps = withoutReread(name.Recalled)
	}
	charged, unsure := former.Bill(steps, r.Hosts.Value), false
	if r.wasJoined(name, charged) || slices.ContainsFunc(steps, func(s rules.Step) bool { return s.Boot != rules.Untracked }) {
		charged.Charged, unsure = slices.Clone(name.After.Charged), true // nothing says what it was charged
	}
	before := name.Before
	before.Covers, before.Listed, before.Withheld = charged.Covers, nil, nil
	before.Charged, name.After.Charged = r.adjustable(charged.Charged), r.adjustable(name.After.Charged)

	r.mu.Lock()
	defer r.mu.Unlock()
	r.noteStrays(name.Sandbox, steps, charged)
	if unsure {
		r.unresolve(name.Tenant, name.Name(), r.Since)
	}
	if r.UpgradedCells == 0 {
		return
	}
	summary := summarised{Book: r.Book, steps: name.Steps, verdict: name.After, wasSought: name.NameBytes > 0}
	r.lacksLog = r.lacksLog || summary.lacksLog()
	if summary.isUnsure(r.Since, event.MaxTime) {
		r.unresolve(name.Tenant, name.Name(), r.Since-1)
	}
}

// adjustable leaves of some covers the time that a revision may adjust. It overwrites them.
func (r *revision) adjustable(covers []rules.Cover) []rules.Cover {
	for i := range covers {
		covers[i].From = max(covers[i].From, r.Since)
	}
	return slices.DeleteFunc(covers, func(c rules.Cover) bool { return c.To <= c.From })
}

// wasJoined reports whether release 0.2 may have charged a name by steps that it never saved. It made those for
// the names that may still run and had been in several cells.
func (r *revision) wasJoined(name billing.Rejudged, charged *former.Verdict) bool {
	if !r.Disjoint {
		return false
	}
	cells := map[int]bool{}
	for i := range name.Steps {
		if s := &name.Steps[i]; s.Place < r.Since {
			cells[r.CellOf(s)] = true
		}
	}
	runsOn := func(c rules.Cover) bool { return c.To > r.Since }
	return len(cells) > 1 && (slices.ContainsFunc(charged.Covers, runsOn) || slices.ContainsFunc(name.After.Covers, runsOn))
}

func (r *revision) unresolve(tenant uint32, sandbox string, at event.Time) {
	r.unresolved = append(r.unresolved, billing.Unresolved{For: at.Window(r.Window), Reason: billing.BeforeHistory, Tenant: r.Tenants.Value(tenant), Sandbox: sandbox})
}
