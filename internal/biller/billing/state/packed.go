package state

import (
	"encoding/binary"
	"iter"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
	"github.com/larchpoint/plimsoll/internal/biller/billing/sets"
	"github.com/larchpoint/plimsoll/internal/format/varint"
)

// A shard keeps its sandboxes packed, one after another, and each slice copies them all as it bills them. That takes
// under half the memory of a Sandbox, and has no pointer for the collector to follow. The form never outlasts the
// process, so it has numbers for tenants, hosts and sets. Numbers are varints, and fixed ones are little-endian.
//
//	sandbox  head | lease | 2 × size | 2 × set | horizon − last | name's length | text |
//	         [epoch | boot | host | tail | any number of: host | step]
//	head     length of all (4) | key (16) | tenant (4) | last (8) | flags (1) | terms given (1) | settled − last | due
const (
	keyAt    = 4
	tenantAt = keyAt + ident.KeyBytes
	lastAt   = tenantAt + 4
	flagsAt  = lastAt + 8
	givenAt  = flagsAt + 1

	prepaidFlag = 16
)

// packedIn yields the sandboxes of a chunk.
func packedIn(chunk []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for len(chunk) > 0 {
			length := binary.LittleEndian.Uint32(chunk)
			if !yield(chunk[:length]) {
				return
			}
			chunk = chunk[length:]
		}
	}
}

// pack encodes a sandbox into dst, which is empty.
func (sb *Sandbox) pack(dst []byte) []byte {
	dst = append(append(dst, 0, 0, 0, 0), sb.Key[:]...)
	dst = binary.LittleEndian.AppendUint32(dst, sb.Tenant)
	dst = binary.LittleEndian.AppendUint64(dst, uint64(sb.Last))
	dst = append(dst, bit(sb.Whole)|bit(sb.Claimed)<<1|bit(sb.Open)<<2|bit(sb.Ended)<<3|bit(sb.Prepaid)<<4|byte(sb.Phase)<<5, sb.Terms.Given)
	terms := &sb.Terms
	for _, n := range [...]int64{
		int64(sb.Settled - sb.Last), int64(sb.Due), int64(terms.Lease), terms.Size[rules.VCPU], terms.Size[rules.Memory],
		int64(terms.Sets[rules.MoreSizes]), int64(terms.Sets[rules.DimensionSet]), int64(sb.Horizon - sb.Last), int64(sb.NameBytes),
	} {
		dst = binary.AppendVarint(dst, n)
	}
	dst = varint.AppendSized(dst, sb.Text)
	if tail := &sb.Tail; tail.Kind != 0 {
		dst = binary.AppendUvarint(dst, uint64(tail.Epoch))
		dst = binary.AppendUvarint(dst, uint64(tail.Boot))
		dst = binary.AppendUvarint(dst, uint64(tail.Host))
		dst = tail.AppendAfter(dst, sb.Last, 0, tail.Flags == 0 && tail.Equal(terms), nil)
	}
	for i := range sb.Others {
		dst = binary.AppendUvarint(dst, uint64(sb.Others[i].Host))
		dst = sb.Others[i].Append(dst, &sb.Tail, nil)
	}
	binary.LittleEndian.PutUint32(dst, uint32(len(dst)))
	return dst
}

// unpackHead decodes the head of a packed sandbox, and returns the rest.
func (sb *Sandbox) unpackHead(record []byte) varint.Reader {
	r, flags := varint.NewReader(record[givenAt+1:]), record[flagsAt]
	sb.Key = ident.Key(record[keyAt:])
	sb.Tenant = binary.LittleEndian.Uint32(record[tenantAt:])
	sb.Last = event.Time(binary.LittleEndian.Uint64(record[lastAt:]))
	sb.Whole, sb.Claimed, sb.Open, sb.Ended = flags&1 != 0, flags&2 != 0, flags&4 != 0, flags&8 != 0
	sb.Prepaid, sb.Phase = flags&prepaidFlag != 0, Phase(flags>>5)
	sb.Settled = sb.Last + event.Time(r.Int())
	sb.Due = event.Time(r.Int())
	sb.Terms.Given = record[givenAt]
	return r
}

// unpackRest decodes what follows the head. The text stays where it is, and Others reuses its memory.
func (sb *Sandbox) unpackRest(r *varint.Reader) {
	sb.Terms.Lease = event.Time(r.Int())
	sb.Terms.Size = [...]int64{r.Int(), r.Int()}
	sb.Terms.Sets = rules.Sets{sets.Number(r.Int()), sets.Number(r.Int())}
	sb.Horizon = sb.Last + event.Time(r.Int())
	sb.NameBytes = int32(r.Int())
	sb.Text, sb.Others = r.Sized(), sb.Others[:0]
	tail := &sb.Tail
	*tail = rules.Step{}
	if r.Len() == 0 {
		return
	}
	tail.Until, tail.Terms = sb.Last, sb.Terms
	tail.Epoch = event.Epoch(r.Uint())
	tail.Boot = rules.Boot(r.Uint())
	tail.Host = uint32(r.Uint())
	tail.Read(r, nil)
	for r.Len() > 0 {
		sb.Others = append(sb.Others, *tail)
		other := &sb.Others[len(sb.Others)-1]
		other.Host = uint32(r.Uint())
		other.Read(r, nil)
	}
	if r.Bad() {
		panic("state: a packed sandbox is malformed")
	}
}

func (sh *Shard) clearPrepaid() {
	for _, chunk := range sh.packed.Chunks() {
		for record := range packedIn(chunk) {
			record[flagsAt] &^= prepaidFlag
		}
	}
}
