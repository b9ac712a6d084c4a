package dedupe

import (
	"cmp"
	"encoding/binary"
	"errors"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/lineage"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retryid"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
	"github.com/larchpoint/plimsoll/internal/agent/journal/stamp"
	"github.com/larchpoint/plimsoll/internal/agent/journal/trackerid"
	"github.com/larchpoint/plimsoll/internal/format/varint"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// attempt is what an event says that decides whether it is a retry, or too late.
type attempt struct {
	asked         event.Time // the caller's own time, if any
	age           event.Time // that, as its age is judged
	dated         event.Time // that, or its hold's
	truly         event.Time // that, less the error of the clock that it is taken to be from
	hints         *event.Hints
	name          running.Name
	kind          event.Type
	values        uint32     // if it is a change: the hash of its content without labels or sets
	withoutMeters uint32     // if it is a tracker's stop with meters: the hash of its content without those
	kept          event.Time // with moved, as TimeToKeep gives them
	moved         bool
	namedMeter    bool
	Key           uint64 // of the id that it has once it is admitted, or zero
	content       uint32
	hasID         bool
	ageless       bool // it may be of any age, as a repeat would change no bill
	Recalled      bool // its first copy has been found among the events of another journal
}

var noHints event.Hints

// IsLeftOutAfter reports whether the attempt follows an event with that result only to be left out.
func (try *attempt) IsLeftOutAfter(previous Saved) bool {
	return !try.hasID && (try.hints.WithPrevious && previous.Duplicate || try.hints.MarksPrevious && !previous.MayBeAnother)
}

// Describe takes an event that has been placed, and the time that its caller gave.
func (a *Admission) Describe(e *event.Event, asked OwnTime, w *Scratch) (try attempt, q retryid.Query) {
	try = attempt{asked: asked.Given, age: asked.Age, dated: asked.Age, hasID: e.ID != "", hints: cmp.Or(e.Hints, &noHints)}
	anyAge := a.byJournal || try.hints.Ageless
	try.ageless = e.Type == event.Note || anyAge && running.Stops(e.Type) && len(e.Values) == 0
	if !try.hasID {
		return try, q
	}
	if try.truly = e.Time; e.Moved() && !e.ClockFault {
		try.truly = e.ReportedTime
	}
	if e.Hold != "" {
		try.dated = try.truly
	}
	q.Key, try.content = retryid.Key(e.ID), w.ContentHash(e)
	try.Key, try.name, try.kind = q.Key, running.NameOf(e), e.Type
	try.kept, try.moved = TimeToKeep(e)
	try.namedMeter = e.Hints != nil && e.Type == event.Usage && trackerid.HasNamedID(e)
	if e.Change != "" || len(try.hints.Former) > 0 {
		bare := *e
		bare.Sizes, bare.Dimensions = nil, nil
		if try.values = w.hash(&bare, nil); e.Type.IsStop() && len(e.Values) > 0 {
			bare.Values = nil
			try.withoutMeters = w.hash(&bare, nil)
		}
	}
	return try, q
}

// ContentHash covers all that an event says but its id, its time, and what a tracker or the journal chooses anew
// for each try: the boot, the name of the change, a tracked event's lease, and the sizes and dimensions that a tracker fills in.
// It also leaves out the labels of a tracker's change, which are not billed.
// Stored ids keep such hashes, so the hash of an event that needs no level 2 must never change.
func (w *Scratch) ContentHash(e *event.Event) uint32 {
	if len(e.Labels) > 0 && (e.Change != "" || trackerid.HasNamedID(e) || trackerid.HasPlainMeterID(e)) {
		return w.hash(e, nil)
	}
	return w.hash(e, e.Labels)
}

func (w *Scratch) hash(e *event.Event, labels []event.Label) uint32 {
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
	given, _ := event.CutFirstTime(labels)
	for _, l := range given {
		b = varint.AppendSized(varint.AppendSized(b, l.Name), l.Text)
	}
	if !isTrackersChange(e) && (e.Dimensions == nil || !trackerid.HasPlainMeterID(e)) {
		b = appendSets(b, e)
	}
	w.data = b
	return uint32(xxh3.Hash(b))
}

// isTrackersChange reports whether a tracker made a take, resize or stop. Its id then begins with its Change, or was local and has not landed.
func isTrackersChange(e *event.Event) bool {
	const compared = 8
	return len(e.Change) >= compared && (e.ID == "" || strings.HasPrefix(e.ID, e.Change[:compared]))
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

// Admission judges the events of one append.
type Admission struct {
	g            *Guard
	forsaken     []lineage.Forsaken
	boot         time.Duration
	savedAt      event.Time
	wall         event.Time
	soleSince    event.Time
	past         event.Time // no later start will find a time up to here ahead
	byJournal    bool
	age          ageCheck
	recalledUpTo event.Time
	lackedUpTo   event.Time // an unknown id that is dated up to here may yet be recalled
	lacksAll     bool       // and not only former ids
	refusal      error      // why no further id can be remembered
}

// Request is the state of the journal at one append or lookup.
type Request struct {
	At        stamp.Reading
	Floor     event.Time
	SoleSince event.Time         // see lineage.State.SoleSince
	Forsaken  []lineage.Forsaken // the ids of these events count as unknown
	LacksIDs  bool               // the journal has yet to read another journal's ids from the cell

	LacksFormerIDs bool // likewise, but only an event with event.Hints.Former must wait
}

// NewAdmission begins to judge the events of one append or lookup.
func (g *Guard) NewAdmission(req Request, now clock.Now) Admission {
	at := req.At
	a := Admission{
		g: g, forsaken: req.Forsaken, boot: now.Boot, savedAt: at.Time, byJournal: at.ByJournal,
		wall: now.Wall, soleSince: req.SoleSince, past: at.Time.Add(g.opt.MaxSkew),
	}
	if at.Unchecked {
		a.past = min(a.past, req.Floor.Add(g.opt.MaxSkew))
	}
	if at.Blind {
		a.savedAt = retryid.Unknown
	} else {
		FitIDs(g.IDs, g.opt.Clocks.Latest(at))
	}
	a.age, a.recalledUpTo = g.newAgeCheck(req, now), g.IDs.RecalledUpTo()
	if a.lacksAll = req.LacksIDs; req.LacksIDs || req.LacksFormerIDs {
		a.lackedUpTo = max(at.Time, now.Wall).Add(g.wall.opened - now.Boot)
	}
	return a
}

var (
	// ErrIDConflict refuses an event whose id is remembered with other content.
	ErrIDConflict = errors.New("already used for an event with other content")
	// ErrIDsLacking refuses an append for as long as LacksIDs.
	ErrIDsLacking = cell.Errorf(cell.Unavailable, "nothing was saved: this journal has been replaced, restored or copied, so its ids are incomplete "+
		"until it has read its host's from the cell, and it cannot tell whether an event from before its start is a retry")
)

// Screen must take each group of queries before Admit takes any of them.
func (a *Admission) Screen(queries []retryid.Query) {
	a.g.IDs.Screen(queries)
	a.refusal = a.g.IDs.Refusal()
}

// Unremembered is the error for a new id that the files of ids cannot take.
type Unremembered struct{ Cause error }

func (e Unremembered) Error() string { return e.Cause.Error() }

// Admit remembers a new event's id, or replaces the result of a retry by the first.
func (a *Admission) Admit(try *attempt, q retryid.Query, result *Saved) error {
	if !try.hasID && try.ageless {
		return nil
	} else if !try.hasID {
		return a.age.late(try.age)
	}
	if err := a.findFormer(try, result); err != nil || result.Duplicate {
		return err
	}
	asked := retryid.AskedFor(try.asked)
	switch first, known, err := a.Judge(try, q); {
	case err != nil:
		return err
	case known && try.repeats(&first, asked):
		*result = DuplicateOf(first)
		result.Recalled = try.Recalled
		return a.checkLast(try, first.Position)
	case known && try.lostItsMeters(&first, asked):
		return cmp.Or(a.age.check(try), ErrIDConflict)
	case known || try.hints.MustRepeat:
		return ErrIDConflict
	}
	if a.refusal != nil {
		return Unremembered{a.refusal}
	}
	a.g.ahead.note(try.dated, a.wall, a.past)
	a.g.IDs.Add(&retryid.Entry{
		Key: q.Key, Position: place{Epoch: result.Epoch, Seq: result.Seq}, Time: try.kept, Moved: try.moved, Content: try.content, Asked: asked,
	}, retryid.Age{Saved: a.savedAt, Dated: try.age})
	return nil
}

// DuplicateOf returns the result for a retry of a remembered event.
func DuplicateOf(first retryid.Entry) Saved {
	return Saved{Epoch: first.Epoch, Seq: first.Seq, Time: first.Time, Moved: first.Moved, Duplicate: true}
}

// Judge finds an id, or else refuses an event that may be a retry all the same.
func (a *Admission) Judge(try *attempt, q retryid.Query) (first retryid.Entry, known bool, err error) {
	switch first, known, err = a.find(try, q); {
	case err != nil:
		return first, false, a.g.opt.ReadFailed(err, a.boot)
	case known:
		return first, true, nil
	case try.dated != event.Unset && try.dated < a.lackedUpTo && (a.lacksAll || len(try.hints.Former) > 0):
		return first, false, ErrIDsLacking
	case try.ageless:
		return first, false, nil
	case try.hints.WasInTime && try.dated >= a.soleSince: // another journal of the host may have saved an earlier one
		return first, false, a.age.forgotten(try.dated, try.truly)
	}
	return first, false, a.age.check(try)
}

// find looks among the journal's own ids, and then among those that it has recalled.
func (a *Admission) find(try *attempt, q retryid.Query) (first retryid.Entry, known bool, err error) {
	ids := a.g.IDs
	first, known, err = ids.Find(q)
	if known && lineage.IsForsaken(a.forsaken, first.Position) {
		first, known = retryid.Entry{}, false
	}
	if known || err != nil || a.recalledUpTo == event.Unset {
		return first, known, err
	}
	first, known, err = ids.FindRecalled(q.Key)
	try.Recalled = known
	return first, known, err
}

// FitIDs shortens the horizon for as long as the ids are near their budget.
func FitIDs(ids *retryid.Store, now event.Time) {
	for ids.Crowded() && ids.Shorten(now) {
	}
}

// OwnTime is the time that a caller gave, and the one that its age is judged by. They differ if an uptime has shown the clock's error.
type OwnTime struct{ Given, Age event.Time }

// LandedContent is the ContentHash of a landed event, which has only the key of its id if that id was local.
func (w *Scratch) LandedContent(e *event.Event, key uint64) uint32 {
	named := withTrackersID(e, key)
	return w.ContentHash(&named)
}

// LandedAsked is AskedIf for such an event.
func LandedAsked(ownTime bool, e *event.Event, key uint64) retryid.Asked {
	named := withTrackersID(e, key)
	return AskedIf(ownTime, &named)
}

// withTrackersID gives a landed event its local id back, if that id changes how the event is compared.
func withTrackersID(e *event.Event, key uint64) event.Event {
	named := *e
	if e.ID == "" {
		named.ID = trackerid.MeterID(e, key)
	}
	return named
}

// Saved is where an append put one event.
type Saved struct {
	Seq       event.Seq   `json:"seq"`
	Time      event.Time  `json:"time"`
	Epoch     event.Epoch `json:"epoch"`
	Moved     bool        `json:"moved"`     // it could not keep its own time
	Duplicate bool        `json:"duplicate"` // its id was saved before, and this is that result
	// Former is for a tracker. It says which of the event's former ids made it a duplicate, from 1.
	Former uint8 `json:"-"`
	// Recalled is for a tracker too. It says that another journal saved the first copy.
	Recalled bool `json:"-"`
	// MayBeAnother says that an equal meter may have been saved under that id. See event.Hints.MarksPrevious.
	MayBeAnother bool `json:"-"`
}
