package tracker

import (
	"encoding/hex"
	"fmt"
	"hash/maphash"
	"strconv"
	"time"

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
	id        string // tells the change from every other that this tracker has been given
	eventID   string // the id that the journal tries first
	amounts   string // see event.Hints, as for the next three
	reading   uint16
	slack     uint16
	neighbour *event.Neighbour
	hasEqual  bool // this tracker was given a change before that differs at most in its reading
	exact     bool // id covers the change's amounts
	repeat    bool // this tracker was given the change before
}

// recentChanges tells a change that is given again from another change with the same sandbox, step and time.
// Each map goes from the hash of an id to the hash of the amounts that were first given with that id.
type recentChanges struct{ newer, older map[uint64]uint64 }

// identify leaves the id of a resize or a change with meters to the journal, which knows what earlier trackers have saved.
func (r *recentChanges) identify(c *Change) (identity, error) {
	at, amounts := event.TimeOf(c.At), c.amounts()
	if c.ID != "" && len(c.Meters) > 0 && (c.Step == Meter || c.Step == Resize) {
		return r.noteExact(trackerid.MarkedID(c.Name, at, fmt.Sprintf("%s id %d %s %s", c.Step, len(c.ID), c.ID, amounts))), nil
	}
	found, err := r.identifyByOrder(c, amounts)
	if err != nil || len(c.Meters) == 0 && c.Step != Meter && c.Step != Resize {
		return found, err
	}
	if found.amounts = amounts; found.exact && c.Dimensions == nil && c.terms().sizes == nil { // the journal does not compare sets
		found.eventID = trackerid.TimedID(c.Name, at, string(c.Step))
	}
	if reading := c.reading(); c.Step == Meter && reading != 0 {
		found.hasEqual = found.repeat
		found.reading, found.id = reading, found.id+strconv.Itoa(int(reading))
		_, found.repeat = r.note(found.id, "")
	}
	return found, nil
}

// reading is the trackerid.Reading of what the daemon itself read.
func (c *Change) reading() uint16 { return trackerid.Reading(c.At, c.readUptime()) }

func (c *Change) readUptime() time.Duration {
	if c.UptimeDeduced {
		return 0
	}
	return c.Uptime.Elapsed
}

// allowForFloats is for a change with meters that a daemon has kept, perhaps with its time or uptime as a float. A saved change
// with nearly that reading is then the same change, unless this tracker has been given both. A repeat is never new.
func (r *recentChanges) allowForFloats(c *Change, found *identity) {
	if found.repeat || !found.hasEqual {
		found.slack = trackerid.Slack(c.At, c.readUptime())
	}
	other := *c
	var moved bool
	if other.At, moved = trackerid.OtherMicrosecond(c.At); !moved {
		return
	}
	if other.At.Before(c.At) && c.readUptime() != 0 { // a time that came with an uptime was in whole microseconds
		return
	}
	first, _ := new(recentChanges).identify(&other) // only an earlier change can cause a refusal
	at, amounts := event.TimeOf(other.At), c.amounts()
	if found.repeat || !r.has(first.eventID, amounts) && !r.has(exactID(&other, amounts), "") {
		found.neighbour = &event.Neighbour{Time: at, ID: first.eventID}
		found.amounts = amounts
	}
}

// identifyByOrder gives a change the id that every release has given it. The first change with a sandbox, step and time has
// an id made of those three. A later meter or resize with other amounts has an id that covers the amounts too.
// So has every meter with dimensions of its own, since the journal does not compare the dimensions of the other meters.
// A sandbox cannot start or stop twice at one time, so a second take or stop with other amounts is refused.
func (r *recentChanges) identifyByOrder(c *Change, amounts string) (identity, error) {
	if c.Step == Meter && c.Dimensions != nil {
		return r.identifyExactly(c, amounts), nil
	}
	id := trackerid.TimedID(c.Name, event.TimeOf(c.At), string(c.Step))
	same, seen := r.note(id, amounts)
	switch {
	case !seen:
		return identity{id: id, eventID: id}, nil
	case same || c.Step.Stops() && len(c.Meters) == 0:
		return identity{id: id, eventID: id, repeat: true}, nil
	case c.Step.Takes() || c.Step.Stops():
		return identity{}, errOtherAmounts(c.Sandbox, c.Step)
	}
	return r.identifyExactly(c, amounts), nil
}

// identifyExactly gives a change the id that covers its amounts.
func (r *recentChanges) identifyExactly(c *Change, amounts string) identity {
	return r.noteExact(exactID(c, amounts))
}

func exactID(c *Change, amounts string) string {
	return trackerid.TimedID(c.Name, event.TimeOf(c.At), string(c.Step)+" "+amounts)
}

func (r *recentChanges) noteExact(id string) identity {
	_, seen := r.note(id, "")
	return identity{id: id, eventID: id, exact: true, repeat: seen}
}

// amounts stands for all that a change says which is billed.
func (c *Change) amounts() string {
	own, e := c.terms(), event.Event{Values: valuesOf(c.Meters)}
	own.fill(&e, 0)
	own.dimensions = labelsOf(c.Dimensions)
	return trackerid.Amounts(&e, c.Step.Sizes()) + own.setsKey()
}

func errOtherAmounts(sandbox string, step Step) error {
	if step == Meter || step == Resize {
		return cell.Errorf(cell.IDConflict, "sandbox %.200q has a %s at that time from before the upgrade, with other amounts or labels. "+
			"If this is the same usage, nothing more is needed. If it is new, give it an id", sandbox, step)
	}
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

// has reports whether an id was first noted with some amounts.
func (r *recentChanges) has(id, amounts string) bool {
	key, given := maphash.String(hashSeed, id), maphash.String(hashSeed, amounts)
	return r.newer[key] == given || r.older[key] == given
}

// forget takes back the id of a change that was refused.
func (r *recentChanges) forget(id string) {
	key := maphash.String(hashSeed, id)
	delete(r.newer, key)
	delete(r.older, key)
}
