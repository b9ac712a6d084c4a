package journal

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"sort"

	"github.com/zeebo/xxh3"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

const (
	segmentName = "%010d-%020d-%016x.seg"
	// A segment is closed at either limit. Compaction then makes one block of it.
	segmentEvents = 48 << 10
	segmentBytes  = 8 << 20
)

// segment is one file, which holds the events after start, up to and including end.
type segment struct {
	epoch      event.Epoch
	start, end Position
	bytes      int64
	// index is the records from some seq to the end. It is read on demand and dropped as events
	// land, so its memory follows the backlog's record count, which compaction keeps small.
	index    []record
	earliest event.Time // at most that of any event in index
	packed   bool       // compaction has been tried
	refusal  error      // of a page, when it was last scanned
	outline  *outline
	// unwritten stands in for the file's content after a rewrite that the disk had no room for.
	unwritten []byte
	loan      *loan  // set if its file is empty, and its events are in an older epoch's
	digest    uint64 // of the borrowed content that index describes
}

func parseSegmentName(name string) (*segment, bool) {
	s := new(segment)
	_, err := fmt.Sscanf(name, segmentName, &s.epoch, &s.start.Seq, &s.start.Sum)
	s.end = s.start
	return s, err == nil && name == s.name()
}

func (s *segment) name() string { return fmt.Sprintf(segmentName, s.epoch, s.start.Seq, s.start.Sum) }
func (s *segment) events() int  { return int(s.end.Seq - s.start.Seq) }

// setIndex takes scanned records, and accounts for every event of the segment.
func (s *segment) setIndex(records []record) {
	records = slices.DeleteFunc(records, func(r record) bool { return r.last() > s.end.Seq })
	reached := s.start
	if len(records) > 0 {
		reached = records[len(records)-1].end()
	}
	if reached.Seq < s.end.Seq {
		records = append(records, hole(reached, s.end))
	}
	s.index, s.earliest = records, event.MaxTime
	for i := range records {
		s.earliest = min(s.earliest, records[i].earliest)
	}
}

// add indexes a record that has been written at the end.
func (s *segment) add(r record) {
	if len(s.index) == 0 {
		s.earliest = r.earliest
	}
	s.index = append(s.index, r)
	s.end, s.bytes = r.end(), r.endOffset()
	s.earliest = min(s.earliest, r.earliest)
}

// lastCommit is the offset at which the last indexed commit begins.
func (s *segment) lastCommit() int64 {
	for _, r := range slices.Backward(s.index) {
		if r.is(flagBegin) {
			return r.offset
		}
	}
	return 0
}

// after is the indexed records that hold an event after seq.
func (s *segment) after(seq event.Seq) []record {
	return s.index[sort.Search(len(s.index), func(i int) bool { return s.index[i].last() > seq }):]
}

// segmentDir reads a directory's segment files. Jobs may use one that has no refusals without the lock.
type segmentDir struct {
	fs       disk.FS
	dir      string
	salt     uint32
	refusals *refusals // nil while the journal is opened or inspected
}

func (d segmentDir) path(s *segment) string { return filepath.Join(d.dir, s.name()) }

// isLoss reports whether a read failed because the data is gone, and not for a passing reason.
func isLoss(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
}

// scan reads a segment's file. A missing one has no records.
// whole is the end of the last commit that was written whole, even if it has been damaged since.
func (d segmentDir) scan(s *segment) (records []record, whole Position, err error) {
	var read salvager
	data, inMemory, err := s.inMemory()
	if !inMemory {
		data, read, err = salvageWhole(d.fs, d.path(s))
	} else if err == nil {
		s.digest = xxh3.Hash(data)
	}
	if s.refusal = read.cause; err != nil && !isLoss(err) {
		return nil, whole, err
	}
	if records, err = scan(data, d.salt, s.start); err != nil {
		return nil, whole, fmt.Errorf("%s: %w", d.path(s), err)
	}
	whole, offset := s.start, int64(0)
	var kind origin
	for _, r := range cutTorn(records, s.start.Seq) {
		if !r.is(flagHole) {
			whole, offset, kind = r.end(), r.endOffset(), r.origin
		}
	}
	return records, damagedTail(data, d.salt, offset, read.lostTo, whole, kind), nil
}

// records returns those of a segment that hold an event after seq, indexing it if need be.
func (d segmentDir) records(s *segment, seq event.Seq) ([]record, error) {
	seq = max(seq, s.start.Seq)
	if seq < s.end.Seq && (len(s.index) == 0 || s.index[0].first > seq+1) {
		records, _, err := d.scan(s)
		if err != nil {
			return nil, err
		}
		s.setIndex(records)
	}
	return s.after(seq), nil
}

// read returns the bytes of consecutive intact records, in buf if it has room. Bytes that are
// gone or refused read as zeros, which no checksum accepts.
func (d segmentDir) read(s *segment, records []record, buf []byte) (data []byte, refusal, err error) {
	size := int(records[len(records)-1].endOffset() - records[0].offset)
	buf = slices.Grow(buf[:0], size)[:size]
	if data, inMemory, err := s.inMemory(); inMemory {
		if err == nil {
			err = s.checkMade(data)
		}
		if err != nil {
			return nil, nil, err
		}
		return append(buf[:0], data[records[0].offset:][:size]...), nil, nil
	}
	n, file := 0, salvager{}
	if file.File, err = d.fs.Open(d.path(s)); err == nil {
		n, err = file.ReadAt(buf, records[0].offset)
		_ = file.Close() // nothing was written
	}
	if err != nil && !isLoss(err) {
		return nil, nil, err
	}
	clear(buf[n:])
	return buf, file.cause, nil
}

// blocks calls visit with each record's checked block, until it returns false. It stops with a
// *Damage at the first record that cannot be read, unless the device may yet give that.
func (d segmentDir) blocks(s *segment, records []record, buf *[]byte, visit func(*record, []byte) (bool, error)) (err error) {
	whole := slices.IndexFunc(records, func(r record) bool { return r.is(flagHole) })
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
		var found record
		var body []byte
		ok := i < whole
		if ok {
			found, body, ok = parseRecord((*buf)[r.offset-records[0].offset:], d.salt)
		} else {
			refusal = s.refusal
		}
		if !ok || found.end() != r.end() {
			return cmp.Or[error](d.refusals.judge(s, r, refusal), &Damage{File: s.name(), From: r.first, To: r.last()})
		}
		d.refusals.clear(s, r)
		if more, err := visit(r, body); !more || err != nil {
			return err
		}
	}
	return nil
}

// decode reads the events of a block that come after seq.
func decode(r *record, body []byte, seq event.Seq, c *event.Columns) error {
	if err := block.Decode(body, c); err != nil {
		return fmt.Errorf("events %d to %d: %w", r.first, r.last(), err)
	}
	if c.Len() != r.count {
		return fmt.Errorf("events %d to %d: the block holds %d", r.first, r.last(), c.Len())
	}
	if seq >= r.first {
		c.Drop(int(seq - r.first + 1))
	}
	return nil
}

// walk calls visit with the events of each of a segment's records that come after seq, or with
// nil for a record that cannot be read.
func (d segmentDir) walk(s *segment, records []record, seq event.Seq, visit func(*record, *event.Columns) error) error {
	w := getScratch()
	defer w.release()
	return d.eachBlock(s, records, func(r *record, body []byte) error {
		if body == nil {
			return visit(r, nil)
		}
		if err := decode(r, body, seq, &w.decoded); err != nil {
			return err
		}
		return visit(r, &w.decoded)
	})
}

// eachBlock calls visit with each record's checked block, or with nil if it cannot be read.
func (d segmentDir) eachBlock(s *segment, records []record, visit func(*record, []byte) error) error {
	w := getScratch()
	defer w.release()
	for len(records) > 0 {
		err := d.blocks(s, records, &w.data, func(r *record, body []byte) (bool, error) {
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
