package entry

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// The fields of wire.ReadFrame and wire.Logged that hold entries.
const (
	entriesField = 3
	entryField   = 2
)

// FrameParts returns pieces that join into the encoding of frame with the given entries.
// The pieces point to the entries' bytes and do not copy them.
func FrameParts(frame *wire.ReadFrame, entries []*wire.Logged) ([][]byte, error) {
	head, err := proto.Marshal(frame)
	if err != nil {
		return nil, err
	}
	parts := append(make([][]byte, 0, 1+2*len(entries)), head)
	for _, l := range entries {
		inner, err := proto.Marshal(&wire.Logged{Index: l.Index, Skip: l.Skip, Beyond: l.Beyond, Partial: l.Partial})
		if err != nil {
			return nil, err
		}
		inner = appendLength(inner, entryField, len(l.Entry))
		parts = append(parts, append(appendLength(nil, entriesField, len(inner)+len(l.Entry)), inner...), l.Entry)
	}
	return parts, nil
}

func appendLength(dst []byte, n protowire.Number, length int) []byte {
	return protowire.AppendVarint(protowire.AppendTag(dst, n, protowire.BytesType), uint64(length))
}

// ParseFrame is proto.Unmarshal, except that the entries' bytes point into data.
func ParseFrame(data []byte, frame *wire.ReadFrame) error {
	frame.Reset()
	merge := proto.UnmarshalOptions{Merge: true}
	err := eachField(data, func(f field) error {
		if !f.is(entriesField, protowire.BytesType) {
			return merge.Unmarshal(f.whole, frame)
		}
		logged := new(wire.Logged)
		frame.Entries = append(frame.Entries, logged)
		return eachField(f.bytes, func(f field) error {
			if !f.is(entryField, protowire.BytesType) {
				return merge.Unmarshal(f.whole, logged)
			}
			logged.Entry = f.bytes
			return nil
		})
	})
	if err != nil {
		return fmt.Errorf("malformed read frame: %w", err)
	}
	return nil
}
