package runs

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/internal/format/crc"
	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// A stored set, as a biller keeps it, is:
//
//	version (1) | wire.Bills with only its names | CRC-32C of the rest (4, big-endian)
const storedVersion = 1

// Encode returns the stored form of the set.
func (s Set) Encode() []byte { return encode(s.Wire()) }

func encode(names []*wire.RunRanges) []byte {
	data, err := proto.MarshalOptions{}.MarshalAppend([]byte{storedVersion}, &wire.Bills{Names: names})
	if err != nil {
		panic("runs: " + err.Error())
	}
	return crc.Seal(data)
}

// EncodeParts returns the set as one or more stored sets, each of at most so many ranges.
func (s Set) EncodeParts(ranges int) [][]byte {
	var parts [][]byte
	var part []*wire.RunRanges
	room := ranges
	for _, r := range s.Wire() {
		for ends := r.Ends; len(ends) > 0; {
			if room == 0 {
				parts, part, room = append(parts, encode(part)), nil, ranges
			}
			taken := min(room, len(ends)/2)
			part = append(part, &wire.RunRanges{Run: r.Run, Ends: ends[:2*taken]})
			ends, room = ends[2*taken:], room-taken
		}
	}
	return append(parts, encode(part))
}

// Decode is the inverse of Encode.
func Decode(data []byte) (Set, error) {
	body, intact := crc.Open(data)
	switch {
	case !intact || len(body) == 0:
		return nil, errors.New("a set of events' names fails its checksum")
	case data[0] != storedVersion:
		return nil, fmt.Errorf("a set of events' names has format version %d, and this release reads version %d", data[0], storedVersion)
	}
	var stored wire.Bills
	if err := proto.Unmarshal(body[1:], &stored); err != nil {
		return nil, fmt.Errorf("a set of events' names: %w", err)
	}
	return SetOf(stored.Names), nil
}
