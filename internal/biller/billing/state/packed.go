package state

import (
	"encoding/binary"
	"math"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
	"github.com/larchpoint/plimsoll/internal/biller/billing/sets"
	"github.com/larchpoint/plimsoll/internal/format/varint"
)

// Packed is a sandbox as its shard keeps it. That takes under half the memory of a Sandbox, and has no pointer for the
// collector to follow. The form never outlasts the process, so it has numbers for tenants, hosts and sets. Numbers are
// varints, and fixed ones are little-endian. The fixed fields are all that a slice needs of a sandbox that only runs on or renews.
//
//	sandbox  head | [renews] | source text | due | horizon | packed name text | older steps text | [remnants] | [terms] | [tail | any number of: host | step]
//	head     length of all (4) | key (16) | tenant (4) | settled (8) | flags (1) | terms given (1) | last (8)
//	renews   last − the tail's place (4) | last − before (4) | last seq (8) | gap in ms (4) | renews (4) | marks (1)
//	terms    lease | 2 × size | 2 × set
//
// The source is the tail's. Terms are left out if they are the tail's too. If the sandbox is Renewable, it has
// the part called renews, and its tail is stored as if that had only its first event.
type Packed []byte

const (
	keyAt     = 4
	tenantAt  = keyAt + ident.KeyBytes
	settledAt = tenantAt + 4
	flagsAt   = settledAt + 8
	givenAt   = flagsAt + 1
	lastAt    = givenAt + 1
	headBytes = lastAt + 8

	ageAt     = headBytes
	beforeAt  = ageAt + 4
	lastSeqAt = beforeAt + 4
	gapAt     = lastSeqAt + 8
	renewsAt  = gapAt + 4
	marksAt   = renewsAt + 4
	sourceAt  = marksAt + 1
)

// The flags of a Packed.
const (
	wholeFlag = 1 << iota
	claimedFlag
	openFlag
	endedFlag
	prepaidFlag
	renewableFlag
	phaseShift = iota

	ownTermsBit = 0x80 // among the terms given
)

// Key is Sandbox.Key.
func (p Packed) Key() *ident.Key { return (*ident.Key)(p[keyAt:]) }

// Tenant is Sandbox.Tenant.
func (p Packed) Tenant() uint32 { return binary.LittleEndian.Uint32(p[tenantAt:]) }

// Settled is Sandbox.Settled.
func (p Packed) Settled() event.Time { return event.Time(binary.LittleEndian.Uint64(p[settledAt:])) }

// Last is Sandbox.Last.
func (p Packed) Last() event.Time { return event.Time(binary.LittleEndian.Uint64(p[lastAt:])) }

// Phase is Sandbox.Phase.
func (p Packed) Phase() Phase { return Phase(p[flagsAt] >> phaseShift) }

// Prepaid is Sandbox.Prepaid.
func (p Packed) Prepaid() bool { return p[flagsAt]&prepaidFlag != 0 }

// Sized reports whether the sandbox's terms have vcpu_milli.
func (p Packed) Sized() bool { return (&rules.Terms{Given: p[givenAt]}).Sized() }

func (p Packed) renewable() bool { return p[flagsAt]&renewableFlag != 0 }

// Rests is Sandbox.Rests.
func (p Packed) Rests() event.Time {
	r := p.varying()
	r.Sized()
	return restsAt(p.Settled(), p.Last(), event.Time(r.Int()))
}

// varying returns what follows the fixed fields.
func (p Packed) varying() varint.Reader {
	if p.renewable() {
		return varint.NewReader(p[sourceAt:])
	}
	return varint.NewReader(p[headBytes:])
}

// ReadRenews decodes the places, last seq and marks of a Renewable sandbox's tail, and returns the tail's
// source, as rules.Step.AppendSource wrote it. It returns nil for any other sandbox.
func (p Packed) ReadRenews(tail *rules.Step) (source []byte) {
	if !p.renewable() {
		return nil
	}
	le := binary.LittleEndian
	tail.Until = p.Last()
	tail.Place = tail.Until - event.Time(le.Uint32(p[ageAt:]))
	tail.Before = tail.Until - event.Time(le.Uint32(p[beforeAt:]))
	tail.LastSeq = event.Seq(le.Uint64(p[lastSeqAt:]))
	tail.GapMS, tail.Renews, tail.Marks = le.Uint32(p[gapAt:]), le.Uint32(p[renewsAt:]), rules.Marks(p[marksAt])
	return p[sourceAt+1:][:p[sourceAt]] // a source is shorter than 128 bytes
}

func (p Packed) writeRenews(tail *rules.Step, settled event.Time) {
	le := binary.LittleEndian
	le.PutUint64(p[settledAt:], uint64(settled))
	le.PutUint64(p[lastAt:], uint64(tail.Until))
	le.PutUint32(p[ageAt:], uint32(tail.Until-tail.Place))
	le.PutUint32(p[beforeAt:], uint32(tail.Until-tail.Before))
	le.PutUint64(p[lastSeqAt:], uint64(tail.LastSeq))
	le.PutUint32(p[gapAt:], tail.GapMS)
	le.PutUint32(p[renewsAt:], tail.Renews)
	p[marksAt] = byte(tail.Marks)
}

func fitsRenews(tail *rules.Step) bool { return tail.Until-tail.Place <= math.MaxUint32 }

// pack encodes a sandbox into dst, which is empty.
func (sb *Sandbox) pack(dst []byte) []byte {
	tail, terms := &sb.Tail, &sb.Terms
	renewable, ownTerms := sb.Renewable && fitsRenews(tail), !terms.Equal(&tail.Terms)
	dst = append(append(dst, 0, 0, 0, 0), sb.Key[:]...)
	dst = binary.LittleEndian.AppendUint32(dst, sb.Tenant)
	dst = binary.LittleEndian.AppendUint64(dst, uint64(sb.Settled))
	flags := bit(sb.Whole)*wholeFlag | bit(sb.Claimed)*claimedFlag | bit(sb.Open)*openFlag | bit(sb.Ended)*endedFlag
	flags |= bit(sb.Prepaid)*prepaidFlag | bit(renewable)*renewableFlag | byte(sb.Phase)<<phaseShift
	dst = append(dst, flags, terms.Given|bit(ownTerms)*ownTermsBit)
	dst = binary.LittleEndian.AppendUint64(dst, uint64(sb.Last))
	if renewable {
		dst = append(dst, make([]byte, sourceAt-headBytes)...)
		Packed(dst).writeRenews(tail, sb.Settled)
	}
	lengthAt := len(dst)
	dst = tail.AppendSource(append(dst, 0))
	dst[lengthAt] = byte(len(dst) - lengthAt - 1)
	dst = appendVarints(dst, int64(sb.Due), int64(sb.Horizon-sb.origin(renewable)))
	var name [64]byte
	dst = varint.AppendSized(varint.AppendSized(dst, event.PackID(name[:0], sb.Name())), sb.Older())
	if sb.Ended {
		dst = append(dst, byte(sb.Remnants))
	}
	if ownTerms {
		dst = appendVarints(dst, int64(terms.Lease), terms.Size[rules.VCPU], terms.Size[rules.Memory], int64(terms.Sets[rules.MoreSizes]), int64(terms.Sets[rules.DimensionSet]))
	}
	if tail.Kind != 0 {
		first := *tail
		if renewable {
			first.Renews = 0
		}
		dst = first.AppendAfter(dst, sb.origin(renewable), 0, true, nil)
	}
	base := sb.baseOfOthers()
	for i := range sb.Others {
		dst = binary.AppendUvarint(dst, uint64(sb.Others[i].Host))
		dst = sb.Others[i].Append(dst, &base, nil)
	}
	binary.LittleEndian.PutUint32(dst, uint32(len(dst)))
	return dst
}

func appendVarints(dst []byte, numbers ...int64) []byte {
	for _, n := range numbers {
		dst = binary.AppendVarint(dst, n)
	}
	return dst
}

// origin is what the varying fields' times count from. WriteRenews does not move it.
func (sb *Sandbox) origin(renewable bool) event.Time {
	if renewable {
		return sb.Tail.Place
	}
	return sb.Last
}

// baseOfOthers is what the steps other than the tail are encoded against. WriteRenews does not change it.
func (sb *Sandbox) baseOfOthers() rules.Step {
	base := sb.Tail
	base.Until, base.LastSeq, base.Stop = base.Place, base.Seq, 0
	return base
}

// unpack decodes a sandbox. It reuses the memory of the last one for Text and Others.
func (sb *Sandbox) unpack(p Packed) {
	r, flags, tail := p.varying(), p[flagsAt], &sb.Tail
	sb.Key, sb.Tenant, sb.Settled, sb.Last, sb.Phase = *p.Key(), p.Tenant(), p.Settled(), p.Last(), p.Phase()
	sb.Whole, sb.Claimed, sb.Open, sb.Ended = flags&wholeFlag != 0, flags&claimedFlag != 0, flags&openFlag != 0, flags&endedFlag != 0
	sb.Prepaid, sb.Renewable = p.Prepaid(), p.renewable()
	*tail = rules.Step{}
	p.ReadRenews(tail)
	origin := sb.origin(sb.Renewable)
	r.Uint()
	tail.ReadSource(&r)
	sb.Due = event.Time(r.Int())
	sb.Horizon = origin + event.Time(r.Int())
	sb.room = event.UnpackID(sb.room[:0], r.Sized())
	sb.NameBytes = int32(len(sb.room))
	sb.room = append(sb.room, r.Sized()...)
	sb.Text, sb.Others, sb.Terms = sb.room, sb.Others[:0], tail.Terms
	if sb.Remnants = 0; sb.Ended {
		sb.Remnants = Remnants(r.Uint())
	}
	if p[givenAt]&ownTermsBit != 0 {
		sb.Terms.Given, sb.Terms.Lease = p[givenAt]&^ownTermsBit, event.Time(r.Int())
		sb.Terms.Size = [...]int64{r.Int(), r.Int()}
		sb.Terms.Sets = rules.Sets{sets.Number(r.Int()), sets.Number(r.Int())}
	}
	if r.Len() > 0 {
		tail.Until, tail.LastSeq = origin, 0
		tail.Read(&r, nil)
		p.ReadRenews(tail)
	}
	for r.Len() > 0 {
		sb.Others = append(sb.Others, sb.baseOfOthers())
		other := &sb.Others[len(sb.Others)-1]
		other.Host = uint32(r.Uint())
		other.Read(&r, nil)
	}
	if r.Bad() {
		panic("state: a packed sandbox is malformed")
	}
}
