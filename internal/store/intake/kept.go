package intake

import (
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/store/ledger"
)

// While events are kept, another journal of their host may land a retry of one, as it finds no such event in the
// cell. So a kept event lands only if it is unlike all that the host has landed and the earlier life had not.
// Without a record of those, none does. Their own journal, or a declared loss, then accounts for them.

// newcomers is that record, for one host.
type newcomers struct {
	epochs []*salvaged
	old    runs.Set // the names that the earlier life had
	keys   map[uint64]bool
}

func (s *salvage) watchNewcomers(head *ledger.Ledger) {
	for _, e := range s.epochs {
		host := e.producer.Host
		if s.hosts[host] == nil {
			s.hosts[host] = &newcomers{old: runs.Set{}}
		}
		n := s.hosts[host]
		n.epochs = append(n.epochs, e)
		n.old.AddAll(namesOf(e.GivenUpEpoch))
	}
	for host, n := range s.hosts {
		landed := head.Landed(host).Without(n.old)
		if delete(landed, runs.Repeats); len(landed) > 0 {
			s.abandon(host)
		}
	}
}

// abandon lands no more of a host's kept events.
func (s *salvage) abandon(host string) {
	for _, e := range s.hosts[host].epochs {
		e.saved, e.rest = nil, nil
	}
	s.keys -= len(s.hosts[host].keys)
	delete(s.hosts, host)
}

// noteNewcomers takes a batch that a journal lands under p.
func (s *salvage) noteNewcomers(p *ledger.Producer, b *batch) {
	if s == nil || b.Count == 0 || s.hosts[p.Host] == nil {
		return
	}
	n, after := s.hosts[p.Host], event.Seq(b.FirstSeq)-1
	seqs := runs.Between(after, after+event.Seq(b.Count)).Without(p.Runs.Find(n.old))
	if len(seqs) == 0 {
		return
	}
	if n.keys == nil {
		n.keys = map[uint64]bool{}
	}
	for _, k := range keysOf(b) {
		if !k.onlySought && !n.keys[k.hash] && seqs.Has(k.seq) {
			n.keys[k.hash] = true
			s.keys++
		}
	}
	if s.keys > maxWatchedKeys {
		s.abandon(p.Host)
	}
}

// beforeRepeat is how many of a batch's events come before the first of which a retry may have landed.
func (s *salvage) beforeRepeat(host string, b *batch) int {
	if n := s.hosts[host]; n != nil && len(n.keys) > 0 {
		for _, k := range keysOf(b) {
			if !k.onlyKept && n.keys[k.hash] {
				return int(k.seq - event.Seq(b.FirstSeq))
			}
		}
	}
	return int(b.Count)
}

// warnRivals is for the opposite order. It keeps the host's journals from landing a retry of a kept batch that has landed.
func (c *Core) warnRivals(p *ledger.Producer, b *batch) {
	if r := &c.tenure.rivalry; r.watches[p.Host] != nil {
		r.note(p.Producer, keysOf(b))
	}
	for _, other := range c.tenure.head.Members(p.Host) {
		for _, s := range c.tenure.presenceOf(other).sessions {
			s.rivalled = true
		}
	}
}
