package intake

import (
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

// While events are kept, another journal of their host may land a retry of one, as it finds no such event in the
// cell. So a kept event lands only if it is unlike all its host's newcomers: the events that have landed, and that
// the earlier life had not. The log has those, whoever led. If there are any, one pass gathers the keys of the kept
// events whose turn has come, the log is searched for them, and the next pass lands up to the first that was found.
// If the log lacks a newcomer, none lands. Their own journal, or a declared loss, then accounts for them.

// newcomers is what is known of one host's.
type newcomers struct {
	old   runs.Set // the names that the earlier life had
	exist bool
	waits bool // the rest of this pass is for a search
	// During a search: the keys that are sought, with whether each has been found, and the newcomers that were compared.
	sought   map[uint64]bool
	compared runs.Set
	unknown  bool // the search has missed some
}

// search is for as many keys as fit. Further kept events have the next.
type search struct {
	stage searchStage
	keys  int
	next  uint64 // the entry to read
	end   uint64 // from this one on, newcomers are compared as they land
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
	if s == nil || b.Count == 0 || s.hosts[p.Host] == nil {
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

// landedBatch is for a batch of the log or of a part, which was checked as it landed. It is nil if its clues are broken.
func landedBatch(l *wire.Landing, e *wire.Entry) *checked.Batch {
	first := event.Seq(l.FirstSeq)
	clues, err := clue.In(e, event.Producer{Host: l.Host, Epoch: event.Epoch(l.Epoch)}, first, int(l.Count))
	if err != nil {
		return nil
	}
	return &checked.Batch{Batch: &wire.Batch{FirstSeq: l.FirstSeq, Count: l.Count, Block: l.Block, Clues: clues.Wire(first, int(l.Count))}}
}

// awaitsSearch reports whether a kept batch of e must wait for a search, and gathers its keys for that.
func (c *Core) awaitsSearch(s *salvage, e *salvaged, old *wire.Landing, part *wire.Entry) bool {
	n, last := s.hosts[e.producer.Host], event.Seq(old.FirstSeq)+event.Seq(old.Count)-1
	if n == nil || !n.exist {
		return n == nil // then it has been released
	}
	if _, events := c.next(e); len(events) == 0 || last <= events[0].After || s.search.stage == searched && last <= e.sought && !n.waits {
		return false
	}
	n.waits = true
	if s.search.stage != gathering || s.search.keys >= s.mostKeys {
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

// advanceSearch follows a pass.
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

// stepSearch goes through the entries that have been read.
func (c *Core) stepSearch(d *draft.Draft, s *salvage, log consensus.Salvage) {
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
	for _, l := range e.Landings {
		if n := s.hosts[string(l.Host)]; n == nil || n.compared == nil || l.Count == 0 {
			continue
		}
		if b := landedBatch(l.Wire(), &wire.Entry{Clues: e.Clues}); b != nil {
			s.noteNewcomers(head.Producer(event.Producer{Host: string(l.Host), Epoch: l.Epoch}), b)
		}
	}
}

// beforeRepeat is how many of a batch's events come before the first of which a retry may have landed.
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

// warnRivals is for the opposite order. It keeps the host's journals from landing a retry of a kept batch that has landed.
func (c *Core) warnRivals(p *ledger.Producer, b *checked.Batch) {
	if r := &c.term.rivalry; r.watches[p.Host] != nil {
		r.note(p.Producer, b.Keys())
	}
	for _, other := range c.term.head.Members(p.Host) {
		for _, s := range c.term.presenceOf(other).sessions {
			s.rivalled = true
		}
	}
}
