package host

import (
	"fmt"
	"reflect"
	"sync"
	"time"

	"github.com/larchpoint/plimsoll/cell"
)

// twinsWithin is how long a recorded meter is remembered. An equal meter that comes later is taken for a repeat.
const twinsWithin = time.Second

// recentMeters finds twins. A twin is a meter that the daemon made separately from an earlier one, but that has the same
// sandbox, microsecond and amounts. The journal would take a twin for a repeat, and its usage would go unbilled.
type recentMeters struct {
	mu     sync.Mutex
	byKey  map[meterKey]*recordedMeter
	oldest []*recordedMeter // in the order of recording
}

type meterKey struct {
	Name
	microsecond int64
	amounts     string
}

type recordedMeter struct {
	key          meterKey
	at, recorded time.Time
	meters       reflect.Value // the daemon's own map, which is never read
}

// admit refuses a twin, and remembers any other meter until twinsWithin has passed or forget is called.
func (r *recentMeters) admit(c *Change) (forget func(), err error) {
	if c.Step != Meter || len(c.Meters) == 0 {
		return func() {}, nil
	}
	key := meterKey{c.Name, c.At.UnixMicro(), fmt.Sprintf("%#v%#v", c.Meters, c.Dimensions)}
	given := &recordedMeter{key, c.At, time.Now(), reflect.ValueOf(c.Meters)}
	if given.isTwinOf(r.firstLike(given)) {
		return nil, cell.Errorf(cell.IDConflict, "sandbox %.200q has just had an equal meter with that time, and the two would count as one: date each meter with host.Now", c.Sandbox)
	}
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.remove(given)
	}, nil
}

// firstLike returns the remembered meter that has the same key. If there is none, it remembers and returns the given meter.
func (r *recentMeters) firstLike(given *recordedMeter) *recordedMeter {
	r.mu.Lock()
	defer r.mu.Unlock()
	for len(r.oldest) > 0 && given.recorded.Sub(r.oldest[0].recorded) >= twinsWithin {
		r.remove(r.oldest[0])
		r.oldest[0], r.oldest = nil, r.oldest[1:]
	}
	if r.byKey[given.key] == nil {
		r.byKey[given.key] = given
		r.oldest = append(r.oldest, given)
	}
	return r.byKey[given.key]
}

// remove needs the lock.
func (r *recentMeters) remove(m *recordedMeter) {
	if r.byKey[m.key] == m {
		delete(r.byKey, m.key)
	}
}

// isTwinOf takes a meter with the same key. A Change that is given again has the same map. A Change that was stored and
// read back has the same time, perhaps cut to microseconds. Equal times in whole milliseconds show neither.
func (m *recordedMeter) isTwinOf(first *recordedMeter) bool {
	if m.meters.Pointer() == first.meters.Pointer() {
		return false
	}
	a, b := time.Duration(m.at.Nanosecond()), time.Duration(first.at.Nanosecond())
	if a == b {
		return a%time.Millisecond == 0
	}
	return a%time.Microsecond != 0 && b%time.Microsecond != 0
}
