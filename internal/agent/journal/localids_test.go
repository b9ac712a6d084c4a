package journal

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retryid"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/testing/eventtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// wantShipped reads from seq in batches of random lengths, and checks each as the store does.
func (r *rig) wantShipped(seq event.Seq, ids []string, random *rand.Rand) {
	r.t.Helper()
	probe, err := r.Probe(seq)
	r.must(err)
	for sum := probe.Sum; seq < r.Saved().Seq; {
		b, err := r.Read(seq, min(seq+1+event.Seq(random.IntN(4000)), r.Saved().Seq))
		r.must(err)
		var c event.Columns
		r.must(block.Decode(b.Block, &c))
		if sum = sum.After(seq+1, c.Fingerprints(nil)); sum != b.End.Sum {
			r.t.Fatalf("the batch after %d does not add up to its checksum", seq)
		}
		for i, e := range c.All() {
			if want := ids[int(seq)+i]; e.ID != want {
				r.t.Fatalf("event %d is shipped with the id %q, want %q", int(seq)+i+1, e.ID, want)
			}
		}
		seq = b.End.Seq
	}
}

func TestP1LocalIDsStopDuplicatesAndAreNotShipped(t *testing.T) {
	testkit.Slow(t)
	for seed := range uint64(5) {
		r, random := newRig(t, seed), rand.New(rand.NewPCG(seed, 0))
		var sent []event.Event
		var shippedIDs []string
		for life := range 8 {
			r.disk.Crash()
			r.options.LocalIDs = life%2 == 0
			r.reopen()
			r.pass(0)
			for batch := range 4 {
				events := withIDs(fmt.Sprint(life, "-", batch, "-"), renews(1+random.IntN(1<<random.IntN(12))))
				if random.IntN(2) == 0 {
					events[len(events)-1].ID = ""
				}
				r.save(events...)
				sent = append(sent, events...)
				for _, e := range events {
					if r.options.LocalIDs {
						e.ID = ""
					}
					shippedIDs = append(shippedIDs, e.ID)
				}
			}
		}
		r.wantShipped(0, shippedIDs, random)
		r.must(r.CloseSegment())
		r.do(r.NextCompaction(0))
		r.wantShipped(event.Seq(random.IntN(len(sent))), shippedIDs, random)
		if report := r.verify(); len(report.Damage) > 0 {
			t.Fatalf("%+v", report)
		}

		// Without the ids' own files, only the records can say what was saved.
		r.disk.Crash()
		names, err := r.disk.List("/j")
		r.must(err)
		for _, name := range names {
			if strings.HasPrefix(name, "ids-") {
				r.must(r.disk.Remove("/j/" + name))
			}
		}
		r.reopen()
		for i, e := range sent {
			if e.ID == "" {
				continue
			}
			if saved := r.save(e)[0]; !saved.Duplicate || saved.Seq != event.Seq(i+1) {
				t.Fatalf("a retry of event %d gave %+v", i+1, saved)
			}
		}
		other := withIDs("0-0-", renews(1))[0]
		other.Tenant = "other"
		if sent[0].ID != "" {
			r.refuses(cell.IDConflict, other)
		}
	}
}

func TestP9AShiftKeepsIDsLocal(t *testing.T) {
	a := newAway(t, 1)
	a.options.LocalIDs = true
	a.reboot(time.Hour)
	first := a.Saved().Seq
	events := withIDs("id", renews(3))
	a.save(events...)
	a.must(a.settle())
	if shipped, _ := a.shipped(first); shipped[0].ID != "" || !shipped[0].Moved() {
		t.Errorf("it is shipped as %+v", shipped[0])
	}
	if saved := a.save(events[0])[0]; !saved.Duplicate {
		t.Errorf("a retry gave %+v", saved)
	}
}

func TestP1KeysAndNoIDsAreShippedWhateverTheirTimes(t *testing.T) {
	r := newRig(t, 1)
	r.disk.Crash()
	r.options.LocalIDs = true
	r.reopen()
	r.pass(time.Second)
	events := withIDs("id", renews(5))
	for i, at := range []event.Time{1001, 1000, 2000, 1002, -3000} { // the last is moved
		events[i].Time = start + at
	}
	events[3].ID = ""
	events[1].Values = []event.Value{{Name: "egress", Amount: 1}}
	r.save(events...)
	check := func() {
		t.Helper()
		r.wantShipped(0, make([]string, 5), rand.New(rand.NewPCG(1, 0)))
		for after := range event.Seq(5) {
			for through := after + 1; through <= 5; through++ {
				clues := r.Clues(testkit.Must(r.Read(after, through)))
				for seq := event.Seq(1); seq <= 5; seq++ {
					key, keyed := clues.Key(seq)
					if want := seq != 4 && after < seq && seq <= through; keyed != want || keyed && key != retryid.Key(events[seq-1].ID) {
						t.Fatalf("the events after %d and up to %d have the keys %v", after, through, clues.Keys)
					}
				}
			}
		}
	}
	check()
	r.must(r.CloseSegment())
	r.do(r.NextCompaction(0))
	r.disk.Crash()
	r.reopen()
	check()
}

func TestAFineClockThatShowsAWholeMillisecondShipsNoID(t *testing.T) {
	r := newRig(t, 1)
	r.disk.Crash()
	r.options.LocalIDs = true
	r.reopen()
	r.pass(time.Second)
	events := withIDs("id", renews(3))
	for i, at := range []event.Time{start + 731, start + 1000, start + 1269} {
		events[i].Time, events[i].Values = at, []event.Value{{Name: "egress", Amount: 1}}
	}
	r.save(events...)
	for seq := event.Seq(0); seq < r.Saved().Seq; seq++ {
		var c event.Columns
		r.must(block.Decode(testkit.Must(r.Read(seq, seq+1)).Block, &c))
		if id := eventtest.Events(&c)[0].ID; id != "" {
			t.Errorf("event %d is shipped with the id %q", seq+1, id)
		}
	}
}
