package journal

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/dedupe"
	"github.com/larchpoint/plimsoll/internal/agent/journal/frames"
	"github.com/larchpoint/plimsoll/internal/agent/journal/history"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retryid"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
	"github.com/larchpoint/plimsoll/internal/agent/journal/stamp"
	"github.com/larchpoint/plimsoll/internal/agent/journal/wal"
	"github.com/larchpoint/plimsoll/internal/format/clue"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// A journal that has been replaced, restored or away lacks the ids of events that its host has landed from
// another. It recalls them from the cell's log before it ships. A retry that it saved before that is a
// repeat, and is never sent. Ids of its own that damage has taken are recalled in the same way.

const recalledFile = "recalled"

// recalled is how much of the host's landed events the journal's ids cover. Its file has the exported fields.
type recalled struct {
	Epochs map[event.Epoch]event.Seq `json:"epochs"`
	Sums   map[event.Epoch]event.Sum `json:"sums"` // of each epoch, that far
	// The life of the cell that those are from. The entries of its log up to this one have no others.
	Life  uint64 `json:"life,string"`
	Index uint64 `json:"index"`
	// The journal's own ids after one place and up to another have been lost since.
	LostAfter   place `json:"lost_after,omitzero"`
	LostThrough place `json:"lost_through,omitzero"`
	Tails       tails `json:"tails,omitzero"`
	stamp.Foreign

	started   place // the end of the journal at the start
	inherited place // the events up to here were there at the start, and have yet to be compared
	compared  place // set if the last reading could not store its ids, and so covers only the events up to here
	heard     bool  // the store has said what has landed
	active    bool  // a Recall is under way
	words     lastWords
}

// load takes a file that is lost or damaged for one that covers nothing.
func (r *recalled) load(files disk.FS, dir string) error {
	path := filepath.Join(dir, recalledFile)
	data, err := disk.ReadFile(files, path)
	if err == nil {
		err = frames.Decode(data, r)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, frames.ErrUnreadable) {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// enter turns to the life that has welcomed the journal. A recovered cell can give an epoch's last seqs to
// other events, so what was read in another life counts only for the epochs that are just as they were.
func (r *recalled) enter(landed *HostLandings) {
	if r.Life == landed.Life {
		return
	}
	r.Life, r.Index, r.Epochs = landed.Life, 0, maps.Clone(r.Epochs)
	for epoch, seq := range r.Epochs {
		if landed.Epochs[epoch] != seq || landed.Sums[epoch] != r.Sums[epoch] {
			r.Epochs[epoch] = 0
		}
	}
}

// noteRecalled stores how far the ids reach. A journal that has stopped keeps that to itself: the next
// start may find records that this one cannot see, and has to look for repeats among them.
func (j *Journal) noteRecalled(epochs map[event.Epoch]event.Seq, landed *HostLandings) {
	sums := map[event.Epoch]event.Sum{}
	for epoch, seq := range epochs {
		if sums[epoch] = j.recalled.Sums[epoch]; seq == landed.Epochs[epoch] {
			sums[epoch] = landed.Sums[epoch]
		}
	}
	if j.recalled.Epochs, j.recalled.Sums = epochs, sums; j.failed == nil {
		j.recalled.save(j.fs, j.dir)
	}
}

// save may fail, as the next start then only recalls some again.
func (r *recalled) save(files disk.FS, dir string) {
	_ = disk.Replace(files, filepath.Join(dir, recalledFile), frames.Encode(r))
}

// noteLostIDs implements retryid.Source.
func (j *Journal) noteLostIDs(after, through place) {
	r := &j.recalled
	if r.Index = 0; through == (place{}) {
		r.Epochs = nil
	} else {
		lost := r.lost().With(after, through)
		r.LostAfter, r.LostThrough = lost.After, lost.Through
	}
	if j.failed != nil { // see noteRecalled
		r = &recalled{LostAfter: r.LostAfter, LostThrough: r.LostThrough}
	}
	r.save(j.fs, j.dir)
}

func (r *recalled) lost() history.Gap { return history.Gap{After: r.LostAfter, Through: r.LostThrough} }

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

// Recall is one reading of the host's part of the cell's log. Done or Abandon must end it.
type Recall struct {
	// The entries after this one are wanted, or all if it is zero, and in them the events from this time on.
	After uint64
	From  event.Time
	// LogBegan is when the oldest entry was made that the replica has, once it has said.
	LogBegan event.Time

	j         *Journal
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
	twins     bool                        // some events had none
	alike     map[uint64]uint64           // by the key of such events: how many of the keys from it on are taken, if several are
	leases    dedupe.LeaseRetries
	base      event.Seq // the present epoch has landed up to here
	// By the epoch that saved them, and in no order. Weighty repeats would change a bill.
	repeats, weighty map[event.Epoch][]runs.Range
	stops            outageStops
	outlived         map[running.Name]event.Time // an event can show that its sandbox ran for longer than the journal
	// For the corrections of tails.go: when this journal is known to have started, in order, and its changes from before a start.
	starts []event.Time
	late   lateChanges
	tails  map[running.Name]*tail
	// How far the journal has been walked for those, and each epoch for repeats.
	stopsFound   event.Seq
	repeatsFound map[event.Epoch]event.Seq
}

// BeginRecall returns the reading that must be made before the journal ships, or nil. If it comes with
// ErrSurveying, FindOutageStops has yet to end.
func (j *Journal) BeginRecall(landed HostLandings, now clock.Now) (*Recall, error) {
	r := &Recall{j: j, landed: landed, began: j.Time(now), boot: now.Boot, wanted: map[event.Epoch]runs.Ranges{}, base: landed.Own.Reach(0)}
	if !landed.Earlier {
		r.doubts = j.doubts(&landed)
		r.findUnlisted()
	}
	r.repeats, r.weighty = map[event.Epoch][]runs.Range{}, map[event.Epoch][]runs.Range{}
	r.taken = map[event.Epoch]runs.Ranges{}
	covered := map[event.Epoch]event.Seq{}
	j.recalled.enter(&landed)
	for _, epoch := range slices.Sorted(maps.Keys(landed.Epochs)) {
		end := landed.Epochs[epoch]
		after := max(j.recalled.Epochs[epoch], min(j.reachedIn(epoch), landed.Alike[epoch]))
		lacked := runs.Between(min(after, end), end).Without(landed.Known[epoch])
		own := runs.Between(0, min(j.state.LeftAt(epoch), landed.Alike[epoch]))
		if len(lacked.Without(own)) > 0 {
			j.recalled.OtherFound = r.began
		}
		if epoch == j.state.Epoch {
			lacked = lacked.With(r.doubts)
		}
		if lacked = lacked.With(j.recalled.lost().In(epoch).Through(end)); len(lacked) > 0 {
			r.wanted[epoch], r.unseen = lacked, r.unseen+lacked.Count()
		} else if epoch != j.state.Epoch {
			covered[epoch] = end // the journal will forget that the epoch was its own
		}
	}
	if landed.Earlier && len(r.wanted) == 0 {
		return nil, nil
	}
	if j.recalled.heard = j.recalled.heard || !landed.Earlier; len(r.wanted)+len(r.unlisted) == 0 {
		j.sandboxes.EndGap()
		j.recalled.compared = place{}
		j.cover(covered, &landed)
		return nil, nil
	}
	earliest, err := j.log.Earliest(r.base)
	if err != nil {
		return nil, err
	}
	if r.From = r.began; earliest != event.Unset {
		r.From = min(r.From, earliest)
	}
	if err := r.reachUnsent(); err != nil {
		return nil, err
	}
	r.From = max(r.From.Add(-j.opt.maxLate()), 0)
	if len(r.doubts)+len(r.unlisted) == 0 {
		r.After = j.recalled.Index
	}
	list := j.RunningAt(now)
	if r.beginTails(&list); list.Down != event.Unset {
		r.rebooted = list.Up
	}
	r.stops, r.outlived, r.repeatsFound = outageStops{}, map[running.Name]event.Time{}, map[event.Epoch]event.Seq{}
	if err = r.FindOutageStops(); err != nil && !errors.Is(err, ErrSurveying) {
		return nil, err
	}
	j.recalled.active, j.ids.WithRoom = true, j.withRoom
	j.ids.KeepRecalled(true)
	return r, err
}

// reachedIn is how far the journal has seen an epoch land as its own, in any life of the cell.
func (j *Journal) reachedIn(epoch event.Epoch) event.Seq {
	if epoch == j.state.Epoch {
		return j.reached
	}
	if view := j.ViewOf(epoch); view != nil {
		return view.reached
	}
	return 0
}

// cover records that the ids reach so far in some epochs, if that is news.
func (j *Journal) cover(reached map[event.Epoch]event.Seq, landed *HostLandings) {
	epochs := map[event.Epoch]event.Seq{}
	maps.Copy(epochs, j.recalled.Epochs)
	if maps.Copy(epochs, reached); !maps.Equal(epochs, j.recalled.Epochs) {
		j.noteRecalled(epochs, landed)
	}
}

// LacksIDs reports whether an unknown id of an event from before this start must wait. While the host is
// cut off it is saved, since the recall will find a repeat, unless the cell has no ids to find it by.
func (j *Journal) LacksIDs() bool {
	e := &j.state.Enrolment
	replacement := e.Parent == 0 && j.state.Epoch > 1 && len(j.recalled.Epochs) == 0
	return j.recalled.active || j.opt.LocalIDs && !j.recalled.heard && (e.Shared != nil || replacement)
}

// Compared is the last event that may be sent before another reading. That has no limit unless the last could not store its ids.
func (j *Journal) Compared() event.Seq {
	switch at := j.recalled.compared; at.Epoch {
	case 0:
		return runs.End
	case j.state.Epoch:
		return at.Seq
	}
	return 0
}

// mayBeBehind reports whether events may have landed that the list does not show yet: damaged ones, or those of this copy's original.
func (j *Journal) mayBeBehind() bool {
	return j.recalled.active || !j.recalled.heard && j.state.Enrolment.Shared != nil || j.sandboxes.Unread != history.Gap{}
}

// Wants reports whether any of a landing's events are needed.
func (r *Recall) Wants(epoch event.Epoch, first event.Seq, count int) bool {
	return min(r.wanted[epoch].Before(first-1), r.unlisted[epoch].Before(first-1)) < first-1+event.Seq(count)
}

// Complete reports whether the rest of the log has nothing to add.
func (r *Recall) Complete() bool { return r.unseen == 0 && len(r.unlisted) == 0 }

// Take takes landed events. No commit job may be under way.
func (r *Recall) Take(epoch event.Epoch, first event.Seq, c *event.Columns, clues clue.Set) error {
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
			r.j.recalled.Clocks.Note(e, clues.OwnTimes.Has(at.Seq), r.began, r.j.opt.MaxSkew)
			key, _ := clues.KeyOf(at.Seq, e)
			r.noteTail(epoch, e, key)
			if err := r.take(at, e, clues, w); err != nil {
				return r.j.idReadFailed(err, r.boot)
			}
		}
	}
	return nil
}

func (r *Recall) take(at place, e *event.Event, clues clue.Set, w *dedupe.Scratch) error {
	ids := r.j.ids
	key, keyed := clues.KeyOf(at.Seq, e)
	entry := retryid.Entry{Position: at, Time: e.Time, Moved: e.Moved(), Content: w.LandedContent(e, key)}
	if !keyed {
		r.twins = true
		return r.takeTwin(&entry, w.TwinKey(e, e.FirstTime()), e)
	}
	entry.Key, entry.Asked = key, dedupe.AskedIf(clues.OwnTimes.Has(at.Seq), e)
	own, known, err := ids.FindOwn(entry.Key)
	switch {
	case err != nil:
		return err
	case !known || r.j.isForsaken(own.Position):
		r.remember(&entry, e)
	case own.Repeats(&entry):
		if r.j.AcksLanded() { // the retry's caller is told where the first copy is
			r.remember(&entry, e)
		}
		r.noteRepeat(own.Position, e)
	case !own.Asked.Contradicts(entry.Asked):
		r.leases.NoteLanded(key, e, w)
	}
	return nil
}

// takeTwin remembers an event with no id under the first free key from twin on, unless an earlier reading has.
func (r *Recall) takeTwin(entry *retryid.Entry, twin uint64, e *event.Event) error {
	for entry.Key = twin + r.alike[twin]; ; entry.Key++ {
		other, known, err := r.j.ids.FindRecalled(entry.Key)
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

func (r *Recall) noteRepeat(at place, e *event.Event) {
	r.addRepeat(at, dedupe.IsWeighty(e))
}

func (r *Recall) addRepeat(at place, weighty bool) {
	repeat := runs.Range{After: at.Seq - 1, Through: at.Seq}
	if r.repeats[at.Epoch] = append(r.repeats[at.Epoch], repeat); weighty {
		r.weighty[at.Epoch] = append(r.weighty[at.Epoch], repeat)
	}
}

// findUnindexed walks the journal for the repeats that its own ids do not show: those whose first tries
// landed with no id or with another lease, and those whose ids it has forgotten while they waited.
func (r *Recall) findUnindexed() error {
	if !r.hasUnindexed() && len(r.doubts) == 0 && len(r.expiredAliases()) == 0 {
		return nil
	}
	misnamed, err := r.newMisnamed()
	if err != nil {
		return err
	}
	j, upTo, w := r.j, r.j.ids.RecalledUpTo(), dedupe.GetScratch()
	defer w.Release()
	return r.walkForRepeats(j, runs.Between(r.base, runs.End), func(from *wal.Record, c *event.Columns) error {
		landed := misnamed.landedOf(from)
		r.repeats[j.state.Epoch], r.weighty[j.state.Epoch] = append(r.repeats[j.state.Epoch], landed...), append(r.weighty[j.state.Epoch], landed...)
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
			if r.leases.Follow(j.state.Epoch, e, r.addRepeat); e.ID == "" {
				repeat, err = misnamed.landed(seq, e, w)
			} else {
				repeat, err = r.repeatsByID(from, j.history.At(seq), e, upTo, w)
			}
			if err != nil {
				return j.idReadFailed(err, r.boot)
			} else if repeat {
				r.noteRepeat(j.history.At(seq), e)
			}
		}
		return nil
	})
}

// walkForRepeats takes a step through some events of the journal, or of a view of it.
func (r *Recall) walkForRepeats(in *Journal, events runs.Ranges, visit func(*wal.Record, *event.Columns) error) error {
	done := r.repeatsFound[in.state.Epoch]
	err := in.log.WalkOn(&done, events, visit)
	r.repeatsFound[in.state.Epoch] = done
	return err
}

func (r *Recall) repeatsByID(from *wal.Record, at place, e *event.Event, upTo event.Time, w *dedupe.Scratch) (bool, error) {
	j, key := r.j, retryid.Key(e.ID)
	other, repeat, err := j.ids.FindRecalled(key)
	repeat = repeat && r.wanted[other.Epoch].Has(other.Seq) && // a recovery may have undone an earlier reading's
		other.Repeats(&retryid.Entry{Content: w.ContentHash(e), Asked: dedupe.AskedIn(from, e)})
	repeat = repeat || r.leases.Repeats(at, key, e, w)
	if err == nil && !repeat && r.twins && e.FirstTime() <= upTo {
		_, repeat, err = j.guard.ClaimTwin(w.TwinKey(e, e.FirstTime()), key)
	}
	return repeat, err
}

func (r *Recall) hasUnindexed() bool { return r.twins || r.forgetful() || len(r.leases.Landed) > 0 }

func (r *Recall) forgetful() bool { return r.j.ids.Forgotten() != event.Unset }

// remember stores an id. If the disk has no room for it, shipping matters more, and it is held only for findUnindexed.
func (r *Recall) remember(entry *retryid.Entry, e *event.Event) {
	j := r.j
	// Any sandbox that the list neither has nor has dropped may be on another machine.
	listed := j.sandboxes.HasLater(running.NameOf(e), event.Unset) || e.Tracked && j.sandboxes.State(running.NameOf(e)) == running.Live
	if j.opt.Host != "" && (r.lost || !listed) {
		j.sandboxes.NoteStranger(e)
	}
	forAppends := j.opt.Host != "" && !r.lost // an adopter takes none
	switch {
	case !forAppends && e.ID != "" && !r.forgetful(): // the journal's own ids have shown that it has no repeat
		return
	case r.lost:
		j.ids.Hold(entry, e.FirstTime())
		return
	}
	r.lost = j.ids.Recall(entry, e.FirstTime()) != nil
	r.lost = r.lost || j.opt.Host != "" && j.recalled.words.note(j.ids, entry.Position, e) != nil
	if listed {
		j.sandboxes.NoteForeign(e, running.Source{Until: r.rebooted})
	}
}

// noteDuplicate lists a sandbox whose daemon has sent an event again that another journal has landed. That
// journal's events may be followed by this one's, whose stop must then end the sandbox again.
func (j *Journal) noteDuplicate(given *event.Event, first dedupe.Saved, recalledUpTo event.Time) {
	if !given.Type.IsLifecycle() {
		return
	}
	e := *given
	e.Time = min(cmp.Or(given.Time, first.Time), first.Time)
	name, words := running.NameOf(&e), &j.recalled.words
	landed := retryid.Entry{Time: first.Time, Position: place{Epoch: first.Epoch, Seq: first.Seq}}
	if !running.Stops(e.Type) && isLater(words.on(j.ids, name, stopTopic), landed) {
		return
	}
	_, own, err := j.ids.FindOwn(retryid.Key(e.ID))
	behind := j.sandboxes.LastTurn(name).Live && !j.sandboxes.HasLater(name, min(recalledUpTo, e.Time-1))
	if err == nil && !own || behind && running.Stops(e.Type) {
		j.sandboxes.NoteForeign(&e, j.sandboxes.Source(event.Unset))
		if renew, later := words.renewSince(j.ids, &e); later && !running.Stops(e.Type) {
			j.sandboxes.NoteForeign(&renew, j.sandboxes.Source(event.Unset))
		}
	}
}

// Abandon ends a reading that failed. The next welcome begins another.
func (r *Recall) Abandon() {
	r.j.recalled.active = false
	r.j.ids.KeepRecalled(false)
}

// Done ends a reading that has reached the end of the log. After ErrSurveying it must be called again.
// No commit job may be under way.
func (r *Recall) Done() (err error) {
	j := r.j
	defer func() {
		if !errors.Is(err, ErrSurveying) {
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
	if err := j.dropRepeats(r.ranges()); err != nil {
		return err
	}
	if len(r.doubts) > 0 {
		j.recalled.inherited = place{}
	}
	if j.opt.Host == "" {
		return nil
	}
	if j.recalled.compared = (place{}); r.lost {
		j.recalled.compared = j.history.End()
	}
	forgotten := event.Unset
	if r.unseen > 0 { // the rest were too old to be sent, or have expired
		forgotten = cmp.Or(r.LogBegan, r.began).Add(j.opt.MaxSkew)
	}
	unstored := r.lost || j.recalled.words.store(j.ids) != nil || j.ids.SaveRecalled() != nil
	if unstored {
		forgotten = r.began.Add(j.opt.MaxSkew)
	}
	if forgotten != event.Unset {
		j.guard.LackIDsUpTo(forgotten, j.floor, r.boot)
	}
	j.sandboxes.EndGap()
	_ = j.sandboxes.Save(j.history.At(0)) // Trim tries again
	if j.ids.Forget(forgotten) != nil || unstored {
		return nil // it holds in this process, and the next welcome reads them again
	}
	j.recalled.Index = r.landed.Index
	j.recalled.LostAfter, j.recalled.LostThrough = place{}, place{}
	j.noteRecalled(r.landed.Epochs, &r.landed)
	return nil
}

// ranges lists the repeats. If they are too scattered, it leaves in the renews, whose repeats bill nothing.
func (r *Recall) ranges() (repeats runs.Ranges) {
	state := r.j.state
	for _, events := range []map[event.Epoch][]runs.Range{r.repeats, r.weighty} {
		if repeats = state.SeqsOf(events)[state.Epoch].Without(r.landed.Own).Without(state.Enrolment.Disputed); len(repeats) <= state.RoomForRepeats() {
			break
		}
	}
	return repeats
}

// dropRepeats has some events never sent, under names that the store does not wait for. Those for which
// the tables have no room are disputed, with all that lies between them: a stall is better than a double bill.
func (j *Journal) dropRepeats(repeats runs.Ranges) error {
	if len(repeats) == 0 {
		return nil
	}
	if n, room := len(repeats), j.state.RoomForRepeats(); n > room {
		if err := j.Dispute(runs.Range{After: repeats[room].After, Through: repeats[n-1].Through}); err != nil {
			return err
		}
		repeats = repeats[:room]
	}
	state := j.state
	renamings := state.Enrolment.LeaveOut(repeats)
	return j.rename(state, renamings)
}
