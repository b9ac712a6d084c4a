package running

import (
	"iter"

	"github.com/larchpoint/plimsoll/event"
)

// Stored is a Sandbox with what else the table needs to place its next event. Release 0.2 kept only the Sandbox.
type Stored struct {
	Sandbox
	Raised
	Turned event.Time `json:"turned,omitzero"`
	Twice  bool       `json:"twice,omitzero"`
	Slow   bool       `json:"slow,omitzero"`
	Stray  event.Time `json:"stray,omitzero"`
	Spell  event.Time `json:"spell,omitzero"`
	Boot   int64      `json:"boot,omitzero,string"`

	Overtaking Renewal `json:"overtaking,omitzero"`
	ThisBoot   bool    `json:"this_boot,omitzero"`
	Run        Run     `json:"run,omitzero"`

	LeaseAtMost int64      `json:"lease_at_most,omitzero"`
	Changed     event.Time `json:"changed,omitzero"`
	TurnSum     ChangeSum  `json:"turn_sum,omitzero"`
	Unclaimed   bool       `json:"unclaimed,omitzero"`
	Exit        Exit       `json:"exit,omitzero"`
	Resumed     Resumption `json:"resumed,omitzero"`
	Told        Told       `json:"told,omitzero"`
	Slept       event.Time `json:"slept,omitzero"`
}

// Entries is the number of sandboxes that Store returns.
func (t *Table) Entries() int { return len(t.entries) }

// Store yields the running sandboxes, or else those that have lately stopped.
func (t *Table) Store(live bool) iter.Seq[*Stored] {
	return func(yield func(*Stored) bool) {
		var s Stored
		for e := range t.all {
			if e.live != live || !e.last.Valid() {
				continue
			}
			s = Stored{
				Sandbox: e.sandbox(), Raised: e.raised, Turned: e.turned, Twice: e.twice, Slow: e.slow, Stray: e.stray, Spell: e.spell, Boot: int64(e.boot),
				Overtaking: e.overtaking, ThisBoot: e.thisBoot, Run: e.turn().Run,
				LeaseAtMost: e.leaseAtMost, Changed: e.changed, TurnSum: e.turnSum, Unclaimed: e.unclaimed, Exit: e.exit(), Resumed: e.resumed, Told: e.told, Slept: e.slept,
			}
			if !yield(&s) {
				return
			}
		}
	}
}

// Restore fills an empty table with what Store and Down returned. With no down, the latest end stands in.
func (t *Table) Restore(list []Stored, down Moment) {
	t.down, t.entries = down, make([]entry, 0, len(list))
	for _, s := range list {
		if down == (Moment{}) && s.Ended > t.down.Time {
			t.down = Moment{s.Ended, s.EndedIn}
		}
		number := t.number(s.Name)
		t.restoreEntry(&t.entries[number-1], &s)
	}
}

func (t *Table) restoreEntry(e *entry, s *Stored) {
	t.count(e, -1)
	e.last, _ = event.ParseType(s.LastEvent) // Store gave it
	e.live = e.last.Valid() && !Stops(e.last)
	e.Time, e.Ended, e.EndedIn, e.raised, e.told = s.Time, s.Ended, s.EndedIn, s.Raised, s.Told
	e.turned, e.twice, e.slow, e.stray, e.slept = s.Turned, s.Twice, s.Slow, s.Stray, s.Slept
	e.spell, e.boot, e.overtaking, e.thisBoot = s.Spell, event.Time(s.Boot), s.Overtaking, s.ThisBoot
	e.began, e.runThisBoot = s.Run.Began, s.Run.ThisBoot
	if e.last != event.Renew && s.Turned == event.Unset && !s.Twice {
		e.turned, e.twice = s.Time, true // nothing says what came before it
	}
	e.VCPUMilli, e.MemoryMiB, e.LeaseMS, e.leaseAtMost = s.VCPUMilli, s.MemoryMiB, s.LeaseMS, s.LeaseAtMost
	e.zeroLease, e.changed, e.turnSum, e.resumed = s.ZeroLease, s.Changed, s.TurnSum, s.Resumed
	t.LastResumed = max(t.LastResumed, s.Resumed.At)
	e.setOwner(Owner{s.Tracked, s.Tracker})
	e.unclaimed, e.fate, e.leaseEnds = s.Unclaimed, s.Exit.Fate, s.Exit.LeaseEnds
	e.replaceSets(sets{s.Sizes, s.Dimensions})
	t.count(e, 1)
}
