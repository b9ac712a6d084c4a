package consensus

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/larchpoint/plimsoll/internal/format/crc"
)

const (
	formatVersion = 1
	recordPrefix  = 10
)

// kind says what a record holds. The values are part of the format.
type kind uint8

const (
	kindState kind = iota + 1
	kindWitness
	kindCheckpoint
	kindRaft
	kindHello
	kindWantCheckpoint
	kindWantEntries
	kindEntries
	kindClock
	kindCopies
	kindAbridged // a kindRaft message that leaves blocks out
	kindWantParcel
	kindParcel
	kindGivenUp
	kindWantAnchor
	kindAnchor
)

var (
	errDamaged = errors.New("the record is damaged")
	errVersion = errors.New("unknown replica format")
)

// record returns the parts of a record. The body is not copied.
func record(k kind, head []byte, body ...[]byte) [][]byte {
	size := 0
	for _, part := range body {
		size += len(part)
	}
	prefix := binary.BigEndian.AppendUint32([]byte{formatVersion, byte(k)}, uint32(len(head)))
	parts := append([][]byte{binary.BigEndian.AppendUint32(prefix, uint32(size)), head}, body...)
	var sum uint32
	for _, part := range parts {
		sum = crc.Update(sum, part)
	}
	return append(parts, binary.BigEndian.AppendUint32(nil, sum))
}

// parseRecord reads the record that data starts with. A file that was overwritten by a shorter
// record has more bytes after it.
func parseRecord(data []byte) (k kind, head, body []byte, err error) {
	if len(data) < recordPrefix {
		return 0, nil, nil, errDamaged
	}
	middle := recordPrefix + uint64(binary.BigEndian.Uint32(data[2:]))
	end := middle + uint64(binary.BigEndian.Uint32(data[6:]))
	if end+crc.Size > uint64(len(data)) || binary.BigEndian.Uint32(data[end:]) != crc.Of(data[:end]) {
		return 0, nil, nil, errDamaged
	}
	if data[0] != formatVersion {
		return 0, nil, nil, fmt.Errorf("%w: version %d, and this release reads version %d", errVersion, data[0], formatVersion)
	}
	return kind(data[1]), data[recordPrefix:middle], data[middle:end:end], nil
}

func mustJSON(v any) []byte {
	data, err := json.Marshal(v)
	if err != nil {
		panic("consensus: " + err.Error())
	}
	return data
}

func encodeJSON(k kind, head any, body []byte) []byte {
	return slices.Concat(record(k, mustJSON(head), body)...)
}

func decodeJSON(data []byte, want kind, head any) ([]byte, error) {
	k, text, body, err := parseRecord(data)
	if err == nil && (k != want || json.Unmarshal(text, head) != nil) {
		err = errDamaged
	}
	return body, err
}
