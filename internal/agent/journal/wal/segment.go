package wal

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"
	"sort"

	"github.com/zeebo/xxh3"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/badsector"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

const (
	segmentName = "%010d-%020d-%016x.seg"
	// SegmentEvents is the number of events at which a segment should be closed. Compaction then makes one block of it.
	SegmentEvents = 48 << 10
	// SegmentBytes is the size at which a segment should be closed.
	SegmentBytes = 8 << 20
)

// Segment is one file of records. Only the log changes it.
type Segment struct {
	// The segment holds the events of epoch that come after start, up to and including end.
	epoch      event.Epoch
	start, end Position
	// bytes is the size of the file. It is zero if there is no file, and borrowedBytes if there is a loan.
	bytes int64
	// index is the records from some seq to the end, with no seq left out. It is read on demand and dropped as
	// events land, so its memory follows the backlog's record count, which compaction keeps small.
	index []Record
	// earliest is at most the time of any event in index.
	earliest event.Time
	// packed is true once compaction has been tried, or would gain nothing.
	packed bool
	// refusal is the error with which the device refused a page in the last scan, or nil.
	refusal error
	// outline keeps the answers to earlier questions. It is nil until the first question.
	outline *outline
	// unwritten is nil unless the disk had no room for a rewrite. It is then read in place of the file's content.
	unwritten []byte
	// loan is nil unless the file is empty and the events are in an older epoch's segments.
	loan Loan
	// digest is the hash of the borrowed content that index describes.
	digest uint64
}

// ParseSegmentName returns the segment that a file's name stands for, and reports whether it is a segment's name.
func ParseSegmentName(name string) (*Segment, bool) {
	s := new(Segment)
	_, err := fmt.Sscanf(name, segmentName, &s.epoch, &s.start.Seq, &s.start.Sum)
	s.end = s.start
	return s, err == nil && name == s.Name()
}

// Name is the name of the segment's file.
func (s *Segment) Name() string { return fmt.Sprintf(segmentName, s.epoch, s.start.Seq, s.start.Sum) }

// Events is how many seqs the segment covers.
func (s *Segment) Events() int { return int(s.end.Seq - s.start.Seq) }

// Epoch is the epoch of the segment's events.
func (s *Segment) Epoch() event.Epoch { return s.epoch }

// Start is the position before the segment's first event.
func (s *Segment) Start() Position { return s.start }

// End is the position after the segment's last event.
func (s *Segment) End() Position { return s.end }

// Bytes is the size of the segment. It is zero if the segment is new, or if its file has gone.
func (s *Segment) Bytes() int64 { return s.bytes }

// Refusal is the error with which the device refused a page when the segment was last scanned, or nil.
func (s *Segment) Refusal() error { return s.refusal }

// DropIndex frees the memory of the segment's index. A later read scans the file again.
func (s *Segment) DropIndex() { s.index = nil }

// DropIndexThrough is DropIndex for the records that have no event after seq.
func (s *Segment) DropIndexThrough(seq event.Seq) { s.index = s.Indexed(seq) }

// setIndex takes scanned records, and accounts for every event of the segment.
func (s *Segment) setIndex(records []Record) {
	records = slices.DeleteFunc(records, func(r Record) bool { return r.Last() > s.end.Seq })
	reached := s.start
	if len(records) > 0 {
		reached = records[len(records)-1].End()
	}
	if reached.Seq < s.end.Seq {
		records = append(records, hole(reached, s.end))
	}
	s.index, s.earliest = records, event.MaxTime
	for i := range records {
		s.earliest = min(s.earliest, records[i].Earliest)
	}
}

// add indexes a record that has been written at the end.
func (s *Segment) add(r Record) {
	if len(s.index) == 0 {
		s.earliest = r.Earliest
	}
	s.index = append(s.index, r)
	s.end, s.bytes = r.End(), r.endOffset()
	s.earliest = min(s.earliest, r.Earliest)
}

// lastCommit is the offset at which the last indexed commit begins.
func (s *Segment) lastCommit() int64 {
	for _, r := range slices.Backward(s.index) {
		if r.Is(flagBegin) {
			return r.offset
		}
	}
	return 0
}

// Indexed returns the records in memory that hold an event after seq. Unlike Log.Records, it never reads the file.
func (s *Segment) Indexed(seq event.Seq) []Record {
	return s.index[sort.Search(len(s.index), func(i int) bool { return s.index[i].Last() > seq }):]
}

// directory reads the files of segments. A copy whose refusals are nil may read a segment that has no loan while the log is in use.
type directory struct {
	fs       disk.FS
	dir      string
	salt     uint32
	made     *made     // a log shares this with its views
	refusals *refusals // nil until WaitForRefusedReads
}

// Path is where a segment's file is.
func (d directory) Path(s *Segment) string { return filepath.Join(d.dir, s.Name()) }

// scan reads a segment's file. A missing file has no records. whole is the end of the last commit that was written
// whole, even if that commit has been damaged since.
func (d directory) scan(s *Segment) (records []Record, whole Position, err error) {
	var read badsector.Reader
	data, inMemory, err := d.inMemory(s)
	if !inMemory {
		data, read, err = badsector.ReadFile(d.fs, d.Path(s))
	} else if err == nil {
		s.digest = xxh3.Hash(data)
	}
	if s.refusal = read.Cause; err != nil && !badsector.IsLoss(err) {
		return nil, whole, err
	}
	if records, err = scan(data, d.salt, s.start); err != nil {
		return nil, whole, fmt.Errorf("%s: %w", d.Path(s), err)
	}
	whole, offset := s.start, int64(0)
	var kind Origin
	for _, r := range cutTorn(records, s.start.Seq) {
		if !r.IsHole() {
			whole, offset, kind = r.End(), r.endOffset(), r.Origin
		}
	}
	return records, damagedTail(data, d.salt, offset, read.LostTo, whole, kind), nil
}

// Records returns the records of a segment that hold an event after seq, holes included. It scans the file if the
// index lacks them.
func (d directory) Records(s *Segment, seq event.Seq) ([]Record, error) {
	seq = max(seq, s.start.Seq)
	if seq < s.end.Seq && (len(s.index) == 0 || s.index[0].First > seq+1) {
		records, _, err := d.scan(s)
		if err != nil {
			return nil, err
		}
		s.setIndex(records)
	}
	return s.Indexed(seq), nil
}

// PeekRecords returns all the records of a segment. Unlike Records, it does not keep an index that it had to read.
func (d directory) PeekRecords(s *Segment) ([]Record, error) {
	if len(s.index) > 0 && s.index[0].First <= s.start.Seq+1 {
		return s.index, nil
	}
	unindexed := *s
	return d.Records(&unindexed, 0)
}

// read returns the bytes of consecutive intact records, in buf if it has room. Bytes that are
// gone or refused read as zeros, which no checksum accepts.
func (d directory) read(s *Segment, records []Record, buf []byte) (data []byte, refusal, err error) {
	size := int(records[len(records)-1].endOffset() - records[0].offset)
	buf = slices.Grow(buf[:0], size)[:size]
	if data, inMemory, err := d.inMemory(s); inMemory {
		if err == nil {
			err = s.checkMade(data)
		}
		if err != nil {
			return nil, nil, err
		}
		return append(buf[:0], data[records[0].offset:][:size]...), nil, nil
	}
	n, file := 0, badsector.Reader{}
	if file.File, err = d.fs.Open(d.Path(s)); err == nil {
		n, err = file.ReadAt(buf, records[0].offset)
		_ = file.Close() // nothing was written
	}
	if err != nil && !badsector.IsLoss(err) {
		return nil, nil, err
	}
	clear(buf[n:])
	return buf, file.Cause, nil
}

// blocks calls visit with each record's checked block, until visit returns false. It stops with a *Damage at the first
// record that cannot be read, or with another error if the device may yet give that record.
func (d directory) blocks(s *Segment, records []Record, buf *[]byte, visit func(*Record, []byte) (bool, error)) (err error) {
	whole := slices.IndexFunc(records, func(r Record) bool { return r.IsHole() })
	if whole < 0 {
		whole = len(records)
	}
	var refusal error
	if whole > 0 {
		if *buf, refusal, err = d.read(s, records[:whole], *buf); err != nil {
			return err
		}
	}
	for i := range records {
		r := &records[i]
		var found Record
		var body []byte
		ok := i < whole
		if ok {
			found, body, ok = parseRecord((*buf)[r.offset-records[0].offset:], d.salt)
		} else {
			refusal = s.refusal
		}
		if !ok || found.End() != r.End() {
			return cmp.Or[error](d.refusals.judge(s, r, refusal), &Damage{File: s.Name(), From: r.First, To: r.Last()})
		}
		d.refusals.clear(s, r)
		if more, err := visit(r, body); !more || err != nil {
			return err
		}
	}
	return nil
}

// decode reads the events of a block that come after seq.
func decode(r *Record, body []byte, seq event.Seq, c *event.Columns) error {
	if err := block.Decode(body, c); err != nil {
		return fmt.Errorf("events %d to %d: %w", r.First, r.Last(), err)
	}
	if c.Len() != r.Count {
		return fmt.Errorf("events %d to %d: the block holds %d", r.First, r.Last(), c.Len())
	}
	if seq >= r.First {
		c.Drop(int(seq - r.First + 1))
	}
	return nil
}

// Walk calls visit for each of some records of a segment, with the record's events that come after seq. The columns
// are nil for a record that cannot be read, and are valid only during the call.
func (d directory) Walk(s *Segment, records []Record, seq event.Seq, visit func(*Record, *event.Columns) error) error {
	w := GetBuffer()
	defer w.Release()
	return d.eachBlock(s, records, func(r *Record, body []byte) error {
		if body == nil {
			return visit(r, nil)
		}
		if err := decode(r, body, seq, &w.Decoded); err != nil {
			return err
		}
		return visit(r, &w.Decoded)
	})
}

// eachBlock calls visit with each record's checked block, or with nil if it cannot be read.
func (d directory) eachBlock(s *Segment, records []Record, visit func(*Record, []byte) error) error {
	w := GetBuffer()
	defer w.Release()
	for len(records) > 0 {
		err := d.blocks(s, records, &w.data, func(r *Record, body []byte) (bool, error) {
			records = records[1:]
			return true, visit(r, body)
		})
		if IsDamage(err) {
			err, records = visit(&records[0], nil), records[1:]
		}
		if err != nil {
			return err
		}
	}
	return nil
}
