package workload

import (
	"maps"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"
)

func TestShippedWorkloadsAreDealtAsWritten(t *testing.T) {
	paths, _ := filepath.Glob("../../../../workloads/*.yaml")
	if len(paths) == 0 {
		t.Fatal("no workloads found")
	}
	for _, path := range paths {
		w, err := Load(path)
		if err != nil {
			t.Fatal(err)
		}
		hosts, _ := w.Deal()
		if again, _ := w.Deal(); !reflect.DeepEqual(hosts, again) {
			t.Errorf("%s: two deals differ", path)
		}
		var rate, backlog, idle float64
		var slowest, fastest time.Duration
		victims := make([]int, len(w.Faults))
		for _, h := range hosts {
			for _, i := range h.Faults {
				victims[i]++
			}
		}
		for _, h := range hosts[:w.Hosts] {
			rate, backlog = rate+h.Rate, backlog+h.BacklogRate
			if slowest, fastest = min(slowest, h.Skew), max(fastest, h.Skew); h.Rate == 0 {
				idle++
			}
		}
		if math.Abs(rate-w.Rate*float64(w.Cells)) > 0.01 || math.Abs(backlog-w.Backlog.RatePerHost*float64(w.Backlog.Hosts)) > 0.01 {
			t.Errorf("%s: rate %f, backlog rate %f", path, rate, backlog)
		}
		if math.Abs(idle-w.IdleHosts*float64(w.Hosts)) > float64(w.Cells) || fastest-slowest != w.ClockSkew || fastest != -slowest {
			t.Errorf("%s: %.0f idle hosts, clocks from %s to %s", path, idle, slowest, fastest)
		}
		for i, f := range w.Faults {
			if f.Target == OnHost && victims[i] != f.Count {
				t.Errorf("%s: %s hits %d hosts", path, f, victims[i])
			}
		}
	}
}

func TestBadWorkloadsAreRefusedByName(t *testing.T) {
	dir := t.TempDir()
	line := func(time string) string {
		return `{"host":"h","type":"claim","tenant":"t","sandbox":"s","time":"2027-01-01T00:00:0` + time + `Z"}` + "\n"
	}
	for name, text := range map[string]string{"unsorted": line("2") + "\n" + line("1"), "hostless": strings.Replace(line("1"), `"h"`, `""`, 1), "empty": ""} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	for text, want := range map[string]string{
		"":                                                "name is required",
		"name: a\nrte: 5":                                 "rte",
		"name: a\nduration: soon":                         "soon",
		"name: a\nwindow: 7s":                             "divides a day",
		"name: a\nreplicas: 2":                            "1, 3 or 5",
		"name: a\nrate: .nan":                             "rate",
		"name: a\nbatch: -1s":                             "batch",
		"name: a\nids: ulid":                              "none or uuid",
		"name: a\nbacklog: {hosts: 2}":                    "span",
		"name: a\nfaults: [{do: melt}]":                   "do must be one of",
		"name: a\nfaults: [{do: kill}]":                   "target must be one of",
		"name: a\nfaults: [{do: lose, count: 11}]":        "needs 11 hosts",
		"name: a\nfaults: [{do: cut, target: host}]":      "for is required",
		"name: a\nfaults: [{do: adopt, target: leader}]":  "must be host",
		"name: a\nfaults: [{do: lose, backlogged: true}]": "0 are left",
		"name: a\ntrace: unsorted":                        "unsorted:3: the trace is not sorted",
		"name: a\ntrace: hostless":                        "hostless:1: host name",
		"name: a\ntrace: empty":                           "no events",
	} {
		if _, err := Parse([]byte(text), dir); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gave %v, want %q", text, err, want)
		}
	}
}

func TestAHostWithABatchAppendsOnceInEachSpan(t *testing.T) {
	w := &Workload{Hosts: 4, Batch: 200 * time.Millisecond}
	turns := map[time.Duration]int{}
	for index := range w.Hosts {
		for due := time.Duration(0); due < time.Second; due += time.Millisecond {
			at := w.BatchDue(Host{Index: index}, due)
			if at < due || at >= due+w.Batch {
				t.Fatalf("host %d appends at %v what fell due at %v", index, at, due)
			}
			turns[at%w.Batch]++
		}
	}
	const ms = time.Millisecond
	if want := (map[time.Duration]int{0: 1000, 50 * ms: 1000, 100 * ms: 1000, 150 * ms: 1000}); !maps.Equal(turns, want) {
		t.Errorf("the turns are %v", turns)
	}
}
