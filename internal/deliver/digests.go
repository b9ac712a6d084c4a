package deliver

import (
	"encoding/binary"
	"errors"
	"math/big"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/deliver/state"
)

// rowKey is what a row's id is made of.
type rowKey struct {
	window event.Time
	tenant string
	part   int
}

// digester hashes the amounts of rows. States keep its results, so they must never change.
type digester struct{ scratch []byte }

// digest adds up a hash of each entry, so that the order of maps and lines does not matter.
func (d *digester) digest(row *bills.Row) (sum uint64) {
	for i := range row.Lines {
		line := &row.Lines[i]
		var dimensions uint64
		for name, value := range line.Dimensions {
			dimensions += xxh3.HashStringSeed(value, xxh3.HashString(name))
		}
		add := func(kind byte, name string, amount *big.Int) {
			if amount != nil && amount.Sign() != 0 {
				d.scratch = append(append(amount.Append(d.scratch[:0], 16), kind), name...)
				sum += xxh3.HashSeed(d.scratch, dimensions)
			}
		}
		add('R', "", line.RunningUS)
		add('C', "", line.VCPUMilliUS)
		add('M', "", line.MemoryMiBUS)
		for name, amount := range line.SizesUS {
			add('S', name, amount)
		}
		for name, amount := range line.Values {
			add('V', name, amount)
		}
	}
	return sum
}

// A packed row is its digest, its part and its tenant's length, in 8, 4 and 4 bytes, and then its tenant.
const packedHeader = 16

func pack(rows []bills.Row) (all []state.Digests) {
	var d digester
	for i := range rows {
		row := &rows[i]
		if len(all) == 0 || all[len(all)-1].Window != row.Start {
			all = append(all, state.Digests{Window: row.Start})
		}
		packed := binary.LittleEndian.AppendUint64(all[len(all)-1].Packed, d.digest(row))
		packed = binary.LittleEndian.AppendUint32(packed, uint32(row.Part))
		packed = binary.LittleEndian.AppendUint32(packed, uint32(len(row.Tenant)))
		all[len(all)-1].Packed = append(packed, row.Tenant...)
	}
	return all
}

// unpack returns, for each row, the digests of the contents that the receiver may have.
func unpack(all []state.Digests) (map[rowKey][]uint64, error) {
	rows := map[rowKey][]uint64{}
	for _, d := range all {
		for rest := d.Packed; len(rest) > 0; {
			if len(rest) < packedHeader || len(rest)-packedHeader < int(binary.LittleEndian.Uint32(rest[12:])) {
				return nil, errors.New("the state's digests of sent rows are damaged")
			}
			end := packedHeader + int(binary.LittleEndian.Uint32(rest[12:]))
			key := rowKey{d.Window, string(rest[packedHeader:end]), int(binary.LittleEndian.Uint32(rest[8:]))}
			if digest := binary.LittleEndian.Uint64(rest); !slices.Contains(rows[key], digest) {
				rows[key] = append(rows[key], digest)
			}
			rest = rest[end:]
		}
	}
	return rows, nil
}
