package retryid

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sort"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/crc"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

const (
	version        = 1
	pageBytes      = 4096
	pageCountAt    = pageBytes - 8
	entriesPerPage = pageCountAt / entryBytes
	ioBytes        = 32 * pageBytes
)

var (
	fileMagic  = [3]byte{'P', 'L', 'I'}
	errDamaged = errors.New("remembered ids are damaged")
)

// isDamage reports whether a read failed because the data is gone, and not for a passing reason.
func isDamage(err error) bool {
	return errors.Is(err, errDamaged) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
}

// kind begins each header.
type kind struct {
	Magic   [3]byte
	Version uint8
}

// appendHeader adds a struct that begins with a kind, and its checksum.
func appendHeader(dst []byte, header any) []byte {
	start := len(dst)
	dst, err := binary.Append(dst, le, header)
	if err != nil {
		panic("retryid: " + err.Error())
	}
	return le.AppendUint32(dst, crc.Of(dst[start:]))
}

// parseHeader reads what appendHeader wrote. Intact data from another release never passes for damage.
func parseHeader(data []byte, magic [3]byte, header any) error {
	size := binary.Size(header)
	if len(data) < size+4 || [3]byte(data) != magic || le.Uint32(data[size:]) != crc.Of(data[:size]) {
		return errDamaged
	}
	if data[3] != version {
		return fmt.Errorf("it has format version %d, and this release reads only version %d", data[3], version)
	}
	_, err := binary.Decode(data, le, header)
	return err
}

// span is the events after one position, up to and including another.
type span struct{ After, Through Position }

const spanName = "ids-%010d-%020d-%010d-%020d"

func (s span) name(suffix string) string {
	return fmt.Sprintf(spanName, s.After.Epoch, s.After.Seq, s.Through.Epoch, s.Through.Seq) + suffix
}

func parseSpan(name, suffix string) (s span, ok bool) {
	_, err := fmt.Sscanf(name, spanName, &s.After.Epoch, &s.After.Seq, &s.Through.Epoch, &s.Through.Seq)
	return s, err == nil && name == s.name(suffix)
}

type fileHeader struct {
	Kind        kind
	Span        span
	Age         Age
	First       event.Time // when its first id was saved
	Earlier     event.Time // the reach of all ids before the span: the horizon, once those are gone
	Count       uint32
	Level       uint32 // how many merges made it
	FilterWords uint32
	FilterSum   uint32
	FenceSum    uint32
}

// file is the ids of a span, in order of key. It never changes.
type file struct {
	disk.File
	fileHeader
	path   string
	number int      // of a file of recalled ids
	fences []uint64 // each page's first key
	filter filter

	unmergeable bool // a merge could not read it
}

func (h *fileHeader) pages() int { return (int(h.Count) + entriesPerPage - 1) / entriesPerPage }

func (h *fileHeader) pageOffset(page int) int64 {
	return pageBytes + int64(h.FilterWords)*8 + int64(page)*pageBytes
}

func (h *fileHeader) bytes() int64 { return h.pageOffset(h.pages()) + int64(h.pages())*8 }

// fileBytes is the size of a file of that many ids.
func fileBytes(count int) int64 {
	h := fileHeader{Count: uint32(count), FilterWords: uint32(filterWords(count))}
	return h.bytes()
}

func (f *file) readHeader() error {
	page := make([]byte, pageBytes)
	if _, err := f.ReadAt(page, 0); err != nil {
		return err
	}
	return parseHeader(page, fileMagic, &f.fileHeader)
}

// readWords folds n stored words into dst, whose length divides n.
func (f *file) readWords(dst []uint64, offset int64, n int, want uint32) error {
	buf, sum := make([]byte, min(ioBytes, 8*n)), uint32(0)
	for i := 0; i < n; {
		buf = buf[:min(len(buf), 8*(n-i))]
		if _, err := f.ReadAt(buf, offset+8*int64(i)); err != nil {
			return err
		}
		sum = crc.Update(sum, buf)
		fold := n / len(dst)
		for word := range slices.Chunk(buf, 8) {
			dst[i/fold] |= le.Uint64(word)
			i++
		}
	}
	if sum != want {
		return errDamaged
	}
	return nil
}

// readIndex loads the fences, and the filter at the given size.
func (f *file) readIndex(words int) error {
	fences, bits := make([]uint64, f.pages()), make(filter, words)
	if err := f.readWords(fences, f.pageOffset(f.pages()), f.pages(), f.FenceSum); err != nil {
		return err
	}
	if err := f.readWords(bits, pageBytes, int(f.FilterWords), f.FilterSum); err != nil {
		return err
	}
	f.fences, f.filter = fences, bits
	return nil
}

// pageEntries checks a page and returns its entries.
func pageEntries(page []byte) ([]byte, error) {
	count := le.Uint32(page[pageCountAt:])
	if count == 0 || count > entriesPerPage || le.Uint32(page[pageCountAt+4:]) != crc.Of(page[:pageCountAt+4]) {
		return nil, errDamaged
	}
	return page[:count*entryBytes], nil
}

// find reads the one page that can hold key, into buf.
func (f *file) find(key uint64, buf []byte) (Entry, bool, error) {
	page, exact := slices.BinarySearch(f.fences, key)
	if !exact {
		page--
	}
	if page < 0 {
		return Entry{}, false, nil
	}
	if _, err := f.ReadAt(buf, f.pageOffset(page)); err != nil {
		return Entry{}, false, err
	}
	entries, err := pageEntries(buf)
	if err != nil {
		return Entry{}, false, err
	}
	at := entryBytes * sort.Search(len(entries)/entryBytes, func(i int) bool { return le.Uint64(entries[i*entryBytes:]) >= key })
	if at == len(entries) || le.Uint64(entries[at:]) != key {
		return Entry{}, false, nil
	}
	return parseEntry(entries[at:]), true, nil
}

// reader goes through a file in order.
type reader struct {
	file    *file
	next    int // the first page that has not been read
	buf     []byte
	pages   []byte // those of buf that have not been begun
	entries []byte // what is left of the present page; empty at the end
}

// fill moves on to the next page if this one is used up.
func (r *reader) fill() (err error) {
	if len(r.entries) > 0 {
		return nil
	}
	if len(r.pages) == 0 {
		size := min(ioBytes, (r.file.pages()-r.next)*pageBytes)
		if size == 0 {
			return nil
		}
		r.buf = slices.Grow(r.buf[:0], size)[:size]
		if _, err := r.file.ReadAt(r.buf, r.file.pageOffset(r.next)); err != nil {
			return err
		}
		r.pages = r.buf
		r.next += size / pageBytes
	}
	r.entries, err = pageEntries(r.pages)
	r.pages = r.pages[pageBytes:]
	return err
}
