package feed

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/export"
)

const (
	// A long page goes out in chunks, so the client reads one while the next is made.
	pageChunkBytes = 512 << 10
	maxIdlePagers  = 4
	maxPageTime    = time.Second
	// A search ends its page once it has decoded this much, by block.Weight.
	maxScanWeight = 1 << 30
)

// pager writes replies to GET /v1/events. Between two it keeps its place, so a client that pages
// through a large batch has it read and decoded once, and it drafts the next page while the client
// is busy with the last.
type pager struct {
	last     query          // what the client will ask if it goes on from the last page
	drafting sync.WaitGroup // its goroutine owns the fields below

	walk    *walk // at the end of the events in the page
	columns event.Columns
	json    export.JSON // if it has more, they start at the walk's cursor

	out     *export.Relay
	turn    *turn // of the request under way
	chunk   []byte
	sent    int // bytes
	events  int
	weight  int // of the batches that a search has decoded
	limit   int
	filled  bool // the last page ended at a limit
	gone    bool // the client takes no more
	notices []cell.Notice
	askedAt time.Time // who is final
	endBy   time.Time // if the page is of a scan, and others wait
}

// query is what decides the events of a page.
type query struct {
	at, until cell.Cursor
	wanted    entry.Wanted
	limit     int
	stated    int // the reader's level
}

// pagers holds those that were used last.
type pagers struct {
	mu   sync.Mutex
	idle []*pager // the oldest first
}

// serve writes the page at w's cursor.
func (ps *pagers) serve(ctx context.Context, out http.ResponseWriter, t *turn, w *walk, limit int) error {
	asked := query{w.at, w.until, w.wanted, limit, w.stated}
	p := ps.take(asked)
	p.drafting.Wait()
	resumed := p.last == asked
	if !resumed {
		p.forget()
		p.walk, p.limit, p.askedAt = w, limit, time.Time{}
		p.begin()
	}
	if err := p.send(ctx, out, t); err != nil {
		return err
	}
	// Only a client that has come back once is likely to again.
	again := resumed && p.filled && !p.gone
	p.last = query{p.walk.at, asked.until, asked.wanted, limit, asked.stated}
	if p.begin(); again {
		p.drafting.Go(p.fillDraft)
	}
	ps.keep(p) // not after a panic, which could leave it out of step with its cursor
	return nil
}

// take returns the pager that expects q, or else one to start afresh.
func (ps *pagers) take(q query) *pager {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	i := slices.IndexFunc(ps.idle, func(p *pager) bool { return p.last == q })
	if i < 0 && len(ps.idle) < maxIdlePagers {
		return &pager{out: new(export.Relay)}
	}
	p := ps.idle[max(i, 0)]
	ps.idle = slices.Delete(ps.idle, max(i, 0), max(i, 0)+1)
	return p
}

func (ps *pagers) keep(p *pager) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if ps.idle = append(ps.idle, p); len(ps.idle) > maxIdlePagers {
		ps.idle = slices.Delete(ps.idle, 0, 1)
	}
}

// begin starts a page at the walk's cursor.
func (p *pager) begin() {
	p.chunk, p.notices = append(p.chunk[:0], `{"events":[`...), []cell.Notice{}
	p.sent, p.events, p.weight, p.gone, p.walk.bytes = 0, 0, 0, false, 0
}

// fillDraft takes up to a chunk of events from the entries that have been read, and leaves any trouble for the
// request to meet.
func (p *pager) fillDraft() {
	p.walk.detached = true
	_, _ = p.fillApplied()
	p.walk.detached = false
}

// forget drops the rest of the batch.
func (p *pager) forget() { p.json.Start(event.Producer{}, 0, new(event.Columns)) }

// send completes the page and writes it, or nothing if it fails. Trouble that comes after an event
// only ends the page, since committed events are right on any replica. If it lasts, the next request
// meets it.
func (p *pager) send(ctx context.Context, out http.ResponseWriter, t *turn) error {
	p.out.Reset(out)
	p.turn, p.endBy = t, time.Now().Add(heartbeat)
	defer func() {
		if t.yielded { // the turn finishes the write, while the pager serves others
			t.out, p.out = p.out, new(export.Relay)
		}
		_ = p.out.Finish(nil) // out must not be used after the return
		p.out.Reset(nil)
	}()
	err := p.fill(ctx)
	early := entry.Early(p.walk.takeEarly())
	p.walk.early = nil // if the page has filled before it
	if err != nil && p.events == 0 {
		return err
	}
	p.filled = p.full()
	cursor, watermark, err := p.walk.position() // known, once an event has been taken
	if err != nil {
		return err
	}
	rest, err := json.Marshal(struct {
		Notices   []cell.Notice `json:"notices"`
		Cursor    cell.Cursor   `json:"cursor"`
		Watermark event.Time    `json:"watermark"`
		Level     int           `json:"level"`
		Early     *cell.Early   `json:"early,omitzero"`
		Done      bool          `json:"done,omitzero"`
	}{p.notices, cursor, watermark, p.walk.level, early, p.walk.done()})
	if err != nil {
		return err
	}
	p.chunk = append(append(append(p.chunk, "],"...), rest[1:]...), '\n')
	if p.sent == 0 {
		out.Header().Set("Content-Length", strconv.Itoa(len(p.chunk)))
	}
	if !t.await(p.out) {
		t.rest, p.chunk = p.chunk, nil
		return nil
	}
	p.chunk, _ = p.out.Pass(p.chunk) // if the client is gone there is nobody to tell
	t.await(p.out)
	return nil
}

func (p *pager) flush() {
	if !p.turn.await(p.out) {
		p.gone = true
		return
	}
	var err error
	p.sent += len(p.chunk)
	p.chunk, err = p.out.Pass(p.chunk)
	p.gone = err != nil
}

// fill takes events until the page is full, or has all that was committed before the request.
func (p *pager) fill(ctx context.Context) error {
	if room, err := p.fillApplied(); !room || err != nil {
		return err
	}
	if _, err := barrier(ctx, p.walk.src, barrierTimeout); err != nil {
		return err
	}
	if w := p.walk; w.earlyDue(p.askedAt) && w.askEarly() {
		p.askedAt = time.Now()
	}
	_, err := p.fillApplied()
	return err
}

// fillApplied takes the entries that the walk can give now, and reports whether more are wanted.
func (p *pager) fillApplied() (room bool, err error) {
	for w := p.walk; err == nil && !p.full() && !w.done() && w.bytes < maxScanBytes && p.weight < maxScanWeight && !p.overdue(); {
		var s span
		var ok bool
		if s, ok, err = w.peek(); !ok {
			return !w.done(), err
		}
		if s.RaisesLevel() && s.from == 0 && p.events > 0 { // a page's events are all of one level
			return false, nil
		}
		if ok, err = w.define(s); !ok {
			if w.detached {
				return false, err
			}
			if err == nil && time.Since(p.endBy) > scanPatience {
				err = cell.Errorf(cell.Unavailable, "this replica has yet to find the definitions that the events at the cursor need")
			}
			continue
		}
		err = p.take(&s)
		w.pass(s)
	}
	return false, err
}

// overdue reports whether a scan that has got somewhere should give its turn to another. Any search
// ends its page after a while, so that its client sees progress.
func (p *pager) overdue() bool {
	w := p.walk
	if w.detached || len(w.ahead) > 0 || w.bytes == 0 || w.wanted.All() && p.events == 0 || !w.scanning() {
		return false
	}
	late := time.Since(p.endBy)
	return late > 0 && p.turn.crowded() || late > maxPageTime
}

func (p *pager) full() bool {
	return p.events == p.limit || p.sent+len(p.chunk) >= maxPageBytes || len(p.notices) >= maxPageNotices || p.gone ||
		p.walk.detached && len(p.chunk) >= pageChunkBytes
}

// take adds as much of s as fits and can be decoded, and shortens s to that.
func (p *pager) take(s *span) (err error) {
	reached, filter := s.from, &p.walk.wanted
	all, gated := filter.All(), s.LevelAfter() > p.walk.stated
	for run := range s.Runs(s.from, s.to) {
		wanted, unwalked := run.To-run.From, int(run.Count)-run.To // the second are past the span's end
		if !all && (len(run.Block) == 0 || filter.Host != "" && filter.Host != string(run.Host) || !p.walk.mayHave(run.Landing)) {
			reached += uint32(wanted)
			continue
		}
		if run.To = int(run.Count); !p.json.More() {
			if err = run.Decode(&p.columns); err != nil {
				p.forget()
				err = errUndecodable(*s, err)
				break
			}
			p.json.Start(run.Producer(), run.Seq(), &p.columns)
			if !all {
				p.weight += block.Weight(run.Block)
			}
		}
		for ; wanted > 0 && !p.full(); wanted-- {
			if !all && p.json.SkipUnwanted(filter) {
				reached++
				continue
			}
			if gated {
				if err = p.checkEvent(p.columns.Len() - unwalked - wanted); err != nil {
					break
				}
			}
			reached++
			if len(p.chunk) >= pageChunkBytes {
				p.flush()
			}
			if p.events > 0 {
				p.chunk = append(p.chunk, ',')
			}
			p.chunk = p.json.Append(p.chunk)
			p.events++
		}
		if p.full() || err != nil {
			break
		}
	}
	s.to, s.whole = reached, s.whole && reached == s.to
	if s.whole && len(s.Notices) > 0 {
		p.notices = slices.DeleteFunc(s.AppendNotices(p.notices), func(n cell.Notice) bool { return filter.Host != "" && n.Host != filter.Host })
	}
	return err
}
