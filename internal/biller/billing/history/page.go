package history

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/snappy"

	"github.com/larchpoint/plimsoll/internal/format/crc"
	"github.com/larchpoint/plimsoll/internal/format/varint"
)

// A file is pages that never change. Each has the numbers from one more than the page before up to
// its Last, and says so itself, so that a missing page is noticed.
//
//	page    version (1) | file (8) | first (8) | last (8) | content, as a Snappy block | CRC-32C (4)
//	record  locator (8) | length (varint) | body
//
// The content of a run's page is records, in order of locator. Fixed numbers are big-endian.
const (
	// formatVersion 5 may have steps with a down, and batches and boots of level 3. Version 4 is the same without
	// those, and version 3 also lacks boots, changes and marks.
	formatVersion, oldestVersion = 5, 3
	headerBytes                  = 1 + 3*8
	// pageBytes is the content at which a run's page ends.
	pageBytes = 24 << 10
)

// End is the Last of every file's last page.
const End = math.MaxInt64

// ErrBadState marks saved state that is damaged, missing, or of an unknown version.
var ErrBadState = errors.New("the saved billing state cannot be read")

// Page is part of a file.
type Page struct {
	File, Last int64
	Data       []byte
	// Passing tells a Store that the file lasts only until a later save, and that Find is never asked about it.
	Passing bool
}

var packing = sync.Pool{New: func() any { return new([]byte) }}

// NewPage packs the content for the numbers from first to last.
func NewPage(file, first, last int64, content []byte) Page {
	room := packing.Get().(*[]byte)
	defer packing.Put(room)
	most := headerBytes + snappy.MaxEncodedLen(len(content)) + crc.Size
	*room = slices.Grow((*room)[:0], most)
	data := (*room)[:most]
	data[0] = formatVersion
	binary.BigEndian.PutUint64(data[1:], uint64(file))
	binary.BigEndian.PutUint64(data[9:], uint64(first))
	binary.BigEndian.PutUint64(data[17:], uint64(last))
	// snappy.Encode takes about twice as long, to save 3%.
	data = data[:headerBytes+len(s2.EncodeSnappy(data[headerBytes:], content))]
	data = crc.Seal(data)
	return Page{File: file, Last: last, Data: append([]byte(nil), data...)}
}

// Open checks a page, and returns its first number and its content.
func (p Page) Open() (first int64, content []byte, err error) {
	body, intact := crc.Open(p.Data)
	if !intact || len(body) < headerBytes {
		return 0, nil, p.fault("its checksum is wrong")
	}
	if p.Data[0] < oldestVersion || p.Data[0] > formatVersion {
		return 0, nil, p.fault(fmt.Sprintf("it has format version %d, and this release reads versions %d to %d", p.Data[0], oldestVersion, formatVersion))
	}
	if binary.BigEndian.Uint64(p.Data[1:]) != uint64(p.File) || binary.BigEndian.Uint64(p.Data[17:]) != uint64(p.Last) {
		return 0, nil, p.fault("it belongs elsewhere")
	}
	if content, err = snappy.Decode(nil, body[headerBytes:]); err != nil {
		return 0, nil, p.fault(err.Error())
	}
	return int64(binary.BigEndian.Uint64(p.Data[9:])), content, nil
}

func (p Page) fault(why string) error {
	return fmt.Errorf("%w: page %d of file %d: %s", ErrBadState, p.Last, p.File, why)
}

func missing(file, number int64) error {
	return fmt.Errorf("%w: file %d lacks the page for %d", ErrBadState, file, number)
}

// AppendRecord adds a record to a list of them. A locator is not negative.
func AppendRecord(records []byte, locator int64, body []byte) []byte {
	return varint.AppendSized(binary.BigEndian.AppendUint64(records, uint64(locator)), body)
}

// cutRecord returns the first of some records, and its length, which is 0 if it is malformed.
func cutRecord(records []byte) (locator int64, body []byte, n int) {
	r := varint.NewReader(records)
	head, body := r.Take(8), r.Sized()
	if r.Bad() {
		return 0, nil, 0
	}
	return int64(binary.BigEndian.Uint64(head)), body, len(records) - r.Len()
}

// FirstRecord returns the first of some well-formed records, as AppendRecord wrote it.
func FirstRecord(records []byte) []byte {
	_, _, n := cutRecord(records)
	return records[:n]
}

// Visit is called with records. The body is valid only during the call.
type Visit func(locator int64, body []byte) error

var errMalformed = fmt.Errorf("%w: a record is malformed", ErrBadState)

// EachRecord visits a list of records.
func EachRecord(records []byte, visit Visit) error {
	for len(records) > 0 {
		locator, body, n := cutRecord(records)
		if n == 0 {
			return errMalformed
		}
		if err := visit(locator, body); err != nil {
			return err
		}
		records = records[n:]
	}
	return nil
}

// pager cuts records, which come in order, into pages. Those of one locator share a page.
type pager struct {
	file, first, last int64
	content           []byte
	pages             []Page
}

func (p *pager) add(locator int64, record []byte) {
	if len(p.content) >= pageBytes && locator > p.last {
		p.cut(p.last)
	}
	p.content = append(p.content, record...)
	p.last = locator
}

func (p *pager) cut(last int64) {
	p.pages = append(p.pages, NewPage(p.file, p.first, last, p.content))
	p.first, p.content = last+1, p.content[:0]
}

// Scanner reads a file's pages in order, and checks that none is missing.
type Scanner struct {
	Store Store
	File  int64
	From  int64 // the number whose page comes next
	Ahead int   // how many pages to ask for at once
	pages []Page
	done  bool
}

// Next returns the content of the next page, or false after the last.
func (s *Scanner) Next() (content []byte, ok bool, err error) {
	if s.done {
		return nil, false, nil
	}
	if len(s.pages) == 0 {
		if s.pages, err = s.Store.Scan(s.File, s.From, s.Ahead); err != nil {
			return nil, false, err
		}
	}
	if len(s.pages) == 0 {
		return nil, false, missing(s.File, s.From)
	}
	page := s.pages[0]
	first, content, err := page.Open()
	if err != nil {
		return nil, false, err
	}
	if first > s.From {
		return nil, false, missing(s.File, s.From)
	}
	s.pages, s.From, s.done = s.pages[1:], page.Last+1, page.Last == End
	return content, true, nil
}
