package journal

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/dedupe"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retime"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
	"github.com/larchpoint/plimsoll/internal/agent/journal/trackerid"
	"github.com/larchpoint/plimsoll/internal/agent/journal/wal"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// A tracker corrects the renews that overtook a late change, but knows only those of its own journal. An image, or a
// journal that has replaced another, learns of the other's in a recall, which can come before the change or after it.
// So the journal corrects those itself, as soon as it has both. All of this is for the trackers of release 0.3.

// correctable reports whether an event takes part in such corrections. Billing decides what a tracked event overrules.
func correctable(e *event.Event) bool { return e.Type.IsLifecycle() && !e.Tracked }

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
			t.Strides = withTime(t.Strides, foundTime{time: at})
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

// after is the first time later than t that is in step with the stride, and not before it.
func (s Stride) after(t event.Time) event.Time {
	if step := max(event.Time(s.StepUS), 1); t >= s.First {
		return t - (t-s.First)%step + step
	}
	return s.First
}

// lateChange is a tracker's change that this journal has saved.
type lateChange struct {
	name        running.Name
	at, savedAt event.Time
	terms       trackerid.Terms
	stops       bool
	metered     bool // it is no more than that, and so its size is only what its tracker took it to be
	cut         bool // its tracker has taken back its lease, knowing of nothing after it
	resumes     bool // it is only the wake by which its tracker undoes a reap, for a change that follows
}

// lateChanges are in the order in which they were saved.
type lateChanges struct {
	list  []*lateChange
	last  map[running.Name]*lateChange
	turns map[running.Name][]*lateChange // all but the meters
}

// note takes any event of this journal, and its true time.
func (all *lateChanges) note(e *event.Event, at, savedAt event.Time) {
	if c := changeOf(e, at, savedAt); c != nil {
		if all.last == nil {
			all.last, all.turns = map[running.Name]*lateChange{}, map[running.Name][]*lateChange{}
		}
		all.list, all.last[c.name] = append(all.list, c), c
		if !c.metered {
			all.turns[c.name] = append(all.turns[c.name], c)
		}
	} else if c := all.last[running.NameOf(e)]; c != nil && c.at == at && e.Type == event.Renew && trackerid.TermsOf(e).LeaseMS == 0 {
		c.cut = true
	}
}

// stoppedAt reports whether the latest change of a sandbox up to a time, meters aside, is a stop.
func (all *lateChanges) stoppedAt(name running.Name, at event.Time) (stopped bool) {
	var latest event.Time
	for _, c := range all.turns[name] {
		if latest <= c.at && c.at <= at {
			latest, stopped = c.at, c.stops
		}
	}
	return stopped
}

// corrections returns the events that one of the changes calls for, as far back as a time.
func (t *tail) corrections(all *lateChanges, c *lateChange, oldest event.Time) (events []event.Event) {
	if t == nil || c.at >= min(t.Until, t.Last) || c.savedAt < t.Until || c.at < oldest || c.metered && all.stoppedAt(c.name, c.at) {
		return nil
	}
	// The other journal's renews keep their lease, as a longer one would reach further into the outage.
	said, again := c.terms, c.terms
	again.LeaseMS = cmp.Or(t.Terms.LeaseMS, again.LeaseMS)
	if c.resumes { // that reap has been moved to the other journal's last renew
		if !slices.ContainsFunc(t.Strides, func(s Stride) bool { return s.Last == t.Last }) {
			return nil
		}
		wake := again.Renew(c.name, t.Last)
		wake.Type, wake.Labels = event.Wake, []event.Label{{Name: event.AssumedLabel, Text: "true"}}
		return []event.Event{wake}
	}
	if c.stops {
		again = t.Terms
		again.LeaseMS = 0
	} else if said.LeaseMS = max(said.LeaseMS, t.Terms.LeaseMS); c.cut || c.terms != said {
		events = append(events, said.Renew(c.name, c.at))
	}
	if c.metered || c.at <= t.Since {
		return events
	}
	for _, s := range t.Strides {
		for at := s.after(c.at); at <= s.Last; at = s.after(at) {
			events = append(events, again.Renew(c.name, at))
		}
	}
	return events
}

func byName(a, b running.Name) int {
	return cmp.Or(cmp.Compare(a.Tenant, b.Tenant), cmp.Compare(a.Sandbox, b.Sandbox))
}

// tails are in order of name.
type tails []*tail

func (all tails) of(name running.Name) *tail {
	if i, found := slices.BinarySearchFunc(all, name, func(t *tail, n running.Name) int { return byName(t.Name, n) }); found {
		return all[i]
	}
	return nil
}

// noteIfLate takes an event that is being saved, as it was given and as it has been placed.
func (j *Journal) noteIfLate(late *lateChanges, given, placed *event.Event) {
	if t := j.recalled.Tails.of(running.NameOf(given)); t != nil && correctable(given) && retime.Billed(placed) < t.Until {
		late.note(given, retime.Billed(placed), event.MaxTime)
		if given.Type == event.Wake && event.IsAssumed(given.Labels) {
			late.list = append(late.list, &lateChange{name: t.Name, at: retime.Billed(placed), savedAt: event.MaxTime, terms: trackerid.TermsOf(given), resumes: true})
		}
	}
}

// correct saves what those call for, and returns its commit, if any.
func (j *Journal) correct(late *lateChanges, now clock.Now) *Commit {
	var events []event.Event
	for _, c := range late.list {
		events = append(events, j.recalled.Tails.of(c.name).corrections(late, c, j.oldestCorrection(now))...)
	}
	if len(events) == 0 {
		return nil
	}
	return j.saveCorrections(events, now)
}

func (j *Journal) oldestCorrection(now clock.Now) event.Time {
	return j.Time(now).Add(time.Minute - j.opt.maxLate())
}

// saveCorrections returns their commit, or nil if they are refused. They have no ids, as a repeat changes no bill.
func (j *Journal) saveCorrections(events []event.Event, now clock.Now) *Commit {
	c, _ := j.AppendCall(&Call{SaveUngranted: true, ByJournal: true}, Slice(events), make([]dedupe.Saved, len(events)), now)
	return c
}

// noteLate takes an event that has never been seen to land.
func (r *Recall) noteLate(saved *wal.Record, e *event.Event) {
	at, savedAt := retime.Billed(e), saved.SavedAt
	if saved.Blind() {
		savedAt = event.MaxTime
	}
	if start := r.startAfter(at); correctable(e) && start <= savedAt && start != event.MaxTime {
		r.late.note(e, at, savedAt)
	}
}

// startAfter is the first time after t at which this journal is known to have started, or MaxTime.
func (r *Recall) startAfter(t event.Time) event.Time {
	if i := slices.IndexFunc(r.starts, func(start event.Time) bool { return start > t }); i >= 0 {
		return r.starts[i]
	}
	return event.MaxTime
}

// beginTails takes the list at the start of the reading.
func (r *Recall) beginTails(list *Running) {
	for _, o := range list.Earlier {
		r.starts = append(r.starts, o.Up)
	}
	if list.Down != event.Unset {
		r.starts = append(r.starts, list.Up)
	}
	r.starts = append(r.starts, r.began.Add(r.j.guard.OpenedAt()-r.boot))
	r.tails = map[running.Name]*tail{}
	for _, t := range r.j.recalled.Tails {
		own := *t // the reading may be abandoned
		own.Strides, own.grown, own.bounded = slices.Clone(t.Strides), false, false
		r.tails[t.Name] = &own
	}
}

// noteTail takes an event that another journal has landed.
func (r *Recall) noteTail(epoch event.Epoch, e *event.Event, key uint64) {
	if !correctable(e) {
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

// CorrectLate saves what the changes that this journal already has call for. It comes after the last Take, and before Done.
// No commit job may be under way.
func (r *Recall) CorrectLate(now clock.Now) {
	if r.landed.Earlier || r.j.opt.Host == "" {
		return
	}
	oldest := r.j.oldestCorrection(now)
	var events []event.Event
	for i, c := range r.late.list {
		// A time from a slow clock that only the other journal saw is not as late as it looks.
		if t := r.tails[c.name]; t != nil && t.grown && r.j.spells.ForeignShift(c.at, false, r.began) == 0 {
			events = append(events, t.corrections(&r.late, c, oldest)...)
		}
		if len(events) >= correctionsPerSync || i == len(r.late.list)-1 {
			r.j.saveCorrections(events, now)
			r.j.Flush()
			events = nil
		}
	}
	kept := slices.DeleteFunc(slices.Collect(maps.Values(r.tails)), func(t *tail) bool { return len(t.Strides) == 0 || t.Last < oldest })
	slices.SortFunc(kept, func(a, b *tail) int { return cmp.Or(cmp.Compare(b.Last, a.Last), byName(a.Name, b.Name)) })
	kept = kept[:min(len(kept), maxTails)]
	slices.SortFunc(kept, func(a, b *tail) int { return byName(a.Name, b.Name) })
	r.j.recalled.Tails = kept
}
