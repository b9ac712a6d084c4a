package journal

import "github.com/larchpoint/plimsoll/internal/agent/journal/running"

// A daemon may wrap its journal in something that passes on the list, and not the lookup. Its tracker must still learn which
// of the sandboxes that the list has dropped are running, so a list can ask that of the journal that gave it.

// IsAwake reports whether a sandbox is running, listed or not, and no reboot has ended it.
func (j *Journal) IsAwake(name running.Name) bool {
	return j.sandboxes.State(name) == running.Live && j.sandboxes.Ended(name) == running.Moment{}
}

// WithAwake returns a list for which Awake calls isAwake.
func WithAwake(list Running, isAwake func(running.Name) bool) Running {
	list.isAwake = isAwake
	return list
}

// Awake is IsAwake of the journal that gave a list. It is false if that cannot be asked.
func Awake(list *Running, name running.Name) bool { return list.isAwake != nil && list.isAwake(name) }
