package transcript

import (
	"slices"

	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/reader"
)

// mostDecodedBytes of one fold's batches are encoded again. More than that are a backlog.
const mostDecodedBytes = 1 << 20

// Encoder gives blocks to the batches that were decoded.
type Encoder struct{ decoder reader.Decoder }

// Encode returns the batches of a fold as AppendBatch needs them. It reports false if that would cost too much.
func (e *Encoder) Encode(batches []billing.Batch) (_ []billing.Batch, ok bool) {
	var decodedBytes int64
	for _, b := range batches {
		if b.Columns != nil {
			page := reader.Page{Batches: []reader.Batch{{Columns: b.Columns}}}
			if decodedBytes += page.Bytes(); decodedBytes > mostDecodedBytes {
				return nil, false
			}
		}
	}
	if decodedBytes == 0 {
		return batches, true
	}
	batches = slices.Clone(batches)
	for i := range batches {
		if b := &batches[i]; b.Columns != nil {
			b.Encoded, b.Columns = reader.Encoded{Block: block.Append(nil, b.Columns), Events: b.Len()}, nil
			if _, err := e.decoder.Decode(b.Encoded); err != nil {
				return nil, false
			}
		}
	}
	return batches, true
}
