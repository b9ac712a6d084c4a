package journal

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/crc"
	"github.com/larchpoint/plimsoll/internal/format/reuse"
	"github.com/larchpoint/plimsoll/internal/format/runs"
)

const (
	formatVersion = 1
	headerBytes   = 72
	// A record of namedVersion has the run that saved it after its block, and counts that as part of it.
	namedVersion, runBytes = 2, 16
)

var (
	recordMagic = []byte("PLJ")
	le          = binary.LittleEndian

	fingerprints reuse.Pool[[]event.Fingerprint]
)

type flags uint32

const (
	flagBegin      flags = 1 << iota // first of a commit, so all that is before it had been synced
	flagEnd                          // last of a commit
	flagIDs                          // some event has an id
	flagHole                         // never stored: stands for events that cannot be read
	flagLocalIDs                     // the ids are not shipped, and the sums leave them out
	flagOwnTimes                     // some event with an id has the time that its caller gave
	flagOtherTimes                   // some has not
)

// origin is how a record's events came to be saved.
type origin struct {
	savedAt event.Time
	// If they were stamped with no good clock, the floor at the time. Another copy of the journal may
	// have corrected them to any time from then on, so this outlasts every rewrite.
	blindFrom event.Time
	flags     flags
	run       runStart // zero if an earlier release saved them, or they were carried from another epoch
}

// runStart is a run and the event after which it began. A record has both, as the run's earlier ones may be damaged.
type runStart struct {
	id    runs.ID
	after event.Seq
}

func (r runStart) appendTo(dst []byte) []byte {
	return le.AppendUint64(le.AppendUint64(dst, uint64(r.after)), uint64(r.id))
}

func parseRunStart(data []byte) runStart {
	return runStart{after: event.Seq(le.Uint64(data)), id: runs.ID(le.Uint64(data[8:]))}
}

func (o origin) localIDs() bool { return o.flags&flagLocalIDs != 0 }

// joins reports whether events of the two origins may share a record.
func (o origin) joins(other origin) bool {
	return o.blindFrom == other.blindFrom && o.localIDs() == other.localIDs() && o.run == other.run
}

// shipped returns a record's events as the store gets them, which is what its sums cover. The result
// shares c's memory.
func (o origin) shipped(c *event.Columns) *event.Columns {
	if !o.localIDs() {
		return c
	}
	bare := *c
	bare.IDs = event.IDs{}
	return &bare
}

// record is a header and its place in a segment.
type record struct {
	origin
	first    event.Seq
	before   event.Sum
	sum      event.Sum
	earliest event.Time // Unset in a hole, which therefore pins the bound
	offset   int64
	count    int
	length   int32 // of the block
}

func (r *record) last() event.Seq  { return r.first + event.Seq(r.count) - 1 }
func (r *record) end() Position    { return Position{r.last(), r.sum} }
func (r *record) endOffset() int64 { return r.offset + headerBytes + int64(r.length) }
func (r *record) blind() bool      { return r.blindFrom != event.Unset }
func (r *record) is(f flags) bool  { return r.flags&f != 0 }

// hole stands for the events after from, up to and including to.
func hole(from, to Position) record {
	return record{first: from.Seq + 1, count: int(to.Seq - from.Seq), before: from.Sum, sum: to.Sum, origin: origin{flags: flagHole}}
}

// appendRecord encodes the events that follow position after.
func appendRecord(dst []byte, salt uint32, after Position, c *event.Columns, o origin) ([]byte, record) {
	e := encodeRecord(dst, after.Seq+1, c, o)
	e.name(o.run)
	return e.data, e.frame(salt, after.Sum, o)
}

// encoded is a record whose header is not written yet. Its sum counts only its own events.
type encoded struct {
	record
	data []byte // has the record at its offset
}

func encodeRecord(dst []byte, first event.Seq, c *event.Columns, o origin) encoded {
	prints := fingerprints.Get()
	defer fingerprints.Put(prints)
	*prints = o.shipped(c).Fingerprints((*prints)[:0])
	r := record{
		first: first, count: c.Len(), sum: event.Sum(0).After(first, *prints),
		earliest: slices.Min(c.Times), offset: int64(len(dst)),
	}
	if len(c.IDs.Packed) > 0 {
		r.flags = flagIDs
	}
	dst = block.Append(append(dst, make([]byte, headerBytes)...), c)
	r.length = int32(int64(len(dst)) - r.offset - headerBytes)
	return encoded{r, dst}
}

// name adds the run that saved the events, unless that is zero.
func (e *encoded) name(run runStart) {
	if e.run = run; run.id != 0 {
		e.data, e.length = run.appendTo(e.data), e.length+runBytes
	}
}

// frame writes the header. It may be called again.
func (e *encoded) frame(salt uint32, before event.Sum, o origin) record {
	r, dst := e.record, e.data
	o.flags, o.run = o.flags|r.flags, r.run
	version := byte(formatVersion)
	if r.run.id != 0 {
		version = namedVersion
	}
	r.before, r.sum, r.origin = before, before+r.sum, o
	body := dst[r.offset+headerBytes:]
	h := append(append(dst[r.offset:r.offset], recordMagic...), version)
	h = le.AppendUint32(le.AppendUint32(le.AppendUint32(h, uint32(r.flags)), uint32(r.count)), uint32(r.length))
	for _, field := range [...]uint64{uint64(r.first), uint64(r.before), uint64(r.sum), uint64(r.earliest), uint64(r.blindFrom), uint64(r.savedAt)} {
		h = le.AppendUint64(h, field)
	}
	h = le.AppendUint32(h, crc.Of(body))
	le.PutUint32(dst[r.offset+headerBytes-4:], crc.Update(salt, h))
	return r
}

// isHeader reports whether data starts with an intact header of any version.
func isHeader(data []byte, salt uint32) bool {
	return len(data) >= headerBytes && bytes.HasPrefix(data, recordMagic) && le.Uint32(data[68:]) == crc.Update(salt, data[:68])
}

func isKnownVersion(version byte) bool { return version == formatVersion || version == namedVersion }

// parseRecord reads the record at the start of data, if it is whole and intact. The body is its block.
func parseRecord(data []byte, salt uint32) (r record, body []byte, ok bool) {
	if !isHeader(data, salt) || !isKnownVersion(data[3]) {
		return r, nil, false
	}
	r = record{
		count: int(le.Uint32(data[8:])), length: int32(le.Uint32(data[12:])),
		first: event.Seq(le.Uint64(data[16:])), before: event.Sum(le.Uint64(data[24:])), sum: event.Sum(le.Uint64(data[32:])),
		earliest: event.Time(le.Uint64(data[40:])),
		origin:   origin{blindFrom: event.Time(le.Uint64(data[48:])), savedAt: event.Time(le.Uint64(data[56:])), flags: flags(le.Uint32(data[4:]))},
	}
	if r.length < 0 || int(r.length) > len(data)-headerBytes || r.count < 1 || r.count > event.MaxColumnEvents || r.first < 1 || r.is(flagHole) {
		return r, nil, false
	}
	body = data[headerBytes : headerBytes+int(r.length)]
	ok = le.Uint32(data[64:]) == crc.Of(body)
	if end := len(body) - runBytes; data[3] == namedVersion && end >= 0 {
		r.run, body = parseRunStart(body[end:]), body[:end]
	}
	return r, body, ok
}

// scan lists a segment's records, with a hole wherever intact ones leave events out.
func scan(data []byte, salt uint32, start Position) ([]record, error) {
	var records []record
	for offset := 0; offset < len(data); {
		r, _, ok := parseRecord(data[offset:], salt)
		if !ok && isHeader(data[offset:], salt) && !isKnownVersion(data[offset+3]) {
			return nil, otherVersion(data[offset+3])
		}
		if !ok || r.first <= start.Seq {
			skip := bytes.Index(data[offset+1:], recordMagic)
			if skip < 0 {
				break
			}
			offset += 1 + skip
			continue
		}
		if r.first > start.Seq+1 {
			records = append(records, hole(start, Position{r.first - 1, r.before}))
		}
		r.offset = int64(offset)
		records = append(records, r)
		start, offset = r.end(), int(r.endOffset())
	}
	return records, nil
}

// cutTorn drops an unfinished commit from the end of the last segment's records. Events up to
// synced are known to have been saved, so a hole among them is damage and not a tear.
func cutTorn(records []record, synced event.Seq) []record {
	for i := range records {
		if records[i].is(flagBegin) {
			synced = max(synced, records[i].first-1)
		}
	}
	keep := 0
	for i := range records {
		r := &records[i]
		if r.last() > synced && r.is(flagHole) {
			break
		}
		if r.last() <= synced || r.is(flagEnd) {
			keep = i + 1
		}
	}
	return records[:keep]
}
