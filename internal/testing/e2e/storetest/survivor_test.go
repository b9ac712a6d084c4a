package storetest

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/producer"
	"github.com/larchpoint/plimsoll/internal/sys/httpapi"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestP1HostsLandAgainWhatTheOnlySurvivorCannotRead(t *testing.T) {
	c := newCell(t, 3)
	l := c.startLoad()
	l.recoverPastDamage(func() {})
	l.verify()
}

func TestP1ASurvivorKeepsTheEventsOfAWipedHostThatFollowItsDamage(t *testing.T) {
	c := newCell(t, 3)
	l := c.startLoad()
	l.recoverPastDamage(func() {
		p, err := producer.Open(producer.Config{Host: "wiped", Dir: c.TempDir(), Cell: "test", Replicas: c.addrs(), Net: c.net})
		c.check(err)
		defer p.Close()
		c.check(p.WaitEnrolled(testkit.Context(c)))
		saving, stop := context.WithTimeout(c.Context(), 200*time.Millisecond)
		defer stop()
		l.save(saving, p)
		c.run("host", "retire", "wiped")
		l.flows()
	})
	l.verify()
}

// recoverPastDamage leaves one disk, with damage from before meanwhile, which a reader awaits.
func (l *load) recoverPastDamage(meanwhile func()) {
	c := l.testCell
	c.check(c.reader(nil).Register(testkit.Context(c), "slow", cell.Cursor{}))
	leader, others := c.roles()
	survivor := others[0]
	l.flows()
	path := survivor.segments()[0]
	middle := len(testkit.Must(os.ReadFile(path))) / 2
	meanwhile()
	written := time.Now()
	testkit.Eventually(c, "a checkpoint", func() bool {
		info, err := os.Stat(survivor.dir + "/checkpoint.b")
		return err == nil && info.ModTime().After(written)
	})
	for _, r := range c.replicas {
		r.kill()
	}
	leader.restore("")
	others[1].restore("")
	segment := testkit.Must(os.ReadFile(path))
	segment[middle] ^= 1
	c.check(os.WriteFile(path, segment, 0o600))
	for _, r := range c.replicas {
		r.start()
	}
	testkit.Eventually(c, "the scrub", func() bool { return strings.Contains(survivor.logged(), "the log is damaged") })
	c.run("cell", "recover", "--replica", survivor.addr, "--watermark", event.TimeOf(time.Now()).String())
	survivor.says("--confirm")
	c.run("cell", "recover", "--replica", survivor.addr, "--confirm", "--no-bills")
}

// The survivor belongs to the cell, and has no entry.
func TestP1OnlyForceRecoversFromAReplicaThatLacksTheLog(t *testing.T) {
	c := newCell(t, 3)
	l := c.startLoad()
	leader, others := c.roles()
	survivor := others[0]
	for _, r := range c.replicas {
		r.kill()
	}
	leader.restore("")
	others[1].restore("")
	for _, name := range []string{"log", "checkpoint.a", "checkpoint.b", "anchor.a", "anchor.b"} {
		c.check(os.RemoveAll(filepath.Join(survivor.dir, name)))
	}
	for _, r := range c.replicas {
		r.start()
	}
	command := []string{"cell", "recover", "--replica", survivor.addr, "--watermark", event.TimeOf(time.Now()).String()}
	if ok, output := c.try(command...); ok || !strings.Contains(output, "--force") || !strings.Contains(output, "--from") {
		t.Fatalf("without --force, it succeeds: %t, and says %q", ok, output)
	}
	if ok, output := c.try("cell", "recover", "--replica", survivor.addr, "--confirm", "--force"); ok || !strings.Contains(output, "only with --watermark") {
		t.Fatalf("--confirm --force succeeds: %t, and says %q", ok, output)
	}
	c.run(append(command, "--force")...)
	testkit.Eventually(c, "every host to return", func() bool {
		_, hosts := c.try("host", "list")
		return !slices.ContainsFunc([]string{"h0", "h1", "h2"}, func(host string) bool { return !strings.Contains(hosts, host) })
	})
	c.run("cell", "recover", "--replica", survivor.addr, "--confirm", "--no-bills")
	l.verify()
}

// busyReplica keeps the first POST unanswered until its caller gives up. It then answers everything, unless it dies.
func busyReplica(t *testing.T, dies bool) (addr string) {
	var asked atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if dies && asked.Load() {
			panic(http.ErrAbortHandler)
		}
		if r.Method == http.MethodPost && !asked.Swap(true) {
			_, _ = io.Copy(io.Discard, r.Body) // so that the server notices the end
			<-r.Context().Done()
			return
		}
		httpapi.Reply(w, struct{}{})
	}))
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

func TestBug1190ARecoveryWaitsForASurvivorThatIsAtWorkButNotForOneThatHasDied(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	for name, dies := range map[string]bool{"at work": false, "dead": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			addr := busyReplica(t, dies)
			status, output := command(t, "cell", "recover", "--store", addr, "--replica", addr, "--watermark", event.TimeOf(time.Now()).String())
			if (status != 0) != dies || strings.Contains(output, "starts again") == dies || strings.Contains(output, "still recovering") == dies {
				t.Errorf("status %d: %s", status, output)
			}
		})
	}
}
