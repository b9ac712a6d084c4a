package pack

import (
	"maps"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/store/seglog"
	"github.com/larchpoint/plimsoll/internal/testing/eventtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// wantedLandings returns, by offset, an entry's landings that have a wanted shape.
func wantedLandings(data []byte, wanted func(*event.Shape) bool) (found map[uint32]entry.Landing, events uint32) {
	var e entry.Entry
	var c event.Columns
	testkit.OK(e.Parse(data))
	found = map[uint32]entry.Landing{}
	for _, l := range e.Landings {
		if block.Decode(l.Block, &c) == nil && slices.ContainsFunc(c.Shapes, func(s event.Shape) bool { return wanted(&s) }) {
			found[events] = l
		}
		events += l.Count
	}
	return found, events
}

const sieveWindow = time.Second // as in liveTraffic

// tallies counts an entry's events by window, with those that were left out.
func tallies(data []byte) map[event.Time]event.Tally {
	var e entry.Entry
	var c event.Columns
	testkit.OK(e.Parse(data))
	all := map[event.Time]event.Tally{}
	add := func(start event.Time, t event.Tally) {
		t.Add(all[start])
		all[start] = t
	}
	for _, l := range e.Landings {
		if block.Decode(l.Block, &c) == nil {
			for start, t := range c.Tallies(l.Producer().DigestKey(), l.FirstSeq, sieveWindow) {
				add(start, t)
			}
		}
	}
	for _, w := range e.LeftOut {
		add(event.Time(w.Start), entry.Tally(w))
	}
	return all
}

func firstShape(entries []seglog.Entry) event.Shape {
	var e entry.Entry
	var c event.Columns
	testkit.OK(e.Parse(entries[len(entries)/2].Data))
	testkit.OK(block.Decode(e.Landings[0].Block, &c))
	return c.Shapes[0]
}

func TestSieveKeepsWantedLandingsAtTheirOffsets(t *testing.T) {
	entries, _ := liveTraffic(20, 5000, 1<<20)
	one := firstShape(entries)
	wanted := func(s *event.Shape) bool { return s.Sandbox == one.Sandbox }
	open, bytes, landings := testkit.Must(Unpack(packAll(entries))), 0, 0
	for i, e := range entries {
		_, data, err := Sieve(entry.Wanted{Sandbox: one.Sandbox}, sieveWindow)(open, i)
		testkit.OK(err)
		got, gotEvents := wantedLandings(data, wanted)
		want, wantEvents := wantedLandings(e.Data, wanted)
		if bytes, landings = bytes+len(data), landings+len(got); gotEvents != wantEvents || !reflect.DeepEqual(got, want) {
			t.Fatalf("entry %d has %d events and %+v, want %d and %+v", i, gotEvents, got, wantEvents, want)
		}
		if got, want := tallies(data), tallies(e.Data); !maps.Equal(got, want) {
			t.Fatalf("entry %d tallies to %v, want %v", i, got, want)
		}
	}
	if landings == 0 || bytes > 1<<20/10 {
		t.Fatalf("%d landings were found in %d bytes", landings, bytes)
	}
}

func firstHost(entries []seglog.Entry) string {
	var e entry.Entry
	testkit.OK(e.Parse(entries[len(entries)/2].Data))
	return string(e.Landings[0].Host)
}

func TestSieveGivesAHostAllItsLandingsAndNoOthers(t *testing.T) {
	entries, _ := liveTraffic(20, 5000, 1<<20)
	host, open, landings := firstHost(entries), testkit.Must(Unpack(packAll(entries))), 0
	all := func(*event.Shape) bool { return true }
	for i, e := range entries {
		_, data, err := Sieve(entry.Wanted{Host: host}, sieveWindow)(open, i)
		testkit.OK(err)
		got, gotEvents := wantedLandings(data, all)
		want, wantEvents := wantedLandings(e.Data, all)
		maps.DeleteFunc(want, func(_ uint32, l entry.Landing) bool { return string(l.Host) != host })
		if landings += len(got); gotEvents != wantEvents || !reflect.DeepEqual(got, want) {
			t.Fatalf("entry %d has %d events and %+v, want %d and %+v", i, gotEvents, got, wantEvents, want)
		}
	}
	if landings == 0 {
		t.Fatal("the host has no landings")
	}
}

func TestSievedEntriesLoseOnlyTheirIDs(t *testing.T) {
	entries, _ := liveTraffic(20, 5000, 1<<18)
	open, ids := testkit.Must(Unpack(packAll(entries))), 0
	events := func(data []byte) (all []event.Event) {
		var e entry.Entry
		testkit.OK(e.Parse(data))
		for run := range e.Runs(0, e.Events) {
			var c event.Columns
			testkit.OK(run.Decode(&c))
			all = append(all, eventtest.Events(&c)...)
		}
		return all
	}
	for i, e := range entries {
		want := events(e.Data)
		for i := range want {
			ids, want[i].ID = ids+len(want[i].ID), ""
		}
		_, sifted, err := Sieve(entry.Wanted{NoIDs: true}, sieveWindow)(open, i)
		testkit.OK(err)
		if !reflect.DeepEqual(events(sifted), want) || !maps.Equal(tallies(sifted), tallies(e.Data)) {
			t.Fatalf("entry %d has %+v, want %+v", i, events(sifted), want)
		}
	}
	if ids == 0 {
		t.Fatal("the traffic has no ids")
	}
}

func BenchmarkSieve(b *testing.B) {
	entries, events := liveTraffic(300, 50000, seglog.DefaultSegmentBytes)
	packed, one := packAll(entries), firstShape(entries)
	for name, wanted := range map[string]entry.Wanted{
		"all": {}, "sandbox": {Sandbox: one.Sandbox}, "no ids": {NoIDs: true}, "host": {Host: firstHost(entries)},
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				open, sieve := testkit.Must(Unpack(packed)), Sieve(wanted, sieveWindow)
				for i := range entries {
					_, _, err := sieve(open, i)
					testkit.OK(err)
				}
			}
			b.ReportMetric(float64(b.N*events)/b.Elapsed().Seconds()/1e6, "Mevents/s")
		})
	}
}
