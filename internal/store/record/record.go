// Package record frames the small files of a replica's directory, and the messages between replicas.
//
// A record has big-endian integers:
//
//	version (1) | kind (1) | length of head (4) | length of body (4) | head | body | CRC-32C (4)
//
// A file's head is JSON. peermsg.Message describes the head of a message.
package record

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

// Kind says what a record holds. The values are part of the format.
type Kind uint8

// These are the kinds of file and of message.
const (
	State Kind = iota + 1
	Witness
	Checkpoint
	Raft
	Hello
	WantCheckpoint
	WantEntries
	Entries
	Clock
	Copies
	Abridged // a Raft message that leaves blocks out
	_        // release 0.6 sends these two only to a leader that has offered packed files
	_
	GivenUp
	WantAnchor
	Anchor
)

// These are the ways in which reading a record fails.
var (
	ErrDamaged = errors.New("the record is damaged")
	ErrVersion = errors.New("unknown replica format")
)

// Encode returns the pieces of a record, in order. The body is not copied.
func Encode(k Kind, head []byte, body ...[]byte) [][]byte {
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

// Parse reads the record that data starts with. Further bytes may follow, since a file may have been overwritten by a shorter record.
func Parse(data []byte) (k Kind, head, body []byte, err error) {
	if len(data) < recordPrefix {
		return 0, nil, nil, ErrDamaged
	}
	middle := recordPrefix + uint64(binary.BigEndian.Uint32(data[2:]))
	end := middle + uint64(binary.BigEndian.Uint32(data[6:]))
	if end+crc.Size > uint64(len(data)) || binary.BigEndian.Uint32(data[end:]) != crc.Of(data[:end]) {
		return 0, nil, nil, ErrDamaged
	}
	if data[0] != formatVersion {
		return 0, nil, nil, fmt.Errorf("%w: version %d, and this release reads version %d", ErrVersion, data[0], formatVersion)
	}
	return Kind(data[1]), data[recordPrefix:middle], data[middle:end:end], nil
}

// JSON encodes a head. It panics if the head is of a type that JSON cannot hold.
func JSON(v any) []byte {
	data, err := json.Marshal(v)
	if err != nil {
		panic("record: " + err.Error())
	}
	return data
}

// EncodeJSON returns a whole record with a head in JSON.
func EncodeJSON(k Kind, head any, body []byte) []byte {
	return slices.Concat(Encode(k, JSON(head), body)...)
}

// DecodeJSON reads a record of the wanted kind into head, and returns its body.
func DecodeJSON(data []byte, want Kind, head any) ([]byte, error) {
	k, text, body, err := Parse(data)
	if err == nil && (k != want || json.Unmarshal(text, head) != nil) {
		err = ErrDamaged
	}
	return body, err
}
