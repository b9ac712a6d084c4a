package journal

import (
	"bytes"
	"path/filepath"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// A receipt vouches for each commit before it is confirmed. That is not synced, so after a power cut
// nothing may vouch for the last commit, and one that cannot be read is judged by its shape. A
// write that a crash cut short lacks its end, or has whole sectors that were never written and read
// as zeros. Anything else was done to a commit that may have been confirmed, and is damage.

const (
	receiptOffset, receiptBytes = 2 * markSlot, 20
	sectorBytes                 = 512
	// The flags from this bit on count the record's blank sectors as it was written.
	blanksShift = 16
)

// encodeReceipt says that an epoch has been synced up to a position.
func encodeReceipt(epoch event.Epoch, at Position) []byte {
	var buf [receiptBytes]byte
	content := le.AppendUint32(buf[:0], uint32(epoch))
	content = le.AppendUint64(content, uint64(at.Seq))
	return frame(le.AppendUint64(content, uint64(at.Sum)))
}

// parseReceipt returns epoch zero unless data begins with a receipt.
func parseReceipt(data []byte) (event.Epoch, Position) {
	content, err := unframe(data)
	if err != nil || len(content) != receiptBytes {
		return 0, Position{}
	}
	return event.Epoch(le.Uint32(content)), Position{event.Seq(le.Uint64(content[4:])), event.Sum(le.Uint64(content[12:]))}
}

// writeReceipt adds the size of the segment, and the run. If the segment still has that size, no commit can follow the receipt's.
func writeReceipt(marks disk.File, epoch event.Epoch, at Position, segmentSize int64, run runStart) {
	data := slices.Concat(encodeReceipt(epoch, at), encodeSize(at, segmentSize), frame(run.appendTo(le.AppendUint64(nil, uint64(at.Sum)))))
	_, _ = marks.WriteAt(data, receiptOffset) // the events are saved all the same, and the next mark meets the cause
}

// endsAt reports whether the last segment is known to have had nothing written after the receipt's commit.
func (j *Journal) endsAt(s *segment, receipt Position) bool {
	marks, err := disk.ReadFile(j.fs, filepath.Join(j.dir, markFile))
	if err != nil || receipt.Seq <= s.start.Seq {
		return false
	}
	return bytes.HasPrefix(marks[min(receiptOffset+metaHead+receiptBytes, len(marks)):], encodeSize(receipt, s.bytes))
}

func encodeSize(at Position, size int64) []byte {
	return frame(le.AppendUint64(le.AppendUint64(nil, uint64(at.Seq)), uint64(size)))
}

// readReceipt returns the position that the mark file's receipt gives for an epoch, if any.
func readReceipt(marks []byte, epoch event.Epoch) Position {
	if of, at := parseReceipt(marks[min(receiptOffset, len(marks)):]); of == epoch {
		return at
	}
	return Position{}
}

// readReceiptRun returns the run that made the commit of the mark file's receipt, or zero.
func readReceiptRun(marks []byte, receipt Position) runStart {
	offset := receiptOffset + metaHead + receiptBytes + len(encodeSize(receipt, 0))
	content, err := unframe(marks[min(offset, len(marks)):])
	if err != nil || len(content) != 8+runBytes || receipt.Seq == 0 || event.Sum(le.Uint64(content)) != receipt.Sum {
		return runStart{}
	}
	return parseRunStart(content[8:])
}

// blanks counts the sectors in which data, which lies at offset in its file, has only zeros.
func blanks(data []byte, offset int64) (n flags) {
	var zeros [sectorBytes]byte
	for size := sectorBytes - int(offset%sectorBytes); len(data) > 0; size = sectorBytes {
		size = min(size, len(data))
		if bytes.Equal(data[:size], zeros[:size]) {
			n++
		}
		data = data[size:]
	}
	return min(n, 1<<(32-blanksShift)-1)
}

// damagedTail looks at what follows the intact commits, which end at offset and at position at. It
// returns the end of the commits there that are damaged and not torn. The device refuses no page
// after lostTo. A record whose header is gone is taken to be of the same kind as the last intact one.
func damagedTail(data []byte, salt uint32, offset, lostTo int64, at Position, kind origin) Position {
	for end := at; int64(len(data))-offset >= headerBytes; {
		rest, refused := data[offset:], offset < lostTo
		r, body, _ := parseRecord(rest, salt)
		if !isHeader(rest, salt) {
			next := nextHeader(rest, salt)
			// The sectors that hold the header: they go on into the block.
			held := min(next, headerBytes+int(-(offset+headerBytes)&(sectorBytes-1)))
			if blanks(rest[:held], offset) > 0 && !refused {
				break
			}
			r = guessRecord(rest[min(headerBytes, next):next], end, kind, next == len(rest))
			offset += int64(next)
		} else if body == nil || blanks(rest[headerBytes:][:r.length], offset+headerBytes) > r.flags>>blanksShift && !refused {
			break
		} else {
			offset += headerBytes + int64(r.length)
		}
		if end = r.end(); r.is(flagEnd) {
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
func guessRecord(body []byte, after Position, kind origin, last bool) record {
	r := record{first: after.Seq + 1, count: event.MaxColumnEvents}
	var c event.Columns
	decodes := func(body []byte) bool { return block.Decode(body, &c) == nil && c.Len() > 0 }
	if decodes(body[:max(len(body)-runBytes, 0)]) || decodes(body) { // its version is not known
		r.count, r.sum = c.Len(), after.Sum.After(r.first, kind.shipped(&c).Fingerprints(nil))
	}
	if last {
		r.flags = flagEnd
	}
	return r
}
