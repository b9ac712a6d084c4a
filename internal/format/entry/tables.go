package entry

import (
	"fmt"
	"hash/maphash"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/generation"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/prefetch"
)

// DefinedFrom is the first entry whose definitions this entry or any later one can need. index is this entry's.
func (e *Entry) DefinedFrom(index uint64) uint64 { return index - min(index, e.Lookback) }

// Tables follows the definitions in a log's numbered blocks. The zero value is ready. It is not safe for concurrent use,
// but the tables that it gives out are.
type Tables struct {
	open  map[uint64]*openTable // by the hash of the host
	found []*openTable          // for each landing of the last entry, the first with its hash
	// index is that of the last entry, and undo has what that entry changed.
	index uint64
	undo  []change
	// swept is the index before which all generations have been forgotten.
	swept uint64
}

type openTable struct {
	host  string
	next  *openTable // with the same hash, as of another epoch
	epoch event.Epoch
	table *generation.Table
	began uint64 // the index of the entry, or a later one
}

type change struct {
	of    *openTable
	table *generation.Table
	began uint64
}

// Follow takes the definitions of a committed entry that is not void, and sets the Table of each numbered landing.
// Entries come in order, from the DefinedFrom of the first one whose events are wanted. Those with no definitions may be
// left out, and the last may come again. A landing may have only a preface for its block.
//
// A landing that has missed every copy of some definition gets no Table, and neither do the rest of its generation.
// Decoding those fails with generation.ErrUndefined.
func (t *Tables) Follow(index uint64, e *Entry) {
	if index == t.index {
		for i := len(t.undo) - 1; i >= 0; i-- {
			c := t.undo[i]
			c.of.table, c.of.began = c.table, c.began
		}
	}
	clear(t.undo)
	t.index, t.undo = index, t.undo[:0]
	t.findAll(e.Landings)
	for i := range e.Landings {
		if l := &e.Landings[i]; generation.Is(l.Block) {
			t.follow(l, t.of(l, t.found[i]))
		}
	}
	// An entry that has been cut down to its prefaces may state no lookback.
	if from := e.DefinedFrom(index); e.Events > 0 && from > t.swept+e.Lookback/8 {
		t.forget(from)
	}
}

var hostSeed = maphash.MakeSeed()

// findAll fills t.found, and fetches what following the landings will read. No cache has a large cell's hosts.
func (t *Tables) findAll(landings []Landing) {
	t.found = t.found[:0]
	for i := range landings {
		var o *openTable
		if generation.Is(landings[i].Block) {
			o = t.open[maphash.Bytes(hostSeed, landings[i].Host)]
			prefetch.Value(o)
		}
		t.found = append(t.found, o)
	}
	for _, o := range t.found {
		if o != nil {
			prefetch.Text(o.host)
			prefetch.Value(o.table)
		}
	}
}

func (t *Tables) follow(l *Landing, o *openTable) {
	table, begins := o.table, generation.Begins(l.Block)
	if len(l.Repeated) > 0 {
		table, _ = table.After(l.Repeated)
		begins = begins || generation.Begins(l.Repeated)
	}
	l.Table, _ = table.After(l.Block) // whoever decodes the landing meets the fault
	if l.Table != o.table {
		t.undo = append(t.undo, change{o, o.table, o.began})
	}
	if o.table = l.Table; begins {
		o.began = t.index
	}
}

// of returns a landing's producer, which is likely to be guess.
func (t *Tables) of(l *Landing, guess *openTable) *openTable {
	if guess != nil && guess.is(l) {
		return guess
	}
	hash := maphash.Bytes(hostSeed, l.Host)
	for o := t.open[hash]; o != nil; o = o.next {
		if o.is(l) {
			return o
		}
	}
	if t.open == nil {
		t.open = map[uint64]*openTable{}
	}
	t.open[hash] = &openTable{host: string(l.Host), epoch: l.Epoch, next: t.open[hash]}
	return t.open[hash]
}

func (o *openTable) is(l *Landing) bool { return o.epoch == l.Epoch && o.host == string(l.Host) }

// forget drops the generations that began before an entry.
func (t *Tables) forget(before uint64) {
	t.swept = before
	maps.DeleteFunc(t.open, func(_ uint64, first *openTable) bool {
		open := false
		for o := first; o != nil; o = o.next {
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
