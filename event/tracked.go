package event

import (
	"fmt"
	"slices"
	"strings"
)

// The lengths of a Boot that is not empty, and of Event.Change.
const (
	BootBytes   = 8
	ChangeBytes = 12
)

// GuessedBootPrefix begins a Boot whose times the journal shifted by an estimate of its clock's error.
const GuessedBootPrefix = "~"

// Boot names the stretch of a host's uptime in which its journal saw an event's time. The host ran
// without a break between two events that have the same Boot. It is empty for a time that the
// journal did not watch, such as one between a shutdown and the next start.
type Boot string

// Valid reports whether b is empty, or is BootBytes printable ASCII characters other than the space.
func (b Boot) Valid() bool {
	return b == "" || len(b) == BootBytes && !strings.ContainsFunc(string(b), func(r rune) bool { return r <= ' ' || r > '~' })
}

// validChange reports whether text is ChangeBytes lower-case hex digits.
func validChange(text string) bool {
	return len(text) == ChangeBytes && !strings.ContainsFunc(text, func(r rune) bool { return r > 'f' || nibbles[r] == 0xFF })
}

// Guessed reports whether the times of this boot rest on an estimate of its clock's error.
func (b Boot) Guessed() bool { return strings.HasPrefix(string(b), GuessedBootPrefix) }

// NoteKind is the fact that an event of the type Note states. The numbers are stored.
type NoteKind uint8

// The kinds of note.
const (
	// Heard says that the change named in Event.Change was still the last known one at the note's time.
	Heard NoteKind = iota + 1
	// Sign says that the host was still up at the note's time, and knew of no stop of the sandbox.
	// With Event.Down, the journal says that the machine had been suspended since then.
	Sign
	// Missing says that the daemon could not find the sandbox at the note's time. With Event.Down, the journal says that a reboot has ended it.
	Missing
)

var noteNames = []string{"heard", "sign", "missing"}

// Valid reports whether k is one of the kinds of note.
func (k NoteKind) Valid() bool { return Heard <= k && k <= Missing }

func (k NoteKind) String() string {
	if !k.Valid() {
		return fmt.Sprintf("note(%d)", uint8(k))
	}
	return noteNames[k-Heard]
}

// ParseNoteKind returns the kind of note with the given name.
func ParseNoteKind(name string) (NoteKind, error) {
	i := slices.Index(noteNames, name)
	if i < 0 {
		return 0, fmt.Errorf("unknown note %.80q: use heard, sign or missing", name)
	}
	return Heard + NoteKind(i), nil
}
