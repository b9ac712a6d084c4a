package pack

import (
	"bytes"
	"maps"
	"math"
	"reflect"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/testing/eventtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

const sieveWindow = time.Second // of the frozen logs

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

// wantedEvents returns, by offset, the events of an entry that are wanted. They lack their ids if those are not wanted.
func wantedEvents(data []byte, wanted entry.Wanted) map[int]event.Event {
	var e entry.Entry
	testkit.OK(e.Parse(data))
	found, offset := map[int]event.Event{}, 0
	for run := range e.Runs(0, e.Events) {
		var c event.Columns
		if len(run.Block) > 0 && (wanted.Host == "" || wanted.Host == string(run.Host)) {
			testkit.OK(run.Decode(&c))
		}
		for i, one := range eventtest.Events(&c) {
			if wanted.NoIDs {
				one.ID = ""
			}
			if wanted.Time(one.Time) && wanted.Shape(&c.Shapes[c.Refs[i]]) {
				found[offset+i] = one
			}
		}
		offset += int(run.Count)
	}
	return found
}

func TestASieveKeepsTheWantedEventsAtTheirOffsetsAndTalliesTheRest(t *testing.T) {
	for _, name := range []string{"segments", "volume"} {
		l := thaw(name)
		like := wantedEvents(l.entries[50].Data, entry.Wanted{})[0]
		for _, wanted := range []entry.Wanted{
			{Sandbox: like.Sandbox}, {Tenant: like.Tenant, NoIDs: true}, {Host: "host-0003"}, {From: like.Time, To: like.Time + 1}, {NoIDs: true},
		} {
			found, bytes, whole := 0, 0, 0
			for i, e := range testkit.Must(l.Sift(1, l.LastIndex()+1, math.MaxInt, Sieve(wanted, sieveWindow))) {
				got, want := wantedEvents(e.Data, wanted), wantedEvents(l.entries[i].Data, wanted)
				if !reflect.DeepEqual(got, want) || !maps.Equal(tallies(e.Data), tallies(l.entries[i].Data)) {
					t.Fatalf("%s: for %+v, entry %d has %+v, want %+v", name, wanted, e.Index, got, want)
				}
				found, bytes, whole = found+len(got), bytes+len(e.Data), whole+len(l.entries[i].Data)
			}
			if found == 0 || wanted.Sandbox != "" && bytes > whole/5 {
				t.Errorf("%s: for %+v, %d events were found in %d of %d bytes", name, wanted, found, bytes, whole)
			}
		}
	}
}

func TestAHeavySegmentGivesWhatALightOneDoes(t *testing.T) {
	light, heavy := testkit.Must(Unpack(frozenSegment())).(*segment), testkit.Must(Unpack(frozenSegment())).(*segment)
	heavy.heavy = func() bool { return true }
	for _, wanted := range []entry.Wanted{{NoIDs: true}, {}, {Host: "host-0003"}} {
		for i := range light.entries {
			_, want, _ := Sieve(wanted, sieveWindow)(light, i)
			if _, got, err := Sieve(wanted, sieveWindow)(heavy, i); err != nil || !bytes.Equal(got, want) {
				t.Fatalf("entry %d differs for %+v: %v", i, wanted, err)
			}
		}
	}
}
