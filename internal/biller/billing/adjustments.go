package billing

import (
	"cmp"
	"encoding/binary"
	"errors"
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/biller/billing/lines"
	"github.com/larchpoint/plimsoll/internal/format/varint"
)

// Adjustment is a correction to an earlier window.
type Adjustment struct {
	For event.Time // the start of that window
	Line
}

// Adjustments is those of a Bill. A passed host's return brings one for each of its tenants and missed windows, which need
// not fit in memory. So they wait on tapes, each in order of windows, which are merged as they are read.
// The zero value has none.
//
//	record  window (8) | tenant text | Usage | named, for the sizes | named, for the meters
type Adjustments struct {
	tapes   []*lines.Tape
	tenants []adjustedTenant
	dropped map[string]bool // tenants, which are still on the tapes
	count   int
}

// adjustedTenant has so many adjustments. A tenant may have several of these.
type adjustedTenant struct {
	name  string
	count int
}

// NewAdjustments takes some in any order, and keeps them in memory.
func NewAdjustments(all ...Adjustment) Adjustments {
	w := adjustmentWriter{newTape: new(lines.Room).NewLedger().Close().NewTape, most: len(all)}
	for i := range all {
		w.add(&all[i])
	}
	w.flush() // which only a scratch file can fail
	return w.Adjustments
}

// Len is how many there are.
func (a *Adjustments) Len() int { return a.count }

// Drop leaves out those of some tenants.
func (a *Adjustments) Drop(drops func(tenant string) bool) {
	dropped := map[string]bool{}
	for _, t := range a.tenants {
		if !a.dropped[t.name] && drops(t.name) {
			dropped[t.name], a.count = true, a.count-t.count
		}
	}
	maps.Copy(dropped, a.dropped)
	a.dropped = dropped
}

// Batches yields what a Reader gives. A batch is valid only until the next.
func (a *Adjustments) Batches(most int) iter.Seq2[[]Adjustment, error] {
	return func(yield func([]Adjustment, error) bool) {
		var batch AdjustmentBatch
		for reader := a.Reader(); ; {
			some, err := reader.Next(&batch, most)
			if err == nil && len(some) == 0 || !yield(some, err) || err != nil {
				return
			}
		}
	}
}

// All returns them by window and then tenant, for a caller that knows them to be few.
func (a *Adjustments) All() (all []Adjustment, err error) {
	for batch, err := range a.Batches(max(a.count, 1)) {
		if err != nil {
			return nil, err
		}
		all = append(all, batch...)
	}
	slices.SortFunc(all, func(a, b Adjustment) int {
		return cmp.Or(cmp.Compare(a.For, b.For), strings.Compare(a.Tenant, b.Tenant))
	})
	return all, nil
}

// AdjustmentReader gives each of some Adjustments once, in order of their windows. It is safe for concurrent use.
type AdjustmentReader struct {
	dropped map[string]bool

	mu    sync.Mutex
	heads []tapeHead // of the tapes that have not ended
	err   error
}

// tapeHead is a tape's next adjustment.
type tapeHead struct {
	tape *lines.TapeReader
	tapeRecord
}

type tapeRecord struct {
	data []byte // nil at the tape's end
	list lines.List
}

func (r *tapeRecord) window() event.Time { return event.Time(binary.LittleEndian.Uint64(r.data)) }

// tenant also returns the rest of the record.
func (r *tapeRecord) tenant() (string, varint.Reader) {
	rest := varint.NewReader(r.data[8:])
	tenant := ident.Borrow(rest.Sized())
	return tenant, rest
}

// Reader returns one at the first adjustment. Some may be in a scratch file, so the Book must not have been discarded.
func (a *Adjustments) Reader() *AdjustmentReader {
	r := &AdjustmentReader{dropped: a.dropped, heads: make([]tapeHead, len(a.tapes))}
	for i := 0; i < len(a.tapes) && r.err == nil; i++ { // no tape is empty
		head := &r.heads[i]
		head.tape = a.tapes[i].Reader()
		head.data, head.list, r.err = head.tape.Next()
	}
	return r
}

// AdjustmentBatch is the memory in which one goroutine gets adjustments. The zero value is ready.
type AdjustmentBatch struct {
	records []tapeRecord
	decoded []Adjustment
}

// Next returns at most so many, all for one window and in no order, or none at the end. They stay until the batch is used again.
func (r *AdjustmentReader) Next(batch *AdjustmentBatch, most int) (_ []Adjustment, err error) {
	if batch.records, err = r.take(batch.records[:0], most); err != nil {
		return nil, err
	}
	batch.decoded = slices.Grow(batch.decoded[:0], len(batch.records))[:len(batch.records)]
	for i := range batch.records {
		record, a := &batch.records[i], &batch.decoded[i]
		tenant, rest := record.tenant()
		a.For, a.Tenant, a.Lines, a.Usage = record.window(), tenant, record.list, readUsage(&rest)
		a.Sizes = lines.ReadNamed(nil, &rest)
		a.Meters = lines.ReadNamed(nil, &rest)
	}
	return batch.decoded, nil
}

// take is the part of Next that only one goroutine can do at a time.
func (r *AdjustmentReader) take(records []tapeRecord, most int) ([]tapeRecord, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for len(records) == 0 && len(r.heads) > 0 && r.err == nil {
		window := event.MaxTime
		for i := range r.heads {
			window = min(window, r.heads[i].window())
		}
		for i := range r.heads {
			for head := &r.heads[i]; r.err == nil && len(records) < most && head.data != nil && head.window() == window; {
				if len(r.dropped) == 0 || !r.isDropped(&head.tapeRecord) {
					records = append(records, head.tapeRecord)
				}
				head.data, head.list, r.err = head.tape.Next()
			}
		}
		r.heads = slices.DeleteFunc(r.heads, func(head tapeHead) bool { return head.data == nil })
	}
	return records, r.err
}

func (r *AdjustmentReader) isDropped(record *tapeRecord) bool {
	tenant, _ := record.tenant()
	return r.dropped[tenant]
}

// join adds those of other tenants.
func (a *Adjustments) join(more *Adjustments) {
	a.tapes, a.tenants, a.count = append(a.tapes, more.tapes...), append(a.tenants, more.tenants...), a.count+more.count
}

// adjustmentWriter sorts adjustments onto tapes.
type adjustmentWriter struct {
	Adjustments
	newTape func() *lines.Tape
	most    int // on one of those
	err     error

	unsorted []unsortedAdjustment
	records  []byte
	windows  map[event.Time]int32 // one more than the index in unsorted of the last for each
}

type unsortedAdjustment struct {
	from, to int   // in the records
	before   int32 // one more than the index of the previous one for its window, or 0
	list     lines.List
}

func (w *adjustmentWriter) add(a *Adjustment) {
	if w.windows == nil {
		w.windows = map[event.Time]int32{}
	}
	from := len(w.records)
	dst := a.append(varint.AppendSized(binary.LittleEndian.AppendUint64(w.records, uint64(a.For)), a.Tenant))
	w.records = lines.AppendNamed(lines.AppendNamed(dst, a.Sizes), a.Meters)
	w.unsorted = append(w.unsorted, unsortedAdjustment{from, len(w.records), w.windows[a.For], a.Lines})
	w.windows[a.For] = int32(len(w.unsorted))
	if n := len(w.tenants); n == 0 || w.tenants[n-1].name != a.Tenant {
		w.tenants = append(w.tenants, adjustedTenant{name: a.Tenant})
	}
	w.tenants[len(w.tenants)-1].count++
	if w.count++; len(w.unsorted) >= w.most {
		w.flush()
	}
}

// flush makes a tape of those that have been added since the last.
func (w *adjustmentWriter) flush() {
	if len(w.unsorted) == 0 {
		return
	}
	tape := w.newTape()
	for _, window := range slices.Sorted(maps.Keys(w.windows)) {
		for at := w.windows[window]; at != 0 && w.err == nil; at = w.unsorted[at-1].before {
			a := &w.unsorted[at-1]
			w.err = tape.Add(w.records[a.from:a.to], a.list)
		}
	}
	w.err = errors.Join(w.err, tape.Finish())
	w.tapes, w.unsorted, w.records = append(w.tapes, tape), w.unsorted[:0], w.records[:0]
	clear(w.windows)
}
