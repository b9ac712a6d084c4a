package intake

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/clue"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/fanout"
	"github.com/larchpoint/plimsoll/internal/store/ledger"
)

// Checker does the part of checking one producer's batches that needs no shared state, which is
// all the work done per event. It is safe for concurrent use.
type Checker struct {
	key    event.DigestKey
	window time.Duration
	// Reserve, if set, is the store's. A small store must not be overrun by one batch, so a block
	// that is large beside the reserve is split, and lands a part at a time.
	Reserve int64
	// Retain, if set, is the store's. A block that spans more is split too, so that its first
	// events can land without those that are past the horizon.
	Retain time.Duration
}

// mostSpans limits the parts that a block is split into for the sake of time.
const mostSpans = 256

// NewChecker returns the checker for a session that was welcomed as p.
func NewChecker(p event.Producer, window time.Duration) Checker {
	return Checker{key: p.DigestKey(), window: window}
}

// Message is a message from a host that has been through Check.
type Message struct {
	report  *wire.Report
	running *wire.Running
	grants  *wire.GrantChange
	seen    uint64
	batch   *batch
	parts   []*batch // in place of batch, if it was split
	err     error
}

// batch is a wire.Batch whose block has been found to match it.
type batch struct {
	*wire.Batch
	earliest event.Time            // MaxTime if it has no events
	windows  []ledger.Window       // what it adds to each
	tenants  map[string]event.Time // the earliest event of each, if ByGrant
	partial  bool                  // the host sent it together with the next
	digest   fanout.Digest         // of the block, if it has copies
	weight   int                   // of the block
	queuedAt time.Duration
}

type scratch struct {
	columns event.Columns
	prints  []event.Fingerprint
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

// decoding limits the weight of the blocks that are being checked. Thousands of hosts can each send a
// few bytes that decode to megabytes. Blocks up to lightWeight, as live ones are, do not wait.
var decoding = semaphore.NewWeighted(maxDecodingWeight)

const maxDecodingWeight, lightWeight = 128 << 20, 32 << 10

// Check decodes a message that follows the welcome, and takes it over.
func (c Checker) Check(up *wire.Up) Message {
	m := Message{report: up.Report, running: up.Running, grants: up.Grants, seen: up.Seen}
	if up.Hello != nil {
		m.err = errors.New("a second hello")
	} else if m.err = checkGrantChange(up.Grants); m.err == nil && up.Batch != nil {
		m.batch = &batch{Batch: up.Batch, earliest: event.MaxTime}
		if m.batch.weight = block.Weight(up.Batch.Block); m.batch.weight > lightWeight {
			weight := min(int64(m.batch.weight), maxDecodingWeight)
			_ = decoding.Acquire(context.Background(), weight) // cannot fail
			defer decoding.Release(weight)
		}
		if err := c.check(m.batch); err != nil {
			m.err = fmt.Errorf("the batch at seq %d: %w", up.Batch.FirstSeq, err)
		} else if events, span := c.partLimits(m.batch); events < int(m.batch.Count) || span < m.batch.span() {
			m.parts, m.err = c.split(up.Batch, events, span)
		}
	}
	return m
}

// partLimits returns the most events that may land together from b, and how far apart their windows may start.
func (c Checker) partLimits(b *batch) (events int, span time.Duration) {
	events, span = int(b.Count), b.span()
	if limit := lastPart(c.Reserve) / 2; limit > 0 && int64(b.Load()) > limit {
		events = max(1, int(int64(b.Count)*limit/int64(b.Load())))
	}
	if c.Retain > 0 {
		span = max(c.Retain, span/mostSpans)
	}
	return events, span
}

func (c Checker) check(b *batch) error {
	if event.Time(b.Bound) > event.MaxTime {
		return errors.New("its bound is after the year 9999")
	}
	if b.Count == 0 {
		if len(b.Block) > 0 {
			return errors.New("it has a block and no events")
		}
		b.Sum = b.SumBefore
		return nil
	}
	s := scratches.Get().(*scratch)
	defer scratches.Put(s)
	if err := block.View(b.Block, &s.columns); err != nil {
		return err
	}
	if s.columns.Len() != int(b.Count) {
		return fmt.Errorf("it claims %d events and has %d", b.Count, s.columns.Len())
	}
	first := event.Seq(b.FirstSeq)
	if _, err := clue.Parse(b.Clues, first, int(b.Count)); err != nil {
		return err
	}
	s.prints = s.columns.Fingerprints(s.prints[:0])
	if event.Sum(b.SumBefore).After(first, s.prints) != event.Sum(b.Sum) {
		return errors.New("its events do not match its checksum")
	}
	if len(b.CopiedTo) > 0 {
		b.digest = fanout.Of(b.Block).Digest
	}
	b.earliest = slices.Min(s.columns.Times)
	if b.ByGrant {
		b.tenants = earliestByTenant(&s.columns)
	}
	for start, tally := range s.columns.Tallies(c.key, first, c.window) {
		b.windows = ledger.Merge(b.windows, ledger.Window{Start: start, Tally: tally})
	}
	return nil
}

// split cuts a checked batch into parts, each with the bound that holds after it. A part has at most
// so many events, and none whose window starts more than span after that of its first, or of an earlier part's.
func (c Checker) split(whole *wire.Batch, events int, span time.Duration) (parts []*batch, err error) {
	var columns event.Columns
	if err := block.Decode(whole.Block, &columns); err != nil {
		return nil, err
	}
	clues, err := clue.Parse(whole.Clues, event.Seq(whole.FirstSeq), int(whole.Count))
	if err != nil {
		return nil, err
	}
	var part event.Builder
	seq, sum := event.Seq(whole.FirstSeq), event.Sum(whole.SumBefore)
	var reach event.Time // the last window that the part may have; it only rises
	for i, e := range columns.All() {
		if part.Len() == 0 {
			reach = max(reach, e.Time.Window(c.window).Add(span))
		}
		part.Add(e)
		nextFits := i+1 < columns.Len() && columns.Times[i+1].Window(c.window) <= reach
		if nextFits && part.Len() < events && part.Bytes() < block.FullBytes {
			continue
		}
		after := sum.After(seq, part.Fingerprints(nil))
		parts = append(parts, &batch{partial: true, Batch: &wire.Batch{
			FirstSeq: uint64(seq), Count: uint32(part.Len()), SumBefore: uint64(sum), Sum: uint64(after),
			Block: block.Append(nil, &part.Columns), Backlog: whole.Backlog, ByGrant: whole.ByGrant, Clues: clues.Wire(seq, part.Len()),
			Recalled: whole.Recalled,
		}})
		seq, sum = seq+event.Seq(part.Len()), after
		part.Reset()
	}
	bound := whole.Bound
	for _, b := range slices.Backward(parts) {
		if err := c.check(b); err != nil {
			return nil, err
		}
		b.weight = block.Weight(b.Block)
		b.Bound, bound = bound, min(bound, int64(b.earliest))
	}
	last := parts[len(parts)-1]
	last.partial, last.Seal = false, whole.Seal
	return parts, nil
}

// size is about the memory that b takes, and at least what it adds to an entry.
func (b *batch) size() int {
	const fixed, perWindow = 64 + event.MaxHostBytes, 48
	size := fixed + len(b.Block) + perWindow*len(b.windows)
	if b.Clues != nil {
		size += fixed + proto.Size(b.Clues)
	}
	return size
}

// bare reports whether b is only a bound.
func (b *batch) bare() bool { return b.Count == 0 && !b.Seal }

// continues reports whether b comes right after the position (seq, sum).
func (b *batch) continues(seq event.Seq, sum event.Sum) bool {
	return event.Seq(b.FirstSeq) == seq+1 && event.Sum(b.SumBefore) == sum
}

// follows reports whether b comes right after the batch before.
func (b *batch) follows(before *batch) bool {
	return b.continues(event.Seq(before.FirstSeq+uint64(before.Count)-1), event.Sum(before.Sum))
}
