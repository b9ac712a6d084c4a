package entry

import (
	"google.golang.org/protobuf/encoding/protowire"
)

// raisedFromField is the number of wire.Entry.RaisedFrom.
const raisedFromField = 26

// RaisesLevel reports whether some whole fields of a stored entry say that the entry raises the cell's level.
func RaisesLevel(fields []byte) (raises bool) {
	_ = eachField(fields, func(f field) error { // whoever parses the entry meets any fault
		raises = raises || f.is(raisedFromField, protowire.VarintType)
		return nil
	})
	return raises
}
