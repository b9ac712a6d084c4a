// Package fold turns events into steps, and files the steps by slice, which is a window or a part of one.
// A slice is sealed once every cell's watermark has passed it. Open slices that do not fit in memory
// wait in scratch files.
package fold

import (
	"fmt"
	"strings"
	"sync/atomic"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/biller/billing/memory"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
	"github.com/larchpoint/plimsoll/internal/biller/billing/trail"
	"github.com/larchpoint/plimsoll/internal/biller/guard"
	"github.com/larchpoint/plimsoll/internal/biller/spread"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/reader"
)

// Batch is a run of one producer's events, from the cell with the given slot.
type Batch struct {
	Cell int
	event.Producer
	FirstSeq event.Seq
	*event.Columns
	Encoded reader.Encoded // the events, if Columns is nil
	Level   int            // of the cell, when the events landed
	Cutoff  event.Time     // as in reader.Batch
	// Unbilled is set for some batches of a recovered cell. See cutoff.go.
	Unbilled *Unbilled
	// Highest is the highest of the times at which the events are due, and Delays has those that are due late. Fold sets both.
	Highest event.Time
	Delays  []Delay
	// IDBytes is how many bytes at the end of Encoded are ids, which no bill needs. Fold sets it.
	IDBytes int
	// Number is set by Fold. It is the same for the batches of one host, and counts the hosts from 1.
	Number uint32
	// Abridged is set by Fold, as Folder.AbridgeFrom says. If Past is set, Fold reads the events from it instead, and Encoded only counts them.
	Abridged []byte
	Past     *Past

	next *Batch // of its producer, during a Fold
}

// Events returns how many the batch has, in whichever form.
func (b *Batch) Events() int {
	events, _ := b.size()
	return events
}

// size returns how many events and shapes the batch has, or may have.
func (b *Batch) size() (events, shapes int) {
	if b.Columns == nil {
		return b.Encoded.Events, b.Encoded.Events
	}
	return b.Len(), len(b.Shapes)
}

// LateError says that a cell gave an event behind its watermark.
type LateError struct {
	Cell int
	event.Producer
}

func (e *LateError) Error() string {
	return fmt.Sprintf("%v has an event behind the watermark", e.Producer)
}

// Folder holds the open slices. Its methods must not overlap with each other, though they may with
// the Book's. After an error it can only be discarded.
type Folder struct {
	// AbridgeFrom has Fold abridge each producer's batches, once that has had an event from this time on.
	AbridgeFrom event.Time

	config Config
	from   event.Time // the Book was loaded with all before this
	sealed event.Time
	slicer slicer
	producers
	spanned      []*producer // those that have spans
	workers      []*folder
	closedBefore [][]Progress // by cell; see Recovered
	uncutFrom    event.Time   // the start of the latest grain
	uncut        int          // about how many events that grain has
	files        []*file
	lightTracks  int64        // the bytes of the tracks when they were last lightened
	stuck        int64        // what the last Spill could not free, and so must not prompt the next
	handed       atomic.Int64 // the bytes of sealed slices that the Book has yet to take

	// Guard lets Excerpts overlap with the other methods.
	Guard    guard.Guard
	unbilled atomic.Pointer[Queue]
	queueEnd *Queue
}

// Config is what a Folder shares with the Book that takes its slices.
type Config struct {
	Cells int
	*Grid
	*ident.Names
	Budget *memory.Budget
	Pool   spread.Pool
	// Billed is the event.Time up to which the Book has taken slices.
	Billed *atomic.Int64
	// Trails, if set, gets the places of the events, which their steps mostly hide.
	Trails *trail.Log
	// CutEvents is the fewest events for which a grain is cut. See cuts.go.
	CutEvents int
	CloseAt   CloseAt
	// Now and AllContested are as in billing.Options.
	Now          func() event.Time
	AllContested bool
}

// New returns a Folder that passes over the events before a time.
func New(config Config, from event.Time) *Folder {
	f := &Folder{AbridgeFrom: event.MaxTime + 1, config: config, from: from, sealed: from}
	f.indexProducers()
	f.slicer = slicer{Grid: config.Grid, low: from, cuts: []event.Time{from}, owners: map[event.Time]event.Time{}}
	f.queueEnd = new(Queue)
	f.unbilled.Store(f.queueEnd)
	f.closedBefore = make([][]Progress, config.Cells)
	for range max(config.Pool.Workers, 1) {
		f.workers = append(f.workers, &folder{Folder: f, drafts: map[event.Time]*draft{}})
	}
	return f
}

// Recovered says how far the windows were closed at each of a cell's recoveries. The cell may lack events that
// those windows billed, so the retry of a meter from then may be billed again, and is listed.
func (f *Folder) Recovered(cell int, closed []Progress) { f.closedBefore[cell] = closed }

type producer struct {
	lane
	host   uint32
	digest event.DigestKey
	latest event.Time // the start of the last grain that it has had an event in

	memo block.Memo
	tracking
	keptTracks, keptText int        // so much was left by the last weeding
	grows                bool       // whether that dropped under a quarter as many tracks as had been added
	stops                int        // since then
	counted              int64      // of its bytes, among the workers'
	oldest               event.Time // no step that has yet to be filed has an earlier slice

	abridging
	trail      *trail.Trail // nil until it is needed
	disorderly bool         // whether one of its events has been placed before an earlier one of the same sandbox

	spans []span // since the last call of Spans
}

// folder is one worker's scratch space, and its share of the open slices.
type folder struct {
	*Folder
	drafts       map[event.Time]*draft
	last         *draft     // the one last used
	lastGrain    event.Time // a grain of that
	bytes        int64      // its part of the memory in use; may be negative
	reaps, lived float64    // for slicer.note

	turns [lightPerTask]turn
	// Meters that have yet to be added to a draft's table. There are none between tasks.
	pending    []meterSum
	pendingFor *draft

	// The batch that is being folded.
	level   int
	inPlace bool // whether renewPacked may take its renews
	skimmer *block.Skimmer
	due     dueTimes
	desk    desk
	tenants []string // of the desk's new tracks
	shapes  []shapeSlot
	strides []stride // by shape; all zero between calls of extend
	places  []event.Time
	kinds   []uint32 // of the shapes' meters
	links   []trail.Event
	first   event.Seq
	changes []bool // by event: whether it is anything but a renew on the terms of its sandbox's event before

	heads        []uint64 // of the abridged events
	abridged     []byte
	abridgedRoom memory.Slab[byte]

	text, record []byte
	renewal      rules.Step // has only what a renewal's record does
	forms        forms
	serials      uint64 // how many it has given to tables of meters
}

// Fold takes in batches, which for each producer must be in journal order. It keeps no reference
// to them. low is the lowest of the cells' watermarks. It returns, by cell, the start of the last
// grain that the batches' producers have reached.
func (f *Folder) Fold(batches []Batch, low event.Time) (latest []event.Time, err error) {
	defer f.Guard.Hold()()
	f.slicer.low = max(f.slicer.low, low)
	producers, total := f.enqueue(batches)
	tasks := tasksOf(producers)
	err = f.Guard.Tasks(f.config.Pool, len(tasks), total, func(worker, i int) error {
		return f.workers[worker].foldQueues(tasks[i])
	})
	latest = make([]event.Time, f.config.Cells)
	for _, p := range producers {
		latest[p.cell] = max(latest[p.cell], p.latest)
	}
	for _, w := range f.workers {
		f.slicer.note(w.reaps, w.lived)
		w.reaps, w.lived = 0, 0
	}
	return latest, err
}

func (f *Folder) producer(key producerKey) *producer {
	p := f.findProducer(key)
	if p == nil {
		key.Host = strings.Clone(key.Host)
		host := f.config.HostNumber(rules.Host{Cell: key.cell, Name: key.Host})
		p = &producer{lane: lane{producerKey: key}, host: host, digest: key.DigestKey(), oldest: event.MaxTime}
		p.index.Reset(0)
		f.addProducer(p)
	}
	return p
}

func (w *folder) fold(t *turn) error {
	const eventsPerStride = 3 // with more for each shape, strides repay the unpacking
	p, batch, c := t.producer, t.batch, t.columns
	w.skimmer, t.columns = &t.skimmer, nil
	if batch.Columns == nil {
		batch.Columns = c
		defer func() { batch.Columns = nil }()
	}
	w.findDueTimes(p, batch)
	defer w.count(p)
	defer w.returnTracks(p)
	batch.Number = p.host + 1
	w.level, w.inPlace = batch.Level, !w.config.AllContested && c.Len() < eventsPerStride*len(w.skimmer.Gists)
	w.resolve(c, batch.Highest)
	w.findTracks(p, t.homes)
	w.limitMeters()
	w.kinds, w.first, w.changes = w.kinds[:0], batch.FirstSeq, append(w.changes[:0], make([]bool, c.Len())...)
	began := p.latest
	w.places = PlacesOf(c, w.places)
	places, amounts, from := c.Times, c.Amounts, 0
	moves := c.Moves
	if len(moves) > 0 {
		places = w.places
	}
	for grain, tally := range w.talliesByGrain(p, batch) {
		to := from + int(tally.Events)
		p.addSpan(w.config.windowOf(grain), batch.FirstSeq+event.Seq(from)-1, batch.FirstSeq+event.Seq(to)-1)
		var d *draft
		if grain >= w.sealed {
			d = w.draftFor(grain)
			d.tallies[p.cell].Add(tally)
			p.latest, p.oldest = max(p.latest, grain), min(p.oldest, d.start)
			w.extend(p, d.start, batch.FirstSeq+event.Seq(from), c.Refs[from:to], c.Types[from:to], places[from:to])
		} else if grain >= w.from {
			return &LateError{p.cell, p.Producer}
		} else {
			w.interrupt(p, c.Refs[from:to], w.changes[from:to])
		}
		amounts = w.sumMeters(d, p, c.Refs[from:to], c.Types[from:to], places[from:to], amounts)
		moves = w.countGuessed(d, c, moves, to)
		from = to
	}
	w.remember(p, batch, c, places)
	if began != event.Unset {
		w.lived += float64(p.keptTracks) * p.latest.Sub(began).Seconds()
	}
	return nil
}

// PlacesOf gives each event its place, in room. It does nothing if no event was moved.
func PlacesOf(c *event.Columns, room []event.Time) []event.Time {
	if len(c.Moves) == 0 {
		return room
	}
	places := append(room[:0], c.Times...)
	for _, m := range c.Moves {
		if !m.ClockFault {
			places[m.Index] = min(places[m.Index], m.Reported)
		}
	}
	return places
}
