package journal

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/grants"
	"github.com/larchpoint/plimsoll/internal/agent/journal/wal"
)

// An epoch that ends a jam in a small store gives the unlanded events other places and times. It may do so only if
// no caller can be relying on the old ones. See journal/651-ending-a-jam.md.

// Unpromised reports whether no event after seq has had its place and time promised. That is so for an event with no hold
// that was saved with no grant, under an unchecked clock, or in an epoch that confirms only what has landed.
func (j *Journal) Unpromised(seq event.Seq) (bool, error) {
	if max(j.pinned, j.state.Enrolment.Ack.SavedLocally) > seq {
		return false, nil
	}
	if j.MayMoveStamped() {
		return true, nil
	}
	for _, s := range j.log.From(seq) {
		records, err := j.log.Records(s, seq)
		if err != nil || slices.ContainsFunc(records, func(r wal.Record) bool { return !r.Blind() }) {
			return false, err
		}
	}
	return j.assigned == j.Saved().Seq, nil
}

// MayMoveStamped reports whether this is a host that the cell's windows do not wait for, except under a grant or a hold.
func (j *Journal) MayMoveStamped() bool { return j.AcksLanded() || j.opt.Grants }

// pins reports whether an event that is being saved has a hold or a grant.
func (j *Journal) pins(e *event.Event) bool {
	t := j.granting.table
	return e.Hold != "" || (j.opt.Grants || t.Len() > 0) && t.From(e.Tenant) != grants.Never
}

// loadPinned follows a start. No record says which events had a hold or a grant, so all count that may have had one,
// unless the mark was written after the last of them.
func (j *Journal) loadPinned() {
	t, plan, saved := j.granting.table, &j.state.Enrolment.Plan, j.Saved().Seq
	if plan.EndsJam && saved <= plan.Count(plan.Saved.Seq) {
		return
	}
	switch {
	case j.opt.Grants && t.AllFrom() != grants.Never: // the last process may have had no grants, and so promised every event
		j.pinned = saved
	case j.mark.Pinned != nil && j.mark.Epoch == j.state.Epoch && j.mark.Saved == j.Saved():
		j.pinned = min(*j.mark.Pinned, saved)
	case j.holds.Bytes() > 0 || t.Len() > 0:
		j.pinned = saved
	}
}

// carryPinned follows the beginning of an epoch.
func (j *Journal) carryPinned() {
	if plan := &j.state.Enrolment.Plan; plan.Branch != nil && j.pinned <= plan.Branch.Seq && len(plan.Earlier.Carry) == 0 {
		j.pinned = 0
	} else {
		j.pinned = j.assigned
	}
}
