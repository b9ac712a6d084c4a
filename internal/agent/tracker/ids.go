package tracker

import (
	"encoding/hex"
	"fmt"
	"hash/maphash"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/trackerid"
)

// maxRemembered is the fewest recent changes that a tracker recognizes by itself. The journal recognizes the rest.
const maxRemembered = 1 << 15

var hashSeed = maphash.MakeSeed()

// tag names a change in its event and in its heard notes. It is the start of the change's id.
type tag [event.ChangeBytes / 2]byte

// tagOf takes an id in the form of a UUID.
func tagOf(id string) (t tag) {
	_, _ = hex.Decode(t[:], []byte(id[:8]+id[9:13])) // package trackerid gives only hex digits there
	return t
}

func (t tag) String() string { return hex.EncodeToString(t[:]) }

// identity is what the recent changes say of a change that has just been given.
type identity struct {
	id         string
	former     []event.FormerID // see event.Hints, as for the next
	mustRepeat bool
	named      bool // its daemon gave it an id
	repeat     bool // this tracker was given the change before

	hasReading   bool // it is a meter that release 0.5.0 told from equal ones by its reading
	followsEqual bool // this tracker has been given such an equal one
}

// recentChanges tells a change that is given again from another change with the same id.
// Each map goes from the hash of an id to the hash of the content that was first given with that id.
type recentChanges struct{ newer, older map[uint64]uint64 }

// identify names a change by its daemon's id, or else by its step and time. One name has one content.
// A history may also have changes that only release 0.5.0 could tell apart.
func (r *recentChanges) identify(c *Change, history bool) (found identity, err error) {
	at, amounts := event.TimeOf(c.At), c.amounts()
	if c.ID == "" {
		return r.identifyByTime(c, amounts, history)
	}
	content := fmt.Sprint(c.Step, int64(at), amounts)
	found = identity{id: trackerid.NamedID(c.Name, c.ID), named: true}
	same, seen := r.note(found.id, content)
	switch {
	case seen && !same && !history:
		return identity{}, errConflict(c.Sandbox, c.Step, true)
	case seen && !same: // 0.5.0 let changes of different times share an id
		found.id, found.mustRepeat = trackerid.NamedID(c.Name, c.ID+"\xff"+content), true
		_, seen = r.note(found.id, content)
	}
	found.repeat, found.former = seen, r.formerIDs(c, history)
	return found, nil
}

func (r *recentChanges) identifyByTime(c *Change, amounts string, history bool) (identity, error) {
	id := c.timedID()
	same, seen := r.note(id, amounts)
	switch mayShareTime := history && (c.Step == Meter || c.Step == Resize); {
	case mayShareTime && (len(c.Meters) > 0 || !same):
		return r.identifyByContent(c, amounts), nil
	case same || c.Step.Stops() && len(c.Meters) == 0:
		return identity{id: id, repeat: seen, former: r.formerIDs(c, history)}, nil
	}
	return identity{}, errConflict(c.Sandbox, c.Step, false)
}

func (c *Change) timedID() string {
	return trackerid.TimedID(c.Name, event.TimeOf(c.At), string(c.Step))
}

// amounts stands for all that a change says which is billed.
func (c *Change) amounts() string {
	own, e := c.terms(), event.Event{Values: valuesOf(c.Meters)}
	own.fill(&e, 0)
	own.dimensions = labelsOf(c.Dimensions)
	return trackerid.Amounts(&e, c.Step.Sizes()) + own.setsKey()
}

func errConflict(sandbox string, step Step, named bool) error {
	if named {
		return cell.Errorf(cell.IDConflict, "sandbox %.200q already has a change with the id of this %s, and another time, step or amounts: "+
			"give each change an id that its sandbox's name has never had", sandbox, step)
	}
	return cell.Errorf(cell.IDConflict, "sandbox %.200q already has a %s at that time, and this may be another: if it is, give it an id", sandbox, step)
}

// note remembers an id. It reports whether the id was seen before, and whether its content is the first that it had.
func (r *recentChanges) note(id, content string) (same, seen bool) {
	key, given := maphash.String(hashSeed, id), maphash.String(hashSeed, content)
	if first, seen := r.newer[key]; seen {
		return first == given, true
	}
	first, seen := r.older[key]
	if !seen {
		first = given
	}
	if r.newer == nil || len(r.newer) == maxRemembered {
		r.newer, r.older = map[uint64]uint64{}, r.newer
	}
	r.newer[key] = first
	return first == given, seen
}

// has reports whether an id has been noted.
func (r *recentChanges) has(id string) bool {
	key := maphash.String(hashSeed, id)
	return r.newer[key] != 0 || r.older[key] != 0
}

// forget takes back the id of a change that was refused.
func (r *recentChanges) forget(id string) {
	key := maphash.String(hashSeed, id)
	delete(r.newer, key)
	delete(r.older, key)
}
