package running

import (
	"math"

	"github.com/larchpoint/plimsoll/event"
)

// A table can be lost along with the events that it was drawn from. Its census is small enough to be kept where that
// cannot happen, and says how many sandboxes the next table lacks. They count as running until they are heard of again.

// NoLease stands for the lease of a sandbox that runs until it is stopped.
const NoLease = math.MaxInt64

// Census is some running sandboxes, with no names. The zero value has none.
type Census struct {
	Count   int   `json:"count"`
	LeaseMS int64 `json:"lease_ms,string"` // the longest, or NoLease
}

func (c Census) with(count int, leaseMS int64) Census {
	if count <= 0 {
		return c
	}
	if leaseMS <= 0 {
		leaseMS = NoLease
	}
	return Census{min(c.Count+count, math.MaxInt32), max(c.LeaseMS, leaseMS)}
}

// Census is of all that may be running, listed or not.
func (t *Table) Census() Census {
	all := t.Lost
	for e := range t.all {
		if e.live && !e.unclaimed {
			all = all.with(1, e.longestLease())
		}
	}
	for _, set := range t.nameless {
		all = all.with(len(set.hashes), set.leaseMS)
	}
	return all
}

// Replace takes it that the table stands in for a lost one, which had that census.
func (t *Table) Replace(was Census) {
	t.Lost = Census{}.with(was.Count-t.Census().Count, was.LeaseMS)
}

// Unlisted is about how many sandboxes without names may still run, if none has been renewed for so many milliseconds.
// It forgets the lost ones if none can.
func (t *Table) Unlisted(silentMS int64) (count int) {
	if t.Lost.LeaseMS <= silentMS {
		t.Lost = Census{}
	}
	for _, set := range t.nameless {
		if set.leaseMS > silentMS {
			count += len(set.hashes)
		}
	}
	return count + min(t.Lost.Count, MaxSandboxes)
}

// noteFirst takes the first event of an entry. If only a running sandbox has such an event, and the sandbox was not nameless,
// it is one of the lost. A reap may be of one that slept.
func (t *Table) noteFirst(e *entry, kind event.Type) {
	if e.leaseAtMost == 0 && (kind == event.Renew || kind == event.Hibernate) {
		e.leaseAtMost = t.Lost.LeaseMS
		t.Lost = Census{}.with(t.Lost.Count-1, t.Lost.LeaseMS)
	}
}

// State is what a table takes a sandbox to be doing.
type State string

// One that has never had an event is Stopped.
const (
	Unknown State = ""
	Live    State = "running"
	Stopped State = "stopped"
)

// State is Unknown only if some running sandbox may have been forgotten without a trace.
func (t *Table) State(name Name) State {
	switch e := t.find(name); {
	case e != nil && e.live, e == nil && t.Holds(name):
		return Live
	case e == nil && (t.Lacking || t.Crowded):
		return Unknown
	}
	return Stopped
}

// Incomplete reports whether List may leave out a running sandbox.
func (t *Table) Incomplete() bool { return t.Lacking || t.Crowded || len(t.nameless) > 0 }
