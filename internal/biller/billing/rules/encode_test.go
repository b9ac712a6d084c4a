package rules

import (
	"slices"
	"testing"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/sets"
	"github.com/larchpoint/plimsoll/internal/format/varint"
)

func decodeSteps(data []byte, table *sets.Table) (steps []Step, ok bool) {
	r := varint.NewReader(data)
	for s := (Step{}); r.Len() > 0 && !r.Bad(); steps = append(steps, s) {
		s.Read(&r, table)
	}
	return steps, r.Done()
}

func encodeSteps(steps []Step, table *sets.Table) (data []byte) {
	base := &Step{}
	for i := range steps {
		data, base = steps[i].Append(data, base, table), &steps[i]
	}
	return data
}

// Any bytes are refused, or else are steps that come back the same.
func FuzzSteps(f *testing.F) {
	table := new(sets.Table)
	terms := Terms{Lease: Slack, Size: [Dimensions]int64{1, 2}, Given: allTerms}
	terms.SetSets(&event.Shape{MoreSizes: []event.Value{}, Dimensions: []event.Label{{Name: "region", Text: "eu"}}}, table, 0, nil)
	at := func(place event.Time, s Step) Step {
		s.Place, s.Before, s.Until, s.Seq, s.LastSeq, s.Epoch = place, place, place, event.Seq(place), event.Seq(place), 1
		return s
	}
	steps := []Step{
		at(1, Step{Kind: event.Wake, Marks: WakeRead | WakeAssumed | OnlyMeters}),
		at(2, Step{Kind: event.Claim, Terms: terms, Boot: 1 << 62, Change: Change{1}, Stop: event.Reap, StopAt: 3, StopChange: Change{2}}),
		at(4, Step{Kind: event.Note, Boot: Unwatched, Marks: Marks(event.Heard), Change: Change{2}}),
		at(5, Step{Kind: event.Note, Boot: Unwatched, Marks: Marks(event.Missing)}),
		at(9, Step{Kind: event.Renew, Down: 6}),
		at(10, Step{Kind: event.Reap, Boot: 1<<62 | level3Bit, Down: 12}),
	}
	if got, ok := decodeSteps(encodeSteps(steps, table), table); !ok || !slices.Equal(got, steps) {
		f.Fatalf("%+v comes back as %+v", steps, got)
	}
	f.Add(encodeSteps(steps, table))
	f.Fuzz(func(t *testing.T, data []byte) {
		table := new(sets.Table)
		steps, ok := decodeSteps(data, table)
		if !ok {
			return
		}
		if again, ok := decodeSteps(encodeSteps(steps, table), table); !ok || !slices.Equal(again, steps) {
			t.Fatalf("%+v comes back as %+v", steps, again)
		}
	})
}
