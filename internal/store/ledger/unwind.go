package ledger

import (
	"cmp"
	"errors"
	"iter"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/generation"
	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// Unwinding works out the state after an entry from a later state and the entries between, which it takes oldest first.
//
// The result is only for a recovery to start from. What has landed, the watermark, the cutoff, the open windows and the
// losses are exact. The entries do not say what they replaced, so the rest errs on the safe side:
//
//   - A bound is the highest watermark that it is known to have allowed.
//   - An epoch already has the names that its later events took.
//   - A reader that has moved since is at the next entry.
//   - There is no frontier or grant, as a new life forgets those.
type Unwinding struct {
	index  uint64
	first  *wire.Entry // with only its clock, its levels, and the watermark and cutoff before it
	window time.Duration
	// late is what has since been added to the late events of the first cutoff's window. firstCuts is nil until that is cut with a record.
	late      event.Tally
	firstCuts *wire.Cuts
	producers map[event.Producer]*since
	added     map[event.Time]event.Tally // to the windows that are still open
	open      []Window                   // at index, of those that have been sealed since
	losses    []*wire.Loss
	moved     map[string]bool // readers
}

// since is what has happened to one producer.
type since struct {
	enrolled, fenced, forced, named, left bool

	bounded bool
	bound   event.Time
	landed  bool
	seq     event.Seq
	sum     event.Sum
}

// Unwind begins to work out the state after the entry at index.
func Unwind(index uint64, window time.Duration) *Unwinding {
	return &Unwinding{index: index, window: window, producers: map[event.Producer]*since{}, added: map[event.Time]event.Tally{}, moved: map[string]bool{}}
}

func (u *Unwinding) of(host string, epoch uint32) *since {
	id := event.Producer{Host: host, Epoch: event.Epoch(epoch)}
	if u.producers[id] == nil {
		u.producers[id] = new(since)
	}
	return u.producers[id]
}

// Take takes the next entry that is not void.
func (u *Unwinding) Take(e *entry.Entry) error {
	if u.first == nil {
		u.first = &wire.Entry{CellClock: e.CellClock, WatermarkBefore: e.WatermarkBefore, CutoffBefore: e.CutoffBefore, Level: e.Level, RaisedFrom: e.RaisedFrom}
	}
	if u.firstCuts == nil {
		u.late.Add(lateIn(&e.Entry, u.window))
		u.firstCuts = e.Cuts
	}
	for _, b := range e.Landings {
		if err := u.of(string(b.Host), uint32(b.Epoch)).take(&b, event.Time(e.WatermarkBefore)); err != nil {
			return err
		}
	}
	for _, n := range e.Namings {
		u.of(n.Host, n.Epoch).named = true
	}
	for _, n := range e.Notices {
		s := u.of(n.Host, n.Epoch)
		s.enrolled = s.enrolled || n.Kind == wire.NoticeKind_NOTICE_ENROLLED
		s.fenced = s.fenced || n.Kind == wire.NoticeKind_NOTICE_FENCED
		s.left = s.left || n.Kind.Leaves()
	}
	for _, n := range e.Forced {
		u.of(n.Host, n.Epoch).forced = true
	}
	for _, c := range e.Controls {
		switch change := c.Change.(type) {
		case *wire.Control_SetReader:
			u.moved[change.SetReader.Name] = true
		case *wire.Control_BeginLife, *wire.Control_ConfirmRecovery, *wire.Control_Bills, *wire.Control_Kept:
			return errors.New("the entries are from a recovery")
		}
	}
	for _, w := range e.Added {
		sum := u.added[event.Time(w.Start)]
		sum.Add(windowOf(w, 0).Tally)
		u.added[event.Time(w.Start)] = sum
	}
	for _, w := range e.Sealed {
		u.reopen(windowOf(w, w.FirstIndex))
	}
	u.noteLosses(e.Losses)
	return nil
}

func (s *since) take(b *entry.Landing, watermark event.Time) error {
	if !s.bounded {
		s.bounded, s.bound = true, watermark
	}
	if s.landed || b.Count == 0 {
		return nil
	}
	share, err := shareOf(b)
	s.landed, s.seq, s.sum = true, b.FirstSeq-1, b.Sum-share
	return err
}

// shareOf returns what a landing's events add to their producer's checksum.
func shareOf(b *entry.Landing) (event.Sum, error) {
	if h, err := generation.HeadOf(b.Block); err == nil {
		return h.Share, nil
	}
	var columns event.Columns
	err := block.View(b.Block, &columns)
	return event.Sum(0).After(b.FirstSeq, columns.Fingerprints(nil)), err
}

// reopen takes from a window what has been added to it.
func (u *Unwinding) reopen(w Window) {
	added := u.added[w.Start]
	if delete(u.added, w.Start); w.FirstIndex <= u.index {
		w.Events, w.Moved, w.Digest = w.Events-added.Events, w.Moved-added.Moved, w.Digest-added.Digest
		u.open = Merge(u.open, w)
	}
}

// noteLosses takes some that are in the order of their declarations, and keeps that.
func (u *Unwinding) noteLosses(losses []*wire.Loss) {
	before := len(u.losses)
	for _, loss := range slices.Backward(losses) {
		if at := slices.IndexFunc(u.losses, func(other *wire.Loss) bool { return proto.Equal(loss, other) }); at >= 0 {
			before = at
		} else {
			u.losses = slices.Insert(u.losses, before, loss)
		}
	}
}

// From returns the earlier state, given the one after the last entry that was taken. It ends the unwinding.
func (u *Unwinding) From(later *Ledger) (*Ledger, error) {
	if u.first == nil {
		return later.Clone(), nil
	}
	for _, w := range later.open {
		u.reopen(w)
	}
	u.noteLosses(later.losses)
	l := New()
	l.level = u.first.LevelBefore()
	l.watermark, l.clock, l.open = event.Time(u.first.WatermarkBefore), event.Time(u.first.CellClock), u.open
	l.cutoff = u.cutoffFrom(later)
	l.life, l.unconfirmed, l.droppedBy, l.kept, l.bills, l.billParts = later.life, later.unconfirmed, later.droppedBy, later.kept, later.bills, later.billParts
	l.losses = slices.DeleteFunc(u.losses, func(loss *wire.Loss) bool { return u.of(loss.Host, loss.Epoch).left })
	l.marks = slices.DeleteFunc(slices.Clone(later.marks), func(m *wire.LedgerMark) bool { return m.Index > u.index })
	if l.level >= cell.WitnessLevel {
		l.databases, l.unprefixed = later.databases, later.unprefixed
	}
	l.readers = maps.Clone(later.readers)
	for name, r := range l.readers {
		if u.moved[name] {
			l.readers[name] = &wire.ReaderPosition{Name: name, Index: min(r.Index, u.index+1), Level: r.Level, Owner: r.Owner}
		}
	}
	for p := range later.Snapshot().Producers(event.Producer{}, true) {
		if s := cmp.Or(u.producers[p.Producer], new(since)); !s.enrolled {
			if err := l.insert(s.undo(*p)); err != nil {
				return nil, err
			}
		}
	}
	for _, p := range l.minimum {
		l.findLimit(p)
	}
	return l, nil
}

// cutoffFrom relies on this: a window with late events is cut with a record, which is then the first.
func (u *Unwinding) cutoffFrom(later *Ledger) cutoff {
	all := later.cutoff.late
	if u.firstCuts != nil {
		all = entry.Tally(u.firstCuts.Late)
	}
	late := event.Tally{Events: all.Events - u.late.Events, Moved: all.Moved - u.late.Moved, Digest: all.Digest - u.late.Digest}
	return cutoff{at: event.Time(u.first.CutoffBefore), late: late}
}

func (s *since) undo(p Producer) *Producer {
	switch {
	case s.fenced:
		p.State, p.IfIdle, p.Adopted = wire.State_STATE_LIVE, false, false
	case s.left:
		p.State, p.IfIdle = wire.State_STATE_FENCED, true // which seals no running host
	case s.forced:
		p.IfIdle = true
	}
	if s.named {
		p.Closed, p.Owes = false, nil
	}
	if s.bounded && !p.Closed {
		p.Bound = max(s.bound, event.Time(p.Enrolled.Floor))
	}
	if s.landed {
		p.Seq, p.Sum = s.seq, s.sum
		p.runEnds = slices.DeleteFunc(slices.Clone(p.runEnds), func(c *wire.Checksum) bool { return event.Seq(c.Seq) >= s.seq })
	}
	if !p.Left() {
		p.Grants = Grants{allFrom: never}
	}
	return &p
}

// LandedAlike reports whether two ledgers have the same producers, events, bounds, cutoff, windows and losses.
func (l *Ledger) LandedAlike(other *Ledger) bool {
	alike := func(p, q *Producer) bool {
		return p.Producer == q.Producer && p.State == q.State && p.Seq == q.Seq && p.Sum == q.Sum && p.Bound == q.Bound &&
			p.Closed == q.Closed && p.Runs.Shared(q.Runs) >= p.Seq
	}
	next, stop := iter.Pull(other.Snapshot().Producers(event.Producer{}, true))
	defer stop()
	for p := range l.Snapshot().Producers(event.Producer{}, true) {
		if q, ok := next(); !ok || !alike(p, q) {
			return false
		}
	}
	_, hasMore := next()
	return !hasMore && l.watermark == other.watermark && l.cutoff == other.cutoff && slices.Equal(l.open, other.open) && equal(l.losses, other.losses)
}
