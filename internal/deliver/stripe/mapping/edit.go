package mapping

import (
	"fmt"
	"iter"
	"maps"
	"slices"
	"time"
)

// Fixed says in which windows an edit may no longer change how usage is billed. Each time ends the last such window.
type Fixed struct {
	Meters map[string]time.Time // by event name: Stripe may have an event of that window
	Free   map[string]time.Time // by amount, or "" for any: a row of that window is finished, and had the amount for free
}

// HasMeter reports whether a meter is fixed in the window with a certain start.
func (f Fixed) HasMeter(start time.Time, eventName string) bool {
	return start.Before(f.Meters[eventName])
}

// CheckEdit returns an error if the edited entries bill any fixed usage in another way than m does.
func (m *Entries) CheckEdit(edited *Entries, fixed Fixed) error {
	selectors := slices.Concat(m.selectors(), edited.selectors())
	starts, amounts := []time.Time{time.Unix(0, 0)}, slices.Collect(maps.Keys(fixed.Free))
	for _, s := range selectors {
		starts, amounts = append(starts, s.From, s.Until), append(amounts, s.Amount)
	}
	starts = slices.DeleteFunc(starts, time.Time.IsZero)
	slices.SortFunc(starts, time.Time.Compare)
	starts = slices.CompactFunc(starts, time.Time.Equal)
	slices.Sort(amounts)
	var changed string
	var until time.Time
	for _, amount := range slices.Compact(amounts) {
		concerned := slices.DeleteFunc(slices.Clone(selectors), func(s Selector) bool { return !s.names(amount) })
		for dimensions := range distinctLines(concerned, map[string]string{}) {
			for _, start := range starts {
				if end := m.fixedUntil(edited, fixed, start, amount, dimensions); end.After(start) && end.After(until) {
					changed, until = describe(amount, dimensions), end
				}
			}
		}
	}
	if changed == "" {
		return nil
	}
	return fmt.Errorf("the edit changes how %s is billed in windows that may have been sent. Keep each entry as it was, "+
		"with `until: %[2]s` if it ends, and give each new entry `from: %[2]s`. A later time will do too", changed, until.UTC().Format(time.RFC3339Nano))
}

func describe(amount string, dimensions map[string]string) string {
	if len(dimensions) == 0 {
		return amount
	}
	return fmt.Sprintf("%s with the dimensions %q", amount, dimensions)
}

// fixedUntil returns the time from which an edit may make the change that it makes to one amount of one line, in
// the window with a certain start. Usage that m does not map has waited, and so may go anywhere.
func (m *Entries) fixedUntil(edited *Entries, fixed Fixed, start time.Time, amount string, dimensions map[string]string) time.Time {
	before, wasMapped := m.MetersFor(start, amount, dimensions)
	after, isMapped := edited.MetersFor(start, amount, dimensions)
	ends := []time.Time{{}}
	if wasFree := wasMapped && len(before) == 0; wasFree && (len(after) > 0 || !isMapped) {
		ends = append(ends, fixed.Free[amount], fixed.Free[""])
	}
	var sent []time.Time
	for _, meter := range before {
		sent = append(sent, fixed.Meters[meter.EventName])
		if !slices.ContainsFunc(after, meter.continuesAs) {
			ends = append(ends, fixed.Meters[meter.EventName])
		}
	}
	if len(before) > 0 && len(after) > len(before) { // a row is finished once all its meters are fixed
		ends = append(ends, slices.MinFunc(sent, time.Time.Compare))
	}
	return slices.MaxFunc(ends, time.Time.Compare)
}

// continuesAs reports whether the events that were made for m will do for another entry. They can lose dimensions, but not gain any.
func (m *Meter) continuesAs(other *Meter) bool {
	isNew := func(name string) bool { return !slices.Contains(m.Dimensions, name) }
	return m.EventName == other.EventName && m.Unit.Size == other.Unit.Size && !slices.ContainsFunc(other.Dimensions, isNew)
}

func (m *Entries) selectors() []Selector {
	all := slices.Clone(m.Unbilled)
	for _, meter := range m.Meters {
		all = append(all, meter.Selector)
	}
	return all
}

// anyOtherValue stands for each value of a dimension that no entry names.
const anyOtherValue = "(any other)"

// distinctLines yields the dimensions of one line for each way in which the selectors can pick lines that have the chosen dimensions.
func distinctLines(selectors []Selector, chosen map[string]string) iter.Seq[map[string]string] {
	return func(yield func(map[string]string) bool) {
		name, found := nextDimension(selectors, chosen)
		if !found {
			yield(chosen)
			return
		}
		var values []string
		for _, s := range selectors {
			values = append(values, s.Where[name]...)
		}
		slices.Sort(values)
		tried := map[string]bool{} // values that the same selectors allow act alike
		for _, value := range append(slices.Compact(values), anyOtherValue) {
			var left []Selector
			var places []int
			for i, s := range selectors {
				if s.Where[name] == nil || slices.Contains(s.Where[name], value) {
					left, places = append(left, s), append(places, i)
				}
			}
			kind := fmt.Sprint(places)
			if tried[kind] {
				continue
			}
			more := maps.Clone(chosen)
			more[name], tried[kind] = value, true
			for line := range distinctLines(left, more) {
				if !yield(line) {
					return
				}
			}
		}
	}
}

func nextDimension(selectors []Selector, chosen map[string]string) (name string, found bool) {
	for _, s := range selectors {
		for _, name := range slices.Sorted(maps.Keys(s.Where)) {
			if _, has := chosen[name]; !has {
				return name, true
			}
		}
	}
	return "", false
}
