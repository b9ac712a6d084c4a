// Package workload reads workload files and deals their hosts, load and faults out by seed.
package workload

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"go.yaml.in/yaml/v4"

	"github.com/larchpoint/plimsoll/internal/format/yamldoc"
)

// Workload is a workload file. workloads/README.md describes the keys.
type Workload struct {
	Name             string        `yaml:"name"`
	Seed             uint64        `yaml:"seed"`
	Duration         time.Duration `yaml:"duration"`
	Window           time.Duration `yaml:"window"`
	Retain           time.Duration `yaml:"retain"`
	Billers          int           `yaml:"billers"`
	BillerGiB        int64         `yaml:"biller_gib"`
	Cells            int           `yaml:"cells"`
	Replicas         int           `yaml:"replicas"`
	Spares           int           `yaml:"spares"`
	SwapAfter        time.Duration `yaml:"swap_after"`
	RelayFrom        int           `yaml:"relay_from"`
	Standby          bool          `yaml:"standby"`
	Hosts            int           `yaml:"hosts"`
	Light            bool          `yaml:"light"`
	AckLanded        float64       `yaml:"ack_landed"`
	Churn            Churn         `yaml:"churn"`
	Rate             float64       `yaml:"rate"`
	HostZipf         float64       `yaml:"host_zipf"`
	IdleHosts        float64       `yaml:"idle_hosts"`
	Tenants          int           `yaml:"tenants"`
	TenantZipf       float64       `yaml:"tenant_zipf"`
	SandboxesPerHost int           `yaml:"sandboxes_per_host"`
	Rush             Rush          `yaml:"rush"`
	Lifetime         time.Duration `yaml:"lifetime"`
	Lease            time.Duration `yaml:"lease"`
	Traffic          string        `yaml:"traffic"`
	IDs              string        `yaml:"ids"`
	LocalIDs         bool          `yaml:"local_ids"`
	Labels           int           `yaml:"labels"`
	Dimensions       int           `yaml:"dimensions"`
	Sizes            int           `yaml:"sizes"`
	Usage            float64       `yaml:"usage"`
	ClockSkew        time.Duration `yaml:"clock_skew"`
	Batch            time.Duration `yaml:"batch"`
	StampFirst       StampFirst    `yaml:"stamp_first"`
	CloseAt          string        `yaml:"close_at"`
	Grants           bool          `yaml:"grants"`
	GrantIdle        time.Duration `yaml:"grant_idle"`
	Bursts           []Burst       `yaml:"bursts"`
	Backlog          Backlog       `yaml:"backlog"`
	Trace            string        `yaml:"trace"`
	Faults           []Fault       `yaml:"faults"`
	RandomFaults     RandomFaults  `yaml:"random_faults"`

	// TraceHosts are the hosts that the trace names, sorted.
	TraceHosts []string `yaml:"-"`
}

// The values of CloseAt.
const (
	Watermark = "watermark"
	Cutoff    = "cutoff"
)

// AtCutoff reports whether the biller closes windows without the hosts that are away.
func (w *Workload) AtCutoff() bool { return w.CloseAt == Cutoff }

// StampFirst is the share of events that take a hold and are appended up to Max later.
type StampFirst struct {
	Share float64       `yaml:"share"`
	Max   time.Duration `yaml:"max"`
}

// Burst multiplies the rate for a while.
type Burst struct {
	At    time.Duration `yaml:"at"`
	For   time.Duration `yaml:"for"`
	Times float64       `yaml:"times"`
}

// Rush gives each host more sandboxes, evenly over a span.
type Rush struct {
	At               time.Duration `yaml:"at"`
	For              time.Duration `yaml:"for"`
	SandboxesPerHost int           `yaml:"sandboxes_per_host"`
}

// SlotsAt is how many sandboxes a host has room for, so long after the start of live load.
func (w *Workload) SlotsAt(at time.Duration) int {
	r := w.Rush
	if r.SandboxesPerHost == 0 || at <= r.At {
		return w.SandboxesPerHost
	}
	return w.SandboxesPerHost + int(float64(r.SandboxesPerHost)*min(float64(at-r.At)/float64(r.For), 1))
}

// Backlog is the hosts that have been cut off for Span when live load starts.
type Backlog struct {
	Hosts       int           `yaml:"hosts"`
	Span        time.Duration `yaml:"span"`
	RatePerHost float64       `yaml:"rate_per_host"`
	ReturnAt    time.Duration `yaml:"return_at"`
	ReturnOver  time.Duration `yaml:"return_over"`
	// LevelBy, if set, is when the biller must have caught up.
	LevelBy time.Duration `yaml:"level_by"`
	// CheckAfterwards has the checker read only once live load has ended, so that it takes nothing from the return.
	CheckAfterwards bool `yaml:"check_afterwards"`
}

// Fault is done At after the start of live load, and undone For later.
type Fault struct {
	At     time.Duration `yaml:"at"`
	For    time.Duration `yaml:"for"`
	Do     Action        `yaml:"do"`
	Target Target        `yaml:"target"`
	Count  int           `yaml:"count"`
	By     time.Duration `yaml:"by"`
	// Backlogged limits the victims to hosts that have a backlog.
	Backlogged bool `yaml:"backlogged"`
}

func (f Fault) String() string { return fmt.Sprintf("%s %s at %s", f.Do, f.Target, f.At) }

// Action is what a fault does.
type Action string

// The actions. The last five are permanent, and all of those but Destroy are for hosts only.
const (
	Kill      Action = "kill"
	Reboot    Action = "reboot"
	Pause     Action = "pause"
	Freeze    Action = "freeze"
	Cut       Action = "cut"
	Slow      Action = "slow"
	SlowDisk  Action = "slow_disk"
	Wipe      Action = "wipe"
	Rollback  Action = "rollback"
	ClockStep Action = "clock_step"
	DiskFull  Action = "disk_full"
	Join      Action = "join"
	Retire    Action = "retire"
	Adopt     Action = "adopt"
	Lose      Action = "lose"
	Destroy   Action = "destroy"
)

var actions = []Action{Kill, Reboot, Pause, Freeze, Cut, Slow, SlowDisk, Wipe, Rollback, ClockStep, DiskFull, Join, Retire, Adopt, Lose, Destroy}

// Permanent reports whether the action is never undone.
func (a Action) Permanent() bool { return a == Join || a.Removes() }

// Removes reports whether the action takes its victim out of its cell for good.
func (a Action) Removes() bool { return a == Retire || a == Adopt || a == Lose || a == Destroy }

// NeedsRescue reports whether the action leaves a dead host for the rescuer.
func (a Action) NeedsRescue() bool { return a == Adopt || a == Lose }

// Target is what a fault hits.
type Target string

// The targets.
const (
	Leader   Target = "leader"
	Follower Target = "follower"
	Replicas Target = "replicas"
	OnHost   Target = "host"
	Biller   Target = "biller"
)

var targets = []Target{Leader, Follower, Replicas, OnHost, Biller}

// IsReplica reports whether the target is one or more replicas.
func (t Target) IsReplica() bool { return t == Leader || t == Follower || t == Replicas }

// Change replaces something that a workload's file gives, before anything is drawn or checked.
type Change func(*Workload)

// Load reads a workload file and the trace that it names.
func Load(path string, changes ...Change) (*Workload, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	w, err := Parse(text, filepath.Dir(path), changes...)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return w, nil
}

// Parse reads a workload, fills in defaults and checks it. A trace is looked for under dir.
func Parse(text []byte, dir string, changes ...Change) (*Workload, error) {
	w := &Workload{
		Seed: 1, Window: time.Second, Retain: 840 * time.Hour, Billers: 1, BillerGiB: 2, Cells: 1, Replicas: 3, Hosts: 10, Rate: 1000,
		Tenants: 100, SandboxesPerHost: 20, Lifetime: time.Minute, IDs: "none", Traffic: Plain, CloseAt: Watermark, SwapAfter: time.Minute,
	}
	if _, err := yamldoc.Only(text); err != nil {
		return nil, err
	}
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	decoder.KnownFields(true)
	for { // the other documents are empty, and change nothing
		if err := decoder.Decode(w); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, err
		}
	}
	if w.Trace != "" {
		if err := w.scanTrace(dir); err != nil {
			return nil, err
		}
	}
	w.Duration = cmp.Or(w.Duration, 10*time.Second)
	if w.Backlog.Hosts == 0 {
		w.Backlog = Backlog{}
	}
	for _, change := range changes {
		change(w)
	}
	if err := w.checkKeys(); err != nil {
		return nil, err
	}
	w.drawFaults()
	for i := range w.Faults {
		f := &w.Faults[i]
		f.Count = cmp.Or(f.Count, 1)
		if f.Do.Permanent() {
			f.Target = cmp.Or(f.Target, OnHost)
		}
	}
	return w, w.Check()
}

// Check refuses a workload that cannot be run.
func (w *Workload) Check() error {
	if err := w.checkKeys(); err != nil {
		return err
	}
	if err := w.checkTraffic(); err != nil {
		return err
	}
	if err := w.checkDisposable(); err != nil {
		return err
	}
	for i, f := range w.Faults {
		if err := w.checkFault(f); err != nil {
			return fmt.Errorf("fault %d (%s): %w", i+1, f, err)
		}
	}
	_, err := w.Deal()
	return err
}

const maxHosts, maxRandomFaults = 1_000_000, 100_000

type rule struct {
	holds bool
	text  string
}

func firstBroken(rules ...rule) error {
	for _, r := range rules {
		if !r.holds {
			return errors.New(r.text)
		}
	}
	return nil
}

func (w *Workload) checkKeys() error {
	const maxRate, maxHold = 1e9, 4 * time.Minute
	share := func(x float64) bool { return 0 <= x && x <= 1 }
	rate := func(x float64) bool { return 0 <= x && x <= maxRate }
	b := w.Backlog
	return firstBroken(
		rule{w.Name != "", "name is required"},
		rule{w.Duration > 0 && w.Retain > 0 && w.Lifetime > 0, "duration, retain and lifetime must be above zero"},
		rule{w.Window > 0 && w.Window%time.Second == 0 && 24*time.Hour%w.Window == 0, "window must be a whole number of seconds that divides a day"},
		rule{w.Cells > 0 && w.Cells <= w.Hosts && w.Hosts <= maxHosts, "cells must be at least 1, and hosts from cells to 1000000"},
		rule{w.Replicas == 1 || w.Replicas == 3 || w.Replicas == 5, "replicas must be 1, 3 or 5"},
		rule{0 <= w.Spares && w.Spares <= w.Replicas/2 && w.SwapAfter > 0, "spares must be fewer than half of replicas, and swap_after above zero"},
		rule{rate(w.Rate) && rate(b.RatePerHost), "rate and rate_per_host must be from 0 to 1e9"},
		rule{w.HostZipf >= 0 && w.TenantZipf >= 0, "host_zipf and tenant_zipf must not be negative"},
		rule{share(w.IdleHosts) && share(w.StampFirst.Share), "idle_hosts and stamp_first.share must be from 0 to 1"},
		rule{w.Tenants > 0 && w.SandboxesPerHost > 0, "tenants and sandboxes_per_host must be at least 1"},
		rule{w.Rush == Rush{} || w.Rush.At >= 0 && w.Rush.For > 0 && w.Rush.SandboxesPerHost > 0, "a rush needs at ≥ 0, for > 0 and sandboxes_per_host > 0"},
		rule{!w.Light || !w.Grants && !w.LocalIDs && b.Hosts == 0 && w.Churn == Churn{} && w.Traffic == Plain && w.Trace == "",
			"light hosts have only plain traffic, and no grants, local_ids, backlog or churn"},
		rule{w.IDs == "none" || w.IDs == "uuid", "ids must be none or uuid"},
		rule{0 <= w.Labels && w.Labels <= 256, "labels must be from 0 to 256"},
		rule{0 <= w.Dimensions && w.Dimensions <= 8 && 0 <= w.Sizes && w.Sizes <= 8, "dimensions and sizes must be from 0 to 8"},
		rule{0 <= w.Usage && w.Usage < 1, "usage must be from 0 to below 1"},
		rule{!w.SharesSandboxes() || !w.HasLines() && w.Sizes == 0 && w.Usage == 0, "dimensions, sizes and usage are for plain traffic"},
		rule{0 < w.Billers && w.Billers <= w.Cells, "billers must be from 1 to cells"},
		rule{0 < w.BillerGiB && w.BillerGiB <= 1<<20, "biller_gib must be from 1 to 1048576"},
		rule{w.Lease >= 0 && w.Lease%time.Millisecond == 0, "lease must be a whole number of milliseconds"},
		rule{len(w.RandomFaults.Of) == 0 || w.RandomFaults.Every > w.Duration/maxRandomFaults, "random_faults.every must be over a 100000th of the duration"},
		rule{w.CloseAt == Watermark || w.CloseAt == Cutoff && !w.Grants, "close_at must be watermark, or cutoff with no grants"},
		rule{w.GrantIdle >= 0 && (w.Grants || w.GrantIdle == 0), "grant_idle needs grants, and must not be negative"},
		rule{w.ClockSkew >= 0, "clock_skew must not be negative"},
		rule{0 <= w.Batch && w.Batch <= 10*time.Second, "batch must be from 0 to 10s"},
		rule{0 <= w.StampFirst.Max && w.StampFirst.Max <= maxHold, "stamp_first.max must be from 0 to 4m"},
		rule{!slices.ContainsFunc(w.Bursts, func(b Burst) bool { return b.At < 0 || b.For <= 0 || !rate(b.Times) }), "a burst needs at ≥ 0, for > 0 and times ≥ 0"},
		rule{0 <= b.Hosts && b.Hosts <= w.Hosts, "backlog.hosts must be from 0 to hosts"},
		rule{b.Hosts == 0 || b.Span > 0, "a backlog needs a span"},
		rule{0 <= b.LevelBy && b.LevelBy <= w.Duration, "backlog.level_by must be within the duration"},
		rule{b.ReturnAt >= 0 && b.ReturnOver >= 0 && b.ReturnAt+b.ReturnOver <= w.Duration, "the backlog must return within the duration"},
	)
}

func (w *Workload) checkFault(f Fault) error {
	return firstBroken(
		rule{slices.Contains(actions, f.Do), fmt.Sprint("do must be one of ", actions)},
		rule{slices.Contains(targets, f.Target), fmt.Sprint("target must be one of ", targets)},
		rule{0 <= f.At && f.At <= w.Duration && f.For >= 0, "at must be within the duration, and for not negative"},
		rule{!w.Light || f.Target != OnHost || f.Do == Destroy || f.Do == Join, "light hosts can only join or be destroyed"},
		rule{!w.Light || f.Do != ClockStep && f.Do != Freeze, "light hosts need sound clocks in their cell"},
		rule{0 < f.Count && f.Count <= maxHosts, "count must be from 1 to 1000000"},
		rule{!f.Do.Permanent() || f.Do == Destroy || f.Target == OnHost, "its target must be host"},
		rule{f.Do != Destroy || f.Target != Replicas && f.Target != Biller, "its target must be host, leader or follower"},
		rule{f.Do != Destroy || f.For == 0, "it is never undone, so it takes no for"},
		rule{!w.Standby || f.Target != Biller || f.Do != Wipe && f.Do != Rollback, "a database cannot be replaced while a standby has it open"},
		rule{!f.Backlogged || f.Target == OnHost && f.Do != Join, "backlogged is for hosts that are already there"},
		rule{f.Do != Slow && f.Do != SlowDisk && f.Do != Rollback || f.By > 0, "by must be above zero"},
		rule{f.Do != ClockStep || f.By != 0, "by is required"},
		rule{f.Do != ClockStep && f.Do != Freeze || f.Target != Biller, "the biller does not use a clock"},
		rule{f.Do != SlowDisk || f.Target != Biller, "the biller's database opens its own files"},
		rule{f.For > 0 || !slices.Contains([]Action{Pause, Freeze, Cut, Slow, SlowDisk, DiskFull}, f.Do), "for is required"},
		rule{f.Target != Follower || f.Count < w.Replicas, "a cell has fewer followers than count"},
		rule{f.Target != Leader && f.Target != Biller || f.Count == 1, "count must be 1"},
	)
}

// StepsClocks reports whether the clock of one of the targets is ever stepped or frozen.
func (w *Workload) StepsClocks(targets ...Target) bool {
	return slices.ContainsFunc(w.Faults, func(f Fault) bool {
		return (f.Do == ClockStep || f.Do == Freeze) && slices.Contains(targets, f.Target)
	})
}

// End is when, after the start of live load, the load has stopped and every fault is undone.
func (w *Workload) End() time.Duration {
	end := w.Duration + w.StampFirst.Max + 2*w.Batch // an event can wait for one batch to take its hold, and for another to be appended
	for _, f := range w.Faults {
		end = max(end, f.At+f.For)
	}
	return end
}
