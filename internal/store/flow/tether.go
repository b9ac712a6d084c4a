package flow

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// A biller reads the log in order, and a cell can land backlog faster than a biller takes it. So a window that is cut in a
// mass return would be billed only at the end of that. Each biller therefore says how many events of passed hosts' backlog
// may lie beyond its position: its room.
//
// Room limits how many hosts land, and never how thinly. A biller pays for each sandbox in each slice, so a backlog that came
// in crumbs could cost it more than it has. A host that begins a turn lands all of it, whatever the room.
const (
	// A turn is about turnSpan of a host's journal, or all that it has, up to longestTurn events.
	turnSpan    = 100 * time.Second
	longestTurn = 1 << 20
	// UsualRoom is that of a biller that names none.
	UsualRoom = 1 << 20
	// Whatever the billers say, the hosts land leastGain seconds of their journals in a second, so they catch up.
	// That is little more than they will send once they have.
	leastGain = 1.25
	// A biller that has not spoken for tetherLapse holds nothing back. A new leader waits as long for the first word.
	tetherLapse = 3 * time.Second
)

// Tether paces the backlog of passed hosts by the room that billers have for it, for one term of a leader.
type Tether struct {
	// charged counts the events of the turns that have begun. entries has that count as it was before each entry that a biller
	// may have yet to take up.
	charged int
	entries []tetherEntry
	billers map[string]reading
	// deafUntil is the boot time until which a biller may be looking for this leader. It is zero once one has spoken.
	deafUntil time.Duration
	// owed is the journal time by which the hosts have fallen short of leastGain, as of the boot time owedAt.
	owed, owedAt time.Duration
}

type tetherEntry struct {
	index  uint64
	before int
}

// reading is how much of Tether.charged a biller had taken up at a boot time, and its room beyond that.
type reading struct {
	at           time.Duration
	events, room int
}

// Remainder is what a passed host has yet to land.
type Remainder struct {
	Events int
	Span   time.Duration // from its bound to the cutoff
}

// Turn is the events of the host's next turn.
func (r Remainder) Turn() int {
	return min(int(float64(r.Events)*float64(turnSpan)/float64(max(r.Span, turnSpan))), longestTurn)
}

// Turn is one host's. The zero Turn has ended.
type Turn struct{ left int }

// Lasts reports whether the host may land more without room.
func (t *Turn) Lasts() bool { return t.left > 0 }

// NewTether returns the Tether of a new leader.
func NewTether(now clock.Now) Tether {
	return Tether{billers: map[string]reading{}, deafUntil: now.Boot + tetherLapse, owedAt: now.Boot}
}

// Land notes that the entry at index takes so many events of a host's remainder. Unless the host's turn lasts, they begin one.
func (t *Tether) Land(turn *Turn, of Remainder, events int, index uint64, now clock.Now) {
	charge := events - turn.left
	if !turn.Lasts() {
		charge = max(of.Turn(), events)
	}
	if charge > 0 {
		turn.left += charge
		t.charge(charge, index, now)
		t.owed = max(t.owed, 0) - time.Duration(float64(of.Span)*float64(charge)/float64(max(of.Events, charge)))
	}
	turn.left -= events
}

func (t *Tether) charge(events int, index uint64, now clock.Now) {
	t.forgetLapsed(now)
	if n := len(t.entries); len(t.billers) > 0 && (n == 0 || t.entries[n-1].index < index) {
		t.entries = append(t.entries, tetherEntry{index, t.charged})
	}
	t.charged += events
}

// Wait notes that so many passed hosts have had a backlog waiting since the last call.
func (t *Tether) Wait(hosts int, now clock.Now) {
	t.owed += time.Duration(leastGain * float64(hosts) * float64(min(now.Boot-t.owedAt, tetherLapse)))
	if t.owedAt = now.Boot; hosts == 0 {
		t.owed = min(t.owed, 0)
	}
}

// Read notes that a biller has taken up the entries before index, and has room for so many events beyond them.
// It returns how much of that room is used.
func (t *Tether) Read(biller string, index uint64, room int, now clock.Now) (used int) {
	t.forgetLapsed(now)
	read := t.charged
	if at, _ := slices.BinarySearchFunc(t.entries, index, func(e tetherEntry, index uint64) int { return cmp.Compare(e.index, index) }); at < len(t.entries) {
		read = t.entries[at].before
	}
	t.billers[biller], t.deafUntil, used = reading{now.Boot, read, room}, 0, t.charged-read
	for _, r := range t.billers {
		read = min(read, r.events)
	}
	for len(t.entries) > 0 && t.entries[0].before < read {
		t.entries = t.entries[1:]
	}
	return used
}

func (t *Tether) forgetLapsed(now clock.Now) {
	maps.DeleteFunc(t.billers, func(_ string, r reading) bool { return now.Boot-r.at > tetherLapse })
	if len(t.billers) == 0 {
		t.entries = nil
	}
}

// Taut reports whether the next turn must wait for a biller.
func (t *Tether) Taut(now clock.Now) bool {
	if t.owed >= turnSpan {
		return false
	}
	for _, r := range t.billers {
		if now.Boot-r.at <= tetherLapse && t.charged-r.events >= r.room {
			return true
		}
	}
	return now.Boot < t.deafUntil
}
