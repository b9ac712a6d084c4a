package core

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/fold"
	"github.com/larchpoint/plimsoll/reader"
)

// Intake folds the cells' pages, and seals each slice that all their watermarks have passed. Its
// methods must not overlap. After an error it can only be discarded.
type Intake struct {
	*fold.Folder
	// Behind may be set by the driver, while it catches up with the cells. It changes no bill.
	Behind bool
	// LateEnough may be set likewise, to how many late events are worth a slice of their own. With 0, no number is.
	LateEnough uint64

	config    Config
	saved     Saved
	book      *billing.Book // only for what may overlap with the Closer
	feeds     []*feed
	next      event.Time // the start of the next slice to seal; Unset until a new database's is known
	first     event.Time // the lowest watermark or manifest seen
	early     earlyIntake
	recovered map[int][]billing.Progress // as in Checkpoint; it is replaced, and never changed
	now       event.Time                 // about the highest time that any cell has shown
	shown     atomic.Int64               // now, once the events up to it are folded
	taken     []billing.Batch            // by the last Take
	spare     chan []billing.Batch       // see Recycler
}

// feed is the position in one cell.
type feed struct {
	cutoffFeed
	slot      int
	cursor    cell.Cursor
	folded    atomic.Pointer[Position]
	shown     event.Time // as in Position, with the pages that are being folded
	opening   *Opening   // nil until the first page
	ended     bool       // the cell was dropped, and gives no page
	watermark event.Time
	level     int    // the highest that it has shown
	life      uint64 // of its last page, or else of the checkpoint
	manifests map[event.Time]cell.Manifest
	seqs      seqsByWindow
	spans     []fold.Span      // on their way there
	marks     []mark           // rising
	compared  event.Time       // the closed windows before this have been handed on for comparison
	final     billing.Progress // the end of the last window that it has shown to be final for each tenant
	early     cell.Early       // the latest that it has said
	floor     event.Time       // the sealed windows before this are in final
}

// Opening is where a cell's stream began.
type Opening struct {
	Cursor    cell.Cursor
	Watermark event.Time // the stream lacks the windows that this seals
	Cutoff    event.Time // and the cuts up to this
	Level     int
}

// mark is a cursor just before the cell first showed a time in the grain that starts at reach.
type mark struct {
	reach  event.Time
	cursor cell.Cursor
}

// resumeAt returns a cursor that has nothing about the time from t on before it. The cell must
// have reached t, which may not fall from one call to the next.
func (f *feed) resumeAt(t event.Time) cell.Cursor {
	for f.marks[0].reach < t {
		f.marks = f.marks[1:]
	}
	return f.marks[0].cursor
}

// Sealed is a slice for the Closer.
type Sealed struct {
	*fold.Slice
	cells     []sealedCell
	recovered map[int][]billing.Progress // as in Checkpoint
	allSeqs   []Seqs                     // see Closer.seqsThrough
}

// levels returns the highest that each cell has shown.
func (s *Sealed) levels() []int {
	levels := make([]int, len(s.cells))
	for i := range s.cells {
		levels[i] = s.cells[i].level
	}
	return levels
}

// sealedCell is what one cell has to do with a slice.
type sealedCell struct {
	cutSlice
	opening       *Opening
	life          uint64
	level         int
	before, after cell.Cursor   // to resume from the slice's start and end
	seqs          Seqs          // of its window, as far as they have been read and no earlier slice has them
	manifest      cell.Manifest // if the slice ends a window; for a part, only its losses and drops
	// The cell has sealed the closed windows in [from, to) since the last slice, with these tallies.
	from, to event.Time
	again    map[event.Time]event.Tally
}

func newIntake(config Config, saved Saved, book *billing.Book) *Intake {
	in := &Intake{Folder: book.Folder(), config: config, saved: saved, book: book, next: book.AsOf, first: event.MaxTime}
	in.spare = make(chan []billing.Batch, 2) // one is filled while the other is copied
	in.early = newEarlyIntake(config.Cells, saved.Checkpoint)
	for slot := range config.Cells {
		f := &feed{slot: slot, manifests: map[event.Time]cell.Manifest{}, seqs: seqsByWindow{}}
		if config.tenure(slot).Dropped() {
			f.end(saved.Checkpoint, slot)
		}
		in.loadCutoff(f)
		in.feeds = append(in.feeds, f)
	}
	if c := saved.Checkpoint; c != nil {
		in.loadRecoveries(c)
	}
	return in
}

func (in *Intake) take(pages [][]*reader.Page) error {
	count := 0
	for _, page := range slices.Concat(pages...) {
		count += len(page.Batches)
	}
	batches := in.roomFor(count)
	before, folded := make([]cell.Cursor, len(in.feeds)), make([][]foldedPage, len(in.feeds))
	for i, f := range in.feeds {
		if n := len(pages[i]); n > 0 {
			in.noteLife(i, pages[i][n-1].Cursor.Life)
		}
		if f.opening == nil && len(pages[i]) > 0 {
			first := pages[i][0]
			f.opening = &Opening{first.Cursor, first.Watermark, first.Cutoff, first.Level}
			f.cursor, f.compared = first.Cursor, max(first.Watermark, in.config.tenure(i).From).Window(in.config.Window)
		}
		before[i] = f.cursor
		for _, page := range pages[i] {
			if in.mustRewind(i, page.Cursor) {
				return ErrRewind
			}
			if err := in.checkRecovery(f, page.Cursor.Life); err != nil {
				return err
			}
			from := len(batches)
			for _, batch := range page.Batches {
				if batch.Len() > 0 {
					batches = append(batches, in.batchOf(i, page, batch))
				}
			}
			folded[i] = append(folded[i], foldedPage{page, from, len(batches)})
			in.note(f, page)
		}
	}
	in.taken = batches
	latest, err := in.Fold(batches, in.Low())
	for i := range batches {
		f := in.feeds[batches[i].Cell]
		f.shown = max(f.shown, batches[i].Highest)
		in.now = max(in.now, f.shown)
	}
	in.shown.Store(int64(in.now))
	if late, ok := errors.AsType[*fold.LateError](err); ok {
		return fmt.Errorf("cell %q broke its watermark: %w", in.config.Names[late.Cell], err)
	}
	if err == nil && in.config.OnFolded != nil {
		in.config.OnFolded(batches)
	}
	in.noteLate(batches)
	for i, f := range in.feeds {
		if f.opening != nil && !f.ended {
			if len(pages[i]) > 0 {
				f.folded.Store(in.positionOf(f))
			}
			in.markPages(f, folded[i], batches, mark{max(latest[i], in.grainOf(in.timeShown(f.watermark, f.cutoff))), before[i]})
		}
	}
	in.CutIfDue(in.now, in.Behind)
	in.cutForLate()
	return err
}

// roomFor returns an empty slice with room for so many batches.
func (in *Intake) roomFor(count int) (room []billing.Batch) {
	if count > 0 && len(in.spare) > 0 {
		room = <-in.spare
	}
	return slices.Grow(room, count)
}

// Recycler returns a function that lets a later Take reuse what the last one gave Config.OnFolded. Any goroutine may call that, once.
// With 100,000 hosts, those batches would be a seventh of all garbage.
func (in *Intake) Recycler() (recycle func()) {
	taken := in.taken
	in.taken = nil
	return func() {
		if clear(taken); len(taken) == 0 {
			return
		}
		select {
		case in.spare <- taken[:0]:
		default:
		}
	}
}

// noteSpans gives each feed the seqs that have been folded since the last call.
func (in *Intake) noteSpans() {
	count := 0
	for span := range in.Spans {
		if f := in.feeds[span.Cell]; span.Window.Add(in.config.Window) > in.next {
			f.spans = append(f.spans, span)
			count++
		}
	}
	in.config.byCell(count, func(i int) {
		f := in.feeds[i]
		f.seqs.add(f.spans)
		f.spans = f.spans[:0]
	})
}

// markPages notes how far some pages reached, given one mark for them all. If they begin a new
// window, it finds the page that does. The cell retains all that follows a mark, and a small store
// may be unable to seal another window until it has dropped the pages before that one.
func (in *Intake) markPages(f *feed, pages []foldedPage, batches []billing.Batch, all mark) {
	window := in.config.Window
	if len(f.marks) == 0 || all.reach.Window(window) > f.marks[len(f.marks)-1].reach.Window(window) {
		before := all.cursor
		for _, page := range pages {
			f.addMark(mark{in.grainOf(max(page.latest(batches), in.timeShown(page.Watermark, page.Cutoff))), before})
			before = page.Cursor
		}
	}
	f.addMark(all)
}

func (in *Intake) grainOf(t event.Time) event.Time {
	start, _ := in.GrainAt(t)
	return start
}

func (f *feed) addMark(m mark) {
	if len(f.marks) == 0 || m.reach > f.marks[len(f.marks)-1].reach {
		f.marks = append(f.marks, m)
	}
}

// foldedPage is a page, and where its batches are among those of a fold.
type foldedPage struct {
	*reader.Page
	from, to int
}

// latest is the highest time that the page shows.
func (p foldedPage) latest(batches []billing.Batch) event.Time {
	latest := p.Watermark
	for i := p.from; i < p.to; i++ {
		latest = max(latest, batches[i].Highest)
	}
	return latest
}

// BatchOf returns a batch of a page, from the cell with the given slot.
func BatchOf(cell int, page *reader.Page, b reader.Batch) billing.Batch {
	return billing.Batch{Cell: cell, Producer: b.Producer, FirstSeq: b.FirstSeq, Columns: b.Columns, Encoded: b.Encoded, Level: page.Level, Cutoff: b.Cutoff}
}

// mustRewind reports whether a cursor shows that the checkpoint may hold events which its cell has lost.
func (in *Intake) mustRewind(i int, cursor cell.Cursor) bool {
	c := in.saved.Checkpoint
	holdsOpenEvents := c != nil && c.AsOf > in.saved.ClosedThrough && c.AsOf != c.AsOf.Window(in.config.Window)
	return holdsOpenEvents && in.next < Ceiling(c.AsOf, in.config.Window) && cursor.Life != c.Lives[i]
}

// note takes in all of a page but its events.
func (in *Intake) note(f *feed, page *reader.Page) {
	f.cursor, f.level = page.Cursor, max(f.level, page.Level)
	f.watermark = max(f.watermark, page.Watermark)
	in.now = max(in.now, page.Watermark)
	if page.Watermark != event.Unset {
		in.first = min(in.first, page.Watermark)
	}
	for _, m := range page.Sealed {
		in.first = min(in.first, m.Start)
		f.manifests[m.Start] = m
	}
	in.noteCutoff(f, page)
}

// Watermark returns the highest that a cell has shown.
func (in *Intake) Watermark(cell int) event.Time { return in.feeds[cell].watermark }

// Low returns the time before which every cell has given all that is due: the lowest of their watermarks, or of their cutoffs.
func (in *Intake) Low() event.Time {
	low := event.MaxTime
	for _, f := range in.feeds {
		low = min(low, f.low)
	}
	return low
}

// Latest returns about the highest time that any cell has shown.
func (in *Intake) Latest() event.Time { return in.now }

// Next returns the next slice if all cells have passed it. Otherwise it returns nil, or an empty
// slice if a recovered cell has sealed closed windows again on its way there.
func (in *Intake) Next() *Sealed {
	if sealed := in.nextSlice(); sealed != nil {
		return sealed
	}
	return in.resealed()
}

// resealed hands on the windows of such cells, and how far they have been read. The way may be longer
// than a cell can retain, so it must not wait for a slice.
func (in *Intake) resealed() (sealed *Sealed) {
	for i, f := range in.feeds {
		if f.opening == nil || f.watermark >= in.next || in.saved.Checkpoint == nil || f.cursor.Life == in.saved.Checkpoint.Lives[i] {
			continue
		}
		if compared := in.comparesBefore(f); compared < in.saved.ClosedThrough && f.watermark > compared {
			continue // a restart needs the manifests of the unproven windows
		}
		c := sealedCell{after: f.cursor}
		if in.sealedAgain(f, &c); c.from >= c.to {
			continue
		}
		if at := slices.IndexFunc(f.marks, func(m mark) bool { return m.reach >= in.next }); at >= 0 {
			c.after = f.marks[at].cursor
		}
		if sealed == nil {
			sealed = &Sealed{Slice: &fold.Slice{Start: in.next, End: in.next}, cells: make([]sealedCell, len(in.feeds))}
		}
		sealed.cells[i] = c
	}
	return sealed
}

func (in *Intake) nextSlice() *Sealed {
	low, window := in.Low(), in.config.Window
	if low == event.Unset {
		return nil
	}
	if in.next == event.Unset {
		in.next = in.first.Window(window)
		if start, ok := in.Earliest(); ok {
			in.next = min(in.next, start.Window(window))
		}
	}
	slice := in.Seal(in.next, low)
	if slice == nil {
		return nil
	}
	in.noteSpans()
	in.next = slice.End
	in.noteSealed(slice)
	sealed := &Sealed{Slice: slice, recovered: in.recovered}
	for _, f := range in.feeds {
		c := sealedCell{opening: f.opening, life: f.cursor.Life, level: f.level, before: f.resumeAt(slice.Start), after: f.resumeAt(slice.End)}
		c.seqs = f.seqs.take(slice.Start.Window(window))
		in.sealedAgain(f, &c)
		start := slice.Start.Window(window)
		if slice.End == start.Add(window) {
			c.manifest = f.manifests[start]
		}
		if in.sealCutoff(f, slice, &c); f.proven > start {
			delete(f.manifests, start)
		}
		sealed.cells = append(sealed.cells, c)
	}
	return sealed
}

// sealedAgain lists the closed windows that a cell's stream has sealed since the last call.
func (in *Intake) sealedAgain(f *feed, c *sealedCell) {
	c.from, c.to = f.compared, min(f.watermark.Window(in.config.Window), in.comparesBefore(f))
	if c.from >= c.to {
		return
	}
	f.compared = c.to
	c.again = map[event.Time]event.Tally{}
	for start, m := range f.manifests {
		if start < c.to {
			c.again[start] = m.Tally
		}
		if start < f.provenAtLoad {
			delete(f.manifests, start)
		}
	}
}

// Discard closes the scratch files. Neither the Intake nor its Closer can be used afterwards.
func (in *Intake) Discard() {
	in.Folder.Discard()
	in.book.Discard()
}
