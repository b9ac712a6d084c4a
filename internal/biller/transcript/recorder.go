package transcript

import (
	"context"
	"slices"
	"sync"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/history"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/reader"
)

const (
	// PageBytes is the content at which a page ends.
	PageBytes = 1 << 20
	// mostDecodedBytes of one fold's batches are encoded again. More than that are a backlog, for which saving the book costs less.
	mostDecodedBytes = 1 << 20
)

// Recorder copies batches as they are folded, for as long as that is cheap. It is safe for concurrent use.
type Recorder struct {
	id        int64
	pourBytes int
	filled    chan struct{} // tells that it holds so many bytes

	mu        sync.Mutex
	maxBytes  int
	from      event.Time // it has every event that it was given with this time or a later one
	latest    event.Time // of all that it was given
	reached   event.Time // it has been given every event before this time
	lives     []uint64   // as in Progress
	inherited *Progress  // which ends where it begins
	files     []File     // that have its earlier batches
	cut       []int64    // the files of the last Cut, until SkipTo
	ended     bool       // whether the last of those takes no more pages
	next      int64      // the number for its next file, or 0
	held      []heldPage // its later batches
	bytes     int        // of those
	encoder   Encoder
}

type heldPage struct {
	content []byte
	latest  event.Time
}

// room is for the content of a page, with the usual last batch. A busy biller fills a hundred a second.
type room [PageBytes + PageBytes/8]byte

var rooms = sync.Pool{New: func() any { return new(room) }}

func release(content []byte) {
	if cap(content) == len(room{}) {
		rooms.Put((*room)(content[:cap(content)]))
	}
}

// NewRecorder returns one that will be given every event from a time on, and holds at most maxBytes.
// From pourBytes on, those are worth a Pour. No other Recorder of the database may have its id.
func NewRecorder(id int64, from event.Time, maxBytes, pourBytes int) *Recorder {
	return &Recorder{id: id, from: from, maxBytes: maxBytes, pourBytes: pourBytes, filled: make(chan struct{}, 1)}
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

// Add takes the batches of a fold. If they do not fit, it lets go of the oldest. If it cannot copy them, it begins again after them.
func (r *Recorder) Add(batches []billing.Batch) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i := range batches {
		r.latest = max(r.latest, batches[i].Highest)
	}
	if r.latest >= r.from && !r.hold(batches) {
		r.skipTo(r.latest + 1)
	}
	if r.bytes >= r.pourBytes && len(r.filled) == 0 {
		r.filled <- struct{}{}
	}
}

func (r *Recorder) hold(batches []billing.Batch) (all bool) {
	encoded, ok := r.encoder.Encode(batches)
	if !ok {
		return false
	}
	for _, b := range encoded {
		if n := len(r.held); n == 0 || len(r.held[n-1].content) >= PageBytes {
			r.held = append(r.held, heldPage{content: rooms.Get().(*room)[:0]})
		}
		page := &r.held[len(r.held)-1]
		had := len(page.content)
		page.content, page.latest = AppendBatch(page.content, &b), max(page.latest, b.Highest)
		for r.bytes += len(page.content) - had; r.bytes > r.maxBytes; {
			last := r.held[0].latest
			for _, f := range r.files {
				last = max(last, f.Latest)
			}
			r.skipTo(last + 1)
		}
	}
	return true
}

// Limit replaces maxBytes.
func (r *Recorder) Limit(maxBytes int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.maxBytes = maxBytes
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
	if p := r.inherited; p != nil && (r.from > p.Through || !mayBeSame(p.Lives, r.lives)) {
		r.inherited = nil
	}
}

// Inherit has the Recorder go on from another's Progress, unless that is nil or leaves a gap. It must have made no page.
func (r *Recorder) Inherit(p *Progress) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.inherited = p
	if r.checkInherited(); r.inherited != nil {
		r.skipTo(p.Through)
	}
}

// Encoder gives blocks to the batches that were decoded.
type Encoder struct{ decoder reader.Decoder }

// Encode returns the batches of a fold as AppendBatch needs them. It reports false if that would cost too much.
func (e *Encoder) Encode(batches []billing.Batch) (_ []billing.Batch, ok bool) {
	var decodedBytes int64
	for _, b := range batches {
		if b.Columns != nil {
			page := reader.Page{Batches: []reader.Batch{{Columns: b.Columns}}}
			if decodedBytes += page.Bytes(); decodedBytes > mostDecodedBytes {
				return nil, false
			}
		}
	}
	if decodedBytes == 0 {
		return batches, true
	}
	batches = slices.Clone(batches)
	for i := range batches {
		if b := &batches[i]; b.Columns != nil {
			b.Encoded, b.Columns = reader.Encoded{Block: block.Append(nil, b.Columns), Events: b.Len()}, nil
			if _, err := e.decoder.Decode(b.Encoded); err != nil {
				return nil, false
			}
		}
	}
	return batches, true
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

// EndFile has the next page begin a new file, so that the earlier ones can be deleted once a saved book has passed them.
func (r *Recorder) EndFile() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.ended = true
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

// Pour turns what it holds into pages, which the caller must store. It does nothing if it needs a file and has been supplied none.
func (r *Recorder) Pour() (pages []history.Page, progress *Progress) {
	r.mu.Lock()
	if r.next != 0 || !r.needsFile() {
		pages = r.take(nil)
		progress = &Progress{r.from, r.lives, Stretch{r.id, r.reached, slices.Clone(r.files)}}
	}
	r.mu.Unlock()
	return pack(pages), progress
}

// Flush is Pour for the end of a window. It does nothing unless it has every event from a time on.
func (r *Recorder) Flush(from event.Time, newFile func() int64) (cut Cut, whole bool) {
	r.mu.Lock()
	if cut.From = r.from; r.inherited != nil {
		cut.From, cut.Stretches = r.inherited.From, []Stretch{r.inherited.Stretch}
	}
	if whole = cut.From <= from; whole {
		cut.Pages = r.take(newFile)
		cut.Stretches = append(cut.Stretches, Stretch{r.id, event.MaxTime, slices.Clone(r.files)})
		r.cut = Numbers(cut.Stretches...)
	}
	r.mu.Unlock()
	pack(cut.Pages)
	return cut, whole
}

func (r *Recorder) needsFile() bool { return len(r.files) == 0 || r.ended }

// take numbers the held pages, and returns them with their content for data.
func (r *Recorder) take(newFile func() int64) (pages []history.Page) {
	for _, page := range r.held {
		if r.needsFile() {
			if r.next == 0 {
				r.next = newFile()
			}
			r.files, r.ended, r.next = append(r.files, File{Number: r.next}), false, 0
		}
		f := &r.files[len(r.files)-1]
		pages = append(pages, history.Page{File: f.Number, Last: f.Pages, Data: page.content})
		f.Pages, f.Latest = f.Pages+1, max(f.Latest, page.latest)
	}
	r.held, r.bytes = nil, 0
	return pages
}

// pack finishes what take has returned. It is called with no lock, so that no fold waits for it.
func pack(pages []history.Page) []history.Page {
	for i, page := range pages {
		pages[i] = history.NewPage(page.File, page.Last, page.Last, page.Data)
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
