package wal

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/frames"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/crc"
	"github.com/larchpoint/plimsoll/internal/format/reuse"
	"github.com/larchpoint/plimsoll/internal/format/runs"
)

const (
	formatVersion = 1
	// HeaderBytes is the size of a record's header.
	HeaderBytes = 72
	// A record of namedVersion has a RunStart after its block, which counts as part of the block.
	namedVersion = 2
	// RunStartBytes is the size of an encoded RunStart.
	RunStartBytes = 16
)

var (
	recordMagic = []byte("PLJ")
	le          = binary.LittleEndian

	fingerprints reuse.Pool[[]event.Fingerprint]
)

// Flags say what holds of a record's events, and where the record lies in its commit.
type Flags uint32

// These are stored, so their values never change.
const (
	flagBegin       Flags = 1 << iota // the first record of a commit, so all earlier records had been synced
	flagEnd                           // the last record of a commit
	FlagIDs                           // some event has an id
	flagHole                          // never stored: stands for events that cannot be read
	FlagLocalIDs                      // the ids are not shipped, and the sums leave them out
	FlagOwnTimes                      // some event with an id has the time that its caller gave
	FlagOtherTimes                    // some event with an id has another time
	flagWasNamed                      // the events were carried from a record that named its run; release 0.3 ignores this flag
	FlagPromptTimes                   // some event's time names no clock, and was near the reading of a wall clock that was not checked yet
	FlagRemoteTimes                   // some event's time names no clock, and was far from the wall clock's reading
	FlagOwnSavedAt                    // with FlagRemoteTimes: SavedAt is the journal's reading at an append, and not a caller's
	FlagEarlierBoot                   // the events are of a boot before the one that saved them, and their times alone do not show that
)

// Origin is how a record's events came to be saved. The log stores it, and keeps it through every rewrite.
type Origin struct {
	// SavedAt is when the events were saved, by the journal's clock. Merged records take the latest.
	SavedAt event.Time
	// BlindFrom is Unset if a checked clock stamped the events. Otherwise it names the clock that did, and is the floor
	// at the time: another copy of the journal may have corrected the events to any time from then on.
	BlindFrom event.Time
	Flags     Flags
	// Run saved the events. It is zero if release 0.2 or earlier saved them, or if they were carried from another epoch.
	Run RunStart
}

// RunStart names a run, which is one opening of a journal, and the seq after which the run began. Every record has
// both, since the run's earlier records may be damaged.
type RunStart struct {
	ID    runs.ID
	After event.Seq
}

// AppendTo appends the stored form of r to dst.
func (r RunStart) AppendTo(dst []byte) []byte {
	return le.AppendUint64(le.AppendUint64(dst, uint64(r.After)), uint64(r.ID))
}

// ParseRunStart reads what AppendTo wrote. data must have at least RunStartBytes.
func ParseRunStart(data []byte) RunStart {
	return RunStart{After: event.Seq(le.Uint64(data)), ID: runs.ID(le.Uint64(data[8:]))}
}

// LocalIDs reports whether the record's ids stay on the host.
func (o Origin) LocalIDs() bool { return o.Flags&FlagLocalIDs != 0 }

// Named reports whether the record names its run, or was carried from a record that did. A restore cannot have given
// such events the names of another run.
func (o Origin) Named() bool { return o.Run.ID != 0 || o.Flags&flagWasNamed != 0 }

// Carried returns the origin that the events have in a new epoch. The state of that epoch names them, and is written
// after them, so their records name no run.
func (o Origin) Carried() Origin {
	if o.Named() {
		o.Flags |= flagWasNamed
	}
	o.Run = RunStart{}
	return o
}

// joins reports whether events of the two origins may share a record.
func (o Origin) joins(other Origin) bool {
	sameKind := (o.Flags^other.Flags)&(FlagLocalIDs|FlagRemoteTimes|FlagOwnSavedAt|FlagEarlierBoot) == 0
	return sameKind && o.BlindFrom == other.BlindFrom && o.Run == other.Run && o.Named() == other.Named()
}

// Shipped returns a record's events as the store gets them, which is what the record's checksums cover. The result
// shares c's memory.
func (o Origin) Shipped(c *event.Columns) *event.Columns {
	if !o.LocalIDs() {
		return c
	}
	bare := *c
	bare.IDs = event.IDs{}
	return &bare
}

// Record is a record's header, and its place in a segment.
type Record struct {
	Origin
	First    event.Seq  // the seq of the first event
	Before   event.Sum  // the epoch's running checksum before the first event
	Sum      event.Sum  // the same checksum after the last event
	Earliest event.Time // the least time of any event; Unset in a hole, which therefore pins the bound
	offset   int64      // of the header in the segment
	Count    int        // of events
	length   int32      // of the block
}

// Last is the seq of the record's last event.
func (r *Record) Last() event.Seq { return r.First + event.Seq(r.Count) - 1 }

// End is the position after the record's last event.
func (r *Record) End() Position { return Position{r.Last(), r.Sum} }

func (r *Record) endOffset() int64 { return r.offset + HeaderBytes + int64(r.length) }

// Blind reports whether the record's events were stamped by an unchecked clock.
func (r *Record) Blind() bool { return r.BlindFrom != event.Unset }

// Is reports whether the record has any of the flags.
func (r *Record) Is(f Flags) bool { return r.Flags&f != 0 }

// IsHole reports whether the record only stands for events that are damaged or gone.
func (r *Record) IsHole() bool { return r.Is(flagHole) }

// hole stands for the events after from, up to and including to.
func hole(from, to Position) Record {
	return Record{First: from.Seq + 1, Count: int(to.Seq - from.Seq), Before: from.Sum, Sum: to.Sum, Origin: Origin{Flags: flagHole}}
}

// appendRecord encodes the events that follow position after.
func appendRecord(dst []byte, salt uint32, after Position, c *event.Columns, o Origin) ([]byte, Record) {
	e := encodeRecord(dst, after.Seq+1, c, o)
	e.name(o.Run)
	return e.data, e.frame(salt, after.Sum, o)
}

// Encoded is a record whose header is not written yet. Its Sum counts only its own events.
type Encoded struct {
	Record
	data []byte // has the record at its offset
}

func encodeRecord(dst []byte, first event.Seq, c *event.Columns, o Origin) Encoded {
	prints := fingerprints.Get()
	defer fingerprints.Put(prints)
	*prints = o.Shipped(c).Fingerprints((*prints)[:0])
	r := Record{
		First: first, Count: c.Len(), Sum: event.Sum(0).After(first, *prints),
		Earliest: slices.Min(c.Times), offset: int64(len(dst)),
	}
	if len(c.IDs.Packed) > 0 {
		r.Flags = FlagIDs
	}
	dst = block.Append(append(dst, make([]byte, HeaderBytes)...), c)
	r.length = int32(int64(len(dst)) - r.offset - HeaderBytes)
	return Encoded{r, dst}
}

// name adds the run that saved the events, unless that is zero.
func (e *Encoded) name(run RunStart) {
	if e.Run = run; run.ID != 0 {
		e.data, e.length = run.AppendTo(e.data), e.length+RunStartBytes
	}
}

// frame writes the header. It may be called again.
func (e *Encoded) frame(salt uint32, before event.Sum, o Origin) Record {
	r, dst := e.Record, e.data
	o.Flags, o.Run = o.Flags|r.Flags, r.Run
	version := byte(formatVersion)
	if r.Run.ID != 0 {
		version = namedVersion
	}
	r.Before, r.Sum, r.Origin = before, before+r.Sum, o
	body := dst[r.offset+HeaderBytes:]
	h := append(append(dst[r.offset:r.offset], recordMagic...), version)
	h = le.AppendUint32(le.AppendUint32(le.AppendUint32(h, uint32(r.Flags)), uint32(r.Count)), uint32(r.length))
	for _, field := range [...]uint64{uint64(r.First), uint64(r.Before), uint64(r.Sum), uint64(r.Earliest), uint64(r.BlindFrom), uint64(r.SavedAt)} {
		h = le.AppendUint64(h, field)
	}
	h = le.AppendUint32(h, crc.Of(body))
	le.PutUint32(dst[r.offset+HeaderBytes-4:], crc.Update(salt, h))
	return r
}

// isHeader reports whether data starts with an intact header of any version.
func isHeader(data []byte, salt uint32) bool {
	return len(data) >= HeaderBytes && bytes.HasPrefix(data, recordMagic) && le.Uint32(data[68:]) == crc.Update(salt, data[:68])
}

func isKnownVersion(version byte) bool { return version == formatVersion || version == namedVersion }

// parseRecord reads the record at the start of data, if it is whole and intact. The body is its block.
func parseRecord(data []byte, salt uint32) (r Record, body []byte, ok bool) {
	if !isHeader(data, salt) || !isKnownVersion(data[3]) {
		return r, nil, false
	}
	r = Record{
		Count: int(le.Uint32(data[8:])), length: int32(le.Uint32(data[12:])),
		First: event.Seq(le.Uint64(data[16:])), Before: event.Sum(le.Uint64(data[24:])), Sum: event.Sum(le.Uint64(data[32:])),
		Earliest: event.Time(le.Uint64(data[40:])),
		Origin:   Origin{BlindFrom: event.Time(le.Uint64(data[48:])), SavedAt: event.Time(le.Uint64(data[56:])), Flags: Flags(le.Uint32(data[4:]))},
	}
	if r.length < 0 || int(r.length) > len(data)-HeaderBytes || r.Count < 1 || r.Count > event.MaxColumnEvents || r.First < 1 || r.IsHole() {
		return r, nil, false
	}
	body = data[HeaderBytes : HeaderBytes+int(r.length)]
	ok = le.Uint32(data[64:]) == crc.Of(body)
	if end := len(body) - RunStartBytes; data[3] == namedVersion && end >= 0 {
		r.Run, body = ParseRunStart(body[end:]), body[:end]
	}
	return r, body, ok
}

// scan lists a segment's records, with a hole wherever the intact records leave events out.
func scan(data []byte, salt uint32, start Position) ([]Record, error) {
	var records []Record
	for offset := 0; offset < len(data); {
		r, _, ok := parseRecord(data[offset:], salt)
		if !ok && isHeader(data[offset:], salt) && !isKnownVersion(data[offset+3]) {
			return nil, frames.OtherVersion(data[offset+3])
		}
		if !ok || r.First <= start.Seq {
			skip := bytes.Index(data[offset+1:], recordMagic)
			if skip < 0 {
				break
			}
			offset += 1 + skip
			continue
		}
		if r.First > start.Seq+1 {
			records = append(records, hole(start, Position{r.First - 1, r.Before}))
		}
		r.offset = int64(offset)
		records = append(records, r)
		start, offset = r.End(), int(r.endOffset())
	}
	return records, nil
}

// cutTorn drops an unfinished commit from the end of the last segment's records. Events up to
// synced are known to have been saved, so a hole among them is damage and not a tear.
func cutTorn(records []Record, synced event.Seq) []Record {
	for i := range records {
		if records[i].Is(flagBegin) {
			synced = max(synced, records[i].First-1)
		}
	}
	keep := 0
	for i := range records {
		r := &records[i]
		if r.Last() > synced && r.IsHole() {
			break
		}
		if r.Last() <= synced || r.Is(flagEnd) {
			keep = i + 1
		}
	}
	return records[:keep]
}

// Dating returns the flags that say who dated the events with ids. A record of release 0.2 has neither flag, and
// counts as FlagOtherTimes.
func (o Origin) Dating() Flags {
	if o.Flags&(FlagIDs|FlagOwnTimes) == FlagIDs {
		return FlagOtherTimes
	}
	return o.Flags & (FlagOwnTimes | FlagOtherTimes)
}

// Mixed reports whether only some of the events with ids have their caller's time. The record then does not say which.
func (o Origin) Mixed() bool { return o.Dating() == FlagOwnTimes|FlagOtherTimes }

// Position is a place in one epoch: just after the event at Seq.
type Position struct {
	Seq event.Seq `json:"seq"`
	Sum event.Sum `json:"sum,string"`
}

// Damage says that the saved events From to To cannot be read.
type Damage struct {
	File string    `json:"file"`
	From event.Seq `json:"from"`
	To   event.Seq `json:"to"`
}

func (d *Damage) Error() string {
	return fmt.Sprintf("events %d to %d are damaged or missing (%s)", d.From, d.To, d.File)
}

// Block is the record's encoded events.
func (e *Encoded) Block() []byte { return e.data[HeaderBytes:] }

// StoredBytes is the size that the record will have in a segment.
func (e *Encoded) StoredBytes() int { return len(e.data) + RunStartBytes }

// Clone returns a copy that has memory of its own.
func (e Encoded) Clone() Encoded {
	e.data = slices.Clone(e.data)
	return e
}
