package billing

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
	"github.com/larchpoint/plimsoll/internal/biller/billing/state"
)

// A sandbox keeps only the steps that its next events may need. It puts away the others, so that they are not judged again.

// keepSteps gives a sandbox w.steps. If it can, it puts away all but the latest. Its next event is expected from next on.
func (w *worker) keepSteps(sb *state.Sandbox, verdict *rules.Verdict, next event.Time) {
	steps, end, last := w.steps, len(w.steps)-1, &verdict.Last
	if end >= manySteps && !w.shard.Unnamed && max(sb.Due, verdict.Awaited) < w.End {
		bygones, found := w.after.FindIdleMeters(steps)
		if !found {
			bygones, found = w.after.FindBygones(steps, next)
		}
		if found {
			w.putAwayBygones(sb, &bygones)
			return
		}
	}
	steps[last.Step], steps[end] = steps[end], steps[last.Step]
	if w.shard.Unnamed || sb.Due >= w.End || !w.keepOnlyLast(sb, steps, verdict, next) && !w.keepFromParting(sb, next) {
		sb.SetSteps(steps)
	}
}

// keepOnlyLast gives a sandbox the last of some steps, and puts away the others, if their verdict allows that. It reports whether it did.
func (w *worker) keepOnlyLast(sb *state.Sandbox, steps []rules.Step, verdict *rules.Verdict, next event.Time) bool {
	end, last := len(steps)-1, &verdict.Last
	tail := &steps[end]
	standsIn := end == 1 && steps[0].Flags&rules.StandIn != 0
	if end == 0 || standsIn || !last.Apart || tail.Seq == 0 || tail.Place+state.Margin > next {
		return false
	}
	stay := lastStayOf(verdict, tail.Host)
	if tail.Kind == event.Renew && stay.To <= tail.Place { // a stand-in would hide that its stay has been counted
		return false
	}
	if verdict.Open > 1 || verdict.Open == 1 && tail.Stop != 0 { // a stay other than the tail's
		w.shard.Abandon(&sb.Key)
	}
	w.putAway(sb, steps[:end])
	sb.Others, sb.Tail, sb.Horizon = sb.Others[:0], *tail, max(sb.Horizon, tail.Place+state.Margin)
	if stay.Kind == event.Renew { // its renews may have confirmed each other, and a stop among them would undo that
		sb.Horizon = max(sb.Horizon, tail.Until+state.Margin)
	}
	if tail.Kind == event.Renew || !w.after.Complete(&tail.Terms) {
		sb.Others = append(sb.Others, rules.Step{
			Place: tail.Place, Before: tail.Place, Until: tail.Place, Seq: tail.Seq - 1, LastSeq: tail.Seq - 1,
			Terms: last.Terms, Host: tail.Host, Epoch: tail.Epoch, Kind: event.Adopt, Flags: rules.StandIn,
		})
	}
	return true
}

// keepFromParting is for a sandbox that changes so often, or whose events overtake each other so often, that its last step is
// never old enough and apart. It keeps those of w.steps from an earlier one on, which would have been both had it been the last.
// It reports whether there is such a step, and leaves the last in its place.
func (w *worker) keepFromParting(sb *state.Sandbox, next event.Time) bool {
	if len(w.steps) < crowdedSteps || !rules.IsOneJournal(w.steps, w.after.Unlabelled) {
		return false
	}
	w.old = append(w.old[:0], w.steps...)
	steps, tail := w.old, w.steps[len(w.steps)-1]
	at := rules.FindParting(steps, next-state.Margin)
	if at == 0 {
		return false
	}
	verdict := w.before.Bill(steps[:at+1]) // the verdict from before the slice has been charged
	if verdict.Last.Step != at || len(verdict.Inexact) > 0 || !verdict.Last.Apart {
		return false
	}
	if lastStayOf(verdict, tail.Host).Kind == event.Renew || !w.keepOnlyLast(sb, steps[:at+1], verdict, next) { // a later stop can undo such a stay
		return false
	}
	kept := slices.DeleteFunc(steps[at:], func(s rules.Step) bool { return s == tail })
	sb.Others, sb.Tail = append(sb.Others, kept...), tail
	return true
}

// putAwayBygones gives a sandbox those of w.steps that are not bygone, and puts away the rest.
func (w *worker) putAwayBygones(sb *state.Sandbox, bygones *rules.Bygones) {
	var older, kept []rules.Step
	for i, s := range w.steps {
		if bygones.Steps[i] {
			older = append(older, s)
		} else if i != w.after.Last.Step {
			kept = append(kept, s)
		}
	}
	if bygones.Open {
		w.shard.Abandon(&sb.Key)
	}
	w.putAway(sb, older)
	sb.SetSteps(append(kept, w.steps[w.after.Last.Step]))
	sb.Horizon = max(sb.Horizon, bygones.Horizon, sb.Due+1)
}

// lastStayOf returns the last stay of a host that has one.
func lastStayOf(verdict *rules.Verdict, host uint32) *rules.Stay {
	i := len(verdict.Stays) - 1
	for verdict.Stays[i].Host != host {
		i--
	}
	return &verdict.Stays[i]
}
