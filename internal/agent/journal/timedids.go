package journal

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strconv"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/level"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retryid"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
)

// A tracker makes each id from its change's time, and may give that change another time once it knows
// more about the clock. So between two of its tries, the times say nothing that the ids do not.

// TimedID is such an id, which any later process works out again. It has the form of a UUID, which is stored
// in 16 bytes. The Python client makes the same ids. The reason for a change is its step.
func TimedID(name running.Name, at event.Time, reason string) string {
	// This runs for each event that has sizes or dimensions, so it avoids fmt.
	text := strconv.AppendInt(make([]byte, 0, 128), int64(at), 10)
	text = append(append(text, ' '), reason...)
	text = strconv.AppendInt(append(text, ' '), int64(len(name.Tenant)), 10)
	text = append(append(text, ' '), name.Tenant...)
	sum := sha256.Sum256(append(text, name.Sandbox...))
	return string(event.UnpackID(text[:0], sum[:16]))
}

const timedIDBytes = 36

// stepsOf has the steps that a tracker saves as each type of event.
var stepsOf = map[event.Type][]string{
	event.Claim: {"start"}, event.Adopt: {"adopt"}, event.Wake: {"wake"}, event.Renew: {"resize", "meter"},
	event.Hibernate: {"hibernate"}, event.Reap: {"end"},
}

// Amounts stands for all that a change says which is billed. It follows the step in the id of a second change of one time.
func Amounts(e *event.Event, sizes bool) string {
	var text []byte
	if t := termsOf(e); sizes {
		text = fmt.Appendf(text, "%d %d", t.VCPUMilli, t.MemoryMiB)
	}
	for _, v := range slices.SortedFunc(slices.Values(e.Values), func(a, b event.Value) int { return cmp.Compare(a.Name, b.Name) }) {
		if isMeter(v) {
			text = fmt.Appendf(text, " %d %s %d", len(v.Name), v.Name, v.Amount)
		}
	}
	sum := sha256.Sum256(text)
	return fmt.Sprintf("%x", sum[:8])
}

// changeOf tells by its id whether an event is a change that a daemon gave its tracker, which has really happened. If not, it returns nil.
func changeOf(e *event.Event, at, savedAt event.Time) *lateChange {
	if e.ID == "" || event.IsAssumed(e.Labels) {
		return nil
	}
	has := func(reason string) bool { return e.ID == TimedID(running.NameOf(e), e.FirstTime(), reason) }
	for _, step := range stepsOf[e.Type] {
		if metered := step == "meter"; has(step) || e.Type == event.Renew && has(step+" "+Amounts(e, !metered)) {
			return &lateChange{name: running.OwnName(e), at: at, savedAt: savedAt, terms: termsOf(e), stops: running.Stops(e.Type), metered: metered}
		}
	}
	return nil
}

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
			_, known, err := j.ids.FindOwn(retryid.Key(TimedID(s.Name, at, reason)))
			return known && err == nil
		})
	}
	last := j.sandboxes.LastType(s.Name)
	if hasAny(s.Time, stepsOf[last]...) {
		return true
	}
	return last == event.Renew && (hasAny(s.Time, "renew") || hasAny(j.sandboxes.LastTurn(s.Name).At, "start", "adopt", "wake"))
}

// isTrackersMeter tells that by the key of an event's id, which is all that lands of a local id.
// Release 0.3 saved a tracker's meter as a renew.
func isTrackersMeter(e *event.Event, key uint64) bool {
	has := func(reason string) bool { return key == retryid.Key(TimedID(running.NameOf(e), e.FirstTime(), reason)) }
	return (e.Type == event.Usage || e.Type == event.Renew) && (has("meter") || has("meter "+Amounts(e, false)))
}

// hasTrackersSets reports whether a tracker may have filled in an event's sizes and dimensions. A tracker fills them in
// from the changes that it knows, so the next tracker may give the same change other sets. A meter whose daemon
// gave dimensions has the kind of id that covers the amounts, and those dimensions with them.
func hasTrackersSets(e *event.Event) bool {
	return len(e.ID) == timedIDBytes && e.ID == idOfTrackersSets(e)
}

// idOfTrackersSets returns the id that an event has if a tracker filled in its sets, or "" if no tracker can have.
func idOfTrackersSets(e *event.Event) string {
	switch steps := stepsOf[e.Type]; {
	case e.Sizes == nil && e.Dimensions == nil || e.Sandbox == "":
		return ""
	case e.Type == event.Usage:
		return TimedID(running.NameOf(e), e.FirstTime(), "meter")
	case e.Tracked && len(steps) > 0:
		return TimedID(running.NameOf(e), e.FirstTime(), steps[0])
	}
	return ""
}

// landedContent is the contentHash of a landed event, which has only the key of its id if that id was local.
func (w *scratch) landedContent(e *event.Event, key uint64) uint32 {
	named := *e
	if e.ID == "" {
		if id := idOfTrackersSets(e); id != "" && retryid.Key(id) == key {
			named.ID = id
		}
	}
	return w.contentHash(&named)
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
