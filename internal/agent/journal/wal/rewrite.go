package wal

import (
	"fmt"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// RecordsToRewrite reads a segment afresh. A rewrite leaves out the events that cannot be read, so this fails while the
// device refuses any page, until the refusals have lasted for badsector.Wait. It goes on failing while any event that
// is awaited cannot be read. now is the boot-time clock.
func (l *Log) RecordsToRewrite(s *Segment, awaited runs.Ranges, now time.Duration) ([]Record, error) {
	records, _, err := l.scan(s)
	if err != nil {
		return nil, err
	}
	s.setIndex(records)
	if s.refusal == nil {
		return s.index, nil
	}
	if !l.rewriteReads.Spent(now) {
		return nil, s.refusal
	}
	for _, r := range s.index {
		if r.IsHole() && len(awaited.Within(runs.Between(r.First-1, r.Last()))) > 0 {
			return nil, fmt.Errorf("events %d to %d need other times, and wait until they can be read or their loss is declared: %w", r.First, r.Last(), s.refusal)
		}
	}
	l.refusals.confirm(s.epoch, runs.Between(s.start.Seq, s.end.Seq))
	return s.index, nil
}

// Rewrite is new content for a closed segment. It has the same events and the same checksum, but the events may have
// other times. The steps are Stage and then Install or Discard. If the disk has no room to stage it, see KeepInMemory.
type Rewrite struct {
	log       *Log
	old, next *Segment
	data      []byte // of next
}

// NewRewrite takes a packer that has been given all the events of a closed segment.
func (l *Log) NewRewrite(s *Segment, p *Packer) (*Rewrite, error) {
	p.Flush()
	if p.missed {
		return nil, fmt.Errorf("%s: some events could not be read for a moment", l.Path(s))
	}
	return &Rewrite{log: l, old: s, next: p.segment, data: p.out}, nil
}

// Segment is the segment that is being rewritten.
func (r *Rewrite) Segment() *Segment { return r.old }

// Needed reports whether the segment is still in the log. The caller may have trimmed it to make room for Stage.
func (r *Rewrite) Needed() bool { return slices.Contains(r.log.segments, r.old) }

func (r *Rewrite) temp() string { return r.log.Path(r.old) + ".tmp" }

// Stage writes and syncs the content under a temporary name.
func (r *Rewrite) Stage() error { return disk.CreateSynced(r.log.fs, r.temp(), r.data) }

// Discard deletes the staged file.
func (r *Rewrite) Discard() error { return r.log.fs.Remove(r.temp()) }

// Install puts the staged file in the segment's place. The change is durable once the caller has synced the directory.
func (r *Rewrite) Install() error { return r.log.install(r.old, r.next, r.temp()) }

// KeepInMemory makes reads of the segment use the new content, though its file has the old. It reports false and
// does nothing if an earlier segment is already kept so, which bounds the memory.
func (r *Rewrite) KeepInMemory() bool {
	s := r.old
	if first := r.log.firstUnwritten(); first != nil && first.start.Seq < s.start.Seq {
		return false
	}
	bytes, loan := s.bytes, s.loan
	*s = *r.next
	s.bytes, s.loan, s.packed, s.unwritten = bytes, loan, true, r.data
	return true
}

// Unwritten returns the oldest rewrite that is kept only in memory, or nil.
func (l *Log) Unwritten() *Rewrite {
	s := l.firstUnwritten()
	if s == nil {
		return nil
	}
	next := *s
	next.bytes, next.loan, next.unwritten = int64(len(s.unwritten)), nil, nil
	return &Rewrite{log: l, old: s, next: &next, data: s.unwritten}
}

// UndoUnwritten drops the rewrites that are kept only in memory, and reports whether there were any.
func (l *Log) UndoUnwritten() (undone bool) {
	for _, s := range l.segments {
		if s.unwritten != nil {
			s.unwritten, s.index, s.outline, undone = nil, nil, nil, true
		}
	}
	return undone
}

// install renames temp to a closed segment's name, and gives the segment the rewritten index.
func (l *Log) install(s, rewritten *Segment, temp string) error {
	if rewritten.end != s.end {
		panic("wal: a rewrite changed the events of " + s.Name())
	}
	if err := l.fs.Rename(temp, l.Path(s)); err != nil {
		return err
	}
	l.bytes += rewritten.bytes - s.bytes
	*s = *rewritten
	s.packed = true
	return nil
}

func (l *Log) firstUnwritten() *Segment {
	if i := slices.IndexFunc(l.segments, func(s *Segment) bool { return s.unwritten != nil }); i >= 0 {
		return l.segments[i]
	}
	return nil
}
