package tracker

import (
	"hash/maphash"
	"sync"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/trackerid"
)

// Twins finds the meters that only a coarse time makes equal to an earlier one. Nothing tells such a twin from a change that is
// given again, so the journal would confirm it and bill nothing. The zero value is ready, and its methods may be called concurrently.
type Twins struct {
	mu           sync.Mutex
	newer, older coarseMeters
}

// coarseMeters knows each meter by a key: the hash of its sandbox, time and amounts, plus its reading.
type coarseMeters struct {
	origins  map[uint64]origin
	readings map[uint64]int // how many keys each hash has
	onlyOf   map[any]uint64 // the meter of an object, or zero if the daemon uses that object for several
}

// origin is what may show that a meter is given again.
type origin struct {
	object any
	uptime time.Duration // zero if it gives no reading
}

// Admit refuses a twin. The object, if any, is the daemon's memory that holds the amounts. A meter that comes again in
// the same object is no twin, unless the daemon has used that object for another meter too. Where there are no objects, the same uptime shows a repeat.
// Elsewhere it does not, since host.Now gives one uptime for some microseconds.
// If the change's call then fails, call forget unless it is nil, since the daemon may give the change again to retry.
func (t *Twins) Admit(c *Change, object any) (forget func(), err error) {
	isFine := time.Duration(c.At.Nanosecond())%time.Millisecond != 0
	if c.Step != Meter || isFine || len(c.Meters) == 0 || c.ID != "" {
		return nil, nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	hash := maphash.String(hashSeed, trackerid.TimedID(c.Name, event.TimeOf(c.At), c.amounts()))
	key, from := hash+uint64(c.reading()), origin{object: object}
	if key != hash {
		from.uptime = c.readUptime()
	}
	if t.newer.hasTwin(hash, key, from) || t.older.hasTwin(hash, key, from) {
		return nil, c.refusal(cell.IDConflict, "an equal meter with that time was recorded before. If this is the same usage, nothing more is needed. "+
			"If it is new, give it an id, as the time is too coarse to tell the two apart")
	}
	t.remember(hash, key, from)
	return func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.newer.forget(hash, key)
		t.older.forget(hash, key)
	}, nil
}

// hasTwin compares as the journal does, for which a meter with no reading equals one with any reading.
func (m *coarseMeters) hasTwin(hash, key uint64, from origin) bool {
	first, seen := m.origins[key]
	switch {
	case !seen:
		_, hasBare := m.origins[hash]
		return hasBare || key == hash && m.readings[hash] > 0
	case from.object == nil:
		return from != first || from.uptime == 0
	}
	return from != first || m.onlyOf[from.object] != key
}

func (m *coarseMeters) forget(hash, key uint64) {
	if _, seen := m.origins[key]; !seen {
		return
	}
	delete(m.origins, key)
	if m.readings[hash]--; m.readings[hash] == 0 {
		delete(m.readings, hash)
	}
}

func (t *Twins) remember(hash, key uint64, from origin) {
	if t.newer.origins == nil || max(len(t.newer.origins), len(t.newer.onlyOf)) == maxRemembered {
		t.newer, t.older = coarseMeters{map[uint64]origin{}, map[uint64]int{}, map[any]uint64{}}, t.newer
	}
	if _, seen := t.newer.origins[key]; !seen {
		t.newer.readings[hash]++
	}
	t.newer.origins[key] = from
	if only, used := t.newer.onlyOf[from.object]; used && only != key {
		key = 0
	}
	t.newer.onlyOf[from.object] = key
}
