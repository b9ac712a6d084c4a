package running

import "github.com/larchpoint/plimsoll/event"

// AssumedEnd is a tracker's run that has left the list with no stop from its daemon.
type AssumedEnd struct {
	Changed event.Time // of the run's last take or resize, or Unset
	At      event.Time // of its first assumed reap
}

func (e *entry) hasAssumedEnd() bool { return e.tracked && !e.live && e.changed < e.turned }

// AssumedEnds returns those that the table still has among its stopped sandboxes.
func (t *Table) AssumedEnds() map[Name]AssumedEnd {
	ends := map[Name]AssumedEnd{}
	for e := range t.all {
		if e.hasAssumedEnd() {
			ends[e.name()] = AssumedEnd{e.changed, e.turned}
		}
	}
	return ends
}
