package fold

import (
	"slices"
	"sync"
	"unsafe"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
)

// overtaken is consecutive events of a sandbox in one journal, among which a later event is placed.
// The Folder takes them from its trail, so that the Book need not read the cell again for them.
type overtaken struct {
	Host   uint32
	Epoch  event.Epoch
	grain  event.Time // once this has been billed, so have they and the late event
	Events []rules.Sighting
}

func (o *overtaken) bytes() int64 {
	const inMap = 64
	return inMap + int64(unsafe.Sizeof(*o)) + int64(cap(o.Events))*int64(unsafe.Sizeof(rules.Sighting{}))
}

// Overtakings holds those from when they are folded until they are billed. It is never saved, and
// takes no more when it is full: what it lacks is read again.
type Overtakings struct {
	mu          sync.Mutex
	byKey       map[ident.Key][]overtaken
	bytes, kept int64      // now, and after the last sweep
	sweptAt     event.Time // how far the Book had then come
}

// sweep forgets what has been billed.
func (o *Overtakings) sweep(reached event.Time) {
	old := o.byKey
	o.byKey, o.bytes = map[ident.Key][]overtaken{}, 0
	for k, list := range old {
		for _, one := range list {
			if one.grain >= reached {
				o.add(&k, one)
			}
		}
	}
	o.kept, o.sweptAt = o.bytes, reached
}

func (o *Overtakings) add(k *ident.Key, one overtaken) {
	o.byKey[*k] = append(o.byKey[*k], one)
	o.bytes += one.bytes()
}

// note keeps some events of a sandbox, if they fit in room bytes. The Book has billed up to reached.
func (o *Overtakings) note(k *ident.Key, one overtaken, room int64, reached event.Time) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.byKey == nil || reached != o.sweptAt && o.bytes >= min(2*o.kept, room) {
		o.sweep(reached)
	}
	if o.bytes < room {
		o.add(k, one)
	}
}

// Of returns the events that are kept for a sandbox.
func (o *Overtakings) Of(k *ident.Key) []overtaken {
	o.mu.Lock()
	defer o.mu.Unlock()
	return slices.Clone(o.byKey[*k])
}
