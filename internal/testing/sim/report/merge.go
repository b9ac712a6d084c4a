package report

import (
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/internal/testing/sim/check"
	"github.com/larchpoint/plimsoll/internal/testing/sim/workload"
	"github.com/larchpoint/plimsoll/internal/testing/truth"
)

// Report is the outcome of a run. workloads/README.md describes the fields.
type Report struct {
	Name       string            `json:"name"`
	Seed       uint64            `json:"seed"`
	Machines   int               `json:"machines"`
	HostDir    string            `json:"host_dir"`
	TLS        bool              `json:"tls"`
	OK         bool              `json:"ok"`
	Violations []check.Violation `json:"violations"`

	Offered       uint64 `json:"offered"`
	Saved         uint64 `json:"saved"`
	Refused       uint64 `json:"refused"`
	Destroyed     uint64 `json:"destroyed"`
	Landed        uint64 `json:"landed"`
	Moved         uint64 `json:"moved"`
	Billed        uint64 `json:"billed"`
	WindowsClosed int    `json:"windows_closed"`
	Elections     uint64 `json:"elections"`

	Usage Usage `json:"usage"`

	CloseMS       Latency `json:"close_ms"`
	SteadyCloseMS Latency `json:"steady_close_ms"`
	AppendMS      Latency `json:"append_ms"`
	LandedMS      struct {
		Latency
		WorstHostP99 float64 `json:"worst_host_p99"`
	} `json:"landed_ms"`
	StallMS   float64 `json:"stall_ms"`
	NamedMS   float64 `json:"named_ms"`
	AdoptedMS float64 `json:"adopted_ms"`

	Early *Early `json:"early,omitzero"`

	Return struct {
		Events       uint64  `json:"events"`
		Seconds      float64 `json:"seconds"`
		FirstWindowS float64 `json:"first_window_s"`
		ReadSeconds  float64 `json:"read_seconds"`
	} `json:"return"`
	Store struct {
		BytesPerEvent  float64 `json:"bytes_per_event"`
		CPUSPerMillion float64 `json:"cpu_s_per_million"`
		MaxRSSMiB      float64 `json:"max_rss_mib"`
	} `json:"store"`
	BillerMaxRSSMiB float64      `json:"biller_max_rss_mib"`
	Cells           []CellReport `json:"cells"`

	cells    []Cell
	replicas []Replica
}

// CellReport shows which cells a fault touched.
type CellReport struct {
	Elections    uint64  `json:"elections"`
	UnansweredMS float64 `json:"unanswered_ms"`
	MaxLagMS     float64 `json:"max_lag_ms"` // of the watermark at the checker, from the end of any backlog to that of live load
}

const mib = 1 << 20

// Merge checks the records of one run against each other, and adds them up.
func Merge(records []*Record) (*Report, error) {
	if err := oneRun(records); err != nil {
		return nil, err
	}
	w := &records[0].Workload
	hosts, err := w.Deal()
	if err != nil {
		return nil, err
	}
	r := &Report{Name: w.Name, Seed: w.Seed, Machines: records[0].Machines, TLS: records[0].TLS}
	var violations check.Violations
	all := r.add(&violations, records)
	if len(records) < r.Machines {
		all.Aborted = true
		violations.Addf(check.Run, "only %d of the %d machines' records were given", len(records), r.Machines)
	}
	if !all.Aborted {
		verify(&violations, w, hosts, all)
		r.checkUsage(&violations, w, all)
	}
	r.measureCells(w, hosts, all)
	r.measureStore(all.Replicas)
	r.measureEarly(all)
	r.measureBiller(w, together(all.Billers))
	if b := w.Backlog; b.LevelBy > 0 && !all.Aborted {
		if read := slices.IndexFunc(all.Billers, func(b Biller) bool { return b.BacklogRead == 0 }) < 0; !read || r.Return.Seconds > (b.LevelBy-b.ReturnAt).Seconds() {
			violations.Addf(check.Run, "the biller was not level by %s, so the next close includes catching up", b.LevelBy)
		}
	}
	r.Violations = violations.List()
	r.OK = len(r.Violations) == 0
	return r, nil
}

func oneRun(records []*Record) error {
	if len(records) == 0 {
		return errors.New("there are no records")
	}
	first, seen := records[0], map[int]bool{}
	for _, r := range records {
		a, b := first.Workload, r.Workload
		a.Trace, b.Trace = "", "" // a path, which may differ between machines
		if r.Origin != first.Origin || r.Machines != first.Machines || !reflect.DeepEqual(a, b) {
			return fmt.Errorf("the records of machines %d and %d are of different runs", first.Machine, r.Machine)
		}
		if seen[r.Machine] {
			return fmt.Errorf("the record of machine %d is given twice", r.Machine)
		}
		seen[r.Machine] = true
	}
	return nil
}

// add counts the records in r, and returns their lists joined into one record.
func (r *Report) add(v *check.Violations, records []*Record) *Record {
	all := &Record{Origin: records[0].Origin, Owed: new(truth.Account), Trails: map[string]check.Trail{}, Append: NewHistogram(), Landed: NewHistogram()}
	all.Granted = NewHistogram()
	for _, m := range records {
		for _, violation := range m.Violations {
			if m.Machines > 1 {
				violation.Detail = fmt.Sprintf("machine %d: %s", m.Machine, violation.Detail)
			}
			v.Addf(violation.Promise, "%s", violation.Detail)
		}
		for host, trail := range m.Trails {
			all.Trails[host], r.HostDir = trail, m.HostDir
		}
		r.Offered, r.Saved, r.Destroyed = r.Offered+m.Offered, r.Saved+m.Saved, r.Destroyed+m.Destroyed
		r.Return.Events += m.Backlog
		r.LandedMS.WorstHostP99 = max(r.LandedMS.WorstHostP99, milliseconds(m.WorstHostLanded))
		all.Owed.Merge(m.Owed)
		all.Append.Merge(m.Append)
		all.Landed.Merge(m.Landed)
		all.Granted.Merge(m.Granted)
		all.Aborted = all.Aborted || m.Aborted
		all.FaultsDone = append(all.FaultsDone, m.FaultsDone...)
		all.Replicas, all.Cells = append(all.Replicas, m.Replicas...), append(all.Cells, m.Cells...)
		all.Billers = append(all.Billers, m.Billers...)
	}
	r.Refused = r.Offered - min(r.Saved, r.Offered)
	r.AppendMS, r.LandedMS.Latency = all.Append.latency(), all.Landed.latency()
	slices.SortFunc(all.Cells, func(a, b Cell) int { return a.Cell - b.Cell })
	r.cells, r.replicas = all.Cells, all.Replicas
	return all
}

// verify makes the checks that need more than one machine's record.
func verify(v *check.Violations, w *workload.Workload, hosts []workload.Host, all *Record) {
	if len(all.Cells) != w.Cells || len(all.Billers) != w.Billers || len(all.Trails) != len(hosts) {
		v.Addf(check.Run, "the records do not cover every cell, every host and every biller")
		return
	}
	for i, f := range w.Faults {
		if !slices.Contains(all.FaultsDone, i) {
			v.Addf(check.Run, "fault %d (%s) was not carried out", i+1, f)
		}
	}
	for _, h := range hosts {
		landed := all.Cells[h.Cell].Hosts[h.Name]
		saved := all.Trails[h.Name]
		if w.Exposed(h) { // its audit has matched the events themselves
			saved.Set, saved.Order = landed.Set, landed.Order
		}
		check.CompareTrails(v, h.Name, saved, landed.Trail)
		// Just after a crash the floor is ahead of the clock. The bills show whether that cost anything.
		upset := w.UpsetsClockOf(h) || w.Suffers(h, workload.Kill, workload.Reboot, workload.Wipe, workload.Rollback)
		// So may an event that has no grant be, on a host that is away when the frontier passes it.
		upset = upset || w.Grants && (len(h.Faults) > 0 || h.Backlogged)
		if landed.Moved > 0 && !w.Scripted() && !upset {
			v.Addf(check.Moved, "%d events of %s were moved, though its disk and clock were healthy", landed.Moved, h.Name)
		}
		if landed.Retired != w.Suffers(h, workload.Retire, workload.Adopt) {
			v.Addf("P6", "%s: retired=%t, which is not what its faults call for", h.Name, landed.Retired)
		}
		if landed.Lost != w.Suffers(h, workload.Lose) && !w.Suffers(h, workload.Wipe, workload.Rollback) {
			v.Addf("P6", "%s: lost=%t, which is not what its faults call for", h.Name, landed.Lost)
		}
	}
	var sealed []check.Window
	for _, c := range all.Cells {
		sealed = append(sealed, c.Windows...)
	}
	billers := together(all.Billers)
	check.CompareBills(v, sealed, billers.Billed, billers.BilledUntil)
}

// together is the billers as one, which has closed a window once the slowest has.
func together(billers []Biller) *Biller {
	all, closes := &Biller{}, map[time.Duration]time.Duration{}
	for _, b := range billers {
		for _, c := range b.Closes {
			closes[c.End] = max(closes[c.End], c.At)
		}
		all.Billed, all.BilledUntil, all.Windows = append(all.Billed, b.Billed...), max(all.BilledUntil, b.BilledUntil), max(all.Windows, b.Windows)
		all.Stall, all.BacklogRead, all.MaxRSS = max(all.Stall, b.Stall), max(all.BacklogRead, b.BacklogRead), max(all.MaxRSS, b.MaxRSS)
	}
	for _, end := range slices.Sorted(maps.Keys(closes)) {
		all.Closes = append(all.Closes, Close{end, closes[end]})
	}
	return all
}

func (r *Report) measureCells(w *workload.Workload, hosts []workload.Host, all *Record) {
	faults := map[string][]int{}
	for _, h := range hosts {
		faults[h.Name] = h.Faults
	}
	type victim struct {
		host  string
		fault int
	}
	named := map[victim]time.Duration{} // how long that took
	for _, c := range all.Cells {
		for _, landed := range c.Hosts {
			r.Landed, r.Moved = r.Landed+landed.Events, r.Moved+landed.Moved
		}
		summary := CellReport{Elections: c.Elections, UnansweredMS: milliseconds(c.Unanswered)}
		for _, s := range c.Samples {
			if s.At <= w.Duration && (w.Backlog.Hosts == 0 || s.At > c.BacklogRead+workload.Aftermath) {
				summary.MaxLagMS = max(summary.MaxLagMS, milliseconds(s.Lag))
			}
		}
		r.Cells, r.Elections = append(r.Cells, summary), r.Elections+c.Elections
		if w.Backlog.Hosts > 0 && !w.Backlog.CheckAfterwards {
			r.Return.ReadSeconds = max(r.Return.ReadSeconds, (c.BacklogRead - w.Backlog.ReturnAt).Seconds())
		}
		for _, n := range c.Named {
			for _, i := range faults[n.Host] {
				if took, ok := named[victim{n.Host, i}]; w.Faults[i].Covers(n.At) && (!ok || n.At-w.Faults[i].At < took) {
					named[victim{n.Host, i}] = n.At - w.Faults[i].At
				}
			}
		}
	}
	for _, took := range named {
		r.NamedMS = max(r.NamedMS, milliseconds(took))
	}
}

func (r *Report) measureStore(replicas []Replica) {
	largest, cpu := map[int]int64{}, time.Duration(0)
	for _, replica := range replicas {
		largest[replica.Cell], cpu = max(largest[replica.Cell], replica.Bytes), cpu+replica.CPU
		r.Store.MaxRSSMiB = max(r.Store.MaxRSSMiB, float64(replica.MaxRSS)/mib)
	}
	if r.Landed == 0 {
		return
	}
	var bytes int64
	for _, size := range largest {
		bytes += size
	}
	r.Store.BytesPerEvent = float64(bytes) / float64(r.Landed)
	r.Store.CPUSPerMillion = cpu.Seconds() / float64(r.Landed) * 1e6
}

func (r *Report) measureBiller(w *workload.Workload, b *Biller) {
	r.WindowsClosed, r.StallMS, r.BillerMaxRSSMiB = b.Windows, milliseconds(b.Stall), float64(b.MaxRSS)/mib
	for _, window := range b.Billed {
		r.Billed += window.Events
	}
	disturbances := w.Faults
	if backlog := w.Backlog; backlog.Hosts > 0 {
		done := b.BacklogRead
		for _, c := range b.Closes {
			if c.End <= 0 || c.End < backlog.ReturnAt {
				done = max(done, c.At)
			}
		}
		r.Return.Seconds = (done - backlog.ReturnAt).Seconds()
		if len(b.Closes) > 0 {
			r.Return.FirstWindowS = (b.Closes[0].At - backlog.ReturnAt).Seconds()
		}
		disturbances = append(slices.Clip(disturbances), workload.Fault{For: done})
	}
	for _, f := range w.Faults {
		for _, c := range b.Closes {
			if began := f.At + f.For; f.Do == workload.Adopt && f.At < c.End && c.End <= began {
				r.AdoptedMS = max(r.AdoptedMS, milliseconds(c.At-began))
			}
		}
	}
	every, steady := NewHistogram(), NewHistogram()
	for _, c := range b.Closes {
		if c.End <= 0 || c.End > w.Duration {
			continue
		}
		every.Record(c.At-c.End, 1)
		if !slices.ContainsFunc(disturbances, func(f workload.Fault) bool { return f.Covers(c.End) }) {
			steady.Record(c.At-c.End, 1)
		}
	}
	r.CloseMS, r.SteadyCloseMS = every.latency(), steady.latency()
}
