package draft

import (
	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/ledger"
)

// For the survivor of a recovery, later entries repeat what was said about an epoch: in a departure when the epoch leaves, and in a
// recap beside its events. ledger.RecapReach has the rule for recaps.
const (
	// A departure lists all of its epoch's runs while the entry has fewer than entryDepartureRuns, and otherwise the last leastDepartureRuns.
	entryDepartureRuns, leastDepartureRuns = 16 << 10, 16
	// mostAfterNaming keeps Entry.AfterNaming to one byte.
	mostAfterNaming = 127
)

// Series is what a leader carries from each entry of its term to the next. The zero Series is ready for a new term.
type Series struct {
	// encoded is the last result of Finish.
	encoded []byte
	// afterNaming counts the entries since the last that had a naming, up to mostAfterNaming.
	afterNaming uint32
}

// Finish closes a draft, whose clock, frontier and cutoff must have been set, and returns the encoded entry.
// The next call overwrites the result.
func (s *Series) Finish(d *Draft) []byte {
	for _, w := range d.added {
		d.Entry.Added = append(d.Entry.Added, w.Wire())
	}
	d.Entry.AfterNaming, s.afterNaming = s.afterNaming, min(s.afterNaming+1, mostAfterNaming)
	if len(d.Entry.Namings) > 0 {
		s.afterNaming = 0
	}
	d.addRecaps()
	Must(d.Head.Close(d.Index, d.Entry, d.Cell.Window))
	d.Entry.VersionDrops()
	data, err := proto.MarshalOptions{}.MarshalAppend(s.encoded[:0], d.Entry)
	Must(err)
	s.encoded = data
	return data
}

// addRecaps adds a recap for each epoch that has events in the entry and is still due one.
func (d *Draft) addRecaps() {
	done := map[*ledger.Producer]bool{}
	for _, p := range d.landed {
		d.Entry.Recapped = true
		if runs := d.Head.RecapRuns(p); runs > 0 && !p.Left() && !done[p] { // a departure stands for a recap
			d.Entry.Recaps, done[p] = append(d.Entry.Recaps, recapOf(p, runs)), true
		}
	}
}

func (d *Draft) departureOf(p *ledger.Producer) *wire.Departure {
	runs := len(p.Runs.From(0))
	if d.departureRuns+runs > entryDepartureRuns {
		runs = min(runs, leastDepartureRuns)
	}
	d.departureRuns += runs
	return recapOf(p, runs)
}

// recapOf describes an epoch, with at most the given number of its last runs.
func recapOf(p *ledger.Producer, runs int) *wire.Departure {
	table, was := p.Runs.From(0), p.Enrolled
	return &wire.Departure{
		Enrolled: &wire.Notice{Kind: was.Kind, Host: was.Host, Epoch: was.Epoch, JournalId: was.JournalId, Floor: was.Floor, Branch: was.Branch},
		Seq:      uint64(p.Seq),
		Naming:   NamingOf(p, table[max(len(table)-runs, 0):]),
	}
}

// NamingOf describes an epoch as a naming with the given runs.
func NamingOf(p *ledger.Producer, table runs.Table) *wire.Naming {
	return &wire.Naming{Runs: table.Wire(), Closed: p.Closed, Owes: p.Owes.Wire(), MaxSkewMs: p.MaxSkewMS}
}
