package journal

import (
	"context"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/level"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retryid"
	"github.com/larchpoint/plimsoll/internal/agent/journal/trackerid"
)

// byEarlierTracker reports whether a tracker of release 0.3 saved a listed sandbox's last event, or the take of its run.
// Such an event is not marked, but its id follows from its time. The id of most renews also covers an offset between
// two clocks, which is why the take is tried. A time that was corrected, or an id that has expired, gives a false no,
// and the lease then ends the run.
func (j *Journal) byEarlierTracker(s *Sandbox) bool {
	if s.LeaseMS == 0 || j.Level() < level.Tracked || j.failed != nil {
		return false
	}
	hasAny := func(at event.Time, reasons ...string) bool {
		return slices.ContainsFunc(reasons, func(reason string) bool {
			_, known, err := j.ids.FindOwn(retryid.Key(trackerid.TimedID(s.Name, at, reason)))
			return known && err == nil
		})
	}
	last := j.sandboxes.LastType(s.Name)
	if hasAny(s.Time, trackerid.StepsOf[last]...) {
		return true
	}
	return last == event.Renew && (hasAny(s.Time, "renew") || hasAny(j.sandboxes.LastTurn(s.Name).At, "start", "adopt", "wake"))
}

type timedIDsKey struct{}

// WithTimedIDs marks the appends that are made with the result as having such ids. The Python tracker of release 0.3
// asks for that with a header.
func WithTimedIDs(ctx context.Context) context.Context {
	return context.WithValue(ctx, timedIDsKey{}, true)
}

// In returns the call, which may be nil, as it is made with ctx.
func (c *Call) In(ctx context.Context) *Call {
	if c == nil {
		c = new(Call)
	}
	c.timedIDs = ctx.Value(timedIDsKey{}) != nil
	return c
}
