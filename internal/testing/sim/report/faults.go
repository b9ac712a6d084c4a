package report

import (
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/internal/testing/sim/workload"
)

// FaultReport is the worst that any fault of one kind cost.
type FaultReport struct {
	Do     workload.Action `json:"do"`
	Target workload.Target `json:"target"`
	Times  int             `json:"times"`
	// CloseMS is the slowest close of a window that was still open at the fault, or ended during it or its aftermath.
	CloseMS float64 `json:"close_ms"`
	// LevelMS is the time from the fault's end until every cell's watermark had passed that moment.
	LevelMS   float64 `json:"level_ms"`
	Elections uint64  `json:"elections"` // counted only for faults on replicas
}

func (r *Report) measureFaults(w *workload.Workload, cells []Cell, closes []Close) {
	for index, f := range w.Faults {
		at := slices.IndexFunc(r.Faults, func(kind FaultReport) bool { return kind.Do == f.Do && kind.Target == f.Target })
		if at < 0 {
			at = len(r.Faults)
			r.Faults = append(r.Faults, FaultReport{Do: f.Do, Target: f.Target})
		}
		kind := &r.Faults[at]
		kind.Times++
		for _, c := range closes {
			if caught := 0 < c.End && c.End < f.At && f.At < c.At; caught || f.Covers(c.End) {
				kind.CloseMS = max(kind.CloseMS, milliseconds(c.At-c.End))
			}
		}
		for _, c := range cells {
			kind.Elections = max(kind.Elections, c.FaultElections[index])
			kind.LevelMS = max(kind.LevelMS, milliseconds(c.timeToPass(f.At+f.For)))
		}
	}
}

// timeToPass is how long after a moment the checker saw the watermark pass that moment, to within a sample.
func (c *Cell) timeToPass(moment time.Duration) (took time.Duration) {
	for _, s := range c.Samples {
		took = s.At - moment
		if s.At-s.Lag >= moment {
			break
		}
	}
	return took
}
