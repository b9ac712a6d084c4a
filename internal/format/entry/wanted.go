package entry

import "github.com/larchpoint/plimsoll/event"

// Wanted says which landings a reader needs. The zero value wants all.
type Wanted struct {
	Host  string                  // if set, only this host's
	Shape func(*event.Shape) bool // if set, only those with such a shape; the others must be tallied
}

// All reports whether nothing may be left out.
func (w Wanted) All() bool { return w.Host == "" && w.Shape == nil }
