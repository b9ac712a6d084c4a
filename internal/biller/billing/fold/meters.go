package fold

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/biller/billing/sets"
	"github.com/larchpoint/plimsoll/internal/biller/billing/tags"
	"github.com/larchpoint/plimsoll/internal/biller/billing/wide"
	"github.com/larchpoint/plimsoll/internal/format/varint"
)

// Meter is one of a tenant's summed values, in the window that starts at a time.
type Meter struct {
	Tenant     uint32
	Name       string
	Dimensions sets.Dimensions
	Window     event.Time
	Use        Use
}

// Use says what a meter of a slice is a sum of.
type Use uint8

// The uses of a meter.
const (
	Summed      Use = iota // the value with its name
	UsageEvents            // events of the type usage, which are in no step
	maybeBilled            // events with meters of the sandbox with its name, which may have been billed before a recovery
	Guessed                // events of the sandbox with its name that have event.Event.Guessed
)

func (m *Meter) append(dst []byte) []byte {
	dst = varint.AppendSized(binary.AppendUvarint(dst, uint64(m.Tenant)), m.Name)
	dst = varint.AppendSized(dst, m.Dimensions)
	return append(binary.AppendVarint(dst, int64(m.Window)), byte(m.Use))
}

// ReadMeter decodes the next meter of a segment's MeterPart, and its sum. A meter may come more than once.
// Its strings point into the reader's bytes.
func ReadMeter(r *varint.Reader) (m Meter, sum wide.Sum) {
	m.Tenant = uint32(r.Uint())
	m.Name = ident.Borrow(r.Sized())
	m.Dimensions = sets.Dimensions(ident.Borrow(r.Sized()))
	m.Window = event.Time(r.Int())
	m.Use = Use(r.Uint())
	return m, wide.Read(r)
}

// meterTenant returns the tenant of an encoded meter.
func meterTenant(encoded []byte) uint32 {
	tenant, _ := binary.Uvarint(encoded)
	return uint32(tenant)
}

// meterTable is the sums of a draft's meters. It has no pointer for each, as there may be millions.
type meterTable struct {
	keys  []byte // the meters, encoded
	sums  []meterSum
	tags  tags.Column // in step with sums
	slots []meterSlot // open-addressed, and at most half full
}

type meterSlot struct {
	hash   uint32 // of a key
	number int32  // one more than an index of sums, or 0
}

type meterSum struct {
	from, to uint32 // in the keys
	wide.Sum
}

func (t *meterTable) bytes() int {
	const sumBytes, slotBytes = 32, 8
	return cap(t.keys) + cap(t.tags) + sumBytes*cap(t.sums) + slotBytes*len(t.slots)
}

// slot returns the slot that has a key, or else the empty one where it belongs.
func (t *meterTable) slot(hash uint32, key []byte) *meterSlot {
	for i := hash; ; i++ {
		slot := &t.slots[i&uint32(len(t.slots)-1)]
		if slot.number == 0 {
			return slot
		}
		if sum := &t.sums[slot.number-1]; slot.hash == hash && bytes.Equal(t.keys[sum.from:sum.to], key) {
			return slot
		}
	}
}

func (t *meterTable) grow() {
	old := t.slots
	t.slots = make([]meterSlot, max(2*len(old), 4))
	t.sums = slices.Grow(t.sums, len(t.slots)/2-len(t.sums))
	t.keys = slices.Grow(t.keys, len(t.keys))
	for _, slot := range old {
		if slot.number != 0 {
			*t.slot(slot.hash, nil) = slot
		}
	}
}

// find returns the index of an encoded meter's sum, which it adds if need be.
func (t *meterTable) find(key []byte) int32 {
	if 2*len(t.sums) >= len(t.slots) {
		t.grow()
	}
	hash := uint32(xxh3.Hash(key))
	slot := t.slot(hash, key)
	if slot.number != 0 {
		return slot.number - 1
	}
	at := int32(len(t.sums))
	t.sums = append(t.sums, meterSum{from: uint32(len(t.keys)), to: uint32(len(t.keys) + len(key))})
	t.keys = append(t.keys, key...)
	t.tags.Add(meterTenant(key))
	*slot = meterSlot{hash, at + 1}
	return at
}

// append encodes each meter and its sum, for ReadMeter. It adds to starts where each begins in dst.
func (t *meterTable) append(dst []byte, starts *[]uint32) []byte {
	const typicalSumBytes = 6
	dst = slices.Grow(dst, len(t.keys)+typicalSumBytes*len(t.sums))
	for _, sum := range t.sums {
		*starts = append(*starts, uint32(len(dst)))
		dst = sum.Append(append(dst, t.keys[sum.from:sum.to]...))
	}
	return dst
}

// meter returns the index of a meter's sum in a draft.
func (w *folder) meter(d *draft, m Meter) int32 {
	before := d.meters.bytes()
	w.record = m.append(w.record[:0])
	at := d.meters.find(w.record)
	w.bytes += int64(d.meters.bytes() - before)
	return at
}

func (w *folder) addToMeter(d *draft, m Meter, amount int64) {
	at := w.meter(d, m)
	d.meters.sums[at].Add(wide.OfInt(amount))
}

// sumMeters adds the events' meters to d, unless it is nil. It returns the later amounts.
func (w *folder) sumMeters(d *draft, p *producer, shapes []event.Shape, refs []uint16, places []event.Time, amounts []int64) []int64 {
	for i := 0; i < len(refs) && len(amounts) > 0; i++ {
		shape, s := &shapes[refs[i]], &w.shapes[refs[i]]
		mine := amounts[:len(shape.Meters)]
		amounts = amounts[len(mine):]
		if d == nil || len(mine) == 0 {
			continue
		}
		if places[i] < d.window {
			tenant, window := s.track.tenant, w.config.windowOf(places[i])
			if w.crossesRecovery(p.cell, shape.Tenant, places[i], d.window) {
				w.addToMeter(d, Meter{tenant, shape.Sandbox, "", window, maybeBilled}, 1)
			}
			for j, amount := range mine {
				w.addToMeter(d, Meter{tenant, shape.Meters[j], w.dimensionsOf(shape), window, Summed}, amount)
			}
			continue
		}
		if s.draft != d {
			s.draft, s.meters = d, int32(len(w.meters))
			dimensions := w.dimensionsOf(shape)
			for _, name := range shape.Meters {
				w.meters = append(w.meters, w.meter(d, Meter{s.track.tenant, name, dimensions, d.window, Summed}))
			}
		}
		for j, amount := range mine {
			d.meters.sums[w.meters[int(s.meters)+j]].Add(wide.OfInt(amount))
		}
	}
	return amounts
}

// countUsage counts one of a tenant's usage events.
func (w *folder) countUsage(d *draft, tenant uint32) {
	w.addToMeter(d, Meter{Tenant: tenant, Window: d.window, Use: UsageEvents}, 1)
}

// countGuessed adds to d, unless it is nil, the guessed events among the moves before an index. It returns the later moves.
func (w *folder) countGuessed(d *draft, c *event.Columns, moves []event.Move, before int) []event.Move {
	for ; len(moves) > 0 && moves[0].Index < before; moves = moves[1:] {
		if i := moves[0].Index; d != nil && moves[0].Guessed {
			ref := c.Refs[i]
			w.addToMeter(d, Meter{w.shapes[ref].track.tenant, c.Shapes[ref].Sandbox, "", w.config.windowOf(w.places[i]), Guessed}, 1)
		}
	}
	return moves
}

// limitMeters makes a segment of the meters of the draft that was last used, if they are many. Each of the Book's
// workers reads a segment's meters whole, so together those must fit in memory. It is called between batches.
func (w *folder) limitMeters() {
	const leastBytes, mostBytes = 1 << 10, 8 << 20 // a larger table joins few more meters, and leaves the cache
	d, limit := w.last, w.config.Budget.MaxBytes/8/int64(len(w.workers))
	if d == nil || int64(d.meters.bytes()) <= min(max(limit, leastBytes), mostBytes) {
		return
	}
	before := d.bytes()
	d.segments = append(d.segments, newSegment(&draft{meters: d.meters}))
	d.meters = meterTable{}
	w.bytes += d.bytes() - before
}
