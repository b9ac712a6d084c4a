package compare

import (
	"cmp"
	"encoding/binary"
	"fmt"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/runs"
)

// conclude makes the first change that the comparison calls for. It returns nil if the findings stand.
func (c *Comparison) conclude() error {
	if err := c.compareSums(); err != nil {
		return err
	}
	var branches []*oldBranch
	for _, b := range c.branches {
		switch {
		case c.equal.Has(b.after + 1):
		case b.seen < b.landed:
			return c.giveUp(runs.Range{After: b.after, Through: b.after + 1})
		default:
			branches = append(branches, b)
		}
	}
	if renamings := c.followBranches(branches); len(renamings) > 0 {
		return c.rename(renamings)
	}
	if len(c.differ) > 0 {
		return c.fork(c.differ[0].After + 1)
	}
	if c.mismatch != (runs.Range{}) {
		return c.giveUp(c.mismatch)
	}
	// A readable event may be a clone's own, and nothing says so once the log has lost the other. The name
	// of a damaged one is trusted, unless other copies are known to have given it too.
	shared := releasedEvents(c.j.State())
	for _, run := range c.forked {
		shared = shared.With(c.j.State().Enrolment.Runs.Of(run))
	}
	if unknown := c.unknown().Within(shared.With(c.doubt.Without(c.unreadable))); len(unknown) > 0 {
		doubt := runs.Range{After: unknown[0].After, Through: unknown[len(unknown)-1].Through}
		if len(unknown.Without(c.unsummed.Without(shared))) == 0 { // damage is no sign of a clone, so the rest of the run stands
			return c.dispute(doubt)
		}
		return c.giveUp(doubt)
	}
	c.memory.settled, c.memory.thorough = c.memory.settled.With(c.doubt), false
	for _, b := range c.branches {
		c.memory.foreign = append(c.memory.foreign, b.epoch)
	}
	return nil
}

// fork renames the rest of a run, from its first event that differs from what has landed.
func (c *Comparison) fork(first event.Seq) error {
	state := c.j.State()
	table := state.Enrolment.Runs
	name := table.From(first - 1)[0]
	run := table.Of(name.Run)
	if unknown := c.unknown().Within(run).Through(first); len(unknown) > 0 { // a copy may fork at one of those
		return c.giveUp(runs.Range{After: unknown[0].After, Through: first})
	}
	if followsAGap(state, first) {
		return c.giveUp(runs.Range{After: first - 1, Through: first})
	}
	rest := run.Without(runs.Between(0, first-1)).Without(c.equal).Through(c.j.Saved().Seq)
	own, rejoins := event.Fingerprint(0), runs.End
	err := eachFingerprint(c.j, rest.Through(c.saved).Without(c.unreadable), func(seq event.Seq, f event.Fingerprint) {
		if seq == first {
			own = f
		} else if f == c.usurper {
			rejoins = min(rejoins, seq)
		}
	})
	if err != nil {
		return err
	}
	seed := binary.BigEndian.AppendUint64(nil, uint64(name.Run))
	seed = binary.BigEndian.AppendUint64(seed, uint64(name.Skip))
	seed = binary.BigEndian.AppendUint64(seed, uint64(own))
	var renamings []runs.Renaming
	for _, numbers := range table.Names(rest.Through(rejoins - 1))[name.Run] {
		renamings = append(renamings, runs.Renaming{From: name.Run, Numbers: numbers, To: runs.Derived(seed, "fork"), Skip: numbers.After - name.Skip})
	}
	// If the name has landed for a later event of this journal, the other copy has skipped those between.
	if later := rest.Without(runs.Between(0, rejoins-1)); len(later) > 0 {
		renamings = append(renamings, table.Renamings(later[0], name.Run, name.Skip)...)
	}
	return c.rename(renamings, name.Run)
}

func (c *Comparison) rename(renamings []runs.Renaming, forked ...runs.ID) error {
	*c.memory = Memory{}
	return cmp.Or(c.j.Rename(renamings, forked...), ErrRenamed)
}

// giveUp disputes events that cannot be told from another copy's, and the rest of their run, of which
// that copy may land more.
func (c *Comparison) giveUp(doubt runs.Range) error {
	doubt.Through = min(c.j.State().Enrolment.Runs.RunEnd(doubt.Through), c.j.Saved().Seq)
	return c.dispute(doubt)
}

func (c *Comparison) dispute(doubt runs.Range) error {
	*c.memory = Memory{}
	why := fmt.Errorf("the events after %d can no longer be compared with what has landed: %w", doubt.After, ErrRenamed)
	return cmp.Or(c.j.Dispute(doubt), why)
}
