package flow

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// A biller reads the log in order, and a cell can land backlog faster than a biller takes it. So a window that is cut in a
// mass return would be billed only at the end of that. The leader therefore keeps the backlog that a biller has yet to read
// to about as much as that biller has read in the last tetherTime, which is then the most that a cut waits behind it.
const (
	tetherTime = 600 * time.Millisecond
	// leastUnread is the events of backlog that may always be unread, so that the allowance can grow from nothing.
	leastUnread = 1 << 20
	// A biller that has not spoken for tetherLapse holds nothing back.
	tetherLapse = 3 * time.Second
	// One entry of backlog lands in each trickleEvery whatever the billers say, so that a stuck one cannot stop the watermark.
	trickleEvery = 500 * time.Millisecond
)

// Tether paces the backlog of passed hosts by how fast billers read it, for one term of a leader. The zero Tether holds nothing back.
type Tether struct {
	// proposed counts the events of such backlog. entries has that count as it was before each entry that a biller may have yet to read.
	proposed   int
	entries    []tetherEntry
	proposedAt time.Duration
	billers    map[string][]reading // those of the last tetherTime, and one before them
}

type tetherEntry struct {
	index  uint64
	before int
}

// reading is how much of Tether.proposed a biller had read at a boot time.
type reading struct {
	at     time.Duration
	events int
}

// Proposed notes an entry with so many events of passed hosts' backlog.
func (t *Tether) Proposed(index uint64, events int, now clock.Now) {
	if events == 0 {
		return
	}
	if t.forgetLapsed(now); len(t.billers) > 0 {
		t.entries = append(t.entries, tetherEntry{index, t.proposed})
	}
	t.proposed, t.proposedAt = t.proposed+events, now.Boot
}

// Read notes that a biller has worked through the entries before index.
func (t *Tether) Read(biller string, index uint64, now clock.Now) {
	if t.forgetLapsed(now); t.billers == nil {
		t.billers = map[string][]reading{}
	}
	read := t.proposed
	if at, _ := slices.BinarySearchFunc(t.entries, index, func(e tetherEntry, index uint64) int { return cmp.Compare(e.index, index) }); at < len(t.entries) {
		read = t.entries[at].before
	}
	readings := append(t.billers[biller], reading{now.Boot, read})
	for len(readings) > 1 && now.Boot-readings[1].at >= tetherTime {
		readings = readings[1:]
	}
	t.billers[biller] = readings
	for _, r := range t.billers {
		read = min(read, r[len(r)-1].events)
	}
	for len(t.entries) > 0 && t.entries[0].before < read {
		t.entries = t.entries[1:]
	}
}

func (t *Tether) forgetLapsed(now clock.Now) {
	maps.DeleteFunc(t.billers, func(_ string, r []reading) bool { return now.Boot-r[len(r)-1].at > tetherLapse })
	if len(t.billers) == 0 {
		t.entries = nil
	}
}

// Taut reports whether more such backlog should wait for a biller.
func (t *Tether) Taut(now clock.Now) bool {
	if now.Boot-t.proposedAt >= trickleEvery {
		return false
	}
	for _, readings := range t.billers {
		first, last := readings[0], readings[len(readings)-1]
		lately := float64(last.events-first.events) * float64(tetherTime) / float64(max(last.at-first.at, tetherTime))
		if now.Boot-last.at <= tetherLapse && t.proposed-last.events >= max(int(lately), leastUnread) {
			return true
		}
	}
	return false
}
