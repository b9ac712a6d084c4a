package running

import (
	"unique"

	"github.com/larchpoint/plimsoll/event"
)

// Owner is the tracker that a sandbox runs under. The zero value is none.
type Owner struct {
	Tracked bool
	Name    string // empty for the default tracker
}

// noTracker is an entry's tracker if that has no name. A handle takes half the room of a string, and holds on to no request.
var noTracker unique.Handle[string]

func (e *entry) trackerName() string {
	if e.tracker == noTracker {
		return ""
	}
	return e.tracker.Value()
}

func (e *entry) setOwner(o Owner) {
	if e.tracked = o.Tracked; o.Name == "" {
		e.tracker = noTracker
	} else if o.Name != e.trackerName() {
		e.tracker = unique.Make(o.Name)
	}
}

// IsTracked reports whether a sandbox is listed as a tracker's.
func (t *Table) IsTracked(name Name) bool {
	e := t.find(name)
	return e != nil && e.live && e.tracked
}

// IsUntracked reports whether the table has a sandbox, whose last run had no tracker.
func (t *Table) IsUntracked(name Name) bool {
	e := t.find(name)
	return e != nil && !e.tracked
}

// AnyNamedTracker reports whether some sandbox is listed under a tracker that has a name.
func (t *Table) AnyNamedTracker() bool { return t.named > 0 }

// OwnerOf returns a sandbox's tracker, unless a stop, a reboot or the end of its lease has freed the sandbox for any other.
func (t *Table) OwnerOf(name Name, now event.Time) Owner {
	if e := t.find(name); e != nil && e.Ended == event.Unset && e.coveredAt(now) {
		return Owner{e.tracked, e.trackerName()}
	}
	return Owner{}
}
