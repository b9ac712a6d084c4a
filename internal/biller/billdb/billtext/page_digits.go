package billtext

import (
	"encoding/binary"
	"math/bits"
)

// digitWriter packs a page's digits and letters, two to a byte. It stores eight bytes at a time, with no branch on a number's length.
type digitWriter struct {
	data   []byte // with room to spare
	halves uint   // of bytes, so far
	last   uint64 // the half that has no partner, in the highest bits, or else 0
}

// noLetter stands for the lack of one. As a digit it would be 0.
const noLetter = 'a' - 10

// fourDigits has each number below 10,000 with four bits for each decimal digit.
var fourDigits = func() (table [1e4]uint16) {
	for n := range uint16(len(table)) {
		table[n] = n/1000<<12 | n/100%10<<8 | n/10%10<<4 | n%10
	}
	return table
}()

func eightDigits(n uint32) uint64 {
	return uint64(fourDigits[n/1e4%1e4])<<16 | uint64(fourDigits[n%1e4])
}

// add adds a letter, and then a number.
func (w *digitWriter) add(letter byte, n uint64) {
	if n >= 1e8 {
		w.add(letter, n/1e8)
		w.put(eightDigits(uint32(n%1e8)), 8)
		return
	}
	digits := eightDigits(uint32(n))
	count := uint(bits.Len64(digits|1)+3) / 4
	if letter != noLetter {
		digits, count = digits|uint64(letter-noLetter)<<(4*count&63), count+1
	}
	w.put(digits, count)
}

// addText adds any digits and letters.
func (w *digitWriter) addText(text string) {
	for _, c := range []byte(text) {
		if c <= '9' {
			w.put(uint64(c-'0'), 1)
		} else {
			w.put(uint64(c-noLetter), 1)
		}
	}
}

// put adds the lowest halves of a value, from 1 to 14 of them.
func (w *digitWriter) put(value uint64, count uint) {
	at, filled := w.halves/2, w.halves%2+count
	if at+8 > uint(len(w.data)) {
		w.data = append(w.data, make([]byte, len(w.data)+64)...)
	}
	value = w.last | value<<((64-4*filled)&63)
	binary.BigEndian.PutUint64(w.data[at:], value)
	w.halves, w.last = w.halves+count, value<<(filled/2*8&63)
}

// end appends the bytes, and begins again.
func (w *digitWriter) end(dst []byte) []byte {
	if w.halves%2 == 1 {
		w.addText(filling)
	}
	dst, w.halves = append(dst, w.data[:w.halves/2]...), 0
	return dst
}
