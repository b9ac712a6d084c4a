package running

import (
	"slices"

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
}

// Entries is the number of sandboxes that Store returns.
func (t *Table) Entries() int { return len(t.entries) }

// Store returns the running sandboxes and those that have lately stopped, each by name.
func (t *Table) Store() (live, stopped []Stored) {
	live = make([]Stored, 0, t.running)
	for e := range t.all {
		if s := (Stored{e.sandbox(), e.raised, e.turned, e.twice, e.slow, e.stray, e.spell, int64(e.boot), e.overtaking, e.thisBoot, e.turn().Run, e.leaseAtMost, e.changed, e.turnSum, e.unclaimed, e.exit()}); e.live {
			live = append(live, s)
		} else if e.last.Valid() {
			stopped = append(stopped, s)
		}
	}
	byName := func(a, b Stored) int { return a.compare(b.Name) }
	slices.SortFunc(live, byName)
	slices.SortFunc(stopped, byName)
	return live, stopped
}

// Restore fills an empty table with what Store, Incomplete and Down returned. With no down, the latest end stands in.
func (t *Table) Restore(list []Stored, incomplete bool, down Moment) {
	t.forgot, t.down = incomplete, down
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
	e.Time, e.Ended, e.EndedIn, e.raised = s.Time, s.Ended, s.EndedIn, s.Raised
	e.turned, e.twice, e.slow, e.stray = s.Turned, s.Twice, s.Slow, s.Stray
	e.spell, e.boot, e.overtaking, e.thisBoot = s.Spell, event.Time(s.Boot), s.Overtaking, s.ThisBoot
	e.began, e.runThisBoot = s.Run.Began, s.Run.ThisBoot
	if e.last != event.Renew && s.Turned == event.Unset && !s.Twice {
		e.turned, e.twice = s.Time, true // nothing says what came before it
	}
	e.VCPUMilli, e.MemoryMiB, e.LeaseMS, e.leaseAtMost = s.VCPUMilli, s.MemoryMiB, s.LeaseMS, s.LeaseAtMost
	e.zeroLease, e.tracked, e.changed, e.turnSum = s.ZeroLease, s.Tracked, s.Changed, s.TurnSum
	e.unclaimed, e.fate, e.leaseEnds = s.Unclaimed, s.Exit.Fate, s.Exit.LeaseEnds
	t.replaceSets(e, sets{s.Sizes, s.Dimensions})
	t.count(e, 1)
}
