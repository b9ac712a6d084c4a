package fold

import (
	"encoding/binary"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/biller/billing/sets"
	"github.com/larchpoint/plimsoll/internal/biller/warm"
	"github.com/larchpoint/plimsoll/internal/format/varint"
)

// Meter is one of a tenant's summed values, in the window that starts at a time.
type Meter struct {
	Tenant     uint32
	Name       string
	Dimensions sets.Dimensions
	Window     event.Time
	Use        Use

	Sum int64
	// Events counts events of the type usage, which are in no step. Each counts with its first meter, in the slice's own window.
	Events uint32
}

// Use says what a meter of a slice is a sum of.
type Use uint8

// The uses of a meter.
const (
	Summed      Use = iota // the value with its name
	MaybeBilled            // events with meters of the sandbox with its name, which may have been billed before a recovery
	Guessed                // events of the sandbox with its name that have event.Event.Guessed
	onlyEvents             // nothing
)

// A meter is encoded as follows. Numbers are varints, and a text is a length and bytes.
//
//	meter  tenant | kind | sum | events
//	kind   name text | dimensions text | window (8) | use (1)
func (m *Meter) appendKind(dst []byte) []byte {
	dst = varint.AppendSized(varint.AppendSized(dst, m.Name), m.Dimensions)
	return append(binary.LittleEndian.AppendUint64(dst, uint64(m.Window)), byte(m.Use))
}

// Read decodes the next meter of a segment's MeterPart. A meter may come more than once. Its strings point into the reader's bytes.
func (m *Meter) Read(r *varint.Reader) {
	m.Tenant = uint32(r.Uint())
	m.Name = ident.Borrow(r.Take(int(r.Uint())))
	m.Dimensions = sets.Dimensions(ident.Borrow(r.Take(int(r.Uint()))))
	fixed := r.Take(9)
	m.Window, m.Use = event.Time(binary.LittleEndian.Uint64(fixed)), Use(fixed[8])
	m.Sum, m.Events = r.Int(), uint32(r.Uint())
}

// kindOf returns the number of a meter's kind in a draft.
func (w *folder) kindOf(d *draft, m Meter) uint32 {
	before := d.meters.bytes()
	w.record = m.appendKind(w.record[:0])
	kind := d.meters.number(w.record)
	w.bytes += int64(d.meters.bytes() - before)
	return kind
}

// kindsOf returns the kinds of a shape's meters for a window. They are valid until the next call.
func (w *folder) kindsOf(d *draft, shape int, window event.Time) []uint32 {
	if d.meters.serial == 0 {
		w.serials++
		d.meters.serial = w.serials
	}
	form := &w.forms.all[w.shapes[shape].form]
	if form.serial != d.meters.serial || form.window != window {
		whole := w.skimmer.Shape(shape)
		w.text = sets.AppendDimensions(w.text[:0], whole.Dimensions)
		if form.kinds == nil {
			form.kinds = w.forms.kinds.Take(len(whole.Meters))
		}
		form.serial, form.window, form.kinds = d.meters.serial, window, form.kinds[:0]
		for _, name := range whole.Meters {
			form.kinds = append(form.kinds, w.kindOf(d, Meter{Name: name, Dimensions: sets.Dimensions(ident.Borrow(w.text)), Window: window}))
		}
	}
	return form.kinds
}

func (w *folder) addToMeter(d *draft, m Meter) {
	w.addSum(d, meterSum{tenant: m.Tenant, kind: w.kindOf(d, m), sum: m.Sum, events: m.Events})
}

// addSum only fetches the sum's slot, and leaves the rest to addPendingSums.
func (w *folder) addSum(d *draft, sum meterSum) {
	if d != w.pendingFor || len(w.pending) == warm.Together {
		w.addPendingSums()
	}
	d.meters.warm(&sum)
	w.pendingFor, w.pending = d, append(w.pending, sum)
}

func (w *folder) addPendingSums() {
	if d := w.pendingFor; d != nil {
		before := d.meters.bytes()
		d.meters.add(w.pending)
		w.bytes += int64(d.meters.bytes() - before)
		w.pendingFor, w.pending = nil, w.pending[:0]
	}
}

// sumMeters adds the events' meters to d, unless it is nil. It returns the later amounts.
func (w *folder) sumMeters(d *draft, p *producer, refs []uint16, types []event.Type, places []event.Time, amounts []int64) []int64 {
	for i := 0; i < len(refs) && len(amounts) > 0; i++ {
		s := &w.shapes[refs[i]]
		mine := amounts[:s.meters]
		if amounts = amounts[len(mine):]; d == nil || len(mine) == 0 {
			continue
		}
		window := d.window
		if places[i] < window {
			window = w.config.windowOf(places[i])
			w.listRetry(d, p, refs[i], places[i])
		}
		if s.draft != d || s.window != window {
			s.draft, s.window, s.firstKind = d, window, int32(len(w.kinds))
			w.kinds = append(w.kinds, w.kindsOf(d, int(refs[i]), window)...)
		}
		events := uint32(bitIf(types[i] == event.Usage, 1))
		for j, amount := range mine {
			w.addSum(d, meterSum{tenant: s.tenant, kind: w.kinds[int(s.firstKind)+j], sum: amount, events: events})
			events = 0
		}
	}
	return amounts
}

// listRetry lists an event with meters, if it has been moved out of a window that was closed before a recovery of its cell,
// into one that was not.
func (w *folder) listRetry(d *draft, p *producer, ref uint16, place event.Time) {
	for _, closed := range w.closedBefore[p.cell] {
		if tenant, sandbox := w.skimmer.Names(int(ref)); place < closed.Of(tenant) && closed.Of(tenant) <= d.window {
			w.addToMeter(d, Meter{Tenant: w.shapes[ref].tenant, Name: sandbox, Window: w.config.windowOf(place), Use: MaybeBilled, Sum: 1})
			return
		}
	}
}

// countGuessed adds to d, unless it is nil, the guessed events among the moves before an index. It returns the later moves.
func (w *folder) countGuessed(d *draft, c *event.Columns, moves []event.Move, before int) []event.Move {
	for ; len(moves) > 0 && moves[0].Index < before; moves = moves[1:] {
		if i := moves[0].Index; d != nil && moves[0].Guessed {
			_, sandbox := w.skimmer.Names(int(c.Refs[i]))
			w.addToMeter(d, Meter{Tenant: w.shapes[c.Refs[i]].tenant, Name: sandbox, Window: w.config.windowOf(w.places[i]), Use: Guessed, Sum: 1})
		}
	}
	return moves
}

// limitMeters makes a segment of the meters of the draft that was last used, if they are many. Each of the Book's
// workers reads a segment's meters whole, so together those must fit in memory. It is called between batches.
func (w *folder) limitMeters() {
	const leastBytes, mostBytes = 1 << 10, 6 << 20 // a larger table joins few more meters, and leaves the cache
	d, limit := w.last, min(max(w.config.Budget.MaxBytes/8/int64(len(w.workers)), leastBytes), mostBytes)
	if d == nil || int64(d.meters.bytes()+d.meters.encodedBytes()) <= limit {
		return
	}
	w.addPendingSums()
	before := d.bytes()
	d.segments = append(d.segments, newSegment(&draft{meters: d.meters}))
	if d.meters = d.meters.emptied(); int64(d.meters.bytes()) > limit/4*3 { // it would be full again too soon
		d.meters = meterTable{}
	}
	w.bytes += d.bytes() - before
}
