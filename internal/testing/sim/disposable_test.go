package sim_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/larchpoint/plimsoll/internal/testing/sim"
	"github.com/larchpoint/plimsoll/internal/testing/sim/report"
	"github.com/larchpoint/plimsoll/internal/testing/sim/workload"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestP11HostsAndAReplicaDieForGoodAndNobodyActs(t *testing.T) {
	t.Parallel()
	r := passes(t, "sim", "../../../workloads/disposable-short.yaml", "--tls", "--dir", filepath.Join(t.TempDir(), "run"))
	if !r.Counts || r.Destroyed > 0 || r.Dropped < 4 || r.Joined < 4 || r.Retired < 4 || r.AckMS.Count == 0 || r.DropCloseMS.Count == 0 {
		t.Errorf("%+v", r)
	}
	// Without the spare, no replica could answer for the 10 s of the reboot.
	if r.SwappedMS < 5000 || r.SwappedMS > 20000 || r.Cells[0].UnansweredMS > 9000 {
		t.Errorf("the swap took %.0f ms, and the cell gave no answer for %.0f ms", r.SwappedMS, r.Cells[0].UnansweredMS)
	}
}

func TestP11ADisposableHostLosesNothingWithItsDisk(t *testing.T) {
	r := simulate(t, `
hosts: 8
ack_landed: 1
duration: 12s
faults:
  - {at: 1s, for: 9s, do: pause, target: host}
  - {at: 1s, for: 9s, do: cut, target: host}
  - {at: 1s, for: 9s, do: reboot, target: host}
  - {at: 1s, do: retire}
  - {at: 1s, do: lose}
  - {at: 2s, do: wipe, target: host}
  - {at: 2s, do: rollback, target: host, by: 1s}`)
	if r.Destroyed > 0 || r.Dropped < 4 || r.DroppedHealthy > 0 {
		t.Errorf("%+v", r)
	}
}

// processWithLog returns the child process that writes to a log of this test's own run.
func processWithLog(path string) (pid int, found bool) {
	all, _ := procfs.AllProcs() // none is found if it fails
	for _, p := range all {
		if stat, err := p.Stat(); err != nil || stat.PPID != os.Getpid() {
			continue
		}
		if open, _ := p.FileDescriptorTargets(); slices.Contains(open, path) {
			return p.PID, true
		}
	}
	return 0, false
}

func TestAHostThatIsDroppedWithNoFaultIsStillCheckedAndTheRunDoesNotCount(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "run")
	// The hosts are frozen behind the workload's back, with appends under way.
	freezeHosts := func(_ time.Duration, text string) {
		if !strings.HasPrefix(text, "live load runs") {
			return
		}
		if pid, found := processWithLog(filepath.Join(dir, "logs", "hosts-0.log")); found {
			time.AfterFunc(time.Second, func() { _ = syscall.Kill(pid, syscall.SIGSTOP) })
			time.AfterFunc(11*time.Second, func() { _ = syscall.Kill(pid, syscall.SIGCONT) })
		}
	}
	w := testkit.Must(workload.Parse([]byte("{name: test, hosts: 6, ack_landed: 1, ids: uuid, rate: 2000, lifetime: 2s, duration: 13s, stamp_first: {share: 0.2, max: 500ms}}"), ""))
	record := testkit.Must(sim.Run(t.Context(), sim.Config{Workload: w, Binary: testkit.Must(os.Executable()), Dir: dir, Narrate: freezeHosts}))
	r := testkit.Must(report.Merge([]*report.Record{record}))
	if !r.OK || r.Counts || r.DroppedHealthy != 6 || r.Moved == 0 || r.DropCloseMS.Count > 0 {
		t.Errorf("%s%+v", r.Summary(), r)
	}
}

func TestSeveralMachinesRunSparesAStandbyAndChurn(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	records := onMachines(t, 8, `
hosts: 12
window: 2s
duration: 16s
grants: true
usage: 0.2
dimensions: 2
sizes: 1
standby: true
spares: 1
swap_after: 3s
ack_landed: 0.5
churn: {life: 8s, die: 0.2}
faults:
  - {at: 1700ms, do: destroy, target: host, count: 2}
  - {at: 3s, do: destroy, target: follower}
  - {at: 11700ms, for: 2s, do: kill, target: biller}`)
	r := passes(t, append([]string{"sim-merge"}, records...)...)
	if r.Dropped < 2 || r.DroppedHealthy > 0 || r.Retired == 0 || r.SwappedMS == 0 || r.CloseMS.Count != 8 {
		t.Errorf("%+v", r)
	}
}
