package kittest

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestTheTypeScriptClient(t *testing.T) {
	needNode(t)
	binary := testkit.Binary(t)
	repository := clientsRepository(t)
	runIn(t, repository, "npm", "ci")
	runIn(t, repository, "npm", "run", "build")
	runIn(t, repository, "npm", "pack")
	built := filepath.Join(repository, "clients/typescript/build")

	t.Run("its daemon, killed at random with its agent, is billed what ran", func(t *testing.T) {
		t.Parallel()
		tormentWithAgent(t, binary, startCell(t, binary), func(socket, runtime string) *exec.Cmd {
			return exec.Command("node", built+"/examples/daemon.mjs", "--agent", socket, "--runtime", runtime, "--lease", fmt.Sprint(lease.Seconds()))
		})
	})
	t.Run("has no line changed by restarts and stalls of its agent", func(t *testing.T) {
		t.Parallel()
		wantFaultsToChangeNoLine(t, binary, agentHosts(binary, "node", built+"/clients/typescript/test/daemon.js"))
	})
	t.Run("loses and doubles no queued meter in an upgrade", func(t *testing.T) {
		t.Parallel()
		const daemon = "/clients/typescript/test/daemon.js"
		released := t.TempDir()
		runIn(t, released, "cp", "-r", "--no-preserve=mode", testkit.ReleaseSource(t)+"/clients", ".")
		runIn(t, released, "ln", "-s", repository+"/node_modules")
		runIn(t, released, "node_modules/.bin/tsc", "-p", "clients/typescript/tsconfig.package.json", "--outDir", "compiled")
		runIn(t, released, "cp", "-rT", "compiled", "clients/typescript/src")
		runIn(t, released, "cp", built+daemon, "."+daemon)
		wantQueuedMetersBilledOnce(t, []string{"node", released + daemon}, []string{"node", built + daemon})
	})
	for _, name := range []string{"appender", "cutoff", "failover", "tracker", "units"} {
		t.Run("passes its tests of "+name, func(t *testing.T) {
			t.Parallel()
			runNodeTests(t, binary, built+"/clients/typescript/test/"+name+".test.js")
		})
	}
	t.Run("installs from a package and from a git URL", func(t *testing.T) {
		t.Parallel()
		wantNpmInstalls(t, repository, filepath.Join(repository, "plimsoll-"+clientVersion+".tgz"))
		wantNpmInstalls(t, repository, "git+file://"+repository)
	})
}

// runNodeTests gives the tests a process group, so that the cell which they start ends with them if they hang.
func runNodeTests(t *testing.T, binary, file string) {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	tests := exec.CommandContext(ctx, "node", "--test-reporter", "spec", file)
	tests.Env = append(os.Environ(), "PLIMSOLL="+binary, fmt.Sprint("PORT=", testkit.FreePorts("127.0.0.1", 5)))
	tests.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	tests.Cancel = func() error { return syscall.Kill(-tests.Process.Pid, syscall.SIGKILL) }
	tests.Stdout, tests.Stderr = t.Output(), t.Output()
	tests.WaitDelay = time.Second
	testkit.Check(t, tests.Start())
	if err := tests.Wait(); err != nil {
		_ = tests.Cancel() // the group may be empty
		t.Fatal(err)
	}
}
