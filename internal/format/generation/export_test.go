package generation

import (
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/crc"
	"github.com/larchpoint/plimsoll/internal/format/varint"
)

// WithRightCRC makes a block continue some definitions, so that a fuzzer gets past the CRC.
func WithRightCRC(block []byte, before Mark) []byte {
	r := varint.NewReader(block)
	p := readPreface(&r)
	if r.Bad() {
		return block
	}
	if p.from == 0 {
		before = Mark{}
	}
	p.from, p.to.CRC = before.Bytes, crc.Update(before.CRC, p.definitions)
	return append(p.append(nil), r.Take(r.Len())...)
}

// ExpandUnchecked is Table.Expand without the checksum.
func ExpandUnchecked(t *Table, block []byte, c *event.Columns) error {
	_, err := new(expander).expand(t, block, c, false, nil)
	return err
}
