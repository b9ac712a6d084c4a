package cell

import "github.com/larchpoint/plimsoll/event"

// Early says, at one cursor, which tenants are final in windows that are not sealed. That happens
// while the only hosts that hold the watermark back have promised to serve no other tenants.
type Early struct {
	// Frontier is the end of the last window that is final for every tenant but those that are held.
	Frontier event.Time `json:"frontier"`
	// HeldTenants has the watermark of each tenant that may still get events before Frontier.
	HeldTenants map[string]event.Time `json:"held_tenants"`
	// Tally, Losses and Drops are those up to the cursor, of all the unsealed windows behind Frontier together.
	event.Tally
	Losses []Loss `json:"losses"`
	Drops  []Drop `json:"drops,omitempty"`
}

// Watermark returns a time before which all of a tenant's events lie before the cursor.
func (e *Early) Watermark(tenant string) event.Time {
	if watermark, held := e.HeldTenants[tenant]; held {
		return watermark
	}
	return e.Frontier
}

// HeldTenants are those that wait for one producer.
type HeldTenants struct {
	Count int      `json:"count"`
	Names []string `json:"names"` // the first hundred, in order
}
