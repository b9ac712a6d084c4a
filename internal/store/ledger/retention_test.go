package ledger

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/generation"
)

func TestRetentionKeepsEveryEntrysLookbackAndLittleMore(t *testing.T) {
	l, r := New(), rand.New(rand.NewPCG(1, 1))
	definedFrom := []uint64{0}
	const entries, perSecond, longest = 20_000, 10, 300
	for index := uint64(1); index <= entries; index++ {
		from := max(definedFrom[index-1], index-min(index, longest))
		numbers := index/2000%2 == 1 || r.IntN(500) == 0
		e := new(entry.Entry)
		if numbers {
			e.Lookback, e.Landings = index-from, []entry.Landing{{Block: []byte{generation.Version}}}
		} else {
			from = index
		}
		l.clock = event.Time(index * 1e6 / perSecond)
		l.mark(index, time.Second)
		l.markLookback(index, e)
		definedFrom = append(definedFrom, from)
	}
	for index := uint64(1); index <= entries; index++ {
		slack := 2*perSecond + (entries-index)/markPrecision*2
		if got := l.DefinedFrom(index); got > definedFrom[index] || got+slack+longest < index {
			t.Fatalf("entry %d needs the log from entry %d, and retention keeps it from entry %d", index, definedFrom[index], got)
		}
	}
}
