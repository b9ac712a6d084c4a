package pack

import (
	"bytes"
	"errors"
	"maps"
	"runtime"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/seglog"
	"github.com/larchpoint/plimsoll/internal/testing/eventtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// wideTraffic returns entries of three hosts that weigh about so much.
func wideTraffic(weight int) (entries []seglog.Entry) {
	senders := []*sender{{host: "a", epoch: 1}, {host: "b", epoch: 1}, {host: "c", epoch: 1}}
	for weight > 0 {
		l := senders[len(entries)%3].land(eventtest.Columns(eventtest.Wide(100*len(entries), 100, 1)), 1)
		m := &wire.Entry{Version: wire.EntryVersion, Term: 1, Batches: []*wire.Landing{l}}
		entries, weight = append(entries, seglog.Entry{Term: 1, Data: testkit.Must(proto.Marshal(m))}), weight-block.Weight(l.Block)
	}
	return entries
}

// joinAll returns the checksum of each host's events as joined runs give them, and the heaviest run.
func joinAll(s *segment) (sums map[string]event.Sum, heaviest int) {
	sums = map[string]event.Sum{}
	var parsed entry.Entry
	var c event.Columns
	for from := 0; from < len(s.entries); {
		run, weight := testkit.Must(s.join(from, len(s.entries), nil)), 0
		for _, e := range run {
			testkit.OK(parsed.Parse(e.Data))
			for _, l := range parsed.Landings {
				testkit.OK(block.Decode(l.Block, &c))
				sums[string(l.Host)], weight = sums[string(l.Host)].After(l.FirstSeq, c.Fingerprints(nil)), weight+block.Weight(l.Block)
			}
		}
		from, heaviest = from+len(run), max(heaviest, weight)
	}
	return sums, heaviest
}

func TestAnOpenSegmentOfWideEventsTakesLittleMemory(t *testing.T) {
	testkit.Slow(t)
	entries := wideTraffic(maxKeptWeight * 5 / 4)
	packed, before := packAll(entries), testkit.LiveHeap()
	s := testkit.Must(Unpack(packed)).(*segment)
	for i, e := range entries {
		if _, data, err := s.Entry(i); err != nil || !bytes.Equal(data, e.Data) || s.entries[i].from == s.entries[i].to {
			t.Fatalf("entry %d differs, or was not packed: %v", i, err)
		}
	}
	if _, heaviest := joinAll(s); heaviest > 32<<20 {
		t.Errorf("a joined run weighs %d MiB", heaviest>>20)
	}
	if took := testkit.LiveHeap() - before; took > 16<<20 {
		t.Errorf("the segment keeps %d MiB", took>>20)
	}
	runtime.KeepAlive(s)
}

func TestASegmentThatWouldTakeSecondsToOpenIsNotPacked(t *testing.T) {
	j := joiner{weight: maxWeight - 1<<20}
	var blocks [][]byte
	for i := range 4 {
		blocks = append(blocks, block.Append(nil, eventtest.Columns(eventtest.Wide(300*i, 300, 1))))
	}
	if _, err := j.join(blocks); !errors.Is(err, errUnfit) {
		t.Fatalf("past the limit, joining gave %v", err)
	}
}

func TestAHeavySegmentGivesWhatALightOneDoes(t *testing.T) {
	entries, _ := liveTraffic(20, 5000, 1<<20)
	packed, shape := packAll(entries), firstShape(entries)
	light, heavy := testkit.Must(Unpack(packed)).(*segment), testkit.Must(Unpack(packed)).(*segment)
	heavy.heavy = func() bool { return true }
	for _, wanted := range []entry.Wanted{{Sandbox: shape.Sandbox}, {NoIDs: true}, {}, {Tenant: shape.Tenant, NoIDs: true}, {Host: "host-0003"}} {
		for i := range entries {
			_, want, _ := Sieve(wanted, sieveWindow)(light, i)
			if _, got, err := Sieve(wanted, sieveWindow)(heavy, i); err != nil || !bytes.Equal(got, want) {
				t.Fatalf("entry %d differs for %+v: %v", i, wanted, err)
			}
		}
	}
	want, _ := joinAll(light)
	if got, _ := joinAll(heavy); len(got) != 20 || !maps.Equal(got, want) {
		t.Fatal("the joined events differ")
	}
}

func TestUsualTrafficIsNotHeavy(t *testing.T) {
	testkit.Slow(t)
	const part = 8
	entries, _ := liveTraffic(4000/part, 50_000/part, seglog.DefaultSegmentBytes*9/8/part)
	if weight := part * testkit.Must(Unpack(packAll(entries))).(*segment).weight(); weight > maxKeptWeight {
		t.Fatalf("a whole segment would weigh %d MiB", weight>>20)
	} else {
		t.Log(weight >> 20)
	}
}
