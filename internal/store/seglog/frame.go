package seglog

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/larchpoint/plimsoll/internal/format/crc"
	"github.com/larchpoint/plimsoll/internal/format/varint"
)

// The kinds of frame.
const (
	manifestKind = "PLMF"
	indexKind    = "PLIX"
	markKind     = "PLMK"
	packKind     = "PLPK"
	volumeKind   = "PLVO"
	shelfKind    = "PLSH"
)

var errBadFrame = errors.New("damaged")

// ErrVersion means that the log was written by a release with another format.
var ErrVersion = errors.New("unknown log format")

func encodeFrame(kind string, numbers ...uint64) []byte {
	b := append([]byte(kind), formatVersion)
	for _, n := range numbers {
		b = binary.AppendUvarint(b, n)
	}
	return sealed(b)
}

func sealed(b []byte) []byte { return le.AppendUint32(b, crc.Of(b)) }

// frameBody returns what lies between a frame's version and its checksum.
func frameBody(kind string, b []byte) ([]byte, error) {
	end := len(b) - crc.Size
	if end <= len(kind) || string(b[:len(kind)]) != kind || le.Uint32(b[end:]) != crc.Of(b[:end]) {
		return nil, errBadFrame
	}
	if v := b[len(kind)]; v != formatVersion {
		return nil, fmt.Errorf("%w: version %d, and this release reads version %d", ErrVersion, v, formatVersion)
	}
	return b[len(kind)+1 : end], nil
}

func decodeFrame(kind string, b []byte) (numbers []uint64, err error) {
	body, err := frameBody(kind, b)
	in := varint.NewReader(body)
	for in.Len() > 0 {
		numbers = append(numbers, in.Uint())
	}
	if in.Bad() {
		return nil, errBadFrame
	}
	return numbers, err
}
