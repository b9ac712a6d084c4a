package report

import "time"

// onTime is how soon after its window's end a row must be committed to count in the shares.
const onTime = 5 * time.Second

// EarlyRows sums up the rows of a biller that closes by tenant.
type EarlyRows struct {
	Rows, RowsOnTime           uint64
	RunningUS, RunningUSOnTime int64
	Free                       *Histogram // times to close, of the rows that no absent host held
	// Of the windows that end while hosts reboot: all rows, and the rows that no absent host held.
	InReboot, FreeInReboot Punctual
}

// Punctual counts rows, and how many of them were committed on time.
type Punctual struct{ Rows, OnTime uint64 }

func (p *Punctual) add(q Punctual) {
	p.Rows += q.Rows
	p.OnTime += q.OnTime
}

func (p Punctual) share() float64 { return float64(p.OnTime) / float64(max(p.Rows, 1)) }

// NewEarlyRows returns a sum of no rows.
func NewEarlyRows() *EarlyRows { return &EarlyRows{Free: NewHistogram()} }

// Merge counts the rows of other, which may be nil.
func (e *EarlyRows) Merge(other *EarlyRows) {
	if other == nil {
		return
	}
	e.Rows += other.Rows
	e.RowsOnTime += other.RowsOnTime
	e.RunningUS += other.RunningUS
	e.RunningUSOnTime += other.RunningUSOnTime
	e.Free.Merge(other.Free)
	e.InReboot.add(other.InReboot)
	e.FreeInReboot.add(other.FreeInReboot)
}

// AddInReboot is called after Add if the row's window ended while hosts rebooted.
func (e *EarlyRows) AddInReboot(took time.Duration, free bool) {
	row := Punctual{Rows: 1}
	if took <= onTime {
		row.OnTime = 1
	}
	e.InReboot.add(row)
	if free {
		e.FreeInReboot.add(row)
	}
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
	GrantMS Latency        `json:"grant_ms"`
	Reboot  *EarlyInReboot `json:"reboot,omitzero"`
}

// EarlyInReboot is the shares of rows that were committed on time, in the windows that ended while hosts rebooted.
type EarlyInReboot struct {
	TenantShare float64 `json:"tenant_share"`
	FreeShare   float64 `json:"free_share"` // of the rows that no absent host held
}

func (r *Report) measureEarly(all *Record) {
	sum := NewEarlyRows()
	for _, b := range all.Billers {
		sum.Merge(b.Early)
	}
	if sum.Rows == 0 {
		return
	}
	r.Early = &Early{
		TenantShare: float64(sum.RowsOnTime) / float64(sum.Rows), UsageShare: float64(sum.RunningUSOnTime) / float64(max(sum.RunningUS, 1)),
		FreeP99MS: milliseconds(sum.Free.Percentile(99)), GrantMS: all.Granted.latency(),
	}
	if sum.InReboot.Rows > 0 {
		r.Early.Reboot = &EarlyInReboot{sum.InReboot.share(), sum.FreeInReboot.share()}
	}
}
