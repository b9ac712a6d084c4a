package journal

import (
	"errors"
	"fmt"
	"hash/crc32"
	"math/bits"
	"slices"
	"sort"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// An id file is pages of entries in order of key. It is never synced, and never read by another
// process: each start rebuilds it from the segments.
//
//	page:   102 entries | unused (8) | count (4) | CRC-32C of the rest (4)
//	entry:  key (8) | time (8) | original time (8) | seq (8) | epoch (4) | content (4)
const (
	idBytes     = 40
	idPageBytes = 4096
	idPageCount = idPageBytes - 8 // the offset of the count
	idsPerPage  = idPageCount / idBytes
	idIOBytes   = 32 * idPageBytes
)

var errIDPage = errors.New("a page of remembered ids is damaged")

// idFile holds ids that did not fit in memory.
type idFile struct {
	disk.File
	path   string
	count  int
	fences []uint64 // each page's first key
	filter idFilter
	level  int // how many merges made it
	oldest event.Time
	idAge
}

func appendID(dst []byte, key uint64, r *firstResult) []byte {
	for _, field := range [...]uint64{key, uint64(r.Time), uint64(r.original), uint64(r.Seq), uint64(r.Epoch) | uint64(r.content)<<32} {
		dst = le.AppendUint64(dst, field)
	}
	return dst
}

func parseID(entry []byte) firstResult {
	time, original := event.Time(le.Uint64(entry[8:])), event.Time(le.Uint64(entry[16:]))
	return newFirstResult(event.Epoch(le.Uint32(entry[32:])), event.Seq(le.Uint64(entry[24:])), time, original, le.Uint32(entry[36:]))
}

// pageEntries checks a page and returns its entries.
func pageEntries(page []byte) ([]byte, error) {
	count := le.Uint32(page[idPageCount:])
	if count == 0 || count > idsPerPage || le.Uint32(page[idPageCount+4:]) != crc32.Checksum(page[:idPageCount+4], castagnoli) {
		return nil, errIDPage
	}
	return page[:count*idBytes], nil
}

// find reads the one page that can hold key, into buf.
func (f *idFile) find(key uint64, buf []byte) (r firstResult, ok bool, err error) {
	page, exact := slices.BinarySearch(f.fences, key)
	if !exact {
		page--
	}
	if page < 0 {
		return r, false, nil
	}
	if _, err = f.ReadAt(buf, int64(page)*idPageBytes); err == nil {
		buf, err = pageEntries(buf)
	}
	if err != nil {
		return r, false, fmt.Errorf("%s: %w", f.path, err)
	}
	buf = buf[idBytes*sort.Search(len(buf)/idBytes, func(i int) bool { return le.Uint64(buf[i*idBytes:]) >= key }):]
	if len(buf) == 0 || le.Uint64(buf) != key {
		return r, false, nil
	}
	return parseID(buf), true, nil
}

func (f *idFile) discard(files disk.FS) {
	if f.File != nil {
		_, _ = f.Close(), files.Remove(f.path) // the next start removes whatever is left
	}
}

// idWriter fills a file. Of entries with one key it keeps the first.
type idWriter struct {
	*idFile
	buf     []byte
	written int64
	last    uint64
}

func (w *idWriter) add(entry []byte) error {
	key := le.Uint64(entry)
	if w.count > 0 && key == w.last {
		return nil
	}
	if w.count%idsPerPage == 0 {
		w.fences = append(w.fences, key)
	}
	w.filter.add(key)
	w.buf, w.last, w.count = append(w.buf, entry...), key, w.count+1
	if w.count%idsPerPage == 0 {
		if w.endPage(); len(w.buf) == idIOBytes {
			return w.flush()
		}
	}
	return nil
}

func (w *idWriter) endPage() {
	used := len(w.buf) % idPageBytes
	w.buf = le.AppendUint32(append(w.buf, make([]byte, idPageCount-used)...), uint32(used/idBytes))
	w.buf = le.AppendUint32(w.buf, crc32.Checksum(w.buf[len(w.buf)-idPageCount-4:], castagnoli))
}

// flush ends the last page, and so the file, unless that page is full.
func (w *idWriter) flush() error {
	if len(w.buf)%idPageBytes != 0 {
		w.endPage()
	}
	_, err := w.WriteAt(w.buf, w.written)
	w.buf, w.written = w.buf[:0], w.written+int64(len(w.buf))
	return err
}

// idReader goes through a file in order.
type idReader struct {
	file    *idFile
	read    int64
	buf     []byte
	pages   []byte // those of buf that have not been begun
	entries []byte // what is left of the present page; empty at the end
}

// fill moves on to the next page if this one is used up.
func (r *idReader) fill() (err error) {
	if len(r.entries) > 0 {
		return nil
	}
	if len(r.pages) == 0 {
		size := min(idIOBytes, int64(len(r.file.fences))*idPageBytes-r.read)
		if size == 0 {
			return nil
		}
		r.buf = slices.Grow(r.buf[:0], int(size))[:size]
		if _, err := r.file.ReadAt(r.buf, r.read); err != nil {
			return err
		}
		r.pages, r.read = r.buf, r.read+size
	}
	r.entries, err = pageEntries(r.pages)
	r.pages = r.pages[idPageBytes:]
	return err
}

// idFilter is a Bloom filter that sets four bits in one word. A key's high bits choose the word,
// so the filter can be halved without its keys.
type idFilter []uint64

// newIDFilter has at least twelve bits for each key, if the limit allows.
func newIDFilter(keys int) idFilter {
	return make(idFilter, min(1<<bits.Len(uint(keys*12/64)), idFilterBytes/2/8))
}

func (f idFilter) bits(key uint64) (word *uint64, mask uint64) {
	i, _ := bits.Mul64(key, uint64(len(f)))
	return &f[i], 1<<(key&63) | 1<<(key>>6&63) | 1<<(key>>12&63) | 1<<(key>>18&63)
}

func (f idFilter) add(key uint64) {
	word, mask := f.bits(key)
	*word |= mask
}

func (f idFilter) mayHave(key uint64) bool {
	word, mask := f.bits(key)
	return *word&mask == mask
}

func (f idFilter) halved() idFilter {
	half := make(idFilter, len(f)/2)
	for i := range half {
		half[i] = f[2*i] | f[2*i+1]
	}
	return half
}
