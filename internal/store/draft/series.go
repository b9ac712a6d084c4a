package draft

import (
	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/ledger"
)

// The survivor of a recovery can land an event again only under the event's true name, and damage may hide the entry
// that gave that name. So later entries repeat what was said about an epoch: in a departure when the epoch leaves, and in a
// recap beside its events.
//
// Within a term, once an epoch has been enrolled or named, each entry with events of that epoch has a recap, until a recap
// has come more than RecapReach entries after the naming. So after a hole of up to RecapReach entries, the epoch's first
// events either have a recap, or show by having none that the hole did not name the epoch.
const (
	RecapReach = 127
	// RecapRuns is how many of an epoch's last runs a recap lists.
	RecapRuns = 4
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
	// built counts the finished entries.
	built uint64
	// namedIn has, for each epoch that is due a recap, the value of built when the epoch was last enrolled or named.
	namedIn map[event.Producer]uint64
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
	s.addRecaps(d)
	Must(d.Head.Close(d.Index, d.Entry, d.Cell.Window))
	d.Entry.VersionDrops()
	data, err := proto.MarshalOptions{}.MarshalAppend(s.encoded[:0], d.Entry)
	Must(err)
	s.encoded = data
	return data
}

// RecapsDue counts the epochs whose next events will come with a recap.
func (s *Series) RecapsDue() int { return len(s.namedIn) }

// addRecaps adds a recap for each epoch that has events in the entry and is still due one.
func (s *Series) addRecaps(d *Draft) {
	if s.namedIn == nil {
		s.namedIn = map[event.Producer]uint64{}
	}
	s.built++
	for _, n := range d.Entry.Namings {
		s.namedIn[event.Producer{Host: n.Host, Epoch: event.Epoch(n.Epoch)}] = s.built
	}
	for _, n := range d.Entry.Notices {
		if id := ProducerOf(n); d.Head.Producer(id).Left() {
			delete(s.namedIn, id)
		} else if n.Kind == wire.NoticeKind_NOTICE_ENROLLED {
			s.namedIn[id] = s.built
		}
	}
	done := map[event.Producer]bool{}
	for _, b := range d.Entry.Batches {
		if b.Count == 0 {
			continue
		}
		d.Entry.Recapped = true
		id := event.Producer{Host: b.Host, Epoch: event.Epoch(b.Epoch)}
		if at, due := s.namedIn[id]; due && !done[id] {
			d.Entry.Recaps, done[id] = append(d.Entry.Recaps, recapOf(d.Head.Producer(id), RecapRuns)), true
			if s.built > at+RecapReach {
				delete(s.namedIn, id)
			}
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
