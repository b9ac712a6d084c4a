package tails

import (
	"cmp"
	"maps"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retime"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
	"github.com/larchpoint/plimsoll/internal/agent/journal/trackerid"
	"github.com/larchpoint/plimsoll/internal/agent/journal/wal"
)

// Correctable reports whether an event takes part in such corrections. Billing decides what a tracked event overrules.
func Correctable(e *event.Event) bool { return e.Type.IsLifecycle() && !e.Tracked }

const (
	maxTails           = 20_000 // which bounds the file that has them
	maxTailStrides     = 64
	correctionsPerSync = 10_000
)

// tail is the renews that another journal has landed after its last change of a sandbox. A tracker's meters count as renews.
// A daemon gives other changes in order, so they are all that can have overtaken one which that journal never had.
type tail struct {
	running.Name
	Since   event.Time      `json:"since,omitzero"` // that change
	Last    event.Time      `json:"last"`           // its latest event
	Until   event.Time      `json:"until"`          // this journal had started again by then, so later ones are a clone's
	Strides []Stride        `json:"strides,omitzero"`
	Terms   trackerid.Terms `json:"terms"`
	Epoch   event.Epoch     `json:"epoch"` // the last that landed some, in the reading which set Until

	grown, bounded bool // by the present reading, which has also set Until
}

// note takes that journal's next event, and the key of its id.
func (t *tail) note(e *event.Event, key uint64) {
	at, given, assumed := retime.Billed(e), trackerid.TermsOf(e), event.IsAssumed(e.Labels)
	t.Last, t.grown = max(t.Last, at), true
	switch {
	case running.Stops(e.Type):
		if !assumed {
			t.beginAt(at)
		}
	case e.Type != event.Renew && !assumed, slices.ContainsFunc(e.Values, trackerid.IsMeter) && !trackerid.IsTrackersMeter(e, key),
		given.LeaseMS > 0 && t.Terms.LeaseMS > 0 && !given.SameSize(t.Terms):
		t.beginAt(at)
		t.Terms = given
	case given.LeaseMS > 0 && at < t.Until:
		given.LeaseMS = max(given.LeaseMS, t.Terms.LeaseMS)
		if t.Terms = given; !slices.ContainsFunc(t.Strides, func(s Stride) bool { return s.after(at-1) == at && at <= s.Last }) {
			t.Strides = withTime(t.Strides, FoundTime{Time: at})
			t.Strides = t.Strides[max(len(t.Strides)-maxTailStrides, 0):]
		}
	}
}

// beginAt takes a change, which may itself have come late. What overtook it may have overtaken the next too.
func (t *tail) beginAt(at event.Time) {
	t.Since, t.Strides = at, slices.DeleteFunc(t.Strides, func(s Stride) bool { return s.Last <= at })
	for i := range t.Strides {
		t.Strides[i].First = t.Strides[i].after(at)
	}
}

// LateChange is a tracker's change that this journal has saved.
type LateChange struct {
	Name        running.Name
	At, savedAt event.Time
	Terms       trackerid.Terms
	stops       bool
	metered     bool // it is no more than that, and so its size is only what its tracker took it to be
	cut         bool // its tracker has taken back its lease, knowing of nothing after it
	resumes     bool // it is only the wake by which its tracker undoes a reap, for a change that follows
}

// LateChanges are in the order in which they were saved.
type LateChanges struct {
	List  []*LateChange
	last  map[running.Name]*LateChange
	turns map[running.Name][]*LateChange // all but the meters
}

// Note takes any event of this journal, and its true time.
func (all *LateChanges) Note(e *event.Event, at, savedAt event.Time) {
	if c := ChangeOf(e, at, savedAt); c != nil {
		if all.last == nil {
			all.last, all.turns = map[running.Name]*LateChange{}, map[running.Name][]*LateChange{}
		}
		all.List, all.last[c.Name] = append(all.List, c), c
		if !c.metered {
			all.turns[c.Name] = append(all.turns[c.Name], c)
		}
	} else if c := all.last[running.NameOf(e)]; c != nil && c.At == at && e.Type == event.Renew && trackerid.TermsOf(e).LeaseMS == 0 {
		c.cut = true
	}
}

// stoppedAt reports whether the latest change of a sandbox up to a time, meters aside, is a stop.
func (all *LateChanges) stoppedAt(name running.Name, at event.Time) (stopped bool) {
	var latest event.Time
	for _, c := range all.turns[name] {
		if latest <= c.At && c.At <= at {
			latest, stopped = c.At, c.stops
		}
	}
	return stopped
}

// corrections returns the events that one of the changes calls for, as far back as a time.
func (t *tail) corrections(all *LateChanges, c *LateChange, oldest event.Time) (events []event.Event) {
	if t == nil || c.At >= min(t.Until, t.Last) || c.savedAt < t.Until || c.At < oldest || c.metered && all.stoppedAt(c.Name, c.At) {
		return nil
	}
	// The other journal's renews keep their lease, as a longer one would reach further into the outage.
	said, again := c.Terms, c.Terms
	again.LeaseMS = cmp.Or(t.Terms.LeaseMS, again.LeaseMS)
	if c.resumes { // that reap has been moved to the other journal's last renew
		if !slices.ContainsFunc(t.Strides, func(s Stride) bool { return s.Last == t.Last }) {
			return nil
		}
		wake := again.Renew(c.Name, t.Last)
		wake.Type, wake.Labels = event.Wake, []event.Label{{Name: event.AssumedLabel, Text: "true"}}
		return []event.Event{wake}
	}
	if c.stops {
		again = t.Terms
		again.LeaseMS = 0
	} else if said.LeaseMS = max(said.LeaseMS, t.Terms.LeaseMS); c.cut || c.Terms != said {
		events = append(events, said.Renew(c.Name, c.At))
	}
	if c.metered || c.At <= t.Since {
		return events
	}
	for _, s := range t.Strides {
		for at := s.after(c.At); at <= s.Last; at = s.after(at) {
			events = append(events, again.Renew(c.Name, at))
		}
	}
	return events
}

func byName(a, b running.Name) int {
	return cmp.Or(cmp.Compare(a.Tenant, b.Tenant), cmp.Compare(a.Sandbox, b.Sandbox))
}

// Tails are in order of name.
type Tails []*tail

func (all Tails) of(name running.Name) *tail {
	if i, found := slices.BinarySearchFunc(all, name, func(t *tail, n running.Name) int { return byName(t.Name, n) }); found {
		return all[i]
	}
	return nil
}

// NoteLate takes an event that has never been seen to land.
func (r *Gathering) NoteLate(saved *wal.Record, e *event.Event) {
	at, savedAt := retime.Billed(e), saved.SavedAt
	if saved.Blind() {
		savedAt = event.MaxTime
	}
	if start := r.startAfter(at); Correctable(e) && start <= savedAt && start != event.MaxTime {
		r.late.Note(e, at, savedAt)
	}
}

// startAfter is the first time after t at which this journal is known to have started, or MaxTime.
func (r *Gathering) startAfter(t event.Time) event.Time {
	if i := slices.IndexFunc(r.starts, func(start event.Time) bool { return start > t }); i >= 0 {
		return r.starts[i]
	}
	return event.MaxTime
}

// Gathering is the tails during one reading of the cell's log, and the journal's own changes that they may have overtaken.
type Gathering struct {
	starts []event.Time // when this journal is known to have started, in order
	late   LateChanges  // its changes from before a start
	tails  map[running.Name]*tail
}

// NewGathering begins with a copy of the tails that earlier readings have left.
func NewGathering(known Tails, starts []event.Time) *Gathering {
	r := &Gathering{starts: starts}
	r.tails = map[running.Name]*tail{}
	for _, t := range known {
		own := *t // the reading may be abandoned
		own.Strides, own.grown, own.bounded = slices.Clone(t.Strides), false, false
		r.tails[t.Name] = &own
	}
	return r
}

// Correct gives save the events that the journal's changes call for, as far back as oldest, a sync's worth at a time.
// It passes over the changes for whose times isLate is false.
func (r *Gathering) Correct(oldest event.Time, isLate func(event.Time) bool, save func([]event.Event)) {
	var events []event.Event
	for i, c := range r.late.List {
		if t := r.tails[c.Name]; t != nil && t.grown && isLate(c.At) {
			events = append(events, t.corrections(&r.late, c, oldest)...)
		}
		if len(events) >= correctionsPerSync || i == len(r.late.List)-1 {
			save(events)
			events = nil
		}
	}
}

// Kept returns the tails that are worth storing.
func (r *Gathering) Kept(oldest event.Time) Tails {
	kept := slices.DeleteFunc(slices.Collect(maps.Values(r.tails)), func(t *tail) bool { return len(t.Strides) == 0 || t.Last < oldest })
	slices.SortFunc(kept, func(a, b *tail) int { return cmp.Or(cmp.Compare(b.Last, a.Last), byName(a.Name, b.Name)) })
	kept = kept[:min(len(kept), maxTails)]
	slices.SortFunc(kept, func(a, b *tail) int { return byName(a.Name, b.Name) })
	return kept
}

// NoteTail takes an event that another journal has landed.
func (r *Gathering) NoteTail(epoch event.Epoch, e *event.Event, key uint64) {
	if !Correctable(e) {
		return
	}
	t := r.tails[running.NameOf(e)]
	// A later epoch that goes on past Until is no clone. It is what became of this journal, which has been restored again.
	if at := retime.Billed(e); t == nil || !t.bounded && epoch > t.Epoch && at >= t.Until {
		until := r.startAfter(at)
		if until == event.MaxTime {
			return
		} else if t == nil {
			t = &tail{Name: running.OwnName(e)}
			r.tails[t.Name] = t
		}
		t.Until, t.bounded = until, true
	}
	if t.bounded {
		t.Epoch = max(t.Epoch, epoch)
	}
	if t.note(e, key); running.Stops(e.Type) && !event.IsAssumed(e.Labels) && len(t.Strides) == 0 && r.late.last[t.Name] == nil {
		delete(r.tails, t.Name)
	}
}

// ChangeOf tells by its id whether an event is a change that a daemon gave its tracker, which has really happened. If not, it returns nil.
func ChangeOf(e *event.Event, at, savedAt event.Time) *LateChange {
	if e.ID == "" || event.IsAssumed(e.Labels) {
		return nil
	}
	has := func(reason string) bool { return e.ID == trackerid.TimedID(running.NameOf(e), e.FirstTime(), reason) }
	for _, step := range trackerid.StepsOf[e.Type] {
		if metered := step == "meter"; has(step) || e.Type == event.Renew && has(step+" "+trackerid.Amounts(e, !metered)) {
			return &LateChange{Name: running.OwnName(e), At: at, savedAt: savedAt, Terms: trackerid.TermsOf(e), stops: running.Stops(e.Type), metered: metered}
		}
	}
	return nil
}

// NoteIfLate takes an event that is being saved, as it was given and as it has been placed.
func (all Tails) NoteIfLate(late *LateChanges, given, placed *event.Event) {
	if t := all.of(running.NameOf(given)); t != nil && Correctable(given) && retime.Billed(placed) < t.Until {
		late.Note(given, retime.Billed(placed), event.MaxTime)
		if given.Type == event.Wake && event.IsAssumed(given.Labels) {
			late.List = append(late.List, &LateChange{Name: t.Name, At: retime.Billed(placed), savedAt: event.MaxTime, Terms: trackerid.TermsOf(given), resumes: true})
		}
	}
}

// Corrections returns the events that some late changes call for, as far back as a time.
func (all Tails) Corrections(late *LateChanges, oldest event.Time) (events []event.Event) {
	for _, c := range late.List {
		events = append(events, all.of(c.Name).corrections(late, c, oldest)...)
	}
	return events
}
