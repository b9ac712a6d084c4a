package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"go.yaml.in/yaml/v4"

	"github.com/larchpoint/plimsoll/internal/testing/sim/traffic"
	"github.com/larchpoint/plimsoll/internal/testing/sim/workload"
)

// simReport is the part of the simulator's report that the comparison uses.
type simReport struct {
	OK       bool
	Offered  uint64
	Saved    uint64
	Landed   uint64
	LandedMS struct{ P50, P99 float64 } `json:"landed_ms"`
	Return   struct {
		Events      uint64
		ReadSeconds float64 `json:"read_seconds"`
	}
	Store struct {
		BytesPerEvent  float64 `json:"bytes_per_event"`
		CPUSPerMillion float64 `json:"cpu_s_per_million"`
	}
}

// plimsollRunner runs `plimsoll sim`, whose checker must pass.
func plimsollRunner(ctx context.Context, o *options, w *workload.Workload, root string) (func(tls bool) runner, error) {
	text, err := yaml.Marshal(w)
	if err != nil {
		return nil, err
	}
	if _, err := workload.Parse(text, ""); err != nil {
		return nil, err
	}
	file := filepath.Join(root, "workload.yaml")
	if err := os.WriteFile(file, text, 0o644); err != nil {
		return nil, err
	}
	program := o.Plimsoll
	if program == "" {
		program = filepath.Join(root, "bin", "plimsoll")
		// Built in its own module, so that the peers' clients cannot change its libraries' versions.
		if err := finish(exec.CommandContext(ctx, "go", "build", "-C", "..", "-o", program, "./cmd/plimsoll")); err != nil {
			return nil, err
		}
	}
	count, read := countBacklog, readSimReport
	if isSteady(w) {
		count, read = countLive, readSteadyReport
	}
	events, err := count(w)
	if err != nil {
		return nil, err
	}
	simulate := func(ctx context.Context, dir string, tls bool) (run, error) {
		reportFile := filepath.Join(dir, "report.json")
		args := []string{"sim", file, "--dir", filepath.Join(dir, "sim"), "--report", reportFile, fmt.Sprint("--tls=", tls)}
		if o.HostDir != "" {
			hostDir, err := os.MkdirTemp(o.HostDir, "plimsoll-bench-")
			if err != nil {
				return run{}, err
			}
			defer os.RemoveAll(hostDir)
			args = append(args, "--host-dir", hostDir)
		}
		cmd := exec.CommandContext(ctx, program, args...)
		cmd.Cancel, cmd.WaitDelay = func() error { return cmd.Process.Signal(os.Interrupt) }, 30*time.Second
		if err := finish(cmd); err != nil {
			return run{}, err
		}
		raw, err := os.ReadFile(reportFile)
		if err != nil {
			return run{}, err
		}
		return read(raw, events)
	}
	return func(tls bool) runner {
		return func(ctx context.Context, dir string) (run, error) { return simulate(ctx, dir, tls) }
	}, nil
}

func readSimReport(raw []byte, events uint64) (run, error) {
	var r simReport
	switch err := json.Unmarshal(raw, &r); {
	case err != nil:
		return run{}, err
	case !r.OK || r.Return.ReadSeconds <= 0:
		return run{}, fmt.Errorf("the simulator's report has ok %t and return.read_seconds %g", r.OK, r.Return.ReadSeconds)
	case r.Return.Events < events:
		return run{}, fmt.Errorf("the simulator returned %d events, and the peers get %d", r.Return.Events, events)
	case float64(r.Saved) < 0.99*float64(r.Offered):
		return run{}, fmt.Errorf("the simulator saved %d of the %d events offered", r.Saved, r.Offered)
	}
	return run{Events: events, Seconds: r.Return.ReadSeconds, BytesPerEvent: r.Store.BytesPerEvent, Report: raw}, nil
}

func readSteadyReport(raw []byte, events uint64) (run, error) {
	var r simReport
	switch err := json.Unmarshal(raw, &r); {
	case err != nil:
		return run{}, err
	case !r.OK || r.Store.CPUSPerMillion <= 0:
		return run{}, fmt.Errorf("the simulator's report has ok %t and store.cpu_s_per_million %g", r.OK, r.Store.CPUSPerMillion)
	case r.Landed > events || float64(r.Landed) < 0.999*float64(events):
		return run{}, fmt.Errorf("the simulator landed %d events, and the peers get %d", r.Landed, events)
	}
	cost := steadyCost{1e6 / r.Store.CPUSPerMillion, r.LandedMS.P50, r.LandedMS.P99}
	return run{Events: r.Landed, BytesPerEvent: r.Store.BytesPerEvent, Steady: cost, Report: raw}, nil
}

func countBacklog(w *workload.Workload) (events uint64, err error) {
	hosts, err := w.Deal()
	for _, h := range hosts {
		for past := traffic.Past(w, h); h.Backlogged; events++ {
			if _, more := past.Next(); !more {
				break
			}
		}
	}
	return events, err
}
