package sim

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/sim/fault"
	"github.com/larchpoint/plimsoll/internal/testing/sim/workload"
)

// findFirstTerm follows the cell's term until live load starts. A single look at that moment may
// find every replica too busy to answer, and the cell's first election would then be counted.
func (o *observer) findFirstTerm(ctx context.Context) error {
	for {
		isLive := o.timeline.Load().Start != event.Unset && o.elapsed() >= 0
		term := o.highestTerm(ctx)
		o.mu.Lock()
		o.firstTerm = max(o.firstTerm, term)
		o.mu.Unlock()
		if isLive {
			return nil
		}
		if err := fault.Sleep(ctx, lookAhead); err != nil {
			return err
		}
	}
}

// countElections records how far the term rises from just before a fault until its aftermath, or the run, is over.
func (o *observer) countElections(ctx context.Context, index int) error {
	f := o.Workload.Faults[index]
	if err := o.awaitLive(ctx); err != nil {
		return err
	}
	if err := o.sleepUntil(ctx, f.At-2*lookAhead); err != nil {
		return err
	}
	before := o.highestTerm(ctx)
	for before > 0 && o.elapsed() < f.At+f.For+workload.Aftermath { // the term is zero if no replica answered
		if err := fault.Sleep(ctx, time.Second); err != nil {
			return err
		}
		rise := max(o.highestTerm(ctx), before) - before
		o.mu.Lock()
		o.seen.FaultElections[index] = max(o.seen.FaultElections[index], rise)
		o.mu.Unlock()
	}
	return nil
}

// countAllElections records how far the term has risen in the whole run. It asks until a leader answers,
// since the replicas may be too busy for one look, and a follower may have missed an election.
func (o *observer) countAllElections(ctx context.Context) error {
	return retry(ctx, o.patience(), "finding the last term", func(ctx context.Context) error {
		statuses := o.statuses(ctx, o.layout.cells[o.cell])
		o.mu.Lock()
		defer o.mu.Unlock()
		for _, status := range statuses {
			o.seen.Elections = max(o.seen.Elections, max(status.Term, o.firstTerm)-o.firstTerm)
		}
		if !slices.ContainsFunc(statuses, func(s cell.Status) bool { return s.Role == cell.Leader }) {
			return errors.New("no leader has answered")
		}
		return nil
	})
}

func (o *observer) highestTerm(ctx context.Context) (term uint64) {
	for _, status := range o.statuses(ctx, o.layout.cells[o.cell]) {
		term = max(term, status.Term)
	}
	return term
}
