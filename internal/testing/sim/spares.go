package sim

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/testing/sim/fault"
)

// swapSlack is how much longer than swap_after a swap may take: an election, a change of members and a look.
const swapSlack = 20 * time.Second

// addSpares gives a new cell its spare replicas.
func (r *run) addSpares(ctx context.Context, patience time.Duration, inCell int) error {
	for _, addr := range r.layout.cells[inCell][r.Workload.Replicas:] {
		if err := r.command(ctx, patience, inCell, "cell", "add", "--spare", "--replica", addr); err != nil {
			return err
		}
	}
	return nil
}

// awaitSwap times how long the cell takes to put a spare in the place of a destroyed replica. It only looks.
// It fails if a spare stays idle, unless the run ends before the swap is overdue.
func (s *strike) awaitSwap(ctx context.Context, dead *process) error {
	others := slices.DeleteFunc(slices.Clone(s.layout.cells[dead.cell]), func(addr string) bool { return addr == dead.spec.Addr })
	for s.Workload.Spares > 0 && s.elapsed() < s.Workload.End() {
		for _, status := range s.statuses(ctx, others) {
			if standsInFor(status, dead.spec.Addr) {
				s.noteSwap(dead)
				return nil
			}
			if len(status.Spares) > 0 && !standsInFor(status, "") {
				return nil // every spare is in use
			}
		}
		if s.elapsed() > s.At+s.Workload.SwapAfter+swapSlack {
			return errors.New("no spare has taken the place of " + dead.name)
		}
		if err := fault.Sleep(ctx, queryEvery); err != nil {
			return err
		}
	}
	return nil
}

// standsInFor reports whether a spare has the voter's place. An idle spare stands in for "".
func standsInFor(status cell.Status, voter string) bool {
	return slices.ContainsFunc(status.Spares, func(spare cell.SpareReplica) bool { return spare.StandsInFor == voter })
}

func (s *strike) noteSwap(dead *process) {
	s.narrate("a spare has taken the place of %s", dead.name)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.swapped = max(s.swapped, s.elapsed()-s.At)
}
