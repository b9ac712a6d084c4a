package state

import (
	"encoding/binary"
	"slices"
	"unsafe"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/biller/billing/memory"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
	"github.com/larchpoint/plimsoll/internal/biller/warm"
)

// Shard has the sandboxes whose keys start with its number, but for those that have been archived.
type Shard struct {
	// Sandboxes are those of the unnamed shard, in order of key. Every other shard keeps its own in packed.
	Sandboxes []Sandbox
	packed    memory.Records // see packed.go
	entries   []entry        // in step with those; see directory.go
	stowed    stowage
	Retired   memory.Records // that wait for the next run of the archive
	// abandoned is a Bloom filter of the sandboxes that were archived with a stay still open. Only
	// for those can a claim be a repeat, so other claims need not ask the archive. Nil if empty.
	abandoned *[abandonedBytes]byte
	image     *image // of the last Snapshot, until the shard next changes
	Unnamed   bool   // whether it is Book.unnamed
}

// Sandbox is a name's recent steps, and what the rules last made of them.
//
// Its older steps are put away: first in text, and then in the archive. All of those are too long
// before horizon to bear on a later event, unless the rules say that they need the past.
type Sandbox struct {
	Key       ident.Key
	Tenant    uint32
	NameBytes int32
	Phase     Phase
	Whole     bool // whether the archive has none of its steps that it lacks
	Claimed   bool // whether a claim has been seen, so that no size is missing for want of history
	Open      bool // whether a host has a stay that it has not ended
	// Ended says that all the steps that are put away are rules.Lives. No checkpoint or scratch file keeps it.
	Ended bool
	// Remnants goes with Ended.
	Remnants Remnants
	// Prepaid says that it has been charged to its window's end, and counts in its tenant's rates. No checkpoint or scratch file keeps it.
	Prepaid bool
	// Renewable says that it runs, and that timely renews from the source of its tail would only lengthen that tail. Likewise.
	Renewable bool

	Settled event.Time  // nothing of it is charged or counted from here on, without new steps
	Last    event.Time  // the place of its last event
	Terms   rules.Terms // in force at that, if it runs
	Tail    rules.Step  // the step that has that; its Kind is 0 if there is no step
	Others  []rules.Step
	Horizon event.Time
	Due     event.Time // an event up to this time may bear on its steps, with no sign that it needs them
	// Text is its name, and then the older steps that the archive lacks.
	Text []byte
	room []byte // for Text, if the Sandbox is reused for one after another
}

// Remnants says which later events the ended lives can bear on, beside those that need any such lives.
type Remnants uint8

const (
	// Leased says that their rules.Lives.Leases is after the Horizon, so a lone stop needs them.
	Leased Remnants = 1 << iota
	// Collected is rules.Lives.Collected, so a wake in a new cell needs them.
	Collected
)

// Clone returns a copy that shares no memory with a shard.
func (sb *Sandbox) Clone() Sandbox {
	twin := *sb
	twin.Text, twin.Others, twin.room = slices.Clone(sb.Text), slices.Clone(sb.Others), nil
	return twin
}

// Name returns the sandbox's name, which is empty if it is unknown.
func (sb *Sandbox) Name() string { return ident.Borrow(sb.Text[:sb.NameBytes]) }

// Older returns the encoded steps that have been put away, and that the archive lacks.
func (sb *Sandbox) Older() []byte { return sb.Text[sb.NameBytes:] }

// SetText keeps copies of a name and of older steps.
func (sb *Sandbox) SetText(name string, older []byte) {
	if sb.room == nil || name != sb.Name() && len(sb.Text) > 0 {
		sb.Text = append(append(make([]byte, 0, len(name)+len(older)), name...), older...)
	} else {
		sb.room = append(append(sb.room[:0], name...), older...)
		sb.Text = sb.room
	}
	sb.NameBytes = int32(len(name))
}

// Reset makes a sandbox a new one that reuses its memory, as unpacking into it does. Only a Clone of it can be kept.
func (sb *Sandbox) Reset() {
	room, others := slices.Grow(sb.room[:0], 1), sb.Others[:0]
	*sb = Sandbox{}
	sb.room, sb.Others = room, others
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
	sb.Others, sb.Tail = append(sb.Others[:0], steps[:len(steps)-1]...), steps[len(steps)-1]
}

// Phase is how a sandbox is billed for a slice.
type Phase uint8

const (
	// Tangled is billed by the rules, until it is settled.
	Tangled Phase = iota
	// Running says that only its last step has cover left, which lasts for the whole of its lease.
	Running
	// Reaped is billed as Tangled is, and its last event is a reap, so it goes to the archive once it rests.
	Reaped
)

const (
	abandonedBytes = 4 << 10
	// Margin is how long after an event another can still bear on it, with no lease between them.
	Margin = 2 * rules.Slack
)

// Rests returns the time from which on the sandbox can be archived.
func (sb *Sandbox) Rests() event.Time { return restsAt(sb.Settled, sb.Last, sb.Due) }

func restsAt(settled, last, due event.Time) event.Time { return max(settled, last+Margin, due+1) }

// HeldBytes is about the memory of the shard's sandboxes.
func (sh *Shard) HeldBytes() int64 {
	return int64(cap(sh.Sandboxes))*int64(unsafe.Sizeof(Sandbox{})) + int64(sh.packed.Room+entryBytes*len(sh.entries))
}

// Len is how many sandboxes the shard has in memory.
func (sh *Shard) Len() int { return len(sh.entries) + len(sh.Sandboxes) }

// Add keeps a copy of a sandbox.
func (sh *Shard) Add(sb *Sandbox) {
	sh.preserve()
	if sh.Unnamed {
		sh.Sandboxes = append(sh.Sandboxes, sb.Clone())
		return
	}
	var room [512]byte
	sh.addPacked(sb.pack(room[:0]))
}

func (sh *Shard) addPacked(p Packed) {
	sh.packed.AddFor(p.Tenant(), p)
	sh.entries = append(sh.entries, entryOf(p))
}

// Keep has a function change each sandbox, and drops those for which it returns false. The function must not add
// to the shard, and must Clone a sandbox that it keeps for itself.
//
// Unpacking is most of the cost of a sandbox. So each packed one is first given to skips, and stays if that returns true.
// A clone of a shard cannot be changed.
func (sh *Shard) Keep(skips func(Packed) bool, stays func(sb *Sandbox) bool) {
	all := make([]int32, len(sh.entries))
	for i := range all {
		all[i] = int32(i)
	}
	sh.KeepSome(all, func(number int) bool { return skips(sh.At(number)) }, stays)
}

// KeepSome is Keep for the packed sandboxes with some numbers, which rise, and for all that are not packed. It renumbers them.
func (sh *Shard) KeepSome(numbers []int32, skips func(number int) bool, stays func(sb *Sandbox) bool) {
	kept := sh.Sandboxes[:0]
	for i := range sh.Sandboxes {
		if sb := &sh.Sandboxes[i]; stays(sb) {
			kept = append(kept, *sb)
		}
	}
	sh.Sandboxes = kept
	var sb Sandbox
	var room Packed
	for ; len(numbers) > 0; numbers = numbers[:max(len(numbers)-warm.Together, 0)] {
		some := numbers[max(len(numbers)-warm.Together, 0):]
		for _, number := range some {
			sh.Warm(int(number))
		}
		for _, number := range slices.Backward(some) {
			if skips(int(number)) {
				continue
			}
			if sb.unpack(sh.At(int(number))); stays(&sb) {
				room = sb.pack(room[:0])
				sh.packed.Replace(int(number), room)
				sh.entries[number] = entryOf(room)
				continue
			}
			last := len(sh.entries) - 1
			sh.packed.Remove(int(number))
			sh.entries[number], sh.entries = sh.entries[last], sh.entries[:last]
		}
	}
	sh.packed.Tidy()
}

// SkipNone is for a Keep that visits every sandbox whole.
func SkipNone(Packed) bool { return false }

// all yields the sandboxes in memory. Each is valid until the next.
func (sh *Shard) all(yield func(*Sandbox) bool) {
	for i := range sh.Sandboxes {
		if !yield(&sh.Sandboxes[i]) {
			return
		}
	}
	var sb Sandbox
	for i := range sh.entries {
		if i%warm.Together == 0 {
			for next := i; next < min(i+warm.Together, len(sh.entries)); next++ {
				sh.Warm(next)
			}
		}
		if sb.unpack(sh.At(i)); !yield(&sb) {
			return
		}
	}
}

// Clone returns a shard that can be added to and read in place of sh.
func (sh *Shard) Clone() *Shard {
	twin := &Shard{Sandboxes: slices.Clone(sh.Sandboxes), Retired: sh.Retired.Share(), Unnamed: sh.Unnamed, stowed: sh.stowed}
	twin.packed, twin.entries = sh.packed.Share(), slices.Clip(sh.entries)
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
	sh.preserve()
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
