package entry

import (
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/generation"
	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// DefinedFrom is the first entry whose definitions this entry or any later one can need. index is this entry's.
func (e *Entry) DefinedFrom(index uint64) uint64 { return index - min(index, e.Lookback) }

// Tables follows the definitions in a log's numbered blocks. The zero value is ready. It is not safe for concurrent use,
// but the tables that it gives out are.
type Tables struct {
	open map[string][]*openTable // by host
	// index is that of the last entry, and undo has what that entry changed.
	index uint64
	undo  []change
	// swept is the index before which all generations have been forgotten.
	swept uint64
}

type openTable struct {
	epoch event.Epoch
	table *generation.Table
	began uint64 // the index of the entry, or a later one
}

type change struct {
	of     *openTable
	before openTable
}

// Follow takes the definitions of a committed entry that is not void, and sets the Table of each numbered landing.
// Entries come in order, from the DefinedFrom of the first one whose events are wanted. Those with no definitions may be
// left out, and the last may come again. A landing may have only a preface for its block.
//
// A landing whose definitions were missed or are damaged gets no Table, and neither do the rest of its generation.
// Decoding those fails with generation.ErrUndefined.
func (t *Tables) Follow(index uint64, e *Entry) {
	if index == t.index {
		for i := len(t.undo) - 1; i >= 0; i-- {
			*t.undo[i].of = t.undo[i].before
		}
	}
	clear(t.undo)
	t.index, t.undo = index, t.undo[:0]
	for i := range e.Landings {
		if l := &e.Landings[i]; generation.Is(l.Block) {
			t.follow(l)
		}
	}
	// An entry that has been cut down to its prefaces may state no lookback.
	if from := e.DefinedFrom(index); e.Events > 0 && from > t.swept+e.Lookback/8 {
		t.forget(from)
	}
}

func (t *Tables) follow(l *Landing) {
	o := t.of(l)
	l.Table, _ = o.table.After(l.Block) // whoever decodes the landing meets the fault
	if l.Table != o.table {
		t.undo = append(t.undo, change{o, *o})
	}
	if o.table = l.Table; generation.Begins(l.Block) {
		o.began = t.index
	}
}

func (t *Tables) of(l *Landing) *openTable {
	for _, o := range t.open[string(l.Host)] {
		if o.epoch == l.Epoch {
			return o
		}
	}
	if t.open == nil {
		t.open = map[string][]*openTable{}
	}
	o := &openTable{epoch: l.Epoch}
	t.open[string(l.Host)] = append(t.open[string(l.Host)], o)
	return o
}

// forget drops the generations that began before an entry.
func (t *Tables) forget(before uint64) {
	t.swept = before
	maps.DeleteFunc(t.open, func(_ string, epochs []*openTable) bool {
		open := false
		for _, o := range epochs {
			if o.began < before {
				o.table = nil
			}
			open = open || o.table != nil
		}
		return !open
	})
}

// IsNumberedOf reports whether the landing has a numbered block of one host, or of any if host is empty.
func (l *Landing) IsNumberedOf(host string) bool {
	return generation.Is(l.Block) && (host == "" || host == string(l.Host))
}

// HasNumbered reports whether any of the entry's landings IsNumberedOf the host.
func (e *Entry) HasNumbered(host string) bool {
	for i := range e.Landings {
		if e.Landings[i].IsNumberedOf(host) {
			return true
		}
	}
	return false
}

// Prefaces returns an entry with nothing but this entry's definitions, for Tables.Follow. It returns nil if there are none.
func (e *Entry) Prefaces() (data []byte) {
	for i := range e.Landings {
		l := &e.Landings[i]
		if preface := generation.Preface(l.Block); preface != nil {
			data = (&Landing{Host: l.Host, Epoch: l.Epoch, Block: preface}).AppendField(data)
		}
	}
	if data == nil {
		return nil
	}
	data, _ = proto.MarshalOptions{}.MarshalAppend(data, &wire.Entry{Version: wire.EntryVersion}) // it has no field that could fail
	return data
}

// FollowFrame takes the definitions of a stream's next frame. It appends the Table of each landing of the frame's entries
// to tables, in order. e is overwritten.
func (t *Tables) FollowFrame(frame *wire.ReadFrame, e *Entry, tables []*generation.Table) ([]*generation.Table, error) {
	for n, logged := range slices.Concat(frame.Prefaces, frame.Entries) {
		if err := e.Parse(logged.Entry); err != nil {
			return nil, fmt.Errorf("log entry %d: %w", logged.Index, err)
		}
		t.Follow(logged.Index, e)
		for i := 0; i < len(e.Landings) && n >= len(frame.Prefaces); i++ {
			tables = append(tables, e.Landings[i].Table)
		}
	}
	return tables, nil
}

// TakeTables gives the entry's landings the first of the tables from FollowFrame, and returns the rest.
func (e *Entry) TakeTables(tables []*generation.Table) []*generation.Table {
	for i := range e.Landings {
		e.Landings[i].Table = tables[i]
	}
	return tables[len(e.Landings):]
}
