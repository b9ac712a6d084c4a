package main

import (
	"context"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchpoint/plimsoll/internal/testing/sim/workload"
)

func smallSteadyTrial(t *testing.T, c *codec) (*workload.Workload, trial) {
	t.Helper()
	w, err := workload.Parse([]byte("{name: t, hosts: 6, duration: 3s, rate: 1000, ids: uuid, labels: 2}"), "")
	if err != nil {
		t.Fatal(err)
	}
	b, err := encodeLive(t.Context(), w, c, pacing{Linger: 200 * time.Millisecond, Phases: 4})
	if err != nil {
		t.Fatal(err)
	}
	return w, trial{tuning: tuning{writers: len(b.hosts), commit: 1}, backlog: b, decoders: 2}
}

// cpu charges a millisecond for each record in the log, after a second for starting.
func (m *memoryLog) cpu() (time.Duration, error) {
	return time.Second + time.Duration(len(m.snapshot()))*time.Millisecond, nil
}

func TestASteadyRunReportsItsCostAndLatency(t *testing.T) {
	for _, c := range []*codec{rowCodec, blockCodec} {
		w, steady := smallSteadyTrial(t, c)
		synctest.Test(t, func(t *testing.T) {
			got, err := steady.measureSteady(t.Context(), &memoryLog{tamper: keep, seen: map[position]bool{}})
			if want, _ := countLive(w); err != nil || got.Events != want {
				t.Fatalf("%s: %d events, %v; want %d", c.name, got.Events, err, want)
			}
			cost := got.Steady
			if want := float64(got.Events) / (time.Duration(steady.backlog.records) * time.Millisecond).Seconds(); cost.EventsPerCPUSecond != want {
				t.Errorf("%s: %g events for a CPU-second, want %g", c.name, cost.EventsPerCPUSecond, want)
			}
			if cost.P50MS < 90 || cost.P50MS > 110 || cost.P99MS < 195 || cost.P99MS > 202 {
				t.Errorf("%s: %+v, want waits spread evenly up to 200 ms", c.name, cost)
			}
		})
	}
}

func TestAWrongAnswerFailsASteadyRun(t *testing.T) {
	_, steady := smallSteadyTrial(t, rowCodec)
	for want, log := range map[string]*memoryLog{
		"deadline":    {tamper: func(record) []record { return nil }},
		"came twice":  {tamper: func(r record) []record { return []record{r, r} }},
		"the log has": {tamper: keep, resend: true},
		"digest":      {tamper: func(r record) []record { return keep(record{r.host ^ 1, r.first, r.data}) }},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			defer cancel()
			log.seen = map[position]bool{}
			if _, err := steady.measureSteady(ctx, log); err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("got %v, want an error with %q", err, want)
			}
		})
	}
}

// PostgreSQL does its work in children of the process that was launched.
func TestTheCPUOfAServersChildrenCounts(t *testing.T) {
	if testing.Short() {
		t.Skip("starts processes")
	}
	servers := processes{quit: syscall.SIGTERM}
	defer servers.stop()
	idleParent := exec.Command("timeout", "600", "sh", "-c", "while :; do :; done")
	if err := servers.launch(idleParent, filepath.Join(t.TempDir(), "log")); err != nil {
		t.Fatal(err)
	}
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
		used, err := servers.cpu()
		if err != nil || time.Now().After(deadline) {
			t.Fatalf("counted %v of a busy child's CPU: %v", used, err)
		}
		if used >= 200*time.Millisecond {
			return
		}
	}
}

func TestOnlyAGoodSteadySimulatorRunCounts(t *testing.T) {
	for text, want := range map[string]steadyCost{
		`{"ok": true, "landed": 1000, "store": {"cpu_s_per_million": 8}, "landed_ms": {"p50": 1, "p99": 2}}`: {125000, 1, 2},
		`{"ok": false, "landed": 1000, "store": {"cpu_s_per_million": 8}}`:                                   {},
		`{"ok": true, "landed": 998, "store": {"cpu_s_per_million": 8}}`:                                     {},
		`{"ok": true, "landed": 1001, "store": {"cpu_s_per_million": 8}}`:                                    {},
		`{"ok": true, "landed": 1000}`:                                                                       {},
	} {
		if got, err := readSteadyReport([]byte(text), 1000); got.Steady != want || (err != nil) != (want == steadyCost{}) {
			t.Errorf("%s: %+v, %v", text, got.Steady, err)
		}
	}
}
