package tails

import (
	"cmp"
	"slices"

	"github.com/larchpoint/plimsoll/event"
)

// Stride is times at equal steps.
type Stride struct {
	First      event.Time `json:"first"`
	Last       event.Time `json:"last"`
	StepUS     int64      `json:"step_us,omitzero"`
	BeforeBoot bool       `json:"before_boot,omitzero"` // as in Found
}

// FoundTime is a time as a lookup gives it.
type FoundTime struct {
	Time       event.Time
	BeforeBoot bool
}

// Compare puts every time from before the boot first.
func (a FoundTime) Compare(b FoundTime) int {
	switch {
	case a.BeforeBoot == b.BeforeBoot:
		return cmp.Compare(a.Time, b.Time)
	case a.BeforeBoot:
		return -1
	}
	return 1
}

// StridesOf sorts some times, and returns them as strides.
func StridesOf(times []FoundTime) (all []Stride) {
	slices.SortFunc(times, FoundTime.Compare)
	for _, at := range slices.Compact(times) {
		all = withTime(all, at)
	}
	return all
}

func withTime(all []Stride, at FoundTime) []Stride {
	if n := len(all); n > 0 {
		if s, step := &all[n-1], int64(at.Time-all[n-1].Last); step > 0 && s.BeforeBoot == at.BeforeBoot && (s.StepUS == 0 || s.StepUS == step) {
			s.Last, s.StepUS = at.Time, step
			return all
		}
	}
	return append(all, Stride{First: at.Time, Last: at.Time, BeforeBoot: at.BeforeBoot})
}

// after is the first time later than t that is in step with the stride, and not before it.
func (s Stride) after(t event.Time) event.Time {
	if step := max(event.Time(s.StepUS), 1); t >= s.First {
		return t - (t-s.First)%step + step
	}
	return s.First
}
