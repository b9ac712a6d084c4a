package intake

import (
	"bytes"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/consensus"
	"github.com/larchpoint/plimsoll/internal/store/ledger"
)

// Before it hears any host or operator, a life that went back lands again the events that were cut off, in
// their order and with their names, seqs and times. An epoch stops at its first event that the damage took,
// and waits for its journal. If it had left, that journal may be wiped, so its later events land under a new
// epoch, as a damaged journal's do. Each step is judged by the ledger, so a restart can begin them again.

// salvage is the plan of one tenure.
type salvage struct {
	epochs []*salvaged
	byID   map[event.Producer]*salvaged
	ended  bool
}

type salvaged struct {
	*wire.GivenUpEpoch
	producer *ledger.Producer
	direct   runs.Ranges // the events that land under it
	rest     runs.Ranges // and under branch
	branch   *ledger.Producer
}

// stepSalvage reports whether it has taken a step, which needs an entry of its own.
func (c *Core) stepSalvage(d *draft, note []byte, parts consensus.Salvage) bool {
	s := c.tenure.salvage
	if s == nil {
		c.tenure.salvage = c.planSalvage(d, note)
		return true
	}
	for !s.ended && len(d.entry.Batches) == 0 {
		data, more := parts.Next()
		if !more {
			c.endSalvage(d, s)
			parts.Done()
			return true
		}
		if data == nil {
			break
		}
		var part wire.Entry
		must(proto.Unmarshal(data, &part))
		for _, b := range part.Batches {
			if e := s.byID[event.Producer{Host: b.Host, Epoch: event.Epoch(b.Epoch)}]; e != nil {
				c.landAgain(d, e, b)
			}
		}
	}
	return len(d.entry.Batches) > 0
}

// planSalvage gives each epoch the last names that it had, and enrols the branches.
func (c *Core) planSalvage(d *draft, note []byte) *salvage {
	s := &salvage{byID: map[event.Producer]*salvaged{}}
	for _, known := range givenUpIn(note) {
		p := d.head.Producer(producerOf(known.Enrolled))
		if known.Naming == nil || p == nil || p.Left() || p.Seq > event.Seq(known.Seq) {
			continue
		}
		saved, table := runs.RangesOf(known.Saved), tableOf(known.Naming)
		e := &salvaged{GivenUpEpoch: known, producer: p, direct: runs.Between(p.Seq, saved.Reach(p.Seq))}
		s.epochs, s.byID[p.Producer] = append(s.epochs, e), e
		if tail := table.From(p.Seq); !p.Closed && !slices.Equal(tail, p.Runs.From(p.Seq)) {
			d.name(p, &wire.Naming{Runs: tail.Wire()})
		}
		if known.State == wire.State_STATE_RETIRED || known.State == wire.State_STATE_LOST {
			e.rest = saved.Without(runs.Between(0, saved.Reach(p.Seq)))
		}
		if len(e.rest) > 0 {
			e.branch = c.branchFor(d, p, table, e.rest)
		}
	}
	return s
}

func (c *Core) branchFor(d *draft, p *ledger.Producer, table runs.Table, events runs.Ranges) *ledger.Producer {
	journalID := fmt.Appendf(nil, "salvage %x %d", c.id.Life, p.Epoch)
	for _, other := range d.head.Epochs(p.Host) {
		if bytes.Equal(other.Enrolled.JournalId, journalID) {
			return other
		}
	}
	branch, err := d.enrol(&wire.Notice{
		Kind: wire.NoticeKind_NOTICE_ENROLLED, Host: p.Host, Epoch: uint32(c.epochAbove(d.head, p.Host, 0)), JournalId: journalID, Floor: int64(p.Bound),
		Branch: &wire.Branch{Epoch: uint32(p.Epoch), Seq: uint64(events[0].After)}, Naming: &wire.Naming{Runs: table.Select(events, 0).Wire()},
	})
	must(err)
	return branch
}

// landAgain passes over a batch that has landed, or that does not follow what has.
func (c *Core) landAgain(d *draft, e *salvaged, old *wire.Landing) {
	p, first := e.producer, event.Seq(old.FirstSeq)
	b := &batch{Batch: &wire.Batch{Count: old.Count, Sum: old.Sum, Block: old.Block, Bound: old.Bound}}
	switch {
	case e.rest.Has(first):
		var events event.Columns
		if block.View(old.Block, &events) != nil {
			return
		}
		p, first = e.branch, e.rest.Through(first).Count()
		b.Sum = uint64(p.Sum.After(first, events.Fingerprints(nil)))
	case !e.direct.Has(first):
		return
	}
	b.FirstSeq, b.SumBefore = uint64(first), uint64(p.Sum)
	if first != p.Seq+1 || NewChecker(p.Producer, c.id.Window).check(b) != nil || b.earliest < p.Bound {
		return
	}
	landing := entry.Landing{Host: []byte(p.Host), Epoch: p.Epoch, FirstSeq: first, Count: b.Count, Sum: event.Sum(b.Sum), Block: b.Block, Bound: p.Bound}
	if !p.Closed {
		landing.Bound = max(p.Bound, event.Time(b.Bound))
	}
	if d.head.Land(&landing) != nil {
		return
	}
	d.entry.Batches = append(d.entry.Batches, landing.Wire())
	for _, w := range b.windows {
		d.added = ledger.Merge(d.added, w)
	}
}

// endSalvage closes and retires the epochs that had been, if they have all their events. A loss is for an operator to repeat.
func (c *Core) endSalvage(d *draft, s *salvage) {
	s.ended = true
	for _, e := range s.epochs {
		if b := e.branch; b != nil && !b.Left() && b.Seq == e.rest.Count() {
			d.retire(b)
		}
		switch p := e.producer; {
		case p.Seq != event.Seq(e.Seq) || p.Closed:
		case e.Naming.Closed:
			d.name(p, &wire.Naming{Runs: p.Runs.From(p.Seq).Wire(), Closed: true, Owes: e.Naming.Owes})
		case e.State == wire.State_STATE_RETIRED:
			d.retire(p)
		}
	}
	for _, e := range s.epochs {
		c.retireSettled(d, e.producer.Host)
	}
}

func (d *draft) name(p *ledger.Producer, n *wire.Naming) {
	n.Host, n.Epoch = p.Host, uint32(p.Epoch)
	must(d.head.Name(n))
	d.entry.Namings = append(d.entry.Namings, n)
}
