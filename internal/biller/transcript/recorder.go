package transcript

import (
	"context"
	"slices"
	"sync"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/fold"
	"github.com/larchpoint/plimsoll/internal/biller/billing/history"
)

const (
	// PageBytes is the content at which a page ends.
	PageBytes = 1 << 20
	// filePages is how many pages a file has before it ends with its leg, so that it can go once a saved book has passed that.
	filePages = 16
)

// Recorder gathers the batches that are abridged as they are folded. It is safe for concurrent use.
type Recorder struct {
	id        int64
	grid      fold.Grid
	start     event.Time // where the folding began
	pourBytes int
	filled    chan struct{} // tells that it holds so many bytes

	mu        sync.Mutex
	maxBytes  int
	leads     bool
	from      event.Time // it has every event that it was given with this time or a later one
	latest    event.Time // of all that it was given
	reached   event.Time // it has been given every event before this time
	lives     []uint64   // as in Progress
	inherited *Progress  // which ends where it begins
	files     []File     // that have its earlier batches
	cut       []int64    // the files of the last Cut, until SkipTo
	next      int64      // the number for its next file, or 0
	held      []heldPage // its later batches
	bytes     int        // of those

	mostLate int        // see LimitLate; 0 for no limit
	lateLeg  event.Time // the end of the latest leg that has late events
	late     int        // the bytes of their batches
}

type heldPage struct {
	content []byte
	latest  event.Time
}

// room is for the content of a page, with the usual last batch. A busy biller fills dozens a second.
type room [PageBytes + PageBytes/8]byte

var rooms = sync.Pool{New: func() any { return new(room) }}

func release(content []byte) {
	if cap(content) == len(room{}) {
		rooms.Put((*room)(content[:cap(content)]))
	}
}

// NewRecorder returns one that will be given every event from a time on, and holds at most maxBytes.
// From pourBytes on, those are worth a Pour. No other Recorder of the database may have its id.
func NewRecorder(id int64, grid fold.Grid, from event.Time, maxBytes, pourBytes int) *Recorder {
	return &Recorder{id: id, grid: grid, start: from, from: from, maxBytes: maxBytes, pourBytes: pourBytes, filled: make(chan struct{}, 1)}
}

// From is for fold.Folder.AbridgeFrom.
func (r *Recorder) From() event.Time {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.from
}

// Since returns the time from which it has every event, with those that it has inherited.
func (r *Recorder) Since() event.Time {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.inherited != nil {
		return r.inherited.From
	}
	return r.from
}

// isFloor reports whether the events from a time on have no link to an earlier one.
func (r *Recorder) isFloor(t event.Time) bool {
	start, _ := r.grid.LegAt(t)
	return t == start || t <= r.start
}

func (r *Recorder) endOfLeg(t event.Time) event.Time {
	_, end := r.grid.LegAt(t)
	return end
}

// AwaitPage returns once an Add has left enough to Pour. It reports false if ctx ends first.
func (r *Recorder) AwaitPage(ctx context.Context) bool {
	select {
	case <-r.filled:
		return true
	case <-ctx.Done():
		return false
	}
}

// Add takes the batches of a fold. If they do not fit, a standby's lets go of the oldest. A leader's begins again with the next leg.
func (r *Recorder) Add(batches []billing.Batch) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i := range batches {
		r.latest = max(r.latest, batches[i].Highest)
		if batches[i].Abridged != nil && r.latest >= r.from {
			r.hold(&batches[i])
			r.countLate(&batches[i])
		}
	}
	if r.bytes >= r.pourBytes && len(r.filled) == 0 {
		r.filled <- struct{}{}
	}
}

func (r *Recorder) hold(b *billing.Batch) {
	had := 0
	if n := len(r.held); n > 0 && len(r.held[n-1].content) < PageBytes {
		had = len(r.held[n-1].content)
	} else {
		r.held = append(r.held, heldPage{content: appendReached(rooms.Get().(*room)[:0], r.reached)})
	}
	page := &r.held[len(r.held)-1]
	page.content, page.latest = appendAbridged(page.content, b), max(page.latest, b.Highest)
	for r.bytes += len(page.content) - had; r.bytes > r.maxBytes; {
		if r.leads {
			r.skipTo(r.endOfLeg(r.latest))
		} else {
			r.skipTo(r.held[0].latest + 1)
		}
	}
}

// LimitLate has it give up each leg whose late events take more than so many bytes, as when hosts return at the cutoff.
// The rest of that leg is then not even abridged.
func (r *Recorder) LimitLate(bytes int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.mostLate = bytes
}

// GiveUp has it begin again with the leg after all that it has been given.
func (r *Recorder) GiveUp() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.skipTo(r.endOfLeg(r.latest))
}

func (r *Recorder) countLate(b *billing.Batch) {
	if len(b.Delays) == 0 || r.mostLate == 0 {
		return
	}
	if leg := r.endOfLeg(b.Highest); leg > r.lateLeg {
		r.lateLeg, r.late = leg, 0
	}
	if r.late += len(b.Abridged); r.late > r.mostLate {
		r.skipTo(r.lateLeg)
	}
}

// Reach notes that it has been given every event before a time, from cells in some lives.
func (r *Recorder) Reach(t event.Time, lives []uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.reached, r.lives = t, slices.Clone(lives)
	r.checkInherited()
}

// checkInherited lets go of what it has inherited, if that leaves a gap or a cell has been recovered since.
func (r *Recorder) checkInherited() {
	if p := r.inherited; p != nil && (r.from > p.Through || !r.isFloor(p.From) || !mayBeSame(p.Lives, r.lives)) {
		r.inherited = nil
	}
}

// Lead makes it a leader's. It goes on from another's Progress, unless that is nil or leaves a gap. It must have made no page.
func (r *Recorder) Lead(p *Progress) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.inherited, r.leads = p, true
	if r.checkInherited(); r.inherited != nil {
		r.skipTo(p.Through)
	} else if !r.isFloor(r.from) {
		r.skipTo(r.endOfLeg(r.from))
	}
}

// SkipTo lets go of the events before a time, also those that have yet to come.
func (r *Recorder) SkipTo(t event.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.cut = nil
	r.skipTo(t)
}

func (r *Recorder) skipTo(t event.Time) {
	r.from = max(r.from, t)
	r.checkInherited()
	r.files = filesSince(r.files, t)
	for len(r.files) == 0 && len(r.held) > 0 && r.held[0].latest < t {
		r.bytes -= len(r.held[0].content)
		release(r.held[0].content)
		r.held = slices.Delete(r.held, 0, 1)
	}
}

// Cut is what a Recorder has so far.
type Cut struct {
	From      event.Time     // it has every event from this time on
	Stretches []Stretch      // any that it has inherited, and then its own, which has no end
	Pages     []history.Page // those of its own that no earlier Cut or Pour had
}

// Supply gives the Recorder a number for its next file, if it has none.
func (r *Recorder) Supply(newFile func() int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.next == 0 {
		r.next = newFile()
	}
}

// Pour turns what it holds into pages, which the caller must store, and from then on holds at most maxBytes. It does nothing if it
// needs a file and has been supplied none. There is no Progress if its events have links to some that it lacks.
func (r *Recorder) Pour(maxBytes int) (pages []history.Page, progress *Progress) {
	r.mu.Lock()
	if r.next != 0 || len(r.files) > 0 {
		if pages, r.maxBytes = r.take(), maxBytes; r.isFloor(r.from) {
			progress = &Progress{r.from, r.lives, Stretch{r.id, r.reached, slices.Clone(r.files)}}
		}
	}
	r.mu.Unlock()
	return pack(pages), progress
}

// Flush is Pour for the end of a window. It does nothing unless it has every event from a time on, and all that those link to.
// Nor does it if it holds more than so many bytes.
func (r *Recorder) Flush(from event.Time, most int, newFile func() int64) (cut Cut, whole bool) {
	r.mu.Lock()
	if cut.From = r.from; r.inherited != nil {
		cut.From, cut.Stretches = r.inherited.From, []Stretch{r.inherited.Stretch}
	}
	if whole = cut.From <= from && r.isFloor(cut.From) && r.bytes <= most; whole {
		if r.next == 0 {
			r.next = newFile()
		}
		cut.Pages = r.take()
		cut.Stretches = append(cut.Stretches, Stretch{r.id, event.MaxTime, slices.Clone(r.files)})
		r.cut = Numbers(cut.Stretches...)
	}
	r.mu.Unlock()
	pack(cut.Pages)
	return cut, whole
}

// take numbers the held pages, and returns them with their content for data. The Recorder must have a file, or a number for one.
func (r *Recorder) take() (pages []history.Page) {
	for _, page := range r.held {
		needed := r.endOfLeg(page.latest) - 1
		if n := len(r.files); n == 0 || r.next != 0 && r.files[n-1].Pages >= filePages && r.files[n-1].Latest < needed {
			r.files, r.next = append(r.files, File{Number: r.next}), 0
		}
		f := &r.files[len(r.files)-1]
		pages = append(pages, history.Page{File: f.Number, Last: f.Pages, Data: page.content})
		f.Pages, f.Latest = f.Pages+1, max(f.Latest, needed)
	}
	r.held, r.bytes = nil, 0
	return pages
}

// pack finishes what take has returned. It is called with no lock, so that no fold waits for it.
func pack(pages []history.Page) []history.Page {
	for i, page := range pages {
		pages[i] = history.NewPage(page.File, page.Last, page.Last, page.Data)
		pages[i].Passing = true
		release(page.Data)
	}
	return pages
}

// Files lists those that the last Cut or a later one may need.
func (r *Recorder) Files() []int64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	files := slices.Concat(r.cut, Numbers(Stretch{Files: r.files}), []int64{r.next})
	if r.inherited != nil {
		files = append(files, Numbers(r.inherited.Stretch)...)
	}
	return files
}
