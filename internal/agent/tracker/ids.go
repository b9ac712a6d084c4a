package tracker

import (
	"encoding/hex"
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
	_, _ = hex.Decode(t[:], []byte(id[:8]+id[9:13])) // trackerid.TimedID gives only hex digits there
	return t
}

func (t tag) String() string { return hex.EncodeToString(t[:]) }

// identity is what the recent changes say of a change that has just been given.
type identity struct {
	id     string
	exact  bool // the id covers the change's amounts
	repeat bool // this tracker was given the change before
}

// recentChanges tells a change that is given again from another change with the same sandbox, step and time.
// Each map goes from the hash of an id to the hash of the amounts that were first given with that id.
type recentChanges struct{ newer, older map[uint64]uint64 }

// identify gives a change the id that every release has given it. The first change with a sandbox, step and time has
// an id made of those three. A later meter or resize with other amounts has an id that covers the amounts too.
// So has every meter with dimensions of its own, since the journal does not compare the dimensions of the other meters.
// A sandbox cannot start or stop twice at one time, so a second take or stop with other amounts is refused.
func (r *recentChanges) identify(c *Change) (identity, error) {
	at, amounts := event.TimeOf(c.At), c.amounts()
	if c.Step == Meter && c.Dimensions != nil {
		return r.identifyExactly(c, amounts), nil
	}
	id := trackerid.TimedID(c.Name, at, string(c.Step))
	same, seen := r.note(id, amounts)
	switch {
	case !seen:
		return identity{id: id}, nil
	case same || c.Step.Stops() && len(c.Meters) == 0:
		return identity{id: id, repeat: true}, nil
	case c.Step.Takes() || c.Step.Stops():
		return identity{}, errOtherAmounts(c.Sandbox, c.Step)
	}
	return r.identifyExactly(c, amounts), nil
}

// identifyExactly gives a change the id that covers its amounts.
func (r *recentChanges) identifyExactly(c *Change, amounts string) identity {
	id := trackerid.TimedID(c.Name, event.TimeOf(c.At), string(c.Step)+" "+amounts)
	_, seen := r.note(id, amounts)
	return identity{id: id, exact: true, repeat: seen}
}

// amounts stands for all that a change says which is billed.
func (c *Change) amounts() string {
	own, e := c.terms(), event.Event{Values: valuesOf(c.Meters)}
	own.fill(&e, 0)
	own.dimensions = labelsOf(c.Dimensions)
	return trackerid.Amounts(&e, c.Step.Sizes()) + own.setsKey()
}

func errOtherAmounts(sandbox string, step Step) error {
	return cell.Errorf(cell.IDConflict, "sandbox %.200q already has a %s at that time, with other amounts: give this one a time of its own", sandbox, step)
}

// note remembers an id. It reports whether the id was seen before, and whether that was with the same amounts.
func (r *recentChanges) note(id, amounts string) (same, seen bool) {
	key, given := maphash.String(hashSeed, id), maphash.String(hashSeed, amounts)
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

// forget takes back the id of a change that was refused.
func (r *recentChanges) forget(id string) {
	key := maphash.String(hashSeed, id)
	delete(r.newer, key)
	delete(r.older, key)
}
