// Package varint reads the varints and byte strings that the binary formats are made of.
package varint

import (
	"encoding/binary"
	"math"
)

// AppendSized appends the length of s and then its bytes, as [Reader.Sized] reads them.
func AppendSized[S ~string | ~[]byte](dst []byte, s S) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(s))), s...)
}

// Reader consumes a byte slice. After the first fault it is bad and reads only empty values, so a
// decoder need ask only once, at the end. The bytes that it returns point into its input.
type Reader struct {
	data []byte
	at   int // past the end after a fault
}

// NewReader returns a Reader of data.
func NewReader(data []byte) Reader { return Reader{data: data} }

// Len returns how many bytes are left, which is none after a fault.
func (r *Reader) Len() int { return max(len(r.data)-r.at, 0) }

// Bad reports whether a read or a check has failed.
func (r *Reader) Bad() bool { return r.at > len(r.data) }

// Done reports whether all of the input was read without a fault.
func (r *Reader) Done() bool { return r.at == len(r.data) }

// Check makes the reader bad unless ok, which it returns.
func (r *Reader) Check(ok bool) bool {
	if !ok {
		r.at = math.MaxInt
	}
	return ok
}

// Uint reads an unsigned varint. It is small enough to be inlined, which a block's shapes rely on
// for their speed.
func (r *Reader) Uint() (v uint64) {
	for shift := 0; r.at < len(r.data); shift += 7 {
		b := uint64(r.data[r.at])
		if shift == 63 && b > 1 {
			break
		}
		r.at++
		if v |= b & 0x7F << (shift & 63); b < 0x80 {
			return v
		}
	}
	r.at = math.MaxInt
	return 0
}

// UpTo reads an unsigned varint. One above limit is a fault.
func (r *Reader) UpTo(limit int) int { return r.Limit(r.Uint(), limit) }

// Limit is the check of UpTo. A hot loop calls it on the result of Uint, so that both are inlined.
func (r *Reader) Limit(v uint64, limit int) int {
	if !r.Check(limit >= 0 && v <= uint64(limit)) {
		return 0
	}
	return int(v)
}

// Int reads a signed varint.
func (r *Reader) Int() int64 {
	v := r.Uint()
	return int64(v>>1) ^ -int64(v&1)
}

// Take reads n bytes.
func (r *Reader) Take(n int) []byte {
	if !r.Check(0 <= n && n <= len(r.data)-r.at) {
		return nil
	}
	r.at += n
	return r.data[r.at-n : r.at]
}

// Peek returns the next eight bytes as a little-endian number, with zeros for any past the end. It consumes none.
func (r *Reader) Peek() (v uint64) {
	if len(r.data)-r.at >= 8 {
		return binary.LittleEndian.Uint64(r.data[r.at:])
	}
	for i := len(r.data) - 1; i >= r.at; i-- {
		v = v<<8 | uint64(r.data[i])
	}
	return v
}

// Skip passes n bytes.
func (r *Reader) Skip(n int) {
	if r.Check(uint(n) <= uint(r.Len())) {
		r.at += n
	}
}

// Sized reads a length and then that many bytes.
func (r *Reader) Sized() []byte { return r.Take(r.UpTo(r.Len())) }
