package wal

import (
	"bytes"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// A commit is confirmed after its sync, and the journal then writes a receipt for it. The receipt is not synced, so
// after a power cut nothing may vouch for the last commit. A last commit that cannot be read is then judged by its shape.
// A write that a crash cut short lacks its end, or has whole sectors that were never written and read as zeros.
// Anything else happened to a commit that may have been confirmed, and is damage.

// The flags from this bit on count the record's blank sectors as it was written.
const blanksShift = 16

// blanks is disk.BlankSectors, up to the most that a record's flags can hold.
func blanks(data []byte, offset int64) Flags {
	return Flags(min(disk.BlankSectors(data, offset), 1<<(32-blanksShift)-1))
}

// damagedTail looks at what follows the intact commits, which end at offset and at position at. It
// returns the end of the commits there that are damaged and not torn. The device refuses no page
// after lostTo. A record whose header is gone is taken to be of the same kind as the last intact one.
func damagedTail(data []byte, salt uint32, offset, lostTo int64, at Position, kind Origin) Position {
	for end := at; int64(len(data))-offset >= HeaderBytes; {
		rest, refused := data[offset:], offset < lostTo
		r, body, _ := parseRecord(rest, salt)
		if !isHeader(rest, salt) {
			next := nextHeader(rest, salt)
			// The sectors that hold the header: they go on into the block.
			held := min(next, HeaderBytes+int(-(offset+HeaderBytes)&(disk.SectorBytes-1)))
			if blanks(rest[:held], offset) > 0 && !refused {
				break
			}
			r = guessRecord(rest[min(HeaderBytes, next):next], end, kind, next == len(rest))
			offset += int64(next)
		} else if body == nil || blanks(rest[HeaderBytes:][:r.length], offset+HeaderBytes) > r.Flags>>blanksShift && !refused {
			break
		} else {
			offset += HeaderBytes + int64(r.length)
		}
		if end = r.End(); r.Is(flagEnd) {
			at = end
		}
	}
	return at
}

// nextHeader is the offset of the first intact header after the start of data, or else its length.
func nextHeader(data []byte, salt uint32) int {
	for at := 1; ; at++ {
		skip := bytes.Index(data[at:], recordMagic)
		if skip < 0 {
			return len(data)
		}
		if at += skip; isHeader(data[at:], salt) {
			return at
		}
	}
}

// guessRecord stands in for a damaged header. If the block is gone too, it takes as many seqs as a
// record can have, so that none which was confirmed is given out again.
func guessRecord(body []byte, after Position, kind Origin, last bool) Record {
	r := Record{First: after.Seq + 1, Count: event.MaxColumnEvents}
	var c event.Columns
	decodes := func(body []byte) bool { return block.Decode(body, &c) == nil && c.Len() > 0 }
	if decodes(body[:max(len(body)-RunStartBytes, 0)]) || decodes(body) { // its version is not known
		r.Count, r.Sum = c.Len(), after.Sum.After(r.First, kind.Shipped(&c).Fingerprints(nil))
	}
	if last {
		r.Flags = flagEnd
	}
	return r
}
