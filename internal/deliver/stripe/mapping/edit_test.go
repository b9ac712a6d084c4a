package mapping

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/deliver/stripe/quantity"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func dayNumber(n int) time.Time { return time.Date(2027, 1, n, 0, 0, 0, 0, time.UTC) }

func randomSelector(random *rand.Rand, amounts ...string) Selector {
	s := Selector{Amount: amounts[random.IntN(len(amounts))], Where: map[string][]string{}}
	for _, name := range []string{"model", "region"} {
		if random.IntN(3) == 0 {
			s.Where[name] = [][]string{{"a"}, {"b", ""}, {"a", "b"}}[random.IntN(3)]
		}
	}
	if random.IntN(3) == 0 {
		s.From = dayNumber(1 + random.IntN(3))
	}
	if random.IntN(3) == 0 {
		s.Until = dayNumber(4 + random.IntN(3))
	}
	return s
}

func randomMeter(random *rand.Rand, name string) Meter {
	return Meter{Selector: randomSelector(random, Running, "values.x"), EventName: name, Unit: quantity.Unit{Size: 1 + random.Int64N(2)}}
}

// changesEarlierBills tries every line in every window before a day.
func changesEarlierBills(before, after *Entries, day int) bool {
	billing := func(m *Entries, start time.Time, amount string, dimensions map[string]string) (all []string, mapped bool) {
		meters, mapped := m.MetersFor(start, amount, dimensions)
		for _, meter := range meters {
			all = append(all, fmt.Sprint(meter.EventName, meter.Unit))
		}
		return all, mapped
	}
	values := []string{"", "a", "b", "c"}
	for n := range day * len(values) * len(values) {
		start, dimensions := dayNumber(n/16), map[string]string{"model": values[n%4], "region": values[n/4%4]}
		for _, amount := range []string{Running, "values.x", "values.y"} {
			was, wasMapped := billing(before, start, amount, dimensions)
			is, isMapped := billing(after, start, amount, dimensions)
			if wasMapped && (!isMapped || !slices.Equal(was, is)) {
				return true
			}
		}
	}
	return false
}

func TestAnEditIsRefusedExactlyIfItChangesAFixedWindow(t *testing.T) {
	outcomes := map[bool]int{}
	for seed := range uint64(1000) {
		random := rand.New(rand.NewPCG(seed, 0))
		before := Entries{[]Meter{randomMeter(random, "m"), randomMeter(random, "n")}, []Selector{randomSelector(random, Running, "values.x", "values.*")}}
		var after Entries // as a state keeps them
		testkit.Check(t, json.Unmarshal(testkit.Must(json.Marshal(before)), &after))
		if choice := random.IntN(3); choice < 2 {
			after.Meters[choice] = randomMeter(random, after.Meters[choice].EventName)
		} else {
			after.Unbilled[0] = randomSelector(random, Running, "values.x", "values.*")
		}
		day := 1 + random.IntN(6)
		end := dayNumber(day)
		err := before.CheckEdit(&after, Fixed{Meters: map[string]time.Time{"m": end, "n": end}, Free: map[string]time.Time{"": end}})
		if want := changesEarlierBills(&before, &after, day); want != (err != nil) {
			t.Fatalf("seed %d: from %+v to %+v before day %d gives %v", seed, before, after, day, err)
		}
		outcomes[err == nil]++
	}
	if min(outcomes[true], outcomes[false]) < 100 {
		t.Errorf("too few edits are taken, or refused: %v", outcomes)
	}
}

func TestBug5113ValuesThatActAlikeAreTriedOnce(t *testing.T) {
	wide := Selector{Amount: Running, Where: map[string][]string{}}
	for dimension := range 6 {
		for value := range 20 {
			wide.Where[fmt.Sprint(dimension)] = append(wide.Where[fmt.Sprint(dimension)], fmt.Sprint(value))
		}
	}
	count := 0
	for range distinctLines([]Selector{wide, wide}, map[string]string{}) {
		if count++; count > 7 { // one that is picked, and one for each dimension that can rule it out
			t.Fatal("too many lines are tried")
		}
	}
	if count != 7 {
		t.Errorf("%d lines are tried", count)
	}
}
