package wal

import (
	"slices"
	"sort"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/badsector"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// Options say where a log is.
type Options struct {
	FS  disk.FS
	Dir string
	// Salt seeds the checksums of headers, so that no event's text can pose as a header.
	Salt uint32
	// Stop is called when the disk can no longer be trusted. It returns the error that the log's caller is given.
	Stop func(cause error) error
}

// Log is the saved events of a journal. The zero Log has no events, and New returns a Log that can be loaded.
type Log struct {
	// directory reads the segments' files.
	directory
	// stop is Options.Stop.
	stop func(cause error) error
	// segments is in order of epoch and seq. It is empty until the first epoch begins. The last is the active segment.
	segments []*Segment
	// current is the index of the present epoch's first segment. The segments from there on cover every seq of that
	// epoch, since a segment without a file stands for the events that have been trimmed.
	current int
	// bytes is the sum of the segments' sizes.
	bytes int64
	// file is the active segment's file. It is nil in a log that is only read.
	file *disk.Pinned
	// owed is the events of earlier epochs that the store still waits for. Oldest passes over their segments.
	owed ByEpoch
	// surveyed is how far the Survey that is under way has come.
	surveyed survey
	// step is how many more segments the present step may read, or nil if there is no limit.
	step *stint
	// rewriteReads is for how long the device has refused the pages of a segment that is to be rewritten.
	rewriteReads badsector.Patience
	// compacting is true while a Compaction is under way. There is at most one.
	compacting bool
}

// New returns a log that has no segments yet. It touches no file.
func New(opt Options) Log {
	return Log{directory: directory{fs: opt.FS, dir: opt.Dir, salt: opt.Salt, made: new(made)}, stop: opt.Stop}
}

// Segments lists the segments of all epochs, oldest first. The caller must not change the list.
func (l *Log) Segments() []*Segment { return l.segments }

// FirstOfEpoch is the present epoch's first segment. If it has no bytes, it stands for the events that have been trimmed.
func (l *Log) FirstOfEpoch() *Segment { return l.segments[l.current] }

// LastRecord is the last record of the active segment, or nil if its index has none.
func (l *Log) LastRecord() *Record {
	index := l.Active().index
	if len(index) == 0 {
		return nil
	}
	return &index[len(index)-1]
}

// View returns a log that can only be read, and whose present epoch is an earlier epoch of l that ended at saved.
func (l *Log) View(epoch event.Epoch, saved Position) Log {
	v := Log{directory: l.directory, segments: []*Segment{{epoch: epoch}}, step: l.step}
	for _, s := range l.segments[:l.current] {
		if s.epoch == epoch && s.start.Seq < saved.Seq {
			v.Active().end = s.start
			v.segments = append(v.segments, &Segment{epoch: s.epoch, start: s.start, end: s.end, bytes: s.bytes, loan: s.loan, outline: s.outlined()})
		}
	}
	if last := v.Active(); last.end.Seq < saved.Seq {
		last.end = saved
	}
	return v
}

// Saved is the position after the last synced event.
func (l *Log) Saved() Position {
	if len(l.segments) == 0 {
		return Position{}
	}
	return l.Active().end
}

// Bytes is the size of the segments.
func (l *Log) Bytes() int64 { return l.bytes }

// Active is the segment that takes commits. The log must have an epoch.
func (l *Log) Active() *Segment { return l.segments[len(l.segments)-1] }

// Epoch is the present epoch, or zero before the first.
func (l *Log) Epoch() event.Epoch {
	if len(l.segments) == 0 {
		return 0
	}
	return l.Active().epoch
}

// From lists the present epoch's segments that hold an event after seq.
func (l *Log) From(seq event.Seq) []*Segment {
	segments := l.segments[l.current:]
	return segments[sort.Search(len(segments), func(i int) bool { return segments[i].end.Seq > seq }):]
}

// Earliest is at most the time of any saved event after seq. It is Unset if there is a hole among them.
func (l *Log) Earliest(seq event.Seq) (event.Time, error) {
	earliest := event.MaxTime
	for _, s := range l.From(seq) {
		records, err := l.Records(s, seq)
		if err != nil {
			return event.Unset, err
		}
		if s.start.Seq >= seq && len(records) > 0 {
			earliest = min(earliest, s.earliest)
			continue
		}
		for i := range records {
			earliest = min(earliest, l.earliestIn(s, records[i:i+1], seq))
		}
	}
	return earliest, nil
}

// earliestIn is at most the time of any event after seq in one record. Compaction can put events that were sent in one
// record with events that wait. If the sent events held the bound down, a full store could never seal the windows
// whose room the waiting events need.
func (l *Log) earliestIn(s *Segment, one []Record, seq event.Seq) event.Time {
	earliest := one[0].Earliest
	if one[0].First <= seq {
		// If the record cannot be read, its own time stands, and shipping it finds the cause.
		_ = l.Walk(s, one, seq, func(_ *Record, c *event.Columns) error {
			if c != nil {
				earliest = slices.Min(c.Times)
			}
			return nil
		})
	}
	return earliest
}
