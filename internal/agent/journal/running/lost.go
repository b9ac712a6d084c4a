package running

import (
	"math"

	"github.com/larchpoint/plimsoll/event"
)

// A table can be lost along with the events that it was drawn from. Its census is small enough to be kept where that
// cannot happen, and says how many sandboxes the next table lacks. They count as running until they are heard of again.

// Census is some running sandboxes, with no names. The zero value has none.
type Census struct {
	Count   int   `json:"count"`
	LeaseMS int64 `json:"lease_ms,string"` // the longest, or noLease
}

func (c Census) with(count int, leaseMS int64) Census {
	if count <= 0 {
		return c
	}
	if leaseMS <= 0 {
		leaseMS = noLease
	}
	return Census{min(c.Count+count, math.MaxInt32), max(c.LeaseMS, leaseMS)}
}

// Census is of all that may be running, listed or not.
func (t *Table) Census() Census {
	all := t.lost
	for e := range t.all {
		if e.live && !e.unclaimed {
			all = all.with(1, e.longestLease())
		}
	}
	for _, set := range t.dropped {
		all = all.with(len(set.hashes), set.leaseMS)
	}
	if t.spilledLeaseMS > 0 { // nothing counts those
		all = all.with(math.MaxInt32, t.spilledLeaseMS)
	}
	return all
}

// Lost is those that the table is known to lack.
func (t *Table) Lost() Census { return t.lost }

// RestoreLost takes what Lost returned.
func (t *Table) RestoreLost(lost Census) { t.lost = lost }

// Replace takes it that the table stands in for a lost one, which had that census.
func (t *Table) Replace(was Census) {
	t.lost = Census{}.with(was.Count-t.Census().Count, was.LeaseMS)
}

// Lapse forgets the lost ones if none can have gone for so many milliseconds with no renew.
func (t *Table) Lapse(silentMS int64) {
	if t.lost.LeaseMS <= silentMS {
		t.lost = Census{}
	}
}

// noteFirst takes the first event of an entry. If only a running sandbox has such an event, and the name was not dropped,
// it is one of the lost. A reap may be of one that slept.
func (t *Table) noteFirst(e *entry, kind event.Type) {
	if e.leaseAtMost == 0 && (kind == event.Renew || kind == event.Hibernate) {
		e.leaseAtMost = t.lost.LeaseMS
		t.lost = Census{}.with(t.lost.Count-1, t.lost.LeaseMS)
	}
}
