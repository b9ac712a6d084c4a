package biller

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/biller/transcript"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// A checkpoint has only the slices that every cell has sealed. So a cell that is destroyed would take with it all that the
// biller had read beyond those, which in a stall is a lot. The biller keeps those batches, and stores them once the cell
// has been silent for a while. A pass that finds the cell lost begins by folding them.
// See rescue.go for what waits meanwhile.

const (
	// tailPageBytes is the content at which a page of a tail ends.
	tailPageBytes = 64 << 10
	// tailFileBytes is where a scratch file ends, so that it can go once its pages have.
	tailFileBytes = 16 << 20
)

// tail is a cell's batches, from some point on, as far as they have been folded. It is safe for concurrent use.
type tail struct {
	scratch           func() (billing.Scratch, error)
	maxHeld, maxBytes int // in memory, and in all

	mu          sync.Mutex
	pages       []tailPage // oldest first
	spooled     int        // so many of them are in scratch files
	dropped     int        // so many earlier ones have gone
	tables      tailTables
	held, bytes int
	ceiling     int // for bytes, from when the disk was full until a slice takes some pages; or 0
	reach       cell.Cursor
	heardAt     time.Time
	unstored    bool
	unfolded    int // pages that the cell has given, and that wait for the biller
}

type tailPage struct {
	content []byte // nil once it is in a file
	file    *spool
	at      extent
	latest  event.Time
	lent    bool // takeIfSilent has given out its content
}

// tailRoom is for the content of a page, with the usual last batch. A busy biller fills a thousand a second.
type tailRoom [tailPageBytes + tailPageBytes/4]byte

var tailRooms = sync.Pool{New: func() any { return new(tailRoom) }}

// release lets a later page reuse the memory of one that needs its content no more.
func (p *tailPage) release() {
	if !p.lent && cap(p.content) == len(tailRoom{}) {
		tailRooms.Put((*tailRoom)(p.content[:cap(p.content)]))
	}
}

func (p *pass) newTails() (tails []*tail) {
	for range p.pin.Cells {
		cells := len(p.pin.Cells)
		tails = append(tails, &tail{scratch: p.scratch, maxHeld: int(p.Memory/64) / cells, maxBytes: int(p.Memory/2) / cells})
	}
	return tails
}

// addToTails takes the batches of a fold. If it cannot keep them, the tails of their cells begin again after them.
func (p *pass) addToTails(batches []billing.Batch) {
	for len(batches) > 0 {
		slot, count := batches[0].Cell, 1
		for count < len(batches) && batches[count].Cell == slot {
			count++
		}
		if encoded, ok := p.encoder.Encode(batches[:count]); ok {
			p.tails[slot].add(encoded)
		} else {
			p.tails[slot].skipTo(event.MaxTime)
		}
		batches = batches[count:]
	}
}

func (t *tail) add(batches []billing.Batch) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for i := range batches {
		if n := len(t.pages); n == t.spooled || len(t.pages[n-1].content) >= tailPageBytes {
			t.pages = append(t.pages, tailPage{content: tailRooms.Get().(*tailRoom)[:0]})
		}
		page := &t.pages[len(t.pages)-1]
		had := len(page.content)
		t.tables.warm(batches[i:])
		page.content = t.tables.add(&batches[i], t.dropped+len(t.pages)-1, page.content)
		page.content, page.latest = transcript.AppendBatch(page.content, &batches[i]), max(page.latest, batches[i].Highest)
		t.held, t.bytes = t.held+len(page.content)-had, t.bytes+len(page.content)-had
	}
	t.unstored, t.heardAt = true, time.Now()
	for most := cmp.Or(t.ceiling, t.maxBytes); t.bytes > most || t.held > t.maxHeld; {
		if t.bytes > most || t.spool() != nil { // a full disk costs only what the loss of a cell would
			t.dropFirst()
		}
	}
}

// spool moves the oldest page that is in memory to a file.
func (t *tail) spool() (err error) {
	page, file := &t.pages[t.spooled], new(spool)
	if t.spooled > 0 && t.pages[t.spooled-1].file.size() < tailFileBytes {
		file = t.pages[t.spooled-1].file
	}
	if page.at, err = file.add(t.scratch, page.content); err != nil {
		file.release(0)
		return err
	}
	t.spooled, t.held = t.spooled+1, t.held-len(page.content)
	page.release()
	page.content, page.file = nil, file
	return nil
}

// dropFirst is the only way that pages go, so no producer's events have a gap.
func (t *tail) dropFirst() {
	if page := t.pages[0]; page.file != nil {
		page.file.release(1)
		t.spooled, t.bytes = t.spooled-1, t.bytes-page.at.length
	} else {
		t.held, t.bytes = t.held-len(page.content), t.bytes-len(page.content)
		page.release()
	}
	t.pages[0], t.pages, t.dropped = tailPage{}, t.pages[1:], t.dropped+1
}

// skipTo lets go of the first pages that have no event from a time on.
func (t *tail) skipTo(from event.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for len(t.pages) > 0 && t.pages[0].latest < from {
		t.dropFirst()
		t.ceiling = 0
	}
	t.tables.dropBefore(t.dropped)
}

// shortenTails is billing.Options.FreeScratch. A tail is only a precaution, so the longest gives up its oldest file.
func (p *pass) shortenTails() (freed bool) {
	slot, most := 0, 0
	for i, t := range p.tails {
		t.mu.Lock()
		if t.bytes-t.held > most {
			slot, most = i, t.bytes-t.held
		}
		t.mu.Unlock()
	}
	if most > 0 {
		p.tails[slot].shorten()
		p.Log.Warn("--scratch-dir is full, so if this cell is lost, some of what was read of it goes too", "cell", p.pin.Cells[slot].Name)
	}
	return most > 0
}

func (t *tail) shorten() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for oldest := t.oldestFile(); oldest != nil && t.oldestFile() == oldest; {
		t.dropFirst()
	}
	t.ceiling = max(t.bytes, t.maxHeld, 1)
}

func (t *tail) oldestFile() *spool {
	if t.spooled == 0 {
		return nil
	}
	return t.pages[0].file
}

// received notes that the cell has given a page. The cell is not silent while that waits.
func (t *tail) received() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.unfolded++
}

// folded notes that so many more pages have been folded, up to a cursor.
func (t *tail) folded(pages int, reach cell.Cursor) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.reach, t.heardAt, t.unfolded = reach, time.Now(), t.unfolded-pages
}

// hasUnfolded reports whether pages of the cell wait for the biller.
func (t *tail) hasUnfolded() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.unfolded > 0
}

// hasFallenSilent reports whether the cell has, with batches that takeIfSilent has not returned.
func (t *tail) hasFallenSilent() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.isDue()
}

func (t *tail) isDue() bool {
	return t.unstored && t.unfolded == 0 && time.Since(t.heardAt) >= cellPatience-pinInterval
}

// takeIfSilent returns the pages, their tables and their reach, if the cell has fallen silent since they were last taken.
func (t *tail) takeIfSilent() ([]tailPage, []tailTable, cell.Cursor) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.isDue() {
		return nil, nil, t.reach
	}
	t.unstored = false
	for i := range t.pages {
		t.pages[i].lent = true
	}
	return slices.Clone(t.pages), t.tables.all(), t.reach
}

// keepTails stores the tails of silent cells, while the biller leads.
func (p *pass) keepTails(ctx context.Context, w *writer) {
	for sweptAt := time.Now(); clock.Sleep(ctx, pinInterval/4); {
		if w.lastLead.Load() == nil {
			continue
		}
		for slot, t := range p.tails {
			if p.pin.Cells[slot].Dropped() || !t.hasFallenSilent() {
				continue
			}
			stored := w.beginRescue(event.Time(p.sealedThrough.Load()))
			p.wantsSave.Store(true) // the tail begins where the sealed slices end, and so may be empty
			if pages, tables, reach := t.takeIfSilent(); len(pages) > 0 {
				p.storeTail(ctx, w, slot, pages, tables, reach)
			}
			stored()
		}
		if time.Since(sweptAt) > time.Minute {
			sweptAt = time.Now()
			_ = p.ask(ctx, p.db.SweepTails) // the writer tells of a database that is damaged
		}
	}
}

func (p *pass) storeTail(ctx context.Context, w *writer, slot int, pages []tailPage, tables []tailTable, reach cell.Cursor) {
	var latest event.Time
	for _, page := range pages {
		latest = max(latest, page.latest)
	}
	var unread error // as when the cell is back, and a file has gone
	furthest := 0
	contents := func(ctx context.Context, yield func([]byte, error) bool) {
		for i, page := range pages {
			if page.file != nil {
				page.content, unread = page.file.read(page.at)
			}
			if !yield(page.content, unread) {
				return
			}
			if i >= furthest { // of any try
				furthest = i + 1
				w.labour.writing.advance()
			}
			timerOf(ctx).restart()
		}
		yieldTables(slot, tables, yield)
	}
	put := func(ctx context.Context) error {
		return p.db.PutTail(ctx, slot, reach, latest, func(yield func([]byte, error) bool) { contents(ctx, yield) })
	}
	if err := p.askWhile(ctx, put, func(error) bool { return unread == nil }); err == nil {
		p.Log.Info("stored what was read of a silent cell", "cell", p.pin.Cells[slot].Name, "through", latest)
	}
}

// foldLost folds the stored tails of the lost cells. A table follows its blocks, so each tail is read twice.
func (s *folding) foldLost(ctx context.Context, from *core.Checkpoint) error {
	for slot, c := range s.pin.Cells {
		if !c.Lost {
			continue
		}
		tables := storedTables{}
		if err := s.readTail(ctx, slot, from, tables.learn); err != nil {
			return err
		}
		err := s.readTail(ctx, slot, from, func(batches []billing.Batch) error {
			if err := s.TakeLost(tables.events(batches)); err != nil {
				return err
			}
			return s.makeRoom(ctx)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// readTail visits the batches of each page of a stored tail. One from another life of its cell could repeat the checkpoint's events.
func (s *folding) readTail(ctx context.Context, slot int, from *core.Checkpoint, visit func([]billing.Batch) error) error {
	for number := int64(0); ; number++ {
		var life uint64
		page, err := query(ctx, s.biller, func(ctx context.Context) (page []byte, err error) {
			page, life, err = s.db.TailPage(ctx, slot, number)
			return page, err
		})
		if err != nil || page == nil || from != nil && from.Lives[slot] != life {
			return err
		}
		read, err := transcript.ReadPage(page, len(s.pin.Cells))
		if err == nil {
			err = visit(read.Batches)
		}
		if err != nil {
			return err
		}
	}
}
