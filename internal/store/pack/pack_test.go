package pack

import (
	"bytes"
	"errors"
	"flag"
	"math"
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
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func init() { _ = flag.Set("rapid.seed", "1") }

// sender makes one producer's landings.
type sender struct {
	host  string
	epoch uint32
	seq   event.Seq
	sum   event.Sum
}

func (s *sender) land(c *event.Columns, bound event.Time) *wire.Landing {
	l := &wire.Landing{Host: s.host, Epoch: s.epoch, Bound: int64(bound)}
	if c.Len() > 0 {
		s.sum = s.sum.After(s.seq+1, c.Fingerprints(nil))
		l.FirstSeq, l.Count, l.Sum, l.Block = uint64(s.seq+1), uint32(c.Len()), uint64(s.sum), block.Append(nil, c)
		s.seq += event.Seq(c.Len())
	}
	return l
}

func packAll(entries []seglog.Entry) []byte {
	var p packing
	for _, e := range entries {
		p.add(e)
	}
	return testkit.Must(p.finish())
}

func TestP3EveryEntryComesBackByteForByte(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		senders := []*sender{{host: "a", epoch: 1}, {host: "a", epoch: 2}, {host: "b", epoch: 1, seq: 1 << 40}}
		pool := eventtest.Batch(1, 8).Draw(t, "pool")
		var entries []seglog.Entry
		odd := false // something was drawn that a leader or a host does not usually write
		for range rapid.IntRange(0, 12).Draw(t, "entries") {
			m := &wire.Entry{Version: wire.EntryVersion, Term: 2, Watermark: 5, Notices: []*wire.Notice{{Host: "n"}}}
			quirk := rapid.IntRange(0, 15).Draw(t, "quirk")
			for _, s := range rapid.SliceOfN(rapid.SampledFrom(senders), 0, 4).Draw(t, "senders") {
				c := eventtest.Columns(rapid.SliceOfN(rapid.SampledFrom(pool), 0, 5).Draw(t, "events"))
				switch quirk {
				case 1:
					c.Drop(c.Len() / 2)
				case 2:
					s.sum++
				case 3:
					s.seq += 7
				}
				m.Batches = append(m.Batches, s.land(c, event.Time(rapid.Int64().Draw(t, "bound"))))
			}
			e := seglog.Entry{Term: 2, Data: testkit.Must(proto.Marshal(m))}
			switch odd = odd || quirk == 1 || quirk == 2; quirk {
			case 4:
				e.Term = 3
			case 5:
				e.Type, e.Data = 1, rapid.SliceOf(rapid.Byte()).Draw(t, "not ours")
			}
			entries = append(entries, e)
		}
		s := testkit.Must(Unpack(packAll(entries))).(*segment)
		rebuilt := 0
		for i, e := range slices.Backward(entries) {
			if kind, data, err := s.Entry(i); err != nil || kind != e.Type || !bytes.Equal(data, e.Data) {
				t.Fatalf("entry %d differs: %v", i, err)
			}
			rebuilt += s.entries[i].to - s.entries[i].from
		}
		if !odd && rebuilt != len(s.landings) {
			t.Fatal("an ordinary entry had to be stored as an exception")
		}
	})
}

func TestBlocksAreClosedAtTheirLimits(t *testing.T) {
	many := slices.Repeat([]event.Event{{Type: event.Renew, Tenant: "t", Sandbox: "s", Time: 1}}, entry.LargeEvents-1)
	s := &sender{host: "a", epoch: 1}
	var entries []seglog.Entry
	for i := range 200 {
		events := many
		if i >= 40 {
			events = []event.Event{{Type: event.Renew, Tenant: "t", Sandbox: strings.Repeat("s", 60000-i), Time: 1}}
		}
		m := &wire.Entry{Version: wire.EntryVersion, Term: 1, Batches: []*wire.Landing{s.land(eventtest.Columns(events), 1)}}
		entries = append(entries, seglog.Entry{Term: 1, Data: testkit.Must(proto.Marshal(m))})
	}
	open := testkit.Must(Unpack(packAll(entries))).(*segment)
	if blocks := len(open.landings[0].producer.blocks); blocks < 4 || open.entries[199].to != 200 {
		t.Fatalf("%d blocks, and the last entry is %+v", blocks, open.entries[199])
	}
}

func readAll(l *seglog.Log) (entries []seglog.Entry) {
	for next := l.FirstIndex(); next <= l.LastIndex(); next = entries[len(entries)-1].Index + 1 {
		entries = append(entries, testkit.Must(l.Read(next, math.MaxUint64, 100<<10))...)
	}
	return entries
}

func drain(p *Packer, l *seglog.Log, committed uint64) {
	for more := true; more; {
		more = testkit.Must(p.Step(l, committed))
	}
}

func TestPackerShrinksLiveSegmentsAndRepacksAfterARepair(t *testing.T) {
	files, options := memdisk.New(1), seglog.Options{SegmentBytes: 512 << 10, Unpack: Unpack}
	l := testkit.Must(seglog.Open(files, "log", options))
	entries, _ := liveTraffic(5, 5000, 3<<20)
	testkit.OK(l.Append(entries))
	testkit.OK(l.Sync())
	var p Packer
	raw, committed := l.Segments(), l.Segments()[3].Last-1
	drain(&p, l, committed)
	for i, s := range l.Segments() {
		if s.Packed != (i < 3) || s.Packed && s.Bytes > raw[i].Bytes/2 {
			t.Fatalf("segment %d went from %+v to %+v", i, raw[i], s)
		}
	}
	files.FlipBit(files.Paths()[0])
	files.Crash()
	l = testkit.Must(seglog.Open(files, "log", options))
	_, err := l.Read(1, 2, 0)
	damage, ok := errors.AsType[*seglog.DamageError](err)
	if !ok || damage.To != raw[0].Last {
		t.Fatalf("reading a damaged packed segment gives %v", err)
	}
	testkit.OK(l.Repair(entries[:damage.To]))
	drain(&p, l, committed)
	if !l.Segments()[0].Packed || !reflect.DeepEqual(readAll(l), entries) || files.Used() > l.Bytes()+4096 {
		t.Fatalf("after the repair: %+v, with %d bytes on disk", l.Segments(), files.Used())
	}
}

func TestBacklogIsWrittenOnce(t *testing.T) {
	files := memdisk.New(1)
	l := testkit.Must(seglog.Open(files, "log", seglog.Options{SegmentBytes: 8 << 20, Unpack: Unpack}))
	for index := uint64(1); len(l.Segments()) == 1; index++ {
		big := &wire.Landing{Host: "a", Epoch: 1, Count: 50000, Block: make([]byte, 1<<20)}
		testkit.OK(l.Append([]seglog.Entry{{Index: index, Term: 1, Data: testkit.Must(proto.Marshal(&wire.Entry{Version: wire.EntryVersion, Term: 1, Batches: []*wire.Landing{big}}))}}))
	}
	testkit.OK(l.Sync())
	files.SetHook(func(op memdisk.Op, path string) error {
		if op == memdisk.OpWrite {
			t.Errorf("wrote %s", path)
		}
		return nil
	})
	drain(new(Packer), l, l.LastIndex())
}

func TestANewerVersionIsRefusedByNumber(t *testing.T) {
	entries, _ := liveTraffic(2, 500, 1000)
	packed := packAll(entries)
	packed[0] = 99
	if _, err := Unpack(packed); err == nil || !strings.Contains(err.Error(), "version 99") {
		t.Fatal(err)
	}
}

func FuzzUnpack(f *testing.F) {
	entries, _ := liveTraffic(2, 500, 1000)
	f.Add(packAll(entries))
	f.Add([]byte{version + 1})
	f.Fuzz(func(t *testing.T, data []byte) {
		s, err := Unpack(data)
		if err == nil && data[0] != version {
			t.Fatal("an unknown version was read")
		}
		for i := 0; err == nil; i++ {
			_, _, err = s.Entry(i)
		}
	})
}
