package state

import (
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
	"github.com/larchpoint/plimsoll/internal/biller/billing/sets"
)

// sweeps is what decides when the table of sets is next swept.
type sweeps struct {
	kept   int // so many sets were left by the last sweep
	slices int // after which it has been called since then
}

// SweepSets frees the sets of sizes and dimensions that neither a sandbox in memory nor an open slice has. It is
// called after a slice, with its end. A sweep visits every sandbox, so it waits until enough sets may be unused.
func (st *Store) SweepSets(billed event.Time) {
	const sandboxesPerSet, slicesPerSweep = 64, 16
	_, held := st.Stowed()
	mayBeUnused := st.Sets.Len()
	if st.sweeps.slices++; st.sweeps.slices < slicesPerSweep {
		mayBeUnused -= st.sweeps.kept + st.sweeps.kept/2
	}
	if mayBeUnused <= held/sandboxesPerSet {
		return
	}
	st.Sets.Sweep(billed, st.keepSets)
	st.sweeps = sweeps{kept: st.Sets.Len()}
}

// keepSets passes to keep every number of a set that the sandboxes in memory have. Those calls may overlap.
func (st *Store) keepSets(keep func(sets.Number)) {
	const nanosPerByte = 2
	keepTerms := func(t *rules.Terms) {
		keep(t.Sets[rules.MoreSizes])
		keep(t.Sets[rules.DimensionSet])
	}
	_ = st.Pool.Do(len(st.Shards), nanosPerByte*int(st.held.Load()), func(_, i int) error {
		var steps []rules.Step
		for sb := range st.Shards[i].all {
			keepTerms(&sb.Terms)
			steps = sb.AppendSteps(steps[:0])
			for k := range steps {
				keepTerms(&steps[k].Terms)
			}
		}
		return nil
	})
}
