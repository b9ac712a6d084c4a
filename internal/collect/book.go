package collect

import (
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/host"
)

// Unsized is the size of a sandbox that has no other, since a tracker takes no sandbox without one.
const Unsized = "unsized"

// Moment is a time, with the machine's uptime if the collector read the clock itself.
type Moment struct {
	At     time.Time    `json:"at"`
	Uptime event.Uptime `json:"uptime"`
}

// Terms are what a running sandbox is billed by.
type Terms struct {
	host.Size
	Sizes      map[string]int64  `json:"sizes,omitempty"`
	Dimensions map[string]string `json:"dimensions,omitempty"`
}

// sameSize compares all but the dimensions.
func (t Terms) sameSize(u Terms) bool { return t.Size == u.Size && maps.Equal(t.Sizes, u.Sizes) }

// Sandbox is what a Book has on one pod or cgroup. A source changes it through the Book's methods.
type Sandbox struct {
	Name    host.Name `json:"name,omitzero"` // is fixed by the first change
	Running bool      `json:"running,omitzero"`
	Terms   Terms     `json:"terms,omitzero"`
	Taken   time.Time `json:"taken,omitzero"`   // when its last run began
	Changed time.Time `json:"changed,omitzero"` // the time of its last take or resize

	// History is what the next tracker needs. The agent has saved the first Confirmed of these changes.
	History   []host.Change `json:"history,omitempty"`
	Confirmed int           `json:"confirmed,omitzero"`
	Gone      bool          `json:"gone,omitzero"` // the source no longer shows it, so it stays only until all is confirmed

	Counter int64 `json:"counter,omitzero"` // the last reading of its cumulative counter
	Metered int64 `json:"metered,omitzero"` // how much of that has been put in changes

	// A source may set these fields itself.
	Path   string `json:"path,omitzero"`  // where the source shows it
	Floor  Moment `json:"floor,omitzero"` // its time before this may have been billed under another name
	Unsure bool   `json:"-"`              // it may have stopped, so it is not renewed

	due     bool // it ran when the source last vouched, and has not changed since
	skipped bool
	// idSince is set until this process has counted it. Since then, a later copy of the book may have made a meter from Metered.
	idSince time.Time
}

// Book has every sandbox that a source shows. It is saved before the agent hears of any change in it.
type Book struct {
	Format    int                 `json:"format"`
	Tracker   string              `json:"tracker"`
	BootID    string              `json:"boot_id"`
	Booted    time.Time           `json:"booted,omitzero"`  // when this boot began, if the book is from an earlier one
	Cursor    string              `json:"cursor,omitzero"`  // the source's place; empty until it has been read once
	Vouched   Moment              `json:"vouched,omitzero"` // when the running sandboxes were last seen
	Sandboxes map[string]*Sandbox `json:"sandboxes"`        // by a key of the source's

	// These keep a backup from counting anything again. See inherited.go.
	Tokens    []string  `json:"tokens,omitempty"` // of its last tracker that is known to have started, and of any later ones
	Saved     time.Time `json:"saved,omitzero"`
	Closed    bool      `json:"closed,omitzero"`    // its process ended with this save
	Inherited time.Time `json:"inherited,omitzero"` // an earlier process's last save, until the agent has what followed

	idSince  time.Time // for the sandboxes that the source finds before it first vouches
	log      *slog.Logger
	metrics  *metrics
	dirty    bool // the file is out of date
	lostRuns bool // the tracker takes a sandbox to be running that has ended at an unknown time
	current  bool // the source has vouched since the start
	unsent   bool // the agent has yet to hear of the last time
}

// Sandbox returns the entry for a key, which it makes if need be.
func (b *Book) Sandbox(key string) *Sandbox {
	if b.Sandboxes[key] == nil {
		b.Sandboxes[key] = &Sandbox{idSince: b.idSince}
	}
	return b.Sandboxes[key]
}

// SetCursor saves the source's place together with the changes up to there.
func (b *Book) SetCursor(cursor string) {
	b.dirty = b.dirty || cursor != b.Cursor
	b.Cursor = cursor
}

// Vouch says that the book is up to date, so that its running sandboxes can be renewed.
// That is saved like a change, so that the next process needs only recent ids.
func (b *Book) Vouch(now Moment) {
	b.Vouched, b.current, b.unsent, b.dirty = now, true, true, true
	b.idSince = time.Time{}
	for _, s := range b.Sandboxes {
		s.due = s.Running && !s.Unsure
	}
}

// Take begins a run with a start or a wake. An error means that the sandbox cannot be billed.
func (b *Book) Take(s *Sandbox, name host.Name, step host.Step, at Moment, terms Terms) error {
	if err := b.size(s, name, step, at, terms); err != nil {
		return err
	}
	s.Running, s.Taken, s.Unsure = true, at.At, false
	return nil
}

// Resize gives a running sandbox new terms, if they differ from those that it has.
func (b *Book) Resize(s *Sandbox, at Moment, terms Terms) error {
	if s.Terms.sameSize(terms) && maps.Equal(s.Terms.Dimensions, terms.Dimensions) {
		s.skipped = false
		return nil
	}
	return b.size(s, s.Name, host.Resize, at, terms)
}

func (b *Book) size(s *Sandbox, name host.Name, step host.Step, at Moment, terms Terms) error {
	change := host.Change{Name: name, Step: step, Size: terms.Size, Sizes: whole(terms.Sizes), Dimensions: whole(terms.Dimensions)}
	if terms.sameSize(Terms{}) {
		change.Sizes[Unsized] = 1
	}
	// A pod has one start, but its status forgets the time. So after the loss of a book, the journal must refuse a later one.
	if at.Uptime.BootID == "" && step == host.Start {
		change.ID = "start"
	}
	// Several changes can share a time that is in whole seconds, so each later one takes the next microsecond.
	if at.Uptime.BootID == "" && !at.At.After(s.Changed) {
		at.At = s.Changed.Add(time.Microsecond)
	}
	if err := b.add(s, change, at); err != nil {
		return err
	}
	s.Terms, s.Changed, s.due, s.skipped = terms, at.At, false, false
	return nil
}

// whole returns a copy that is never nil, since a nil set in a change keeps the earlier set.
func whole[V any](set map[string]V) map[string]V {
	all := make(map[string]V, len(set))
	maps.Copy(all, set)
	return all
}

// End ends a run at a known time.
func (b *Book) End(s *Sandbox, at Moment) {
	if at.Uptime.BootID == "" && at.At.Before(s.Changed) {
		at.At = s.Changed
	}
	_ = b.add(s, host.Change{Name: s.Name, Step: host.End}, at) // the take has passed the same checks
	s.Running, s.due = false, false
}

// Lose ends a run at an unknown time. The sandbox is charged up to its last renew.
func (b *Book) Lose(s *Sandbox) {
	b.log.Warn("a sandbox has ended unseen, so it is charged up to when it was last seen", "tenant", s.Name.Tenant, "sandbox", s.Name.Sandbox)
	b.metrics.undatedEnds.Inc()
	// A tracker takes a run that its history leaves open to have lasted until any reboot, so such a run needs a date.
	for _, change := range slices.Backward(s.History[s.Confirmed:]) {
		if !change.Step.Sizes() {
			continue
		}
		seen := Moment{change.At, change.Uptime}
		if b.Vouched.At.After(seen.At) {
			seen = b.Vouched
		}
		b.End(s, seen)
		return
	}
	s.Running, s.due = false, false
	b.lostRuns, b.dirty = true, true
	s.trim()
}

// Count takes a reading of a sandbox's cumulative counter, and reports the growth as a meter. While an earlier meter waits
// for the agent, only a process's first reading and a counter's last are reported, so an outage does not make the history grow.
func (b *Book) Count(s *Sandbox, name host.Name, meter string, reading int64, now Moment, dimensions map[string]string) error {
	if reading > s.Counter {
		s.Counter, b.dirty = reading, true
	}
	waits := slices.ContainsFunc(s.History[s.Confirmed:], func(c host.Change) bool { return c.Step == host.Meter })
	if s.Counter > s.Metered && (!waits || !s.Running || !s.idSince.IsZero()) {
		change := host.Change{
			Name: name, Step: host.Meter, ID: fmt.Sprint(meter, "-from-", s.Metered), IDSince: s.idSince,
			Meters: map[string]int64{meter: s.Counter - s.Metered}, Dimensions: whole(dimensions),
		}
		if change.IDSince.After(now.At) { // the clock has been set back
			change.IDSince = now.At
		}
		if err := b.add(s, change, now); err != nil {
			return err
		}
		s.Metered = s.Counter
	}
	s.idSince = time.Time{}
	return nil
}

// CountFrom makes a counter's present reading free.
func (b *Book) CountFrom(s *Sandbox, reading int64) {
	s.Counter, s.Metered, b.dirty = reading, reading, true
}

// MissLastReading counts a sandbox whose counter went before its last part could be read.
func (b *Book) MissLastReading() { b.metrics.unreadEnds.Inc() }

// Skip counts and names something that cannot be billed as it runs.
func (b *Book) Skip(s *Sandbox, what string, cause error) {
	if !s.skipped {
		s.skipped = true
		b.metrics.skipped.Inc()
		b.log.Warn("this is not billed", "name", what, "cause", cause)
	}
}

// LeaveOut counts and names a sandbox that has some usage which a lost or later book may have billed.
func (b *Book) LeaveOut(what string, details ...any) {
	b.dirty = true
	b.metrics.refused.Inc()
	b.log.With("name", what).Warn("some usage is left out, since it may have been billed already", details...)
}

// Unskip says that the cause of a Skip has passed.
func (b *Book) Unskip(s *Sandbox) { s.skipped = false }

// Forget is for a sandbox that has stopped, and that the source will never show again.
func (b *Book) Forget(key string) {
	s := b.Sandbox(key)
	s.Gone, s.skipped, b.dirty = true, false, true
	if len(s.History) == 0 {
		delete(b.Sandboxes, key)
	}
}

func (b *Book) add(s *Sandbox, change host.Change, at Moment) error {
	change.At, change.Uptime = at.At, at.Uptime
	if change.ID == "" {
		change.ID = fmt.Sprint(change.Step, "-", at.At.UnixMicro())
	}
	if err := change.Check(); err != nil {
		return err
	}
	s.Name, s.History, b.dirty = change.Name, append(s.History, change), true
	return nil
}

// trim drops the confirmed changes that no tracker needs: all but the take and the last resize of a run that goes on.
func (s *Sandbox) trim() {
	unconfirmed := s.History[s.Confirmed:]
	var kept []host.Change
	for _, change := range s.History[:s.Confirmed] {
		switch {
		case change.Step.Takes():
			kept = append(kept[:0], change)
		case change.Step == host.Resize:
			kept = append(kept[:min(len(kept), 1)], change)
		case change.Step.Stops():
			kept = nil
		}
	}
	if !s.Running && !slices.ContainsFunc(unconfirmed, func(c host.Change) bool { return c.Step != host.Meter }) {
		kept = nil // its end has no date
	}
	s.History, s.Confirmed = append(kept, unconfirmed...), len(kept)
}
