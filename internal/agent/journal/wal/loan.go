package wal

import (
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/larchpoint/plimsoll/event"
)

// Loan makes the content of a borrowed segment.
//
// Only landing makes room on a full disk, so a new epoch cannot wait for room to copy the events that it carries over.
// It borrows them instead. Its first segments get empty files, whose names keep their positions, and their content is made
// again from the older epochs' segments whenever it is read. The older segments are kept for as long as a loan draws on them.
type Loan interface {
	// Lent lists the events of older epochs that s is made of.
	Lent(s *Segment) ByEpoch
	// Fill adds the events of s to p, in order. It calls skip in place of events that can no longer be read.
	Fill(s *Segment, p *Packer, skip func(count event.Seq)) error
	// Refused reports whether the device refuses any of the events that s is made of.
	Refused(s *Segment) (bool, error)
}

// borrowedBytes stands in for the size of a borrowed segment, since a size of zero says that a segment has gone.
const borrowedBytes = 1

// made is the content of the last borrowed segment that was read whole.
type made struct {
	epoch      event.Epoch
	start, end Position
	data       []byte
}

// inMemory reports whether a segment's content is missing from its file by design, and if so returns the content.
func (d directory) inMemory(s *Segment) (data []byte, is bool, err error) {
	if s.unwritten != nil || s.loan == nil {
		return s.unwritten, s.unwritten != nil, nil
	}
	data, err = d.borrowed(s)
	return data, true, err
}

// borrowed returns what a borrowed segment's file would hold. It lacks the events that can no longer be read.
func (d directory) borrowed(s *Segment) ([]byte, error) {
	if m := d.made; m.epoch == s.epoch && m.start == s.start && m.end == s.end {
		return m.data, nil
	}
	data, end, whole, err := d.fill(s, 0)
	switch {
	case err != nil:
		return nil, err
	case !whole && end != s.end: // the sums after the gap follow from the segment's end
		data, end, _, err = d.fill(s, s.end.Sum-end.Sum)
	case end == s.end && whole:
		*d.made = made{s.epoch, s.start, s.end, data}
	}
	if end != s.end { // these are not the events that were carried
		return nil, err
	}
	return data, err
}

// fill packs a borrowed segment. lacking is the sum of its events that cannot be read, and whole says that there were none.
func (d directory) fill(s *Segment, lacking event.Sum) (data []byte, end Position, whole bool, err error) {
	p := d.NewPacker(s.epoch, s.start)
	defer p.Release()
	whole = true
	err = s.loan.Fill(s, p, func(count event.Seq) {
		p.Flush()
		gap := hole(p.segment.end, Position{p.segment.end.Seq + count, p.segment.end.Sum + lacking})
		p.Skip(&gap)
		lacking, whole = 0, false
	})
	if err != nil {
		return nil, end, false, err
	}
	p.Flush()
	return p.out, p.segment.end, whole, nil
}

// checkMade fails if a borrowed segment has come out otherwise than when it was indexed, as after damage.
// The next read indexes the segment again.
func (s *Segment) checkMade(data []byte) error {
	if s.unwritten != nil || xxh3.Hash(data) == s.digest {
		return nil
	}
	s.index = nil
	return fmt.Errorf("the events that %s borrows have changed on the disk", s.Name())
}

// lent lists the events that the borrowed segments draw on.
func (l *Log) lent() ByEpoch {
	var lent ByEpoch
	for _, s := range l.segments {
		if s.loan == nil {
			continue
		}
		if lent == nil {
			lent = ByEpoch{}
		}
		for epoch, events := range s.loan.Lent(s) {
			lent[epoch] = lent[epoch].With(events)
		}
	}
	return lent
}
