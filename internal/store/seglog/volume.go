package seglog

import (
	"crypto/subtle"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"slices"
	"sort"
	"syscall"

	"github.com/larchpoint/plimsoll/internal/format/crc"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// Table is what the chunks of one volume share. Calls may overlap.
type Table interface {
	// Open gives the entries of a chunk, and may keep its bytes.
	Open(chunk []byte) (Unpacked, error)
}

// maxOpenVolumes limits how many volumes have their tables in memory, however many readers there are.
const maxOpenVolumes = 2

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

// extent is a checksummed part of a volume's file.
type extent struct {
	offset, bytes int64
	sum           uint32
	first, end    uint64 // a chunk has the entries from first up to end
}

// directory lists the extents of a volume, which lie in the file in this order.
type directory struct {
	chunks, pages []extent
	parity        extent // the XOR of the pages, from which any one of them can be restored
}

func (d *directory) encode(id uint64) []byte {
	n := []uint64{id, uint64(len(d.chunks))}
	for _, x := range slices.Concat(d.chunks, d.pages, []extent{d.parity}) {
		n = append(n, uint64(x.bytes), uint64(x.sum), x.end-x.first)
	}
	return encodeFrame(volumeKind, n...)
}

func decodeDirectory(s *segment, frame []byte) (*directory, error) {
	n, err := decodeFrame(volumeKind, frame)
	if err != nil {
		return nil, err
	}
	if len(n)%3 != 2 || n[0] != s.id || n[1] == 0 || n[1] >= uint64(len(n)/3) {
		return nil, errBadFrame
	}
	var all []extent
	last := extent{end: s.first}
	for fields := range slices.Chunk(n[2:], 3) {
		offset := last.offset + last.bytes
		isChunk := uint64(len(all)) < n[1]
		if !isChunk {
			offset += gapBefore(offset + smallGap)
		}
		if offset > s.bytes || fields[0] > uint64(s.bytes-offset) || isChunk != (fields[2] > 0) || last.end+fields[2] < last.end {
			return nil, errBadFrame
		}
		last = extent{offset, int64(fields[0]), uint32(fields[1]), last.end, last.end + fields[2]}
		all = append(all, last)
	}
	return &directory{chunks: all[:n[1]], pages: all[n[1] : len(all)-1], parity: last}, nil
}

// chunksFrom returns the chunks from the one that has an entry.
func (d *directory) chunksFrom(index uint64) []extent {
	return d.chunks[sort.Search(len(d.chunks), func(i int) bool { return d.chunks[i].end > index }):]
}

// volumeFile is the open file of a volume. Its methods give errBadFrame for damage.
type volumeFile struct {
	disk.File
	segment *segment
}

// withVolume calls use with a volume's file. If the file is missing, or use meets damage, the entries from index up to end are damaged.
func (l *Log) withVolume(s *segment, index, end uint64, use func(volumeFile) error) error {
	path := l.path(s, volumeSuffix)
	f, err := l.fs.Open(path)
	if err == nil {
		err = use(volumeFile{f, s})
		_ = f.Close() // whatever was written has been synced
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, errBadFrame) {
		return &DamageError{From: index, To: end - 1, Path: path}
	}
	return err
}

func (f volumeFile) readAt(offset, bytes int64) ([]byte, error) {
	data := make([]byte, bytes)
	n, err := f.ReadAt(data, offset)
	switch {
	case n == len(data):
		return data, nil
	case errors.Is(err, io.EOF) || errors.Is(err, syscall.EIO):
		return nil, errBadFrame
	}
	return nil, err
}

func (f volumeFile) read(x extent) ([]byte, error) {
	data, err := f.readAt(x.offset, x.bytes)
	if err == nil && crc.Of(data) != x.sum {
		return nil, errBadFrame
	}
	return data, err
}

// directoryOffsets returns where the two copies of the directory are.
func (f volumeFile) directoryOffsets() []int64 {
	size := int64(f.segment.length)
	second := f.segment.bytes - size
	return []int64{second - gapBefore(second) - size, second}
}

func (f volumeFile) directoryAt(offset int64) (*directory, error) {
	frame, err := f.readAt(offset, int64(f.segment.length))
	if err != nil {
		return nil, err
	}
	return decodeDirectory(f.segment, frame)
}

// directory reads either copy.
func (f volumeFile) directory() (d *directory, err error) {
	for _, offset := range f.directoryOffsets() {
		if d, err = f.directoryAt(offset); !errors.Is(err, errBadFrame) {
			break
		}
	}
	return d, err
}

// restore computes a page, or the parity, from all the others.
func (f volumeFile) restore(d *directory, lost extent) ([]byte, error) {
	data := make([]byte, lost.bytes)
	for _, x := range append(slices.Clone(d.pages), d.parity) {
		if x == lost {
			continue
		}
		other, err := f.read(x)
		if err != nil {
			return nil, err
		}
		subtle.XORBytes(data, data, other)
	}
	if crc.Of(data) != lost.sum {
		return nil, errBadFrame
	}
	return data, nil
}

func (f volumeFile) page(d *directory, x extent) ([]byte, error) {
	page, err := f.read(x)
	if errors.Is(err, errBadFrame) {
		return f.restore(d, x)
	}
	return page, err
}

func (f volumeFile) pages(d *directory) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		for _, x := range d.pages {
			if !yield(f.page(d, x)) {
				return
			}
		}
	}
}

// openVolume is what a read of any of a volume's chunks needs.
type openVolume struct {
	*directory
	table Table
}

func (l *Log) openVolume(f volumeFile) (v openVolume, err error) {
	if l.openTable == nil {
		return v, errors.New("the log was opened without a way to read its volumes")
	}
	if v.directory, err = f.directory(); err == nil {
		v.table, err = l.openTable(f.pages(v.directory))
	}
	if err != nil {
		return v, fmt.Errorf("%s: %w", l.path(f.segment, volumeSuffix), err)
	}
	return v, nil
}

// readVolume reads from the chunk that has the reading's next entry.
func (l *Log) readVolume(s *segment, end uint64, r *reading) error {
	return l.withVolume(s, r.next, end, func(f volumeFile) error {
		v, err := l.volumes.begin(s.id, func() (openVolume, error) { return l.openVolume(f) })
		if err != nil {
			return err
		}
		defer l.volumes.end(v)
		x, data, err := l.readChunk(f, v.content.directory, r.next, end)
		if err != nil {
			return err
		}
		chunk, err := v.content.table.Open(data)
		if err != nil {
			return fmt.Errorf("%s: %w", l.path(s, volumeSuffix), err)
		}
		return l.readUnpacked(chunk, x.first, min(end, x.end), r)
	})
}

// readChunk returns the chunk that has an entry. Damage to a chunk concerns only its own entries.
func (l *Log) readChunk(f volumeFile, d *directory, index, end uint64) (extent, []byte, error) {
	chunks := d.chunksFrom(index)
	if len(chunks) == 0 {
		return extent{}, nil, errBadFrame
	}
	x, path := chunks[0], l.path(f.segment, volumeSuffix)
	l.pages.touch(path)
	data, err := f.read(x)
	if errors.Is(err, errBadFrame) {
		err = &DamageError{From: index, To: min(end, x.end) - 1, Path: path, Offset: x.offset}
	}
	return x, data, err
}

// scrubVolume checks about maxBytes of chunks. When the scrub comes to the volume, it first checks what they share.
func (l *Log) scrubVolume(s *segment, from, end uint64, maxBytes int) (next uint64, err error) {
	next = from
	err = l.withVolume(s, from, end, func(f volumeFile) error {
		d, err := f.directory()
		if err == nil && (from == s.first || l.scrubbedVolume.Load() != s) {
			err = f.mend(d)
		}
		if err != nil {
			return err
		}
		l.scrubbedVolume.Store(s)
		for err == nil && next < end && maxBytes > 0 {
			var x extent
			x, _, err = l.readChunk(f, d, next, end)
			next, maxBytes = min(max(next, x.end), end), maxBytes-int(x.bytes)
		}
		return err
	})
	if damage, ok := errors.AsType[*DamageError](err); ok {
		next = damage.To + 1
	}
	return next, err
}

// mend writes a damaged page, parity or copy of the directory again, with the bytes that it had.
func (f volumeFile) mend(d *directory) error {
	for _, offset := range f.directoryOffsets() {
		if _, err := f.directoryAt(offset); errors.Is(err, errBadFrame) {
			f.rewrite(d.encode(f.segment.id), offset)
		}
	}
	for _, x := range append(slices.Clone(d.pages), d.parity) {
		_, err := f.read(x)
		if errors.Is(err, errBadFrame) {
			var data []byte
			if data, err = f.restore(d, x); err == nil {
				f.rewrite(data, x.offset)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// rewrite ignores failure, since the volume can still be read, and the next scrub tries again.
func (f volumeFile) rewrite(data []byte, offset int64) {
	if _, err := f.WriteAt(data, offset); err == nil {
		_ = f.Sync()
	}
}
