package departed

import (
	"bytes"
	"cmp"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// Row is one producer that has left. The slices of a row that a Table returns must not be changed. A row is encoded with varints:
//
//	length of host | host | epoch | state | length of detail | detail
type Row struct {
	Host   []byte
	Epoch  event.Epoch
	State  wire.State
	Detail []byte // whatever else the ledger knows, which the table never reads
}

func (r Row) compare(other Row) int {
	return cmp.Or(bytes.Compare(r.Host, other.Host), cmp.Compare(r.Epoch, other.Epoch))
}

func (r Row) appendTo(data []byte) []byte {
	data = protowire.AppendBytes(data, r.Host)
	data = protowire.AppendVarint(data, uint64(r.Epoch))
	data = protowire.AppendVarint(data, uint64(r.State))
	return protowire.AppendBytes(data, r.Detail)
}

// firstRow returns the row that data starts with, and its size. The size is zero if data starts with no whole row.
func firstRow(data []byte) (r Row, size int) {
	if r.Host, size = protowire.ConsumeBytes(data); size < 0 {
		return Row{}, 0
	}
	var numbers [2]uint64
	for i := range numbers {
		number, n := protowire.ConsumeVarint(data[size:])
		if n < 0 {
			return Row{}, 0
		}
		numbers[i], size = number, size+n
	}
	detail, n := protowire.ConsumeBytes(data[size:])
	if n < 0 {
		return Row{}, 0
	}
	r.Epoch, r.State, r.Detail = event.Epoch(numbers[0]), wire.State(numbers[1]), detail
	return r, size + n
}
