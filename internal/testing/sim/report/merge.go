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
	Light      bool              `json:"light"`
	OK         bool              `json:"ok"`
	Violations []check.Violation `json:"violations"`
	// Counts says that the figures are worth quoting: the run is OK and not Light, and the healthy hosts kept their load and their places.
	Counts            bool    `json:"counts"`
	HealthySavedShare float64 `json:"healthy_saved_share"`

	Offered        uint64 `json:"offered"`
	Saved          uint64 `json:"saved"`
	Refused        uint64 `json:"refused"`
	Destroyed      uint64 `json:"destroyed"`
	Landed         uint64 `json:"landed"`
	Moved          uint64 `json:"moved"`
	Billed         uint64 `json:"billed"`
	WindowsClosed  int    `json:"windows_closed"`
	Elections      uint64 `json:"elections"`
	Joined         int    `json:"joined"`
	Retired        int    `json:"retired"`
	Dropped        int    `json:"dropped"`
	DroppedHealthy int    `json:"dropped_healthy"`

	PassedHealthy int `json:"passed_healthy"`

	Usage Usage `json:"usage"`

	CloseMS       Latency `json:"close_ms"`
	CompleteMS    Latency `json:"complete_ms"`
	SteadyCloseMS Latency `json:"steady_close_ms"`
	DropCloseMS   Latency `json:"drop_close_ms"`
	AppendMS      Latency `json:"append_ms"`
	AckMS         Latency `json:"ack_ms"`
	LandedMS      struct {
		Latency
		WorstHostP99 float64 `json:"worst_host_p99"`
	} `json:"landed_ms"`
	StallMS   float64 `json:"stall_ms"`
	NamedMS   float64 `json:"named_ms"`
	AdoptedMS float64 `json:"adopted_ms"`
	DroppedMS float64 `json:"dropped_ms"`
	SwappedMS float64 `json:"swapped_ms"`
	ReadyS    float64 `json:"ready_s"`

	Faults []FaultReport `json:"faults,omitzero"`

	Early  *Early  `json:"early,omitzero"`
	Cutoff *Cutoff `json:"cutoff,omitzero"`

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
	Hosts struct {
		CPUSPerMillion float64 `json:"cpu_s_per_million"`
		RSSMiB         float64 `json:"rss_mib"`
	} `json:"hosts"`
	BillerCPUSPerMillion float64      `json:"biller_cpu_s_per_million"`
	BillerMaxRSSMiB      float64      `json:"biller_max_rss_mib"`
	Cells                []CellReport `json:"cells"`
	Phases               []Phases     `json:"phases"`
	MachineUse           []Machine    `json:"machine_use"`

	steady   map[time.Duration]bool // by the window's end
	cells    []Cell
	replicas []Replica
}

// CellReport shows which cells a fault touched.
type CellReport struct {
	Elections    uint64  `json:"elections"`
	UnansweredMS float64 `json:"unanswered_ms"`
	MaxLagMS     float64 `json:"max_lag_ms"` // of the watermark at the checker, from the end of any backlog to that of live load
}

const (
	mib = 1 << 20
	// leastSavedShare of the healthy hosts' load must be saved for a run to count.
	leastSavedShare = 0.999
)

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
	r := &Report{Name: w.Name, Seed: w.Seed, Machines: records[0].Machines, TLS: records[0].TLS, Light: w.Light, steady: map[time.Duration]bool{}}
	var violations check.Violations
	all := r.add(&violations, records)
	if len(records) < r.Machines {
		all.Aborted = true
		violations.Addf(check.Run, "only %d of the %d machines' records were given", len(records), r.Machines)
	}
	r.measureCutoff(w, hosts, all)
	if !all.Aborted {
		r.verifyCutoff(&violations, w, all)
		verify(&violations, w, hosts, all)
		verifyListings(&violations, w, all)
		if !r.unproven() {
			r.checkUsage(&violations, w, all)
		}
	}
	r.measureCells(w, hosts, all)
	r.measureStore(all.Replicas)
	r.measureEarly(all)
	billers := together(all.Billers)
	r.measureBiller(w, billers, proofsOf(all), r.measureDrops(w, hosts, all))
	r.measureFaults(w, all.Cells, billers.Closes)
	r.measureCosts(all)
	r.measurePhases(w, hosts, records, all, billers.Closes)
	if b := w.Backlog; b.LevelBy > 0 && !all.Aborted {
		if read := slices.IndexFunc(all.Billers, func(b Biller) bool { return b.BacklogRead == 0 }) < 0; !read || r.Return.Seconds > (b.LevelBy-b.ReturnAt).Seconds() {
			violations.Addf(check.Run, "the biller was not level by %s, so the next close includes catching up", b.LevelBy)
		}
	}
	r.Violations = violations.List()
	r.OK = len(r.Violations) == 0
	r.HealthySavedShare = 1 - float64(all.HealthyUnsaved)/float64(max(all.HealthyOffered, 1))
	r.Counts = r.OK && !r.Light && !r.unproven() && r.HealthySavedShare >= leastSavedShare && r.DroppedHealthy == 0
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
	all.Granted, all.Acked = NewHistogram(), NewHistogram()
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
		all.Acked.Merge(m.Acked)
		all.HealthyOffered += m.HealthyOffered
		all.HealthyUnsaved += m.HealthyUnsaved
		all.HostsCPU += m.HostsCPU
		all.HostsRSS += m.HostsRSS
		r.ReadyS = max(r.ReadyS, m.Ready.Seconds())
		r.SwappedMS = max(r.SwappedMS, milliseconds(m.Swapped))
		all.Aborted = all.Aborted || m.Aborted
		all.FaultsDone = append(all.FaultsDone, m.FaultsDone...)
		all.Replicas, all.Cells = append(all.Replicas, m.Replicas...), append(all.Cells, m.Cells...)
		all.Billers = append(all.Billers, m.Billers...)
	}
	r.Refused = r.Offered - min(r.Saved, r.Offered)
	r.AppendMS, r.LandedMS.Latency = all.Append.latency(), all.Landed.latency()
	r.AckMS = all.Acked.latency()
	slices.SortFunc(all.Cells, func(a, b Cell) int { return a.Cell - b.Cell })
	r.cells, r.replicas = all.Cells, all.Replicas
	return all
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

// measureCosts gives what the hosts and the billers took.
func (r *Report) measureCosts(all *Record) {
	r.Hosts.RSSMiB = float64(all.HostsRSS) / mib
	if r.Landed == 0 {
		return
	}
	millions := float64(r.Landed) / 1e6
	r.Hosts.CPUSPerMillion = all.HostsCPU.Seconds() / millions
	for _, b := range all.Billers {
		r.BillerCPUSPerMillion += b.CPU.Seconds() / millions
	}
}

func (r *Report) measureBiller(w *workload.Workload, b *Biller, proofs []Close, deaths []silence) {
	r.WindowsClosed, r.StallMS, r.BillerMaxRSSMiB = b.Windows, milliseconds(b.Stall), float64(b.MaxRSS)/mib
	for _, window := range b.Billed {
		r.Billed += window.Events
	}
	disturbances := w.Faults
	if backlog := w.Backlog; backlog.Hosts > 0 && !r.unproven() {
		done := b.BacklogRead
		for _, c := range proofs {
			if c.End <= 0 || c.End < backlog.ReturnAt {
				done = max(done, c.At)
			}
		}
		r.Return.Seconds = (done - backlog.ReturnAt).Seconds()
		if len(proofs) > 0 {
			r.Return.FirstWindowS = (proofs[0].At - backlog.ReturnAt).Seconds()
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
	complete := NewHistogram()
	for _, c := range proofs {
		if 0 < c.End && c.End <= w.Duration {
			complete.Record(c.At-c.End, 1)
		}
	}
	r.CompleteMS = complete.latency()
	every, steady, dropping := NewHistogram(), NewHistogram(), NewHistogram()
	for _, c := range b.Closes {
		if c.End <= 0 || c.End > w.Duration {
			continue
		}
		every.Record(c.At-c.End, 1)
		if slices.ContainsFunc(deaths, func(s silence) bool { return s.holds(c.End) }) {
			dropping.Record(c.At-c.End, 1)
		} else if !slices.ContainsFunc(disturbances, func(f workload.Fault) bool { return f.Covers(c.End) }) {
			steady.Record(c.At-c.End, 1)
			r.steady[c.End] = true
		}
	}
	r.CloseMS, r.SteadyCloseMS, r.DropCloseMS = every.latency(), steady.latency(), dropping.latency()
}
