package intake

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/generation"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// numberAtRandom has some hosts land numbered blocks, while leaders change and generations begin.
func numberAtRandom(t *testing.T, rng *rand.Rand) *rig {
	r := newRig(t)
	r.check(r.ask(func(done func(error), now clock.Now) { r.leader.Upgrade(cell.FourthLevel, done, now) }))
	hosts, sandboxes := make([]*numberer, 1+rng.IntN(6)), 1+rng.IntN(100)
	for i := range hosts {
		hosts[i] = &numberer{host: r.enrol(fmt.Sprint("h", i))}
		hosts[i].checker = NewChecker(hosts[i].id, r.id.Window)
	}
	for range 300 {
		n := hosts[rng.IntN(1+rng.IntN(len(hosts)))]
		if rng.IntN(40) == 0 {
			n.Begin()
		}
		n.sandbox = fmt.Sprint("sandbox-", rng.IntN(sandboxes))
		n.land(n.next())
		if r.run(time.Duration(rng.IntN(30)) * time.Millisecond); rng.IntN(60) > 0 {
			continue
		}
		r.settle()
		r.swapLeaders()
		for _, n := range hosts {
			n.resume()
		}
	}
	r.settle()
	return r
}

func TestP1ADamagedSectorMakesNoIntactBlockUnreadable(t *testing.T) {
	const sector, recordBytes = 4096, 38
	for seed := range uint64(8) {
		r := numberAtRandom(t, rand.New(rand.NewPCG(seed, 0)))
		var stored [][]byte
		ends := []int{0}
		for i, e := range r.log {
			stored = append(stored, testkit.Must(proto.Marshal(e)))
			ends = append(ends, ends[i]+recordBytes+len(stored[i]))
		}
		read := 0
		for first := range stored { // the sector begins with that entry's last byte
			var tables entry.Tables
			var e entry.Entry
			var events event.Columns
			for i, data := range stored {
				if first <= i && ends[i] < ends[first+1]-1+sector {
					continue
				}
				r.check(e.Parse(data))
				tables.Follow(uint64(i+1), &e)
				for run := range e.Runs(0, e.Events) {
					if err := run.Decode(&events); err != nil {
						t.Fatalf("seed %d: with damage from entry %d, entry %d has %v", seed, first+1, i+1, err)
					}
					read++
				}
			}
		}
		if read == 0 {
			t.Fatalf("seed %d: no block was read", seed)
		}
	}
}

func TestADefinitionIsRepeatedOnlyUntilItHasADistantCopy(t *testing.T) {
	r, n := numberingRig(t)
	other := r.enrol("other")
	for range 100 {
		other.send(r.now.Wall, r.now.Wall)
		r.run(20 * time.Millisecond)
	}
	for range 3 {
		n.land(n.next())
		r.settle()
	}
	n.wantLanded(4)
	var repeats int
	for _, e := range r.log {
		for _, b := range e.Batches {
			if generation.Is(b.Repeated) {
				repeats++
			}
		}
	}
	if repeats != 1 {
		t.Errorf("the definitions are repeated %d times", repeats)
	}
}
