package billstream

import (
	"bytes"
	"encoding/json"
	"net"
	"slices"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/internal/biller/spread"
)

// encode returns a page's JSON in pieces. It is json.Marshal on several cores.
func encode(page *bills.Page, workers int) (net.Buffers, error) {
	rest := *page
	rest.Rows = []bills.Row{}
	frame, err := json.Marshal(rest)
	if err != nil {
		return nil, err
	}
	texts := make(net.Buffers, min(len(page.Rows), 16*workers))
	scratch := make([][]byte, workers)
	_ = spread.Tasks(workers, len(texts), func(worker, task int) error {
		text := scratch[worker][:0]
		end := len(page.Rows) * (task + 1) / len(texts)
		for i := len(page.Rows) * task / len(texts); i < end; i++ {
			if i > 0 {
				text = append(text, ',')
			}
			text = page.Rows[i].AppendJSON(text)
		}
		texts[task], scratch[worker] = bytes.Clone(text), text
		return nil
	})
	rowsAt := bytes.IndexByte(frame, '[') + 1 // the rows are the first member
	return slices.Concat(net.Buffers{frame[:rowsAt]}, texts, net.Buffers{append(frame[rowsAt:], '\n')}), nil
}
