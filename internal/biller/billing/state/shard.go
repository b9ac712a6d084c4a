package state

import (
	"encoding/binary"
	"slices"
	"unsafe"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/biller/billing/memory"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
)

// Shard has the sandboxes whose keys start with its number, but for those that have been archived.
type Shard struct {
	Sandboxes []Sandbox
	longNames int64 // as of the last fit, and of what has been added since
	stowed    stowage
	Retired   memory.Records // that wait for the next run of the archive
	// abandoned is a Bloom filter of the sandboxes that were archived with a stay still open. Only
	// for those can a claim be a repeat, so other claims need not ask the archive. Nil if empty.
	abandoned *[abandonedBytes]byte
	Unnamed   bool // whether it is Book.unnamed
}

// Sandbox is a name's recent steps, and what the rules last made of them.
//
// Its older steps are put away: first in text, and then in the archive. All of those are too long
// before horizon to bear on a later event, unless the rules say that they need the past.
type Sandbox struct {
	Key       ident.Key
	Tenant    uint32
	NameBytes int32
	Phase     state
	Whole     bool // whether the archive has none of its steps that it lacks
	Claimed   bool // whether a claim has been seen, so that no size is missing for want of history
	Open      bool // whether a host has a stay that it has not ended

	Settled event.Time  // nothing of it is charged or counted from here on, without new steps
	Last    event.Time  // the place of its last event
	Terms   rules.Terms // in force at that, if it runs
	Tail    rules.Step  // the step that has that; its Kind is 0 if there is no step
	Others  []rules.Step
	Horizon event.Time
	Due     event.Time // an event up to this time may bear on its steps, with no sign that it needs them
	// Text is its name, and then the older steps that the archive lacks. Its bytes never change.
	Text []byte
}

// Name returns the sandbox's name, which is empty if it is unknown.
func (sb *Sandbox) Name() string { return ident.Borrow(sb.Text[:sb.NameBytes]) }

// Older returns the encoded steps that have been put away, and that the archive lacks.
func (sb *Sandbox) Older() []byte { return sb.Text[sb.NameBytes:] }

// SetText keeps copies of a name and of older steps.
func (sb *Sandbox) SetText(name string, older []byte) {
	sb.Text = append(append(make([]byte, 0, len(name)+len(older)), name...), older...)
	sb.NameBytes = int32(len(name))
}

// AppendSteps appends copies of the recent steps.
func (sb *Sandbox) AppendSteps(dst []rules.Step) []rules.Step {
	if sb.Tail.Kind == 0 {
		return dst
	}
	return append(append(dst, sb.Others...), sb.Tail)
}

// SetSteps keeps copies of some steps, the last of which is the tail.
func (sb *Sandbox) SetSteps(steps []rules.Step) {
	sb.Others, sb.Tail = nil, steps[len(steps)-1]
	if len(steps) > 1 {
		sb.Others = slices.Clone(steps[:len(steps)-1])
	}
}

// Phase is how a sandbox is billed for a slice.
type state uint8

const (
	// Tangled is billed by the rules, until it is settled.
	Tangled state = iota
	// Running says that only its last step has cover left, which lasts for the whole of its lease.
	Running
	// Reaped is billed as Tangled is, and its last event is a reap, so it goes to the archive once it rests.
	Reaped
)

const (
	sandboxBytes   = int64(unsafe.Sizeof(Sandbox{}))
	textBytes      = 96 // a typical text
	shortName      = 64 // the longest that textBytes allows for
	abandonedBytes = 4 << 10
	// Margin is how long after an event another can still bear on it, with no lease between them.
	Margin = 2 * rules.Slack
)

// Rests returns the time from which on the sandbox can be archived.
func (sb *Sandbox) Rests() event.Time { return max(sb.Settled, sb.Last+Margin, sb.Due+1) }

// HeldBytes is about the memory of the shard's sandboxes.
func (sh *Shard) HeldBytes() int64 {
	return int64(cap(sh.Sandboxes))*sandboxBytes + int64(len(sh.Sandboxes))*textBytes + sh.longNames
}

// longNames is what some sandboxes' names take beyond textBytes.
func longNames(sandboxes []Sandbox) (bytes int64) {
	for i := range sandboxes {
		bytes += int64(max(sandboxes[i].NameBytes-shortName, 0))
	}
	return bytes
}

// Add leaves less room to grow than append would.
func (sh *Shard) Add(sandboxes ...Sandbox) {
	if len(sh.Sandboxes)+len(sandboxes) > cap(sh.Sandboxes) {
		sh.Resize(len(sandboxes))
	}
	sh.Sandboxes = append(sh.Sandboxes, sandboxes...)
	sh.longNames += longNames(sandboxes)
}

// Resize leaves room for so many more sandboxes, and a few besides.
func (sh *Shard) Resize(more int) {
	room := len(sh.Sandboxes) + more
	room += room/8 + 4
	sh.Sandboxes = append(make([]Sandbox, 0, room), sh.Sandboxes...)
}

// Keep drops the sandboxes for which a function returns false. Only the unnamed ones keep their order.
func (sh *Shard) Keep(stays func(sb *Sandbox) bool) {
	if sh.Unnamed {
		kept := sh.Sandboxes[:0]
		for i := range sh.Sandboxes {
			if stays(&sh.Sandboxes[i]) {
				kept = append(kept, sh.Sandboxes[i])
			}
		}
		sh.Sandboxes = kept
		return
	}
	for i := 0; i < len(sh.Sandboxes); {
		if stays(&sh.Sandboxes[i]) {
			i++
			continue
		}
		last := len(sh.Sandboxes) - 1
		sh.Sandboxes[i], sh.Sandboxes[last] = sh.Sandboxes[last], Sandbox{}
		sh.Sandboxes = sh.Sandboxes[:last]
	}
}

// Clone returns a shard that can be billed in place of sh.
func (sh *Shard) Clone() *Shard {
	twin := &Shard{Sandboxes: slices.Clone(sh.Sandboxes), Retired: sh.Retired.Share(), Unnamed: sh.Unnamed, stowed: sh.stowed}
	if sh.abandoned != nil {
		twin.abandoned = new(*sh.abandoned)
	}
	return twin
}

func bloomBits(k *ident.Key) (bits [4]uint16) {
	for i := range bits {
		bits[i] = binary.LittleEndian.Uint16(k[8+2*i:]) % (8 * abandonedBytes)
	}
	return bits
}

// Abandon notes that a sandbox has been put away with a stay still open.
func (sh *Shard) Abandon(k *ident.Key) {
	if sh.abandoned == nil {
		sh.abandoned = new([abandonedBytes]byte)
	}
	for _, bit := range bloomBits(k) {
		sh.abandoned[bit/8] |= 1 << (bit % 8)
	}
}

// MayBeAbandoned reports false if Abandon has never had the key.
func (sh *Shard) MayBeAbandoned(k *ident.Key) bool {
	if sh.abandoned == nil {
		return false
	}
	for _, bit := range bloomBits(k) {
		if sh.abandoned[bit/8]&(1<<(bit%8)) == 0 {
			return false
		}
	}
	return true
}
