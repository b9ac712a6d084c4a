package billing

import (
	"cmp"
	"container/heap"
	"encoding/binary"
	"errors"
	"iter"
	"maps"
	"slices"
	"strings"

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
// not fit in memory. So they wait on sorted tapes, which are merged as they are read. The zero value has none.
//
//	record  window | tenant text | Usage | named, for the sizes | named, for the meters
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

// Batches yields them by window and then tenant, so many at a time at most. A batch is for one window, and stays valid.
// They may be in a scratch file, so the Book must not have been discarded.
func (a *Adjustments) Batches(most int) iter.Seq2[[]Adjustment, error] {
	return func(yield func([]Adjustment, error) bool) {
		heads, err := a.open()
		var batch []Adjustment
		for left := a.count; err == nil && len(heads) > 0; err = heads.advance() {
			least := heads[0]
			if a.dropped[least.tenant] {
				continue
			}
			if len(batch) == most || len(batch) > 0 && batch[0].For != least.window {
				if !yield(batch, nil) {
					return
				}
				batch = make([]Adjustment, 0, min(len(batch), left))
			}
			batch, left = append(batch, least.decode()), left-1
		}
		if err != nil {
			yield(nil, err)
		} else if len(batch) > 0 {
			yield(batch, nil)
		}
	}
}

// All returns what Batches yields, for a caller that knows them to be few.
func (a *Adjustments) All() (all []Adjustment, err error) {
	for batch, err := range a.Batches(a.count) {
		if err != nil {
			return nil, err
		}
		all = append(all, batch...)
	}
	return all, nil
}

// adjustmentKey is what adjustments are sorted by.
type adjustmentKey struct {
	window event.Time
	tenant string
}

func (k *adjustmentKey) compare(other *adjustmentKey) int {
	if k.window != other.window {
		return cmp.Compare(k.window, other.window)
	}
	return strings.Compare(k.tenant, other.tenant)
}

// tapeHead is a tape's next adjustment.
type tapeHead struct {
	tape *lines.TapeReader
	adjustmentKey
	rest varint.Reader // of its record
	list lines.List
}

// next reports false at the tape's end.
func (h *tapeHead) next() (bool, error) {
	record, list, err := h.tape.Next()
	h.rest, h.list = varint.NewReader(record), list
	h.adjustmentKey = adjustmentKey{event.Time(h.rest.Int()), ident.Borrow(h.rest.Sized())}
	return record != nil, err
}

func (h *tapeHead) decode() Adjustment {
	return Adjustment{h.window, Line{h.tenant, readUsage(&h.rest), lines.ReadNamed(nil, &h.rest), lines.ReadNamed(nil, &h.rest), h.list}}
}

// tapeHeads is a heap.
type tapeHeads []*tapeHead

func (h *tapeHeads) Len() int           { return len(*h) }
func (h *tapeHeads) Less(i, j int) bool { return (*h)[i].compare(&(*h)[j].adjustmentKey) < 0 }
func (h *tapeHeads) Swap(i, j int)      { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *tapeHeads) Push(head any)      { *h = append(*h, head.(*tapeHead)) }

func (h *tapeHeads) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}

func (a *Adjustments) open() (heads tapeHeads, err error) {
	for _, tape := range a.tapes {
		head := &tapeHead{tape: tape.Reader()}
		if _, err := head.next(); err != nil { // no tape is empty
			return nil, err
		}
		heap.Push(&heads, head)
	}
	return heads, nil
}

// advance passes the least adjustment.
func (h *tapeHeads) advance() error {
	more, err := (*h)[0].next()
	if more {
		heap.Fix(h, 0)
	} else {
		heap.Pop(h)
	}
	return err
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
}

type unsortedAdjustment struct {
	adjustmentKey
	from, to int // in the records
	list     lines.List
}

func (w *adjustmentWriter) add(a *Adjustment) {
	from := len(w.records)
	dst := a.append(varint.AppendSized(binary.AppendVarint(w.records, int64(a.For)), a.Tenant))
	w.records = lines.AppendNamed(lines.AppendNamed(dst, a.Sizes), a.Meters)
	w.unsorted = append(w.unsorted, unsortedAdjustment{adjustmentKey{a.For, a.Tenant}, from, len(w.records), a.Lines})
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
	order := make([]*unsortedAdjustment, len(w.unsorted))
	for i := range order {
		order[i] = &w.unsorted[i]
	}
	slices.SortFunc(order, func(a, b *unsortedAdjustment) int { return a.compare(&b.adjustmentKey) })
	tape := w.newTape()
	for i := 0; i < len(order) && w.err == nil; i++ {
		w.err = tape.Add(w.records[order[i].from:order[i].to], order[i].list)
	}
	w.err = errors.Join(w.err, tape.Finish())
	w.tapes, w.unsorted, w.records = append(w.tapes, tape), w.unsorted[:0], w.records[:0]
}
