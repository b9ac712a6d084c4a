package billing

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/larchpoint/plimsoll/event"
)

// Batch is a run of one producer's events, from the cell with the given index.
type Batch struct {
	Cell int
	event.Producer
	FirstSeq event.Seq
	*event.Columns
}

// LateError says that a cell gave an event for a window that it had sealed.
type LateError struct {
	Cell int
	event.Producer
}

func (e *LateError) Error() string {
	return fmt.Sprintf("%v has an event in a sealed window", e.Producer)
}

// Folder holds the open windows. Its methods use every core, and must not overlap with each other,
// though they may with the Book's. After an error it can only be discarded.
type Folder struct {
	book      *Book
	verbatim  map[Host]event.Time
	from      event.Time // the Book has the windows before this from Load
	sealed    event.Time
	producers map[producerKey]*producer
	all       []*producer
	workers   []*folder
	files     []*file
	stuck     int64        // what the last Spill could not free, and so must not prompt the next
	handed    atomic.Int64 // the bytes of sealed windows that the Book has yet to close
}

// Folder returns the Folder that fills the Book's windows. It passes over those before from.
func (b *Book) Folder(from event.Time) *Folder {
	f := &Folder{book: b, verbatim: maps.Clone(b.Verbatim), from: from, sealed: from, producers: map[producerKey]*producer{}}
	for range runtime.GOMAXPROCS(0) {
		f.workers = append(f.workers, &folder{Folder: f, drafts: map[event.Time]*draft{}})
	}
	return f
}

type producerKey struct {
	cell int
	event.Producer
}

type producer struct {
	producerKey
	host     uint32
	digest   event.DigestKey
	verbatim event.Time // renews in windows before this are not folded
	latest   event.Time // the start of the last window it has had an event in
	erratic  bool       // whether it has gone far back from there

	// The last step of each sandbox that it has named lately. One with no events has been filed.
	steps   []step
	index   keyIndex   // one more than a key's place in steps
	kept    int        // so many were left by the last weeding
	oldest  event.Time // no step that has yet to be filed has an earlier window
	dropped event.Time // the highest due among the steps that have been weeded out

	queue  []*Batch // its part of the present Fold
	weight int
}

// folder is one core's scratch space, and its share of the open windows.
type folder struct {
	*Folder
	drafts map[event.Time]*draft
	last   *draft // the one last used
	bytes  int64  // its part of the memory in use; may be negative

	shapes []shapeSlot
	places []event.Time
	meters []*wide
}

// shapeSlot is what one shape of a batch resolves to.
type shapeSlot struct {
	terms  terms
	step   int32      // one more than an index into the producer's steps
	meters int32      // where the shape's sums start in folder.meters
	window event.Time // the window, plus one, that meters is for
}

// Fold takes in batches, which for each producer must be in journal order. It keeps no reference
// to them. It returns the start of the last window that their producers have reached, by cell.
func (f *Folder) Fold(batches []Batch) (latest []event.Time, err error) {
	const nanosPerEvent, nanosPerShape = 5, 200
	var producers []*producer
	total := 0
	for i := range batches {
		batch := &batches[i]
		p := f.producer(producerKey{batch.Cell, batch.Producer})
		if len(p.queue) == 0 {
			producers, p.weight = append(producers, p), 0
		}
		weight := nanosPerEvent*batch.Len() + nanosPerShape*len(batch.Shapes)
		p.queue, p.weight, total = append(p.queue, batch), p.weight+weight, total+weight
	}
	slices.SortFunc(producers, func(p, q *producer) int { return cmp.Compare(q.weight, p.weight) })
	err = parallel(f.workers, len(producers), total, func(w *folder, i int) error {
		for _, batch := range producers[i].queue {
			if err := w.fold(producers[i], batch); err != nil {
				return err
			}
		}
		return nil
	})
	latest = make([]event.Time, f.book.Cells)
	for _, p := range producers {
		clear(p.queue)
		p.queue, latest[p.cell] = p.queue[:0], max(latest[p.cell], p.latest)
	}
	return latest, err
}

func (f *Folder) producer(key producerKey) *producer {
	p := f.producers[key]
	if p == nil {
		key.Host = strings.Clone(key.Host)
		host := Host{key.cell, key.Host}
		p = &producer{producerKey: key, host: f.book.hostNumber(host), digest: key.DigestKey(), verbatim: f.verbatim[host], oldest: event.MaxTime}
		f.producers[key], f.all = p, append(f.all, p)
	}
	return p
}

func (b *Book) hostNumber(h Host) uint32 {
	return b.hosts.number(h, func(h Host) Host { return Host{h.Cell, strings.Clone(h.Name)} })
}

func (b *Book) tenantNumber(name string) uint32 { return b.tenants.number(name, strings.Clone) }

func (w *folder) fold(p *producer, batch *Batch) error {
	const farBack = event.Time(time.Minute / time.Microsecond)
	c := batch.Columns
	w.shapes, w.meters = slices.Grow(w.shapes[:0], len(c.Shapes))[:len(c.Shapes)], w.meters[:0]
	clear(w.shapes)
	places, amounts, from := c.Times, c.Amounts, 0
	if len(c.Moves) > 0 {
		w.places = placesOf(c, w.places)
		places = w.places
	}
	for window, tally := range c.Tallies(p.digest, batch.FirstSeq, w.book.Window) {
		var d *draft
		if window >= w.sealed {
			d = w.draft(window)
			d.tallies[p.cell].Add(tally)
		} else if window >= w.from {
			return &LateError{p.cell, p.Producer}
		}
		p.latest, p.oldest = max(p.latest, window), min(p.oldest, window)
		p.erratic = p.erratic || window+w.book.length+farBack < p.latest
		to := from + int(tally.Events)
		amounts = w.sumMeters(d, window, c.Shapes, c.Refs[from:to], amounts)
		if p.latest >= w.from {
			w.extend(p, window, batch.FirstSeq+event.Seq(from), c.Shapes, c.Refs[from:to], c.Types[from:to], places[from:to])
		}
		from = to
	}
	if len(p.steps) > p.kept+p.kept/4+8 {
		// Steps after a dropped one count as stragglers if they are in an earlier window than its
		// due, whichever sandbox they are for. So an erratic producer keeps them.
		w.weed(p, func(s *step) bool {
			return s.events > 0 || p.runs(s) || p.erratic && s.due >= w.sealed
		})
	}
	return nil
}

// runs reports whether more renews are likely to follow one of the producer's steps.
func (p *producer) runs(s *step) bool {
	return covers(s.kind) && s.stop == 0 && s.until+s.guess > p.latest
}

// placesOf applies the first part of rule 1.
func placesOf(c *event.Columns, room []event.Time) []event.Time {
	places := append(room[:0], c.Times...)
	for _, m := range c.Moves {
		if !m.ClockFault {
			places[m.Index] = min(places[m.Index], m.Reported)
		}
	}
	return places
}

// sumMeters adds the events' meters to d, unless it is nil (rule 5). It returns the later amounts.
func (w *folder) sumMeters(d *draft, window event.Time, shapes []event.Shape, refs []uint16, amounts []int64) []int64 {
	for i := 0; i < len(refs) && len(amounts) > 0; i++ {
		shape, s := &shapes[refs[i]], &w.shapes[refs[i]]
		if d != nil && len(shape.Meters) > 0 {
			if s.window != window+1 {
				s.window, s.meters = window+1, int32(len(w.meters))
				w.findMeters(d, shape)
			}
			for j, amount := range amounts[:len(shape.Meters)] {
				w.meters[int(s.meters)+j].addProduct(amount, 1)
			}
		}
		amounts = amounts[len(shape.Meters):]
	}
	return amounts
}

func (w *folder) findMeters(d *draft, shape *event.Shape) {
	for _, name := range shape.Meters {
		sum := d.meters[meter{shape.Tenant, name}]
		if sum == nil {
			if sum = new(wide); d.meters == nil {
				d.meters = map[meter]*wide{}
			}
			d.meters[meter{strings.Clone(shape.Tenant), strings.Clone(name)}] = sum
			w.bytes += meterBytes
		}
		w.meters = append(w.meters, sum)
	}
}

// extend folds events of one window, the first of which has seq. Most only move the end of a step.
func (w *folder) extend(p *producer, window event.Time, seq event.Seq, shapes []event.Shape, refs []uint16, kinds []event.Type, places []event.Time) {
	const longestGap = event.Time(24 * time.Hour / time.Microsecond)
	slots := w.shapes
	kinds, places = kinds[:len(refs)], places[:len(refs)]
	for i, ref := range refs {
		shape, kind, place := &slots[ref], kinds[i], places[i]
		if shape.step == 0 {
			w.resolve(shape, p, &shapes[ref])
		}
		s := &p.steps[shape.step-1]
		if s.events > 0 {
			gap, alike := place-s.until, s.window == window && s.events < math.MaxUint32
			if alike && kind == event.Renew && s.terms.equal(&shape.terms) {
				if gap > event.Time(s.gapMS)*1000 && gap <= min(s.guess, longestGap) {
					s.gapMS = uint32((gap + 999) / 1000)
				}
				if gap <= event.Time(s.gapMS)*1000 {
					s.until = max(s.until, place)
					s.events++
					continue
				}
			} else if alike && !covers(kind) && gap <= math.MaxUint32 {
				s.stop, s.stopAfter = kind, uint32(max(gap, 0))
				w.file(s)
				continue
			}
			w.file(s)
		}
		s.place, s.until, s.window, s.due, s.seq = place, place, window, max(s.due, window), seq+event.Seq(i)
		s.terms, s.kind, s.stop, s.events, s.gapMS, s.stopAfter = shape.terms, kind, 0, 1, 0, 0
		if !covers(kind) || window < p.verbatim || s.due > window { // see bill for the last
			w.file(s)
		} else if s.terms.hasLease() {
			s.guess = s.terms.lease
		}
	}
}

// resolve finds or makes the step of a shape's sandbox.
func (w *folder) resolve(to *shapeSlot, p *producer, shape *event.Shape) {
	key := keyOf(p.cell, shape)
	if to.terms, to.step = termsOf(shape.Sizes), int32(p.index.number(&key)); int(to.step) > len(p.steps) {
		s := step{key: key, tenant: w.book.tenantNumber(shape.Tenant), host: p.host, epoch: p.Epoch, due: p.dropped, guess: to.terms.lease}
		if !to.terms.hasLease() {
			s.guess = w.book.leaseOf(key, p.host)
		}
		if len(p.steps) == cap(p.steps) {
			w.resize(p, len(p.steps)+len(p.steps)/2+4)
		}
		p.steps = append(p.steps, s)
	}
}

func (w *folder) resize(p *producer, room int) {
	const slotBytes = 32
	w.bytes += int64(room-cap(p.steps)) * (stepBytes + slotBytes)
	p.steps = append(make([]step, 0, room), p.steps...)
}

// weed files and drops the steps that keep does not want.
func (w *folder) weed(p *producer, keep func(*step) bool) {
	p.kept = 0
	for i := range p.steps {
		if s := &p.steps[i]; keep(s) {
			p.steps[p.kept] = *s
			p.kept++
		} else if p.dropped = max(p.dropped, s.due); s.events > 0 {
			w.file(s)
		}
	}
	if p.steps = p.steps[:p.kept]; cap(p.steps) > 8*p.kept {
		w.resize(p, 2*p.kept)
	}
	p.index.reset(p.kept + p.kept/4)
	for i := range p.steps {
		p.index.number(&p.steps[i].key)
	}
}
