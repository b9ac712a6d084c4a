package running

import "github.com/larchpoint/plimsoll/event"

// Latest is the time of a sandbox's last event, or of a renew that overtook that. It is Unset if the table lacks the name.
func (t *Table) Latest(name Name) event.Time {
	if e := t.find(name); e != nil {
		return max(e.Time, e.overtaking.Time)
	}
	return event.Unset
}
