package core

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// A host stays away, so no close proves anything. Each close stores the Closer's position.
func TestBug5910ACheckpointDoesNotGrowWithAnAbsence(t *testing.T) {
	const first, window = event.Time(1_800_000_000_000_000), time.Second
	c, bytes := &Closer{Config: Config{Names: []string{"c"}}}, map[int]int{}
	for n := range 1000 {
		start := first.Add(time.Duration(n) * window)
		cut := &Sealed{cells: []sealedCell{{cutSlice: cutSlice{proven: first}}}}
		testkit.Check(t, c.prove(&Window{Start: start, End: start.Add(window), Tallies: []event.Tally{{Events: 1}}, source: cut}))
		if n == 99 || n == 999 {
			bytes[n+1] = len(testkit.Must(json.Marshal(c.position())))
		}
	}
	var wrong error
	if bytes[1000] > 2*bytes[100] {
		wrong = fmt.Errorf("by the number of unproven windows, it takes %v bytes", bytes)
	}
	testkit.KnownBug(t, 5910, wrong)
}
