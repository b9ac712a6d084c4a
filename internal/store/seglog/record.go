package seglog

import (
	"encoding/binary"
	"errors"
	"io"

	"github.com/larchpoint/plimsoll/internal/format/crc"
)

const (
	formatVersion = 1
	headerBytes   = 38
	versionAt     = 4
	// readAhead covers the distance between two index points and a few small entries more.
	readAhead = 2 * pointStride
)

var le = binary.LittleEndian

// header is the fixed part of a record.
type header struct {
	kind                uint8
	length, dataCRC     uint32
	index, term, synced uint64
}

func (h header) recordBytes() int64 { return headerBytes + int64(h.length) }

func headerCRC(id uint64, offset int64, head []byte) uint32 {
	place := (id<<40 ^ uint64(offset)) * 0x9E3779B97F4A7C15
	return crc.Update(uint32(place>>32), head[versionAt:headerBytes])
}

// appendHeader appends the header of e for the given place.
func appendHeader(dst []byte, id uint64, offset int64, e *Entry, synced uint64) []byte {
	start := len(dst)
	dst = append(dst, 0, 0, 0, 0, formatVersion, e.Type)
	dst = le.AppendUint32(dst, uint32(len(e.Data)))
	dst = le.AppendUint64(le.AppendUint64(le.AppendUint64(dst, e.Index), e.Term), synced)
	dst = le.AppendUint32(dst, crc.Of(e.Data))
	le.PutUint32(dst[start:], headerCRC(id, offset, dst[start:]))
	return dst
}

// appendRecords appends the records of a file that is never the log's last. The first byte of dst belongs at the given offset.
func appendRecords(dst []byte, id uint64, offset int64, entries []Entry) []byte {
	for i := range entries {
		dst = append(appendHeader(dst, id, offset+int64(len(dst)), &entries[i], 0), entries[i].Data...)
	}
	return dst
}

// scanner walks the records of one segment. It passes over bytes that cannot be read. Buffers
// are never reused, so the data it returns belongs to the caller.
type scanner struct {
	file   io.ReaderAt
	id     uint64
	offset int64
	buf    []byte // what has been read from offset on
	unread error  // why bytes that were asked for could not be read, until the caller clears it
}

// peek returns the next n bytes, or nil if the file does not have them.
func (c *scanner) peek(n int) []byte {
	if len(c.buf) < n {
		buf := make([]byte, max(n+headerBytes, readAhead))
		have := copy(buf, c.buf)
		got, err := c.file.ReadAt(buf[have:], c.offset+int64(have))
		if c.buf = buf[:have+got]; len(c.buf) < n {
			if err != nil && !errors.Is(err, io.EOF) {
				c.unread = err
			}
			return nil
		}
	}
	return c.buf[:n:n]
}

func (c *scanner) skip(n int64) {
	c.offset += n
	c.buf = c.buf[min(n, int64(len(c.buf))):]
}

// header returns the header at the scanner, if an intact one is there.
func (c *scanner) header() (header, bool) {
	b := c.peek(headerBytes)
	if b == nil || b[versionAt] != formatVersion || le.Uint32(b) != headerCRC(c.id, c.offset, b) {
		return header{}, false
	}
	h := header{
		kind: b[5], length: le.Uint32(b[6:]), index: le.Uint64(b[10:]), term: le.Uint64(b[18:]),
		synced: le.Uint64(b[26:]), dataCRC: le.Uint32(b[34:]),
	}
	return h, h.length <= MaxEntryBytes
}

// data returns the data of the record at the scanner, if it is intact.
func (c *scanner) data(h header) ([]byte, bool) {
	b := c.peek(int(h.recordBytes()))
	if b == nil || crc.Of(b[headerBytes:]) != h.dataCRC {
		return nil, false
	}
	if h.length == 0 {
		return nil, true
	}
	return b[headerBytes:], true
}

// scan calls visit, with the scanner on it, for each intact header before size.
func (c *scanner) scan(size int64, visit func(header)) {
	for h, ok := c.find(size); ok; h, ok = c.find(size) {
		visit(h)
		c.skip(h.recordBytes())
	}
}

// find moves to the first intact header before size. It finds its way past damage by trying every offset.
func (c *scanner) find(size int64) (header, bool) {
	const sector = 512
	for c.offset+headerBytes <= size {
		if h, ok := c.header(); ok {
			return h, true
		} else if len(c.buf) < headerBytes {
			c.skip(sector - c.offset%sector) // the device refuses to read here
		} else {
			c.skip(1)
		}
	}
	return header{}, false
}
