// Package uptest runs `plimsoll up` from a real binary, for tests and benchmarks of whole processes.
package uptest

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"github.com/larchpoint/plimsoll/internal/sys/proc"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// Build puts in dir the binary of the checkout at module.
func Build(module, dir string) (string, error) {
	binary := filepath.Join(dir, "plimsoll")
	build := exec.Command("go", "build", "-o", binary, "./cmd/plimsoll")
	build.Dir = module
	if out, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("%w: %s", err, out)
	}
	return binary, nil
}

// Name is that of the cell which `up` makes.
const Name = "local"

// Command is proc.Command for a test, whose environment may allow data in memory.
func Command(ctx context.Context, binary string, args ...string) *exec.Cmd {
	const volatile = "PLIMSOLL_ALLOW_VOLATILE"
	cmd := proc.Command(ctx, binary, args...)
	if allowed := os.Getenv(volatile); allowed != "" {
		cmd.Env = append(cmd.Env, volatile+"="+allowed)
	}
	return cmd
}

// Cell is a running `up`, with windows of one second.
type Cell struct {
	Agent, Store, DB string
	Named            string // Store with the cell's name, as --store takes it
	Guide            string // what it printed
	up               *exec.Cmd
	errs             strings.Builder // its standard error
}

// FreePorts returns the first of the four ports that `up` needs.
func FreePorts() int { return testkit.FreePorts("127.0.0.1", 4) }

// Start returns once the cell is ready.
func Start(binary, dir string, port int) (*Cell, error) {
	c := &Cell{
		Agent: fmt.Sprint("127.0.0.1:", port), Store: fmt.Sprint("127.0.0.1:", port+1), DB: filepath.Join(dir, "bills.db"),
		up: exec.Command(binary, "up", "--dir", dir, "--port", fmt.Sprint(port), "--window", "1s"),
	}
	c.Named = Name + "=" + c.Store
	c.up.Stderr, c.up.SysProcAttr = &c.errs, &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	out, err := c.up.StdoutPipe()
	if err == nil {
		err = c.up.Start()
	}
	if err != nil {
		return nil, err
	}
	for lines := bufio.NewScanner(out); lines.Scan(); {
		if c.Guide += lines.Text() + "\n"; strings.HasPrefix(lines.Text(), "The status page") {
			return c, nil
		}
	}
	err = c.up.Wait()
	return nil, errors.Join(err, errors.New(c.errs.String()))
}

// Stop interrupts it, as Ctrl-C does, and waits. An error has what the cell logged.
func (c *Cell) Stop() error {
	if err := errors.Join(c.up.Process.Signal(os.Interrupt), c.up.Wait()); err != nil {
		return fmt.Errorf("%w: %s", err, &c.errs)
	}
	return nil
}

// PIDs returns the processes that run a command, such as "agent".
func (c *Cell) PIDs(command string) (pids []int) {
	lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", c.up.Process.Pid)) // the pattern is valid
	for _, list := range lists {
		children, _ := os.ReadFile(list) // a thread or a child may have ended
		for _, child := range strings.Fields(string(children)) {
			args, _ := os.ReadFile("/proc/" + child + "/cmdline")
			if pid, err := strconv.Atoi(child); err == nil && strings.Contains(string(args), "\x00"+command+"\x00--") {
				pids = append(pids, pid)
			}
		}
	}
	return pids
}

// PeakMiB is the highest resident size that any of the processes has had, or 0 if none is running.
func PeakMiB(pids ...int) (peak int) {
	for _, pid := range pids {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
		if _, rest, ok := strings.Cut(string(status), "VmHWM:"); ok {
			kib, _ := strconv.Atoi(strings.Fields(rest)[0])
			peak = max(peak, kib>>10)
		}
	}
	return peak
}
