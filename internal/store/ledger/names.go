package ledger

import (
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// naming is the part of a producer's row that says what its events are called. Its slices and maps
// are replaced and never changed, so copies of the row share them.
type naming struct {
	// Runs names the events that have landed, and those that may land next.
	Runs runs.Table
	// Closed says that no journal speaks for the epoch any more. Its bound stands, and it retires
	// once all that it Owes has landed, under any epoch of its host.
	Closed bool
	Owes   runs.Set
	// Limit is the last seq that may land, as another epoch has landed the event after it.
	Limit event.Seq
	// MaxSkewMS is the most that any run of the journal has allowed.
	MaxSkewMS uint32
	// ByCopy says that Runs are a copy's, from whose word a recovered cell has recreated the epoch.
	ByCopy bool
	// Droppable is set if the epoch could be dropped in some life of the cell. See Ledger.FenceAfter.
	Droppable *wire.Droppable
	// ForkedRuns have gone on in two machines, so one of their names may stand for two events.
	ForkedRuns []uint64
}

// Landed is the names of the events that have landed under p.
func (p *Producer) Landed() runs.Set { return p.Runs.Names(runs.Between(0, p.Seq)) }

// Landed is the names of all the events of a host that have landed.
func (l *Ledger) Landed(host string) runs.Set {
	landed := runs.Set{}
	for _, p := range l.Epochs(host) {
		landed.AddAll(p.Landed())
	}
	return landed
}

// Members returns a host's producers that are in the minimum. The slice is valid until the next step.
func (l *Ledger) Members(host string) []*Producer { return l.hosts[host] }

// Name takes a change to what a producer's events are called. It cannot rename one that has landed.
func (l *Ledger) Name(n *wire.Naming) error {
	p, err := l.member(event.Producer{Host: n.Host, Epoch: event.Epoch(n.Epoch)})
	if err != nil {
		return err
	}
	tail, err := runs.TableOf(n.Runs)
	switch {
	case err != nil:
		return err
	case p.Closed:
		return fmt.Errorf("%v is closed", p.Producer)
	case tail[0].After != p.Seq:
		return fmt.Errorf("the runs of %v change after seq %d, and %d have landed", p.Producer, tail[0].After, p.Seq)
	}
	droppable := n.Droppable
	if n.Closed {
		droppable = p.Droppable
	}
	forked := n.ForkedRuns
	if len(forked) == 0 {
		forked = p.ForkedRuns
	}
	p.naming = naming{
		Runs: p.Runs.Splice(tail), Closed: n.Closed, Owes: runs.SetOf(n.Owes), MaxSkewMS: max(p.MaxSkewMS, n.MaxSkewMs), Droppable: droppable, ForkedRuns: forked,
	}
	p.recapping.name(len(tail), l.generations.spacing.now())
	l.findLimit(p)
	return nil
}

// namingOf reads a producer's naming as it was enrolled or checkpointed. With none, the epoch is from
// before there were runs.
func namingOf(n *wire.Naming, journalID []byte) (naming, error) {
	if n == nil {
		return naming{Runs: runs.Unnamed(journalID)}, nil
	}
	table, err := runs.TableOf(n.Runs)
	return naming{
		Runs: table, Closed: n.Closed, Owes: runs.SetOf(n.Owes), MaxSkewMS: n.MaxSkewMs, ByCopy: n.ByCopy, Droppable: n.Droppable, ForkedRuns: n.ForkedRuns,
	}, err
}

func (n naming) wire() *wire.Naming {
	return &wire.Naming{
		Runs: n.Runs.Wire(), Closed: n.Closed, Owes: n.Owes.Wire(), MaxSkewMs: n.MaxSkewMS, ByCopy: n.ByCopy, Droppable: n.Droppable, ForkedRuns: n.ForkedRuns,
	}
}

func (l *Ledger) findLimit(p *Producer) {
	p.Limit = p.Runs.Find(l.Landed(p.Host)).Before(p.Seq)
}

// limitRivals keeps the other producers of p's host from landing the events that p just has.
func limitRivals(p *Producer, members []*Producer, after event.Seq) {
	if len(members) == 1 {
		return
	}
	names := p.Runs.Names(runs.Between(after, p.Seq))
	for _, rival := range members {
		if rival != p {
			rival.Limit = min(rival.Limit, rival.Runs.Find(names).Before(rival.Seq))
		}
	}
}

// Bills is what the biller of a recovered cell had billed when the earlier life ended.
type Bills struct {
	// Before is the end of the last window that it had closed for any tenant. It is Unset until all is here.
	Before event.Time
	From   event.Time // the record may lack the windows before this
	Names  runs.Set   // in the windows that were closed for every tenant
	Held   []*wire.HeldTenant
	// IncompleteFrom, if set, says that the windows from there on were closed at the cutoff, and may lack events.
	IncompleteFrom event.Time
	// These are as in cell.Testimony.
	LateThrough, SurvivorCutoff event.Time
	// Partly is the events of later windows, by how far their tenant must be closed for them to be billed.
	Partly map[event.Time]runs.Set
	// Earlier is those of the lives before that one, where windows were closed for only some tenants.
	Earlier map[uint32]EarlierBills
	// Runs describes some of the runs that the cell did not know.
	Runs map[runs.ID]*wire.BilledRun
}

// EarlierBills is events that were billed, except for some tenants.
type EarlierBills struct {
	Names  runs.Set
	Except []string
}

// Bills returns what the present life has been told. The caller must not change it.
func (l *Ledger) Bills() Bills { return l.bills }

// BillParts returns the same, as it came. The caller must not change it.
func (l *Ledger) BillParts() []*wire.Bills { return l.billParts }

// BilledDigests returns a new map of what the last closed windows were billed with, by their starts.
func (l *Ledger) BilledDigests() map[event.Time]event.Digest {
	digests := map[event.Time]event.Digest{}
	for _, part := range l.billParts {
		for _, w := range part.Windows {
			digests[event.Time(w.Start)] = event.Digest(w.Digest)
		}
	}
	return digests
}

// All returns a new set of the events in windows that were closed for any tenant.
func (b Bills) All() runs.Set {
	all := runs.Set{}
	all.AddAll(b.Names)
	for _, names := range b.Partly {
		all.AddAll(names)
	}
	for _, earlier := range b.Earlier {
		all.AddAll(earlier.Names)
	}
	return all
}

// Of is All for one run.
func (b Bills) Of(run runs.ID) runs.Ranges {
	numbers := b.Names[run]
	for _, names := range b.Partly {
		numbers = numbers.With(names[run])
	}
	for _, earlier := range b.Earlier {
		numbers = numbers.With(earlier.Names[run])
	}
	return numbers
}

// LeftOut counts, for each debt of a host that has left, the billed events that it owed and that have not landed.
func (l *Ledger) LeftOut(host string) map[event.Epoch]event.Seq {
	if l.bills.Before == event.Unset {
		return nil
	}
	counts, landed := map[event.Epoch]event.Seq{}, l.Landed(host)
	for _, p := range l.departedOf(host) {
		if !p.IsDebt() {
			continue
		}
		for run, numbers := range p.Owes.Without(landed) {
			counts[p.Epoch] += numbers.Within(l.bills.Of(run)).Count()
		}
	}
	return counts
}

// BilledStrangers returns the billed events whose runs no epoch has.
func (l *Ledger) BilledStrangers() runs.Set {
	if l.undeparted == nil {
		l.undeparted = l.bills.All()
		for r := range l.departed.From(event.Producer{}) {
			if len(l.undeparted) == 0 {
				break
			}
			fromRow(r).deleteRunsFrom(l.undeparted)
		}
	}
	strangers := maps.Clone(l.undeparted)
	for _, p := range l.minimum {
		p.deleteRunsFrom(strangers)
	}
	return strangers
}

// BilledLanded reports whether the cell has been given bills, and lacks only such of their events as may yet land.
// Those are in runs that only epochs in the minimum have, and after all that has landed of their runs.
func (l *Ledger) BilledLanded() bool {
	if l.bills.Before == event.Unset || len(l.BilledStrangers()) > 0 {
		return false
	}
	landed, ended := runs.Set{}, map[runs.ID]bool{}
	for _, p := range l.minimum {
		landed.AddAll(p.Landed())
	}
	for r := range l.departed.From(event.Producer{}) {
		p := fromRow(r)
		landed.AddAll(p.Landed())
		for _, span := range p.Runs {
			ended[span.Run] = true
		}
		for run := range p.Owes {
			ended[run] = true
		}
	}
	for run, lacking := range l.bills.All().Without(landed) {
		if len(lacking) > 0 && (ended[run] || len(landed[run].Without(runs.Between(0, lacking[0].After))) > 0) {
			return false
		}
	}
	return true
}

// deleteRunsFrom removes from names every run that p has or owes. names may be nil.
func (p *Producer) deleteRunsFrom(names runs.Set) {
	for _, span := range p.Runs {
		delete(names, span.Run)
	}
	for run := range p.Owes {
		delete(names, run)
	}
}

// Words returns what operators have said in this life and the one before about what an epoch had billed, oldest first.
func (l *Ledger) Words(host string, epoch uint32) []*wire.Word {
	var words []*wire.Word
	for _, part := range l.billParts {
		if w := part.Word; w != nil && w.Host == host && w.Epoch == epoch {
			words = append(words, w)
		}
	}
	return words
}

// forgetBills keeps only the words of the life before this one, which still speak for a gap in the next record.
func (l *Ledger) forgetBills(newLife bool) {
	parts := l.billParts
	l.bills, l.billParts, l.undeparted = Bills{}, nil, nil
	for _, part := range parts {
		if part.Word != nil && part.Word.Earlier != newLife {
			word := proto.CloneOf(part.Word)
			word.Earlier = true
			l.takeBills(&wire.Bills{Word: word})
		}
	}
}

func (l *Ledger) takeBills(b *wire.Bills) {
	l.undeparted = nil
	if l.bills.Names == nil {
		l.bills.Names, l.bills.Partly = runs.Set{}, map[event.Time]runs.Set{}
		l.bills.Earlier, l.bills.Runs = map[uint32]EarlierBills{}, map[runs.ID]*wire.BilledRun{}
	}
	for _, r := range b.Runs {
		l.bills.Runs[runs.ID(r.Run)] = r
	}
	names := l.bills.Names
	if before := event.Time(b.LandedBefore); before != event.Unset {
		if l.bills.Partly[before] == nil {
			l.bills.Partly[before] = runs.Set{}
		}
		names = l.bills.Partly[before]
	}
	if b.Earlier != 0 {
		group := l.bills.Earlier[b.Earlier]
		if group.Names == nil {
			group.Names = runs.Set{}
		}
		names, group.Except = group.Names, append(group.Except, b.Except...)
		l.bills.Earlier[b.Earlier] = group
	}
	names.AddAll(runs.SetOf(b.Names))
	l.bills.Held = append(l.bills.Held, b.Held...)
	l.bills.From = max(l.bills.From, event.Time(b.From))
	l.bills.Before = max(l.bills.Before, event.Time(b.Before))
	l.bills.IncompleteFrom = max(l.bills.IncompleteFrom, event.Time(b.IncompleteFrom))
	if b.LateThrough != 0 {
		l.bills.LateThrough, l.bills.SurvivorCutoff = event.Time(b.LateThrough), event.Time(b.SurvivorCutoff)
	}
	l.billParts = append(slices.Clip(l.billParts), b)
}
