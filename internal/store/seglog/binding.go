package seglog

import (
	"crypto/subtle"
	"errors"
	"slices"

	"github.com/larchpoint/plimsoll/internal/format/crc"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// A gap of zeros precedes each page, the parity and the directory's second copy, so that one bad sector damages at most one of the
// parts that stand in for each other. Within a file's first smallVolume bytes the gaps are small, or they would outweigh the rest.
const sectorGap, smallGap, smallVolume = 4096, 512, 64 << 10

// gapBefore returns the size of the gap that ends at an offset.
func gapBefore(offset int64) int64 {
	if offset < smallVolume {
		return smallGap
	}
	return sectorGap
}

// Binding is a volume that is being written. It is no part of the log until Finish, and after a crash a sweep removes it.
type Binding struct {
	log       *Log
	volume    *segment
	file      disk.File
	directory directory
	parity    []byte
	next      uint64 // the index of the next entry
}

// Bind starts a volume whose first entry has the given index. The caller must Close it.
func (l *Log) Bind(first uint64) (*Binding, error) {
	l.installing.RLock()
	defer l.installing.RUnlock()
	return l.bind(first)
}

func (l *Log) bind(first uint64) (*Binding, error) {
	s := &segment{id: l.newID(), first: first, form: formVolume}
	file, err := l.fs.Create(l.path(s, volumeSuffix))
	if err != nil {
		return nil, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.binding = append(l.binding, s)
	return &Binding{log: l, volume: s, file: file, next: first}, nil
}

// Bytes returns how much has been written.
func (b *Binding) Bytes() int64 { return b.volume.bytes }

// Add writes a chunk from which the volume's Table will give so many further entries.
func (b *Binding) Add(chunk []byte, entries int) error {
	x, err := b.write(chunk, entries)
	b.directory.chunks = append(b.directory.chunks, x)
	return err
}

func (b *Binding) write(data []byte, entries int) (extent, error) {
	x := extent{b.volume.bytes, int64(len(data)), crc.Of(data), b.next, b.next + uint64(entries)}
	b.volume.bytes, b.next = x.offset+x.bytes, x.end
	_, err := b.file.WriteAt(data, x.offset)
	if err == nil && x.offset/flushBytes != b.volume.bytes/flushBytes {
		err = b.flush()
	}
	return x, err
}

// writeApart writes a gap, and then data that has no entries.
func (b *Binding) writeApart(data []byte) (extent, error) {
	gap := make([]byte, gapBefore(b.volume.bytes+smallGap))
	if _, err := b.write(gap, 0); err != nil {
		return extent{}, err
	}
	return b.write(data, 0)
}

// flushBytes is how much is written between two syncs. Syncing a whole volume at once would hold up the log's own syncs.
const flushBytes = 8 << 20

func (b *Binding) flush() error {
	err := b.file.Sync()
	b.log.fs.Uncache(b.log.path(b.volume, volumeSuffix))
	return err
}

// Finish writes the pages of the table, and durably puts the volume in the place of some consecutive closed segments,
// as Segments listed them. The caller has checked that the volume gives their entries back, and that those are committed.
// If any of the segments has gone or changed meanwhile, all are left alone.
func (b *Binding) Finish(pages [][]byte, old []Segment) error {
	if old[0].First != b.volume.first || old[len(old)-1].Last+1 != b.next {
		return errors.New("the volume does not have the entries of the segments that it would replace")
	}
	for _, page := range pages {
		if err := b.addPage(page); err != nil {
			return err
		}
	}
	if err := b.writeEnd(); err != nil {
		return err
	}
	l := b.log
	replaced := l.replace(old, b.volume)
	if replaced == nil {
		return nil
	}
	err := l.Sync()
	if err == nil {
		l.removeFiles(replaced)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, s := range replaced {
		s.bound = false
	}
	return err
}

func (b *Binding) addPage(page []byte) error {
	x, err := b.writeApart(page)
	b.directory.pages = append(b.directory.pages, x)
	b.parity = append(b.parity, make([]byte, max(0, len(page)-len(b.parity)))...)
	subtle.XORBytes(b.parity, b.parity, page)
	return err
}

// writeEnd writes what follows the pages, and syncs the file.
func (b *Binding) writeEnd() (err error) {
	if b.directory.parity, err = b.writeApart(b.parity); err != nil {
		return err
	}
	frame := b.directory.encode(b.volume.id)
	b.volume.length = uint64(len(frame))
	if _, err := b.write(frame, 0); err != nil {
		return err
	}
	if _, err := b.writeApart(frame); err != nil {
		return err
	}
	if err := b.flush(); err != nil {
		return err
	}
	_, err = b.log.fs.Identity(b.log.path(b.volume, volumeSuffix)) // fails if somebody has deleted the open file
	return err
}

// replace puts a volume in the place of the old segments and returns them, or nil if they are not as they were.
func (l *Log) replace(old []Segment, volume *segment) []*segment {
	l.mu.Lock()
	defer l.mu.Unlock()
	at := l.positionOf(old)
	if at < 0 {
		return nil
	}
	replaced := slices.Clone(l.segments[at : at+len(old)])
	for _, s := range replaced {
		s.bound = true
	}
	l.drop(at, at+len(old))
	l.segments = slices.Insert(l.segments, at, volume)
	l.countBound(volume)
	return replaced
}

// countBound accounts for a volume that has just been put among the segments. The caller holds mu.
func (l *Log) countBound(volume *segment) {
	l.bytes, l.reshaped, l.newNames = l.bytes+volume.bytes, true, true
	l.endBinding(volume)
}

// endBinding reports whether the volume was still being written. The caller holds mu.
func (l *Log) endBinding(volume *segment) bool {
	at := slices.Index(l.binding, volume)
	if at >= 0 {
		l.binding = slices.Delete(l.binding, at, at+1)
	}
	return at >= 0
}

// Close removes the volume, unless Finish has put it in the log.
func (b *Binding) Close() {
	_ = b.file.Close() // it is synced, or about to be removed
	l := b.log
	l.mu.Lock()
	unfinished := l.endBinding(b.volume)
	l.mu.Unlock()
	if unfinished {
		_ = l.fs.Remove(l.path(b.volume, volumeSuffix)) // or else a sweep does
	}
}
