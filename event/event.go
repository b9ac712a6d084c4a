// Package event defines a usage event, its column form and the digests taken over it.
// The host and reader packages share these types.
package event

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"unicode/utf8"
)

// Limits on one event.
const (
	MaxBytes  = 64 << 10 // as counted by Size
	MaxValues = 256
	MaxLabels = 256

	MaxSizes      = 8
	MaxDimensions = 8
	MaxTermBytes  = 64 // of the name of a size or dimension, and of a dimension's text
)

// The built-in sizes, which describe a sandbox and are given in Event.Values. Every other value is a meter, which billing sums.
const (
	VCPUMilli = "vcpu_milli"
	MemoryMiB = "memory_mib"
	LeaseMS   = "lease_ms"
)

// ErrTooLarge marks an event that is past one of the limits.
var ErrTooLarge = errors.New("too large")

// Type says what an event reports: a step in a sandbox's life, usage, or a note. The numbers are stored.
type Type uint8

// The event types.
const (
	Claim Type = iota + 1
	Renew
	Hibernate
	Wake
	Adopt
	Reap
	Usage // carries only meters, and proves no running time
	Note  // a tracker's statement about a sandbox; see NoteKind
)

var typeNames = []string{"claim", "renew", "hibernate", "wake", "adopt", "reap", "usage", "note"}

// typeChoices ends an error about a type. It leaves out the note, which only trackers send.
const typeChoices = "use claim, renew, hibernate, wake, adopt, reap or usage"

// Valid reports whether t is one of the types.
func (t Type) Valid() bool { return Claim <= t && t <= Note }

// IsTake reports whether an event of this type starts a sandbox on its host.
func (t Type) IsTake() bool { return t == Claim || t == Wake || t == Adopt }

// IsStop reports whether an event of this type ends a sandbox's run on its host.
func (t Type) IsStop() bool { return t == Hibernate || t == Reap }

// IsLifecycle reports whether t is a take, a renew or a stop. Only those types change what is running.
func (t Type) IsLifecycle() bool { return Claim <= t && t <= Reap }

func (t Type) String() string {
	if !t.Valid() {
		return fmt.Sprintf("type(%d)", uint8(t))
	}
	return typeNames[t-Claim]
}

// ParseType returns the type with the given name.
func ParseType(name string) (Type, error) {
	for t := Claim; t <= Note; t++ {
		if name == typeNames[t-Claim] {
			return t, nil
		}
	}
	return 0, fmt.Errorf("unknown type %.80q: %s", name, typeChoices)
}

// Epoch numbers a host's journals from 1.
type Epoch uint32

// Seq numbers a producer's events from 1, with no gap.
type Seq uint64

// Producer is one journal of one host.
type Producer struct {
	Host  string `json:"host"`
	Epoch Epoch  `json:"epoch"`
}

func (p Producer) String() string { return fmt.Sprintf("%s/%d", p.Host, p.Epoch) }

// Compare orders producers by host, then epoch.
func (p Producer) Compare(q Producer) int {
	return cmp.Or(cmp.Compare(p.Host, q.Host), cmp.Compare(p.Epoch, q.Epoch))
}

// Value is a named integer.
type Value struct {
	Name   string
	Amount int64
}

// Label is a named string.
type Label struct {
	Name string
	Text string
}

// Event is one usage event.
type Event struct {
	ID      string // optional; makes a retry safe
	Type    Type
	Tenant  string
	Sandbox string // optional on the type Usage
	Time    Time   // Unset asks the journal to stamp the event
	Values  []Value
	Labels  []Label
	Hold    string // the token of a hold whose time the event takes; not stored

	// Sizes and Dimensions each replace the sandbox's earlier set whole. A nil slice keeps that set,
	// and an empty one that is not nil clears it.
	Sizes      []Value // more sizes, which billing multiplies by time as it does VCPUMilli
	Dimensions []Label // strings to bill by

	// Set by a tracker.
	Tracked bool     // the event has a Boot, though that may be empty
	Boot    Boot     // a tracker leaves it empty, and the journal fills it in
	Tracker string   // the tracker's name, which is empty by default
	Change  string   // on a take, resize or stop and its Heard: ChangeBytes hex digits that name the change
	Note    NoteKind // on the type Note only
	Hints   *Hints   // optional; not stored

	// Set by the journal only.
	ReportedTime Time // if the event was moved, the time that it could not keep; else Unset
	ClockFault   bool // moved while the host had no good clock
	// Guessed says that the journal cannot vouch for the event's time, so the bill lists its sandbox. Either the clock's error
	// is an estimate, or more than one clock can have given the caller's time. The event need not be moved. It needs level 2.
	Guessed bool
	// Down is on a sandbox's first take, renew or stop after a reboot that ended it, and is when the machine went down.
	// The sandbox's event before this one covers no time after that. A run that a tracker renews has a Boot instead.
	// From level 4 it is also on the Missing note that a journal saves if no such event comes, and on its Sign after a suspension.
	Down Time
}

// Moved reports whether the event could not keep its own time.
func (e *Event) Moved() bool { return e.ReportedTime != Unset }

// Size is what counts against MaxBytes: every string, and 8 bytes for each value and size. A tracked
// event's boot counts in full before the journal has filled it in.
func (e *Event) Size() int {
	size := len(e.ID) + len(e.Tenant) + len(e.Sandbox) + valuesSize(e.Values) + labelsSize(e.Labels)
	return size + valuesSize(e.Sizes) + labelsSize(e.Dimensions) + trackedSize(e.Tracked, e.Change)
}

func valuesSize(values []Value) (size int) {
	for _, v := range values {
		size += len(v.Name) + 8
	}
	return size
}

func labelsSize(labels []Label) (size int) {
	for _, l := range labels {
		size += len(l.Name) + len(l.Text)
	}
	return size
}

func trackedSize(tracked bool, change string) int {
	if !tracked {
		return 0
	}
	return BootBytes + len(change)
}

// Normalize checks an event that is about to be appended, and orders its values, labels, sizes and
// dimensions by name. Slices that are out of order are copied, so callers may share them between events.
func (e *Event) Normalize() error {
	switch {
	case !e.Type.Valid():
		return errors.New(`"type" is required: ` + typeChoices)
	case e.Tenant == "":
		return errors.New(`"tenant" is required`)
	case e.Sandbox == "" && e.Type != Usage:
		return errors.New(`"sandbox" is required`)
	case e.Time != Unset && !e.Time.Valid():
		return errors.New(`"time" must be after 1970-01-01T00:00:00Z and before the year 10000`)
	case e.Moved() || e.ClockFault:
		return errors.New(`"reported_time" and "clock_fault" are set by the journal`)
	case e.Guessed:
		return errors.New(`"guessed" is set by the journal`)
	case e.Down != Unset:
		return errors.New(`"down" is set by the journal`)
	case slices.ContainsFunc(e.Labels, isFirstTime):
		return fmt.Errorf("label %q is set by the journal", FirstTimeLabel)
	case len(e.Values) > MaxValues:
		return fmt.Errorf("event is %w: %d values, the limit is %d", ErrTooLarge, len(e.Values), MaxValues)
	case len(e.Labels) > MaxLabels:
		return fmt.Errorf("event is %w: %d labels, the limit is %d", ErrTooLarge, len(e.Labels), MaxLabels)
	case e.Size() > MaxBytes:
		return fmt.Errorf("event is %w: %d bytes, the limit is %d", ErrTooLarge, e.Size(), MaxBytes)
	case slices.ContainsFunc(e.Values, negativeSize):
		v := e.Values[slices.IndexFunc(e.Values, negativeSize)]
		return fmt.Errorf("value %q is %d, and must not be negative", v.Name, v.Amount)
	}
	if e.NeedsLevel2() {
		if err := e.normalizeLevel2(); err != nil {
			return err
		}
	}
	if e.plain() {
		return nil
	}
	if !utf8.ValidString(e.ID) || !utf8.ValidString(e.Tenant) || !utf8.ValidString(e.Sandbox) {
		return errors.New(`"id", "tenant" and "sandbox" must be valid UTF-8`)
	}
	for _, l := range e.Labels {
		if !utf8.ValidString(l.Text) {
			return fmt.Errorf("label %.80q must be valid UTF-8", l.Name)
		}
	}
	var err error
	if e.Values, err = byName("value", e.Values, valueName); err != nil {
		return err
	}
	e.Labels, err = byName("label", e.Labels, labelName)
	return err
}

func valueName(v Value) string { return v.Name }

func labelName(l Label) string { return l.Name }

func negativeSize(v Value) bool { return v.Amount < 0 && IsSize(v.Name) }

// plain reports, quickly, whether e is all ASCII and has its values and labels in strict order.
func (e *Event) plain() bool {
	seen := highBits(e.ID) | highBits(e.Tenant) | highBits(e.Sandbox)
	for i := range e.Values {
		if seen |= highBits(e.Values[i].Name); i > 0 && e.Values[i-1].Name >= e.Values[i].Name {
			return false
		}
	}
	for i := range e.Labels {
		if seen |= highBits(e.Labels[i].Name) | highBits(e.Labels[i].Text); i > 0 && e.Labels[i-1].Name >= e.Labels[i].Name {
			return false
		}
	}
	return seen == 0
}

// highBits is zero if s is ASCII.
func highBits(s string) (seen uint64) {
	for ; len(s) >= 8; s = s[8:] {
		seen |= binary.LittleEndian.Uint64([]byte(s[:8]))
	}
	for i := range len(s) {
		seen |= uint64(s[i])
	}
	return seen & 0x8080808080808080
}

// byName returns items in order of their names, which must be valid and distinct.
func byName[T any](what string, items []T, name func(T) string) ([]T, error) {
	order := func(a, b T) int { return cmp.Compare(name(a), name(b)) }
	if !slices.IsSortedFunc(items, order) {
		items = slices.Clone(items)
		slices.SortFunc(items, order)
	}
	for i, item := range items {
		if !utf8.ValidString(name(item)) {
			return nil, fmt.Errorf("%s name %.80q must be valid UTF-8", what, name(item))
		}
		if i > 0 && name(items[i-1]) == name(item) {
			return nil, fmt.Errorf("%s %.80q is given twice", what, name(item))
		}
	}
	return items, nil
}

// MaxHostBytes limits the length of a host's name.
const MaxHostBytes = 253

// CheckHost refuses a host name that could not be typed in a command as it is.
func CheckHost(host string) error {
	if len(host) > MaxHostBytes || !isPlainName(host) {
		return fmt.Errorf("host name %.300q must be 1 to %d letters, digits, '.', '-' or '_', starting with a letter or digit", host, MaxHostBytes)
	}
	return nil
}

// isPlainName reports whether name is a letter or digit, and then any number of those, '.', '-' and '_'.
func isPlainName(name string) bool {
	ok := name != ""
	for i, c := range []byte(name) {
		alnum := 'a' <= c && c <= 'z' || 'A' <= c && c <= 'Z' || '0' <= c && c <= '9'
		ok = ok && (alnum || i > 0 && (c == '.' || c == '-' || c == '_'))
	}
	return ok
}
