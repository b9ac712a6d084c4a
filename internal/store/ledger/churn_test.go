package ledger

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/crc"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// churned returns a ledger in which hosts with names of 40 bytes have enrolled with --ack landed, landed events and retired.
func churned(t testing.TB, level, hosts int) (l *Ledger, last event.Producer) {
	l, rng := New(), rand.New(rand.NewPCG(1, 1))
	l.Raise(level, new(wire.Entry))
	for range hosts {
		last = event.Producer{Host: fmt.Sprintf("i-%016x.eu-west-1.compute.int", rng.Uint64()), Epoch: 1}
		enrolled := notice(wire.NoticeKind_NOTICE_ENROLLED, last.Host)
		enrolled.JournalId = binary.BigEndian.AppendUint64(make([]byte, 8), rng.Uint64())
		enrolled.Naming = &wire.Naming{Runs: []*wire.Span{{Run: rng.Uint64()}}, MaxSkewMs: 2000, Droppable: &wire.Droppable{FenceAfterMs: 5000, Life: 1}}
		testkit.Check(t, l.Note(enrolled))
		testkit.Check(t, l.Land(&entry.Landing{Host: []byte(last.Host), Epoch: 1, FirstSeq: 1, Count: 50_000, Sum: event.Sum(rng.Uint64()), Bound: t0 + second}))
		testkit.Check(t, l.Note(notice(wire.NoticeKind_NOTICE_FENCED, last.Host)))
		testkit.Check(t, l.Note(notice(wire.NoticeKind_NOTICE_RETIRED, last.Host)))
	}
	return l, last
}

func TestAHostThatHasLeftCostsUnder150BytesAndIsStillKnown(t *testing.T) {
	const hosts = 5000
	l, last := churned(t, cell.HighestLevel, hosts)
	data := l.Checkpoint()
	if each := len(data) / hosts; each >= 150 {
		t.Errorf("a host takes %d bytes", each)
	}
	if allocations := testing.AllocsPerRun(1, func() { testkit.Must(Restore(l.Checkpoint())) }); allocations > hosts/2 {
		t.Errorf("a checkpoint and a restart make %v allocations, so they decode the hosts", allocations)
	}
	restored := testkit.Must(Restore(data))
	p := restored.Producer(last)
	if p.State != wire.State_STATE_RETIRED || p.Seq != 50_000 || len(p.Enrolled.JournalId) != 16 || p.Droppable.GetFenceAfterMs() != 5000 {
		t.Errorf("the last host is %+v", p)
	}
	if restored.Note(notice(wire.NoticeKind_NOTICE_ENROLLED, last.Host)) == nil {
		t.Error("its epoch was given out again")
	}
	if !bytes.Equal(restored.Checkpoint(), data) {
		t.Error("the checkpoint does not survive a round trip")
	}
}

func TestALevel1CheckpointListsDepartedHostsAsRelease03ReadsThem(t *testing.T) {
	l, _ := churned(t, cell.FirstLevel, 50)
	body, _ := crc.Open(l.Checkpoint())
	var state wire.LedgerState
	testkit.Check(t, proto.Unmarshal(body[1:], &state))
	if body[0] != 3 || len(state.Producers) != 50 || state.Departed != nil {
		t.Fatalf("version %d, with %d producers and %d bytes apart", body[0], len(state.Producers), len(state.Departed))
	}
	if p := state.Producers[0]; p.Enrolled.Host == "" || p.Enrolled.Epoch != 1 || p.Naming == nil || p.Standing.State != wire.State_STATE_RETIRED {
		t.Errorf("the first is %v", p)
	}
}

func TestLeavingKeepsAllThatWasKnownOfAProducer(t *testing.T) {
	for _, enrolledAs := range []*wire.Naming{nil, {Runs: []*wire.Span{{Run: 7}}, MaxSkewMs: 3}} {
		for _, renamed := range []bool{false, true} {
			l, n := New(), notice(wire.NoticeKind_NOTICE_ENROLLED, "h")
			n.JournalId, n.Naming, n.Branch = []byte("journal"), enrolledAs, &wire.Branch{Epoch: 4, Seq: 5}
			testkit.Check(t, l.Note(n))
			testkit.Check(t, l.Land(&entry.Landing{Host: []byte("h"), Epoch: 1, FirstSeq: 1, Count: 3, Sum: 11, Bound: t0}))
			if renamed {
				owes := runs.Set{8: runs.Between(0, 9)}.Wire()
				testkit.Check(t, l.Name(&wire.Naming{Host: "h", Epoch: 1, Runs: []*wire.Span{{Run: 8, After: 3}}, Closed: true, Owes: owes}))
			}
			testkit.Check(t, l.Land(&entry.Landing{Host: []byte("h"), Epoch: 1, FirstSeq: 4, Count: 1, Sum: 12, Bound: t0}))
			member := l.Minimum()[0]
			testkit.Check(t, l.Note(notice(wire.NoticeKind_NOTICE_FENCED, "h")))
			testkit.Check(t, l.Note(notice(wire.NoticeKind_NOTICE_RETIRED, "h")))
			if got, want := l.Producer(member.Producer).stored(), member.stored(); !proto.Equal(got, want) {
				t.Errorf("it is kept as %v, and was %v", got, want)
			}
		}
	}
}

func TestBilledStrangersFollowBillsAndDepartures(t *testing.T) {
	l, last := churned(t, cell.HighestLevel, 3)
	bill := func(run runs.ID) {
		testkit.Check(t, l.Control(&wire.Control{Change: &wire.Control_Bills{Bills: &wire.Bills{Names: runs.Set{run: runs.Between(0, 1)}.Wire()}}}))
	}
	want := func(strangers int) {
		t.Helper()
		if got := l.BilledStrangers(); len(got) != strangers {
			t.Errorf("the strangers are %v, want %d", got, strangers)
		}
	}
	bill(l.Producer(last).Runs.Tip())
	want(0)
	bill(77)
	want(1)
	n := notice(wire.NoticeKind_NOTICE_ENROLLED, "h")
	n.Naming = &wire.Naming{Runs: []*wire.Span{{Run: 77}}}
	for _, n := range []*wire.Notice{n, notice(wire.NoticeKind_NOTICE_FENCED, "h"), notice(wire.NoticeKind_NOTICE_RETIRED, "h")} {
		testkit.Check(t, l.Note(n))
		want(0)
	}
}

func BenchmarkAMillionHostsHaveLeft(b *testing.B) {
	const hosts = 1_000_000
	for _, level := range []int{cell.HighestLevel, cell.FirstLevel} {
		began := time.Now()
		l, last := churned(b, level, hosts)
		each := time.Since(began) / hosts
		runtime.GC()
		var memory runtime.MemStats
		runtime.ReadMemStats(&memory)
		data := l.Checkpoint()
		fmt.Printf("level %d, for each host: %v to come and go, %d bytes of heap, %d of checkpoint\n", level, each, memory.HeapAlloc/hosts, len(data)/hosts)
		run := func(name string, step func()) {
			b.Run(fmt.Sprintf("level %d/%s", level, name), func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					step()
				}
			})
		}
		run("collect garbage", runtime.GC)
		run("look up", func() { l.Epochs(last.Host) })
		run("checkpoint", func() { l.Checkpoint() })
		run("restore", func() { testkit.Must(Restore(data)) })
	}
}

func TestAHostsDepartedEpochsAreDecodedOnceAndStayCurrent(t *testing.T) {
	l := New()
	for epoch := range uint32(50) {
		for _, kind := range []wire.NoticeKind{wire.NoticeKind_NOTICE_ENROLLED, wire.NoticeKind_NOTICE_FENCED, wire.NoticeKind_NOTICE_RETIRED} {
			n := notice(kind, "h")
			n.Epoch = epoch + 1
			testkit.Check(t, l.Note(n))
			if epochs := l.Epochs("h"); len(epochs) != int(n.Epoch) || epochs[epoch].Left() != (kind == wire.NoticeKind_NOTICE_RETIRED) {
				t.Fatalf("after %v the epochs are %v", n, epochs)
			}
		}
	}
	if others := l.Epochs("other"); len(others) > 0 {
		t.Errorf("another host has %v", others)
	}
	if allocations := testing.AllocsPerRun(1, func() { l.Epochs("h") }); allocations > 5 {
		t.Errorf("a second look makes %v allocations", allocations)
	}
}
