// Package crc is the CRC-32C of every stored format and frame, and the envelope that several share:
//
//	body | CRC-32C of the body (4, big-endian)
package crc

import (
	"encoding/binary"
	"hash/crc32"
)

// Size is the bytes of a checksum.
const Size = crc32.Size

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Of returns the checksum of data.
func Of(data []byte) uint32 { return crc32.Checksum(data, castagnoli) }

// Update returns the checksum of what sum covers, followed by data.
func Update(sum uint32, data []byte) uint32 { return crc32.Update(sum, castagnoli, data) }

// Seal appends its checksum to body.
func Seal(body []byte) []byte { return binary.BigEndian.AppendUint32(body, Of(body)) }

// Open is the inverse of Seal. It reports whether the checksum is there and right.
func Open(sealed []byte) (body []byte, intact bool) {
	end := len(sealed) - Size
	if end < 0 || binary.BigEndian.Uint32(sealed[end:]) != Of(sealed[:end]) {
		return nil, false
	}
	return sealed[:end], true
}
