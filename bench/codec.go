package main

import (
	"encoding/binary"
	"errors"
	"iter"
	"unsafe"

	"github.com/klauspost/compress/zstd"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/varint"
)

// A codec is a way to put events in a peer's records.
type codec struct {
	name   string
	single bool // one event in each record
	// encode returns a record for the first n of the events.
	encode  func(events []event.Event) (data []byte, n int)
	decoder func(s *schema) decoder
}

// A decoder reuses its memory, and is for one goroutine.
type decoder interface {
	// decode returns how many events the record has. This is the part that is timed.
	decode(data []byte) (int, error)
	// all yields the events of the last record.
	all() iter.Seq2[int, *event.Event]
}

// schema has the names of the values and labels, which are the same for all generated events.
// Rows leave them out, as a table's rows would.
type schema struct {
	values []event.Value
	labels []event.Label
}

var (
	// The peers check their own storage, so the frames need no checksum.
	compressor, _   = zstd.NewWriter(nil, zstd.WithEncoderCRC(false))
	decompressor, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0))

	rowCodec = &codec{
		name: "rows",
		encode: func(events []event.Event) ([]byte, int) {
			return compressor.EncodeAll(appendRows(make([]byte, 0, 128*len(events)), events), []byte{}), len(events)
		},
		decoder: func(s *schema) decoder { return &rowDecoder{schema: s, compressed: true} },
	}
	eventCodec = &codec{
		name:    "events",
		single:  true,
		encode:  func(events []event.Event) ([]byte, int) { return appendRows(nil, events[:1]), 1 },
		decoder: func(s *schema) decoder { return &rowDecoder{schema: s} },
	}
	blockCodec = &codec{
		name: "blocks",
		encode: func(events []event.Event) ([]byte, int) {
			var b event.Builder
			for b.Len() < min(len(events), event.MaxColumnEvents) && b.Bytes() < block.FullBytes {
				b.Add(&events[b.Len()])
			}
			return block.Append(nil, &b.Columns), b.Len()
		},
		decoder: func(*schema) decoder { return new(blockDecoder) },
	}
)

// appendRows writes, for each event, its time as a difference from the one before, its type,
// packed id, tenant, sandbox, values and labels. Numbers are varints, and strings have a length.
func appendRows(dst []byte, events []event.Event) []byte {
	var last event.Time
	var id []byte
	for i := range events {
		e := &events[i]
		dst, last = binary.AppendUvarint(dst, uint64(e.Time-last)), e.Time
		id = event.PackID(id[:0], e.ID)
		dst = varint.AppendSized(append(dst, byte(e.Type)), id)
		dst = varint.AppendSized(varint.AppendSized(dst, e.Tenant), e.Sandbox)
		for _, v := range e.Values {
			dst = binary.AppendUvarint(dst, uint64(v.Amount))
		}
		for _, l := range e.Labels {
			dst = varint.AppendSized(dst, l.Text)
		}
	}
	return dst
}

// rowDecoder allocates nothing and copies no string: they point into the record.
type rowDecoder struct {
	*schema
	compressed bool
	buffer     []byte
	in         varint.Reader

	rows    []row
	amounts []int64
	texts   []string
}

type row struct {
	time                event.Time
	kind                event.Type
	id, tenant, sandbox string
}

func (d *rowDecoder) text() string {
	text := d.in.Sized()
	return unsafe.String(unsafe.SliceData(text), len(text))
}

func (d *rowDecoder) decode(data []byte) (_ int, err error) {
	if d.compressed {
		if d.buffer, err = decompressor.DecodeAll(data, d.buffer[:0]); err != nil {
			return 0, err
		}
		data = d.buffer
	}
	d.in, d.rows, d.amounts, d.texts = varint.NewReader(data), d.rows[:0], d.amounts[:0], d.texts[:0]
	for at := event.Time(0); d.in.Len() > 0; {
		at += event.Time(d.in.Uint())
		d.rows = append(d.rows, row{at, event.Type(d.in.Uint()), d.text(), d.text(), d.text()})
		for range d.values {
			d.amounts = append(d.amounts, int64(d.in.Uint()))
		}
		for range d.labels {
			d.texts = append(d.texts, d.text())
		}
	}
	if d.in.Bad() {
		return 0, errors.New("a row is cut short")
	}
	return len(d.rows), nil
}

func (d *rowDecoder) all() iter.Seq2[int, *event.Event] {
	return func(yield func(int, *event.Event) bool) {
		var e event.Event
		var id []byte
		for i, r := range d.rows {
			ids := event.IDs{Packed: []byte(r.id), Ends: []uint32{uint32(len(r.id))}}
			id = ids.AppendText(id[:0], 0)
			e = event.Event{
				ID: string(id), Type: r.kind, Tenant: r.tenant, Sandbox: r.sandbox, Time: r.time,
				Values: append(e.Values[:0], d.values...), Labels: append(e.Labels[:0], d.labels...),
			}
			for j := range e.Values {
				e.Values[j].Amount = d.amounts[i*len(e.Values)+j]
			}
			for j := range e.Labels {
				e.Labels[j].Text = d.texts[i*len(e.Labels)+j]
			}
			if !yield(i, &e) {
				return
			}
		}
	}
}

type blockDecoder struct{ event.Columns }

func (d *blockDecoder) decode(data []byte) (int, error) {
	err := block.Decode(data, &d.Columns)
	return d.Len(), err
}

func (d *blockDecoder) all() iter.Seq2[int, *event.Event] { return d.All() }
