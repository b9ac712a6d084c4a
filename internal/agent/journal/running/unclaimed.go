package running

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
)

// A copy of a journal learns from the cell's log of sandboxes that its original went on to take. They are this machine's if the
// copy is a restored backup, and another's if it is a clone. So the table holds them as unclaimed: it can date their stops, but does
// not list them. An event of this journal claims its sandbox, and Inherit claims them all.

// IsUnclaimed reports whether only another journal's events speak of a sandbox in the table.
func (t *Table) IsUnclaimed(name Name) bool {
	e := t.find(name)
	return e != nil && e.unclaimed
}

// AnyUnclaimed reports whether any such sandbox is running.
func (t *Table) AnyUnclaimed() bool {
	for e := range t.all {
		if e.unclaimed && e.live {
			return true
		}
	}
	return false
}

// Unclaimed returns those that are still being billed, by name.
func (t *Table) Unclaimed(now event.Time) (names []Name) {
	for e := range t.all {
		if e.unclaimed && e.coveredAt(now) {
			names = append(names, e.name())
		}
	}
	slices.SortFunc(names, Name.Compare)
	return names
}

// IsNew reports whether the table has no trace of a sandbox.
func (t *Table) IsNew(name Name) bool {
	return t.find(name) == nil && !t.Holds(name)
}

// StoppedBy reports whether an untracked sandbox's last event is a stop, no later than a time.
func (t *Table) StoppedBy(name Name, at event.Time) bool {
	e := t.find(name)
	return e != nil && !e.live && !e.tracked && e.Time <= at
}

// Claim takes it that a sandbox is this machine's, and reports whether that is news.
func (t *Table) Claim(name Name) bool {
	news := t.IsUnclaimed(name)
	if news {
		t.find(name).unclaimed = false
	}
	return news
}

// Inherit claims every sandbox.
func (t *Table) Inherit() {
	for e := range t.all {
		e.unclaimed = false
	}
}

// ForgetUnclaimed removes an unclaimed sandbox, and leaves no trace of it.
func (t *Table) ForgetUnclaimed(name Name) {
	gone := t.find(name)
	t.removeIf(func(e *entry) bool { return e == gone })
}

// RaiseEnds says that the last reboot came no earlier than a true time. It changes the untracked sandboxes that the reboot ended,
// if their ends are true times and they are not exempt. It reports whether there were any.
func (t *Table) RaiseEnds(to event.Time, exempt func(Name) bool) (raised bool) {
	for e := range t.all {
		if e.Ended != event.Unset && e.EndedIn == event.Unset && !e.tracked && t.down.Time <= e.Ended && e.Ended < to && !exempt(e.name()) {
			e.setEnd(End{Moment: Moment{Time: to}})
			raised = true
		}
	}
	return raised
}
