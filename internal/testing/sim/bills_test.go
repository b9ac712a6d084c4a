package sim_test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/larchpoint/plimsoll/internal/testing/sim/report"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// alteredBiller returns a plimsoll command whose bills pass through a sed script.
func alteredBiller(t *testing.T, script string) string {
	const text = `#!/bin/sh
[ "$1" = bills ] || exec '%[1]s' "$@"
'%[1]s' "$@" | sed -E '%[2]s'
`
	path := write(t, t.TempDir(), "plimsoll", fmt.Sprintf(text, testkit.Must(os.Executable()), script))
	testkit.Check(t, os.Chmod(path, 0o700))
	return path
}

func TestP9ABillerThatChargesWronglyFails(t *testing.T) {
	testkit.Slow(t)
	// No bill has a value, and every size is even.
	alterBills(t, "", map[string]string{
		"nothing":            `s/("(running|vcpu_milli|memory_mib)_us"):[0-9]+/\1:0/g`,
		"one row's time":     `0,/"running_us":[0-9]+[1-9],/s/("running_us":[0-9]+)[1-9],/\10,/`,
		"one row's vCPU":     `1s/("vcpu_milli_us":[0-9]*)[02468],/\11,/`,
		"one row's memory":   `1s/("memory_mib_us":[0-9]*)[02468],/\11,/`,
		"one row's value":    `1s/"values":\{\}/"values":{"egress":1}/`,
		"nothing is altered": ``,
	})
}

func TestP9ABillerThatChargesALineWronglyFails(t *testing.T) {
	testkit.Slow(t)
	alterBills(t, ", dimensions: 2, sizes: 1, usage: 0.2", map[string]string{
		"another dimension":                      `s/"region-1"/"region-2"/`,
		"another size":                           `s/"disk_gib"/"gpu"/`,
		"another meter":                          `s/"tokens"/"words"/`,
		"a row that is not the sum of its lines": `1{/"dimensions"/!s/"running_us":/&1/}`,
		"nothing is altered":                     ``,
	})
}

// alterBills runs a workload, with some more keys, once for each script. Each must break P9, but for the empty one.
func alterBills(t *testing.T, keys string, scripts map[string]string) {
	for name, script := range scripts {
		biller := alteredBiller(t, script) // before any test forks, which would keep the file busy
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			workload := write(t, dir, "w.yaml", "{name: test, replicas: 1, hosts: 2, rate: 200, lifetime: 1s, duration: 2s, clock_skew: 200ms"+keys+"}")
			status, out, errs := plimsoll(t, "sim", workload, "--json", "--dir", filepath.Join(dir, "run"), "--biller-binary", biller)
			var r report.Report
			if err := json.Unmarshal([]byte(out), &r); err != nil || r.Usage.OwedS == 0 {
				t.Fatalf("%v\n%s%s", err, errs, out)
			}
			onlyP9 := len(r.Violations) == strings.Count(out, `"P9"`)
			if wrong := script != ""; (status == 1) != wrong || r.OK == wrong || !onlyP9 {
				t.Errorf("status %d\n%s", status, out)
			}
		})
	}
}

func TestAnHourEndsOnADistantDatabaseThatDropsAConnection(t *testing.T) {
	testkit.Slow(t)
	if _, err := exec.LookPath("postgres"); err != nil {
		testkit.Lacks(t, "postgres")
	}
	t.Parallel()
	dir := t.TempDir()
	workload := write(t, dir, "w.yaml", `{name: test, replicas: 1, hosts: 3, rate: 100, lifetime: 17m, lease: 10m, window: 1h, duration: 7s,
  backlog: {hosts: 3, span: 1h59m54s, rate_per_host: 1}}`)
	status, out, errs := plimsoll(t, "sim", workload, "--json", "--tls", "--dir", filepath.Join(dir, "run"),
		"--biller-binary", testkit.Must(os.Executable()), "--postgres", "--db-delay", "7ms", "--db-drop", "1s")
	var r report.Report
	if err := json.Unmarshal([]byte(out), &r); err != nil || status != 0 || r.WindowsClosed != 2 || r.CloseMS.Count != 1 || r.CloseMS.Max < 7 || r.Usage.ByRules > 0.01 {
		t.Errorf("status %d, %v\n%s%s", status, err, errs, out)
	}
}
