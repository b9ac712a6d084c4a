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
	retired   []byte // records that wait for the next run of the archive
	// abandoned is a Bloom filter of the sandboxes that were archived with a stay still open. Only
	// for those can a claim be a repeat, so other claims need not ask the archive. Nil if empty.
	abandoned *[abandonedBytes]byte
	unnamed   bool // whether it is Book.unnamed
}

// sandbox is a name's recent steps, and what the rules last made of them.
type sandbox struct {
	key    key
	tenant uint32
	// whole says that steps is all that the name has had. Otherwise the archive may have more, all of
	// it too long before horizon to matter, unless the rules say that they need the past.
	whole bool
	// claimed says that a claim has been seen, so that no size is missing for want of history.
	claimed bool
	state   state
	open    bool // as in rules.Verdict

	settled event.Time  // nothing of it is charged or counted from here on, without new steps
	terms   rules.Terms // in force at its last event, if it runs
	steps   []rules.Step
	horizon event.Time
	due     event.Time // an event up to this time may bear on its steps, with no sign that it needs them
	last    event.Time // the place of its last event
	name    string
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
	heldBytes      = 32 + 3*int64(unsafe.Sizeof(rules.Step{}))/2 // a typical name and steps
	abandonedBytes = 4 << 10
	// margin is how long after an event another can still bear on it, with no lease between them.
	margin = 2 * rules.Slack
)

// rests returns the time from which on the sandbox can be archived.
func (sb *sandbox) rests() event.Time { return max(sb.settled, sb.last+margin, sb.due+1) }

func (sh *shard) bytes() int64 {
	return int64(cap(sh.sandboxes))*sandboxBytes + int64(len(sh.sandboxes))*heldBytes + int64(cap(sh.retired))
}

// add leaves less room to grow than append would.
func (sh *shard) add(sb *sandbox) {
	if len(sh.sandboxes) == cap(sh.sandboxes) {
		sh.resize()
	}
	sh.sandboxes = append(sh.sandboxes, *sb)
}

func (sh *shard) resize() {
	room := len(sh.sandboxes) + len(sh.sandboxes)/4 + 4
	sh.sandboxes = append(make([]sandbox, 0, room), sh.sandboxes...)
}

// keep drops the sandboxes for which a function returns false, and keeps the order of the rest.
func (sh *shard) keep(stays func(i int, sb *sandbox) bool) {
	kept := 0
	for i := range sh.sandboxes {
		if !stays(i, &sh.sandboxes[i]) {
			continue
		}
		if kept != i {
			sh.sandboxes[kept] = sh.sandboxes[i]
		}
		kept++
	}
	clear(sh.sandboxes[kept:])
	sh.sandboxes = sh.sandboxes[:kept]
}

// clone returns a shard that can be billed in place of sh.
func (sh *shard) clone() *shard {
	twin := &shard{sandboxes: slices.Clone(sh.sandboxes), retired: slices.Clip(sh.retired), unnamed: sh.unnamed}
	if sh.abandoned != nil {
		twin.abandoned = new(*sh.abandoned)
	}
	steps := make([]rules.Step, 0, 2*len(sh.sandboxes))
	for i := range twin.sandboxes {
		sb := &twin.sandboxes[i]
		steps = append(steps, sb.steps...)
		sb.steps = slices.Clip(steps[len(steps)-len(sb.steps):])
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
