package retryid

import (
	"cmp"
	"encoding/binary"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/clue"
)

const entryBytes = 34

var le = binary.LittleEndian

// Position is a place in a journal: just after one event. Epochs only rise, so positions are ordered.
type Position struct {
	Epoch event.Epoch `json:"epoch"`
	Seq   event.Seq   `json:"seq"`
}

// Compare orders positions by epoch, then seq.
func (p Position) Compare(q Position) int {
	return cmp.Or(cmp.Compare(p.Epoch, q.Epoch), cmp.Compare(p.Seq, q.Seq))
}

// Before reports whether p is the earlier position.
func (p Position) Before(q Position) bool { return p.Compare(q) < 0 }

func later(p, q Position) Position {
	if p.Before(q) {
		return q
	}
	return p
}

// Entry is what an id got the first time. It stands for the id and its event by 64 and 32 bits of
// hash. A collision of ids is refused as a conflict; passing as a duplicate takes a collision of all 96.
type Entry struct {
	Key uint64
	Position
	Time    event.Time
	Content uint32
	Asked   Asked
	Moved   bool
}

// Repeats reports whether two events with one id are tries of the same. A retry may come with a new hold, or
// with the true time that the first try left out.
func (e *Entry) Repeats(other *Entry) bool {
	return e.Content == other.Content && !e.Asked.Contradicts(other.Asked)
}

// Key hashes an id.
func Key(id string) uint64 { return clue.Hash(id) }

// Asked is 15 bits that stand for the time which a caller gave. It is zero if the caller gave none.
type Asked uint16

// AskedFor returns the Asked of a time, which may be Unset.
func AskedFor(t event.Time) Asked {
	if t == event.Unset {
		return 0
	}
	return Asked(t%askedPrime) + 1
}

// askedPrime is a prime so that no round difference between two times is missed.
const askedPrime = 32749

// AskedByTracker is the Asked of a tracker's change of release 0.5.0, whose id stands for its time. AskedFor never returns it.
const AskedByTracker Asked = movedBit - 1

// Reading returns what release 0.5.0 added to the time of a meter to tell it from equal ones, or zero.
func (a Asked) Reading(t event.Time) uint16 {
	if !a.IsTime() {
		return 0
	}
	return uint16((a + askedPrime - AskedFor(t)) % askedPrime)
}

// IsTime reports whether a stands for a time, and so has any reading.
func (a Asked) IsTime() bool { return a != 0 && a != AskedByTracker }

// Contradicts reports whether two tries both gave a time, and not the same one.
func (a Asked) Contradicts(b Asked) bool { return a.IsTime() && b.IsTime() && a != b }

const movedBit = 1 << 15

func (e *Entry) timing() uint16 {
	if e.Moved {
		return uint16(e.Asked) | movedBit
	}
	return uint16(e.Asked)
}

func (e *Entry) setTiming(bits uint16) {
	e.Asked = Asked(bits &^ movedBit)
	e.Moved = bits&movedBit != 0
}

func appendEntry(dst []byte, e *Entry) []byte {
	dst = le.AppendUint64(dst, e.Key)
	dst = le.AppendUint64(dst, uint64(e.Time))
	dst = le.AppendUint64(dst, uint64(e.Seq))
	dst = le.AppendUint32(dst, uint32(e.Epoch))
	dst = le.AppendUint32(dst, e.Content)
	return le.AppendUint16(dst, e.timing())
}

func parseEntry(data []byte) Entry {
	e := Entry{
		Key:      le.Uint64(data),
		Time:     event.Time(le.Uint64(data[8:])),
		Position: Position{event.Epoch(le.Uint32(data[24:])), event.Seq(le.Uint64(data[16:]))},
		Content:  le.Uint32(data[28:]),
	}
	e.setTiming(le.Uint16(data[32:]))
	return e
}

// Unknown is the time of a save that had no good clock. The next known time takes its place.
const Unknown = event.MaxTime

// Age is how old a group of ids is.
type Age struct {
	Saved event.Time // when the last was saved, or Unknown
	Dated event.Time // the latest time that a caller gave, or Unset
}

// include adds ids that were saved after those of a.
func (a *Age) include(later Age) {
	a.Saved = later.Saved
	a.Dated = max(a.Dated, later.Dated)
}

// ahead reports whether a caller's clock was so fast that reach leaves out a retry.
func (a Age) ahead() bool { return a.Dated > a.reach() }

// reach is the latest own time that a retry of these events can have, if their clock was sound.
func (a Age) reach() event.Time {
	return max(a.Saved, min(a.Dated, a.Saved.Add(MaxAhead)))
}
