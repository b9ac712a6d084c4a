package storetest

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/cli"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

const asChild = "STORETEST_CHILD"

// TestMain lets the test binary stand in for plimsoll. A child ends with its parent, whose pipe it reads.
func TestMain(m *testing.M) {
	if os.Getenv(asChild) == "" {
		os.Exit(m.Run())
	}
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin)
		os.Exit(1)
	}()
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	if slices.Contains(os.Args, slowable) {
		os.Exit(runSlowable(ctx, os.Args))
	}
	if slices.Contains(os.Args, cramped) {
		os.Exit(runCramped(ctx, os.Args))
	}
	if slices.Contains(os.Args, lossRules) {
		os.Exit(runLossy(ctx, os.Args))
	}
	status := cli.Main(ctx, os.Args[1:], nil, os.Stdout, os.Stderr)
	stop()
	os.Exit(status)
}

// testCell has windows of a second.
type testCell struct {
	*testing.T
	eventAt  func(host string, seq event.Seq) event.Event // what its load saves
	net      *link.Net
	ip       string // its own, so that no other test takes the port of a replica that is down
	flags    []string
	replicas []*replica
}

type replica struct {
	*testCell
	addr, dir, witness, logPath string
	process                     *exec.Cmd // nil while down
}

func newCell(t *testing.T, replicas int, flags ...string) *testCell {
	testkit.Slow(t)
	t.Parallel()
	network, err := link.New(link.Options{})
	c := &testCell{T: t, net: network, flags: flags, ip: testkit.OwnIP()}
	c.check(err)
	for range replicas {
		c.newReplica()
	}
	c.run("cell", "init", "--name", "test", "--window", "1s")
	return c
}

func (c *testCell) newReplica() *replica {
	root := c.TempDir()
	r := &replica{testCell: c, addr: testkit.FreeAddr(c.ip), dir: root + "/data", witness: root + "/run", logPath: root + "/log"}
	c.replicas = append(c.replicas, r)
	c.Cleanup(func() {
		if r.kill(); c.Failed() {
			c.Logf("%s:\n%s", r.addr, r.logged())
		}
	})
	r.start()
	return r
}

func (c *testCell) check(err error) { c.Helper(); testkit.Check(c, err) }

func (c *testCell) addrs() (all []string) {
	for _, r := range c.replicas {
		all = append(all, r.addr)
	}
	return all
}

// try runs the command line against the cell.
func (c *testCell) try(args ...string) (ok bool, output string) {
	var out bytes.Buffer
	return cli.Main(testkit.Context(c), append(args, "--store", strings.Join(c.addrs(), ",")), nil, &out, &out) == 0, out.String()
}

func (c *testCell) run(args ...string) {
	c.Helper()
	if ok, output := c.try(args...); !ok {
		c.Fatalf("%v: %s", args, output)
	}
}

// roles waits until all that run serve, and returns the leader and the others.
func (c *testCell) roles() (leader *replica, others []*replica) {
	c.Helper()
	testkit.Eventually(c, "every replica to serve", func() bool {
		leader = nil
		for _, r := range c.replicas {
			if r.process != nil && r.get("/readyz", nil) != nil {
				return false
			} else if r.status().Role == cell.Leader {
				leader = r
			}
		}
		return leader != nil
	})
	return leader, slices.DeleteFunc(slices.Clone(c.replicas), func(r *replica) bool { return r == leader })
}

func (r *replica) start() {
	log, err := os.OpenFile(r.logPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	r.check(err)
	r.process = exec.Command(os.Args[0], append([]string{"store", "--dir", r.dir, "--listen", r.addr, "--witness-dir", r.witness}, r.flags...)...)
	r.process.Env, r.process.Stderr = append(os.Environ(), asChild+"=1", "GOMAXPROCS=4"), log
	_, err = r.process.StdinPipe()
	r.check(err)
	r.check(r.process.Start())
	r.check(log.Close())
}

func (r *replica) kill() {
	if r.process != nil {
		_ = r.process.Process.Kill()
		if _ = r.process.Wait(); r.process.ProcessState.Exited() {
			r.Errorf("%s had stopped by itself", r.addr)
		}
		r.process = nil
	}
}

// powerOff is a kill that also loses the witness, as a reboot does.
func (r *replica) powerOff() {
	r.kill()
	r.check(os.RemoveAll(r.witness))
}

// image copies the directory of a replica, which is down meanwhile.
func (r *replica) image() string {
	r.kill()
	dir := filepath.Join(r.TempDir(), "image")
	r.check(os.CopyFS(dir, os.DirFS(r.dir)))
	r.start()
	return dir
}

// restore gives a replica that is down the directory of an image, or an empty one.
func (r *replica) restore(image string) {
	if r.check(os.RemoveAll(r.dir)); image != "" {
		r.check(os.CopyFS(r.dir, os.DirFS(image)))
	}
}

func (r *replica) get(path string, out any) error {
	ctx, cancel := context.WithTimeout(r.Context(), 5*time.Second)
	defer cancel()
	return r.net.Call(ctx, r.addr, http.MethodGet, path, nil, out)
}

// status is zero if the replica does not answer.
func (r *replica) status() (s cell.Status) {
	_ = r.get("/v1/status", &s)
	return s
}

func (r *replica) says(want string) {
	r.Helper()
	testkit.Eventually(r, fmt.Sprintf("%s to say %q", r.addr, want), func() bool { return strings.Contains(r.status().Detail, want) })
}

func (r *replica) logged() string {
	text, _ := os.ReadFile(r.logPath)
	return string(text)
}
