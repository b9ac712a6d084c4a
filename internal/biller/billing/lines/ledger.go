package lines

import (
	"errors"
	"sync"
	"sync/atomic"

	"github.com/larchpoint/plimsoll/event"
)

// Stripes is how many parts a Ledger works in. A tenant is in the stripe that its number leaves as a remainder.
const Stripes = 64

// Ledger is the lines of one window's bill in the making, with those of its adjustments.
// Several Clerks may add to it at once. Its own methods must not overlap with them.
type Ledger struct {
	room    *Room
	shelf   *shelf // of the stripes' runs
	stripes [Stripes]stripe
	bytes   atomic.Int64 // of the stripes' tables
	failure atomic.Pointer[error]
	// dictionary is replaced when it grows too large, and for each window.
	dictionary atomic.Pointer[dictionary]
}

type stripe struct {
	mu sync.Mutex
	table
	runs []*run
}

// NewLedger returns an empty Ledger.
func (r *Room) NewLedger() *Ledger {
	l := &Ledger{room: r, shelf: r.newShelf(0)}
	l.dictionary.Store(r.newDictionary())
	return l
}

// Bytes is the memory of the Ledger's tables and dictionary.
func (l *Ledger) Bytes() int64 { return l.bytes.Load() + l.dictionary.Load().bytes.Load() }

// Err returns why a scratch file could not be written, if one could not. The Ledger is then of no use.
func (l *Ledger) Err() error {
	if err := l.failure.Load(); err != nil {
		return *err
	}
	return nil
}

// OrderAhead sorts the dimensions and names that are new since the last call, so that a close need not. It may overlap with any method.
func (l *Ledger) OrderAhead() { l.dictionary.Load().ranked() }

// add adds amounts of one stripe's tenants, whose kinds a dictionary has numbered. If large is not nil, it belongs to the first.
func (l *Ledger) add(from *dictionary, amounts []cell, large *Time) {
	s := &l.stripes[amounts[0].tenant%Stripes]
	s.mu.Lock()
	now := l.dictionary.Load()
	if s.dictionary != now && len(s.cells) > 0 {
		l.spill(s)
	}
	for i := 0; i < len(amounts) && from != now; i++ {
		amounts[i].kind = now.number(from.kinds.Value(amounts[i].kind))
	}
	before := s.bytes()
	s.dictionary = now
	s.add(amounts)
	for i := 0; large != nil && i < len(large); i++ {
		s.addLarge(amounts[0].key, i, large[i])
	}
	l.bytes.Add(s.bytes() - before)
	spills := l.room.Scratch != nil
	if spills && l.Bytes() > l.room.MaxBytes && s.bytes() >= l.room.MaxBytes/2/Stripes {
		l.spill(s)
	}
	s.mu.Unlock()
	if spills && now.bytes.Load() > l.room.MaxBytes/2 && l.dictionary.CompareAndSwap(now, l.room.newDictionary()) {
		l.spillAll(now)
	}
}

// spillAll spills the stripes that use a dictionary, so that it can be freed.
func (l *Ledger) spillAll(old *dictionary) {
	for i := range l.stripes {
		s := &l.stripes[i]
		s.mu.Lock()
		if s.dictionary == old {
			l.spill(s)
		}
		s.mu.Unlock()
	}
}

// spill moves a stripe's table to a new run.
func (l *Ledger) spill(s *stripe) {
	spilled := &run{shelf: l.shelf}
	err := s.drain().each(func(e *entry) error { return spilled.add(e.Account, &e.Line) })
	if err = errors.Join(err, spilled.finish()); err != nil {
		l.failure.Store(&err)
	}
	l.bytes.Add(-s.bytes())
	s.table = table{}
	s.runs = append(s.runs, spilled)
}

// runSources returns a source for each of the stripe's runs.
func (s *stripe) runSources() (sources []source) {
	for _, r := range s.runs {
		sources = append(sources, (&cursor{run: r}).next)
	}
	return sources
}

// visit gives all that the stripe has, in no order, and changes nothing. A line may come in several entries.
func (s *stripe) visit(visit func(*entry) error) error {
	if err := s.drain().each(visit); err != nil {
		return err
	}
	return s.visitRuns(visit)
}

func (s *stripe) visitRuns(visit func(*entry) error) error {
	for _, next := range s.runSources() {
		if err := next.each(visit); err != nil {
			return err
		}
	}
	return nil
}

// Adjusted visits what AddAdjusted has added for a tenant. A window may come more than once.
func (l *Ledger) Adjusted(tenant uint32, visit func(window event.Time, time *Time)) error {
	s := &l.stripes[tenant%Stripes]
	var sums Time
	for i := range s.cells {
		if c := &s.cells[i]; c.tenant == tenant && s.dictionary.kinds.Value(c.kind).dimensions == wholeAdjustment {
			s.read(c, &sums)
			visit(s.dictionary.kinds.Value(c.kind).window, &sums)
		}
	}
	return s.visitRuns(func(e *entry) error {
		if e.Tenant == tenant && e.Dimensions == wholeAdjustment {
			visit(e.Window, &e.Time)
		}
		return nil
	})
}

// MoveTo moves what one stripe has of some tenants to another Ledger. Calls for different stripes may overlap.
func (l *Ledger) MoveTo(to *Ledger, number int, moves func(tenant uint32) bool) error {
	s, mover, keeper := &l.stripes[number], Clerk{Ledger: to}, Clerk{Ledger: l}
	s.mu.Lock()
	before := s.bytes()
	s.remove(moves, &mover)
	l.bytes.Add(s.bytes() - before)
	spilled := stripe{runs: s.runs}
	s.runs = nil
	s.mu.Unlock()
	err := spilled.visitRuns(func(e *entry) error {
		if moves(e.Tenant) {
			mover.addEntry(e)
		} else {
			keeper.addEntry(e)
		}
		return nil
	})
	mover.Flush()
	keeper.Flush()
	return err
}
