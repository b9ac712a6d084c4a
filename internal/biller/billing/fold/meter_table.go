package fold

import (
	"encoding/binary"
	"math"
	"slices"
	"unsafe"

	"github.com/larchpoint/plimsoll/internal/biller/billing/tags"
	"github.com/larchpoint/plimsoll/internal/format/varint"
	"github.com/larchpoint/plimsoll/internal/sys/prefetch"
)

// meterTable is the sums of a draft's meters. It has no pointer for each, as there may be millions.
type meterTable struct {
	sums     []meterSum  // open-addressed, and at most three quarters full
	tags     tags.Column // in step with sums
	used     int
	sumBytes int // about what those take when they are encoded

	kinds     []string // encoded
	numbers   map[string]uint32
	kindBytes int
	serial    uint64 // tells it from its worker's other tables, or is 0

	encoded []byte // further meters: those that a sum had no room for, and an excerpt's
}

type meterSum struct {
	tenant uint32
	kind   uint32 // one more than its place in kinds, or 0 in an empty slot
	sum    int64
	events uint32
}

func (t *meterTable) bytes() int {
	const bytesPerKind = 64
	return int(unsafe.Sizeof(meterSum{}))*len(t.sums) + len(t.tags) + bytesPerKind*len(t.kinds) + t.kindBytes + cap(t.encoded)
}

// emptied returns a new table with this one's slots, so that it need not grow again.
func (t *meterTable) emptied() meterTable {
	clear(t.sums)
	clear(t.tags)
	return meterTable{sums: t.sums, tags: t.tags}
}

// encodedBytes is about how much append gives.
func (t *meterTable) encodedBytes() int { return t.sumBytes + len(t.encoded) }

// number returns that of an encoded kind.
func (t *meterTable) number(kind []byte) uint32 {
	number := t.numbers[string(kind)]
	if number == 0 {
		if t.numbers == nil {
			t.numbers = map[string]uint32{}
		}
		t.kinds, t.kindBytes = append(t.kinds, string(kind)), t.kindBytes+len(kind)
		number = uint32(len(t.kinds))
		t.numbers[t.kinds[number-1]] = number
	}
	return number
}

func (t *meterTable) home(s *meterSum) int {
	return int((uint64(s.tenant)<<32|uint64(s.kind))*0x9e3779b97f4a7c15>>32) & (len(t.sums) - 1)
}

// warm prepares for adding a sum.
func (t *meterTable) warm(s *meterSum) {
	if len(t.sums) > 0 {
		prefetch.Value(&t.sums[t.home(s)])
		prefetch.Value(&t.tags[tags.Bytes*t.home(s)])
	}
}

// find returns the place of the slot that has the same tenant and kind as s, or else the empty one where those belong.
func (t *meterTable) find(s *meterSum) int {
	for i := t.home(s); ; i = (i + 1) & (len(t.sums) - 1) {
		if slot := &t.sums[i]; slot.kind == 0 || slot.kind == s.kind && slot.tenant == s.tenant {
			return i
		}
	}
}

func (t *meterTable) put(at int, s *meterSum) {
	t.sums[at] = *s
	t.tags.Set(at, s.tenant)
}

func (t *meterTable) grow() {
	old := t.sums
	t.sums = make([]meterSum, max(4*len(old), 8))
	t.tags = make(tags.Column, tags.Bytes*len(t.sums))
	for i := range old {
		if old[i].kind != 0 {
			t.put(t.find(&old[i]), &old[i])
		}
	}
}

func (t *meterTable) add(sums []meterSum) {
	const numbersBytes = 8
	for 4*(t.used+len(sums)) > 3*len(t.sums) {
		t.grow()
	}
	for i := range sums {
		s := &sums[i]
		at := t.find(s)
		switch slot := &t.sums[at]; {
		case slot.kind == 0:
			t.put(at, s)
			t.used++
			t.sumBytes += len(t.kinds[s.kind-1]) + numbersBytes
		case (slot.sum+s.sum < slot.sum) != (s.sum < 0) || slot.events == math.MaxUint32:
			t.encoded = t.appendSum(t.encoded, slot)
			*slot = *s
		default:
			slot.sum += s.sum
			slot.events += s.events
		}
	}
}

func (t *meterTable) appendSum(dst []byte, s *meterSum) []byte {
	dst = append(binary.AppendUvarint(dst, uint64(s.tenant)), t.kinds[s.kind-1]...)
	return binary.AppendUvarint(binary.AppendVarint(dst, s.sum), uint64(s.events))
}

// firstMeter returns the tenant and the bytes of the first of some encoded meters.
func firstMeter(meters []byte) (tenant uint32, first []byte) {
	var m Meter
	r := varint.NewReader(meters)
	m.Read(&r)
	return m.Tenant, meters[:len(meters)-r.Len()]
}

// append encodes each meter. It adds to starts where each begins in dst, and to column its tenant's tag.
func (t *meterTable) append(dst []byte, starts *[]uint32, column *tags.Column) []byte {
	dst, *starts, *column = slices.Grow(dst, t.encodedBytes()), slices.Grow(*starts, t.used), slices.Grow(*column, tags.Bytes*t.used)
	begin := func(tenant uint32) {
		*starts = append(*starts, uint32(len(dst)))
		column.Add(tenant)
	}
	for i := range t.sums {
		if s := &t.sums[i]; s.kind != 0 {
			begin(s.tenant)
			dst = t.appendSum(dst, s)
		}
	}
	for rest := t.encoded; len(rest) > 0; {
		tenant, first := firstMeter(rest)
		begin(tenant)
		dst, rest = append(dst, first...), rest[len(first):]
	}
	return dst
}

// copyTo adds some tenants' meters to another table.
func (t *meterTable) copyTo(to *meterTable, wanted *tags.Wanted) {
	for i := range wanted.In(t.tags) {
		if s := &t.sums[i]; wanted.Has(s.tenant) && s.kind != 0 {
			to.encoded = t.appendSum(to.encoded, s)
		}
	}
	for rest := t.encoded; len(rest) > 0; {
		rest = to.copyFirst(rest, wanted)
	}
}

// copyFirst adds the first of some encoded meters, if its tenant is wanted. It returns the others.
func (t *meterTable) copyFirst(meters []byte, wanted *tags.Wanted) []byte {
	tenant, first := firstMeter(meters)
	if wanted.Has(tenant) {
		t.encoded = append(t.encoded, first...)
	}
	return meters[len(first):]
}
