package running

import (
	"cmp"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
)

// A table has every sandbox that may be running, and never drops one to make room. Its memory is bounded in two ways.
// It forgets the sandboxes that have stopped or lapsed, and its journal refuses new takes while it is full.
const (
	// MaxSandboxes is how many a full table has running, or waiting for word of a forced reap.
	MaxSandboxes = 100_000
	// A sandbox counts once more for each nameBytes of its tenant and name.
	nameBytes = 512

	// The stopped sandboxes may fill the table up to roomySandboxes, and always have room for leastStopped.
	roomySandboxes, leastStopped = 16_384, 4096
	// A stopped sandbox counts once more for each stoppedNameBytes, since nothing limits how many a request stops.
	stoppedNameBytes = 128

	// AssumedLease is how long billing charges a sandbox that has no lease, if nothing follows.
	AssumedLease = time.Hour
)

// Weight is for how many sandboxes one of that name counts.
func (n Name) Weight() int { return 1 + (len(n.Tenant)+len(n.Sandbox))/nameBytes }

// held reports whether the entry counts against MaxSandboxes.
func (e *entry) held() bool { return e.live || e.fate != 0 }

// weight is for how many of its kind, held or stopped, the entry counts.
func (e *entry) weight() int {
	if e.held() {
		return e.name().Weight()
	}
	return 1 + len(e.names)/stoppedNameBytes
}

// lapsedAt reports whether a held entry may be forgotten. It may if its lease has run out, or a reboot or a forced exit has ended it.
// With no lease and no take it may be only a late report, which no stop will follow.
func (e *entry) lapsedAt(now event.Time) bool {
	return e.held() && (!e.coveredAt(now) || e.Ended != event.Unset && !e.tracked || e.onlyRenewed() && e.longestLease() == 0 && now.Sub(e.Time) > AssumedLease)
}

// IsLong reports whether reading the whole table takes long enough to hold up appends.
func (t *Table) IsLong() bool { return len(t.entries) > roomySandboxes }

// Room is how many more sandboxes the table can take. It is negative if renews or an old journal have overfilled the table.
func (t *Table) Room() int { return MaxSandboxes - t.held }

// Holds reports whether a sandbox already counts against MaxSandboxes.
func (t *Table) Holds(name Name) bool {
	if e := t.find(name); e != nil {
		return e.held()
	}
	_, nameless := t.findNameless(name)
	return nameless
}

// MakeRoom forgets lapsed sandboxes, oldest first, until there is room for so many or none is left.
// It frees more than it must, since it reads the whole table. If it finds none, it does not look again for a moment.
func (t *Table) MakeRoom(wanted int, now event.Time) {
	if t.Room() >= wanted || now >= t.noneLapsed && now.Sub(t.noneLapsed) < time.Second {
		return
	}
	lapsed := func(e *entry) bool { return e.lapsedAt(now) }
	if t.forgetOldest(wanted-t.Room()+MaxSandboxes/64, lapsed) {
		t.Crowded = true
	} else {
		t.noneLapsed = now
	}
}

// hasTooManyStopped reports whether forgetStopped is due.
func (t *Table) hasTooManyStopped() bool { return t.stopped > max(roomySandboxes-t.held, leastStopped) }

// forgetStopped forgets the older half of the stopped sandboxes.
func (t *Table) forgetStopped() {
	t.forgetOldest(t.stopped/2, func(e *entry) bool { return !e.held() })
}

// forgetOldest removes about that weight of the entries that may go, and reports whether there were any.
func (t *Table) forgetOldest(weight int, mayGo func(*entry) bool) bool {
	var candidates []*entry
	for e := range t.all {
		if mayGo(e) {
			candidates = append(candidates, e)
		}
	}
	if len(candidates) == 0 {
		return false
	}
	slices.SortStableFunc(candidates, func(a, b *entry) int { return cmp.Compare(a.Time, b.Time) })
	going := map[*entry]bool{}
	for i := 0; i < len(candidates) && weight > 0; i++ {
		going[candidates[i]] = true
		weight -= candidates[i].weight()
	}
	t.removeIf(func(e *entry) bool { return going[e] })
	return true
}

// Tidy forgets the sandboxes that stopped too long ago for an earlier event to follow unmoved, unless they have an Exit.
// It keeps a tracker's for longer, since a history's next change may have to follow the exact time of the last.
func (t *Table) Tidy(now event.Time) {
	t.removeIf(func(e *entry) bool {
		return !e.held() && e.Time < now.Add(-reorderWindow) && max(e.overtaking.Time, e.changed) < now.Add(-overtakingKept)
	})
}

// removeIf asks about the entries in order, and gives those that stay new numbers.
func (t *Table) removeIf(goes func(*entry) bool) {
	kept := 0
	for i := range t.entries {
		e := &t.entries[i]
		if goes(e) {
			t.keepIfUntold(e)
			t.count(e, -1)
			delete(t.numbers, e.name().key())
			continue
		}
		if kept < i {
			t.entries[kept] = *e
			t.numbers[e.name().key()] = int32(kept + 1)
		}
		kept++
	}
	t.entries = slices.Delete(t.entries, kept, len(t.entries))
}
