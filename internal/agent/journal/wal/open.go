package wal

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/badsector"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// Evidence is what files outside the log know about the segments that Load finds.
type Evidence interface {
	// LoanOf returns the loan of a segment whose events are borrowed, or else nil.
	LoanOf(s *Segment) Loan
	// KnownEnd takes the last segment of an epoch. It returns how far that is known to have been synced, or else s.End().
	KnownEnd(s *Segment) Position
	// MayGoOn reports whether that segment may hold a confirmed commit after its KnownEnd.
	MayGoOn(s *Segment) bool
}

// Load takes the segments that ParseSegmentName found in the directory, in order, and works out where each ends.
// present is the journal's epoch, or zero before the first. Load writes nothing.
func (l *Log) Load(found []*Segment, present event.Epoch, known Evidence) error {
	for _, s := range found {
		if err := l.addSegment(s, present, known); err != nil {
			return err
		}
	}
	if present == 0 {
		return nil
	}
	if l.current == len(l.segments) || l.segments[l.current].start.Seq > 0 {
		// This segment has no file, and stands for the events that have been trimmed or deleted.
		l.segments = slices.Insert(l.segments, l.current, &Segment{epoch: present})
	}
	for i, s := range l.segments {
		if i+1 < len(l.segments) && l.segments[i+1].epoch == s.epoch {
			s.end = l.segments[i+1].start
		} else if err := l.findEnd(s, known); err != nil {
			return err
		}
	}
	return nil
}

func (l *Log) addSegment(s *Segment, present event.Epoch, known Evidence) error {
	f, err := l.fs.Open(l.Path(s))
	if err != nil {
		return err
	}
	s.bytes, err = f.Size()
	s.loan = known.LoanOf(s)
	if s.loan != nil {
		s.bytes, s.packed = borrowedBytes, true
	}
	l.segments, l.bytes = append(l.segments, s), l.bytes+s.bytes
	if s.epoch < present {
		l.current++
	}
	return errors.Join(err, f.Close())
}

// findEnd indexes the last segment of an epoch, leaving out a torn tail.
func (l *Log) findEnd(s *Segment, known Evidence) error {
	s.end = known.KnownEnd(s)
	records, whole, err := l.scan(s)
	if err != nil {
		return err
	}
	if whole.Seq > s.end.Seq && known.MayGoOn(s) {
		if err := l.checkTail(s, records, whole); err != nil {
			return err
		}
		s.end = whole
	}
	records = cutTorn(records, s.end.Seq)
	if len(records) > 0 && records[len(records)-1].Last() > s.end.Seq {
		s.end = records[len(records)-1].End()
	}
	s.setIndex(records)
	return nil
}

// checkTail fails if the log would end with a record that the device refuses and nothing vouches for. Such a
// gap takes more seqs than it had events, and those seqs stay owed even if the record can be read again.
func (l *Log) checkTail(s *Segment, records []Record, end Position) error {
	if _, waited := l.fs.(badsector.FS); waited || slices.ContainsFunc(records, func(r Record) bool { return r.End() == end }) {
		return nil
	}
	return s.refusal
}

// checkDevice fails if the device refuses every page of a segment that has several pages. That is no bad sector,
// and a start would work out the running sandboxes and the log's end without any of the segment's events.
func (l *Log) checkDevice(s *Segment) error {
	if _, waited := l.fs.(badsector.FS); waited || s.bytes <= badsector.PageBytes || s.refusal == nil {
		return nil
	}
	data, read, err := badsector.ReadFile(l.fs, l.Path(s))
	if err == nil && read.Lost == len(data) {
		return read.Cause
	}
	return err
}

// OpenActive readies a loaded log for commits. It cuts off a torn tail, and syncs the last commit again, since a
// process that crashed may have left it readable and not durable. unlanded is as in Rotate.
func (l *Log) OpenActive(unlanded bool) (err error) {
	s, size := l.Active(), int64(0)
	if err := l.checkDevice(s); err != nil {
		return err
	}
	if last := l.LastRecord(); last != nil {
		if last.IsHole() {
			return l.Rotate(unlanded) // the next segment's name keeps the position that the hole ends at
		}
		size = last.endOffset()
	}
	file, err := l.fs.Open(l.Path(s))
	if errors.Is(err, fs.ErrNotExist) {
		l.file, err = l.create(s)
		return err
	} else if err != nil {
		return err
	}
	l.file = disk.Pin(l.fs, l.Path(s), file)
	l.bytes, s.bytes = l.bytes-s.bytes+size, size
	if err := l.file.Truncate(size); err != nil {
		return err
	}
	if err := disk.Rewrite(l.file, s.lastCommit(), size); err != nil {
		return err
	}
	return l.file.Sync()
}

// LastOnDisk is the seq of the last intact event in the file of a segment that the log does not list, or zero.
func (l *Log) LastOnDisk(s *Segment) (last event.Seq, err error) {
	records, _, err := l.scan(s)
	for _, r := range records {
		if !r.IsHole() {
			last = r.Last()
		}
	}
	return last, err
}
