package wal

import (
	"errors"
	"slices"

	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// Commit is one or more records on their way to the active segment, under one sync.
//
// The steps are BeginCommit, Frame, Write and, if Write succeeded, EndCommit. Frame and Write may run beside the log's
// methods that only read. No other commit may begin and no segment may be closed until the last step has returned.
type Commit struct {
	file    disk.File
	salt    uint32
	after   Position // of the last saved event
	offset  int64    // at which the first record goes
	parts   []Encoded
	records []Record // the header of each of parts
	broken  bool
}

// BeginCommit returns an empty commit that follows the saved events.
func (l *Log) BeginCommit() *Commit {
	return &Commit{file: l.file, salt: l.salt, after: l.Saved(), offset: l.Active().bytes}
}

// Frame gives the commit its records, writes their headers in memory, and returns how many bytes they take.
// Each record gets the shared origin, except that a blind record keeps its own SavedAt and BlindFrom.
func (c *Commit) Frame(parts []Encoded, shared Origin, savedBy RunStart) (size int64) {
	if parts[0].First != c.after.Seq+1 {
		panic("wal: a commit does not follow the saved events")
	}
	before, offset := c.after.Sum, c.offset
	for i := range parts {
		o := shared
		if parts[i].Blind() {
			o.SavedAt, o.BlindFrom = parts[i].SavedAt, parts[i].BlindFrom
		}
		if i == 0 {
			o.Flags |= flagBegin
		}
		if i == len(parts)-1 {
			o.Flags |= flagEnd
		}
		parts[i].name(savedBy)
		o.Flags |= blanks(parts[i].Block(), offset+HeaderBytes) << blanksShift
		r := parts[i].frame(c.salt, before, o)
		r.offset = offset
		c.records, before, offset = append(c.records, r), r.Sum, r.endOffset()
	}
	c.parts = parts
	return offset - c.offset
}

// Write makes the records durable. If it fails, the segment is as it was before, unless Broken reports true.
func (c *Commit) Write() error {
	err := c.writeRecords()
	var fatal error
	if err != nil {
		fatal = c.file.Truncate(c.offset)
	}
	if fatal == nil {
		fatal = c.file.Sync()
	}
	c.broken = fatal != nil
	return errors.Join(err, fatal)
}

// writeRecords writes each sector once, so that a crash leaves the commit's part of a sector whole or blank. See damagedTail.
func (c *Commit) writeRecords() error {
	var carried []byte // the end of the records so far, past the last whole sector
	offset := c.offset
	for i := range c.parts {
		data := c.parts[i].data
		if len(carried) > 0 {
			data = append(slices.Clip(carried), data...)
		}
		n := len(data)
		if i+1 < len(c.parts) {
			n = max(n-int((offset+int64(n))%disk.SectorBytes), 0)
		}
		if n > 0 {
			if _, err := c.file.WriteAt(data[:n], offset); err != nil {
				return err
			}
		}
		carried, offset = data[n:], offset+int64(n)
	}
	return nil
}

// Broken reports whether Write failed in a way that leaves the file's content unknown. The log must then take no more commits.
func (c *Commit) Broken() bool { return c.broken }

// End returns the position after the commit's last event, and the size of the segment with the commit in it.
func (c *Commit) End() (at Position, segmentSize int64) {
	last := &c.records[len(c.records)-1]
	return last.End(), last.endOffset()
}

// AnyMixed reports whether any record of the commit is Mixed.
func (c *Commit) AnyMixed() bool {
	return slices.ContainsFunc(c.records, func(r Record) bool { return r.Mixed() })
}

// EndCommit makes the events of a commit that has been written readable, and returns how many they are.
func (l *Log) EndCommit(c *Commit) (events uint64) {
	for _, r := range c.records {
		l.Active().add(r)
		l.bytes += HeaderBytes + int64(r.length)
		events += uint64(r.Count)
	}
	return events
}

// Rotate closes the active segment, which must have events, and begins the next. unlanded says that some events of
// the closed segment have yet to land, so its file must exist and a new epoch may come to borrow from it.
func (l *Log) Rotate(unlanded bool) error {
	if unlanded {
		if _, err := l.RestoreActive(); err != nil {
			return err
		}
		l.keepNameRoom()
	}
	s := &Segment{epoch: l.Epoch(), start: l.Saved(), end: l.Saved()}
	f, err := l.create(s)
	if err != nil {
		return err
	}
	l.segments = append(l.segments, s)
	l.setFile(f)
	return nil
}

// RestoreActive saves the active segment's file again if somebody has deleted or replaced it, and reports whether
// they had. It must be called before each commit.
func (l *Log) RestoreActive() (lost bool, err error) {
	if l.file == nil {
		return false, nil
	}
	return l.file.Restore()
}

// create makes a segment's empty file, and syncs its name.
func (l *Log) create(s *Segment) (*disk.Pinned, error) {
	f, err := l.fs.Create(l.Path(s))
	if err != nil {
		return nil, err
	}
	if err := l.fs.SyncDir(l.dir); err != nil {
		// The name may or may not survive a crash. If it did, it would end the segment before it.
		return nil, errors.Join(l.stop(err), f.Close())
	}
	return disk.Pin(l.fs, l.Path(s), f), nil
}

func (l *Log) setFile(f *disk.Pinned) {
	_ = l.file.Close() // all that the old file holds has been synced
	l.file = f
}

// Close closes the active segment's file. The log can still be read.
func (l *Log) Close() error {
	file := l.file
	l.file = nil
	return file.Close()
}
