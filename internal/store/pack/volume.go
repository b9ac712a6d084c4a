package pack

import (
	"slices"

	"github.com/larchpoint/plimsoll/internal/store/numbered"
	"github.com/larchpoint/plimsoll/internal/store/seglog"
)

// When a volume ends.
const (
	// A subject takes about 30 bytes of the table, so at this many events each, a longer volume would gain under 2 bytes an event.
	eventsPerSubject = 14
	// maxVolumeSegments also bounds how much longer retention keeps events, as it deletes a volume whole.
	maxVolumeSegments = 96
	// From so many segments on, a volume ends if its subjects have stopped recurring more often, as where sandboxes have short lives.
	tellingSegments = 8
)

// chunkBytes is how much of the log goes into one chunk, unless a single entry has more. A read decodes a chunk whole.
const chunkBytes = 512 << 10

// binder makes one volume out of consecutive segments.
type binder struct {
	log      *seglog.Log
	binding  *seglog.Binding
	writer   *numbered.Writer
	segments []seglog.Segment
	bytes    int64         // of those
	unread   uint64        // the first entry that has yet to be written
	entries  seglog.Digest // of those that have been written
	full     bool
}

func newBinder(log *seglog.Log, first uint64) (*binder, error) {
	binding, err := log.Bind(first)
	if err != nil {
		return nil, err
	}
	return &binder{log: log, binding: binding, writer: numbered.NewWriter(), unread: first}, nil
}

// next returns the position of the segment that follows the volume's, or -1 if the log no longer has those.
func (b *binder) next(segments []seglog.Segment) int {
	same := func(a, b seglog.Segment) bool { return a.ID == b.ID && a.First == b.First && a.Last == b.Last }
	from := slices.IndexFunc(segments, func(s seglog.Segment) bool { return same(s, b.segments[0]) })
	to := from + len(b.segments)
	if from < 0 || to >= len(segments) || !slices.EqualFunc(segments[from:to], b.segments, same) {
		return -1
	}
	return to
}

// add writes a segment's entries. A repaired volume can have gigabytes, so each call writes only its next chunk.
// After an error, the volume cannot be finished.
func (b *binder) add(s seglog.Segment) error {
	w := b.writer
	eventsBefore, subjectsBefore := w.Events, w.Subjects()
	if b.unread == s.First {
		b.segments, b.bytes = append(b.segments, s), b.bytes+s.Bytes
	}
	buf := make([]byte, 4*chunkBytes)
	for b.unread <= s.Last {
		entries, err := b.log.ReadInto(buf, b.unread, s.Last+1, chunkBytes)
		if err != nil {
			return err
		}
		chunk, err := w.Chunk(entries)
		if err != nil {
			return err
		}
		if err := b.binding.Add(chunk, len(entries)); err != nil {
			return err
		}
		b.unread += uint64(len(entries))
		b.entries = b.entries.WithEntries(entries)
		if s.Volume {
			b.full = true
			return nil
		}
	}
	// The share of events that brought a new subject: in this segment, and in the whole volume.
	lately := float64(w.Subjects()-subjectsBefore) / float64(max(w.Events-eventsBefore, 1))
	overall := float64(w.Subjects()) / float64(max(w.Events, 1))
	levelled := len(b.segments) >= tellingSegments && lately > 0.9*overall
	b.full = levelled || overall*eventsPerSubject <= 1 || w.Full() || len(b.segments) == maxVolumeSegments
	return nil
}

// finish returns errUnfit unless the volume saves a tenth.
func (b *binder) finish() error {
	pages, err := b.writer.Pages()
	if err != nil {
		return err
	}
	size := b.binding.Bytes()
	for _, page := range pages {
		size += int64(len(page))
	}
	if size > b.bytes-b.bytes/10 {
		return errUnfit
	}
	return b.binding.Finish(pages, b.segments)
}
