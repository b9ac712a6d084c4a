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

// coarseMeters knows each meter by the hash of its sandbox, time and amounts.
type coarseMeters struct {
	objects map[uint64]any
	onlyOf  map[any]uint64 // the meter of an object, or zero if the daemon uses that object for several
}

// Admit refuses a twin. The object, if any, is the daemon's memory that holds the amounts. A meter that comes again in
// the same object is no twin, unless the daemon has used that object for another meter too.
// If the change's call then fails, call forget unless it is nil, since the daemon may give the change again to retry.
func (t *Twins) Admit(c *Change, object any) (forget func(), err error) {
	isFine := time.Duration(c.At.Nanosecond())%time.Millisecond != 0
	if c.Step != Meter || isFine || len(c.Meters) == 0 || c.ID != "" {
		return nil, nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	key := maphash.String(hashSeed, trackerid.TimedID(c.Name, event.TimeOf(c.At), c.amounts()))
	if reading := c.reading(); reading != 0 { // the journal compares only that, which all of a process's uptimes share
		key += uint64(reading)
		object = [2]uint64{key, uint64(c.readUptime())}
	}
	if t.newer.hasTwin(key, object) || t.older.hasTwin(key, object) {
		return nil, c.refusal(cell.IDConflict, "an equal meter with that time was recorded before. If this is the same usage, nothing more is needed. "+
			"If it is new, give it an id, as the time is too coarse to tell the two apart")
	}
	t.remember(key, object)
	return func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		delete(t.newer.objects, key)
		delete(t.older.objects, key)
	}, nil
}

func (m *coarseMeters) hasTwin(key uint64, object any) bool {
	first, seen := m.objects[key]
	return seen && (object == nil || object != first || m.onlyOf[object] != key)
}

func (t *Twins) remember(key uint64, object any) {
	if t.newer.objects == nil || max(len(t.newer.objects), len(t.newer.onlyOf)) == maxRemembered {
		t.newer, t.older = coarseMeters{map[uint64]any{}, map[any]uint64{}}, t.newer
	}
	t.newer.objects[key] = object
	if only, used := t.newer.onlyOf[object]; used && only != key {
		key = 0
	}
	t.newer.onlyOf[object] = key
}
