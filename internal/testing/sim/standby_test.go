package sim_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/larchpoint/plimsoll/internal/testing/sim/report"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// The second fault must hit the other biller, unless the first has taken the closing back.
const billerFaults = `
replicas: 1
hosts: 3
standby: true
duration: 26s
faults:
  - {at: 2700ms, for: 10s, do: kill, target: biller}
  - {at: 15700ms, for: 10s, do: pause, target: biller}`

// needPostgres is for a pause, since nobody can take SQLite's lock from a frozen process.
func needPostgres(t *testing.T) {
	t.Helper()
	testkit.Slow(t)
	if _, err := exec.LookPath("postgres"); err != nil {
		testkit.Lacks(t, "postgres")
	}
}

func checkStandbyWentOn(t *testing.T, r report.Report) {
	t.Helper()
	if r.CloseMS.Max > 8000 || r.CloseMS.Count < 25 || len(r.Faults) != 2 {
		t.Errorf("a window waited for the biller that was down: %+v", r)
	}
}

func TestAStandbyGoesOnWhenItsBillerIsKilledOrFrozen(t *testing.T) {
	needPostgres(t)
	checkStandbyWentOn(t, simulate(t, billerFaults, "--postgres"))
}

func TestAStandbyOnItsOwnMachineGoesOn(t *testing.T) {
	needPostgres(t)
	t.Parallel()
	records := onMachines(t, 5, billerFaults, "--postgres")
	checkStandbyWentOn(t, passes(t, append([]string{"sim-merge"}, records...)...))
	log := testkit.Must(os.ReadFile(filepath.Join(strings.TrimSuffix(records[3], ".record"), "logs", "biller-0-standby.log")))
	if !strings.Contains(string(log), "msg=billing") {
		t.Errorf("machine 3 has not billed:\n%s", log)
	}
}
