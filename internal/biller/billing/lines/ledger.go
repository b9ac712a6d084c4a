package lines

import (
	"sync"
	"sync/atomic"

	"github.com/larchpoint/plimsoll/internal/biller/billing/sets"
	"github.com/larchpoint/plimsoll/internal/biller/billing/wide"
	"github.com/larchpoint/plimsoll/internal/biller/warm"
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
}

type stripe struct {
	mu sync.Mutex
	table
	runs []*run
}

// NewLedger returns an empty Ledger.
func (r *Room) NewLedger() *Ledger { return &Ledger{room: r, shelf: r.newShelf(0)} }

// Bytes is the memory of the Ledger's tables.
func (l *Ledger) Bytes() int64 { return l.bytes.Load() }

// Err returns why a scratch file could not be written, if one could not. The Ledger is then of no use.
func (l *Ledger) Err() error {
	if err := l.failure.Load(); err != nil {
		return *err
	}
	return nil
}

// add adds amounts of one stripe's tenants.
func (l *Ledger) add(addends []addend) {
	s := &l.stripes[addends[0].Tenant%Stripes]
	s.mu.Lock()
	defer s.mu.Unlock()
	before := s.bytes()
	s.add(addends)
	total := l.bytes.Add(s.bytes() - before)
	if total <= l.room.MaxBytes || s.bytes() < l.room.MaxBytes/Stripes || l.room.Scratch == nil {
		return
	}
	l.bytes.Add(-s.bytes())
	if err := s.spill(l.shelf); err != nil {
		l.failure.Store(new(err))
	}
}

// spill moves the stripe's table to a new run.
func (s *stripe) spill(to *shelf) error {
	spilled := &run{shelf: to}
	err := s.drain().each(func(e *entry) error { return spilled.add(e.Account, &e.Line) })
	s.table = table{}
	if err != nil {
		return err
	}
	s.runs = append(s.runs, spilled)
	return spilled.finish()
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
	var e entry
	for i := range s.cells {
		a := s.addendOf(&s.cells[i])
		e.Account = a.Account
		e.reset(a.dimensions)
		a.addTo(&e.Line)
		if err := visit(&e); err != nil {
			return err
		}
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

// MoveTo moves what one stripe has of some tenants to another Ledger. Calls for different stripes may overlap.
func (l *Ledger) MoveTo(to *Ledger, number int, moves func(tenant uint32) bool) error {
	s, mover, keeper := &l.stripes[number], Clerk{Ledger: to}, Clerk{Ledger: l}
	before := s.bytes()
	s.remove(moves, mover.add)
	l.bytes.Add(s.bytes() - before)
	spilled := stripe{runs: s.runs}
	s.runs = nil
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

// Clerk adds to a Ledger for one worker. It gathers amounts until their stripe has enough to be worth
// the lock, so the strings that it is given must not change before Flush.
type Clerk struct {
	Ledger  *Ledger
	waiting [Stripes][]addend
}

// AddTime adds time that is charged with some further sizes and dimensions.
func (c *Clerk) AddTime(a Account, dimensions sets.Dimensions, sizes sets.Sizes, time *Time) {
	c.add(addend{a, timeKind, dimensions, string(sizes), *time})
}

// AddMeter adds to a meter.
func (c *Clerk) AddMeter(a Account, dimensions sets.Dimensions, name string, sum wide.Sum) {
	c.add(addend{a, meterKind, dimensions, name, Time{sum}})
}

func (c *Clerk) addEntry(e *entry) {
	if e.Time != (Time{}) {
		c.AddTime(e.Account, e.Dimensions, "", &e.Time)
	}
	for _, size := range e.Sizes {
		c.add(addend{e.Account, sizeKind, e.Dimensions, size.Name, Time{size.Sum}})
	}
	for _, meter := range e.Meters {
		c.AddMeter(e.Account, e.Dimensions, meter.Name, meter.Sum)
	}
}

func (c *Clerk) add(a addend) {
	waiting := &c.waiting[a.Tenant%Stripes]
	if *waiting = append(*waiting, a); len(*waiting) == warm.Together {
		c.hand(waiting)
	}
}

func (c *Clerk) hand(waiting *[]addend) {
	c.Ledger.add(*waiting)
	clear(*waiting)
	*waiting = (*waiting)[:0]
}

// Flush adds to the Ledger all that the Clerk has gathered.
func (c *Clerk) Flush() {
	for i := range c.waiting {
		if len(c.waiting[i]) > 0 {
			c.hand(&c.waiting[i])
		}
	}
}
