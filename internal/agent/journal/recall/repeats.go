package recall

import (
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/dedupe"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retryid"
	"github.com/larchpoint/plimsoll/internal/agent/journal/trackerid"
	"github.com/larchpoint/plimsoll/internal/agent/journal/wal"
	"github.com/larchpoint/plimsoll/internal/format/runs"
)

func (r *Reading) noteRepeat(at place, e *event.Event) {
	r.addRepeat(at, dedupe.IsWeighty(e))
}

func (r *Reading) addRepeat(at place, weighty bool) {
	repeat := runs.Range{After: at.Seq - 1, Through: at.Seq}
	if r.repeats[at.Epoch] = append(r.repeats[at.Epoch], repeat); weighty {
		r.weighty[at.Epoch] = append(r.weighty[at.Epoch], repeat)
	}
}

// findUnindexed walks the journal for the repeats that its own ids do not show: those whose first tries
// landed under other names or with another lease, and those whose ids it has forgotten while they waited.
func (r *Reading) findUnindexed() error {
	if !r.hasUnindexed() && len(r.doubts) == 0 && len(r.landed.Aliases) == 0 {
		return nil
	}
	misnamed, err := r.newMisnamed()
	if err != nil {
		return err
	}
	rc, w := r.rc, dedupe.GetScratch()
	defer w.Release()
	return r.walkForRepeats(new(rc.Journal.Present()), runs.Between(r.base, runs.End), func(from *wal.Record, c *event.Columns) error {
		landed := misnamed.landedOf(from)
		r.repeats[rc.state().Epoch], r.weighty[rc.state().Epoch] = append(r.repeats[rc.state().Epoch], landed...), append(r.weighty[rc.state().Epoch], landed...)
		if c == nil {
			return nil
		}
		r.unvouched = r.unvouched.With(misnamed.unvouched(from).Without(landed))
		for i, e := range c.All() {
			seq := from.First + event.Seq(i)
			if seq <= r.base || r.landed.Own.Has(seq) || landed.Has(seq) {
				continue
			}
			var repeat bool
			if r.leases.Follow(rc.state().Epoch, e, r.addRepeat); e.ID == "" {
				repeat, err = misnamed.landed(seq, e, w)
			} else {
				repeat, err = r.repeatsByID(from, rc.History.At(seq), e, w)
			}
			if err != nil {
				return rc.Guard.ReadFailed(err, r.boot)
			} else if repeat {
				r.noteRepeat(rc.History.At(seq), e)
			}
		}
		return nil
	})
}

// walkForRepeats takes a step through some events of the journal, or of a view of it.
func (r *Reading) walkForRepeats(in *Epoch, events runs.Ranges, visit func(*wal.Record, *event.Columns) error) error {
	done := r.repeatsFound[in.State.Epoch]
	err := in.Log.WalkOn(&done, events, visit)
	r.repeatsFound[in.State.Epoch] = done
	return err
}

func (r *Reading) repeatsByID(from *wal.Record, at place, e *event.Event, w *dedupe.Scratch) (bool, error) {
	rc, key := r.rc, retryid.Key(e.ID)
	other, repeat, err := rc.Guard.IDs.FindRecalled(key)
	repeat = repeat && r.wanted[other.Epoch].Has(other.Seq) && // a recovery may have undone an earlier reading's
		other.Repeats(&retryid.Entry{Content: w.ContentHash(e), Asked: dedupe.AskedIn(from, e)})
	repeat = repeat || r.leases.Repeats(at, key, e, w)
	if err == nil && !repeat {
		repeat, err = r.landedUnderOtherID(*e, w)
	}
	return repeat, err
}

// landedUnderOtherID reports whether an event is a tracker's meter that has landed with its trackerid.OtherMeterID.
func (r *Reading) landedUnderOtherID(e event.Event, w *dedupe.Scratch) (bool, error) {
	if e.ID = trackerid.OtherMeterID(&e); e.ID == "" {
		return false, nil
	}
	other, known, err := r.rc.Guard.IDs.FindRecalled(retryid.Key(e.ID))
	sameAmounts := !trackerid.HasPlainMeterID(&e) || other.Content == w.ContentHash(&e)
	return known && sameAmounts && r.wanted[other.Epoch].Has(other.Seq), err
}

func (r *Reading) hasUnindexed() bool { return r.forgetful() || len(r.leases.Landed) > 0 }

func (r *Reading) forgetful() bool { return r.rc.Guard.IDs.Forgotten() != event.Unset }

// ranges lists the repeats. If they are too scattered, it leaves in the renews, whose repeats bill nothing.
func (r *Reading) ranges() (repeats runs.Ranges) {
	state := *r.rc.state()
	for _, events := range []map[event.Epoch][]runs.Range{r.repeats, r.weighty} {
		if repeats = state.SeqsOf(events)[state.Epoch].Without(r.landed.Own).Without(state.Enrolment.Disputed); len(repeats) <= state.RoomForRepeats() {
			break
		}
	}
	return repeats
}

// dropRepeats has some events never sent, under names that the store does not wait for. Those for which
// the tables have no room are disputed, with all that lies between them: a stall is better than a double bill.
func (rc *Recaller) dropRepeats(repeats runs.Ranges) error {
	if len(repeats) == 0 {
		return nil
	}
	if n, room := len(repeats), rc.state().RoomForRepeats(); n > room {
		if err := rc.Journal.Dispute(runs.Range{After: repeats[room].After, Through: repeats[n-1].Through}); err != nil {
			return err
		}
		repeats = repeats[:room]
	}
	state := *rc.state()
	renamings := state.Enrolment.LeaveOut(repeats)
	return rc.Journal.Rename(state, renamings)
}
