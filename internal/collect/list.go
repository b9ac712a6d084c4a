package collect

import (
	"context"
	"net/http"

	"github.com/larchpoint/plimsoll/host"
)

// List is the agent's list of the sandboxes that it takes to be running.
type List struct {
	Sandboxes []struct {
		host.Name
		Tracker string `json:"tracker"`
	} `json:"sandboxes"`
	Behind     bool `json:"behind"`
	Incomplete bool `json:"incomplete"`
}

// HasAllOf reports whether the list has every running sandbox of a tracker. It may not if it is out of date,
// or if it has none of them, as when the journal is new.
func (l List) HasAllOf(tracker string) bool {
	for _, s := range l.Sandboxes {
		if s.Tracker == tracker {
			return !l.Behind && !l.Incomplete
		}
	}
	return false
}

// Listed asks the agent for its list.
func (c *Collector) Listed(ctx context.Context) (list List, err error) {
	err = c.ask(ctx, http.MethodGet, "/v1/sandboxes", nil, &list)
	return list, err
}
