package numbered

import (
	"bytes"
	"flag"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/seglog"
	"github.com/larchpoint/plimsoll/internal/testing/eventtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func init() { _ = flag.Set("rapid.seed", "1") }

func landingOf(host string, c *event.Columns) *wire.Landing {
	l := &wire.Landing{Host: host, Epoch: 1, Bound: 7}
	if c.Len() > 0 {
		l.FirstSeq, l.Count, l.Sum, l.Block = 1, uint32(c.Len()), 99, block.Append(nil, c)
	}
	return l
}

func entryOf(landings ...*wire.Landing) seglog.Entry {
	m := &wire.Entry{Version: wire.EntryVersion, Term: 2, Watermark: 5, Batches: landings, Notices: []*wire.Notice{{Host: "n"}}}
	return seglog.Entry{Term: 2, Data: testkit.Must(proto.Marshal(m))}
}

func openPages(pages ...[]byte) (seglog.Table, error) {
	return OpenTable(func(yield func([]byte, error) bool) {
		for _, page := range pages {
			if !yield(page, nil) {
				return
			}
		}
	})
}

// write stores each entry in a chunk of its own.
func write(entries []seglog.Entry) (w *Writer, chunks, pages [][]byte) {
	w = NewWriter()
	for one := range slices.Chunk(entries, 1) {
		chunks = append(chunks, slices.Clone(testkit.Must(w.Chunk(one))))
	}
	return w, chunks, testkit.Must(w.Pages())
}

// sameButForEncoding reports whether two entries differ at most in how their blocks are encoded.
func sameButForEncoding(a, b []byte) bool {
	if bytes.Equal(a, b) {
		return true
	}
	var parsed [2]wire.Entry
	var events [2][][]event.Event
	for i, data := range [][]byte{a, b} {
		testkit.OK(proto.Unmarshal(data, &parsed[i]))
		for _, l := range parsed[i].Batches {
			var c event.Columns
			if block.Decode(l.Block, &c) == nil {
				events[i], l.Block = append(events[i], eventtest.Events(&c)), l.Block[:1]
			}
		}
	}
	return proto.Equal(&parsed[0], &parsed[1]) && reflect.DeepEqual(events[0], events[1])
}

// checkAll fails unless every entry comes back with the finished table. It returns how many were taken apart.
func checkAll(t rapid.TB, entries []seglog.Entry, chunks, pages [][]byte) (takenApart int) {
	table := testkit.Must(openPages(pages...))
	for i, e := range entries {
		chunk := testkit.Must(table.Open(chunks[i])).(*Chunk)
		if kind, data, err := chunk.Entry(0); err != nil || kind != e.Type || !sameButForEncoding(data, e.Data) {
			t.Fatalf("entry %d differs: %v", i, err)
		}
		if chunk.TakenApart(0) {
			takenApart++
		}
	}
	return takenApart
}

func TestP3EveryEntryComesBackWithItsEvents(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		pool := eventtest.Batch(1, 8).Draw(t, "pool")
		for _, e := range slices.Clone(pool) { // the same subject with other terms
			e.Tenant, e.Sandbox, e.Labels = pool[0].Tenant, pool[0].Sandbox, pool[0].Labels
			if block.Decode(block.Append(nil, eventtest.Columns([]event.Event{e})), new(event.Columns)) == nil {
				pool = append(pool, e)
			}
		}
		var entries []seglog.Entry
		ordinary, events := 0, 0
		for range rapid.IntRange(1, 12).Draw(t, "entries") {
			quirk := rapid.IntRange(0, 15).Draw(t, "quirk")
			var landings []*wire.Landing
			for _, host := range rapid.SliceOfN(rapid.SampledFrom([]string{"a", "b"}), 1, 4).Draw(t, "hosts") {
				c := eventtest.Columns(rapid.SliceOfN(rapid.SampledFrom(pool), 0, 6).Draw(t, "events"))
				if quirk == 1 {
					c.Drop(c.Len() / 2)
				}
				l := landingOf(host, c)
				l.Bound, l.Epoch = rapid.Int64().Draw(t, "bound"), rapid.Uint32Range(1, 2).Draw(t, "epoch")
				if l.Count > 0 || quirk == 2 {
					l.FirstSeq = rapid.Uint64().Draw(t, "seq")
				}
				if landings = append(landings, l); quirk > 4 {
					events += c.Len()
				}
			}
			e := entryOf(landings...)
			switch {
			case quirk == 3:
				e.Term++
			case quirk == 4:
				e.Type, e.Data = 1, rapid.SliceOf(rapid.Byte()).Draw(t, "not ours")
			case quirk > 4:
				ordinary++
			}
			entries = append(entries, e)
		}
		w, chunks, pages := write(entries)
		if takenApart := checkAll(t, entries, chunks, pages); takenApart < ordinary || w.Events < events {
			t.Fatalf("%d of %d ordinary entries were taken apart, and %d of their %d events numbered", takenApart, ordinary, w.Events, events)
		}
	})
}

func renews(from, count int) *event.Columns {
	var events []event.Event
	for i := range count {
		events = append(events, event.Event{Type: event.Renew, Tenant: "t", Sandbox: fmt.Sprint("a-sandbox-with-the-number-", from+i), Time: 1})
	}
	return eventtest.Columns(events)
}

func TestATableOfManyPagesComesBack(t *testing.T) {
	var entries []seglog.Entry
	for i := range 100 {
		entries = append(entries, entryOf(landingOf("a", renews(i%50*1000, 1000)), landingOf(fmt.Sprint(i), renews(i, 3))))
	}
	w, chunks, pages := write(entries)
	if takenApart := checkAll(t, entries, chunks, pages); takenApart != len(entries) || len(pages) < 3 || w.Subjects() != 50_300 {
		t.Fatalf("%d entries were taken apart, into %d pages with %d subjects", takenApart, len(pages), w.Subjects())
	}
}

func TestTwoSubjectsWithOneHashChangeNoEvent(t *testing.T) {
	entries := []seglog.Entry{entryOf(landingOf("a", renews(0, 1))), entryOf(landingOf("a", renews(1, 1)))}
	w, other := NewWriter(), NewWriter()
	first := slices.Clone(testkit.Must(w.Chunk(entries[:1])))
	testkit.Must(other.Chunk(entries[1:]))
	w.subjectIndexes = other.subjectIndexes // the second subject now finds the number of the first
	chunks := [][]byte{first, testkit.Must(w.Chunk(entries[1:]))}
	if takenApart := checkAll(t, entries, chunks, testkit.Must(w.Pages())); takenApart != 1 {
		t.Fatalf("%d entries were taken apart", takenApart)
	}
}

func TestATableStopsGrowingAtItsLimit(t *testing.T) {
	entries := []seglog.Entry{entryOf(landingOf("a", renews(0, 100)))}
	w := NewWriter()
	w.subjects = closedBytes/shapeBytes + 1
	chunk := testkit.Must(w.Chunk(entries))
	if !w.Full() || len(w.producers[0].subjects) > 0 {
		t.Fatalf("the table took %d subjects", len(w.producers[0].subjects))
	}
	checkAll(t, entries, [][]byte{chunk}, testkit.Must(w.Pages()))
}

func TestANewerVersionIsRefusedByNumber(t *testing.T) {
	_, pageErr := openPages([]byte{99})
	_, chunkErr := newTable().Open([]byte{99})
	for _, err := range []error{pageErr, chunkErr} {
		if err == nil || !strings.Contains(err.Error(), "version 99") {
			t.Error(err)
		}
	}
}

func FuzzVolume(f *testing.F) {
	for seed := range 8 {
		_, chunks, pages := write([]seglog.Entry{entryOf(landingOf("a", eventtest.Columns(eventtest.Batch(1, 8).Example(seed))))})
		f.Add(pages[0], chunks[0])
	}
	f.Fuzz(func(t *testing.T, page, data []byte) {
		table, err := openPages(page)
		if err != nil {
			return
		}
		opened, err := table.Open(data)
		if err != nil {
			return
		}
		chunk := opened.(*Chunk)
		for i := range chunk.entries {
			_, whole, err := chunk.Entry(i)
			if _, part, _ := chunk.Sifted(i, entry.Wanted{Tenant: "t"}); err == nil && len(part) > len(whole) {
				t.Fatal("sifting made an entry larger")
			}
		}
	})
}

// FuzzBlock gives the writer any bytes as a block, which also takes them through block.Pieces.
func FuzzBlock(f *testing.F) {
	for seed := range 8 {
		f.Add(block.Append(nil, eventtest.Columns(eventtest.Batch(1, 8).Example(seed))))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		entries := []seglog.Entry{entryOf(&wire.Landing{Host: "a", Count: uint32(block.Count(data)), Block: data})}
		_, chunks, pages := write(entries)
		if block.Decode(data, new(event.Columns)) == nil {
			checkAll(t, entries, chunks, pages)
		}
	})
}

func TestATableThatChangesInMemoryIsNotWritten(t *testing.T) {
	events := eventtest.Columns([]event.Event{{Type: event.Renew, Tenant: "t", Sandbox: "s", Time: 1}})
	for name, change := range map[string]func(*Table){
		"string":   func(t *Table) { t.strings.items[0] ^= 1 },
		"phrase":   func(t *Table) { t.phrases.items[0] ^= 1 },
		"producer": func(t *Table) { t.producers[0].seq ^= 2 },
		"subject":  func(t *Table) { t.producers[0].subjects[0].tenant ^= 1 },
		"terms":    func(t *Table) { t.producers[0].subjects[0].terms[1] ^= 1 },
	} {
		w := NewWriter()
		testkit.Must(w.Chunk([]seglog.Entry{entryOf(landingOf("h", events))}))
		change(w.Table)
		if _, err := w.Pages(); err == nil {
			t.Errorf("a changed %s was written", name)
		}
	}
}
