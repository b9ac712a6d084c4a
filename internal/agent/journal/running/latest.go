package running

import "github.com/larchpoint/plimsoll/event"

// Latest is the time of a sandbox's last event, or of a renew that overtook that. It is Unset if the table lacks the name.
func (t *Table) Latest(name Name) event.Time {
	if e := t.find(name); e != nil {
		return max(e.Time, e.overtaking.Time)
	}
	return event.Unset
}

// MayNeedRepairs reports whether a running sandbox has renews that a saved event of it may have come too late for.
func (t *Table) MayNeedRepairs(name Name, saved *event.Event) bool {
	e := t.find(name)
	if e == nil || !e.live {
		return false
	}
	given := *e
	given.resize(saved.Values)
	return e.overtaking != Renewal{} || given.VCPUMilli != e.VCPUMilli || given.MemoryMiB != e.MemoryMiB
}
