package recall

import (
	"maps"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/dedupe"
	"github.com/larchpoint/plimsoll/internal/agent/journal/lineage"
	"github.com/larchpoint/plimsoll/internal/agent/journal/wal"
	"github.com/larchpoint/plimsoll/internal/format/runs"
)

// An earlier epoch can have events that are yet to be sent: those that could not be read when it ended, and
// those that a recovered cell lacks. A recall leaves out their repeats as it does the present epoch's.

// eachUnsent visits the epochs that have such events, oldest first.
func (r *Reading) eachUnsent(visit func(view *Epoch, events runs.Ranges) error) error {
	for _, epoch := range slices.Sorted(maps.Keys(r.landed.Unsent)) {
		view := r.rc.Journal.Earlier(epoch)
		if view == nil {
			continue
		}
		if events := r.landed.Unsent[epoch].Through(view.Log.Saved().Seq).Without(view.State.Enrolment.Disputed); len(events) > 0 {
			if err := visit(view, events); err != nil {
				return err
			}
		}
	}
	return nil
}

// reachUnsent has the reading begin early enough for them.
func (r *Reading) reachUnsent() error {
	return r.eachUnsent(func(view *Epoch, events runs.Ranges) error {
		earliest, err := view.Log.Earliest(events.Before(0))
		if r.From = min(r.From, earliest); earliest == event.Unset { // some cannot be read
			r.From = 0
		}
		return err
	})
}

// dropEarlierRepeats is findUnindexed and dropRepeats for them. Any for which the tables have no room stay owed.
func (r *Reading) dropEarlierRepeats() error {
	rc, w := r.rc, dedupe.GetScratch()
	defer w.Release()
	return r.eachUnsent(func(view *Epoch, events runs.Ranges) error {
		epoch := view.State.Epoch
		if err := r.walkForRepeats(view, events, func(from *wal.Record, c *event.Columns) error {
			if c == nil || !r.hasUnindexed() {
				return nil
			}
			for i, e := range c.All() {
				at := place{Epoch: epoch, Seq: from.First + event.Seq(i)}
				if !events.Has(at.Seq) {
					continue
				}
				if r.leases.Follow(epoch, e, r.addRepeat); e.ID == "" {
					continue
				}
				if repeat, err := r.repeatsByID(from, at, e, w); err != nil {
					return rc.Guard.ReadFailed(err, r.boot)
				} else if repeat {
					r.noteRepeat(at, e)
				}
			}
			return nil
		}); err != nil {
			return err
		}
		repeats, state := rc.state().SeqsOf(r.repeats)[epoch].Within(events), *rc.state()
		if len(repeats) == 0 {
			return nil
		}
		state.Past = slices.Clone(state.Past)
		e := &state.Past[slices.IndexFunc(state.Past, func(p lineage.Past) bool { return p.Epoch == epoch })].Enrolment
		if room := state.RoomForRepeats(); len(repeats) > room {
			e.Disputed, repeats = e.Disputed.With(runs.Between(repeats[room].After, repeats[len(repeats)-1].Through)), repeats[:room]
		}
		return rc.Journal.Rename(state, e.LeaveOut(repeats))
	})
}
