package billing

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/fold"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
	"github.com/larchpoint/plimsoll/internal/biller/billing/state"
)

// A name whose long past has once been read stays in memory with its last few lives, also while it is reaped.
// It is then known to have put away only lives that have ended, which few events need.
const (
	// agedSteps is how many steps a name's whole history must have for that.
	agedSteps = 24
	// It keeps at least keptSteps if it can, looks for lives to put away at twice as many, and gives up at mostKeptSteps.
	keptSteps, mostKeptSteps = 6, 64
)

// hasPutAway reports whether a sandbox may have steps that are not among its recent ones.
func hasPutAway(sb *state.Sandbox) bool { return !sb.Whole || len(sb.Older()) > 0 }

// needsPast reports whether the steps that a sandbox has put away could change a verdict on the others.
func (w *worker) needsPast(sb *state.Sandbox, v *rules.Verdict) bool {
	if sb.Ended {
		return needsEnded(v, sb.Remnants)
	}
	return v.NeedsPast || v.MayRepeat && w.shard.MayBeAbandoned(&sb.Key)
}

func needsEnded(v *rules.Verdict, left state.Remnants) bool {
	return v.NeedsLives || v.ChangesBoot || left&state.Leased != 0 && v.HasLoneStop || left&state.Collected != 0 && v.WakesAbroad
}

// remnantsWith returns what a sandbox's Remnants would be once it had put away more lives, and kept the steps from a place on.
func remnantsWith(sb *state.Sandbox, lives rules.Lives, kept event.Time) (all state.Remnants) {
	if sb.Ended {
		all = sb.Remnants
	}
	if lives.Leases > kept {
		all |= state.Leased
	}
	if lives.Collected && sb.Ended { // the first lives were judged with their whole past
		all |= state.Collected
	}
	return all
}

// keepLastLives gives a much reused name w.steps, and puts away the lives before its last few. It reports false,
// and leaves the steps alone, for any other name.
func (w *worker) keepLastLives(sb *state.Sandbox, name string) bool {
	if !sb.Ended && (len(w.steps) < agedSteps || hasPutAway(sb) || w.shard.Unnamed) {
		return false
	}
	steps, tail := slices.Clone(w.steps), w.steps[w.after.Last.Step]
	if len(steps) > 2*keptSteps && max(sb.Due, w.after.Awaited) < w.End {
		steps = w.putAwayLives(sb, name, steps)
	}
	if !sb.Ended || len(steps) > mostKeptSteps {
		sb.Ended = false
		return false
	}
	if sb.Phase == state.Reaped {
		sb.Phase = state.Tangled // so that it leaves memory only as a dormant sandbox does
	}
	at := slices.Index(steps, tail)
	sb.SetSteps(append(slices.Delete(steps, at, at+1), tail))
	return true
}

// putAwayLives puts away the ended lives among a sandbox's steps, if the others do not need them. It returns those others.
func (w *worker) putAwayLives(sb *state.Sandbox, name string, steps []rules.Step) []rules.Step {
	judge, open := &w.before, false // the verdict from before the slice has been charged
	fits := func(lives rules.Lives) bool {
		open = judge.Open > 0
		left := steps[lives.Steps:]
		return len(left) > 0 && len(left) <= mostKeptSteps && !needsEnded(judge.Bill(left), remnantsWith(sb, lives, left[0].Place))
	}
	rules.SortByPlace(steps)
	lives := judge.FindLives(steps, steps[len(steps)-keptSteps].Place, fits)
	if lives.Steps == 0 {
		return steps
	}
	if open {
		w.shard.Abandon(&sb.Key)
	}
	sb.SetText(name, sb.Older())
	w.putAway(sb, steps[:lives.Steps])
	kept := steps[lives.Steps].Place
	sb.Remnants = remnantsWith(sb, lives, kept)
	sb.Ended, sb.Horizon = true, max(lives.Horizon, sb.Due+1, min(lives.Leases, kept))
	return steps[lives.Steps:]
}

// doubtForgotten lists a sandbox as unresolved if a life that has been forgotten could change what rebill found.
func (w *worker) doubtForgotten(sb *state.Sandbox, arrivals []fold.Arrival) {
	forgetting := &w.book.store.Forgetting
	if forgetting.Horizon == event.Unset {
		return
	}
	for i := range arrivals {
		if arrivals[i].Place < forgetting.Horizon {
			w.unresolve(sb, arrivals, arrivals[i].Place, Forgotten)
		}
	}
	needs := func(v *rules.Verdict) bool {
		return !hasPutAway(sb) && v.NeedsPast && (v.NeedsLives || v.ChangesBoot) || forgetting.Collected && v.WakesAbroad
	}
	if forgetting.Forgot && (needs(&w.before.Verdict) || needs(&w.after.Verdict)) {
		w.unresolve(sb, arrivals, w.firstChanged(arrivals), Forgotten)
	}
}
