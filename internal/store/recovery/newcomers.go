package recovery

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/clue"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/checked"
	"github.com/larchpoint/plimsoll/internal/store/consensus"
	"github.com/larchpoint/plimsoll/internal/store/draft"
	"github.com/larchpoint/plimsoll/internal/store/ledger"
)

// While events are kept, another journal of their host may land a retry of a kept event, because that journal finds no such event in the
// cell. So a kept event lands only if it is unlike all of its host's newcomers. A newcomer is an event that has landed, and that the
// earlier life did not have. The log has every newcomer, whichever replica led when it landed.
//
// If a host has newcomers, one pass gathers the keys of the kept events whose turn has come. The log is then searched for those keys,
// and the next pass lands the kept events up to the first whose key was found. If the log no longer has some newcomer, no kept event
// of that host lands. The events' own journal, or a declared loss, then accounts for them.

// newcomers is what is known about one host's newcomers.
type newcomers struct {
	old   runs.Set // the names that the earlier life had
	exist bool     // whether the host has any newcomers
	waits bool     // whether the rest of the present pass only gathers keys for a search

	// The remaining fields are set only during a search.
	sought   map[uint64]bool // the keys of kept events, and whether a newcomer has been found with each
	compared runs.Set        // the newcomers that have been compared with sought
	unknown  bool            // whether the search ended without having compared every newcomer
}

// search is one reading of the log, for as many keys as fit in memory. Further kept events wait for the next search.
type search struct {
	stage searchStage
	keys  int    // about how many keys have been gathered
	next  uint64 // the next entry to read
	end   uint64 // from this entry on, newcomers are compared as they land
	// tables has the definitions of the hosts that are searched for. A leader with no kept events takes numbered blocks.
	tables entry.Tables
}

type searchStage int

const (
	gathering searchStage = iota
	reading
	searched
)

func (s *salvage) watchNewcomers(head *ledger.Ledger) {
	for _, e := range s.epochs {
		host := e.producer.Host
		if s.hosts[host] == nil {
			s.hosts[host] = &newcomers{old: runs.Set{}}
		}
		s.hosts[host].old.AddAll(namesOf(e.GivenUpEpoch))
	}
	for host, n := range s.hosts {
		n.exist = n.anyUncompared(head, host)
	}
}

func (n *newcomers) anyUncompared(head *ledger.Ledger, host string) bool {
	names := head.Landed(host).Without(n.old).Without(n.compared)
	delete(names, runs.Repeats)
	return len(names) > 0
}

// noteNewcomers takes a batch that a journal lands, or has landed, under p.
func (s *salvage) noteNewcomers(p *ledger.Producer, b *checked.Batch) {
	if b.Count == 0 || s.hosts[p.Host] == nil {
		return
	}
	n, after := s.hosts[p.Host], event.Seq(b.FirstSeq)-1
	seqs := runs.Between(after, after+event.Seq(b.Count)).Without(p.Runs.Find(n.old))
	if n.exist = n.exist || len(seqs) > 0; len(seqs) == 0 || n.compared == nil {
		return
	}
	n.compared.AddAll(p.Runs.Names(seqs))
	for _, k := range b.Keys() {
		if _, sought := n.sought[k.Hash]; sought && !k.OnlySought && seqs.Has(k.Seq) {
			n.sought[k.Hash] = true
		}
	}
}

// landedBatch turns an ordinary landing of the log or of a part, which was checked when it first landed, back into a batch.
// It returns nil if the landing's clues are broken. Such a newcomer stays uncompared.
func landedBatch(l *wire.Landing, e *wire.Entry) *checked.Batch {
	first := event.Seq(l.FirstSeq)
	clues, err := clue.In(e, event.Producer{Host: l.Host, Epoch: event.Epoch(l.Epoch)}, first, int(l.Count))
	if err != nil {
		return nil
	}
	return &checked.Batch{Batch: &wire.Batch{FirstSeq: l.FirstSeq, Count: l.Count, Block: l.Block, Clues: clues.Wire(first, int(l.Count))}}
}

// awaitsSearch reports whether a kept batch of e must wait for a search, and gathers its keys for that.
func (r *Salvager) awaitsSearch(s *salvage, e *salvaged, old *wire.Landing, part *wire.Entry) bool {
	n, last := s.hosts[e.producer.Host], event.Seq(old.FirstSeq)+event.Seq(old.Count)-1
	if n == nil || !n.exist {
		return n == nil // the host's kept events have been released
	}
	if _, events := r.next(e); len(events) == 0 || last <= events[0].After || s.search.stage == searched && last <= e.sought && !n.waits {
		return false
	}
	n.waits = true
	if s.search.stage != gathering || s.search.keys >= r.MostKeys {
		return true
	}
	if n.sought == nil {
		n.sought = map[uint64]bool{}
	}
	if b := landedBatch(old, part); b != nil {
		for _, k := range b.Keys() {
			if !k.OnlyKept && (!k.OnlySought || !part.AllKeyed) { // or the event is known to have no id
				n.sought[k.Hash] = false
			}
		}
	}
	e.sought, s.search.keys = last, s.search.keys+2*int(old.Count)
	return true
}

// advanceSearch follows each pass. It starts a search if the pass gathered keys, and otherwise forgets the last search.
func (s *salvage) advanceSearch(d *draft.Draft) {
	for _, n := range s.hosts {
		n.waits = false
	}
	if s.search.stage == gathering && s.search.keys > 0 {
		s.search = search{stage: reading, end: d.Index}
		for _, n := range s.hosts {
			if n.sought != nil {
				n.compared = runs.Set{}
			}
		}
		return
	}
	s.search = search{}
	for _, e := range s.epochs {
		e.sought = 0
	}
	for _, n := range s.hosts {
		n.sought, n.compared, n.unknown = nil, nil, false
	}
}

// stepSearch compares the newcomers in the entries that have been read so far.
func (r *Salvager) stepSearch(d *draft.Draft, s *salvage, log consensus.Salvage) {
	for s.search.next < s.search.end {
		entries, next := log.Since(s.search.next)
		if next == 0 {
			return
		}
		s.search.next = next
		for _, from := range entries {
			s.searchEntry(d.Head, from)
		}
	}
	s.search.stage = searched
	for host, n := range s.hosts {
		n.unknown = n.compared != nil && n.anyUncompared(d.Head, host)
	}
}

func (s *salvage) searchEntry(head *ledger.Ledger, from consensus.CutEntry) {
	var e entry.Entry
	if e.Parse(from.Data) != nil || e.Term != from.Term {
		return
	}
	e.Landings = slices.DeleteFunc(e.Landings, func(l entry.Landing) bool {
		n := s.hosts[string(l.Host)]
		return n == nil || n.compared == nil || l.Count == 0
	})
	s.search.tables.Follow(from.Index, &e)
	for _, l := range e.Landings {
		var err error
		if l.Block, err = l.Plain(); err != nil { // the log has lost its definitions, so it stays uncompared
			continue
		}
		if b := landedBatch(l.Wire(), &wire.Entry{Clues: e.Clues}); b != nil {
			s.noteNewcomers(head.Producer(event.Producer{Host: string(l.Host), Epoch: l.Epoch}), b)
		}
	}
}

// beforeRepeat counts the events of a kept batch that come before the first event of which a retry may have landed.
func (s *salvage) beforeRepeat(host string, b *checked.Batch) int {
	switch n := s.hosts[host]; {
	case !n.exist:
	case n.unknown:
		return 0
	default:
		for _, k := range b.Keys() {
			if !k.OnlyKept && n.sought[k.Hash] {
				return int(k.Seq - event.Seq(b.FirstSeq))
			}
		}
	}
	return int(b.Count)
}
