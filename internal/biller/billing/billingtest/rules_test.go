package billingtest

import (
	"slices"
	"testing"
	"time"
)

func TestP9ReferenceGivesTheWorkedExamples(t *testing.T) {
	for _, c := range slices.Concat(Cases, TrackedCases) {
		h := Parse(c.Events, time.Hour)
		var micros, sized int64
		for start := Start; start < h.End; start = start.Add(h.Window) {
			for _, r := range h.Close(start).Rows {
				micros, sized = micros+r.RunningUS.Int64(), sized+r.VCPUMilliUS.Int64()
			}
		}
		if float64(micros) != c.Seconds*1e6 || float64(sized) != c.SizeSeconds*1e6 {
			t.Errorf("%s: %d µs and %d, want %v s and %v", c.Events, micros, sized, c.Seconds, c.SizeSeconds)
		}
	}
}
