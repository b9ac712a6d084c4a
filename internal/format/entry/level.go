package entry

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// The fields of wire.Entry that concern levels.
const versionField, raisedFromField = 1, 26

// RaisesLevel reports whether some whole fields of a stored entry say that the entry raises the cell's level.
func RaisesLevel(fields []byte) (raises bool) {
	_ = eachField(fields, func(f field) error { // whoever parses the entry meets any fault
		raises = raises || f.is(raisedFromField, protowire.VarintType)
		return nil
	})
	return raises
}

// AtFirstVersion returns a copy of a stored entry that a reader which knows no levels can parse.
// Of two values for one field, protobuf takes the last.
func AtFirstVersion(data []byte) []byte {
	return appendNumber(slices.Clip(data), versionField, wire.EntryVersion)
}
