package running

import (
	"strings"

	"github.com/larchpoint/plimsoll/event"
)

// NameOf is the name of an event's sandbox. It shares the event's memory.
func NameOf(e *event.Event) Name { return Name{Tenant: e.Tenant, Sandbox: e.Sandbox} }

// OwnName is the name of an event's sandbox, in memory of its own.
func OwnName(e *event.Event) Name {
	return Name{Tenant: strings.Clone(e.Tenant), Sandbox: strings.Clone(e.Sandbox)}
}
