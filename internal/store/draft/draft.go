// Package draft builds one log entry on the leader.
//
// Each step of a Draft changes the leader's head ledger and the entry together. The invariants are:
//
//  1. A replica that applies the finished entry reaches the state of the head ledger.
//  2. A step that returns an error has changed nothing. A step that returns no error must have been checked
//     by its caller, and panics if the ledger refuses it.
//
// The leader takes steps in the order in which they come, while a replica applies all batches, then all namings, then all
// grants, then all notices. Both orders give the same state because callers keep three rules: batches come before
// requests, no step follows a producer's leaving, and a producer is never named in the entry that enrols it.
// A fence affects neither batches nor namings.
package draft

import (
	"slices"
	"strings"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/consensus"
	"github.com/larchpoint/plimsoll/internal/store/ledger"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

const (
	// MaxTextBytes limits the free text in an entry: reasons, names and details.
	MaxTextBytes = 1024
	// LossLead is the least by which a loss reaches past its declaration. By default a host's clock may be 5 s ahead
	// of the cell's, and an event may be dated 5 s ahead of its host's clock.
	LossLead = 10 * time.Second
	// LiveBytes is the size of the live batches at which an entry is full. A batch is never split, so the last may run over.
	LiveBytes = 1 << 20
	// MostWeight is the same limit on block.Weight, for each of live batches and backlog, since a reader decodes whole entries.
	MostWeight = 8 << 20
)

// Draft is an entry that is being built.
type Draft struct {
	// Head is the leader's ledger. It has taken every proposed entry, and every step of this draft.
	Head *ledger.Ledger
	// Entry has the steps so far.
	Entry *wire.Entry
	// Index is the index that the entry will have.
	Index uint64
	// Cell is the identity of the cell and of its present life.
	Cell consensus.Identity
	// Now and CellClock stand still while the entry is built.
	Now       clock.Now
	CellClock event.Time
	// ClockSettled is true if the replicas' clocks leave CellClock in no doubt.
	ClockSettled bool

	added         []ledger.Window    // what the batches so far add to each window
	landed        []*ledger.Producer // of each batch that has events
	departureRuns int                // counts the runs that the departures so far list
}

// Producer returns a producer of the head ledger, or a cell.NotFound error.
func (d *Draft) Producer(id event.Producer) (*ledger.Producer, error) {
	if p := d.Head.Producer(id); p != nil {
		return p, nil
	}
	return nil, cell.Errorf(cell.NotFound, "the cell has no epoch %d of host %.300q", id.Epoch, id.Host)
}

// Enrol adds the producer that an enrolment notice describes.
func (d *Draft) Enrol(n *wire.Notice) (*ledger.Producer, error) {
	if err := d.Head.Note(n); err != nil {
		return nil, err
	}
	d.Entry.Notices = append(d.Entry.Notices, n)
	return d.Head.Producer(ProducerOf(n)), nil
}

// Name gives new names to the events of p that have yet to land, and may close p.
func (d *Draft) Name(p *ledger.Producer, n *wire.Naming) {
	n.Host, n.Epoch = p.Host, uint32(p.Epoch)
	Must(d.Head.Name(n))
	d.Entry.Namings = append(d.Entry.Namings, n)
}

// Land adds a batch of p, with the clues to its events' ids, if it has any, and what the batch adds to each window.
// A landing with no events only raises the bound. Land sets l.Repeated.
func (d *Draft) Land(p *ledger.Producer, l *entry.Landing, clues *wire.Clues, windows []ledger.Window) error {
	resent := l.Count > 0 && d.Head.MayResend(p)
	l.Repeated = d.Head.Repeated(p, l.Block)
	if err := d.Head.Land(l); err != nil {
		return err
	}
	if resent {
		table := slices.DeleteFunc(p.Runs.From(l.FirstSeq-1), func(s runs.Span) bool { return s.After >= p.Seq })
		d.Entry.Resent = append(d.Entry.Resent, &wire.Naming{Host: p.Host, Epoch: uint32(p.Epoch), Runs: table.Wire()})
	}
	if d.Entry.Batches = append(d.Entry.Batches, l.Wire()); l.Count > 0 {
		d.landed = append(d.landed, p)
	}
	if l.Count > 0 && clues != nil {
		d.Entry.Clues = append(d.Entry.Clues, &wire.LandingClues{Host: p.Host, Epoch: uint32(p.Epoch), FirstSeq: uint64(l.FirstSeq), Clues: clues})
	}
	for _, w := range windows {
		d.added = ledger.Merge(d.added, w)
	}
	return nil
}

// FenceIfIdle fences a live producer on condition that its host is idle. The journal decides when that is, since only the
// journal knows what is running at the moment of its seal.
func (d *Draft) FenceIfIdle(p *ledger.Producer, by string) {
	d.fence(p, &wire.Notice{By: by, IfIdle: true})
}

// FenceAdopted fences a live producer whose journal has been adopted. An earlier fence keeps its condition, as the adopter seals in any case.
func (d *Draft) FenceAdopted(p *ledger.Producer, by string) {
	d.fence(p, &wire.Notice{By: by, Adopted: true})
}

// Force fences p whatever is running on its host, even if p has already been fenced with a condition.
func (d *Draft) Force(p *ledger.Producer, by string) {
	d.fence(p, &wire.Notice{By: by})
	if p.IfIdle {
		n := &wire.Notice{Kind: wire.NoticeKind_NOTICE_FENCED, Host: p.Host, Epoch: uint32(p.Epoch), By: Clip(by)}
		d.Head.Force(n)
		d.Entry.Forced = append(d.Entry.Forced, n)
	}
}

func (d *Draft) fence(p *ledger.Producer, n *wire.Notice) {
	if p.State == wire.State_STATE_LIVE {
		n.Kind, n.By = wire.NoticeKind_NOTICE_FENCED, Clip(n.By)
		d.note(p, n)
	}
}

// Retire takes p out of the minimum because all of its events have landed.
func (d *Draft) Retire(p *ledger.Producer) {
	d.fence(p, &wire.Notice{By: p.Host})
	d.note(p, &wire.Notice{Kind: wire.NoticeKind_NOTICE_RETIRED})
}

// Lose takes p out of the minimum without its seal, and records the span of time in which events may be missing.
func (d *Draft) Lose(p *ledger.Producer, by, reason string) {
	d.fence(p, &wire.Notice{By: by})
	d.note(p, &wire.Notice{Kind: wire.NoticeKind_NOTICE_LOST, Loss: &wire.Loss{
		Host: p.Host, Epoch: uint32(p.Epoch), LandedSeq: uint64(p.Seq),
		From: int64(d.Head.LossFrom(p)), To: int64(max(p.Bound, d.CellClock).Add(LeadOf(p))), By: Clip(by), Reason: Clip(reason),
	}})
}

func (d *Draft) note(p *ledger.Producer, n *wire.Notice) {
	n.Host, n.Epoch = p.Host, uint32(p.Epoch)
	Must(d.Head.Note(n))
	if p.Left() {
		n.Departure = d.departureOf(p)
	}
	d.Entry.Notices = append(d.Entry.Notices, n)
}

// Control makes a change that concerns the whole cell, such as a reader's registration.
func (d *Draft) Control(c *wire.Control) error {
	if err := d.Head.Control(c); err != nil {
		return err
	}
	d.Entry.Controls = append(d.Entry.Controls, c)
	return nil
}

// Raise takes the cell to a level, unless the cell is already at least that high.
func (d *Draft) Raise(level int) { d.Head.Raise(level, d.Entry) }

// LeadOf is how far ahead of the cell clock the events of p may be dated.
func LeadOf(p *ledger.Producer) time.Duration {
	return max(LossLead, 2*time.Duration(p.MaxSkewMS)*time.Millisecond)
}

// ProducerOf returns the producer that a notice is about.
func ProducerOf(n *wire.Notice) event.Producer {
	return event.Producer{Host: n.Host, Epoch: event.Epoch(n.Epoch)}
}

// Clip makes text fit in an entry, whose strings must be short and valid UTF-8.
func Clip(text string) string {
	return strings.Clone(strings.ToValidUTF8(text[:min(len(text), MaxTextBytes)], ""))
}

// Must panics at an error from a step that had already been checked.
func Must(err error) {
	if err != nil {
		panic("building an entry: " + err.Error())
	}
}
