package report

import (
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/sim/check"
	"github.com/larchpoint/plimsoll/internal/testing/sim/workload"
	"github.com/larchpoint/plimsoll/internal/testing/truth"
)

// CellDues is what a cell's checker saw of the cutoff.
type CellDues struct {
	check.Dues
	// Rows is the cell's part of the sampled tenants' rows, up to RowsUntil. If sandboxes move between cells, Shared has their events instead.
	Rows      truth.Rows
	RowsUntil event.Time
	Shared    []truth.Due
}

// BillerDues is what a biller that closed at the cutoff has in its database.
type BillerDues struct {
	Markers []check.Marker
	Rows    truth.Rows             // of the sampled tenants
	Running map[event.Time]Running // by the window's start
}

// Running is the running time of one window, in microseconds.
type Running struct{ First, Added, Refunded int64 }

// NewBillerDues returns a record of no windows.
func NewBillerDues() *BillerDues {
	return &BillerDues{Rows: truth.Rows{}, Running: map[event.Time]Running{}}
}

func (d *BillerDues) add(start event.Time, more Running) {
	r := d.Running[start]
	d.Running[start] = Running{r.First + more.First, r.Added + more.Added, r.Refunded + more.Refunded}
}

// Row counts the running time of a row, which includes its adjustments.
func (d *BillerDues) Row(start event.Time, us int64) { d.add(start, Running{First: us}) }

// Adjust counts an adjustment that one window's row makes to another.
func (d *BillerDues) Adjust(start, forStart event.Time, us int64) {
	d.add(start, Running{First: -us})
	d.add(forStart, Running{Added: max(us, 0), Refunded: max(-us, 0)})
}

// Merge counts the rows and adjustments of other.
func (d *BillerDues) Merge(other *BillerDues) {
	d.Rows.Merge(other.Rows)
	for start, running := range other.Running {
		d.add(start, running)
	}
}

// Cutoff is what closing at the cutoff gained in a run, and what it cost. The shares are of the live windows' final running time.
type Cutoff struct {
	Passed        int     `json:"passed"`         // hosts
	UsageShare    float64 `json:"usage_share"`    // billed within onTime
	RefundedShare float64 `json:"refunded_share"` // billed, and then taken back
	RowsChecked   int     `json:"rows_checked"`
	// Unproven says that the run ended before a window was complete, so that the totals could not be checked.
	Unproven bool `json:"unproven"`
}

func (r *Report) unproven() bool { return r.Cutoff != nil && r.Cutoff.Unproven }

// verifyCutoff checks each biller's windows and sampled rows against its cells.
func (r *Report) verifyCutoff(v *check.Violations, w *workload.Workload, all *Record) {
	if r.Cutoff == nil || len(all.Cells) != w.Cells {
		return
	}
	for _, b := range all.Billers {
		var cells []check.Dues
		var shared []truth.Due
		due, until := truth.Rows{}, b.BilledUntil
		for _, i := range w.CellsOf(b.Biller) {
			c := all.Cells[i].Dues
			cells, shared, until = append(cells, c.Dues), append(shared, c.Shared...), min(until, c.RowsUntil)
			due.Merge(c.Rows)
		}
		due.Merge(truth.RowsByRules(shared, w.Window, until))
		check.CompareMarkers(v, b.Dues.Markers, cells)
		r.Cutoff.RowsChecked += check.CompareRows(v, due, b.Dues.Rows, until)
	}
}

// proofs returns, for each window that the biller closed, when it committed the first window that is complete through that one.
func (b *Biller) proofs(origin event.Time) (proofs []Close) {
	if b.Dues == nil {
		return b.Closes
	}
	completeThrough := map[time.Duration]time.Duration{}
	for _, m := range b.Dues.Markers {
		completeThrough[m.End.Sub(origin)] = m.CompleteThrough.Sub(origin)
	}
	closes := slices.SortedFunc(slices.Values(b.Closes), func(a, b Close) int { return int(a.End - b.End) })
	for _, c := range closes {
		through, known := completeThrough[c.End]
		for known && len(proofs) < len(closes) && closes[len(proofs)].End <= through {
			proofs = append(proofs, Close{closes[len(proofs)].End, c.At})
		}
	}
	return proofs
}

// proofsOf is the proofs of the slowest biller for each window.
func proofsOf(all *Record) []Close {
	billers := make([]Biller, len(all.Billers))
	for i, b := range all.Billers {
		billers[i].Closes = b.proofs(all.Origin)
	}
	return together(billers).Closes
}

func (r *Report) measureCutoff(w *workload.Workload, hosts []workload.Host, all *Record) {
	if !w.AtCutoff() {
		return
	}
	byName := map[string]workload.Host{}
	for _, h := range hosts {
		byName[h.Name] = h
	}
	passed, healthy := map[string]bool{}, map[string]bool{}
	for _, c := range all.Cells {
		if c.Dues == nil {
			continue
		}
		for start, window := range c.Dues.Windows {
			end := start.Add(w.Window).Sub(all.Origin)
			for _, p := range window.Passed {
				if end <= 0 || end > w.Duration {
					break
				}
				passed[p.Host] = true
				if h := byName[p.Host]; !h.Backlogged && !w.Silenced(h, p.Bound.Sub(all.Origin)-workload.Aftermath, end+workload.Aftermath) {
					healthy[p.Host] = true
				}
			}
		}
	}
	var final, prompt, refunded float64
	for _, b := range all.Billers {
		for _, c := range b.Closes {
			if b.Dues == nil || c.End <= 0 || c.End > w.Duration {
				continue
			}
			running := b.Dues.Running[all.Origin.Add(c.End-w.Window)]
			final += float64(running.First + running.Added - running.Refunded)
			refunded += float64(running.Refunded)
			if c.At-c.End <= onTime {
				prompt += float64(running.First - running.Refunded)
			}
		}
	}
	r.PassedHealthy = len(healthy)
	r.Cutoff = &Cutoff{Passed: len(passed), UsageShare: prompt / max(final, 1), RefundedShare: refunded / max(final, 1)}
	r.Cutoff.Unproven = slices.ContainsFunc(all.Billers, func(b Biller) bool { return b.Unproven })
}
