package rules

import (
	"encoding/binary"
	"encoding/hex"

	"github.com/larchpoint/plimsoll/event"
)

// Boot is an event.Boot as a number, or Untracked. It also says whether a tracked event landed at level 3 or 4, so no step
// has tracked events from both sides of those levels.
type Boot uint64

// The values of Boot that name no boot.
const (
	Untracked Boot = iota // the event has no boot field
	Unwatched             // the event's boot is empty
)

// These bits are in no boot's name, which is ASCII.
const level3Bit, level4Bit Boot = 0x80, 0x8000

// BootOf returns the boot of a shape's events, which landed at some level.
func BootOf(shape *event.Shape, level int) Boot {
	if !shape.Tracked {
		return Untracked
	}
	boot := Unwatched
	if len(shape.Boot) == event.BootBytes {
		boot = Boot(binary.BigEndian.Uint64([]byte(shape.Boot))).Name()
	}
	if level >= 3 {
		boot |= level3Bit
	}
	if level >= 4 {
		boot |= level4Bit
	}
	return boot
}

// Name returns the boot without its level.
func (b Boot) Name() Boot { return b &^ (level3Bit | level4Bit) }

// AtLevel3 reports whether the event is tracked, and landed at level 3 or above.
func (b Boot) AtLevel3() bool { return b&level3Bit != 0 }

// AtLevel4 is the same for level 4.
func (b Boot) AtLevel4() bool { return b&level4Bit != 0 }

// Guessed is event.Boot.Guessed.
func (b Boot) Guessed() bool { return byte(b>>56) == event.GuessedBootPrefix[0] }

// Doubtful reports whether rule 13 lists the time between two events that both have this boot.
func (b Boot) Doubtful() bool { return b.Name() == Unwatched || b.Guessed() }

// Change is event.Event.Change as bytes. The zero value means that an event has none.
type Change [event.ChangeBytes / 2]byte

// ChangeOf returns the change that a shape's events name.
func ChangeOf(shape *event.Shape) (c Change) {
	if len(shape.Change) != event.ChangeBytes {
		return c
	}
	_, _ = hex.Decode(c[:], []byte(shape.Change)) // the journal has checked the digits
	if c == (Change{}) {
		c[0] = 0xff // a name of all zeros is a name too
	}
	return c
}

// Marks are what the rules ask about a step's events, beyond their types and terms.
type Marks uint8

const (
	// noteBits hold the event.NoteKind of a note.
	noteBits Marks = 3
	// OnlyMeters marks a step whose takes and renews all landed at level 2, and have meters and no terms.
	OnlyMeters Marks = 1 << 2
	// SomeMeters marks a step in which that is true of some events and not of others.
	SomeMeters Marks = 1 << 3
	// WakeRead marks an untracked wake that has been read again for event.AssumedLabel. Folding
	// leaves that label out, because earlier releases did, and only rule 10 ever asks for it.
	WakeRead Marks = 1 << 4
	// WakeAssumed marks such a wake that has the label.
	WakeAssumed Marks = 1 << 5
	// AdoptAtLevel2 marks a step that begins with an adopt which landed at level 2, so that release 0.3 cannot have billed it.
	AdoptAtLevel2 Marks = 1 << 6
	// AdoptAtLevel3 is the same for level 3 and release 0.5.0. No adopt is a wake, so the two share a bit.
	AdoptAtLevel3 = WakeAssumed
	// Forced marks a forced reap; see event.AtExit.
	Forced Marks = 1 << 7

	meterMarks = OnlyMeters | SomeMeters
)

// MarksOf returns the marks that folding gives to a shape's events. An adopt also gets AdoptMarks.
func MarksOf(shape *event.Shape, level int) Marks {
	if level >= 2 && shape.OnlyMeters() {
		return OnlyMeters
	}
	return Marks(shape.Note)
}

// AdoptMarks returns the marks that say at which level an adopt landed.
func AdoptMarks(level int) Marks {
	switch {
	case level >= 3:
		return AdoptAtLevel2 | AdoptAtLevel3
	case level == 2:
		return AdoptAtLevel2
	}
	return 0
}

// StopMarks is MarksOf for a stop.
func StopMarks(kind event.Type, shape *event.Shape) Marks {
	if !shape.Tracked && event.IsForced(kind, shape.Labels) {
		return Forced
	}
	return 0
}

// RereadMarks is MarksOf for an event that has been read again.
func RereadMarks(kind event.Type, shape *event.Shape, level int) Marks {
	marks := MarksOf(shape, level)
	switch {
	case kind == event.Adopt:
		return marks | AdoptMarks(level)
	case kind != event.Wake || shape.Tracked:
		return marks
	case event.IsAssumed(shape.Labels):
		return marks | WakeRead | WakeAssumed
	}
	return marks | WakeRead
}

// Add makes the marks of a step allow for more renews, which have other marks.
func (m *Marks) Add(renews Marks) {
	if (*m^renews)&meterMarks != 0 {
		*m = *m&^OnlyMeters | SomeMeters
	}
}

// Note returns the kind of a note, or 0 for any other step.
func (m Marks) Note() event.NoteKind { return event.NoteKind(m & noteBits) }
