package checked

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/clue"
	"github.com/larchpoint/plimsoll/internal/format/generation"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/fanout"
	"github.com/larchpoint/plimsoll/internal/store/ledger"
)

// Checker checks the batches of one producer. It is safe for concurrent use, but takes numbered ones only in order.
type Checker struct {
	key    event.DigestKey
	window time.Duration
	// generation is the state after the last numbered block that has passed.
	generation *atomic.Pointer[generation.State]
}

// NewChecker returns the checker for a producer in a cell with this length of window.
func NewChecker(p event.Producer, window time.Duration) Checker {
	c := Checker{key: p.DigestKey(), window: window, generation: new(atomic.Pointer[generation.State])}
	c.Resume(generation.State{})
	return c
}

// Limits says how much of a batch may land at once. A limit of zero is no limit.
type Limits struct {
	// Load limits wire.Batch.Load.
	Load int64
	// Span limits how far apart the first and the last window start.
	Span time.Duration
}

// Receive checks a batch from a host, and takes it over. If the batch is over the limits, Receive also returns
// the parts that must land in its place. It may wait while other goroutines decode large blocks.
func (c Checker) Receive(sent *wire.Batch, limits Limits) (whole *Batch, parts []*Batch, err error) {
	whole = &Batch{Batch: sent, Earliest: event.MaxTime}
	if !c.checkSmall(whole) {
		weight := min(int64(block.Weight(sent.Block)), maxDecodingWeight)
		_ = decoding.Acquire(context.Background(), weight) // cannot fail
		defer decoding.Release(weight)
		if err := c.Check(whole); err != nil {
			return whole, nil, fmt.Errorf("the batch at seq %d: %w", sent.FirstSeq, err)
		}
	}
	c.Pass(whole)
	if limits.exceededBy(whole) {
		if whole.Numbered() {
			return whole, nil, fmt.Errorf("the batch at seq %d must land in parts: %w", sent.FirstSeq, ErrNeedsOrdinary)
		}
		parts, err = c.partsWithin(whole, limits)
	}
	return whole, parts, err
}

// partsWithin splits a batch that is over the limits. Events differ in size, so a part may have to be split again.
func (c Checker) partsWithin(b *Batch, limits Limits) (all []*Batch, err error) {
	events, span := limits.forParts(b)
	parts, err := c.split(b.Batch, events, span)
	if err != nil {
		return nil, err
	}
	parts[len(parts)-1].Partial = b.Partial
	byLoad := Limits{Load: limits.Load}
	for _, part := range parts {
		smaller := []*Batch{part}
		if byLoad.exceededBy(part) {
			if smaller, err = c.partsWithin(part, byLoad); err != nil {
				return nil, err
			}
		}
		all = append(all, smaller...)
	}
	return all, nil
}

// ReceiveSmall is Receive for a caller that cannot wait. It returns nil unless the batch is small, sound and within the limits.
// It changes nothing, so it may be given a batch out of order. Call Pass for one that is in order.
func (c Checker) ReceiveSmall(sent *wire.Batch, limits Limits) *Batch {
	if b := (&Batch{Batch: sent, Earliest: event.MaxTime}); c.check(b, smallStreamBytes) == nil && !limits.exceededBy(b) {
		return b
	}
	return nil
}

// checkSmall reports whether b is as small as live batches are, and has passed Check.
func (c Checker) checkSmall(b *Batch) bool {
	if len(b.Block) > 2*smallStreamBytes {
		return false
	}
	_ = checkingSmall.Acquire(context.Background(), 1) // cannot fail
	defer checkingSmall.Release(1)
	return c.check(b, smallStreamBytes) == nil
}

func (l Limits) exceededBy(b *Batch) bool {
	events, span := l.forParts(b)
	return events < int(b.Count) || span < b.span()
}

// forParts returns the most events of b that may land together, and how far apart their windows may start.
func (l Limits) forParts(b *Batch) (events int, span time.Duration) {
	events, span = int(b.Count), b.span()
	if l.Load > 0 && int64(b.Load()) > l.Load {
		events = max(1, int(int64(b.Count)*l.Load/int64(b.Load())))
	}
	if l.Span > 0 {
		span = max(l.Span, span/mostSpans)
	}
	return events, span
}

type scratch struct {
	view     block.Glimpse
	earliest []event.Time
	tenants  []byte
	prints   []event.Fingerprint
	rows     generation.Rows
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

// decoding limits the weight of the blocks that are being checked, since thousands of hosts can each send a
// few bytes that decode to megabytes.
var decoding = semaphore.NewWeighted(maxDecodingWeight)

// checkingSmall has a slot for each small block that is being checked. Those are not weighed first, which took a fifth
// of the time of checking, and they do not wait behind large blocks.
var checkingSmall = semaphore.NewWeighted(64)

const maxDecodingWeight, smallStreamBytes = 128 << 20, 16 << 10

// mostSpans limits the parts that a block is split into for the sake of time.
const mostSpans = 256

// Check verifies that a batch's block has the events and the checksum that the batch claims, and fills in what follows from the events.
func (c Checker) Check(b *Batch) error { return c.check(b, block.MaxBytes) }

func (c Checker) check(b *Batch, mostStreamBytes int) (err error) {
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
	var events *event.Columns
	if b.Numbered() {
		events, err = c.readNumbered(b, s)
	} else {
		events, err = readOrdinary(b, s, mostStreamBytes)
	}
	if err != nil {
		return err
	}
	if events.Len() != int(b.Count) {
		return fmt.Errorf("it claims %d events and has %d", b.Count, events.Len())
	}
	first := event.Seq(b.FirstSeq)
	if _, err := clue.Parse(b.Clues, first, int(b.Count)); err != nil {
		return err
	}
	if len(b.CopiedTo) > 0 {
		b.Digest = fanout.Of(b.Block).Digest
	}
	b.Earliest = slices.Min(events.Times)
	for start, tally := range events.Tallies(c.key, first, c.window) {
		b.Windows = ledger.Merge(b.Windows, ledger.Window{Start: start, Tally: tally})
	}
	return nil
}

var errChecksum = errors.New("its events do not match its checksum")

// readOrdinary decodes an ordinary block, and checks its running checksum.
func readOrdinary(b *Batch, s *scratch, mostStreamBytes int) (events *event.Columns, err error) {
	if b.Weight, err = block.ViewSmall(b.Block, &s.view, mostStreamBytes); err != nil {
		return nil, err
	}
	s.prints = s.view.Fingerprints(s.prints[:0])
	if event.Sum(b.SumBefore).After(event.Seq(b.FirstSeq), s.prints) != event.Sum(b.Sum) {
		return nil, errChecksum
	}
	if b.ByGrant {
		b.tenants = s.earliestByTenant()
	}
	return &s.view.Columns, nil
}

// split cuts a checked batch into parts, each with the bound that holds after that part. A part has at most the given number of
// events. No event's window starts more than span after the window of the first event of its own part, or of an earlier part.
func (c Checker) split(whole *wire.Batch, events int, span time.Duration) (parts []*Batch, err error) {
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
		parts = append(parts, &Batch{Partial: true, Batch: &wire.Batch{
			FirstSeq: uint64(seq), Count: uint32(part.Len()), SumBefore: uint64(sum), Sum: uint64(after),
			Block: block.Append(nil, &part.Columns), Backlog: whole.Backlog, ByGrant: whole.ByGrant, Clues: clues.Wire(seq, part.Len()),
			Recalled: whole.Recalled,
		}})
		seq, sum = seq+event.Seq(part.Len()), after
		part.Reset()
	}
	bound := whole.Bound
	for _, b := range slices.Backward(parts) {
		if err := c.Check(b); err != nil {
			return nil, err
		}
		b.Bound, bound = bound, min(bound, int64(b.Earliest))
	}
	last := parts[len(parts)-1]
	last.Partial, last.Seal = false, whole.Seal
	return parts, nil
}
