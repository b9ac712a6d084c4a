package storetest

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/cli"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

// neighbour founds another cell, named west, on c's address.
func (c *testCell) neighbour(replicas int) *testCell {
	west := &testCell{T: c.T, net: c.net, ip: c.ip}
	for range replicas {
		west.newReplica()
	}
	west.run("cell", "init", "--name", "west", "--window", "1s")
	return west
}

func (c *testCell) client(addrs ...string) *reader.Client {
	client := testkit.Must(reader.Open(reader.Options{Replicas: addrs}))
	c.Cleanup(func() { _ = client.Close() })
	return client
}

// follower reads a cell until the test ends.
type follower struct {
	*testCell
	at    atomic.Pointer[cell.Cursor]
	ended atomic.Pointer[error]
}

func (c *testCell) follow(client *reader.Client) *follower {
	f := &follower{testCell: c}
	go func() {
		f.ended.Store(new(client.Stream(c.Context(), reader.StreamOptions{Follow: true}).Each(c.Context(), func(p *reader.Page) error {
			f.at.Store(new(p.Cursor))
			return nil
		})))
	}()
	f.catchUp()
	return f
}

// catchUp commits an entry, and waits until the follower has passed it.
func (f *follower) catchUp() {
	f.Helper()
	f.check(f.client(f.running()...).Register(testkit.Context(f), "nudge", cell.Cursor{}))
	want := testkit.Must(f.client(f.running()...).Watermark(testkit.Context(f))).Cursor
	testkit.Eventually(f, "the stream to go on", func() bool {
		if err := f.ended.Load(); err != nil {
			f.Fatalf("the stream ended: %v", *err)
		}
		at := f.at.Load()
		return at != nil && at.Cell == want.Cell && at.Compare(want) >= 0
	})
}

func (c *testCell) running() (addrs []string) {
	for _, r := range c.replicas {
		if r.process != nil {
			addrs = append(addrs, r.addr)
		}
	}
	return addrs
}

// replace puts a new replica in the place of one, which it stops.
func (c *testCell) replace(old *replica) {
	c.run("cell", "add", "--replica", c.newReplica().addr)
	c.run("cell", "remove", "--replica", old.addr)
	old.kill()
	c.replicas = slices.DeleteFunc(c.replicas, func(r *replica) bool { return r == old })
}

func command(t *testing.T, args ...string) (status int, output string) {
	var out bytes.Buffer
	return cli.Main(testkit.Context(t), args, nil, &out, &out), out.String()
}

func TestAStrayAddressNeverAnswersForACell(t *testing.T) {
	east := newCell(t, 3)
	west, id := east.neighbour(1), east.replicas[0].status().CellID
	addrs := append(west.addrs(), east.addrs()[:2]...)
	for range 20 {
		page := testkit.Must(east.client(addrs...).Stream(t.Context(), reader.StreamOptions{}).Next(t.Context()))
		status := testkit.Must(east.client(addrs...).Status(t.Context()))
		if page.Cursor.Cell != id || status.CellID != id {
			t.Fatalf("the stream is of cell %d and the status of %d, not %d", page.Cursor.Cell, status.CellID, id)
		}
	}
	_, out := command(t, "status", "--store", strings.Join(addrs, ","))
	if !strings.Contains(out, "test, with windows") || !strings.Contains(out, `it belongs to another cell, "west"`) {
		t.Errorf("status says:\n%s", out)
	}

	// Even when the stray is all that is left, it is asked to do nothing.
	client := east.client(addrs...)
	testkit.Must(client.Status(t.Context()))
	for _, r := range east.replicas {
		r.kill()
	}
	testkit.Eventually(t, "the stray to be heard", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		err := client.Register(ctx, "tally", cell.Cursor{})
		if err == nil {
			t.Fatal("it has registered")
		}
		return strings.Contains(err.Error(), "belongs to another cell")
	})
	if readers := testkit.Must(west.client(west.addrs()...).Readers(t.Context())); len(readers) > 0 {
		t.Errorf("west has the readers %v", readers)
	}
}

func TestBug2428ANewClientAsksAStrayToDoNothingWhileItsCellIsDown(t *testing.T) {
	east := newCell(t, 3)
	west := east.neighbour(1)
	for _, r := range east.replicas {
		r.kill()
	}
	client := east.client(append(west.addrs(), east.addrs()[:2]...)...)
	testkit.Eventually(t, "the stray to be heard", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		err := client.Register(ctx, "tally", cell.Cursor{})
		return err == nil || strings.Contains(err.Error(), "no cell is named")
	})
	if readers := testkit.Must(west.client(west.addrs()...).Readers(t.Context())); len(readers) > 0 {
		t.Errorf("west has the readers %v", readers)
	}
}

func TestBug2441ACellGrowsFromOneToFiveUnderItsFinalList(t *testing.T) {
	c := newCell(t, 1)
	for range 4 {
		c.newReplica()
	}
	for _, addr := range c.addrs()[1:] {
		if status, out := command(t, "cell", "add", "--store", "test="+strings.Join(c.addrs(), ","), "--replica", addr); status != 0 {
			t.Fatal(out)
		}
	}
}

func TestACommandForOneCellRefusesTwo(t *testing.T) {
	east := newCell(t, 3)
	a, b := strings.Join(east.addrs(), ","), east.neighbour(1).addrs()[0]
	config := filepath.Join(t.TempDir(), "tally.yaml")
	east.check(os.WriteFile(config, fmt.Appendf(nil, "db: bills.db\nstore:\n- %s\n- %s\n", a, b), 0o600))
	for _, name := range []string{"host list", "read"} {
		for flags, want := range map[string]string{
			"--store " + a + " --store " + b:       "takes one cell",
			"--config " + config:                   "lists 2 cells",
			"--store " + east.addrs()[0] + "," + b: "belong to several",
		} {
			if status, out := command(t, strings.Fields(name+" "+flags)...); status == 0 || !strings.Contains(out, want) {
				t.Errorf("%s %s: status %d: %s", name, flags, status, out)
			}
		}
	}
	if status, out := command(t, "status", "--store", east.addrs()[0]+","+b); status == 0 || !strings.Contains(out, "belong to several") {
		t.Errorf("status of one list with two cells: status %d: %s", status, out)
	}
}

func TestAStreamFollowsTheMembershipAndPassesOverAMachineThatMoved(t *testing.T) {
	east := newCell(t, 3)
	west, old := east.neighbour(1), slices.Clone(east.replicas)
	var followers []*follower
	for range 8 {
		followers = append(followers, east.follow(east.client(east.addrs()...)))
	}
	for _, r := range old {
		east.replace(r)
		if r == old[0] {
			r.restore("")
			r.powerOff()
			r.start()
			west.run("cell", "add", "--replica", r.addr)
		}
		for _, f := range followers {
			f.catchUp()
		}
	}
}

// The replica that serves a stream may be the only one that its reader still knows.
func TestAStreamLearnsOfMembersThatJoinWhileItRuns(t *testing.T) {
	c := newCell(t, 3)
	old := slices.Clone(c.replicas)
	var joined atomic.Bool
	client := testkit.Must(reader.Open(reader.Options{Replicas: []string{old[0].addr}, Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		if addr != old[0].addr && !joined.Load() {
			return nil, os.ErrDeadlineExceeded
		}
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	}}))
	defer client.Close()
	f := c.follow(client)
	c.replace(old[1])
	c.replace(old[2])
	f.catchUp()
	joined.Store(true)
	old[0].kill()
	f.catchUp()
}

func TestAnExportKeepsTheModeOfTheFileThatItReplaces(t *testing.T) {
	c, path := newCell(t, 1), filepath.Join(t.TempDir(), "events.jsonl")
	c.check(os.WriteFile(path, nil, 0o600))
	for _, mode := range []os.FileMode{0o600, 0o664} {
		c.check(os.Chmod(path, mode))
		c.run("read", "-o", path)
		if got := testkit.Must(os.Stat(path)).Mode(); got != mode {
			t.Errorf("%v became %v", mode, got)
		}
	}
}
