package journal

import (
	"cmp"
	"encoding/binary"
	"errors"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/badsector"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retryid"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
	"github.com/larchpoint/plimsoll/internal/agent/journal/stamp"
	"github.com/larchpoint/plimsoll/internal/agent/journal/wal"
	"github.com/larchpoint/plimsoll/internal/format/varint"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

const (
	// DefaultMaxLate is how long ids are remembered, unless Options says otherwise.
	DefaultMaxLate = 24 * time.Hour
	// MinMaxLate is the least that it can be.
	MinMaxLate = retryid.MinLate
	// The ids' budget of disk in a journal that has none. It holds 120 million.
	defaultIDBudget = 4 << 30
)

// place is a position in the journal's whole history.
type place = retryid.Position

// attempt is what an event says that decides whether it is a retry, or too late.
type attempt struct {
	asked    event.Time // the caller's own time, if any
	age      event.Time // that, as its age is judged
	dated    event.Time // that, or its hold's
	truly    event.Time // that, less the error of the clock that it is taken to be from
	twin     uint64     // its key among the events that were recalled with no id, if it may be one
	content  uint32
	derived  bool // its id stands for its content
	hasID    bool
	ageless  bool // it may be of any age, as a repeat would change no bill
	follows  bool // it is saved only if the event before it is
	recalled bool // its first copy has been found among the events of another journal
}

// describe takes an event that has been placed, and the time that its caller gave.
func (a *admission) describe(e *event.Event, asked ownTime, w *scratch) (try attempt, q retryid.Query) {
	try = attempt{asked: asked.given, age: asked.age, dated: asked.age, hasID: e.ID != ""}
	anyAge := a.byJournal || e.Hints != nil && e.Hints.Ageless
	try.ageless = e.Type == event.Note || anyAge && running.Stops(e.Type) && len(e.Values) == 0
	if !try.hasID {
		try.follows = e.Hints != nil && e.Hints.WithPrevious
		return try, q
	}
	if try.truly = e.Time; e.Moved() && !e.ClockFault {
		try.truly = e.ReportedTime
	}
	if e.Hold != "" {
		try.dated = try.truly
	}
	if try.dated != event.Unset && try.dated <= a.recalledUpTo {
		try.twin = w.twinKey(e, try.dated)
	}
	q.Key, try.content = retryid.Key(e.ID), w.contentHash(e)
	try.derived = e.Hints != nil && e.Hints.DerivedID
	return try, q
}

// contentHash covers all that an event says but its id, its time, and what a tracker or the journal chooses anew
// for each try: the boot, the name of the change, a tracked event's lease, and the sizes and dimensions that a tracker fills in.
// Stored ids keep such hashes, so the hash of an event that needs no level 2 must never change.
func (w *scratch) contentHash(e *event.Event) uint32 {
	b := append(w.data[:0], byte(e.Type))
	b = varint.AppendSized(varint.AppendSized(b, e.Tenant), e.Sandbox)
	values := e.Values
	if e.Tracked {
		w.values = withoutLease(w.values[:0], values)
		values = w.values
	}
	b = binary.AppendUvarint(b, uint64(len(values)))
	for _, v := range values {
		b = le.AppendUint64(varint.AppendSized(b, v.Name), uint64(v.Amount))
	}
	given, _ := event.CutFirstTime(e.Labels)
	for _, l := range given {
		b = varint.AppendSized(varint.AppendSized(b, l.Name), l.Text)
	}
	if !hasTrackersSets(e) {
		b = appendSets(b, e)
	}
	w.data = b
	return uint32(xxh3.Hash(b))
}

func appendSets(b []byte, e *event.Event) []byte {
	if e.Sizes != nil {
		b = append(b, sizesMark, 0, byte(len(e.Sizes)))
	}
	for _, v := range e.Sizes {
		b = le.AppendUint64(varint.AppendSized(b, v.Name), uint64(v.Amount))
	}
	if e.Dimensions != nil {
		b = append(b, dimensionsMark, 0, byte(len(e.Dimensions)))
	}
	for _, l := range e.Dimensions {
		b = varint.AppendSized(varint.AppendSized(b, l.Name), l.Text)
	}
	return b
}

// Each of these, followed by a zero, is a varint in a form that no label's length has.
const sizesMark, dimensionsMark = 0x80, 0x81

func withoutLease(dst, values []event.Value) []event.Value {
	for _, v := range values {
		if v.Name != event.LeaseMS {
			dst = append(dst, v)
		}
	}
	return dst
}

// admission judges the events of one append.
type admission struct {
	j            *Journal
	boot         time.Duration
	savedAt      event.Time
	wall         event.Time
	past         event.Time // no later start will find a time up to here ahead
	byJournal    bool
	timedIDs     bool
	age          ageCheck
	recalledUpTo event.Time
	lackedUpTo   event.Time // an unknown id that is dated up to here may yet be recalled
	refusal      error      // why no further id can be remembered
}

func (j *Journal) newAdmission(at stamp.Reading, now clock.Now) admission {
	a := admission{j: j, boot: now.Boot, savedAt: at.Time, byJournal: at.ByJournal, timedIDs: at.TimedIDs, wall: now.Wall, past: at.Time.Add(j.opt.MaxSkew)}
	if at.Unchecked {
		a.past = min(a.past, j.floor.Add(j.opt.MaxSkew))
	}
	if at.Blind {
		a.savedAt = retryid.Unknown
	} else {
		fitIDs(j.ids, at.Time)
	}
	a.age, a.recalledUpTo = j.newAgeCheck(at, now), j.ids.RecalledUpTo()
	if j.LacksIDs() {
		a.lackedUpTo = max(at.Time, now.Wall).Add(j.wall.opened - now.Boot)
	}
	return a
}

var (
	errIDConflict = errors.New("already used for an event with other content")
	// ErrIDsLacking refuses an append for as long as LacksIDs.
	ErrIDsLacking = cell.Errorf(cell.Unavailable, "nothing was saved: this journal has been replaced, restored or copied, so its ids are incomplete "+
		"until it has read its host's from the cell, and it cannot tell whether an event from before its start is a retry")
)

// admit remembers a new event's id, or replaces the result of a retry by the first.
func (a *admission) admit(try *attempt, q retryid.Query, result *Saved) error {
	if !try.hasID && try.ageless {
		return nil
	} else if !try.hasID {
		return a.age.late(try.age)
	}
	first, known, err := a.judge(try, q)
	var asked retryid.Asked
	if !a.timedIDs {
		asked = retryid.AskedFor(try.asked)
	}
	switch {
	case err != nil:
		return err
	case known && (try.derived || first.Repeats(&retryid.Entry{Content: try.content, Asked: asked})):
		*result = duplicateOf(first)
		return nil
	case known:
		return errIDConflict
	case a.refusal != nil:
		return a.refusal
	}
	a.j.ahead.note(try.dated, a.wall, a.past)
	a.j.ids.Add(&retryid.Entry{
		Key: q.Key, Position: a.j.history.At(result.Seq), Time: result.Time, Moved: result.Moved, Content: try.content, Asked: asked,
	}, retryid.Age{Saved: a.savedAt, Dated: try.age})
	return nil
}

func duplicateOf(first retryid.Entry) Saved {
	return Saved{Epoch: first.Epoch, Seq: first.Seq, Time: first.Time, Moved: first.Moved, Duplicate: true}
}

// judge finds an id, or else refuses an event that may be a retry all the same.
func (a *admission) judge(try *attempt, q retryid.Query) (first retryid.Entry, known bool, err error) {
	switch first, known, err = a.find(try, q); {
	case err != nil:
		return first, false, a.j.idReadFailed(err, a.boot)
	case known:
		return first, true, nil
	case try.dated != event.Unset && try.dated < a.lackedUpTo:
		return first, false, ErrIDsLacking
	case try.ageless:
		return first, false, nil
	}
	return first, false, a.age.check(try)
}

// find looks among the journal's own ids, and then among those that it has recalled.
func (a *admission) find(try *attempt, q retryid.Query) (first retryid.Entry, known bool, err error) {
	ids := a.j.ids
	first, known, err = ids.Find(q)
	if known && a.j.isForsaken(first.Position) {
		first, known = retryid.Entry{}, false
	}
	if known || err != nil || a.recalledUpTo == event.Unset {
		return first, known, err
	}
	if first, known, err = ids.FindRecalled(q.Key); known || err != nil || try.twin == 0 {
		try.recalled = known
		return first, known, err
	}
	first, known, err = a.j.recalled.twins.claim(ids, try.twin, q.Key)
	first.Content, try.recalled = try.content, known
	return first, known, err
}

// idReadFailed returns the refusal for a file of ids that cannot be read. Damage stops the journal.
func (j *Journal) idReadFailed(err error, boot time.Duration) error {
	if badsector.IsRefusal(err) && !j.idReads.Spent(boot) {
		return cell.Errorf(cell.Unavailable, "nothing was saved, as the ids that are remembered cannot be read: %v", err)
	} else if badsector.IsRefusal(err) {
		err = j.ids.GiveUp(err)
	}
	j.stop(err)
	return j.failed
}

// explain names the n-th event in a refusal that is its fault.
func (a *admission) explain(err error, events Events, n int) error {
	if late, ok := errors.AsType[*tooLate](err); ok {
		return cell.Errorf(cell.Invalid, `event %d: %v`, n+1, late)
	}
	if !errors.Is(err, errIDConflict) {
		return err
	}
	for i, e := range events.All() {
		if i == n {
			return cell.Errorf(cell.IDConflict, "event %d: id %.80q was %v", n+1, e.ID, errIDConflict)
		}
	}
	return err
}

// idRefusal is why no further id can be remembered, or nil.
func idRefusal(ids *retryid.Store) error {
	switch err := ids.Refusal(); {
	case err == nil:
		return nil
	case disk.IsFull(err):
		return errFull(err)
	default:
		return cell.Errorf(cell.Unavailable, "the journal cannot write out the ids that it remembers: %v", err)
	}
}

func (o Options) maxLate() time.Duration { return cmp.Or(o.MaxLate, DefaultMaxLate) }

// IDHorizon is how far back every id is remembered. It is below MaxLate if their budget ran out, or
// their files were damaged.
func (j *Journal) IDHorizon(now clock.Now) time.Duration {
	if at := j.ReadClocks(now); !at.Blind {
		return j.ids.Horizon(at.Time)
	}
	return j.ids.Horizon(j.floor)
}

// fitIDs shortens the horizon for as long as the ids are near their budget.
func fitIDs(ids *retryid.Store, now event.Time) {
	for ids.Crowded() && ids.Shorten(now) {
	}
}

// yieldIDs forgets some old ids if that can help a commit to fit, and reports whether it did.
func (j *Journal) yieldIDs(commitBytes int64) bool {
	fits := j.opt.MaxBytes == 0 || commitBytes <= j.opt.MaxBytes-j.log.Bytes()
	return fits && j.trimmedAt != event.Unset && j.ids.Shorten(j.trimmedAt)
}

// IDPressure says whether NextIDJob has ids to write out, and whether appends should wait for that.
func (j *Journal) IDPressure() (due, overdue bool) { return j.ids.Pressure() }

// NextIDJob returns the job that writes out ids or merges their files, or nil if none is due.
func (j *Journal) NextIDJob() *Job {
	if j.failed != nil {
		return nil
	}
	job := j.ids.NextJob(j.room())
	if job == nil {
		return nil
	}
	return &Job{run: job.Run, finish: func(err error) error {
		switch err = job.Finish(err); {
		case errors.Is(err, retryid.ErrRestart):
			j.stop(err)
		case disk.IsFull(err) && !j.committing && !j.dropLanded(wal.SegmentBytes):
			j.yieldIDs(0)
		}
		return err
	}}
}

// secureIDs makes the ids up to a place durable without the segments that hold them.
func (j *Journal) secureIDs(through place) error {
	err := j.ids.Secure(through)
	if errors.Is(err, retryid.ErrSync) && !disk.IsFull(err) && !disk.NoDescriptor(err) {
		j.stop(err)
	}
	return err
}

func (j *Journal) loadIDs(now clock.Now) (err error) {
	opt := retryid.Options{FS: j.opt.FS, Dir: j.opt.Dir, MaxLate: j.opt.maxLate(), Budget: defaultIDBudget}
	if j.opt.MaxBytes > 0 {
		opt.Budget = max(j.opt.MaxBytes/2, retryid.MinBudget)
	}
	source := idSource{j.history, &j.kept, &j.state, j.savedBy(now)}
	j.wall = newWallWatch(now)
	if err := j.recalled.load(j.opt.FS, j.opt.Dir); err != nil {
		return err
	}
	j.ids, err = retryid.Open(opt, retryid.Source{
		Saved: j.history.End(), Replay: source.replay, Lacks: source.lacks, SavedBy: source.savedBy, Losing: j.noteLostIDs,
	})
	if err == nil {
		err = j.ahead.load(j.opt.FS, j.opt.Dir, j.ids.Forgotten(), j.floor)
	}
	if err == nil {
		// Their log may be all that is left of a damaged record. If this fails, deleting a segment tries again.
		_ = j.secureIDs(j.history.End())
	}
	return err
}

// savedBy is a time by which the journal's earlier processes had saved all their events, or Unknown.
func (j *Journal) savedBy(now clock.Now) event.Time {
	by := retryid.Unknown
	if at := j.ReadClocks(now); !at.Unchecked {
		by = at.Time
	}
	if m := j.mark; m.Basis.Time != event.Unset && m.Vitals.Time != event.Unset {
		by = min(by, m.Vitals.Time.Add(retryid.MaxAhead))
	}
	return by
}
