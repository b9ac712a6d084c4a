package wal

import (
	"errors"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// MaxDoublings limits the size of a draft's segments, since a borrowed segment is made in memory, in one step.
const MaxDoublings = 4

// Draft is the first segments of a new epoch, while events are being carried over to them. They are not part of the log
// until Adopt. A draft does not outlast its process: RemoveAfter deletes the files of one that was left unfinished.
type Draft struct {
	dir       directory
	segments  []*Segment   // the last has no events, and will be the active segment
	loan      Loan         // set if the events are borrowed and not copied
	doublings int          // of the usual limits on a segment
	file      *disk.Pinned // of the last segment, once Ready has made it
}

// NewDraft begins the segments of an epoch. With a loan, they get empty files. Each doubling halves their number.
func (l *Log) NewDraft(epoch event.Epoch, loan Loan, doublings int) *Draft {
	return &Draft{dir: l.directory, segments: []*Segment{{epoch: epoch}}, loan: loan, doublings: doublings}
}

func (d *Draft) last() *Segment { return d.segments[len(d.segments)-1] }

// Len is how many segments have been added.
func (d *Draft) Len() int { return len(d.segments) - 1 }

// End is the position after the events of the segments that have been added.
func (d *Draft) End() Position { return d.last().end }

// NewPacker returns a packer for the events that follow End.
func (d *Draft) NewPacker() *Packer { return d.dir.NewPacker(d.last().epoch, d.End()) }

// Fills reports whether a packer has enough events for a segment.
func (d *Draft) Fills(p *Packer) bool {
	return p.segment.Events()+p.Len() >= SegmentEvents<<d.doublings || p.segment.bytes >= SegmentBytes<<d.doublings
}

// Add makes a segment of the packer's events, if it has any. The packer then goes on with the next segment.
func (d *Draft) Add(p *Packer) error {
	p.Flush()
	s, data := p.segment, p.out
	if s.Events() == 0 {
		return nil
	}
	p.segment, p.out = &Segment{epoch: s.epoch, start: s.end, end: s.end}, p.out[:0]
	d.segments = append(d.segments[:len(d.segments)-1], s, &Segment{epoch: s.epoch, start: s.end, end: s.end})
	if d.loan == nil {
		return disk.CreateSynced(d.dir.fs, d.dir.Path(s), data)
	}
	s.loan, s.digest, s.bytes, s.packed = d.loan, xxh3.Hash(data), borrowedBytes, true
	return d.dir.withNameRoom(func() error { return disk.Touch(d.dir.fs, d.dir.Path(s)) })
}

// Ready makes the file of the draft's active segment and syncs the directory, after which the whole draft is durable.
// The caller then stores that the epoch has begun and calls Adopt, or else calls Close.
func (l *Log) Ready(d *Draft) error {
	return l.withNameRoom(func() (err error) {
		d.file, err = l.create(d.last())
		return err
	})
}

// Close closes the file that Ready made.
func (d *Draft) Close() error { return d.file.Close() }

// Adopt makes the epoch of a draft that is Ready the log's present epoch.
func (l *Log) Adopt(d *Draft) {
	for _, s := range l.segments {
		s.index = nil
	}
	l.segments = slices.DeleteFunc(l.segments, func(s *Segment) bool { return s.bytes == 0 && l.remove(s) == nil })
	l.current, l.segments = len(l.segments), append(l.segments, d.segments...)
	for _, s := range d.segments {
		l.bytes += s.bytes
	}
	l.setFile(d.file)
}

// RemoveAfter deletes the segment files of every epoch after the given one.
func (l *Log) RemoveAfter(epoch event.Epoch) error {
	names, err := l.fs.List(l.dir)
	for _, name := range names {
		if s, ok := ParseSegmentName(name); ok && s.epoch > epoch {
			err = errors.Join(err, l.remove(s))
		}
	}
	return err
}
