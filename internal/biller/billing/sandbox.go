package billing

import (
	"strings"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/fold"
	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/biller/billing/lines"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
	"github.com/larchpoint/plimsoll/internal/biller/billing/state"
)

const (
	// crowdedSteps is how many it has before it joins steps even though that may hide a renew that matters.
	crowdedSteps = 16
	// manySteps is how many it has before it looks for whole lives to put away.
	manySteps = 6
)

// bill charges a sandbox for the slice, with the worker's arrivals. It reports whether the sandbox
// stays in its shard: otherwise it has been archived, or waits as a visitor.
func (w *worker) bill(sb *state.Sandbox) bool {
	switch {
	case len(w.arrivals) == 0 && sb.Settled <= w.Start:
		if sb.Phase == state.Reaped && sb.Rests() <= w.End {
			w.retire(sb, sb.Name(), sb.AppendSteps(w.old[:0]))
			return false
		}
		return true
	case w.book.AllContested:
	case sb.Phase == state.Running && !w.fallsSilent(sb) && (len(w.arrivals) == 0 || len(w.arrivals) == 1 && w.renew(sb, &w.arrivals[0])):
		w.chargeRunning(sb)
		sb.Renewable = isRenewable(sb)
		return true
	}
	w.endPrepayment(sb)
	w.old = sb.AppendSteps(w.old[:0])
	w.noteReach(w.old, w.arrivals)
	need := w.rebill(sb, w.old, w.arrivals)
	if need != nothing {
		w.wait(sb, need)
		return false
	}
	return w.settle(sb, w.arrivals)
}

// fallsSilent reports whether a running sandbox's lease ends in the slice, and rule 13 may come to list it.
func (w *worker) fallsSilent(sb *state.Sandbox) bool {
	last := sb.Last
	if len(w.arrivals) == 1 {
		last = max(last, w.arrivals[0].Until)
	}
	return sb.Tail.MayBeUndated() && last+sb.Terms.Reach() < w.End
}

// chargeRunning charges a sandbox whose cover runs on from before the slice, until its lease ends.
func (w *worker) chargeRunning(sb *state.Sandbox) {
	expiry := sb.Settled - 1
	if sb.Prepaid && expiry >= w.End {
		w.countUnsized(sb.Tenant, sb.Terms.Sized())
		return
	}
	w.endPrepayment(sb)
	if expiry < w.End {
		w.count(sb.Tenant, Counts{Lapsed: 1})
	}
	if w.book.Truncated && !sb.Claimed {
		w.doubtCover(sb, nil, sb.Terms.Given, expiry > w.Start, expiry < w.End)
	}
	if expiry == w.Start {
		return
	}
	w.chargeTerms(sb, min(expiry, w.End)-w.Start)
	w.countUnsized(sb.Tenant, sb.Terms.Sized())
	w.prepay(sb)
}

// chargeTerms charges a stretch of the open window at the terms that a sandbox runs on.
func (w *worker) chargeTerms(sb *state.Sandbox, micros event.Time) {
	if micros != 0 {
		w.line(sb.Tenant).charge(&sb.Terms.Size, micros)
		w.chargeLine(account{w.window, sb.Tenant}, &sb.Terms.Size, sb.Terms.Sets, micros)
	}
}

// countUnsized counts, once in each window, a sandbox that runs into it with no size.
func (w *worker) countUnsized(tenant uint32, sized bool) {
	if !sized && w.Start == w.window {
		w.count(tenant, Counts{Unsized: 1})
	}
}

// need is what a sandbox lacks before it can be billed.
type need uint8

const (
	nothing      need = iota
	past              // its archived steps
	hiddenRenews      // those of the steps that the worker's judges find inexact
)

// rebill bills a sandbox's steps with and without some arrivals, into the worker's judges. The steps
// with the arrivals are left in w.steps.
func (w *worker) rebill(sb *state.Sandbox, old []rules.Step, arrivals []fold.Arrival) need {
	w.steps = append(w.steps[:0], old...)
	early := false
	for i := range arrivals {
		early = early || arrivals[i].Place < sb.Horizon
		if len(old) < crowdedSteps || !w.join(&arrivals[i]) {
			w.steps = append(w.steps, arrivals[i].Step)
		}
	}
	after := w.after.Bill(w.steps)
	early = early || len(arrivals) > 0 && after.Altered < sb.Horizon
	if hasPutAway(sb) && (early || w.needsPast(sb, after) || w.lacksBeginning(arrivals, after)) {
		return past
	}
	for len(after.Inexact) > 0 && w.splitArrivals(arrivals, after.Inexact) {
		after = w.after.Bill(w.steps)
	}
	before := w.before.Bill(old)
	if len(before.Inexact)+len(after.Inexact) > 0 {
		return hiddenRenews
	}
	return nothing
}

// join adds an arrival to the one of w.steps that it follows, and reports whether it could.
func (w *worker) join(a *fold.Arrival) bool {
	for i := len(w.steps) - 1; i >= 0; i-- {
		if s := &w.steps[i]; s.Host == a.Host && s.Epoch == a.Epoch && s.LastSeq == a.After {
			return len(a.Gaps) == 0 && s.Join(&a.Step)
		}
	}
	return false
}

// splitArrivals takes apart those of some of w.steps that arrived with their gaps, and reports whether any did.
func (w *worker) splitArrivals(arrivals []fold.Arrival, inexact []int) (split bool) {
	for _, i := range inexact {
		for j := range arrivals {
			if a := &arrivals[j]; len(a.Gaps) > 0 && a.Marks&rules.SomeMeters == 0 && a.Step == w.steps[i] {
				w.steps = replace(w.steps, i, a.Split(a.Places()))
				split = true
			}
		}
	}
	return split
}

// replace puts parts in the place of one step, and leaves the others where they are.
func replace(steps []rules.Step, i int, parts []rules.Step) []rules.Step {
	steps[i] = parts[0]
	return append(steps, parts[1:]...)
}

// settle charges the difference that rebill found, and gives the sandbox its new steps. It reports
// whether the sandbox stays in memory.
func (w *worker) settle(sb *state.Sandbox, arrivals []fold.Arrival) bool {
	before, after := &w.before.Verdict, &w.after.Verdict
	sb.Renewable = false
	for i := range arrivals {
		sb.Due = max(sb.Due, arrivals[i].Due)
		if arrivals[i].Place < w.book.Since {
			w.unresolve(sb, arrivals, arrivals[i].Place, BeforeHistory)
		}
	}
	if w.lacksBeginning(arrivals, after) {
		w.unresolve(sb, arrivals, w.book.Since, BeforeHistory)
	}
	w.doubtForgotten(sb, arrivals)
	w.doubtVague(sb, arrivals)
	w.doubtTerms(sb, arrivals, after)
	waits := w.doubtCuts(sb, arrivals, after)
	w.countCollected(sb, before, -1)
	w.countCollected(sb, after, 1)
	if w.doubtOldHosts(sb, arrivals, after) || waits || after.Awaited >= w.End {
		after.Last.Runs, after.Last.Apart = false, false // so that it keeps its steps, and is judged in each slice
	}
	w.chargeDifference(sb, arrivals, before.Charged, after.Charged)
	if len(before.Listed)+len(after.Listed) > 0 {
		w.listDifference(sb, arrivals, before.Listed, after.Listed)
	}
	w.countUndated(sb, arrivals, before.Undated, w.Start, -1)
	w.countUndated(sb, arrivals, after.Undated, w.End, 1)
	if w.book.UpgradedCells > 0 && w.book.Legacy.IsUnsure(w.book, w.steps, after, w.Start, w.End) {
		w.unresolve(sb, arrivals, w.book.Since-1, BeforeHistory)
	}
	w.count(sb.Tenant, Counts{
		Lapsed:  countBefore(after.Lapses, w.End) - countBefore(before.Lapses, w.Start),
		Ignored: int64(after.Ignored - before.Ignored),
		Unsized: unsized(after.Covers, w.window, w.End) - unsized(before.Covers, w.window, w.Start),
	})

	last := &after.Last
	sb.Open, sb.Last, sb.Terms, sb.Settled = after.Open > 0, last.Place, last.Terms, 0
	sb.Due = max(sb.Due, after.Undecided)
	if waits {
		sb.Settled = w.book.Since + 1
	}
	for i := range after.Stays {
		sb.Settled = max(sb.Settled, after.Stays[i].To+1)
	}
	switch {
	case last.Runs && last.Others < w.End && last.Place < w.End && last.Place+last.Terms.Reach() >= w.End:
		sb.Phase = state.Running
		w.prepay(sb)
	case last.Kind == event.Reap:
		sb.Phase = state.Reaped
	default:
		sb.Phase = state.Tangled
	}
	for i := 0; i < len(after.Undated) && sb.Phase != state.Running; i++ {
		sb.Settled = max(sb.Settled, after.Undated[i].Due+1)
	}
	if !hasPutAway(sb) { // it has all its steps, so only what it puts away from now on can be needed
		sb.Horizon = min(sb.Horizon, w.book.firstHorizon(last.Place))
	}
	name := nameOf(sb, arrivals)
	if w.keepLastLives(sb, name) {
		return true
	}
	if sb.Phase == state.Reaped && sb.Rests() <= w.End {
		w.retire(sb, name, w.steps)
		return false
	}
	if sb.NameBytes == 0 && name != "" {
		sb.SetText(name, sb.Older())
	}
	next := w.End
	if len(arrivals) > 0 && last.Place < w.Start {
		next = last.Place // its host is behind, and goes on from here
	}
	w.keepSteps(sb, after, next)
	sb.Renewable = isRenewable(sb)
	return true
}

// firstHorizon returns the Horizon of a sandbox that has put nothing away from a time on.
func (b *Book) firstHorizon(from event.Time) event.Time {
	if b.UpgradedCells > 0 {
		return max(from, b.Since+state.Margin) // summaries reach up to the upgrade
	}
	return from
}

// nameOf returns a sandbox's name, or "" if it is unknown. It may point into the arrivals.
func nameOf(sb *state.Sandbox, arrivals []fold.Arrival) string {
	for i := 0; i < len(arrivals) && sb.NameBytes == 0; i++ {
		if name := arrivals[i].Name; len(name) > 0 {
			return ident.Borrow(name)
		}
	}
	return sb.Name()
}

// chargeDifference charges what is covered now up to the slice's end, less what was up to its start.
func (w *worker) chargeDifference(sb *state.Sandbox, arrivals []fold.Arrival, before, after []rules.Cover) {
	for len(before)+len(after) > 0 {
		var order int
		switch {
		case len(before) == 0:
			order = 1
		case len(after) == 0:
			order = -1
		default:
			order = rules.CompareCovers(before[0], after[0])
		}
		switch {
		case order == 0 && before[0].Size == after[0].Size && before[0].Sets == after[0].Sets:
			from := after[0].From
			w.charge(sb, arrivals, &after[0], max(min(before[0].To, w.Start), from), max(min(after[0].To, w.End), from))
			before, after = before[1:], after[1:]
		case order <= 0:
			w.charge(sb, arrivals, &before[0], max(min(before[0].To, w.Start), before[0].From), before[0].From)
			before = before[1:]
		default:
			w.charge(sb, arrivals, &after[0], after[0].From, max(min(after[0].To, w.End), after[0].From))
			after = after[1:]
		}
	}
}

// charge adds the time between two instants, at a cover's sizes and dimensions, to the windows that it is in.
// If the second is the earlier, it takes that time away.
func (w *worker) charge(sb *state.Sandbox, arrivals []fold.Arrival, c *rules.Cover, from, to event.Time) {
	sign := event.Time(1)
	if to < from {
		from, to, sign = to, from, -1
	}
	if from < to && from < w.book.Since {
		w.unresolve(sb, arrivals, from, BeforeHistory)
		from = w.book.Since
	}
	if from >= to {
		return
	}
	// A row and its lines include its adjustments.
	w.line(sb.Tenant).charge(&c.Size, sign*(to-from))
	w.chargeLine(account{w.window, sb.Tenant}, &c.Size, c.Sets, sign*(to-from))
	if from < w.window {
		w.adjust(sb.Tenant, c, from, min(to, w.window), sign)
	}
}

// chargeLine gives the ledger a stretch of time, if it has further sizes or dimensions.
func (w *worker) chargeLine(a account, size *[rules.Dimensions]int64, given rules.Sets, micros event.Time) {
	if given == (rules.Sets{}) {
		return
	}
	var usage Usage
	usage.charge(size, micros)
	w.addToLine(a, given, &usage)
}

// addToLine gives the ledger some charged time, if it has further sizes or dimensions.
func (w *worker) addToLine(a account, given rules.Sets, usage *Usage) {
	if given == (rules.Sets{}) {
		return
	}
	time := usage.time()
	w.clerk.AddTime(lines.Account{Window: a.window, Tenant: a.tenant}, given.Dimensions(&w.book.Sets), given.Sizes(&w.book.Sets), &time)
}

func (w *worker) unresolve(sb *state.Sandbox, arrivals []fold.Arrival, at event.Time, reason Reason) {
	if w.window < w.book.Since {
		return // the window is not billed
	}
	u := Unresolved{For: at.Window(w.book.Window), Reason: reason, Tenant: w.book.Tenants.Value(sb.Tenant), Sandbox: strings.Clone(nameOf(sb, arrivals))}
	if n := len(w.unresolved) - 1; n >= 0 && w.unresolved[n].Sandbox == u.Sandbox && w.unresolved[n].Tenant == u.Tenant && w.unresolved[n].Reason == reason {
		w.unresolved[n].For = min(w.unresolved[n].For, u.For)
		return
	}
	w.unresolved = append(w.unresolved, u)
}

func countBefore(times []event.Time, end event.Time) (n int64) {
	for _, t := range times {
		if t < end {
			n++
		}
	}
	return n
}

// unsized counts the stays that cover some of [from, to) with no size.
func unsized(covers []rules.Cover, from, to event.Time) (n int64) {
	counted := int32(-1)
	for i := range covers {
		if c := &covers[i]; !c.Sized() && c.Stay != counted && max(c.From, from) < min(c.To, to) {
			counted = c.Stay
			n++
		}
	}
	return n
}
