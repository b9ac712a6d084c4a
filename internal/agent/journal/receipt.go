package journal

import (
	"bytes"
	"path/filepath"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/frames"
	"github.com/larchpoint/plimsoll/internal/agent/journal/wal"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// A receipt vouches for each commit before the commit is confirmed. It is not synced, so after a power cut nothing
// may vouch for the last commit. The log then judges that commit by its shape.

const receiptOffset, receiptBytes = 2 * markSlot, 20

// encodeReceipt says that an epoch has been synced up to a position.
func encodeReceipt(epoch event.Epoch, at Position) []byte {
	var buf [receiptBytes]byte
	content := le.AppendUint32(buf[:0], uint32(epoch))
	content = le.AppendUint64(content, uint64(at.Seq))
	return frames.Wrap(le.AppendUint64(content, uint64(at.Sum)))
}

// parseReceipt returns epoch zero unless data begins with a receipt.
func parseReceipt(data []byte) (event.Epoch, Position) {
	content, err := frames.Unwrap(data)
	if err != nil || len(content) != receiptBytes {
		return 0, Position{}
	}
	return event.Epoch(le.Uint32(content)), Position{Seq: event.Seq(le.Uint64(content[4:])), Sum: event.Sum(le.Uint64(content[12:]))}
}

// writeReceipt adds the size of the segment, and the run. If the segment still has that size, no commit can follow the receipt's.
func writeReceipt(marks disk.File, epoch event.Epoch, at Position, segmentSize int64, run wal.RunStart) {
	data := slices.Concat(encodeReceipt(epoch, at), encodeSize(at, segmentSize), frames.Wrap(run.AppendTo(le.AppendUint64(nil, uint64(at.Sum)))))
	_, _ = marks.WriteAt(data, receiptOffset) // the events are saved all the same, and the next mark meets the cause
}

// endsAt reports whether the last segment is known to have had nothing written after the receipt's commit.
func (j *Journal) endsAt(s *wal.Segment, receipt Position) bool {
	marks, err := disk.ReadFile(j.fs, filepath.Join(j.dir, markFile))
	if err != nil || receipt.Seq <= s.Start().Seq {
		return false
	}
	return bytes.HasPrefix(marks[min(receiptOffset+frames.HeadBytes+receiptBytes, len(marks)):], encodeSize(receipt, s.Bytes()))
}

func encodeSize(at Position, size int64) []byte {
	return frames.Wrap(le.AppendUint64(le.AppendUint64(nil, uint64(at.Seq)), uint64(size)))
}

// readReceipt returns the position that the mark file's receipt gives for an epoch, if any.
func readReceipt(marks []byte, epoch event.Epoch) Position {
	if of, at := parseReceipt(marks[min(receiptOffset, len(marks)):]); of == epoch {
		return at
	}
	return Position{}
}

// readReceiptRun returns the run that made the commit of the mark file's receipt, or zero.
func readReceiptRun(marks []byte, receipt Position) wal.RunStart {
	offset := receiptOffset + frames.HeadBytes + receiptBytes + len(encodeSize(receipt, 0))
	content, err := frames.Unwrap(marks[min(offset, len(marks)):])
	if err != nil || len(content) != 8+wal.RunStartBytes || receipt.Seq == 0 || event.Sum(le.Uint64(content)) != receipt.Sum {
		return wal.RunStart{}
	}
	return wal.ParseRunStart(content[8:])
}
