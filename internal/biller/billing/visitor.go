package billing

import (
	"slices"
	"sync"
	"unsafe"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/fold"
	"github.com/larchpoint/plimsoll/internal/biller/billing/history"
	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
	"github.com/larchpoint/plimsoll/internal/biller/billing/state"
)

// visitor is a sandbox that has left its shard to wait for what it needs. All visitors of a round
// are served together, in few requests.
type visitor struct {
	state.Sandbox
	shard    *state.Shard
	steps    []rules.Step // in place of the sandbox's
	arrivals []fold.Arrival
	need     need
	inexact  []rules.Step
	putOff   bool // the round had no room for its past, so it waits for the next
	peelings int  // how often a trail has given only the end of one of those

	// In a Correction.
	amend    func(Rejudged)
	recalled []rules.Step
}

func (w *worker) wait(sb *state.Sandbox, need need) {
	v := &visitor{Sandbox: sb.Clone(), shard: w.shard, steps: slices.Clone(w.old), arrivals: slices.Clone(w.arrivals), need: need}
	if v.NameBytes == 0 {
		v.SetText(nameOf(sb, w.arrivals), sb.Older())
	}
	for i := range v.arrivals {
		v.arrivals[i].Name, v.arrivals[i].Gaps = nil, slices.Clone(v.arrivals[i].Gaps)
	}
	w.enlist(v)
}

// enlist has a visitor wait for what rebill has just found it to need.
func (w *worker) enlist(v *visitor) {
	v.inexact = nil
	if v.need == hiddenRenews {
		for _, i := range w.before.Inexact {
			v.inexact = append(v.inexact, v.steps[i])
		}
		for _, i := range w.after.Inexact {
			if s := v.unsplit(w.steps[i]); !slices.Contains(v.inexact, s) {
				v.inexact = append(v.inexact, s)
			}
		}
	}
	w.waiting = append(w.waiting, v)
}

// unsplit returns the arrival that a step is the first part of, if splitArrivals has taken that apart, or else
// the step. Its gaps give the places of its events, but not the label of a wake.
func (v *visitor) unsplit(s rules.Step) rules.Step {
	for i := range v.arrivals {
		if a := &v.arrivals[i]; len(a.Gaps) > 0 && a.Host == s.Host && a.Epoch == s.Epoch && a.Seq == s.Seq && s.Kind == event.Wake {
			return a.Step
		}
	}
	return s
}

// isFullOfVisitors reports whether those that wait take an eighth of the memory.
func (b *Book) isFullOfVisitors() bool {
	const bytesPerVisitor = 1 << 10
	visitors := 0
	for _, w := range b.workers {
		visitors += len(w.waiting)
	}
	return int64(visitors)*bytesPerVisitor >= b.MaxBytes/8
}

// serveVisitors bills the sandboxes that wait, and returns them to their shards.
func (b *Book) serveVisitors(r *round) error {
	const nanosPerVisitor = 1000
	for {
		var visitors []*visitor
		for _, w := range b.workers {
			visitors = append(visitors, w.waiting...)
			w.waiting = nil
		}
		if len(visitors) == 0 {
			return nil
		}
		slices.SortFunc(visitors, func(u, v *visitor) int { return slices.Compare(u.Key[:], v.Key[:]) })
		var byShard [][]*visitor
		for i, v := range visitors {
			if i == 0 || v.shard != visitors[i-1].shard {
				byShard = append(byShard, nil)
			}
			byShard[len(byShard)-1] = append(byShard[len(byShard)-1], v)
		}
		if err := b.recall(r, byShard); err != nil {
			return err
		}
		if err := b.reread(r, visitors); err != nil {
			return err
		}
		_ = b.work(r, len(byShard), len(visitors)*nanosPerVisitor, func(w *worker, i int) error {
			for _, v := range byShard[i] {
				if v.putOff {
					v.putOff, w.waiting = false, append(w.waiting, v)
					continue
				}
				if w.shard = v.shard; v.need == past {
					w.noteReach(v.steps, v.arrivals)
				}
				if v.need = w.rebill(&v.Sandbox, v.steps, v.arrivals); v.need != nothing {
					w.enlist(v)
					continue
				}
				if v.amend != nil {
					v.amend(Rejudged{Sandbox: &v.Sandbox, Steps: w.steps, Recalled: v.recalled, Before: &w.before.Verdict, After: &w.after.Verdict})
				}
				if w.settle(&v.Sandbox, v.arrivals) {
					v.shard.Add(&v.Sandbox)
				}
			}
			return nil
		})
	}
}

// longPasts limits the memory that a round gives to the pasts of much reused names. It always has room for one.
type longPasts struct {
	steps map[*visitor]int
	room  int // for more steps
}

// admit counts the steps that a visitor has so far. If they do not fit, it drops them and puts the visitor off.
func (l *longPasts) admit(v *visitor) {
	if len(v.steps) <= mostKeptSteps {
		return
	}
	l.room, l.steps[v] = l.room+l.steps[v]-len(v.steps), len(v.steps)
	if l.room < 0 && len(l.steps) > 1 {
		l.room += len(v.steps)
		delete(l.steps, v)
		v.steps = slices.Clone(slices.DeleteFunc(v.steps, isArchived))
		v.Whole, v.putOff = false, true
	}
}

func isArchived(s rules.Step) bool { return s.Flags&rules.Archived != 0 }

// recall gives their archived steps to the visitors that need them.
func (b *Book) recall(r *round, byShard [][]*visitor) error {
	byKey := map[ident.Key]*visitor{}
	wanted := map[int64]bool{}
	var locators []int64
	var retired [][]byte
	want := func(k ident.Key, tenant string, v *visitor) {
		byKey[k] = v
		wanted[k.Locator(tenant)] = true
		locators = append(locators, k.Locator(tenant))
	}
	for _, visitors := range byShard {
		before := len(locators)
		for _, v := range visitors {
			if v.need != past {
				continue
			}
			v.takeOlder(b)
			if v.Whole {
				continue
			}
			tenant := b.Tenants.Value(v.Tenant)
			want(v.Key, tenant, v)
			for cell := range b.UpgradedCells {
				want(ident.ReleasedKey(cell, tenant, v.Name()), "", v)
			}
			v.steps = slices.DeleteFunc(v.steps, isArchived)
			v.Whole = true
		}
		if len(locators) > before {
			retired = append(retired, visitors[0].shard.Retired.Chunks()...)
		}
	}
	if len(locators) == 0 {
		return nil
	}
	long := longPasts{map[*visitor]int{}, int(b.MaxBytes / 16 / int64(unsafe.Sizeof(rules.Step{})))}
	var giving sync.Mutex
	visit := func(_ int64, body []byte) error {
		found, err := b.store.ReadRecord(body)
		giving.Lock()
		defer giving.Unlock()
		if v := byKey[found.Key]; v != nil && !v.putOff {
			if v.NameBytes == 0 {
				v.SetText(found.Name, nil)
			}
			for _, s := range found.Steps {
				s.Flags |= rules.Archived
				v.steps = append(v.steps, s)
			}
			long.admit(v)
		}
		return err
	}
	retired = append(retired, b.store.Unnamed.Retired.Chunks()...)
	err := b.pool.Do(len(retired), int(b.store.RetiredBytes()), func(_, i int) error {
		return history.EachRecord(retired[i], func(locator int64, body []byte) error {
			if !wanted[locator] {
				return nil
			}
			return visit(locator, body)
		})
	})
	if err != nil {
		return err
	}
	slices.Sort(locators)
	err = history.Lookup(b.Pages, b.store.Runs, slices.Compact(locators), b.pool, visit)
	for k, v := range byKey {
		if k != v.Key || v.putOff {
			continue
		}
		if v.amend != nil {
			v.recalled = slices.Clone(v.steps)
		}
		v.steps = b.judged(b.Tenants.Value(v.Tenant), r.Start, v.steps)
	}
	return err
}

// takeOlder puts the older steps that the visitor has in the place of its stand-in.
func (v *visitor) takeOlder(b *Book) {
	recent := slices.DeleteFunc(v.steps, func(s rules.Step) bool { return s.Flags&rules.StandIn != 0 })
	v.steps, _ = b.store.DecodeSteps(recent, v.Older())
	v.Text, v.Ended = v.Text[:v.NameBytes], false
}

// unjoin keeps the visitor's arrivals from being joined to its steps, and reports whether any may have been.
func (v *visitor) unjoin() (joined bool) {
	for i := range v.arrivals {
		joined = joined || v.arrivals[i].After != 0 && len(v.steps) >= crowdedSteps
		v.arrivals[i].After = 0
	}
	return joined
}

// takeApart replaces each of the visitor's steps and arrivals for which split returns parts, and
// reports whether it replaced any.
func (v *visitor) takeApart(split func(*rules.Step) []rules.Step) (took bool) {
	for i := range len(v.steps) {
		if parts := split(&v.steps[i]); parts != nil {
			v.steps, took = replace(v.steps, i, parts), true
		}
	}
	for i := range len(v.arrivals) {
		a := v.arrivals[i]
		a.Gaps = nil
		for j, part := range split(&v.arrivals[i].Step) {
			if a.Step, took = part, true; j == 0 {
				v.arrivals[i] = a
			} else {
				v.arrivals = append(v.arrivals, a)
			}
		}
	}
	return took
}
