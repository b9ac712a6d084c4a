package recall

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/dedupe"
	"github.com/larchpoint/plimsoll/internal/agent/journal/lineage"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retryid"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
	"github.com/larchpoint/plimsoll/internal/agent/journal/wal"
	"github.com/larchpoint/plimsoll/internal/format/clue"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// HostLandings is what a welcome says of the host's events in the cell.
type HostLandings struct {
	Epochs      map[event.Epoch]event.Seq   // how far each has landed
	Sums        map[event.Epoch]event.Sum   // of each, that far
	Alike       map[event.Epoch]event.Seq   // how far each has the names that the journal has for it
	Life, Index uint64                      // as of which entry
	Own         runs.Ranges                 // the events of the present epoch whose names have landed
	Known       map[event.Epoch]runs.Ranges // where those have, by the seqs that they have there
	Aliases     []Alias                     // where the rest may have
	Unsent      map[event.Epoch]runs.Ranges // the events of earlier epochs that may yet be sent
	// Earlier says that the welcome is for one of those epochs, and so has nothing on the present one. The reading is then
	// for Unsent alone, and covers nothing.
	Earlier bool
}

// Reading is one reading of the host's part of the cell's log. Done or Abandon must end it.
type Reading struct {
	// The entries after this one are wanted, or all if it is zero, and in them the events from this time on.
	After uint64
	From  event.Time
	// LogBegan is when the oldest entry was made that the replica has, once it has said.
	LogBegan event.Time

	rc        *Recaller
	landed    HostLandings
	began     event.Time
	rebooted  event.Time // when the machine came back from its last outage, if it has had one
	boot      time.Duration
	wanted    map[event.Epoch]runs.Ranges
	doubts    runs.Ranges
	unseen    event.Seq
	taken     map[event.Epoch]runs.Ranges // what the log still had of those that are wanted
	unvouched runs.Ranges                 // see misnamed.unvouched
	unlisted  map[event.Epoch]runs.Ranges // the journal's own, which only its list of sandboxes lacks
	lost      bool                        // some ids could not be stored
	alike     map[uint64]uint64           // by the key of events with no id: how many of the keys from it on are taken, if several are
	leases    dedupe.LeaseRetries
	base      event.Seq // the present epoch has landed up to here
	// By the epoch that saved them, and in no order. Weighty repeats would change a bill.
	repeats, weighty map[event.Epoch][]runs.Range
	stops            outageStops
	outlived         map[running.Name]event.Time // an event can show that its sandbox ran for longer than the journal
	original         original
	// How far the journal has been walked for stops, and each epoch for repeats.
	stopsFound   event.Seq
	repeatsFound map[event.Epoch]event.Seq
}

// BeginRecall returns the reading that must be made before the journal ships, or nil. If it comes with
// ErrSurveying, FindOutageStops has yet to end.
func (rc *Recaller) BeginRecall(landed HostLandings, now clock.Now) (*Reading, error) {
	r := &Reading{rc: rc, landed: landed, began: rc.Journal.Time(now), boot: now.Boot, wanted: map[event.Epoch]runs.Ranges{}, base: landed.Own.Reach(0)}
	if !landed.Earlier {
		r.doubts = rc.doubts(&landed)
		r.findUnlisted()
	}
	r.repeats, r.weighty = map[event.Epoch][]runs.Range{}, map[event.Epoch][]runs.Range{}
	r.taken = map[event.Epoch]runs.Ranges{}
	covered := map[event.Epoch]event.Seq{}
	rc.recalled.enter(&landed)
	for _, epoch := range slices.Sorted(maps.Keys(landed.Epochs)) {
		end := landed.Epochs[epoch]
		after := max(rc.recalled.Epochs[epoch], min(rc.reachedIn(epoch), landed.Alike[epoch]))
		lacked := runs.Between(min(after, end), end).Without(landed.Known[epoch])
		own := runs.Between(0, min(rc.state().LeftAt(epoch), landed.Alike[epoch]))
		if len(lacked.Without(own)) > 0 {
			rc.recalled.OtherFound = r.began
		}
		if epoch == rc.state().Epoch {
			lacked = lacked.With(r.doubts)
		} else if lostIn := rc.recalled.LostIn; lostIn != 0 && lostIn == rc.state().Epoch { // having an event's name no longer means having its id
			lacked = runs.Between(min(after, end), end)
		}
		if lacked = lacked.With(rc.recalled.lost().In(epoch).Through(end)); len(lacked) > 0 {
			r.wanted[epoch], r.unseen = lacked, r.unseen+lacked.Count()
		} else if epoch != rc.state().Epoch {
			covered[epoch] = end // the journal will forget that the epoch was its own
		}
	}
	if landed.Earlier && len(r.wanted) == 0 {
		return nil, nil
	}
	if rc.recalled.heard = rc.recalled.heard || !landed.Earlier; len(r.wanted)+len(r.unlisted) == 0 {
		rc.Sandboxes.EndGap()
		rc.recalled.compared = place{}
		rc.cover(covered, &landed)
		return nil, nil
	}
	earliest, err := rc.History.Earliest(r.base)
	if err != nil {
		return nil, err
	}
	if r.From = r.began; earliest != event.Unset {
		r.From = min(r.From, earliest)
	}
	if err := r.reachUnsent(); err != nil {
		return nil, err
	}
	r.From = max(r.From.Add(-rc.MaxLate), 0)
	if len(r.doubts)+len(r.unlisted) == 0 {
		r.After = rc.recalled.Index
	}
	r.rebooted = rc.Journal.Rebooted(now)
	r.stops, r.outlived, r.repeatsFound = outageStops{}, map[running.Name]event.Time{}, map[event.Epoch]event.Seq{}
	r.original = originalOf(rc.state())
	if err = r.FindOutageStops(); err != nil && !errors.Is(err, wal.ErrSurveying) {
		return nil, err
	}
	rc.recalled.active, rc.Guard.IDs.WithRoom = true, rc.Journal.WithRoom
	rc.Guard.IDs.KeepRecalled(true)
	return r, err
}

// Wants reports whether any of a landing's events are needed.
func (r *Reading) Wants(epoch event.Epoch, first event.Seq, count int) bool {
	return min(r.wanted[epoch].Before(first-1), r.unlisted[epoch].Before(first-1)) < first-1+event.Seq(count)
}

// Complete reports whether the rest of the log has nothing to add.
func (r *Reading) Complete() bool { return r.unseen == 0 && len(r.unlisted) == 0 }

// Take takes landed events. No commit job may be under way.
func (r *Reading) Take(epoch event.Epoch, first event.Seq, c *event.Columns, clues clue.Set) error {
	w := dedupe.GetScratch()
	defer w.Release()
	r.listUnlisted(epoch, first, c)
	taken := r.taken[epoch]
	taken.Add(first-1, first-1+event.Seq(c.Len()))
	r.taken[epoch] = taken
	for i, e := range c.All() {
		if at := (place{Epoch: epoch, Seq: first + event.Seq(i)}); r.wanted[epoch].Has(at.Seq) {
			r.unseen--
			r.stops.note(e)
			r.noteOriginalRan(e)
			r.rc.recalled.Clocks.Note(e, clues.OwnTimes.Has(at.Seq), r.began, r.rc.MaxSkew)
			if err := r.take(at, e, clues, w); err != nil {
				return r.rc.Guard.ReadFailed(err, r.boot)
			}
		}
	}
	return nil
}

func (r *Reading) take(at place, e *event.Event, clues clue.Set, w *dedupe.Scratch) error {
	ids := r.rc.Guard.IDs
	key, keyed := clues.KeyOf(at.Seq, e)
	entry := retryid.Entry{Position: at, Time: e.Time, Moved: e.Moved(), Content: w.LandedContent(e, key)}
	if e.Type == event.Usage { // of any other change, a tracker needs to know when it landed
		entry.Time, entry.Moved = dedupe.TimeToKeep(e)
	}
	if !keyed {
		return r.takeTwin(&entry, w.TwinKey(e, e.FirstTime()), e)
	}
	entry.Key, entry.Asked = key, dedupe.LandedAsked(clues.OwnTimes.Has(at.Seq), e, key)
	own, known, err := ids.FindOwn(entry.Key)
	switch {
	case err != nil:
		return err
	case !known || lineage.IsForsaken(r.rc.state().Forsaken, own.Position):
		r.remember(&entry, e)
	case own.Repeats(&entry):
		if r.rc.state().Enrolment.Ack.Landed { // the retry's caller is told where the first copy is
			r.remember(&entry, e)
		}
		r.noteRepeat(own.Position, e)
	case !own.Asked.Contradicts(entry.Asked):
		if e.Type == event.Usage && entry.Asked == retryid.AskedByTracker { // this journal gave the id to other amounts of the same time
			r.remember(&entry, e)
		}
		r.leases.NoteLanded(key, e, false, w)
	case own.Moved || entry.Moved || own.Time.Sub(entry.Time).Abs() <= dedupe.MaxRounding:
		r.leases.NoteLanded(key, e, true, w)
	}
	return nil
}

// takeTwin remembers an event with no id under the first free key from twin on, unless an earlier reading has.
func (r *Reading) takeTwin(entry *retryid.Entry, twin uint64, e *event.Event) error {
	for entry.Key = twin + r.alike[twin]; ; entry.Key++ {
		other, known, err := r.rc.Guard.IDs.FindRecalled(entry.Key)
		if err != nil {
			return err
		} else if !known {
			r.remember(entry, e)
			break
		} else if other.Position == entry.Position {
			break
		}
	}
	if entry.Key != twin {
		if r.alike == nil || len(r.alike) >= dedupe.MaxTwinClaims {
			r.alike = map[uint64]uint64{}
		}
		r.alike[twin] = entry.Key - twin + 1
	}
	return nil
}

// remember stores an id. If the disk has no room for it, shipping matters more, and it is held only for findUnindexed.
func (r *Reading) remember(entry *retryid.Entry, e *event.Event) {
	rc := r.rc
	unclaimed := !rc.Adopter && r.holdUnclaimed(e)
	// Any sandbox that the list lacks may be on another machine.
	listed := rc.Sandboxes.HasLater(running.NameOf(e), event.Unset) || e.Tracked && rc.Sandboxes.State(running.NameOf(e)) == running.Live
	forAppends := !rc.Adopter && !r.lost // an adopter takes none
	switch {
	case !forAppends && e.ID != "" && !r.forgetful(): // the journal's own ids have shown that it has no repeat
		return
	case r.lost:
		rc.Guard.IDs.Hold(entry, e.FirstTime())
		return
	}
	r.lost = rc.Guard.IDs.Recall(entry, e.FirstTime()) != nil
	r.lost = r.lost || !rc.Adopter && rc.recalled.words.note(rc.Guard.IDs, entry.Position, e) != nil
	if listed && !unclaimed {
		r.follow(e)
	}
}

// Abandon ends a reading that failed. The next welcome begins another.
func (r *Reading) Abandon() {
	r.rc.recalled.active = false
	r.rc.Guard.IDs.KeepRecalled(false)
}

// Done ends a reading that has reached the end of the log. After ErrSurveying it must be called again.
// No commit job may be under way.
func (r *Reading) Done() (err error) {
	rc := r.rc
	defer func() {
		if !errors.Is(err, wal.ErrSurveying) {
			r.Abandon()
		}
	}()
	if err := r.dropEarlierRepeats(); err != nil || r.landed.Earlier {
		return err
	}
	if err := r.findUnindexed(); err != nil {
		return err
	}
	if err := r.correctForeignTimes(); err != nil {
		return err
	}
	if err := r.moveOutageStops(); err != nil {
		return err
	}
	if err := r.oweUnvouched(); err != nil {
		return err
	}
	if err := rc.dropRepeats(r.ranges()); err != nil {
		return err
	}
	if len(r.doubts) > 0 {
		rc.recalled.inherited = place{}
	}
	if r.unseen > 0 && rc.History.Saved().Seq > r.base { // any of those may repeat an event that was not seen
		rc.recalled.GoneUntil = max(rc.recalled.GoneUntil, min(cmp.Or(r.LogBegan, r.From).Add(rc.MaxSkew), r.began))
	}
	if rc.Adopter {
		return nil
	}
	if rc.recalled.compared = (place{}); r.lost {
		rc.recalled.compared = rc.History.End()
	}
	forgotten := event.Unset
	if r.unseen > 0 { // the rest were too old to be sent, or have expired
		forgotten = cmp.Or(r.LogBegan, r.began).Add(rc.MaxSkew)
	}
	unstored := r.lost || rc.recalled.words.store(rc.Guard.IDs) != nil || rc.Guard.IDs.SaveRecalled() != nil
	if unstored {
		forgotten = r.began.Add(rc.MaxSkew)
	}
	if forgotten != event.Unset {
		rc.Guard.LackIDsUpTo(forgotten, rc.Journal.Floor(), r.boot)
	}
	rc.Sandboxes.EndGap()
	rc.Sandboxes.OutliveBackup(r.original.lastRan, r.original.mayHaveRunHere)
	_ = rc.Sandboxes.Save(rc.History.At(0)) // Trim tries again
	if rc.Guard.IDs.Forget(forgotten) != nil || unstored {
		return nil // it holds in this process, and the next welcome reads them again
	}
	rc.recalled.Index = r.landed.Index
	rc.recalled.LostAfter, rc.recalled.LostThrough = place{}, place{}
	rc.noteRecalled(r.landed.Epochs, &r.landed)
	return nil
}
