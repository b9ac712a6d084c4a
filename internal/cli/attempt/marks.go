package attempt

import (
	"encoding/binary"
	"io"
	"os"

	"github.com/zeebo/xxh3"
)

// A Record's hash can only say, after all the sent events, whether an input has repeated them. A stream
// that merely begins alike would be held back until then, perhaps for days. So the file also has a mark,
// which is a short hash, for each of the first events, and the first event that differs ends the wait.

const (
	marksOffset = 512 // the Record has the first sector
	markBytes   = 4
	maxMarks    = 1 << 16
)

// marks are not synced. A mark that a power cut has left missing or zero matches every event.
type marks struct {
	bytes   []byte
	written int
}

func markOf(line []byte) uint32 { return uint32(xxh3.Hash(line)) | 1 }

func (m *marks) count() int64 { return int64(len(m.bytes) / markBytes) }

func (m *marks) read(file *os.File, events int64) (err error) {
	m.bytes, err = io.ReadAll(io.NewSectionReader(file, marksOffset, min(events, maxMarks)*markBytes))
	m.bytes = m.bytes[:m.count()*markBytes]
	m.written = len(m.bytes)
	return err
}

func (m *marks) write(file *os.File) error {
	n, err := file.WriteAt(m.bytes[m.written:], int64(marksOffset+m.written))
	m.written += n
	return err
}

// Mark notes the event at a place in the input, counted from 1, for the next Save.
func (a *Attempt) Mark(place int64, line []byte) {
	if place == a.marks.count()+1 && place <= maxMarks {
		a.marks.bytes = binary.LittleEndian.AppendUint32(a.marks.bytes, markOf(line))
	}
}

// Unmark takes back the marks of the events that were not sent after all.
func (a *Attempt) Unmark() {
	a.marks.bytes = a.marks.bytes[:min(a.marks.count(), a.Sent.Events)*markBytes]
	a.marks.written = min(a.marks.written, len(a.marks.bytes))
}

// Differs reports whether the attempt is known to have sent another event at a place in the input.
func (a *Attempt) Differs(place int64, line []byte) bool {
	if place > a.marks.count() {
		return false
	}
	mark := binary.LittleEndian.Uint32(a.marks.bytes[(place-1)*markBytes:])
	return mark != 0 && mark != markOf(line)
}
