package billing

import (
	"encoding/binary"
	"slices"
	"unsafe"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
)

// shard has the sandboxes whose keys start with its number, but for those that have been archived.
type shard struct {
	sandboxes []sandbox
	longNames int64 // as of the last fit, and of what has been added since
	stowed    stowage
	retired   records // that wait for the next run of the archive
	// abandoned is a Bloom filter of the sandboxes that were archived with a stay still open. Only
	// for those can a claim be a repeat, so other claims need not ask the archive. Nil if empty.
	abandoned *[abandonedBytes]byte
	unnamed   bool // whether it is Book.unnamed
}

// sandbox is a name's recent steps, and what the rules last made of them.
//
// Its older steps are put away: first in text, and then in the archive. All of those are too long
// before horizon to bear on a later event, unless the rules say that they need the past.
type sandbox struct {
	key       key
	tenant    uint32
	nameBytes int32
	state     state
	whole     bool // whether the archive has none of its steps that it lacks
	claimed   bool // whether a claim has been seen, so that no size is missing for want of history
	open      bool // whether a host has a stay that it has not ended

	settled event.Time  // nothing of it is charged or counted from here on, without new steps
	last    event.Time  // the place of its last event
	terms   rules.Terms // in force at that, if it runs
	tail    rules.Step  // the step that has that; its Kind is 0 if there is no step
	others  []rules.Step
	horizon event.Time
	due     event.Time // an event up to this time may bear on its steps, with no sign that it needs them
	// text is its name, and then the older steps that the archive lacks. Its bytes never change.
	text []byte
}

func (sb *sandbox) name() string { return borrow(sb.text[:sb.nameBytes]) }

func (sb *sandbox) older() []byte { return sb.text[sb.nameBytes:] }

func (sb *sandbox) setText(name string, older []byte) {
	sb.text = append(append(make([]byte, 0, len(name)+len(older)), name...), older...)
	sb.nameBytes = int32(len(name))
}

// appendSteps appends copies of the recent steps.
func (sb *sandbox) appendSteps(dst []rules.Step) []rules.Step {
	if sb.tail.Kind == 0 {
		return dst
	}
	return append(append(dst, sb.others...), sb.tail)
}

// setSteps keeps copies of some steps, the last of which is the tail.
func (sb *sandbox) setSteps(steps []rules.Step) {
	sb.others, sb.tail = nil, steps[len(steps)-1]
	if len(steps) > 1 {
		sb.others = slices.Clone(steps[:len(steps)-1])
	}
}

// state is how a sandbox is billed for a slice.
type state uint8

const (
	// tangled: by the rules, until it is settled.
	tangled state = iota
	// running: only its last step has cover left, which lasts for the whole of its lease.
	running
	// reaped: as tangled, and its last event is a reap, so it goes to the archive once it rests.
	reaped
)

const (
	sandboxBytes   = int64(unsafe.Sizeof(sandbox{}))
	textBytes      = 96 // a typical text
	shortName      = 64 // the longest that textBytes allows for
	abandonedBytes = 4 << 10
	// margin is how long after an event another can still bear on it, with no lease between them.
	margin = 2 * rules.Slack
)

// rests returns the time from which on the sandbox can be archived.
func (sb *sandbox) rests() event.Time { return max(sb.settled, sb.last+margin, sb.due+1) }

func (sh *shard) heldBytes() int64 {
	return int64(cap(sh.sandboxes))*sandboxBytes + int64(len(sh.sandboxes))*textBytes + sh.longNames
}

// longNames is what some sandboxes' names take beyond textBytes.
func longNames(sandboxes []sandbox) (bytes int64) {
	for i := range sandboxes {
		bytes += int64(max(sandboxes[i].nameBytes-shortName, 0))
	}
	return bytes
}

// add leaves less room to grow than append would.
func (sh *shard) add(sandboxes ...sandbox) {
	if len(sh.sandboxes)+len(sandboxes) > cap(sh.sandboxes) {
		sh.resize(len(sandboxes))
	}
	sh.sandboxes = append(sh.sandboxes, sandboxes...)
	sh.longNames += longNames(sandboxes)
}

func (sh *shard) resize(more int) {
	room := len(sh.sandboxes) + more
	room += room/8 + 4
	sh.sandboxes = append(make([]sandbox, 0, room), sh.sandboxes...)
}

// keep drops the sandboxes for which a function returns false. Only the unnamed ones keep their order.
func (sh *shard) keep(stays func(sb *sandbox) bool) {
	if sh.unnamed {
		kept := sh.sandboxes[:0]
		for i := range sh.sandboxes {
			if stays(&sh.sandboxes[i]) {
				kept = append(kept, sh.sandboxes[i])
			}
		}
		sh.sandboxes = kept
		return
	}
	for i := 0; i < len(sh.sandboxes); {
		if stays(&sh.sandboxes[i]) {
			i++
			continue
		}
		last := len(sh.sandboxes) - 1
		sh.sandboxes[i], sh.sandboxes[last] = sh.sandboxes[last], sandbox{}
		sh.sandboxes = sh.sandboxes[:last]
	}
}

// clone returns a shard that can be billed in place of sh.
func (sh *shard) clone() *shard {
	twin := &shard{sandboxes: slices.Clone(sh.sandboxes), retired: sh.retired.share(), unnamed: sh.unnamed, stowed: sh.stowed}
	if sh.abandoned != nil {
		twin.abandoned = new(*sh.abandoned)
	}
	return twin
}

func (k *key) bloomBits() (bits [4]uint16) {
	for i := range bits {
		bits[i] = binary.LittleEndian.Uint16(k[8+2*i:]) % (8 * abandonedBytes)
	}
	return bits
}

func (sh *shard) abandon(k *key) {
	if sh.abandoned == nil {
		sh.abandoned = new([abandonedBytes]byte)
	}
	for _, bit := range k.bloomBits() {
		sh.abandoned[bit/8] |= 1 << (bit % 8)
	}
}

func (sh *shard) mayBeAbandoned(k *key) bool {
	if sh.abandoned == nil {
		return false
	}
	for _, bit := range k.bloomBits() {
		if sh.abandoned[bit/8]&(1<<(bit%8)) == 0 {
			return false
		}
	}
	return true
}
