package journal

import (
	"maps"
	"slices"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/dedupe"
	"github.com/larchpoint/plimsoll/internal/agent/journal/lineage"
	"github.com/larchpoint/plimsoll/internal/agent/journal/stamp"
	"github.com/larchpoint/plimsoll/internal/agent/journal/wal"
	"github.com/larchpoint/plimsoll/internal/format/runs"
)

// Confirmation follows the events of one append until they have landed. A new epoch may carry them meanwhile, or may have
// carried a duplicate's first copy, and so give them other places and times. The Confirmation corrects the append's results for that.
type Confirmation struct {
	saved []dedupe.Saved
	// ids has an entry for each result.
	ids []confirmedID
	// epoch is the journal's epoch when the results were last corrected, or zero.
	epoch event.Epoch
	// through is the last seq of that epoch which must land.
	through event.Seq
	// LeftBehind is true if an earlier epoch has an event that was neither carried nor seen to land. Only the store knows whether it did.
	leftBehind bool
	// mayBeShifted is true if a correction of the clock may have changed some event's time since the event was saved.
	mayBeShifted bool
	err          error
}

// confirmedID is what an append has learnt of one event's id.
type confirmedID struct {
	key uint64 // zero if the event has no id
	// recalled says that the result is that of another journal's event, which was read from the cell's log.
	recalled bool
}

var errForsaken = cell.Errorf(cell.NotLanded, "some of the events cannot be read back from the disk, and will not land: send them again")

// newConfirmation returns nil if an append to the present epoch is confirmed by its sync.
func (j *Journal) newConfirmation(saved []dedupe.Saved) *Confirmation {
	if !j.AcksLanded() {
		return nil
	}
	return &Confirmation{saved: saved, ids: make([]confirmedID, len(saved))}
}

// note records the id of the n-th event. c may be nil.
func (c *Confirmation) note(n int, id confirmedID) {
	if c != nil {
		c.ids[n] = id
	}
}

// noteFollower records that the n-th event has the result of the event before it. c may be nil.
func (c *Confirmation) noteFollower(n int) {
	if c != nil {
		c.ids[n] = c.ids[n-1]
	}
}

// ConfirmAll returns a Confirmation of every event that has been given a seq, or nil if their syncs confirm them.
func (j *Journal) ConfirmAll() *Confirmation {
	return j.newConfirmation([]dedupe.Saved{{Epoch: j.state.Epoch, Seq: j.assigned}})
}

// Confirmed reports whether all of an append's events have landed, and if so the append's results say where. An error says that
// some never will. noneOwed is the store's word that no epoch waits for an event of this journal's earlier epochs.
func (j *Journal) Confirmed(c *Confirmation, noneOwed bool) (bool, error) {
	if c.epoch != j.state.Epoch {
		c.epoch, c.through = j.state.Epoch, 0
		epochs := append(slices.Clip(j.state.Past), lineage.Past{Epoch: j.state.Epoch, Enrolment: j.state.Enrolment, EnrolFloor: j.state.EnrolFloor})
		for i := range c.saved {
			if !c.ids[i].recalled {
				j.locate(c, i, epochs)
			}
		}
	}
	if c.err != nil || j.verified.Seq < c.through || c.leftBehind && !noneOwed {
		return false, c.err
	}
	if c.mayBeShifted {
		j.readTimes(c)
	}
	return true, nil
}

// noteClock records whether the results of an append may have times that a wrong clock gave. c may be nil.
func (j *Journal) noteClock(c *Confirmation, at stamp.Reading, duplicates int) {
	if c != nil {
		c.mayBeShifted = at.Unchecked || j.clocks.Pending() || duplicates > 0 && j.clocks.AnyShifted()
	}
}

// readTimes takes the results' times from the events themselves. An event whose segment is gone or damaged keeps the time that it was saved with.
func (j *Journal) readTimes(c *Confirmation) {
	results, wanted := map[place][]*dedupe.Saved{}, map[event.Epoch][]runs.Range{}
	for i := range c.saved {
		if result := &c.saved[i]; !c.ids[i].recalled {
			at := place{Epoch: result.Epoch, Seq: result.Seq}
			results[at] = append(results[at], result)
			wanted[at.Epoch] = append(wanted[at.Epoch], runs.Range{After: at.Seq - 1, Through: at.Seq})
		}
	}
	for _, epoch := range slices.Sorted(maps.Keys(wanted)) {
		view := j
		if epoch != j.state.Epoch {
			view = j.ViewOf(epoch)
		}
		if view == nil {
			continue
		}
		_ = view.log.WalkAmong(runs.Union(wanted[epoch]), func(r *wal.Record, events *event.Columns) error {
			if events == nil {
				return nil
			}
			for i, e := range events.All() {
				for _, result := range results[place{Epoch: epoch, Seq: r.First + event.Seq(i)}] {
					result.Time, result.Moved = e.Time, e.Moved()
				}
			}
			return nil
		})
	}
	j.dropIndexes(j.log.Segments())
}

// locate corrects the i-th result, and notes what must happen before that event counts as landed.
func (j *Journal) locate(c *Confirmation, i int, epochs []lineage.Past) {
	result := &c.saved[i]
	if result.Epoch != j.state.Epoch {
		for k := range epochs {
			renumber(&epochs[k], result)
		}
	}
	if result.Epoch == j.state.Epoch {
		c.through = max(c.through, result.Seq)
		return
	}
	k := slices.IndexFunc(epochs, func(p lineage.Past) bool { return p.Epoch == result.Epoch })
	switch {
	case j.isForsaken(place{Epoch: result.Epoch, Seq: result.Seq}):
		c.err = errForsaken
	case k < 0: // the epoch is forgotten, so the event may be any of those that were carried
		c.through, c.leftBehind = max(c.through, j.state.Carried), true
	case epochs[k].Enrolment.Disputed.Has(result.Seq) && j.findFirstCopy(c.ids[i].key, result):
		c.ids[i].recalled = true
	case result.Seq > epochs[k].Landed.Seq:
		c.leftBehind = true
	}
}

// findFirstCopy replaces the result of an event that has proved to be a retry by that of the copy which another journal landed.
func (j *Journal) findFirstCopy(key uint64, result *dedupe.Saved) bool {
	if key == 0 {
		return false
	}
	first, known, err := j.ids.FindRecalled(key)
	if !known || err != nil {
		return false
	}
	*result = dedupe.DuplicateOf(first)
	return true
}

// renumber gives a result the place and time that its event has in this epoch, if the epoch began with that event.
func renumber(p *lineage.Past, result *dedupe.Saved) {
	plan := &p.Enrolment.Plan
	var seq event.Seq
	var keep runs.Ranges
	switch {
	case plan.Branch != nil && plan.Branch.Epoch == result.Epoch && plan.Carry.Has(result.Seq):
		seq, keep = plan.Count(result.Seq), plan.Keep
	case plan.Earlier.Epoch == result.Epoch && plan.Earlier.Carry.Has(result.Seq):
		seq, keep = plan.Earlier.Carry.Through(result.Seq).Count(), plan.Earlier.Keep
	default:
		return
	}
	if floor := carriedFloor(p.EnrolFloor, plan.Least, keep.Has(result.Seq)); result.Time < floor {
		result.Time, result.Moved = floor, true
	}
	result.Epoch, result.Seq = p.Epoch, seq
}
