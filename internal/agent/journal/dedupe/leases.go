package dedupe

import (
	"slices"
	"strings"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retime"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
	"github.com/larchpoint/plimsoll/internal/agent/journal/trackerid"
)

// A daemon may change its lease between two tries of one event. The retry is a repeat all the same. But the
// sandbox's next event counts on the retry's lease, so it is left out only if the one that has landed does as well.
// A meter is left out in any case, as it would be billed twice.

// otherLease is a landed event whose id the journal has with other content.
type otherLease struct {
	twin  uint64 // see retryKey
	bare  uint64 // see bareKey
	at    event.Time
	lease time.Duration
	meter bool
	// otherTime says that the two were given different times. Only a named change of a history can be a repeat all the same.
	otherTime bool
}

func leaseOf(e *event.Event) (lease time.Duration, given bool) {
	i := slices.IndexFunc(e.Values, func(v event.Value) bool { return v.Name == event.LeaseMS })
	if i < 0 {
		return 0, false
	}
	return time.Duration(e.Values[i].Amount) * time.Millisecond, true
}

// LeaseRetries finds such retries in a walk of the journal.
type LeaseRetries struct {
	Landed map[uint64]otherLease       // by the key of the id
	open   map[running.Name]leaseRetry // those that the sandbox's next event decides
}

type leaseRetry struct {
	place
	from, until event.Time // its own time, and the end of the landed lease
	weighty     bool
}

// retryKey stands for an event's content, but for its lease. It also leaves out the size of a tracker's meter,
// which is only what that tracker took it to be: one of the two may have heard of a resize late. For the same reason it leaves
// out the sizes and dimensions that a tracker may have added, and a change's labels. Any other daemon means the dimensions that it gives.
func (w *Scratch) retryKey(e *event.Event, key uint64) uint64 {
	bare := *e
	if trackerid.IsTrackersMeter(e, key) {
		bare.Values = slices.DeleteFunc(slices.Clone(e.Values), func(v event.Value) bool { return !trackerid.IsMeter(v) })
		bare.Type = event.Usage
	}
	if e.Tracked || trackerid.IsTrackersMeter(e, key) {
		bare.Sizes, bare.Dimensions, bare.Labels = nil, nil, nil
	}
	return w.TwinKey(&bare, event.Unset)
}

// bareKey stands for an event without its sets and labels. It is for a named or marked id, since only the id's key may have landed.
func (w *Scratch) bareKey(e *event.Event) uint64 {
	bare := *e
	bare.Sizes, bare.Dimensions, bare.Labels = nil, nil, nil
	return w.TwinKey(&bare, event.Unset)
}

// NoteLanded takes a landed event whose id the journal has with other content, or with a slightly other time.
func (l *LeaseRetries) NoteLanded(key uint64, e *event.Event, otherTime bool, w *Scratch) {
	lease, given := leaseOf(e)
	meter := slices.ContainsFunc(e.Values, trackerid.IsMeter)
	if !given && !meter && !e.Tracked {
		return
	}
	if l.Landed == nil {
		l.Landed, l.open = map[uint64]otherLease{}, map[running.Name]leaseRetry{}
	}
	l.Landed[key] = otherLease{w.retryKey(e, key), w.bareKey(e), retime.Billed(e), lease, meter, otherTime}
}

// Repeats reports whether a saved event is such a retry, and can be left out whatever follows it.
func (l *LeaseRetries) Repeats(at place, key uint64, e *event.Event, w *Scratch) bool {
	first, unlike := l.Landed[key]
	if unlike && (trackerid.HasNamedID(e) || trackerid.HasMarkedID(e)) && first.bare == w.bareKey(e) {
		return true
	}
	if !unlike || first.otherTime || first.twin != w.retryKey(e, key) {
		return false
	}
	lease, given := leaseOf(e)
	if first.meter || e.Tracked || given && lease <= first.lease {
		return true
	}
	if given {
		name := running.Name{Tenant: strings.Clone(e.Tenant), Sandbox: strings.Clone(e.Sandbox)}
		l.open[name] = leaseRetry{at, retime.Billed(e), first.at.Add(first.lease), IsWeighty(e)}
	}
	return false
}

// Follow takes each event of the walk in turn, and leaves out the retry before it if the landed lease reaches that far.
func (l *LeaseRetries) Follow(epoch event.Epoch, e *event.Event, leaveOut func(at place, weighty bool)) {
	retry, open := l.open[running.NameOf(e)]
	if !open || !e.Type.IsLifecycle() || retry.Epoch != epoch || retime.Billed(e) < retry.from {
		return
	}
	delete(l.open, running.NameOf(e))
	if _, ownLease := leaseOf(e); (ownLease || running.Stops(e.Type)) && retime.Billed(e) <= retry.until {
		leaveOut(retry.place, retry.weighty)
	}
}

// IsWeighty reports whether a repeat of the event would change a bill.
func IsWeighty(e *event.Event) bool {
	return e.Type != event.Renew || slices.ContainsFunc(e.Values, trackerid.IsMeter)
}
