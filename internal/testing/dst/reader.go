package dst

import (
	"bytes"
	"context"
	"slices"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/feed"
	"github.com/larchpoint/plimsoll/internal/store/pack"
)

// source is a replica as a feed.Source. Nothing here can wait, so a barrier is passed beforehand.
type source struct {
	*replica
	barrier uint64 // zero if none was
	cold    bool   // it reads from the disk whatever is there
}

var errNoBarrier = cell.Errorf(cell.Unavailable, "no barrier was passed")

func (r *replica) serving() error {
	if err := r.core.View().Serving; err != nil {
		return err
	}
	return r.intake.Serving()
}

func (s source) Identity() (feed.Identity, error) {
	id := s.core.View().Identity
	out := feed.Identity{Cell: id.Cell, Life: id.Life, Window: id.Window, EarlierLives: map[uint64]uint64{}}
	for _, life := range id.Earlier {
		out.EarlierLives[life.ID] = life.LastIndex
	}
	out.LogCurrent = s.core.View().Serving == nil
	return out, s.serving()
}

func (s source) Barrier(context.Context) (uint64, error) {
	if s.barrier == 0 {
		return 0, errNoBarrier
	}
	return s.barrier, nil
}

func (s source) FirstIndex() uint64 {
	return max(s.core.Log().FirstIndex(), s.core.View().ReadableFrom)
}

func (s source) Applied() uint64                           { return s.core.View().Status.AppliedIndex }
func (s source) WaitApplied(context.Context, uint64) error { return errNoBarrier }

func (s source) Read(lo, hi uint64, maxBytes int, wanted entry.Wanted) ([]feed.Record, error) {
	read := s.core.Read
	if stored := s.core.View().Stored; lo <= stored && (s.cold || s.oneIn(2)) {
		// A log this short would always be read from memory.
		read, hi = s.core.Log().Sift, min(hi, stored+1)
	}
	entries, err := read(lo, min(hi, s.Applied()+1), maxBytes, pack.Sieve(wanted, window))
	s.noteDamage(err)
	return feed.Records(entries), err
}

func (s source) Registered(string) bool { return false } // the simulation's readers take no turns

func (s source) History() feed.History {
	return feed.History{Log: s.core.Log(), Index: s.index, Definitions: s.definitions}
}

func (s source) Unsealed(from, to event.Time, limit int) (feed.Unsealed, error) {
	l, index := s.intake.Ledger()
	windows, losses := l.Unsealed(from, to, limit)
	return feed.Unsealed{Index: index, Watermark: l.Watermark(), Windows: windows, Losses: losses}, nil
}

func (s source) OpenWindow(start event.Time) (*wire.Window, []*wire.Loss, bool) {
	l, _ := s.intake.Ledger()
	w, losses := l.Open(start, start.Add(window))
	return w.Wire(), losses, l.Watermark() < start.Add(window)
}

func (s source) Early(start event.Time) *wire.Early {
	l, index := s.intake.Ledger()
	return l.Early(index, start, window)()
}

// linearizably calls then once a barrier has passed, or with a source that has none if it fails.
func (r *replica) linearizably(then func(source)) {
	p := r.process
	if r.core.View().Serving != nil {
		then(source{replica: r})
		return
	}
	r.core.Barrier(func(applied uint64, _ error) { p.after(0, func() { then(source{replica: r, barrier: applied}) }) })
}

// floor is the least that a linearizable query may answer if it begins now.
func (c *checker) floor() event.Time { return max(c.current.watermark, c.published) }

// queryWatermark asks a replica that believes it leads, and passes on the answer if there is one.
func (w *world) queryWatermark(then func(cell.Watermark)) {
	floor, r := w.check.floor(), w.leader()
	if r == nil {
		return
	}
	r.call(func() {
		r.linearizably(func(s source) {
			answer, err := r.intake.Watermark(r.clock())
			if s.barrier == 0 || err != nil {
				return
			}
			if r.intake.Serving() == nil {
				w.check.sawWatermark(r, answer, w.check.floorIn(answer.Cursor.Life, floor))
			}
			then(answer)
		})
	})
}

// floorIn lowers a floor for a recovered life, which owes only what was published.
func (c *checker) floorIn(life uint64, floor event.Time) event.Time {
	if h := c.lives[life]; h.earlier != nil {
		return min(floor, max(h.id.Published, h.watermark))
	}
	return floor
}

func (w *world) queryWindow() {
	floor, r := w.check.floor(), pick(w, w.replicas...)
	start, allowResealed := max(floor.Add(-w.while()), beginning).Window(window), w.oneIn(2)
	if h := w.check.current; h.earlier != nil && w.oneIn(2) {
		start = max(h.id.Published.Add(-w.while()), beginning).Window(window)
	}
	r.call(func() {
		r.linearizably(func(s source) {
			if m, err := feed.Window(context.Background(), s, start, allowResealed); err == nil {
				if m.Resealed && !allowResealed {
					fail("P7", "%s gives the resealed window at %s unasked", r.name, show(start))
				}
				w.check.sawManifest(r, m, w.check.floorIn(m.ToCursor.Life, floor))
			} else if code := cell.CodeOf(err); code == cell.Resealed && start.Add(window) <= w.check.current.id.Published {
				w.reached["resealed window refused"]++
			} else if code == cell.CursorExpired && w.check.current.sealedBehindRot(start, w.rot.index) {
				w.reached["window expired behind a survivor's damage"]++
			} else if code != cell.Unavailable && (code != cell.CursorExpired || w.plan.retain == forever) {
				fail("P7", "%s has no window at %s: %v", r.name, show(start), err)
			}
		})
	})
}

// reader pages through the log, each time from any replica.
type reader struct {
	*world
	at         cell.Cursor
	watermark  event.Time
	registered bool // retention must wait for it
}

func (rd *reader) page() {
	if rd.now < rd.readerBack {
		return
	}
	r, at := pick(rd.world, rd.replicas...), rd.at
	request := &wire.ReadRequest{Cursor: at.String(), Follow: rd.oneIn(2)}
	if h := rd.check.lives[at.Life]; h != nil && at.Index < h.last() && rd.oneIn(3) { // a page that may end inside an entry
		until := at
		until.Index += 1 + rd.rand.Uint64N(h.last()-until.Index)
		until.Offset = uint32(rd.rand.IntN(len(h.entries[until.Index].rows) + 1))
		request.Until = until.String()
	}
	read := func(s source) {
		if rd.at == at { // or else a later request has been answered
			rd.read(s, request)
		}
	}
	r.call(func() {
		if request.Follow {
			read(source{replica: r})
		} else {
			r.linearizably(read)
		}
	})
}

func (rd *reader) read(s source, request *wire.ReadRequest) {
	from, to, err := s.page(request)
	switch code := cell.CodeOf(err); {
	case err == nil:
		watermark := rd.check.lives[to.Life].entries[to.Index-1].watermark
		if !rd.at.IsZero() && (from.Compare(rd.at) != 0 || watermark < rd.watermark && to.Life == rd.at.Life) {
			fail("P4", "a page from %s goes from %+v to %+v, and the reader was at %+v", s.name, from, to, rd.at)
		}
		if h := rd.check.lives[to.Life]; !rd.at.IsZero() && to.Life != rd.at.Life && rd.at.Compare(cell.Cursor{Index: h.shared + 1}) > 0 {
			fail("P3", "%s takes a cursor at entry %d of a life that it shares only up to %d", s.name, rd.at.Index, h.shared)
		}
		rd.at, rd.watermark, rd.check.published = to, watermark, max(rd.check.published, watermark)
		rd.saw(to)
		rd.sawCutoff(to)
	case code == cell.CursorDiverged && rd.check.current.earlier != nil, code == cell.CursorExpired && !rd.registered && rd.plan.retain < forever:
		rd.reached[string(code)]++
		rd.at, rd.registered = cell.Cursor{}, false
	case code != cell.Unavailable:
		fail("P3", "%s refuses the cursor at entry %d: %v", s.name, rd.at.Index, err)
	}
}

// register moves the reader's place in retention.
func (rd *reader) register() {
	if r, at := rd.leader(), rd.at; r != nil && !at.IsZero() {
		r.call(func() {
			if at.Life == r.intake.Identity().Life {
				r.registerReader(at, func(error) {})
			}
		})
	}
}

// page reads one frame, and checks it against the history.
func (s source) page(request *wire.ReadRequest) (from, to cell.Cursor, err error) {
	request.Level = cell.HighestLevel
	stream, opening, err := feed.Open(context.Background(), s, request)
	if err != nil {
		return from, to, err
	}
	frame, err := stream.Next(func() bool { return false })
	if err != nil {
		return from, to, err
	}
	cursor := func(f *wire.ReadFrame) cell.Cursor {
		return cell.Cursor{Cell: f.CellId, Life: f.Life, Index: f.NextIndex, Offset: f.NextOffset}
	}
	from, to = cursor(opening), cursor(frame)
	h := s.check.lives[frame.Life]
	if to.Index > h.last()+1 {
		fail("P3", "%s serves up to entry %d, and %d are committed", s.name, to.Index-1, h.last())
	}
	h.checkFrameLevel(frame)
	s.checkDefinitions(frame)
	h.checkFrameCuts(s, from, frame)
	var got, want []row
	for i := from.Index; i <= min(to.Index, h.last()); i++ {
		rows := h.entries[i].rows
		if i == to.Index {
			rows = rows[:to.Offset]
		}
		if i == from.Index {
			rows = rows[from.Offset:]
		}
		want = append(want, rows...)
	}
	for _, logged := range frame.Entries {
		c := h.entries[logged.Index]
		if !bytes.Equal(c.data, logged.Entry) && !h.holds(c, logged.Entry) {
			fail("P3", "%s serves an entry %d that is not the committed one", s.name, logged.Index)
		}
		got = append(got, c.rows[logged.Skip:len(c.rows)-int(logged.Beyond)]...)
	}
	if !slices.Equal(got, want) {
		fail("P3", "%s serves %d events from %+v to %+v, where %d others lie", s.name, len(got), from, to, len(want))
	}
	// A replica that retains no entry with a watermark gives none.
	if w := event.Time(frame.Watermark); w != h.entries[to.Index-1].watermark && (w != event.Unset || s.FirstIndex() == 1) {
		fail("P5", "%s gives the watermark at %+v as %s, and it is %s", s.name, to, show(w), show(h.entries[to.Index-1].watermark))
	}
	return from, to, nil
}

// checkDefinitions decodes a stream's first frame as a new reader would, which verifies the checksums of its numbered blocks.
func (s source) checkDefinitions(frame *wire.ReadFrame) {
	var e entry.Entry
	tables, err := new(entry.Tables).FollowFrame(frame, &e, nil)
	must(err)
	var c event.Columns
	for _, logged := range frame.Entries {
		must(e.Parse(logged.Entry))
		tables = e.TakeTables(tables)
		for run := range e.Runs(0, e.Events) {
			if err := run.Decode(&c); err != nil {
				fail("P3", "%s serves an entry %d that its reader cannot decode: %v", s.name, logged.Index, err)
			}
		}
	}
	if len(frame.Prefaces) > 0 {
		s.reached["frame with earlier definitions"]++
	}
}
