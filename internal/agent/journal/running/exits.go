package running

import (
	"time"

	"github.com/larchpoint/plimsoll/event"
)

// Fate is what is known of an untracked sandbox whose forced reap no later event has settled.
type Fate uint8

// The zero Fate is that of a sandbox with no such reap.
const (
	MayRun   Fate = 1 // it may have outlived the agent
	Rebooted Fate = 2 // the machine has rebooted since
)

// Exit is such a reap.
type Exit struct {
	Fate Fate `json:"fate"`
	// LeaseEnds is the time up to which any renew or stop overrules the reap, or Unset. See billing rule 9.
	LeaseEnds event.Time `json:"lease_ends,omitzero"`
}

// AnyExit reports whether ExitOf can return anything but the zero value.
func (t *Table) AnyExit() bool { return t.exited > 0 }

// ExitOf returns a sandbox's unsettled reap, or the zero value.
func (t *Table) ExitOf(name Name) Exit {
	if e := t.find(name); e != nil {
		return e.exit()
	}
	return Exit{}
}

func (e *entry) exit() Exit { return Exit{e.fate, e.leaseEnds} }

// exitAfter returns what an event, which may be from before the last reboot, makes of an entry's exit.
func (e *entry) exitAfter(kind event.Type, at event.Time, beforeReboot bool, shape *event.Shape) Exit {
	switch {
	case e.fate != 0 && kind == event.Renew && shape.OnlyMeters() && at > e.leaseEnds:
		return e.exit()
	case !event.IsForced(kind, shape.Labels):
		return Exit{}
	}
	exit := Exit{Fate: max(e.fate, MayRun)}
	if beforeReboot {
		exit.Fate = Rebooted
	}
	if e.live && e.LeaseMS > 0 && (e.last == event.Claim || e.last == event.Renew) {
		exit.LeaseEnds = e.Time.Add(time.Duration(e.LeaseMS) * time.Millisecond)
	}
	return exit
}

// rebootExits notes that no sandbox has outlived the machine. A stop with no time is then dated at the forced reap.
func (t *Table) rebootExits() {
	for e := range t.all {
		if e.fate == 0 {
			continue
		}
		t.count(e, -1)
		if e.fate = Rebooted; !e.live {
			e.setEnd(End{Moment: Moment{e.Time, e.spell}})
		}
		t.count(e, 1)
	}
}
