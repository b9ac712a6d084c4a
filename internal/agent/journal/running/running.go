// Package running works out from a host's events which sandboxes are running on it.
package running

import (
	"cmp"
	"hash/maphash"
	"slices"
	"strings"
	"time"
	"unique"

	"github.com/larchpoint/plimsoll/event"
)

const (
	// A renew this soon after a stop raced it. A later one may have too, so as in billing, it starts
	// nothing until another follows by more than this.
	raceWindow = time.Second
	// An event that was not moved can be appended this long after a later one: the longest hold.
	// A greater step back is the clock's.
	reorderWindow = 5 * time.Minute
	// A daemon can be down for this long between a late stop and the take after it, and still repair the renews that overtook both.
	overtakingKept = 24 * time.Hour
)

// Name identifies a sandbox.
type Name struct {
	Tenant  string `json:"tenant"`
	Sandbox string `json:"sandbox"`
}

var tenantSeed, sandboxSeed = maphash.MakeSeed(), maphash.MakeSeed()

// key stands for a name. Comparing the names themselves would double the cache misses of a lookup,
// and the chance that a name meets another in a full table is one in 10^14.
func (n Name) key() uint64 {
	return maphash.String(tenantSeed, n.Tenant) ^ maphash.String(sandboxSeed, n.Sandbox)
}

// Sandbox is what a host's events last said of one.
type Sandbox struct {
	Name
	LastEvent string     `json:"last_event"` // its type
	Time      event.Time `json:"time"`       // its true time
	// The size and lease that were last given, or zero. For a tracker's sandbox, the size is that of its last take or resize.
	VCPUMilli int64 `json:"vcpu_milli,omitzero"`
	MemoryMiB int64 `json:"memory_mib,omitzero"`
	LeaseMS   int64 `json:"lease_ms,omitzero"`
	// ZeroLease says that a lease of 0 was given, which covers no time. Without it, a LeaseMS of 0 means that none was given.
	ZeroLease bool `json:"zero_lease,omitzero"`
	// The further sizes and the dimensions, which follow the same events as the size.
	Sizes      Sizes      `json:"sizes,omitzero"`
	Dimensions Dimensions `json:"dimensions,omitzero"`
	// Tracked says that a tracker began the sandbox's present run, or has renewed it.
	Tracked bool `json:"tracked,omitzero"`
	// Tracker is the name of that tracker.
	Tracker string `json:"tracker,omitzero"`
	// LastChange is the true time of its last tracked take or resize, or Unset. Only the journal's list gives it.
	LastChange event.Time `json:"-"`
	// Began stands for the tracked take that began the run, or for a stop if only renews have followed that. Only the journal's list gives it.
	Began ChangeSum `json:"-"`
	// Breaks is how many of the list's last breaks came after Time. Only the journal's list gives it.
	Breaks int `json:"breaks,omitzero"`
	// Ended is set if the machine has rebooted since, to the last time at which it was known to be up.
	Ended event.Time `json:"ended,omitzero"`
	// EndedIn names the spell by whose clock Ended was read, until that clock's error is known.
	EndedIn event.Time `json:"ended_in,omitzero"`
}

// Moment is a time, and the spell by whose unchecked clock it was read, if any.
type Moment struct {
	Time  event.Time `json:"time"`
	Spell event.Time `json:"spell,omitzero"`
}

// Covered reports whether the sandbox is still being billed: it has no lease, or one that has not run out.
func (s *Sandbox) Covered(now event.Time) bool {
	return s.LeaseMS <= 0 && !s.ZeroLease || s.LeaseMS > 0 && now.Sub(s.Time).Milliseconds() < s.LeaseMS
}

// coveredAt is Covered, by the longest lease that the entry can have.
func (e *entry) coveredAt(now event.Time) bool {
	leaseMS := e.longestLease()
	return e.live && !e.zeroLease && (leaseMS == 0 || now.Sub(e.Time).Milliseconds() < leaseMS)
}

// Covers reports whether a sandbox may still be being billed.
func (t *Table) Covers(name Name, now event.Time) bool {
	e := t.find(name)
	return e != nil && e.coveredAt(now)
}

// Leased yields the running sandboxes in no order, each with the longest lease that it can have.
func (t *Table) Leased(yield func(Sandbox) bool) {
	for e := range t.all {
		if !e.live || e.unclaimed {
			continue
		}
		s := e.sandbox()
		if s.LeaseMS = cmp.Or(e.leaseAtMost, e.LeaseMS); !yield(s) {
			return
		}
	}
}

// Stops reports whether an event of that type ends a sandbox's time on its host.
func Stops(t event.Type) bool { return t == event.Hibernate || t == event.Reap }

// Table is the running sandboxes, and for a while the stopped ones. The zero value is empty.
type Table struct {
	// Lacking says that the table may lack any sandbox, since its file or some events were lost.
	Lacking bool
	// Lost is those that it is known to lack.
	Lost Census
	// Crowded says that it has forgotten lapsed sandboxes to make room.
	Crowded bool
	// LastResumed is no earlier than the At of any Resumption.
	LastResumed event.Time

	entries  []entry
	numbers  map[uint64]int32 // by key: an entry's index, plus one
	nameless []namelessSet
	down     Moment // the last reboot's
	packed   []byte // scratch for giveTerms

	noneLapsed      event.Time // when MakeRoom last found nothing to forget
	forgottenUntold []Untold

	// Counts of the entries. held and stopped are by weight, and together count all.
	held, stopped  int
	running, ended int
	exited         int // they have an Exit
	named          int // they are running under a tracker that has a name
}

// Source says how some events stand to the last reboot.
type Source struct {
	Spell event.Time // by whose unchecked clock they are dated, if any
	Name  event.Time // of their records, which also says how they stand to that clock
	Boot  event.Time // when the machine came up by that clock, if it is one of the present boot
	Until event.Time // those up to this time happened before the reboot
	// Shown says that a slow clock of the present boot gave their times, even if those are from just before it.
	Shown bool
	// Slow says that the spell's clock began behind the times before it, so an event's reported time says when it happened.
	Slow bool
	// Elsewhere says that no clock of the host has shown their times.
	Elsewhere bool
	// Unclaimed says that another journal saved them, perhaps on another machine.
	Unclaimed bool
}

// late reports whether an event with that time is from before an entry's last one, though it was saved under a Slow clock.
// That clock cannot have given it, so it compares with a checked time.
func (s *Source) late(e *entry, given event.Time) bool {
	return s.Slow && given < e.Time && e.spell == event.Unset && (s.Elsewhere || given <= s.Until && s.Until != event.MaxTime)
}

// entry is a Sandbox with few pointers. A full table is otherwise most of what the collector has
// to mark in an agent, and it runs often there.
type entry struct {
	names              string // the tenant, then the sandbox
	tenantBytes        int32
	last               event.Type // zero before the first event
	live, twice        bool
	thisBoot           bool // see Turn
	slow               bool // Time is by a Slow clock, and says nothing of other clocks' times
	runThisBoot        bool // see Run
	tracked, zeroLease bool
	unclaimed          bool // see IsUnclaimed
	fate               Fate // see Exit
	told               Told
	turnSum            ChangeSum  // of the last tracked take or stop
	more               *sets      // nil if it has none
	changed            event.Time // of the last tracked take, resize or stop
	turned             event.Time // see Turn
	began              event.Time // see Run
	spell              event.Time // by whose clock Time was read, if that is known
	boot               event.Time // see Source
	stray              event.Time // see Turn
	leaseEnds          event.Time // see Exit
	slept              event.Time // see Slept
	overtaking         Renewal    // see Overtaken
	raised             Raised
	resumed            Resumption
	tracker            unique.Handle[string] // its name, or zero

	Time, Ended, EndedIn          event.Time
	VCPUMilli, MemoryMiB, LeaseMS int64
	// leaseAtMost stands in for a lease or a renew that a list has lost, until an event makes that good.
	leaseAtMost int64
}

func (e *entry) name() Name { return Name{e.names[:e.tenantBytes], e.names[e.tenantBytes:]} }

func (e *entry) sandbox() Sandbox {
	return Sandbox{
		Name: e.name(), LastEvent: e.last.String(), Time: e.Time, Ended: e.Ended, EndedIn: e.EndedIn,
		VCPUMilli: e.VCPUMilli, MemoryMiB: e.MemoryMiB, LeaseMS: e.LeaseMS, ZeroLease: e.zeroLease,
		Sizes: e.sets().sizes, Dimensions: e.sets().dimensions, Tracked: e.tracked, Tracker: e.trackerName(),
	}
}

// all yields the entries, which must not be added to or removed meanwhile.
func (t *Table) all(yield func(*entry) bool) {
	for i := 0; i < len(t.entries) && yield(&t.entries[i]); i++ {
	}
}

// find returns nil if the table lacks the name. The result lasts until an entry is added or removed.
func (t *Table) find(name Name) *entry {
	if number := t.numbers[name.key()]; number != 0 {
		return &t.entries[number-1]
	}
	return nil
}

// Len is the number of running sandboxes.
func (t *Table) Len() int { return t.running }

// AnyEnded is false if every sandbox has had an event since a reboot ended it.
func (t *Table) AnyEnded() bool { return t.ended > 0 || len(t.nameless) > 0 }

// Ended returns when a reboot ended a sandbox that has had no event since, or the zero value.
func (t *Table) Ended(name Name) Moment {
	if e := t.find(name); e != nil {
		return Moment{e.Ended, e.EndedIn}
	}
	set, _ := t.findNameless(name)
	return set.ended
}

// HasLater reports whether a sandbox has had an event after that time.
func (t *Table) HasLater(name Name, at event.Time) bool {
	e := t.find(name)
	return e != nil && e.Time > at
}

// Turn is a sandbox's last change between running and stopped.
type Turn struct {
	At   event.Time
	Live bool
	// Twice says that there were two takes or two stops in a row, so one between them may yet come. At is the earlier.
	Twice bool
	// ThisBoot says that an event of this boot has shown the state, and that no take or stop of the row is from an earlier boot.
	// A take or stop that is dated back from this boot's slow clock counts as of this boot.
	// What follows is then of this boot too, though the times do not compare until its clock has been checked.
	ThisBoot bool
	// Stray is the first renew that no take accounts for, and that is not known to have raced a stop. It may have overtaken one.
	Stray event.Time
	Run   Run // unless it is Live
}

// Run is the turn that a stop followed, if that is known.
type Run struct {
	Began    event.Time `json:"began,omitzero"`
	ThisBoot bool       `json:"this_boot,omitzero"`
}

func (e *entry) turn() Turn {
	return Turn{e.turned, e.live, e.twice, e.thisBoot, e.stray, Run{e.began, e.runThisBoot}}
}

// setTurn leaves Live and Stray to the caller.
func (e *entry) setTurn(u Turn) {
	e.turned, e.twice, e.thisBoot, e.began, e.runThisBoot = u.At, u.Twice, u.ThisBoot, u.Run.Began, u.Run.ThisBoot
}

// Precedes reports whether an event of that type can be expected to follow it.
func (u Turn) Precedes(kind event.Type) bool { return u.Live == (Stops(kind) || kind == event.Renew) }

// Before returns the turn that an event of that type follows, or the zero value. After a stray renew, both the take that
// it overtook and the rest of that run may come. Otherwise a renew or reap that finds a stop follows the run
// which that ended. A hibernate may be a late one, of an earlier run.
func (u Turn) Before(kind event.Type) Turn {
	switch {
	case u.Precedes(kind) || u.Stray != event.Unset:
		return u
	case !u.Live && kind != event.Hibernate:
		return Turn{At: u.Run.Began, Live: true, ThisBoot: u.Run.ThisBoot}
	}
	return Turn{}
}

// Then returns the turn after a further event, which may be known to have happened in this boot.
func (u Turn) Then(kind event.Type, at event.Time, thisBoot bool) Turn {
	run := u.Run
	if u.Live && Stops(kind) {
		run = Run{u.At, u.ThisBoot}
	} else if Stops(kind) && at < run.Began { // it ends an earlier run, whose renews may be as late
		run = Run{}
	}
	if u.Live && u.Stray != event.Unset && kind != event.Renew { // the run began no later than its first renew
		u.At = u.Stray
	}
	switch {
	case kind == event.Renew:
		u.ThisBoot = u.ThisBoot || thisBoot && u.Live && !u.Twice
		if !u.Live && at > u.At.Add(raceWindow) {
			u.Stray = cmp.Or(u.Stray, at)
		}
		return u
	case u.Precedes(kind) && !u.Live:
		return Turn{At: at, Live: true, ThisBoot: thisBoot}
	case u.Precedes(kind):
		return Turn{At: at, ThisBoot: thisBoot, Run: run}
	case thisBoot && !u.ThisBoot: // it is the later, whatever its unchecked clock says
		return Turn{At: u.At, Live: u.Live, Twice: true, Run: run}
	}
	return Turn{At: min(u.At, at), Live: u.Live, Twice: true, ThisBoot: u.ThisBoot && thisBoot, Run: run}
}

// LastTurn returns the zero value for a sandbox that it does not know.
func (t *Table) LastTurn(name Name) Turn {
	if e := t.find(name); e != nil {
		return e.turn()
	}
	return Turn{}
}

// LastTime is the time of a sandbox's last event, or Unset.
func (t *Table) LastTime(name Name) event.Time {
	if e := t.find(name); e != nil {
		return e.Time
	}
	return event.Unset
}

// Latest is the time of a sandbox's last event, or of a renew that overtook that. It is Unset if the table lacks the name.
func (t *Table) Latest(name Name) event.Time {
	if e := t.find(name); e != nil {
		return max(e.Time, e.overtaking.Time)
	}
	return event.Unset
}

// LastChange is the time of a sandbox's last tracked take, resize or stop, or Unset.
func (t *Table) LastChange(name Name) event.Time {
	if e := t.find(name); e != nil {
		return e.changed
	}
	return event.Unset
}

// LastType is the type of a sandbox's last event, or zero.
func (t *Table) LastType(name Name) event.Type {
	if e := t.find(name); e != nil {
		return e.last
	}
	return 0
}

// LastRenew is the time of a running sandbox's last event if that is a renew, or else Unset.
func (t *Table) LastRenew(name Name) event.Time {
	if e := t.find(name); e != nil && e.live && e.last == event.Renew {
		return e.Time
	}
	return event.Unset
}

// SpellOf names the spell by whose clock a sandbox's time was read, or is Unset.
func (t *Table) SpellOf(name Name) event.Time {
	if e := t.find(name); e != nil {
		return e.spell
	}
	return event.Unset
}

// Renewal is a renew's time and lease.
type Renewal struct {
	Time    event.Time `json:"time"`
	LeaseMS int64      `json:"lease_ms"`
}

// Overtaken is a sandbox's last renew, which is later than a stop that was saved after it, and than all since.
type Overtaken struct {
	Name
	Since event.Time `json:"since"` // that stop, or the latest of those
	Renewal
	// BeforeBoot says that its times are by the clock of an earlier boot, and the present one is unchecked.
	BeforeBoot bool `json:"before_boot,omitzero"`
}

// Overtaken returns the sandboxes that have such a renew, by name.
func (t *Table) Overtaken() (list []Overtaken) {
	for e := range t.all {
		if e.overtaking != (Renewal{}) {
			list = append(list, Overtaken{Name: e.name(), Since: e.Time, Renewal: e.overtaking})
		}
	}
	slices.SortFunc(list, func(a, b Overtaken) int { return a.Compare(b.Name) })
	return list
}

// Down returns when the machine was last known to be up before it last rebooted, or the zero value.
func (t *Table) Down() Moment { return t.down }

// Redate replaces each end that was read from an unchecked clock, and forgets the clocks that have been checked.
func (t *Table) Redate(correct func(Moment) Moment) {
	t.down = correct(t.down)
	t.redateNameless(func(ended Moment) Moment {
		if ended.Spell == event.Unset {
			return ended
		}
		return correct(ended)
	})
	for e := range t.all {
		if e.spell != event.Unset && correct(Moment{e.Time, e.spell}).Spell == event.Unset {
			e.spell, e.boot = event.Unset, event.Unset
		}
		if e.resumed.Spell != event.Unset {
			at := correct(Moment{e.resumed.At, e.resumed.Spell})
			e.resumed.At, e.resumed.Spell, t.LastResumed = at.Time, at.Spell, max(t.LastResumed, at.Time)
		}
		if e.EndedIn != event.Unset {
			ended := correct(Moment{e.Ended, e.EndedIn})
			e.Ended, e.EndedIn = ended.Time, ended.Spell
		}
	}
}

// LastEnd is the latest end that was read by a spell's clock, or Unset. One that was raised to its
// sandbox's last event may have a caller's time, and does not count.
func (t *Table) LastEnd(spell event.Time) (last event.Time) {
	for e := range t.all {
		if e.EndedIn == spell && e.Ended != e.Time {
			last = max(last, e.Ended)
		}
	}
	return last
}

// List returns the running sandboxes by name.
func (t *Table) List() []Sandbox {
	list := make([]Sandbox, 0, t.running)
	for e := range t.all {
		if e.live && !e.unclaimed {
			list = append(list, e.sandbox())
		}
	}
	slices.SortFunc(list, func(a, b Sandbox) int { return a.Compare(b.Name) })
	return list
}

// Compare orders names by tenant, then sandbox.
func (n Name) Compare(m Name) int {
	return cmp.Or(strings.Compare(n.Tenant, m.Tenant), strings.Compare(n.Sandbox, m.Sandbox))
}

func (t *Table) count(e *entry, sign int) {
	if e.held() {
		t.held += sign * e.weight()
	} else {
		t.stopped += sign * e.weight()
	}
	if e.live && e.tracker != noTracker {
		t.named += sign
	}
	if e.live {
		t.running += sign
	}
	if e.Ended != event.Unset {
		t.ended += sign
	}
	if e.fate != 0 {
		t.exited += sign
	}
}

// number returns that of a name's entry, which it adds if need be.
func (t *Table) number(name Name) int32 {
	key := name.key()
	if number := t.numbers[key]; number != 0 {
		return number
	}
	if t.numbers == nil {
		t.numbers = map[uint64]int32{}
	}
	// Joining the names copies them, as they may be slices of a whole request.
	e := entry{names: name.Tenant + name.Sandbox, tenantBytes: int32(len(name.Tenant))}
	t.takeNameless(&e)
	t.entries = append(t.entries, e)
	t.numbers[key] = int32(len(t.entries))
	t.count(&e, 1)
	return int32(len(t.entries))
}

// Note takes saved events, in the journal's order, and lists nothing for usage and notes.
// It returns the latest true time of any but a renew of a sandbox that was not running.
func (t *Table) Note(c *event.Columns, from Source) (latest event.Time) {
	byShape := t.lookUp(c.Shapes)
	moves := c.Moves
	for i, ref := range c.Refs {
		at, placed, given, moved := c.Times[i], c.Times[i], c.Times[i], false
		if len(moves) > 0 && moves[0].Index == i {
			if !moves[0].ClockFault && moves[0].Reported < at {
				at, placed, moved = moves[0].Reported, moves[0].Reported, true
			} else if from.Slow {
				at = min(at, moves[0].Reported)
			}
			given, moves = moves[0].Reported, moves[1:]
		}
		if !c.Types[i].IsLifecycle() {
			if note := &c.Shapes[ref]; note.Down != event.Unset && note.Note == event.Sign {
				t.noteSlept(Name{note.Tenant, note.Sandbox}, max(placed, note.Down+1))
			} else if note.Down != event.Unset {
				t.noteTold(Name{note.Tenant, note.Sandbox}, note.Down)
			}
			continue
		}
		shape := &c.Shapes[ref]
		if (event.IsForced(c.Types[i], shape.Labels) || event.IsOfResume(c.Types[i], shape.Labels)) && t.IsTracked(Name{shape.Tenant, shape.Sandbox}) {
			continue // the next tracker must ask whether the sandbox has run on
		}
		if byShape[ref] == 0 {
			known := len(t.entries)
			if byShape[ref] = t.number(Name{shape.Tenant, shape.Sandbox}); t.Lost.Count > 0 && len(t.entries) > known {
				t.noteFirst(&t.entries[known], c.Types[i])
			}
		}
		e := &t.entries[byShape[ref]-1]
		if e.live || c.Types[i] != event.Renew {
			latest = max(latest, placed)
		}
		if from.late(e, given) {
			t.apply(e, c.Types[i], given, true, Source{Until: from.Until, Shown: from.Shown}, shape)
		} else {
			t.apply(e, c.Types[i], at, moved, from, shape)
		}
		if t.hasTooManyStopped() {
			t.forgetStopped()
			clear(byShape)
		}
	}
	return latest
}

// lookUp finds the numbers of the entries that exist. Doing so in tight loops lets their cache misses overlap.
func (t *Table) lookUp(shapes []event.Shape) []int32 {
	found := make([]int32, len(shapes))
	var keys [256]uint64
	for start := 0; start < len(shapes); start += len(keys) {
		group := shapes[start:min(start+len(keys), len(shapes))]
		for i := range group {
			keys[i] = Name{group[i].Tenant, group[i].Sandbox}.key()
		}
		for i := range group {
			found[start+i] = t.numbers[keys[i]]
		}
	}
	return found
}

func (t *Table) apply(e *entry, kind event.Type, at event.Time, moved bool, from Source, shape *event.Shape) {
	e.convert(from)
	e.unclaimed = from.Unclaimed
	if shape.Down != event.Unset {
		e.resumed, t.LastResumed = Resumption{shape.Down, at, from.Spell}, max(t.LastResumed, at)
	}
	old := at <= from.Until
	thisBoot := !old && from.Spell != event.Unset && !from.Elsewhere || from.Shown && kind != event.Renew
	reordered := at < e.Time && (e.slow || !from.Slow) && (moved || old || e.Ended == event.Unset && at >= e.Time.Add(-reorderWindow))
	// A tracker sends no renew after a stop that it knows, so one that follows a stop is a wake.
	// Nor can a renew have raced a forced reap that it overrules.
	exit := e.exitAfter(kind, at, old, shape)
	stray := kind == event.Renew && !e.live && !shape.Tracked && exit.Fate == e.fate
	raced := stray && e.Time <= at && at <= e.Time.Add(raceWindow)
	// A tracker's change from before the last one alters nothing, however old it is.
	superseded := shape.Change != "" && at < min(e.changed, e.Time) && (reordered || from.Spell == event.Unset && e.spell == event.Unset)
	if shape.Change != "" && kind != event.Renew && !superseded {
		e.turnSum = sumOf(shape.Change)
	} else if kind != event.Renew && !shape.Tracked {
		e.turnSum = 0
	}
	// A stop that was held or retried ends the renews that overtook it.
	overtaken := Stops(kind) && e.last == event.Renew && !superseded
	// Renews or an assumed reap have overtaken a take or resize. A later tracker may renew the sandbox in spite of that reap.
	if shape.Change != "" && !superseded && reordered && (e.live || e.tracked) && !Stops(kind) {
		t.count(e, -1)
		e.changed = at
		e.setOwner(Owner{true, shape.Tracker})
		t.count(e, 1)
		e.beforeChange(kind, shape)
		t.giveTerms(e, shape)
	}
	// A renew that is said again with no lease is being taken back for a stop. It starts nothing, and the list keeps its interval.
	void := kind == event.Renew && (e.last == kind && at == e.Time || !e.live && at <= e.overtaking.Time) && slices.Contains(shape.Sizes, event.Value{Name: event.LeaseMS})
	if reordered && !overtaken || superseded || raced || void {
		if u := e.turn(); !u.Precedes(kind) && kind != event.Renew { // one that it pairs with may follow
			if e.setTurn(u.Then(kind, at, thisBoot)); e.live {
				e.stray = event.Unset
			}
		} else if !e.live && kind != event.Renew { // a late take
			if e.began == event.Unset && e.turned == event.Unset { // the first that the table has had
				e.began, e.runThisBoot = at, thisBoot
			}
			e.began, e.runThisBoot = min(e.began, at), e.runThisBoot && thisBoot
		}
		return
	}
	if stray {
		e.stray = cmp.Or(e.stray, at)
		if e.last.Valid() && at.Sub(e.stray).Abs() <= raceWindow {
			t.giveTerms(e, shape)
			return
		}
	}
	if reordered && e.Time > e.overtaking.Time {
		e.overtaking = Renewal{e.Time, e.LeaseMS}
	} else if at >= e.overtaking.Time || at < e.Time && !reordered {
		e.overtaking = Renewal{}
	}
	e.spell, e.boot, e.slow = from.Spell, from.Boot, from.Slow
	t.count(e, -1)
	e.fate, e.leaseEnds = exit.Fate, exit.LeaseEnds
	if kind != event.Renew || e.LeaseMS > 0 {
		e.leaseAtMost = 0
	}
	if kind == event.Claim && (!e.live || e.Ended != event.Unset && !old) {
		t.clearTerms(e)
	}
	turn := e.turn()
	turn.Live = turn.Live || kind == event.Renew
	if e.setTurn(turn.Then(kind, at, thisBoot)); kind != event.Renew {
		e.stray = event.Unset
	}
	e.last, e.Time, e.live = kind, at, !Stops(kind)
	var ended End
	if e.live && old {
		ended = cmp.Or(e.end(), End{Moment: t.down}).Including(at, from)
	} else if !e.live && e.fate == Rebooted {
		ended.Moment = Moment{at, from.Spell}
	}
	e.setEnd(ended)
	if e.live {
		e.beforeChange(kind, shape)
		t.giveTerms(e, shape)
	}
	if shape.Change != "" {
		e.changed = at
	} else if kind != event.Renew && !shape.Tracked {
		e.changed = event.Unset
	}
	if shape.Tracked || kind != event.Renew {
		e.setOwner(Owner{shape.Tracked, shape.Tracker})
	}
	t.count(e, 1)
}

// convert puts the entry's times on another unchecked clock of the same boot, so that they compare with that one's.
func (e *entry) convert(to Source) {
	if e.boot == event.Unset || to.Boot == event.Unset || e.boot == to.Boot {
		return
	}
	for _, t := range []*event.Time{&e.Time, &e.changed, &e.turned, &e.began, &e.stray, &e.overtaking.Time} {
		if *t != event.Unset {
			*t = max(*t+to.Boot-e.boot, 1)
		}
	}
	e.spell, e.boot, e.slow = to.Spell, to.Boot, to.Slow
}

// Correct takes a table of the latest events, noted again at their true times. It replaces each entry
// that is older than those, or whose time was read from a wrong clock.
func (t *Table) Correct(right *Table, wrong func(event.Time) bool) {
	for r := range right.all {
		e := t.find(r.name())
		if e != nil && (r.overtaking != Renewal{} || wrong(e.overtaking.Time)) {
			e.overtaking = r.overtaking
		}
		if e == nil {
			continue
		}
		if e.raised != (Raised{}) && r.live {
			e.setEnd(End{Moment: Moment{Time: max(e.raised.Sound, r.Time)}})
		}
		stands := r.Time <= e.Time && !wrong(e.Time)
		if !stands || r.Time == e.Time && r.live == e.live {
			e.setTurn(e.turn().corrected(r, wrong))
			if !r.onlyRenewed() || e.stray != event.Unset && wrong(e.stray) {
				e.stray = r.stray
			}
		}
		if r.changed != event.Unset && (!stands || wrong(e.changed)) {
			e.changed, e.turnSum = r.changed, cmp.Or(r.turnSum, e.turnSum)
		}
		if stands {
			continue
		}
		t.count(e, -1)
		e.last, e.Time, e.live = r.last, r.Time, r.live
		t.correctTerms(e, r)
		if !e.live {
			e.setEnd(End{})
		} else if e.Ended != event.Unset && e.EndedIn == event.Unset && e.Ended < e.Time {
			e.Ended, e.told = e.Time, 0
		}
		t.count(e, 1)
	}
}

func (e *entry) onlyRenewed() bool { return e.live && e.turned == event.Unset && !e.twice }

// corrected returns the turn by an entry of only the latest events, which does not know what state they found.
func (u Turn) corrected(r *entry, wrong func(event.Time) bool) Turn {
	sameRow := u.Live == r.live && u.Twice
	switch {
	case r.onlyRenewed():
		return u
	case sameRow && !wrong(u.At) && (r.turned == event.Unset || u.At < r.turned): // it began before them
		return u
	case !r.live && r.turned == event.Unset: // they are all stops
		if wrong(u.Run.Began) {
			u.Run = Run{}
		}
		return Turn{At: r.Time, Twice: sameRow, Run: u.Run}
	}
	return r.turn()
}

// Reboot ends every running sandbox at the given time, or at its last event if that is later. In a
// spell, an event that is more than skew later has its time from the floor or from another clock.
func (t *Table) Reboot(lastAlive Moment, skew time.Duration) {
	t.down = lastAlive
	t.rebootExits()
	t.redateNameless(func(ended Moment) Moment { return cmp.Or(ended, lastAlive) })
	for e := range t.all {
		e.resumed = Resumption{}
		if e.boot, e.thisBoot, e.runThisBoot = event.Unset, false, false; !e.live || e.Ended != event.Unset {
			continue
		}
		e.Ended, e.EndedIn = lastAlive.Time, lastAlive.Spell
		if lastAlive.Spell == event.Unset || e.Time <= lastAlive.Time.Add(skew) {
			e.Ended = max(e.Ended, e.Time)
		}
		t.ended++
	}
}
