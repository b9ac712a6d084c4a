package clue

import (
	"math/rand/v2"
	"testing"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestAnyStretchOfASetComesBackTheSame(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var all Set
	for seq := event.Seq(1); seq <= 40; seq++ {
		if random.IntN(2) == 0 {
			all.OwnTimes.Add(seq-1, seq)
		}
		if random.IntN(3) == 0 {
			all.Keys = append(all.Keys, Key{seq, random.Uint64()})
		}
	}
	for first := event.Seq(1); first <= 40; first++ {
		for count := 0; int(first)+count <= 41; count++ {
			part := testkit.Must(Parse(all.Wire(first, count), first, count))
			for seq := event.Seq(1); seq <= 40; seq++ {
				inside := first <= seq && seq < first+event.Seq(count)
				want, had := all.Key(seq)
				if got, has := part.Key(seq); has != (had && inside) || has && got != want || part.OwnTimes.Has(seq) != (inside && all.OwnTimes.Has(seq)) {
					t.Fatalf("%d events from %d on have %+v", count, first, part)
				}
			}
		}
	}
}

func TestCluesThatDoNotFitTheirEventsAreRefused(t *testing.T) {
	for _, w := range []*wire.Clues{
		{OwnTimes: []uint32{1}}, {OwnTimes: []uint32{1, 2}}, {OwnTimes: make([]uint32, 6)},
		{Keyed: []uint32{0}}, {Keyed: []uint32{2}, Keys: []uint64{7}}, {Keyed: []uint32{0, 0, 0}, Keys: []uint64{7, 8, 9}},
	} {
		if _, err := Parse(w, 5, 2); err == nil {
			t.Errorf("%v is taken", w)
		}
	}
}
