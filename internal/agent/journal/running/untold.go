package running

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
)

// An untracked event names no boot, so the biller goes on charging a sandbox that a reboot has ended until it is told.

// Told is how much the biller has been told of an entry's end. It is zero again when the end changes. The numbers are stored.
type Told uint8

// The stages, in order. Each is a note whose Down is the end.
const (
	ToldEnd     Told = iota + 1 // that the sandbox was gone when its machine went down
	ToldInDoubt                 // that its daemon has never confirmed that time
)

// Untold is an untracked sandbox that was being charged when a reboot ended it.
type Untold struct {
	Name
	Ended event.Time
	Told  Told // so far
}

// isUntold reports whether the entry is such a sandbox, and has yet to reach a stage.
func (e *entry) isUntold(stage Told) bool {
	return e.Ended != event.Unset && e.told < stage && e.EndedIn == event.Unset && e.raised == Raised{} &&
		!e.tracked && !e.unclaimed && e.mayBeCoveredAt(e.Ended) && (stage == ToldEnd || !e.mayBeOnlyMetered())
}

// mayBeOnlyMetered reports whether the entry has had neither a take nor any terms. Renews that only carry meters begin no stay.
func (e *entry) mayBeOnlyMetered() bool {
	return e.onlyRenewed() && e.LeaseMS == 0 && e.VCPUMilli == 0 && e.MemoryMiB == 0 && e.more == nil
}

// Untold returns up to so many sandboxes that have yet to reach a stage, and whose ends are wanted.
// Those that the table has had to forget come first.
func (t *Table) Untold(stage Told, most int, wanted func(ended event.Time) bool) (found []Untold) {
	for _, u := range t.forgottenUntold {
		if len(found) < most && wanted(u.Ended) {
			found = append(found, u)
		}
	}
	for i := 0; t.ended > 0 && i < len(t.entries) && len(found) < most; i++ {
		if e := &t.entries[i]; e.isUntold(stage) && wanted(e.Ended) {
			found = append(found, Untold{e.name(), e.Ended, e.told})
		}
	}
	return found
}

// noteTold takes a saved note of a reboot.
func (t *Table) noteTold(name Name, down event.Time) {
	if e := t.find(name); e != nil && e.Ended == down {
		e.told = min(e.told+1, ToldInDoubt)
	}
	if i := slices.Index(t.forgottenUntold, Untold{Name: name, Ended: down}); i >= 0 { // nearly always the first
		t.forgottenUntold[i] = t.forgottenUntold[0]
		t.forgottenUntold = t.forgottenUntold[1:]
	}
}

// keepIfUntold takes an entry that the table is about to forget.
func (t *Table) keepIfUntold(e *entry) {
	if e.isUntold(ToldEnd) && len(t.forgottenUntold) < MaxSandboxes {
		t.forgottenUntold = append(t.forgottenUntold, Untold{Name: e.name(), Ended: e.Ended})
	}
}
