// Package feedtest serves a log from memory, and keeps a plain record of what readers should see.
package feedtest

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/feed"
)

// The cell that every Log belongs to.
const (
	CellID            = 7
	Life              = 2
	Window            = time.Second
	Origin event.Time = 1_800_000_000_000_000 // no event is earlier
)

// Row is an event as a reader sees it.
type Row struct {
	event.Producer
	Seq event.Seq
	event.Event
	At    cell.Cursor // just before it
	Level int         // of the cell, when it landed
	// These are set if the Log is Passing.
	Due    event.Time
	Resent bool
}

// Log is a committed log. Its exported fields may be read while nothing is being added.
type Log struct {
	Rows    []Row
	Notices []cell.Notice
	Losses  []*wire.Loss
	// Frontier and Held are what the replicas say of tenants. Set them before serving.
	Frontier event.Time
	Held     []string
	// Drift, if set, gives tenants and sandboxes new names after each so many entries, and has void entries be rare.
	Drift int
	// Numbering has hosts number most of their batches, in generations of up to so many entries. Zero turns that off.
	Numbering int
	// Passing, if set, gives entries a cutoff.
	Passing bool

	mu              sync.Mutex
	raised, raising bool // the cell is at the highest level; no live entry has said so yet
	rand            *rand.Rand
	history         feed.History  // once it is stored
	records         []feed.Record // from index 1
	watermarks      []event.Time  // after each number of records
	seqs            map[string]event.Seq
	sums            map[string]event.Sum
	open            map[event.Time]*wire.Window
	generations     map[string]*hostGeneration
	definedFrom     map[uint64]uint64 // of each live entry
	ordinary        map[string][]byte // each numbered block, as it was
	cutoff          event.Time
	late            *wire.Window
	grown           chan struct{} // closed and replaced at each entry
}

// NewLog returns a log of so many random entries.
func NewLog(seed uint64, entries int) *Log {
	l := &Log{
		Numbering: 25, generations: map[string]*hostGeneration{}, rand: rand.New(rand.NewPCG(seed, 0)), watermarks: []event.Time{event.Unset},
		seqs: map[string]event.Seq{}, sums: map[string]event.Sum{}, open: map[event.Time]*wire.Window{}, late: new(wire.Window), grown: make(chan struct{}),
		definedFrom: map[uint64]uint64{}, ordinary: map[string][]byte{},
	}
	l.Grow(entries)
	return l
}

// Cursor is just before the entry at index.
func Cursor(index uint64) cell.Cursor { return cell.Cursor{Cell: CellID, Life: Life, Index: index} }

// Head is the index of the last entry.
func (l *Log) Head() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return uint64(len(l.records))
}

// WatermarkAt is the watermark in force at a cursor.
func (l *Log) WatermarkAt(c cell.Cursor) event.Time {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.watermarks[c.Index-1]
}

// Add appends an entry as it is, and leaves the record of rows alone.
func (l *Log) Add(e *wire.Entry) {
	l.mu.Lock()
	defer l.mu.Unlock()
	e.Version, e.Term, e.Lookback = wire.EntryVersion, 1, l.lookback()
	l.add(e, event.Time(e.Watermark))
}

// Raise takes the cell to level 2 with the next live entry that Grow appends. Some of the events then need that level.
func (l *Log) Raise() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.raised, l.raising = true, true
}

// Pad appends an entry of about so many bytes, which has a notice and leaves the watermark where it is.
func (l *Log) Pad(bytes int) {
	watermark := int64(l.WatermarkAt(Cursor(l.Head() + 1)))
	notice := &wire.Notice{Kind: wire.NoticeKind_NOTICE_ENROLLED, Host: "pad", Epoch: uint32(l.Head()), JournalId: make([]byte, bytes)}
	l.Add(&wire.Entry{WatermarkBefore: watermark, Watermark: watermark, Notices: []*wire.Notice{notice}})
}

func (l *Log) add(e *wire.Entry, watermark event.Time) {
	data, err := proto.Marshal(e)
	if err != nil {
		panic(err)
	}
	l.records = append(l.records, feed.Record{Index: uint64(len(l.records) + 1), Term: 1, Data: data})
	l.watermarks = append(l.watermarks, watermark)
	if index := uint64(len(l.records)); e.GetTerm() == 1 {
		l.definedFrom[index] = index - e.Lookback
	}
	close(l.grown)
	l.grown = make(chan struct{})
}

// Grow appends entries of every kind: Raft's own, void ones, bounds alone, batches and losses.
func (l *Log) Grow(entries int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for range entries {
		before := l.watermarks[len(l.records)]
		switch l.rand.IntN(8) {
		case 0:
			l.add(nil, before)
		case 1:
			if l.Drift > 0 && l.rand.IntN(10) > 0 {
				continue
			}
			bait := &wire.Landing{Host: "void", Count: 1, Block: []byte("never decoded")}
			l.add(&wire.Entry{Version: wire.EntryVersion, Term: 2, Watermark: int64(event.MaxTime), Batches: []*wire.Landing{bait}}, before)
		default:
			e := l.randomEntry(before)
			l.add(e, event.Time(e.Watermark))
		}
	}
}

func (l *Log) randomEntry(before event.Time) *wire.Entry {
	floor := max(before, Origin)
	after := floor.Add(time.Duration(l.rand.IntN(3)*l.rand.IntN(3)) * Window / 2)
	e := &wire.Entry{Version: wire.EntryVersion, Term: 1, WatermarkBefore: int64(before), Watermark: int64(after)}
	if l.raised {
		e.Level = cell.HighestLevel
	}
	if l.raising {
		e.Version, e.RaisedFrom, l.raising = wire.RaisingEntryVersion, cell.FirstLevel, false
	}
	at := Cursor(uint64(len(l.records) + 1))
	earlier := len(l.Rows)
	for range l.rand.IntN(4) {
		e.Batches = append(e.Batches, l.randomLanding(floor, &at))
	}
	e.Added = added(l.Rows[earlier:])
	if l.Numbering > 0 {
		l.number(e, at.Index)
	}
	if l.Passing {
		l.pass(e, l.Rows[earlier:])
	}
	if l.rand.IntN(20) == 0 {
		gone := event.Producer{Host: fmt.Sprint("h", l.rand.IntN(3)), Epoch: 9}
		loss := cell.Loss{Producer: gone, LandedSeq: 4, From: floor, To: floor.Add(3 * Window), By: "ops", Reason: "fire"}
		stored := &wire.Loss{Host: gone.Host, Epoch: 9, LandedSeq: 4, From: int64(loss.From), To: int64(loss.To), By: loss.By, Reason: loss.Reason}
		e.Notices = []*wire.Notice{{Kind: wire.NoticeKind_NOTICE_LOST, Host: gone.Host, Epoch: 9, Loss: stored}}
		l.Losses, l.Notices = append(l.Losses, stored), append(l.Notices, cell.Notice{Kind: cell.NoticeLost, Producer: gone, Loss: &loss})
	}
	for _, start := range slices.Sorted(maps.Keys(l.open)) {
		if start.Add(Window) <= after {
			e.Sealed = append(e.Sealed, l.open[start])
			delete(l.open, start)
		}
	}
	if after.Window(Window) > before {
		e.Losses = l.Losses
	}
	return e
}

// added returns what some rows add to each window.
func added(rows []Row) (windows []*wire.Window) {
	for _, r := range rows {
		start := int64(r.Time.Window(Window))
		at, found := slices.BinarySearchFunc(windows, start, func(w *wire.Window, t int64) int { return int(w.Start - t) })
		if !found {
			windows = slices.Insert(windows, at, &wire.Window{Start: start})
		}
		w := windows[at]
		w.Events, w.Digest = w.Events+1, w.Digest+uint64(r.DigestKey().Term(r.Seq, r.Time))
		if r.ReportedTime != event.Unset {
			w.Moved++
		}
	}
	return windows
}

func (l *Log) randomLanding(floor event.Time, at *cell.Cursor) *wire.Landing {
	p := event.Producer{Host: fmt.Sprint("h", l.rand.IntN(3)), Epoch: 1}
	landing := &wire.Landing{Host: p.Host, Epoch: 1, Bound: int64(floor)}
	var b event.Builder
	for range l.rand.IntN(2) * l.rand.IntN(9) {
		l.seqs[p.Host]++
		n := l.rand.IntN(6)
		e := event.Event{
			Type: event.Type(1 + n), Tenant: fmt.Sprint("t", n%2), Sandbox: fmt.Sprint("s", n),
			Time: floor + event.Time(l.rand.IntN(2_000_000)), Values: []event.Value{{Name: "bytes", Amount: l.rand.Int64N(1000)}},
		}
		if l.Drift > 0 {
			age := fmt.Sprint("-", len(l.records)/l.Drift)
			e.Tenant, e.Sandbox = e.Tenant+age, e.Sandbox+age
		}
		level := cell.FirstLevel
		if l.raised {
			if level = cell.HighestLevel; l.rand.IntN(20) == 0 {
				e.Dimensions = []event.Label{{Name: "region", Text: "eu"}}
			}
		}
		start := e.Time.Window(Window)
		if l.open[start] == nil {
			l.open[start] = &wire.Window{Start: int64(start), FirstIndex: at.Index}
		}
		w := l.open[start]
		w.Events, w.Digest = w.Events+1, w.Digest+uint64(p.DigestKey().Term(l.seqs[p.Host], e.Time))
		if n == 0 {
			e.ID, e.ReportedTime = fmt.Sprint("id", len(l.Rows)), floor-1
			w.Moved++
		}
		b.Add(&e)
		l.Rows = append(l.Rows, Row{Producer: p, Seq: l.seqs[p.Host], Event: e, At: *at, Level: level})
		at.Offset++
	}
	if b.Len() > 0 {
		landing.FirstSeq, landing.Count = uint64(l.seqs[p.Host])-uint64(b.Len())+1, uint32(b.Len())
		l.sums[p.Host] = l.sums[p.Host].After(event.Seq(landing.FirstSeq), b.Fingerprints(nil))
		landing.Sum = uint64(l.sums[p.Host])
		landing.Block = block.Append(nil, &b.Columns)
	}
	return landing
}

// wait returns once ready is true, which it checks at each new entry.
func (l *Log) wait(ctx context.Context, ready func() bool) error {
	for {
		l.mu.Lock()
		grown := l.grown
		l.mu.Unlock()
		if ready() {
			return nil
		}
		select {
		case <-grown:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
