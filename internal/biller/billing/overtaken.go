package billing

import (
	"slices"
	"sync"
	"unsafe"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
)

// overtaken is consecutive events of a sandbox in one journal, among which a later event is placed.
// The Folder takes them from its trail, so that the Book need not read the cell again for them.
type overtaken struct {
	host   uint32
	epoch  event.Epoch
	grain  event.Time // once this has been billed, so have they and the late event
	events []rules.Sighting
}

func (o *overtaken) bytes() int64 {
	const inMap = 64
	return inMap + int64(unsafe.Sizeof(*o)) + int64(cap(o.events))*int64(unsafe.Sizeof(rules.Sighting{}))
}

// overtakings holds those from when they are folded until they are billed. It is never saved, and
// takes no more when it is full: what it lacks is read again.
type overtakings struct {
	mu          sync.Mutex
	byKey       map[key][]overtaken
	bytes, kept int64      // now, and after the last sweep
	sweptAt     event.Time // how far the Book had then come
}

// sweep forgets what has been billed.
func (o *overtakings) sweep(reached event.Time) {
	old := o.byKey
	o.byKey, o.bytes = map[key][]overtaken{}, 0
	for k, list := range old {
		for _, one := range list {
			if one.grain >= reached {
				o.add(&k, one)
			}
		}
	}
	o.kept, o.sweptAt = o.bytes, reached
}

func (o *overtakings) add(k *key, one overtaken) {
	o.byKey[*k] = append(o.byKey[*k], one)
	o.bytes += one.bytes()
}

// noteOvertaken may overlap with the Book's other methods.
func (b *Book) noteOvertaken(k *key, one overtaken) {
	o, room, reached := &b.overtakings, b.MaxBytes/64, event.Time(b.reached.Load())
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.byKey == nil || reached != o.sweptAt && o.bytes >= min(2*o.kept, room) {
		o.sweep(reached)
	}
	if o.bytes < room {
		o.add(k, one)
	}
}

// uncover takes a visitor's overtaken renews out of the steps that hide them, and reports whether there were any.
func (b *Book) uncover(v *visitor) (found bool) {
	b.overtakings.mu.Lock()
	known := slices.Clone(b.overtakings.byKey[v.key])
	b.overtakings.mu.Unlock()
	for _, o := range known {
		took := v.takeApart(func(s *rules.Step) []rules.Step {
			if s.Host != o.host || s.Epoch != o.epoch {
				return nil
			}
			return s.Peel(o.events)
		})
		found = found || took
	}
	return found
}
