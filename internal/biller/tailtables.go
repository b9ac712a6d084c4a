package biller

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/transcript"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/generation"
	"github.com/larchpoint/plimsoll/internal/sys/prefetch"
	"github.com/larchpoint/plimsoll/reader"
)

// A tail's numbered blocks need definitions from before its first page. So when a generation ends, the tail gets its whole
// table, as a batch whose block is only a preface. The tables of the open generations follow the last page of a stored tail.

// tailTables is the latest table of each producer's open generation. The cell's stream holds the same tables.
type tailTables struct {
	open map[event.Producer]*tailTable
	last []*tailTable // by billing.Batch.Number; it saves looking in open, and may have some that have been dropped
}

type tailTable struct {
	event.Producer
	table    *generation.Table // nil once it is dropped
	lastPage int               // that has a block of it, counted from the tail's first ever
}

// warm prepares for adding the batches after the first of some.
func (t *tailTables) warm(batches []billing.Batch) {
	const ahead = 8
	if len(batches) > 2*ahead && int(max(batches[ahead].Number, batches[2*ahead].Number)) < len(t.last) {
		prefetch.Value(&t.last[batches[2*ahead].Number])
		prefetch.Value(t.last[batches[ahead].Number])
	}
}

// of returns that of a batch's producer, which has the batch's table if it is new.
func (t *tailTables) of(b *billing.Batch) *tailTable {
	for int(b.Number) >= len(t.last) {
		t.last = append(t.last, nil)
	}
	open := t.last[b.Number]
	if b.Number != 0 && open != nil && open.table != nil && open.Epoch == b.Epoch {
		return open
	}
	if t.open == nil {
		t.open = map[event.Producer]*tailTable{}
	}
	if open = t.open[b.Producer]; open == nil {
		open = &tailTable{Producer: event.Producer{Host: strings.Clone(b.Host), Epoch: b.Epoch}, table: b.Encoded.Table}
		t.open[open.Producer] = open
	}
	t.last[b.Number] = open
	return open
}

// add takes a batch that is being put in a page. It appends to that page any table that the batch ends.
func (t *tailTables) add(b *billing.Batch, page int, content []byte) []byte {
	table := b.Encoded.Table
	if table == nil {
		return content
	}
	open := t.of(b)
	switch {
	case open.table == table: // as nearly always, so neither need be read
	case open.table.Serial() != table.Serial():
		content = open.append(content, b.Cell)
	case open.table.Mark().Bytes > table.Mark().Bytes:
		table = open.table
	}
	open.table, open.lastPage = table, page
	return content
}

func (t *tailTable) append(dst []byte, slot int) []byte {
	return transcript.AppendBatch(dst, &billing.Batch{Cell: slot, Producer: t.Producer, Encoded: reader.Encoded{Block: t.table.AppendPreface(nil, 0), Events: 1}})
}

// dropBefore lets go of those that only the pages before one need.
func (t *tailTables) dropBefore(page int) {
	maps.DeleteFunc(t.open, func(_ event.Producer, open *tailTable) bool {
		if open.lastPage < page {
			open.table = nil
		}
		return open.table == nil
	})
}

func (t *tailTables) all() (all []tailTable) {
	for _, open := range t.open {
		all = append(all, *open)
	}
	return all
}

// yieldTables yields the pages with which a stored tail ends.
func yieldTables(slot int, tables []tailTable, yield func([]byte, error) bool) {
	var page []byte
	for i := range tables {
		if page = tables[i].append(page, slot); len(page) < tailPageBytes && i+1 < len(tables) {
			continue
		}
		if !yield(page, nil) {
			return
		}
		page = nil
	}
}

// storedTables is the tables that have been read from a stored tail.
type storedTables map[event.Producer][]*generation.Table

func isPreface(b billing.Batch) bool {
	return generation.Is(b.Encoded.Block) && block.Count(b.Encoded.Block) == 0
}

// learn takes the prefaces among a page's batches.
func (s storedTables) learn(batches []billing.Batch) error {
	for _, b := range batches {
		if !isPreface(b) {
			continue
		}
		table, err := (*generation.Table)(nil).After(b.Encoded.Block)
		if err != nil {
			return fmt.Errorf("%w: the definitions of %v in a stored tail: %w", billing.ErrBadState, b.Producer, err)
		}
		s[b.Producer] = append(s[b.Producer], table)
	}
	return nil
}

// events returns the other batches of a page, each numbered one with its table.
func (s storedTables) events(batches []billing.Batch) []billing.Batch {
	batches = slices.DeleteFunc(batches, isPreface)
	for i := range batches {
		b := &batches[i]
		if at := slices.IndexFunc(s[b.Producer], func(t *generation.Table) bool { return t.Reads(b.Encoded.Block) }); at >= 0 {
			b.Encoded.Table = s[b.Producer][at]
		}
	}
	return batches
}
