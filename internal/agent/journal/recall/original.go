package recall

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/lineage"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retime"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
)

// maxOwnNames limits the memory of original.own.
const maxOwnNames = 1 << 16

// original is what a reading shows of the journal that this one was copied from.
type original struct {
	exists bool
	// lastRan is the time of its last event from before the machine's last boot, or Unset.
	lastRan event.Time
	// own has the sandboxes of this journal's unsent events, and whether any of those is a take or a renew.
	own map[running.Name]bool
	// followed has the listed sandboxes whose last events are from this reading.
	followed map[running.Name]event.Time
}

func originalOf(state *lineage.State) original {
	wasCopy := func(p lineage.Past) bool { return p.Enrolment.Shared != nil }
	return original{
		exists: state.Enrolment.Shared != nil || slices.ContainsFunc(state.Past, wasCopy),
		own:    map[running.Name]bool{}, followed: map[running.Name]event.Time{},
	}
}

// noteOwn takes an unsent event, and reports whether it is the first of its sandbox.
func (o *original) noteOwn(e *event.Event) (first bool) {
	if !o.exists || len(o.own) >= maxOwnNames {
		return false
	}
	ran, seen := o.own[running.NameOf(e)]
	if runs := !running.Stops(e.Type); !seen || runs && !ran {
		o.own[running.OwnName(e)] = runs
	}
	return !seen
}

// mayHaveRunHere reports whether the copy may have taken or renewed a sandbox itself.
func (o *original) mayHaveRunHere(name running.Name) bool {
	return o.own[name] || len(o.own) >= maxOwnNames
}

// noteOriginalRan takes any event that another journal has landed. Once a copy has its own epoch, it has watched its own reboots.
func (r *Reading) noteOriginalRan(e *event.Event) {
	if at := retime.Billed(e); r.rc.state().Enrolment.Shared != nil && at < r.rebooted {
		r.original.lastRan = max(r.original.lastRan, at)
	}
}

// holdUnclaimed gives the list an event of a run that the original began after the copy, and reports whether the event is one.
// A tracker finds its own sandboxes again.
func (r *Reading) holdUnclaimed(e *event.Event) bool {
	list, name := r.rc.Sandboxes, running.NameOf(e)
	held := list.IsUnclaimed(name)
	if held && e.Tracked {
		list.ForgetUnclaimed(name)
	}
	if e.Tracked || !e.Type.IsLifecycle() {
		return false
	}
	if !held {
		_, saved := r.original.own[name]
		leased := e.Type == event.Renew && slices.ContainsFunc(e.Values, func(v event.Value) bool { return v.Name == event.LeaseMS })
		if !r.original.exists || saved || r.original.mayHaveRunHere(name) || !e.Type.IsTake() && !leased {
			return false
		}
		woken := e.Type.IsTake() && list.StoppedBy(name, e.FirstTime())
		if !woken && !list.IsNew(name) {
			return false
		}
	}
	list.NoteInOrder(e, running.Source{Until: r.rebooted, Unclaimed: true})
	return true
}

// follow gives the list an event of a sandbox that it has. One that follows another of this reading goes by that order, as it did in its journal.
func (r *Reading) follow(e *event.Event) {
	list, name, from := r.rc.Sandboxes, running.NameOf(e), running.Source{Until: r.rebooted}
	if e.Type.IsLifecycle() && (!list.HasLater(name, e.Time) || !e.Tracked && r.original.followed[name] == list.LastTime(name)) {
		list.NoteInOrder(e, from)
		r.original.followed[running.OwnName(e)] = list.LastTime(name)
	}
}
