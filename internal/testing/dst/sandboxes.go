package dst

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
)

// lastList is the running sandboxes as a host's previous process had them.
type lastList struct {
	journal *journal.Journal
	bootID  string
}

// checkSandboxes holds a journal that has just been opened to the list of the process before it. None
// may leave the list or come back to life but by an event that the crash left in doubt, and only a
// reboot may end one.
func (h *host) checkSandboxes() {
	before := h.listed
	h.listed = lastList{}
	if h.adopt {
		return
	}
	h.listed = lastList{h.journal, h.bootID}
	// A damaged, copied or full disk may have lost the list, or the mark that dates a reboot.
	if before.journal == nil || h.id.flipped || h.id.copied || h.id.irregular || h.wasFull {
		return
	}
	now := map[string]journal.Sandbox{}
	for _, s := range h.journal.Running().Sandboxes {
		now[s.Sandbox] = s
	}
	rebooted := before.bootID != h.bootID
	for _, was := range before.journal.Running().Sandboxes {
		is, listed := now[was.Sandbox]
		switch {
		case !listed && h.inDoubt(was.Sandbox, event.Hibernate, event.Reap):
		case !listed:
			fail("P9", "%s has forgotten that sandbox %s is running", h.name, was.Sandbox)
		case !rebooted && is.Ended == event.Unset && is.Time > was.Time && h.inDoubt(was.Sandbox, event.Claim, event.Renew, event.Wake, event.Adopt):
		case was.Ended != event.Unset && is.Ended == event.Unset, rebooted && is.Ended == event.Unset:
			fail("P9", "sandbox %s has outlived a reboot of %s", was.Sandbox, h.name)
		case !rebooted && was.Ended == event.Unset && is.Ended != event.Unset:
			fail("P9", "sandbox %s was ended, though %s has not rebooted: it was %+v, and is %+v", was.Sandbox, h.name, was, is)
		case rebooted:
			h.reached["sandbox ended by a reboot"]++
		}
	}
}

// inDoubt reports whether the host took an event of one of those types for the sandbox, and never answered.
func (h *host) inDoubt(sandbox string, types ...event.Type) bool {
	return slices.ContainsFunc(h.check.facts, func(f *fact) bool {
		return slices.Contains(types, f.event.Type) && f.host == h.id && f.event.Sandbox == sandbox && f.order != 0 && f.saved.Seq == 0
	})
}
