package feed

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/catalog"
)

const (
	// A walk reads this much at first, since a short page needs little, and doubles it each time.
	minReadBytes, maxReadBytes = 64 << 10, 1 << 20
	// Entries in a packed segment are rebuilt for each read, which is slow. A long stream reads this
	// many stretches of small entries at once, and leaves the replica's other cores to live traffic.
	maxReaders, smallEntryBytes = 4, 128 << 10
	// Sifted entries are tiny, so it is their number that keeps a read shorter than a heartbeat.
	maxSifted = 256
	// The most that a request waits for a majority to confirm the end of the log. The replica gives
	// up sooner, by what its disks and links are known to take.
	barrierTimeout = time.Minute
)

// walk moves a cursor through the applied log.
type walk struct {
	src       Source
	id        Identity
	at, until cell.Cursor // until is zero if there is no end

	watermark event.Time // in force at the cursor, if known
	cutoff    event.Time // likewise, if it is above the watermark
	level     int        // likewise
	known     bool
	rose      bool // an entry that the walk passed raised the watermark
	bytes     int  // of all the entries passed

	frontierRose bool        // an entry has raised it since the walk last asked who is final
	early        *wire.Early // the answer, until the walk has reached it
	earlyBytes   int         // the size of the last answer

	ahead     []Record // from at.Index; a stand-in has the index of the last entry that it stands for
	detached  bool     // no request is under way, so the walk ends with those
	readUntil uint64   // the History has no short cut before this entry
	biller    bool     // it serves a registered biller
	search    *catalog.Search
	readBytes int
	wanted    entry.Wanted
	stated    int    // the highest level that the reader understands
	readers   int    // how many reads may overlap, if more than one
	stretch   uint64 // about how many small entries make maxReadBytes, or zero
	entry     entry.Entry

	lookingBack bool // the entry at the cursor waits for earlier definitions
	// The walk has passed every entry from unnumberedFrom up to its cursor, and none had a numbered block of the wanted host.
	unnumberedFrom uint64
	mentions       mentions
}

// span is the part of one entry that lies between a walk's cursor and its end.
type span struct {
	Index uint64
	Data  []byte
	*entry.Entry
	from, to uint32 // offsets of events
	whole    bool   // it includes the entry's end, and so its notices, seals and watermark
}

// isStandIn reports whether the span stands for entries that have not been read.
func (s span) isStandIn() bool { return s.Term == 0 }

func newWalk(ctx context.Context, src Source, from, until string) (*walk, error) {
	id, err := src.Identity()
	if err != nil {
		return nil, err
	}
	w := &walk{src: src, id: id, readBytes: minReadBytes}
	if w.at, err = w.accept(ctx, from); err != nil {
		return nil, err
	}
	if w.until, err = w.accept(ctx, until); err != nil {
		return nil, err
	}
	if w.at.IsZero() {
		oldest, err := Oldest(src)
		if err != nil {
			return nil, err
		}
		w.at = id.Cursor(oldest)
	}
	w.unnumberedFrom = w.at.Index
	if !w.until.IsZero() && w.until.Index < src.FirstIndex() {
		return nil, errExpired
	}
	return w, checkRetained(src, w.at.Index)
}

var errExpired = cell.Errorf(cell.CursorExpired,
	"the events at this cursor are no longer retained; register a reader to have retention wait for it")

// outlastRetention calls try, which must give its reader nothing if it fails. A request that is fromOldest
// names no position that could expire, so it is tried again whenever retention has overtaken it.
func outlastRetention(ctx context.Context, src Source, fromOldest bool, try func() error) error {
	for {
		first := src.FirstIndex()
		if err := try(); !fromOldest || !errors.Is(err, errExpired) || src.FirstIndex() == first || ctx.Err() != nil {
			return err
		}
	}
}

// accept parses a cursor, and returns once this replica has applied everything before it.
func (w *walk) accept(ctx context.Context, text string) (cell.Cursor, error) {
	c, err := cell.ParseCursor(text)
	if err == nil {
		c, err = w.id.Accept(c)
	}
	if err != nil || c.Compare(w.id.Cursor(w.src.Applied()+1)) <= 0 {
		return c, err
	}
	head, err := barrier(ctx, w.src, barrierTimeout)
	if err == nil && c.Compare(w.id.Cursor(head+1)) > 0 {
		err = cell.Errorf(cell.BadCursor, "the cursor is beyond the end of the cell's log")
	}
	return c, err
}

func barrier(ctx context.Context, src Source, timeout time.Duration) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	index, err := src.Barrier(ctx)
	if err != nil && cell.CodeOf(err) == "" {
		err = cell.Errorf(cell.Unavailable, "this replica cannot reach a majority of its cell: %v", err)
	}
	return index, err
}

// forget drops the entries that the walk has read ahead, which it will read again.
func (w *walk) forget() { w.ahead, w.entry = nil, entry.Entry{} }

func (w *walk) done() bool {
	return !w.until.IsZero() && w.at.Compare(w.until) >= 0 || w.wanted.To != event.Unset && w.watermark >= w.wanted.To
}

// peek returns the span at the cursor, or false at the end of the walk or of the applied log.
// The span is valid until the next peek, and its Data for ever.
func (w *walk) peek() (span, bool, error) {
	for !w.done() && !w.atEarly() {
		if len(w.ahead) == 0 {
			if err := w.fill(); err != nil || len(w.ahead) == 0 {
				return span{}, false, err
			}
		}
		record := w.ahead[0]
		live, err := parse(record, &w.entry)
		switch {
		case err != nil:
			return span{}, false, err
		case w.at.Offset > 0 && (!live || w.at.Offset > w.entry.Events):
			return span{}, false, cell.Errorf(cell.BadCursor, "the cursor is no position in the cell's log")
		case !live:
			w.ahead, w.at.Index = w.ahead[1:], record.Index+1
			continue
		}
		s := span{record.Index, record.Data, &w.entry, w.at.Offset, w.entry.Events, true}
		if w.until.Index == record.Index {
			s.to, s.whole = min(w.until.Offset, s.to), false
			w.until.Offset = s.to
		}
		w.arriveAt(s.Entry)
		return s, true, nil
	}
	return span{}, false, nil
}

// arriveAt takes the watermark, the cutoff and the level at the cursor, which is just before e or among its events.
func (w *walk) arriveAt(e *entry.Entry) {
	w.watermark, w.cutoff, w.level, w.known = event.Time(e.WatermarkBefore), event.Time(e.CutoffBefore), e.LevelBefore(), true
	if w.at.Offset > 0 {
		w.level = e.LevelAfter()
	}
}

// pass moves the cursor over a span from peek, which the caller may have shortened.
func (w *walk) pass(s span) {
	if s.whole || s.to > 0 {
		w.level = s.LevelAfter()
	}
	if !s.whole {
		w.at.Offset = s.to
		return
	}
	if s.isStandIn() || s.HasNumbered(w.wanted.Host) {
		w.unnumberedFrom = s.Index + 1
	}
	w.ahead, w.at = w.ahead[1:], w.id.Cursor(s.Index+1)
	w.watermark, w.rose = event.Time(s.Watermark), w.rose || s.Watermark > s.WatermarkBefore
	w.cutoff, w.frontierRose = event.Time(s.Cutoff), w.frontierRose || s.Frontier != 0
	w.bytes += len(s.Data)
}

func (w *walk) fill() (err error) {
	if w.detached {
		return nil
	}
	hi := w.src.Applied() + 1
	if !w.until.IsZero() {
		hi = min(hi, w.until.Index+uint64(min(w.until.Offset, 1)))
	}
	if w.at.Index >= hi {
		return nil
	}
	if hi = w.shortCut(hi); len(w.ahead) == 0 {
		if w.ahead, err = w.readAhead(hi); err != nil {
			return err
		}
		w.readBytes = min(2*w.readBytes, maxReadBytes)
	}
	// Asked after the read, so that no entry of a new life gets a cursor of the old one.
	id, err := w.src.Identity()
	if err == nil && (id.Cell != w.id.Cell || id.Life != w.id.Life) {
		err = cell.Errorf(cell.Unavailable, "the cell has just been recovered")
	}
	return err
}

// readAhead returns entries from the cursor on, and before hi.
func (w *walk) readAhead(hi uint64) ([]Record, error) {
	lo, count := w.at.Index, uint64(1)
	if w.stretch > 0 && w.readBytes == maxReadBytes {
		count = max(1, min(uint64(w.readers), (hi-lo)/w.stretch))
	}
	if count == 1 && !w.wanted.All() {
		hi = min(hi, lo+maxSifted)
	}
	parts, errs := make([][]Record, count), make([]error, count)
	if count == 1 {
		parts[0], errs[0] = read(w.src, lo, hi, w.readBytes, w.wanted)
	} else {
		var reading sync.WaitGroup
		for i := range count {
			reading.Go(func() { parts[i], errs[i] = read(w.src, lo+i*w.stretch, lo+(i+1)*w.stretch, 2*maxReadBytes, w.wanted) })
		}
		reading.Wait()
	}
	records, bytes := parts[0], 0
	for i := uint64(1); i < count && uint64(len(records)) == i*w.stretch; i++ { // a short part leaves a gap
		records = append(slices.Clip(records), parts[i]...)
	}
	for _, r := range records {
		bytes += len(r.Data)
	}
	if w.stretch = 0; 0 < bytes && bytes < len(records)*smallEntryBytes {
		if w.stretch = uint64(len(records) * maxReadBytes / bytes); !w.wanted.All() {
			w.stretch = min(w.stretch, maxSifted)
		}
	}
	return records, errs[0]
}

// position returns the cursor and the watermark in force there. It also sets the walk's cutoff and level.
func (w *walk) position() (cell.Cursor, event.Time, error) {
	if w.known {
		return w.at, w.watermark, nil
	}
	var e entry.Entry
	if s, ok := w.src.History().stride(w.at.Index); ok && s.First == w.at.Index && e.Parse(s.Data) == nil && !e.RaisesLevel() {
		w.arriveAt(&e)
		return w.at, w.watermark, nil
	}
	_, found, err := seek(w.src, w.at.Index, w.src.Applied()+1, &e)
	w.arriveAt(&e)
	for i := w.at.Index; err == nil && !found && i > w.src.FirstIndex(); i-- {
		_, found, err = seek(w.src, i-1, i, &e)
		w.watermark, w.cutoff, w.level = event.Time(e.Watermark), event.Time(e.Cutoff), e.LevelAfter()
	}
	if !found {
		w.watermark, w.cutoff, w.level = event.Unset, event.Unset, cell.FirstLevel
	}
	w.known = err == nil
	return w.at, w.watermark, err
}

// await waits up to patience for the entry at the cursor. If none comes it makes sure, within
// timeout, that there is none, since a replica that is cut off would otherwise look merely idle.
func (w *walk) await(ctx context.Context, patience, timeout time.Duration) error {
	waiting, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if w.src.WaitApplied(waiting, w.at.Index) == nil {
		return nil
	}
	_, err := barrier(ctx, w.src, timeout)
	if w.src.Applied() >= w.at.Index {
		return nil
	}
	return err
}

// read is Source.Read, with errors that tell a reader whether another replica would help.
func read(src Source, lo, hi uint64, maxBytes int, wanted entry.Wanted) ([]Record, error) {
	records, err := src.Read(lo, hi, maxBytes, wanted)
	switch {
	case err == nil && len(records) > 0 && records[0].Index == lo:
		return records, nil
	case lo < src.FirstIndex():
		return nil, errExpired
	}
	return nil, cell.Errorf(cell.Unavailable, "this replica cannot read log entry %d: %v", lo, err)
}

// parse reports whether r is live: neither Raft's own entry nor void.
func parse(r Record, e *entry.Entry) (live bool, err error) {
	if len(r.Data) == 0 {
		return false, nil
	}
	if err := e.Parse(r.Data); err != nil {
		return false, cell.Errorf(cell.Internal, "log entry %d: %v", r.Index, err)
	}
	return e.Term == r.Term, nil
}

// seek parses into e the first live entry from lo up to hi, and returns its index. It may lack its events.
func seek(src Source, lo, hi uint64, e *entry.Entry) (index uint64, found bool, err error) {
	for ; lo < hi; lo++ {
		records, err := read(src, lo, lo+1, 1, entry.NoEvents)
		if err != nil {
			return 0, false, err
		}
		if live, err := parse(records[0], e); live || err != nil {
			return lo, live, err
		}
	}
	return 0, false, nil
}
