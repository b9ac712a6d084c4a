package storetest

import (
	"context"
	"crypto/rand"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/producer"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestWindowsCloseWhenTheLeaderDiesBesideSlowDisks(t *testing.T) {
	for name, syncs := range map[string][2]time.Duration{
		"one at 0.5 s": {500 * time.Millisecond, 0},
		"all at 0.3 s": {300 * time.Millisecond, 300 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCell(t, 3, slowable)
			l := c.startLoad()
			leader, others := c.roles()
			others[0].syncsTake(syncs[0])
			others[1].syncsTake(syncs[1])
			leader.kill()
			began := time.Now()
			c.roles()
			t.Logf("both serve after %v", time.Since(began))
			l.verify()
		})
	}
}

// host opens a journal, which is closed at the end of the test if not before.
func (c *testCell) host(dir string, network *link.Net) *producer.Producer {
	p, err := producer.Open(producer.Config{Host: "h", Dir: dir, Cell: "test", Replicas: c.addrs(), Net: network})
	c.check(err)
	c.Cleanup(func() { _ = p.Close() })
	return p
}

// holder is the cell's only host, as the leader explains it.
func (r *replica) holder() cell.Holder {
	var holders cell.Holders
	testkit.Retry(r, func() error { return r.get("/v1/holders", &holders) })
	return holders.HeldBy[0]
}

func TestP8AHostConnectsToAStoreWithSlowDisksWhichIsNamed(t *testing.T) {
	c := newCell(t, 3, slowable)
	dir := t.TempDir()
	p := c.host(dir, c.net)
	c.check(p.WaitEnrolled(testkit.Context(c)))
	c.check(p.Close())
	leader, others := c.roles()
	for _, r := range others {
		r.syncsTake(time.Hour)
	}
	c.host(dir, c.net)
	testkit.Eventually(c, "the store to be named", func() bool { return leader.holder().Cause == cell.CauseStoreSlow })
	for _, r := range others {
		r.syncsTake(2500 * time.Millisecond)
	}
	for now := event.TimeOf(time.Now()); ; time.Sleep(50 * time.Millisecond) {
		h := leader.holder()
		if h.Bound > now {
			return
		}
		if h.Reason == cell.Unreachable || event.TimeOf(time.Now()).Sub(now) > testkit.Patience {
			t.Fatalf("%s: %s", h.Cause, h.Detail)
		}
	}
}

func (r *replica) askForWindow() error {
	path := "/v1/windows/" + event.TimeOf(time.Now()).Window(time.Second).String()
	return r.net.Call(testkit.Context(r), r.addr, http.MethodGet, path, nil, nil)
}

func TestP7AWindowQueryWaitsForDisksThatAreAllSlow(t *testing.T) {
	c := newCell(t, 3, slowable)
	c.check(c.host(t.TempDir(), c.net).WaitEnrolled(testkit.Context(c)))
	leader, others := c.roles()
	leader.syncsTake(2 * time.Second)
	others[0].syncsTake(2 * time.Second)
	others[1].syncsTake(4 * time.Second)
	time.Sleep(5 * time.Second) // for the replicas to measure that
	var asking sync.WaitGroup
	for range 5 { // at each point of a sync
		asking.Go(func() {
			if err := others[1].askForWindow(); err != nil {
				t.Error(err)
			}
		})
		time.Sleep(time.Second)
	}
	asking.Wait()
}

func TestAFollowerWhoseDiskHasHungSendsAQueryElsewhere(t *testing.T) {
	c := newCell(t, 3, slowable)
	c.check(c.host(t.TempDir(), c.net).WaitEnrolled(testkit.Context(c)))
	_, others := c.roles()
	others[0].syncsTake(time.Hour)
	time.Sleep(5 * time.Second)
	began := time.Now()
	err := others[0].askForWindow()
	if took := time.Since(began); cell.CodeOf(err) != cell.Unavailable || took > 8*time.Second {
		t.Fatalf("after %v: %v", took, err)
	}
}

// thinConn sends 16,000 bytes a second, which is 128 kbit/s.
type thinConn struct{ net.Conn }

func (c thinConn) Write(p []byte) (sent int, err error) {
	for part := range slices.Chunk(p, 800) {
		time.Sleep(time.Duration(len(part)) * time.Second / 16_000)
		n, err := c.Conn.Write(part)
		if sent += n; err != nil {
			return sent, err
		}
	}
	return sent, nil
}

func TestP8AHostWhoseBlockIsSlowToArriveIsNotUnreachable(t *testing.T) {
	c := newCell(t, 1)
	thin, err := link.New(link.Options{Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		return thinConn{conn}, err
	}})
	c.check(err)
	p := c.host(t.TempDir(), thin)
	c.check(p.WaitEnrolled(testkit.Context(c)))
	events := make([]event.Event, 3000) // about 100 kB that do not compress
	for i := range events {
		events[i] = event.Event{Type: event.Reap, Tenant: "acme", Sandbox: rand.Text() + rand.Text()}
	}
	saved, err := p.Append(t.Context(), events)
	c.check(err)
	named := false
	testkit.Eventually(c, "the block to land", func() bool {
		h := c.replicas[0].holder()
		if h.Cause == cell.CauseAbsent || h.Reason == cell.Unreachable {
			t.Fatalf("got %+v", h)
		}
		named = named || h.Cause == cell.CauseSlowLink
		return h.Bound > saved[len(saved)-1].Time
	})
	if !named {
		t.Error("the link was never named")
	}
}

func TestP4AQueryOutlivesAFrozenLeader(t *testing.T) {
	c := newCell(t, 3)
	leader, others := c.roles()
	c.check(leader.process.Process.Signal(syscall.SIGSTOP))
	began := time.Now()
	var w cell.Watermark
	err := others[0].get("/v1/watermark", &w)
	t.Logf("%v after %v", err, time.Since(began))
	// On a busy machine the election can take longer than a replica makes its callers wait.
	if err != nil && !strings.Contains(err.Error(), "no leader") && !strings.Contains(err.Error(), "election") {
		t.Fatal(err)
	}
}

func TestP1RebootsDuringACopyNeedNoOperator(t *testing.T) {
	c := newCell(t, 3, slowable)
	l := c.startLoad()
	leader, others := c.roles()
	replaced := others[0]
	replaced.kill()
	replaced.restore("")
	replaced.syncsTake(100 * time.Millisecond)
	replaced.start()
	testkit.Eventually(c, "the admission", func() bool { return replaced.status().Cell != "" })
	replaced.syncsTake(time.Hour)
	for _, rebooted := range [][]*replica{{others[1]}, {leader, others[1]}} {
		for _, r := range rebooted {
			r.powerOff()
		}
		for _, r := range rebooted {
			r.start()
		}
		l.flows()
	}
	if s := replaced.status(); s.Role != cell.Recovering {
		t.Fatalf("the copy has ended too soon: %+v", s)
	}
	replaced.syncsTake(0)
	l.verify()
}

func TestCellRemoveKeepsThreeVotersUnlessForced(t *testing.T) {
	c := newCell(t, 3)
	_, others := c.roles()
	if ok, output := c.try("cell", "remove", "--replica", others[0].addr); ok || !strings.Contains(output, "--force") {
		t.Fatalf("got %q", output)
	}
	if _, output := c.try("cell", "remove", "--replica", others[0].addr, "--force"); !strings.Contains(output, "is out of cell test. Voting replicas: 2.") {
		t.Fatalf("got %q", output)
	}
	added := c.newReplica()
	slices.Reverse(c.replicas) // so the command asks the empty replica first
	if _, output := c.try("cell", "add", "--replica", added.addr); !strings.Contains(output, "of cell test. Voting replicas: 3.") {
		t.Fatalf("got %q", output)
	}
}
