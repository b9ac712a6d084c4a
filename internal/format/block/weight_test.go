package block

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/eventtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestWeightCountsEveryPartOfABlock(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		events := eventtest.Batch(1, 200).Draw(t, "events")
		data, c, text := Append(nil, eventtest.Columns(events)), new(event.Columns), 0
		testkit.OK(Decode(data, c))
		for _, s := range c.Shapes {
			text += s.Size() + len(s.Tracker) + 4*(2+len(s.Meters)+2*len(s.Labels)+len(s.MoreSizes)+2*len(s.Dimensions))
		}
		exact := eventWeight*c.Len() + shapeWeight*len(c.Shapes) + valueWeight*len(c.SizePool) + meterWeight*len(c.MeterPool) +
			labelWeight*len(c.LabelPool) + amountWeight*len(c.Amounts) + moveWeight*len(c.Moves) + len(c.IDs.Packed)
		if got := Weight(data); got <= exact || got > exact+textGrowth*text {
			t.Fatalf("the weight is %d, for %d and at most %d of text", got, exact, text)
		}
		Weight(data[:rapid.IntRange(0, len(data)).Draw(t, "cut")]) // must not panic
	})
}

func TestWeightIsNearTheMemoryOfBlocksThatGrowTheMost(t *testing.T) {
	testkit.Slow(t)
	plain := event.Event{Type: event.Renew, Tenant: "t", Sandbox: "s", Time: 1}
	metered, named := plain, plain
	for i := range 250 {
		metered.Values = append(metered.Values, event.Value{Name: fmt.Sprintf("m%03d", i), Amount: 1})
	}
	named.ID = strings.Repeat("x", 60_000)
	for name, events := range map[string][]event.Event{
		"labels": eventtest.Wide(0, 300, 1),
		"meters": slices.Repeat([]event.Event{metered}, 1500),
		"ids":    slices.Repeat([]event.Event{named}, 60),
		"events": slices.Repeat([]event.Event{plain}, 60_000),
	} {
		t.Run(name, func(t *testing.T) {
			data, c := Append(nil, eventtest.Columns(events)), make([]event.Columns, 16) // enough to dwarf what pools let go
			before := testkit.LiveHeap()
			for i := range c {
				testkit.OK(Decode(data, &c[i]))
			}
			if took, weight := (testkit.LiveHeap()-before)/len(c), Weight(data); took > weight*3/2 || took < weight/2 {
				t.Errorf("%d bytes weigh %d, and took %d", len(data), weight, took)
			}
			runtime.KeepAlive([]any{c, events, data})
		})
	}
}
