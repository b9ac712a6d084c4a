package sim_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/cli"
	"github.com/larchpoint/plimsoll/internal/sys/certs"
	"github.com/larchpoint/plimsoll/internal/testing/sim"
	"github.com/larchpoint/plimsoll/internal/testing/sim/report"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// The simulator starts its own binary, so the test binary stands in for the command.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-") {
		os.Exit(cli.Main(context.Background(), os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
	}
	os.Exit(m.Run())
}

func write(t *testing.T, dir, name, text string) string {
	t.Helper()
	path := filepath.Join(dir, name)
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func plimsoll(t *testing.T, args ...string) (status int, out, errs string) {
	var stdout, stderr bytes.Buffer
	status = cli.Main(t.Context(), args, nil, &stdout, &stderr)
	return status, stdout.String(), stderr.String()
}

// passes runs a command that prints a report, which must be clean and add up.
func passes(t *testing.T, args ...string) (r report.Report) {
	t.Helper()
	testkit.Slow(t)
	status, out, errs := plimsoll(t, append(args, "--json")...)
	if err := json.Unmarshal([]byte(out), &r); err != nil || status != 0 || !r.OK {
		t.Fatalf("status %d, %v\n%s\n%s", status, err, errs, out)
	}
	if r.Landed == 0 || r.Landed != r.Saved-r.Destroyed || r.Billed != r.Landed || r.Offered != r.Saved+r.Refused {
		t.Fatalf("the counts do not add up:\n%s", out)
	}
	return r
}

const traffic = "name: test\nrate: 300\nlifetime: 2s\nids: uuid\nlabels: 2\nclock_skew: 200ms\nstamp_first: {share: 0.05, max: 200ms}\n"

func simulate(t *testing.T, workload string, flags ...string) report.Report {
	t.Helper()
	t.Parallel()
	dir := t.TempDir()
	return passes(t, append([]string{"sim", write(t, dir, "w.yaml", traffic+workload), "--dir", filepath.Join(dir, "run")}, flags...)...)
}

func TestP1ToP8HoldThroughABacklogAndFailovers(t *testing.T) {
	r := simulate(t, `
hosts: 6
duration: 5s
backlog: {hosts: 2, span: 1m, rate_per_host: 100, return_at: 500ms}
faults:
  - {at: 1s, for: 1s, do: kill, target: leader}
  - {at: 2s, for: 1s, do: cut, target: host}
  - {at: 2s, for: 500ms, do: kill, target: biller}
  - {at: 4s, for: 1s, do: pause, target: leader}`)
	if r.Return.Events < 11000 || r.WindowsClosed < 65 || r.Elections == 0 || r.Moved > 0 || r.StallMS < 500 {
		t.Errorf("%+v", r)
	}
}

func TestP1ToP8HoldWhenHostsAppendInBatches(t *testing.T) {
	r := simulate(t, `
hosts: 6
duration: 4s
batch: 250ms
faults:
  - {at: 1s, for: 1s, do: kill, target: leader}`)
	if r.Refused > 0 || r.Moved > 0 {
		t.Errorf("%+v", r)
	}
}

func TestP6HostsLeaveOnlyAsTheirFaultsSay(t *testing.T) {
	r := simulate(t, `
hosts: 7
duration: 4s
faults:
  - {at: 500ms, for: 500ms, do: kill, target: host}
  - {at: 1s, do: join}
  - {at: 1s, do: retire}
  - {at: 1s, for: 1500ms, do: adopt}
  - {at: 1s, do: lose}
  - {at: 2s, do: wipe, target: host}
  - {at: 2s, do: rollback, target: host, by: 1s}`, "--tls")
	if r.Refused == 0 || r.AdoptedMS == 0 || r.NamedMS == 0 {
		t.Errorf("hosts were down, yet it does not show: %+v", r)
	}
}

func TestP10AnAbsentHostHoldsUpOnlyItsOwnTenants(t *testing.T) {
	r := simulate(t, `
cells: 2
hosts: 8
grants: true
grant_idle: 1s
tenants: 500
sandboxes_per_host: 5
duration: 10s
faults:
  - {at: 500ms, for: 9s, do: cut, target: host}
  - {at: 1s, for: 1s, do: kill, target: host}
  - {at: 6s, for: 200ms, do: kill, target: biller}`)
	if e := r.Early; e == nil || e.TenantShare < 0.8 || e.TenantShare == 1 || e.GrantMS.Count == 0 || r.CloseMS.Max < 8000 {
		t.Errorf("%+v in %+v", e, r)
	}
}

func TestP10ABacklogHoldsUpOnlyItsOwnTenants(t *testing.T) {
	r := simulate(t, `
hosts: 6
grants: true
tenants: 500
sandboxes_per_host: 5
duration: 9s
backlog: {hosts: 2, span: 1m, rate_per_host: 100, return_at: 8s}`)
	if e := r.Early; e == nil || e.TenantShare < 0.8 || e.TenantShare == 1 || r.Return.Events < 11000 {
		t.Errorf("%+v in %+v", e, r)
	}
}

func TestHostsDropOutOfTheirReturn(t *testing.T) {
	r := simulate(t, `
hosts: 5
duration: 3s
backlog: {hosts: 3, span: 1m, rate_per_host: 100, return_at: 500ms}
faults:
  - {at: 0s, for: 2s, do: slow, target: host, by: 300ms, backlogged: true, count: 3}
  - {at: 1s, for: 1s, do: kill, target: host, backlogged: true}
  - {at: 1s, for: 2s, do: cut, target: host, backlogged: true}
  - {at: 1s, do: adopt, backlogged: true}`)
	if r.Return.Events < 17000 || r.Return.ReadSeconds < 2.5 {
		t.Errorf("the return did not wait for the host that was cut off: %+v", r)
	}
}

func TestAReturnWithLocalIDsIsCheckedAfterwards(t *testing.T) {
	r := simulate(t, `
hosts: 4
duration: 3s
local_ids: true
backlog: {hosts: 2, span: 2m, rate_per_host: 500, return_at: 500ms, check_afterwards: true}
faults:
  - {at: 1s, for: 500ms, do: kill, target: host}`)
	if r.Return.Events < 110000 || r.Return.Seconds == 0 || r.Return.ReadSeconds != 0 {
		t.Errorf("%+v", r)
	}
}

func TestTraceIsReplayedWithItsGaps(t *testing.T) {
	t.Parallel()
	dir, trace := t.TempDir(), ""
	for i, second := range []string{"00.2", "00.3", "02.7"} {
		trace += fmt.Sprintf(`{"host":"rack%d","type":"claim","tenant":"ünï","sandbox":"s","time":"2020-01-01T00:00:%sZ","values":{"egress":"9007199254740993"}}`+"\n", i%2, second)
	}
	write(t, dir, "trace.jsonl", trace)
	run := filepath.Join(dir, "run")
	r := passes(t, "sim", write(t, dir, "w.yaml", "{name: replay, trace: trace.jsonl}"), "--dir", run)
	_, bills, _ := plimsoll(t, "bills", "--db", sim.BillsPath(run), "--format", "jsonl")
	if r.Landed != 3 || r.WindowsClosed < 3 || !strings.Contains(bills, "9007199254740993") {
		t.Errorf("%+v\n%s", r, bills)
	}
}

// onMachines runs a workload on that many machines, which are all this one, and returns their records' files.
func onMachines(t *testing.T, machines int, text string, flags ...string) (records []string) {
	t.Helper()
	const mostPorts = 16
	dir := t.TempDir()
	workload := write(t, dir, "w.yaml", traffic+text)
	ca := filepath.Join(dir, "ca")
	if err := certs.NewCA(ca, time.Hour); err != nil {
		t.Fatal(err)
	}
	shared := []string{
		"sim", workload, "--tls", "--ca-dir", ca, "--machines", strings.Repeat(",127.0.0.1", machines)[1:],
		"--port", fmt.Sprint(testkit.FreePorts("127.0.0.1", mostPorts)),
	}
	var running sync.WaitGroup
	for i := range machines {
		own := filepath.Join(dir, fmt.Sprint(i))
		records = append(records, own+".record")
		running.Go(func() {
			args := slices.Concat(shared, flags)
			if status, _, errs := plimsoll(t, append(args, "--index", fmt.Sprint(i), "--dir", own, "--record", own+".record")...); status != 0 {
				t.Errorf("machine %d: %s", i, errs)
			}
		})
	}
	if running.Wait(); t.Failed() {
		t.FailNow()
	}
	return records
}

func TestMachinesWorkOutTheirPartsAndTheirRecordsMerge(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	const machines = 9 // so that hosts are audited on other machines than their checkers
	records := onMachines(t, machines, `
cells: 2
billers: 2
hosts: 6
duration: 3s
backlog: {hosts: 2, span: 10s, rate_per_host: 100}
faults:
  - {at: 1s, for: 1s, do: kill, target: leader}
  - {at: 500ms, for: 200ms, do: kill, target: host, count: 3}
  - {at: 2s, do: adopt, count: 2}`)
	plot := filepath.Join(t.TempDir(), "plot.svg")
	r := passes(t, append([]string{"sim-merge", "--plot", plot}, records...)...)
	if svg, _ := os.ReadFile(plot); r.Machines != machines || !r.TLS || r.Elections == 0 || bytes.Count(svg, []byte("<polyline")) != 2*2+2*6 {
		t.Errorf("%+v\n%s", r, svg)
	}
	if status, out, _ := plimsoll(t, append([]string{"sim-merge"}, records[1:]...)...); status != 1 || !strings.Contains(out, "only 8 of the 9") {
		t.Errorf("without one record: status %d\n%s", status, out)
	}
}

func TestMachinesKeepToTheStartThatTheyAreGiven(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	start := time.Now().Add(testkit.Patience)
	records := onMachines(t, 3, "replicas: 1\nhosts: 2\nduration: 1s\nbacklog: {hosts: 1, span: 10s, rate_per_host: 100}", "--start", start.Format(time.RFC3339Nano))
	if early := time.Until(start); early > 0 {
		t.Errorf("the run ended %v before its start", early)
	}
	passes(t, append([]string{"sim-merge"}, records...)...)
}

func TestWrongUsageStartsNothing(t *testing.T) {
	testkit.Slow(t)
	dir := t.TempDir()
	good := write(t, dir, "good.yaml", "name: a")
	several := []string{"sim", good, "--record", filepath.Join(dir, "r"), "--start", "2020-01-01T00:00:00Z", "--dir", filepath.Join(dir, "run")}
	for want, c := range map[string]struct {
		status int
		args   []string
	}{
		"rtae":              {2, []string{"sim", write(t, dir, "typo.yaml", "name: a\nrtae: 1")}},
		"is not empty":      {1, []string{"sim", good, "--dir", dir}},
		"need --record":     {2, []string{"sim", good, "--machines", "127.0.0.1,127.0.0.1"}},
		"needs the --start": {2, []string{"sim", good, "--machines", "127.0.0.1", "--resume"}},
		"--ca-dir":          {2, append([]string{}, append(several, "--tls", "--machines", "127.0.0.1,127.0.0.1")...)},
		"has passed":        {1, append([]string{}, append(several, "--machines", "127.0.0.1,127.0.0.1")...)},
		"not a whole r":     {1, []string{"sim-merge", good}},
	} {
		if status, _, errs := plimsoll(t, c.args...); status != c.status || !strings.Contains(errs, want) {
			t.Errorf("%v: status %d, %s", c.args, status, errs)
		}
	}
}
