package report

import "time"

// onTime is how soon after its window's end a row must be committed to count in the shares.
const onTime = 5 * time.Second

// EarlyRows sums up the rows of a biller that closes by tenant.
type EarlyRows struct {
	Rows, RowsOnTime           uint64
	RunningUS, RunningUSOnTime int64
	Free                       *Histogram // times to close, of the rows that no absent host held
}

// Add counts a row that was committed so long after its window's end.
func (e *EarlyRows) Add(took time.Duration, runningUS int64, free bool) {
	e.Rows++
	e.RunningUS += runningUS
	if took <= onTime {
		e.RowsOnTime++
		e.RunningUSOnTime += runningUS
	}
	if free {
		e.Free.Record(took, 1)
	}
}

// Early is what grants gained in a run, and what they cost.
type Early struct {
	TenantShare float64 `json:"tenant_share"`
	UsageShare  float64 `json:"usage_share"`
	FreeP99MS   float64 `json:"free_p99_ms"`
	// GrantMS is the time that a take needs if its tenant has no grant, on a host that is under no fault.
	GrantMS Latency `json:"grant_ms"`
}

func (r *Report) measureEarly(all *Record) {
	sum := EarlyRows{Free: NewHistogram()}
	for _, b := range all.Billers {
		if e := b.Early; e != nil {
			sum.Rows += e.Rows
			sum.RowsOnTime += e.RowsOnTime
			sum.RunningUS += e.RunningUS
			sum.RunningUSOnTime += e.RunningUSOnTime
			sum.Free.Merge(e.Free)
		}
	}
	if sum.Rows == 0 {
		return
	}
	r.Early = &Early{
		TenantShare: float64(sum.RowsOnTime) / float64(sum.Rows), UsageShare: float64(sum.RunningUSOnTime) / float64(max(sum.RunningUS, 1)),
		FreeP99MS: milliseconds(sum.Free.Percentile(99)), GrantMS: all.Granted.latency(),
	}
}
