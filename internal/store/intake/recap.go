package intake

import (
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/ledger"
)

// A survivor can land an event again only under its true name, and damage may hide the entry that gave that. So later
// entries repeat what was said of an epoch: a departure when it leaves, and a recap beside its events.
//
// Within a term, each entry with events of an epoch that has been enrolled or named has a recap, until one has done so
// over recapReach entries later. So after a hole of up to recapReach entries, an epoch's first events either have a
// recap, or show by having none that the hole did not name it.

const (
	recapReach, recapRuns = 127, 4
	// A departure names all of its epoch's runs while the entry has room for them, and otherwise the last few.
	entryDepartureRuns, leastDepartureRuns = 16 << 10, 16
)

// addRecaps is the last step of a draft.
func (t *leaderTerm) addRecaps(d *draft) {
	t.built++
	for _, n := range d.entry.Namings {
		t.namedIn[event.Producer{Host: n.Host, Epoch: event.Epoch(n.Epoch)}] = t.built
	}
	for _, n := range d.entry.Notices {
		if id := producerOf(n); d.head.Producer(id).Left() {
			delete(t.namedIn, id)
		} else if n.Kind == wire.NoticeKind_NOTICE_ENROLLED {
			t.namedIn[id] = t.built
		}
	}
	done := map[event.Producer]bool{}
	for _, b := range d.entry.Batches {
		if b.Count == 0 {
			continue
		}
		d.entry.Recapped = true
		id := event.Producer{Host: b.Host, Epoch: event.Epoch(b.Epoch)}
		if at, due := t.namedIn[id]; due && !done[id] {
			d.entry.Recaps, done[id] = append(d.entry.Recaps, recapOf(d.head.Producer(id), recapRuns)), true
			if t.built > at+recapReach {
				delete(t.namedIn, id)
			}
		}
	}
}

func (d *draft) departureOf(p *ledger.Producer) *wire.Departure {
	runs := len(p.Runs.From(0))
	if d.departureRuns+runs > entryDepartureRuns {
		runs = min(runs, leastDepartureRuns)
	}
	d.departureRuns += runs
	return recapOf(p, runs)
}

// recapOf has at most so many of the last runs.
func recapOf(p *ledger.Producer, runs int) *wire.Departure {
	table, was := p.Runs.From(0), p.Enrolled
	return &wire.Departure{
		Enrolled: &wire.Notice{Kind: was.Kind, Host: was.Host, Epoch: was.Epoch, JournalId: was.JournalId, Floor: was.Floor, Branch: was.Branch},
		Seq:      uint64(p.Seq),
		Naming:   namingOf(p, table[max(len(table)-runs, 0):]),
	}
}
