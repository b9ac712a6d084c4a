package replica

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestOnlyAReaderThatIsFarBehindPutsOffPacking(t *testing.T) {
	testkit.Slow(t)
	n := fill(t, found(t, blank(t)), 4*liveLag, 100)
	last := n.Applied()
	readOne := func(index uint64) uint64 {
		testkit.Must(n.Read(index, last+1, 1))
		n.laggards.mu.Lock()
		n.laggards.since = time.Now() // so that no period ends meanwhile
		n.laggards.mu.Unlock()
		return n.laggards.had(time.Now())
	}
	if had := readOne(last - liveLag/2); had < last {
		t.Errorf("a reader near entry %d keeps packing to entry %d", last, had)
	}
	if far := last - 2*liveLag; readOne(far) != far {
		t.Errorf("a reader at entry %d of %d does not put off packing", far, last)
	}
}
