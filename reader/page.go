package reader

import (
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/generation"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// Batch is consecutive events of one producer. Range over All for whole events, or use the
// columns directly for speed.
type Batch struct {
	event.Producer
	FirstSeq event.Seq
	*event.Columns
	// Encoded has the events in place of Columns, if StreamOptions.Deferred has left them as they came.
	Encoded Encoded
	// Cutoff, if set, is the cell's cutoff when the batch landed. It is set for every batch with an earlier event,
	// and is the same on every read.
	Cutoff event.Time
	// Resent is set after a recovery, if the cell's earlier life may have had the events under any epoch and seq. It gives
	// them names that hold in every life.
	Resent Runs
}

// Runs names the events of a batch by their seqs.
type Runs = runs.Table

// Due is when event i of the Columns is due: at its time, or at the cutoff that stood when it landed if that is later.
func (b Batch) Due(i int) event.Time { return max(b.Times[i], b.Cutoff) }

// Len is the number of events.
func (b Batch) Len() int {
	if b.Columns == nil {
		return b.Encoded.Events
	}
	return b.Columns.Len()
}

// Page is the next stretch of a cell's commit order. It may hold only a newer cursor.
// A stream's first page is empty, and its cursor is where the stream starts.
type Page struct {
	Batches []Batch
	Notices []cell.Notice
	// Sealed has the windows that this page seals, in order, but for those with neither events
	// nor losses nor drops. All of their events are on this page or an earlier one.
	Sealed []cell.Manifest
	// Cursor is where to resume after this page.
	Cursor cell.Cursor
	// Watermark says that every event with an earlier time lies before Cursor.
	Watermark event.Time
	// Cutoff says that every event which is due earlier lies before Cursor. It is the Watermark, unless the cell has passed
	// hosts that are away. Unlike the Watermark, it does not say that any time is complete.
	Cutoff event.Time
	// Cuts has the windows whose ends this page takes the Cutoff over, in order, but for those that have nothing to list.
	Cuts []cell.Cut
	// Level is the cell's level at Cursor, which is also the level at which every event of the page landed.
	// It is the same for an event whichever replica serves it, and wherever the stream began.
	Level int
	// Early says which tenants are final at Cursor in windows that are not sealed. A stream with Follow
	// and no Until or Host sets it once it has caught up: when the frontier moves, and once a second.
	Early *cell.Early

	work    *work
	leftOut []*wire.Window
	bytes   int64 // once it is decoded
}

// Tally counts the page's events in the window of a manifest, including those that the replica left
// out for Tenant, Sandbox or a time. Over the pages from m.FromCursor to m.ToCursor, it adds up to m.Tally.
// It leaves out an encoded batch that is malformed.
func (p *Page) Tally(m *cell.Manifest) (total event.Tally) {
	var decoder Decoder
	for _, b := range p.Batches {
		if b.Columns == nil {
			b.Columns, _ = decoder.Decode(b.Encoded) // the tally then fails its manifest
		}
		for start, tally := range b.Tallies(b.DigestKey(), b.FirstSeq, m.End.Sub(m.Start)) {
			if start == m.Start {
				total.Add(tally)
			}
		}
	}
	for _, w := range p.leftOut {
		if event.Time(w.Start) == m.Start {
			total.Add(entry.Tally(w))
		}
	}
	return total
}

// Release lets later pages reuse the memory of Batches, which must not be used afterwards.
// Strings taken from them, and the other fields, stay valid. Calling it is optional.
func (p *Page) Release() {
	if p.work != nil {
		p.work.loans.repay()
		clear(p.work.batches)
		clear(p.work.tables)
		clear(p.work.entry.Landings)
		workPool.Put(p.work)
		p.work, p.Batches = nil, nil
	}
}

// work is the memory in which one frame is received and decoded.
type work struct {
	raw     []byte
	frame   wire.ReadFrame
	entry   entry.Entry
	tables  []*generation.Table // of each landing in the frame's entries
	batches []Batch
	loans   loans // apart from batches, which the caller may rearrange
}

var workPool = sync.Pool{New: func() any { return new(work) }}

// decode fills the page from its frame, which may lack the blocks that are not wanted.
func (p *Page) decode(wanted entry.Wanted, deferred bool, hosts *hostNames) error {
	decode, sifted := entry.Run.Decode, !wanted.All()
	if wanted.NoIDs {
		decode = entry.Run.DecodeBare
	}
	w, e := p.work, &p.work.entry
	window := time.Duration(w.frame.WindowSeconds) * time.Second
	w.batches = w.batches[:0]
	tables := w.tables
	for _, logged := range w.frame.Entries {
		if err := e.Parse(logged.Entry); err != nil {
			return fmt.Errorf("log entry %d: %w", logged.Index, err)
		}
		tables = e.TakeTables(tables)
		resent, err := e.ResentRuns()
		if err != nil {
			return fmt.Errorf("log entry %d: %w", logged.Index, err)
		}
		for run := range e.Runs(logged.Skip, e.Events-min(logged.Beyond, e.Events)) {
			if sifted && len(run.Block) == 0 {
				continue
			}
			batch := Batch{Producer: event.Producer{Host: hosts.get(run.Host), Epoch: run.Epoch}, FirstSeq: run.Seq(), Cutoff: e.DueFrom()}
			if resent != nil {
				batch.Resent = resent[entry.BatchID{Producer: batch.Producer, FirstSeq: run.FirstSeq}]
			}
			if events := int(run.Count); deferred && isWorthDeferring(events, run.Block) && run.To-run.From == events {
				batch.Encoded = Encoded{run.Block, events, run.Table}
			} else {
				batch.Columns = w.loans.take(events)
				if err := decode(run, batch.Columns); err != nil {
					return fmt.Errorf("log entry %d: %w", logged.Index, err)
				}
			}
			w.batches = append(w.batches, batch)
		}
		if !logged.Partial {
			for _, left := range e.LeftOut {
				// Nothing may be left out of a window that is wanted whole, so that must fail its manifest.
				if !wanted.Whole(event.Time(left.Start), window) {
					p.leftOut = append(p.leftOut, left)
				}
			}
			p.Notices = e.AppendNotices(p.Notices)
			after := cell.Cursor{Cell: p.Cursor.Cell, Life: p.Cursor.Life, Index: logged.Index + 1}
			p.Sealed, p.Cuts = e.AppendManifests(p.Sealed, window, after), e.AppendCuts(p.Cuts, window, after)
		}
	}
	p.Batches = w.batches
	p.bytes = p.Bytes() + int64(len(w.raw))
	return nil
}

// Bytes estimates the page's memory, for a caller that limits the pages that it holds. Events with many
// meters or long names take thousands of times more than others.
func (p *Page) Bytes() (total int64) {
	if p.bytes > 0 {
		return p.bytes
	}
	const perBatch, perEvent, perShape, perEncoded = 512, 11, 248, 80
	for _, b := range p.Batches {
		if b.Columns == nil {
			total += perEncoded // its block is part of the frame
			continue
		}
		total += int64(perBatch + perEvent*b.Len() + perShape*len(b.Shapes) + len(b.IDs.Packed) + 4*len(b.IDs.Ends) + 8*len(b.Amounts) +
			24*(len(b.SizePool)+len(b.Moves)) + 16*len(b.MeterPool) + 48*len(b.LabelPool))
		for i := range b.Shapes {
			total += int64(len(b.Shapes[i].Tenant) + len(b.Shapes[i].Sandbox))
		}
	}
	return total
}

// hostNames makes many names in one allocation. A biller holds hundreds of pages, with a batch for each of 15,000 hosts.
// A table of the names would wait for memory at each batch.
type hostNames struct {
	room strings.Builder
	last string
}

func (h *hostNames) get(name []byte) string {
	const together = 512 // bytes, all of which a caller keeps with any one name
	if h.last == string(name) {
		return h.last
	}
	if h.room.Cap()-h.room.Len() < len(name) {
		h.room.Reset()
		h.room.Grow(max(together, len(name)))
	}
	h.room.Write(name)
	h.last = h.room.String()[h.room.Len()-len(name):]
	return h.last
}
