// Package receipt records how far a journal's commits have been synced, in places that cost no sync of their own.
//
// A Receipt is written after its commit's sync and before the commit is confirmed. One copy goes in the journal's mark
// file, where it tells damage to the last commit from a torn write. Others go in a Witness outside the journal's
// directory, where they show that an older backup has been restored.
//
// # Invariants
//
//  1. A receipt is never ahead of a journal that is whole.
//  2. A receipt is not synced, so it can be missing or behind. That shows nothing, and a failure to write it is ignored.
//
// # Format
//
// A receipt is a frame of the epoch (4), seq (8) and sum (8) of the last commit. In the mark file two more frames
// follow it. The first has that seq (8) and the size of the commit's segment (8). The second has that sum (8) and the
// commit's run, as in a record (16).
package receipt

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/frames"
	"github.com/larchpoint/plimsoll/internal/agent/journal/wal"
)

const (
	contentBytes = 20
	storedBytes  = frames.HeadBytes + contentBytes
)

var le = binary.LittleEndian

// Receipt says that an epoch has been synced up to a position.
type Receipt struct {
	Epoch event.Epoch
	At    wal.Position
}

// Encode returns the receipt's frame.
func (r Receipt) Encode() []byte {
	var buf [contentBytes]byte
	content := le.AppendUint32(buf[:0], uint32(r.Epoch))
	content = le.AppendUint64(content, uint64(r.At.Seq))
	return frames.Wrap(le.AppendUint64(content, uint64(r.At.Sum)))
}

// parse returns the zero Receipt unless data begins with a receipt.
func parse(data []byte) Receipt {
	content, err := frames.Unwrap(data)
	if err != nil || len(content) != contentBytes {
		return Receipt{}
	}
	at := wal.Position{Seq: event.Seq(le.Uint64(content[4:])), Sum: event.Sum(le.Uint64(content[12:]))}
	return Receipt{event.Epoch(le.Uint32(content)), at}
}

// ForMark returns what the mark file stores: the receipt, the size of its commit's segment, and the run that made the commit.
func (r Receipt) ForMark(segmentSize int64, run wal.RunStart) []byte {
	return slices.Concat(r.Encode(), encodeSize(r.At, segmentSize), frames.Wrap(run.AppendTo(le.AppendUint64(nil, uint64(r.At.Sum)))))
}

func encodeSize(at wal.Position, size int64) []byte {
	return frames.Wrap(le.AppendUint64(le.AppendUint64(nil, uint64(at.Seq)), uint64(size)))
}

// Marked is what ForMark returned, as it was read back. It may be damaged, short or empty.
type Marked []byte

func (m Marked) from(offset int) []byte { return m[min(offset, len(m)):] }

// Position is how far the receipt says that an epoch has been synced. It is zero if there is no receipt for that epoch.
func (m Marked) Position(epoch event.Epoch) wal.Position {
	if r := parse(m); r.Epoch == epoch {
		return r.At
	}
	return wal.Position{}
}

// Run is the run that made the commit which ends at a position, or zero if that is not recorded.
func (m Marked) Run(at wal.Position) wal.RunStart {
	content, err := frames.Unwrap(m.from(storedBytes + len(encodeSize(at, 0))))
	if err != nil || len(content) != 8+wal.RunStartBytes || at.Seq == 0 || event.Sum(le.Uint64(content)) != at.Sum {
		return wal.RunStart{}
	}
	return wal.ParseRunStart(content[8:])
}

// Ends reports whether a segment still has the size that it had after the commit which ends at a position. If so, no commit follows.
func (m Marked) Ends(s *wal.Segment, at wal.Position) bool {
	return at.Seq > s.Start().Seq && bytes.HasPrefix(m.from(storedBytes), encodeSize(at, s.Bytes()))
}
