package ledger

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/crc"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

const (
	window = time.Second
	second = 1_000_000
	t0     = 1_800_000_000 * second
)

func parse(t testing.TB, e *wire.Entry) *entry.Entry {
	e.Version = wire.EntryVersion
	data, err := proto.Marshal(e)
	testkit.Check(t, err)
	parsed := new(entry.Entry)
	testkit.Check(t, parsed.Parse(data))
	return parsed
}

// finish takes e's steps on a leader's ledger and fills in the results.
func finish(t testing.TB, l *Ledger, index uint64, e *wire.Entry) *wire.Entry {
	t.Helper()
	var parsed entry.Entry
	testkit.Check(t, parsed.Parse(testkit.Must(proto.Marshal(&wire.Entry{Version: wire.EntryVersion, Batches: e.Batches}))))
	for _, b := range parsed.Landings {
		testkit.Check(t, l.Land(&b))
	}
	for _, n := range e.Notices {
		testkit.Check(t, l.Note(n))
	}
	for _, c := range e.Controls {
		testkit.Check(t, l.Control(c))
	}
	testkit.Check(t, l.Close(index, e, window))
	return e
}

func notice(kind wire.NoticeKind, host string) *wire.Notice {
	return &wire.Notice{Kind: kind, Host: host, Epoch: 1, Floor: t0}
}

// sample has a live producer a with three events in an open window, and a fenced producer b.
func sample(t testing.TB) *Ledger {
	l := New()
	finish(t, l, 1, &wire.Entry{CellClock: t0, Notices: []*wire.Notice{
		notice(wire.NoticeKind_NOTICE_ENROLLED, "a"), notice(wire.NoticeKind_NOTICE_ENROLLED, "b"), notice(wire.NoticeKind_NOTICE_FENCED, "b"),
	}})
	finish(t, l, 2, &wire.Entry{
		CellClock: t0, Batches: []*wire.Landing{{Host: "a", Epoch: 1, FirstSeq: 1, Count: 3, Bound: t0 + 2*second}},
		Added: []*wire.Window{{Start: t0, Events: 3, Digest: 7}},
	})
	return l
}

func TestApplyRefusesAWrongEntry(t *testing.T) {
	for name, spoil := range map[string]func(*wire.Entry){
		"":                   func(*wire.Entry) {},
		"a gap":              func(e *wire.Entry) { e.Batches[0].FirstSeq++ },
		"a resend":           func(e *wire.Entry) { e.Batches[0].FirstSeq-- },
		"a falling bound":    func(e *wire.Entry) { e.Batches[0].Bound = t0 },
		"a stranger":         func(e *wire.Entry) { e.Batches[0].Epoch = 2 },
		"an early watermark": func(e *wire.Entry) { e.Watermark++ },
		"a wrong manifest":   func(e *wire.Entry) { e.Sealed[0].Digest++ },
		"uncounted events":   func(e *wire.Entry) { e.Added[0].Events++ },
		"a sealed window":    func(e *wire.Entry) { e.Added[0].Start = t0 - second },
		"leaving unfenced":   func(e *wire.Entry) { e.Notices = append(e.Notices, notice(wire.NoticeKind_NOTICE_RETIRED, "a")) },
		"a low floor": func(e *wire.Entry) {
			e.Notices = append(e.Notices, &wire.Notice{Kind: wire.NoticeKind_NOTICE_ENROLLED, Host: "c", Epoch: 1, Floor: t0 - 1})
		},
	} {
		e := finish(t, sample(t), 3, &wire.Entry{
			CellClock: t0, Batches: []*wire.Landing{{Host: "a", Epoch: 1, FirstSeq: 4, Count: 1, Bound: t0 + 3*second}},
			Added: []*wire.Window{{Start: t0 + 2*second, Events: 1}}, Notices: []*wire.Notice{notice(wire.NoticeKind_NOTICE_RETIRED, "b")},
		})
		spoil(e)
		if err := sample(t).Apply(3, parse(t, e), window); (err == nil) != (name == "") {
			t.Errorf("an entry with %q: %v", name, err)
		}
	}
}

func TestByBoundMatchesASort(t *testing.T) {
	rng, l := rand.New(rand.NewPCG(1, 2)), New()
	for i := range 2000 {
		if members := l.Minimum(); len(members) == 0 || rng.IntN(5) == 0 {
			testkit.Check(t, l.Note(notice(wire.NoticeKind_NOTICE_ENROLLED, fmt.Sprint("h", i))))
		} else if p := members[rng.IntN(len(members))]; rng.IntN(10) == 0 {
			testkit.Check(t, l.Note(notice(wire.NoticeKind_NOTICE_FENCED, p.Host)))
			testkit.Check(t, l.Note(notice(wire.NoticeKind_NOTICE_RETIRED, p.Host)))
		} else {
			testkit.Check(t, l.Land(&entry.Landing{Host: []byte(p.Host), Epoch: 1, Bound: p.Bound + event.Time(rng.Int64N(4))}))
		}
		want := slices.DeleteFunc(slices.Collect(l.Snapshot().Producers(event.Producer{}, true)), (*Producer).Left)
		slices.SortStableFunc(want, func(a, b *Producer) int { return int(a.Bound - b.Bound) })
		if !slices.EqualFunc(slices.Collect(l.ByBound()), want, func(a, b *Producer) bool { return a.Producer == b.Producer && a.Bound == b.Bound }) {
			t.Fatalf("after step %d the order is wrong", i)
		}
	}
}

func TestKeepRespectsAgeReadersAndOpenWindows(t *testing.T) {
	const entries = 20_000 // one a second
	l := New()
	for i := range int64(entries) {
		finish(t, l, uint64(i+1), &wire.Entry{CellClock: t0 + i*second})
	}
	if len(l.marks) > 1000 {
		t.Errorf("%d marks", len(l.marks))
	}
	for _, age := range []uint64{1, 60, 3600, 15_000} {
		if keep := l.Keep(time.Duration(age) * time.Second); keep > entries-age || keep < entries-age-age/markPrecision-1 {
			t.Errorf("retaining %d s keeps from entry %d of %d", age, keep, entries)
		}
	}
	// A clock that is wrong for a while must not age the log.
	before := l.Keep(time.Hour)
	finish(t, l, entries+1, &wire.Entry{CellClock: second})
	finish(t, l, entries+2, &wire.Entry{CellClock: t0 + (entries-1)*second})
	if keep := l.Keep(time.Hour); keep != before {
		t.Errorf("a clock set back moved retention from %d to %d", before, keep)
	}
	testkit.Check(t, l.Control(&wire.Control{Change: &wire.Control_SetReader{SetReader: &wire.ReaderPosition{Name: "r", Index: 9}}}))
	if keep := l.Keep(time.Second); keep != 9 {
		t.Errorf("with a reader at 9, keeps from %d", keep)
	}
	l = sample(t)
	finish(t, l, 3, &wire.Entry{CellClock: t0 + 99*second})
	finish(t, l, 4, &wire.Entry{CellClock: t0 + 999*second})
	if keep := l.Keep(time.Second); keep != 2 {
		t.Errorf("with an open window that starts in entry 2, keeps from %d", keep)
	}
}

func sealBytes(body []byte) []byte {
	return binary.BigEndian.AppendUint32(slices.Clone(body), crc.Of(body))
}

func TestRestoreRefusesDamageAndOtherVersions(t *testing.T) {
	data := sample(t).Checkpoint()
	for i := range data {
		damaged := slices.Clone(data)
		damaged[i] ^= 4
		if _, err := Restore(damaged); err == nil {
			t.Fatalf("a flipped bit in byte %d went unnoticed", i)
		}
	}
	if _, err := Restore(sealBytes([]byte{9})); err == nil || !strings.Contains(err.Error(), "version 9") {
		t.Errorf("an unknown version: %v", err)
	}
}

func FuzzRestore(f *testing.F) {
	data := sample(f).Checkpoint()
	f.Add(data[:len(data)-crc.Size])
	f.Fuzz(func(t *testing.T, body []byte) {
		l, err := Restore(sealBytes(body))
		if err != nil {
			return
		}
		again, err := Restore(l.Clone().Checkpoint())
		testkit.Check(t, err)
		if !bytes.Equal(again.Checkpoint(), l.Checkpoint()) {
			t.Error("a checkpoint does not survive a round trip")
		}
	})
}

// After a stall of days with short windows, all the manifests would not fit in one entry.
func TestP7ALongStallSealsOverSeveralEntries(t *testing.T) {
	testkit.Slow(t)
	const windows = 1_000_000
	l := New()
	finish(t, l, 1, &wire.Entry{Notices: []*wire.Notice{notice(wire.NoticeKind_NOTICE_ENROLLED, "a")}})
	stalled := &wire.Entry{}
	for i := range int64(windows) {
		stalled.Added = append(stalled.Added, &wire.Window{Start: t0 + i*second, Events: 50_000, Digest: 1})
	}
	finish(t, l, 2, stalled)
	e, sealed := &wire.Entry{Batches: []*wire.Landing{{Host: "a", Epoch: 1, Bound: t0 + windows*second}}}, 0
	for index := uint64(3); l.OpenWindows() > 0 && index < 1000; index, e = index+1, new(wire.Entry) {
		if sealed += len(finish(t, l, index, e).Sealed); proto.Size(e) > 1<<20 || e.Watermark != t0+int64(sealed)*second {
			t.Fatalf("an entry of %d bytes brings %d sealed windows and the watermark %d", proto.Size(e), sealed, e.Watermark)
		}
	}
	if sealed != windows {
		t.Fatalf("%d windows were sealed", sealed)
	}
}
