package lines

import (
	"unique"

	"github.com/zeebo/xxh3"

	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/biller/billing/memory"
)

// Rows is the rows of one stripe's accounts, which a Closing completes.
type Rows interface {
	// Adjust gives an account in an earlier window all of its time, unless that is 0. It comes before the other two.
	Adjust(Account, *Time)
	// Time returns all of an account's time, with that which the Ledger was not given.
	Time(Account) Time
	// Complete gives a row what the Ledger has for it, if that is anything. A size whose sum is 0 is
	// left out, and a meter is not.
	Complete(a Account, sizes, meters []Named, lines List)
}

// Closing turns a Ledger's sums into Lists.
type Closing struct {
	ledger *Ledger
	shelf  *shelf // of the Lists
	words  *words // likewise
}

// Close begins to close the window. Once every stripe is finished and emptied, the Ledger is ready for the next.
func (l *Ledger) Close() Closing {
	l.shelf = l.room.newShelf(0)
	l.dictionary.Store(l.room.newDictionary())
	return Closing{l, l.room.newShelf(l.room.MaxBytes), new(words)}
}

// Bytes is the length of the Lists that have been finished, in memory or in a file.
func (c Closing) Bytes() int64 { return c.ledger.room.MaxBytes - c.shelf.spare.Load() }

// Weight is about how many nanoseconds it takes to go through all that the Ledger has.
func (l *Ledger) Weight() int { return 6 * int(l.bytes.Load()+l.shelf.end.Load()) }

// Finish completes the rows of one stripe, and changes nothing of the Ledger. Calls for different stripes may overlap.
func (c Closing) Finish(number int, rows Rows) error {
	s := &c.ledger.stripes[number]
	if cap(s.cells)+len(s.runs) == 0 {
		return nil
	}
	all := []sorted{s.sorted()}
	for _, r := range s.runs {
		all = append(all, r)
	}
	long, err := findCuts(all)
	if err != nil {
		return err
	}
	f := c.newFinisher(rows)
	var done *entry
	for _, cuts := range long {
		if err := f.takeBetween(all, done, cuts[0]); err != nil {
			return err
		}
		if err := f.takeSections(all, cuts); err != nil {
			return err
		}
		done = cuts[len(cuts)-1]
	}
	if err := f.takeBetween(all, done, nil); err != nil {
		return err
	}
	if err := f.endAccount(); err != nil {
		return err
	}
	return f.run.finish()
}

// Empty takes a finished stripe's sums out of the Ledger. Calls for different stripes may overlap.
func (c Closing) Empty(number int) {
	s := &c.ledger.stripes[number]
	before := s.bytes()
	s.empty()
	s.runs = nil
	c.ledger.bytes.Add(s.bytes() - before)
}

// finisher goes through one stripe's entries in order.
type finisher struct {
	closing Closing
	rows    Rows // nil for a section; see split.go
	run     *run
	names   ident.Recent[string] // copies, so that a row keeps no chunk in memory
	slab    memory.Slab[Named]

	account Account
	list    List
	hashed  []byte // the last line
	plain   Line   // the account's entry with no dimensions
	sum     Line   // of its other entries
	joined  int    // how many names sum had after it was last joined
}

func (c Closing) newFinisher(rows Rows) *finisher {
	return &finisher{closing: c, rows: rows, run: &run{shelf: c.shelf, parts: map[place][]place{}, words: c.words, numbers: new(ident.Recent[uint64])}}
}

// takeBetween takes the entries from one up to another. Nil stands for either end.
func (f *finisher) takeBetween(all []sorted, first, end *entry) (err error) {
	sources := make([]source, len(all))
	for i := range all {
		if sources[i], err = between(all[i], first, end); err != nil {
			return err
		}
	}
	merged, err := merge(sources)
	if err != nil {
		return err
	}
	return merged.each(f.take)
}

// turnTo ends the present account, if it is another.
func (f *finisher) turnTo(a Account) (err error) {
	if a != f.account {
		err = f.endAccount()
		f.account = a
	}
	return err
}

func (f *finisher) take(e *entry) error {
	if err := f.turnTo(e.Account); err != nil {
		return err
	}
	switch e.Dimensions {
	case "":
		f.plain.add(&e.Line)
		return nil
	case wholeAdjustment:
		if !e.Time.isZero() {
			f.rows.Adjust(e.Account, &e.Time)
		}
		return nil
	}
	f.addToSum(&e.Line)
	return f.write(&e.Line)
}

func (f *finisher) addToSum(l *Line) {
	f.sum.add(l)
	if len(f.sum.Sizes)+len(f.sum.Meters) > 2*f.joined+8 {
		f.sum.join()
		f.joined = len(f.sum.Sizes) + len(f.sum.Meters)
	}
}

// write adds a line to the account's List, unless it has no amount.
func (f *finisher) write(l *Line) error {
	if !l.trim() {
		return nil
	}
	if f.list.count == 0 {
		f.list = List{run: f.run, first: f.run.nextPlace()}
	} else if f.list.count%PerPart == 0 {
		f.run.parts[f.list.first] = append(f.run.parts[f.list.first], f.run.nextPlace())
	}
	f.list.count++
	f.hashed = l.Append(f.hashed[:0])
	f.list.hash += xxh3.Hash(f.hashed)
	return f.run.addLine(l)
}

func (f *finisher) endAccount() (err error) {
	withDimensions := f.sum.Time
	f.sum.add(&f.plain)
	f.sum.join()
	sizes, meters := f.keep(withoutZeros(f.sum.Sizes)), f.keep(f.sum.Meters)
	if f.list.count > 0 {
		f.plain.Time = f.rows.Time(f.account)
		for i := range withDimensions {
			f.plain.Time[i].AddTimes(&withDimensions[i], -1)
		}
		err = f.write(&f.plain)
	}
	if len(sizes)+len(meters)+f.list.count > 0 {
		f.rows.Complete(f.account, sizes, meters, f.list)
	}
	f.list, f.joined = List{}, 0
	f.plain.reset("")
	f.sum.reset("")
	return err
}

// keep returns a copy of some sums, or nil if there is none.
func (f *finisher) keep(sums []Named) []Named {
	if len(sums) == 0 {
		return nil
	}
	sums = append(f.slab.Take(len(sums))[:0], sums...)
	for i := range sums {
		name, known := f.names.Find(sums[i].Name)
		if !known {
			*name = unique.Make(sums[i].Name).Value()
		}
		sums[i].Name = *name
	}
	return sums
}
