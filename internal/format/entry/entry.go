// Package entry reads the payload of a log entry, a wire.Entry, without copying its blocks,
// and turns it into what readers see: notices and manifests.
package entry

import (
	"errors"
	"fmt"
	"math"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// Entry is a parsed entry. The zero value is ready, and Parse reuses its memory.
type Entry struct {
	wire.Entry           // every field but Batches
	Landings   []Landing // in place of Batches
	Events     uint32    // in all landings
	rest       []byte
}

const batchesField = 6

// Parse replaces e with the entry in data, which must not change while e is in use.
func (e *Entry) Parse(data []byte) error {
	e.Landings, e.Events, e.rest = e.Landings[:0], 0, e.rest[:0]
	err := eachField(data, func(f field) error {
		if !f.is(batchesField, protowire.BytesType) {
			e.rest = append(e.rest, f.whole...)
			return nil
		}
		var l Landing
		if err := l.parse(f.bytes); err != nil {
			return err
		}
		if l.Count > event.MaxColumnEvents || l.Count > math.MaxUint32-e.Events {
			return errors.New("too many events")
		}
		e.Landings, e.Events = append(e.Landings, l), e.Events+l.Count
		return nil
	})
	if err == nil {
		err = proto.Unmarshal(e.rest, &e.Entry)
	}
	switch {
	case err != nil:
		return fmt.Errorf("malformed log entry: %w", err)
	case e.Version != wire.EntryVersion && e.Version != wire.RaisingEntryVersion:
		return fmt.Errorf("the log entry has format version %d, and this release reads up to version %d", e.Version, wire.RaisingEntryVersion)
	case e.LevelAfter() > cell.HighestLevel:
		return fmt.Errorf("the log entry is of level %d, and this release reads up to level %d", e.Level, cell.HighestLevel)
	}
	return nil
}

// field is one protobuf field, whose value is in number or in bytes.
type field struct {
	tag    uint64
	number uint64
	bytes  []byte
	whole  []byte // with the tag
}

func (f field) is(n protowire.Number, kind protowire.Type) bool {
	return f.tag == protowire.EncodeTag(n, kind)
}

// eachField exists because the generated decoder copies every bytes field.
func eachField(data []byte, visit func(field) error) error {
	for len(data) > 0 {
		number, kind, head := protowire.ConsumeTag(data)
		if head < 0 {
			return protowire.ParseError(head)
		}
		f := field{tag: protowire.EncodeTag(number, kind)}
		var size int
		switch kind {
		case protowire.VarintType:
			f.number, size = protowire.ConsumeVarint(data[head:])
		case protowire.Fixed64Type:
			f.number, size = protowire.ConsumeFixed64(data[head:])
		case protowire.BytesType:
			f.bytes, size = protowire.ConsumeBytes(data[head:])
		default:
			size = protowire.ConsumeFieldValue(number, kind, data[head:])
		}
		if size < 0 {
			return protowire.ParseError(size)
		}
		f.whole, data = data[:head+size], data[head+size:]
		if err := visit(f); err != nil {
			return err
		}
	}
	return nil
}
