package reader

import (
	"fmt"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/generation"
)

// isWorthDeferring reports false for a backlog's batch. That is long and its events share their shapes, so they take little memory.
func isWorthDeferring(events int, block []byte) bool {
	const long, bytesPerSharing = 4096, 8
	return events < long || generation.Is(block) || len(block) > events*bytesPerSharing
}

// Encoded is a batch's events as the cell stores them. It is valid until its page is released.
type Encoded struct {
	Block  []byte
	Events int
	// Table is set if the block gives its sandboxes by number. It stays valid.
	Table *generation.Table
}

// Decoder decodes the batches that StreamOptions.Deferred has left, one after another. The zero value is ready.
type Decoder struct {
	columns event.Columns
	text    []byte
}

// Decode returns the events as StreamOptions.Bare has them, or with an error none. They and their strings are valid only until the next call.
func (d *Decoder) Decode(e Encoded) (_ *event.Columns, err error) {
	if generation.Is(e.Block) {
		err = e.Table.ExpandBare(e.Block, &d.columns, &d.text)
	} else {
		err = block.ViewBare(e.Block, &d.columns, &d.text)
	}
	if found := d.columns.Len(); err == nil && found != e.Events {
		d.columns.Reset()
		err = fmt.Errorf("it has %d events, not %d", found, e.Events)
	}
	return &d.columns, err
}
