package stamp

import (
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retime"
	"github.com/larchpoint/plimsoll/internal/agent/journal/wal"
	"github.com/larchpoint/plimsoll/internal/format/clue"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// The error of a lost boot's clock is a guess, and each copy of a journal would make its own. So one that
// finds some of the boot's events landed reads one of them from the cell's log, and shifts the rest as far.

// Stretch says that the events after one seq and up to another have landed under an epoch, following its seq LandedAfter.
type Stretch struct {
	Epoch                       event.Epoch
	After, Through, LandedAfter event.Seq
}

// Precedents is one reading of the host's part of the cell's log, for the shifts that a copy has made.
type Precedents struct {
	From event.Time // the events are no earlier

	spells *Clocks
	wanted map[place]precedent // by where they have landed
}

// precedent is an event that a spell's clock dated.
type precedent struct{ spell, first, billed event.Time }

// SeekPrecedents returns the reading for the log's events after verified that a copy has landed, or nil if no spell needs one.
func (s *Clocks) SeekPrecedents(log *wal.Log, verified event.Seq, landed []Stretch) (*Precedents, error) {
	p := &Precedents{From: event.MaxTime, spells: s, wanted: map[place]precedent{}}
	for _, lost := range s.List {
		if !lost.awaitsGuess(s.bootID) {
			continue
		}
		for _, stretch := range slices.Backward(landed) {
			seq, own, err := lastDatedBy(log, lost.From, max(stretch.After, verified), stretch.Through)
			if err != nil {
				return nil, err
			}
			if seq != 0 {
				p.wanted[place{Epoch: stretch.Epoch, Seq: seq - stretch.After + stretch.LandedAfter}] = own
				p.From = min(p.From, max(lost.From.Add(-time.Minute), 0))
				break
			}
		}
	}
	if p.Complete() {
		return nil, nil
	}
	return p, nil
}

// lastDatedBy finds the last event in a range that a shift of the spell moves by just that much.
func lastDatedBy(l *wal.Log, spell event.Time, after, through event.Seq) (seq event.Seq, own precedent, err error) {
	for _, s := range slices.Backward(l.From(after)) {
		if after >= through || s.Start().Seq >= through {
			continue
		}
		records, err := l.Records(s, after)
		if err != nil {
			return 0, own, err
		}
		for i, r := range slices.Backward(records) {
			if r.BlindFrom != spell || r.First > through || r.IsHole() {
				continue
			}
			err := l.Walk(s, records[i:i+1], after, func(r *wal.Record, c *event.Columns) error {
				if c == nil {
					return nil
				}
				for k, e := range c.All() {
					if at := max(r.First, after+1) + event.Seq(k); at <= through && e.FirstTime() <= r.SavedAt {
						seq, own = at, precedent{spell, e.FirstTime(), retime.Billed(e)}
					}
				}
				return nil
			})
			if seq != 0 || err != nil {
				return seq, own, err
			}
		}
	}
	return 0, own, nil
}

// Wants reports whether any of a landing's events are needed.
func (p *Precedents) Wants(epoch event.Epoch, first event.Seq, count int) bool {
	for at := range p.wanted {
		if at.Epoch == epoch && first <= at.Seq && at.Seq < first+event.Seq(count) {
			return true
		}
	}
	return false
}

// Complete reports whether the rest of the log has nothing to add.
func (p *Precedents) Complete() bool { return len(p.wanted) == 0 }

// Take takes landed events.
func (p *Precedents) Take(epoch event.Epoch, first event.Seq, c *event.Columns, _ clue.Set) error {
	for i, e := range c.All() {
		at := place{Epoch: epoch, Seq: first + event.Seq(i)}
		own, wanted := p.wanted[at]
		delete(p.wanted, at)
		// A clone can have given the name to another event.
		if s := p.spells.Named(own.spell); wanted && s != nil && e.FirstTime() == own.first {
			// If it is billed where its append put it, there was no shift. But the append of a clock that is too slow
			// to be right puts it at the floor, and a shift often does the same.
			tooSlow := own.first < own.billed.Add(-p.spells.maxSkew-CeilingLead)
			if s.followed = new(clock.Offset); tooSlow || retime.Billed(e) != own.billed {
				*s.followed = clock.Offset(retime.Billed(e) - own.first)
			}
		}
	}
	return nil
}
