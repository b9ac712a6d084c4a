package entry

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
)

func marshal(t testing.TB, m proto.Message) []byte {
	t.Helper()
	data, err := proto.Marshal(m)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

// The generated decoder is the twin of both parsers.

func FuzzParse(f *testing.F) {
	f.Add(marshal(f, &wire.Entry{
		Version: wire.EntryVersion, Term: 3, Watermark: 9, Notices: []*wire.Notice{{Host: "a"}}, Sealed: []*wire.Window{{Events: 2}},
		Batches: []*wire.Landing{{Host: "a", Epoch: 1, FirstSeq: 2, Count: 3, Sum: 4, Block: []byte("block"), Bound: -5}, {Host: "b"}},
	}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var got Entry
		var want wire.Entry
		err := got.Parse(data)
		if proto.Unmarshal(data, &want) != nil {
			return
		}
		if err != nil {
			if want.Version == wire.EntryVersion && !strings.Contains(err.Error(), "too many events") {
				t.Fatal(err)
			}
			return
		}
		if len(got.Landings) != len(want.Batches) {
			t.Fatalf("%d landings, want %d", len(got.Landings), len(want.Batches))
		}
		for i, b := range want.Batches {
			l := got.Landings[i]
			if string(l.Host) != b.Host || l.Epoch != event.Epoch(b.Epoch) || l.FirstSeq != event.Seq(b.FirstSeq) || l.Count != b.Count ||
				l.Sum != event.Sum(b.Sum) || !bytes.Equal(l.Block, b.Block) || l.Bound != event.Time(b.Bound) {
				t.Fatalf("landing %+v, want %v", l, b)
			}
		}
		if want.Batches = nil; !proto.Equal(&got.Entry, &want) {
			t.Fatalf("got %v, want %v", &got.Entry, &want)
		}
	})
}

// No entry makes a reader list windows without end, or out of order.
func FuzzCuts(f *testing.F) {
	const second = 1e6
	f.Add(marshal(f, &wire.Entry{
		Version: wire.EntryVersion, Watermark: second, CutoffBefore: 2 * second, Cutoff: 9 * second, Late: true,
		Cuts:   &wire.Cuts{Landed: []*wire.Window{{Start: 3 * second, Events: 1}}, Late: &wire.Window{Events: 2}, Passed: []*wire.Passed{{Host: "a", Bound: second}}},
		Resent: []*wire.Naming{{Host: "a", Runs: []*wire.Span{{Run: 1, After: 4}}}},
	}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var e Entry
		if e.Parse(data) != nil || len(e.Losses)+len(e.Cuts.GetLosses()) > 0 { // a loss lists every window that it spans
			return
		}
		_, _ = e.ResentRuns() // it must not panic
		cuts := e.AppendCuts(nil, time.Second, cell.Cursor{})
		if len(cuts) > MostCuts+len(data) || !slices.IsSortedFunc(cuts, func(a, b cell.Cut) int { return cmp.Compare(a.Start, b.Start) }) {
			t.Fatalf("%v has the cuts %+v", &e.Entry, cuts)
		}
	})
}

func FuzzParseFrame(f *testing.F) {
	frame := &wire.ReadFrame{CellId: 1, NextIndex: 9, Replicas: []string{"a:1", "b:1"}}
	entries := []*wire.Logged{{Index: 7, Entry: bytes.Repeat([]byte("x"), 200), Skip: 1}, {Index: 8, Entry: []byte("y"), Beyond: 2, Partial: true}}
	parts, err := FrameParts(frame, entries)
	var joined wire.ReadFrame
	if frame.Entries = entries; err != nil || proto.Unmarshal(bytes.Join(parts, nil), &joined) != nil || !proto.Equal(&joined, frame) {
		f.Fatalf("the parts join into %v (%v), want %v", &joined, err, frame)
	}
	f.Add(bytes.Join(parts, nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		var got, want wire.ReadFrame
		err := ParseFrame(data, &got)
		if proto.Unmarshal(data, &want) == nil && (err != nil || !proto.Equal(&got, &want)) {
			t.Fatalf("got %v (%v), want %v", &got, err, &want)
		}
	})
}

func TestAnUnknownVersionIsRefusedByNumber(t *testing.T) {
	if err := new(Entry).Parse(marshal(t, &wire.Entry{Version: 99})); err == nil || !strings.Contains(err.Error(), "version 99") {
		t.Fatalf("got %v", err)
	}
}
