package stamp

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/holds"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// soundTag names a checked clock.
var soundTag holds.Tag

// tagOf takes nil for a checked clock. The name alone would not do: a spell that a full disk kept
// from being saved leaves its name to another.
func tagOf(s *Spell) holds.Tag {
	if s == nil {
		return soundTag
	}
	le := binary.LittleEndian
	sum := crc32.ChecksumIEEE(le.AppendUint64(le.AppendUint64(nil, uint64(s.From)), uint64(s.Offset)))
	return holds.Tag(le.AppendUint32(nil, sum%(1<<24-1)+1))
}

// shiftHolds makes the floor wait for the holds that were taken by a clock that was ahead. None is
// raised, as a restart lets the floor begin at the time in its slot.
func (s *Clocks) shiftHolds(present, floor event.Time) {
	for token, h := range s.holds.All() {
		if p := s.ofHold(token, present); p != nil && !h.Shifted {
			read, _ := holds.TimeOf(token) // the journal made it
			h.End, h.Shifted = h.End+event.Time(*p.Shift), true
			h.Time = min(h.Time, max(read+event.Time(*p.Shift), floor))
		}
	}
}

// HoldTag returns the tag by which a new hold's token names the clock of a reading.
func (s *Clocks) HoldTag(at Reading, now clock.Now, floor event.Time) holds.Tag {
	return tagOf(s.Named(s.SpellOf(at, now, floor)))
}
