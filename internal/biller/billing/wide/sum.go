// Package wide has the integers that a bill is summed in, which cannot overflow.
package wide

import (
	"encoding/binary"
	"math/big"
	"math/bits"
	"slices"
	"strconv"

	"github.com/larchpoint/plimsoll/internal/format/varint"
)

// Sum is a 192-bit two's complement number, low word first. It has room for 2^64 products of an
// int64 and a stretch of time.
type Sum [3]uint64

// Add adds v to the sum.
func (s *Sum) Add(v Sum) { s.add(v[0], v[1], v[2]) }

// AddFrom is Add, with no copy of v.
func (s *Sum) AddFrom(v *Sum) { s.add(v[0], v[1], v[2]) }

func (s *Sum) add(low, middle, high uint64) {
	var carry uint64
	s[0], carry = bits.Add64(s[0], low, 0)
	s[1], carry = bits.Add64(s[1], middle, carry)
	s[2] += high + carry
}

// AddProduct adds a × b to the sum.
func (s *Sum) AddProduct(a, b int64) {
	high, low := bits.Mul64(uint64(a), uint64(b))
	high -= uint64(b)&uint64(a>>63) + uint64(a)&uint64(b>>63)
	s.add(low, high, uint64(int64(high)>>63))
}

func (s *Sum) small() bool {
	sign := uint64(int64(s[0]) >> 63)
	return s[1] == sign && s[2] == sign
}

// OfInt returns n as a Sum.
func OfInt(n int64) Sum { return Sum{uint64(n), uint64(n >> 63), uint64(n >> 63)} }

// SetInt makes the sum n. Go keeps no array in registers, so this is much faster than assigning OfInt.
func (s *Sum) SetInt(n int64) { s[0], s[1], s[2] = uint64(n), uint64(n>>63), uint64(n>>63) }

// IsZero reports whether the sum is 0.
func (s *Sum) IsZero() bool { return s[0]|s[1]|s[2] == 0 }

// Int64 returns the sum's value if it fits, and otherwise 0.
func (s *Sum) Int64() (n int64, fits bool) {
	if !s.small() {
		return 0, false
	}
	return int64(s[0]), true
}

// Times returns the product of the sum and n.
func (s Sum) Times(n int64) (product Sum) {
	product.AddTimes(&s, n)
	return product
}

// AddTimes adds v × n to the sum.
func (s *Sum) AddTimes(v *Sum, n int64) {
	if v.small() {
		s.AddProduct(int64(v[0]), n)
	} else {
		s.Add(Of(new(big.Int).Mul(v.Big(), big.NewInt(n))))
	}
}

// Big returns the sum's value.
func (s Sum) Big() *big.Int {
	if s.small() {
		return big.NewInt(int64(s[0]))
	}
	raw := make([]byte, 0, 24)
	for _, word := range slices.Backward(s[:]) {
		raw = binary.BigEndian.AppendUint64(raw, word)
	}
	n := new(big.Int).SetBytes(raw)
	if int64(s[2]) < 0 {
		n.Sub(n, new(big.Int).Lsh(big.NewInt(1), 192))
	}
	return n
}

// AppendDecimal appends the sum's digits.
func (s Sum) AppendDecimal(dst []byte) []byte {
	if s.small() {
		return strconv.AppendInt(dst, int64(s[0]), 10)
	}
	return s.Big().Append(dst, 10)
}

// Append encodes a sum as three signed varints.
// It may overwrite a few bytes of dst's spare capacity.
func (s *Sum) Append(dst []byte) []byte {
	if s[0]>>41|s[1]|s[2] == 0 { // the usual sum, with no branch on its length
		v := s[0] << 1
		more := (bits.Len64(v|1) - 1) * 37 >> 8 // over 7
		v = v&0xfffffff | v>>28<<32
		v = v&0x00003fff00003fff | v&0x0fffc0000fffc000<<2
		v = v&0x007f007f007f007f | v&0x3f803f803f803f80<<1
		return binary.LittleEndian.AppendUint64(dst, v|0x8080808080&(1<<(8*more&63)-1))[:len(dst)+more+3]
	}
	dst = binary.AppendVarint(dst, int64(s[0]))
	if s[1]|s[2] == 0 {
		return append(dst, 0, 0)
	}
	return binary.AppendVarint(binary.AppendVarint(dst, int64(s[1])), int64(s[2]))
}

// Read decodes what Append wrote.
func Read(r *varint.Reader) Sum { return Sum{uint64(r.Int()), uint64(r.Int()), uint64(r.Int())} }

// Of returns the low 192 bits of n.
func Of(n *big.Int) (s Sum) {
	mask := new(big.Int).SetUint64(1<<64 - 1)
	for i := range s {
		s[i] = new(big.Int).And(new(big.Int).Rsh(n, uint(64*i)), mask).Uint64()
	}
	return s
}
