package storetest

import (
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/cellclient"
	"github.com/larchpoint/plimsoll/internal/sys/roster"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestP1ACellGrowsToFiveLosesTwoAndShrinks(t *testing.T) {
	c := newCell(t, 3)
	l := c.startLoad()
	for range 2 {
		c.run("cell", "add", "--replica", c.newReplica().addr)
	}
	leader, others := c.roles()
	leader.kill()
	others[0].kill()
	l.flows()
	others[0].restore("")
	others[0].start()
	c.run("cell", "remove", "--replica", leader.addr)
	leader, _ = c.roles()
	c.run("cell", "remove", "--replica", leader.addr)
	leader.kill()
	if leader, _ = c.roles(); len(leader.status().Replicas) != 3 {
		t.Errorf("the cell has %v", leader.status().Replicas)
	}
	l.verify()
}

// A is down, the leader and B commit, B is rolled back, the leader dies, and A and B start.
func TestP1AnOldDiskAndALaggardFormNoMajority(t *testing.T) {
	for name, stop := range map[string]func(*replica){"once acknowledged": (*replica).kill, "may be old": (*replica).powerOff} {
		t.Run(name, func(t *testing.T) {
			c := newCell(t, 3)
			l := c.startLoad()
			leader, others := c.roles()
			a, b := others[0], others[1]
			image := b.image()
			c.roles()
			a.kill()
			l.flows()
			stop(b)
			leader.kill()
			b.restore(image)
			a.start()
			b.start()
			b.says(name)
			for start := time.Now(); time.Since(start) < 3*time.Second; time.Sleep(25 * time.Millisecond) {
				if a.status().Leader+b.status().Leader != "" || a.get("/v1/events", nil) == nil || b.get("/v1/events", nil) == nil {
					t.Fatalf("%+v and %+v", a.status(), b.status())
				}
			}
			leader.start()
			l.verify()
		})
	}
}

func TestP1AWholeCellRebootsUnaidedAndTwoNeedAVouch(t *testing.T) {
	c := newCell(t, 3)
	l := c.startLoad()
	for _, r := range c.replicas {
		r.powerOff()
	}
	for _, r := range c.replicas {
		r.start()
	}
	l.flows()
	leader, others := c.roles()
	leader.kill()
	others[0].powerOff()
	others[0].start()
	others[0].says("cell vouch")
	c.run("cell", "vouch", "--replica", others[0].addr)
	l.verify()
}

// spoil damages a file if it exists.
func (r *replica) spoil(path string, how int) {
	if err := damageFile(path, how); !errors.Is(err, fs.ErrNotExist) {
		r.check(err)
	}
}

// damageFile flips a bit in a file, cuts it short or removes it.
func damageFile(path string, how int) error {
	data, err := os.ReadFile(path)
	if err != nil || len(data) == 0 {
		return err
	}
	switch at := int64(len(data) / 20); how % 3 {
	case 0:
		f, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err != nil {
			return err
		}
		_, err = f.WriteAt([]byte{data[at] ^ 4}, at)
		return errors.Join(err, f.Close())
	case 1:
		return os.Truncate(path, at)
	default:
		return os.Remove(path)
	}
}

// segments returns the files of entries, oldest first.
func (r *replica) segments() []string {
	paths, err := filepath.Glob(r.dir + "/log/*-*")
	r.check(err)
	return slices.DeleteFunc(paths, func(path string) bool { return filepath.Ext(path) == ".idx" })
}

func TestP3DamageIsRepairedFromPeers(t *testing.T) {
	for _, role := range []string{"leader", "follower"} {
		t.Run(role, func(t *testing.T) {
			c := newCell(t, 3, "--max-bytes", "4MiB") // for short segments
			l := c.startLoad()
			testkit.Eventually(c, "four segments", func() bool { return len(c.replicas[0].segments()) >= 4 })
			l.stopHosts()
			victim, others := c.roles()
			if role == "follower" {
				victim = others[0]
			}
			// A reader finds the damage in a replica that runs.
			for i, path := range victim.segments() {
				victim.spoil(path, i)
			}
			l.flows()
			l.verifyLog(victim)

			// The scrub finds it with no reader.
			victim.kill()
			spoiled, _ := filepath.Glob(victim.dir + "/log/*.idx")
			spoiled = append(spoiled, victim.dir+"/checkpoint.a", victim.dir+"/checkpoint.b", victim.dir+"/state.a", victim.dir+"/log/manifest.b")
			for i, path := range append(spoiled, victim.segments()...) {
				victim.spoil(path, i)
			}
			repairs := strings.Count(victim.logged(), "repaired the log")
			victim.start()
			testkit.Eventually(c, "a repair", func() bool { return strings.Count(victim.logged(), "repaired the log") > repairs })
			l.verify()
		})
	}
}

func TestP1AFullStoreSealsFreesAndExpiresCursors(t *testing.T) {
	const budget = 1 << 20
	c := newCell(t, 3, "--max-bytes", fmt.Sprint(budget), "--retain", "1ms")
	operator := cellclient.New(c.net, roster.Target{Addrs: c.addrs()})
	var pinned cell.Reader
	c.check(operator.Call(testkit.Context(c), http.MethodPut, "/v1/readers/stopped", cell.Reader{}, &pinned))
	l := c.startLoad()
	testkit.Eventually(c, "push-back", func() bool {
		var w cell.Watermark
		return operator.Call(testkit.Context(c), http.MethodGet, "/v1/watermark", nil, &w) == nil && strings.Contains(w.HeldBy[0].Detail, "too full")
	})
	leader, others := c.roles()
	for _, r := range c.replicas {
		if c.check(r.get("/v1/events?limit=1&cursor="+pinned.Cursor.String(), nil)); r.status().Bytes > budget {
			t.Errorf("%s holds %d bytes", r.addr, r.status().Bytes)
		}
	}
	// A full cell still elects, takes controls, and copies its log to an empty replica.
	leader.kill()
	leader.restore("")
	leader.start()
	c.roles()
	others[0].kill()
	c.check(operator.Call(testkit.Context(c), http.MethodDelete, "/v1/readers/stopped", nil, nil))
	l.flows()
	testkit.Eventually(c, "the cursor to expire", func() bool {
		return cell.CodeOf(leader.get("/v1/events?cursor="+pinned.Cursor.String(), nil)) == cell.CursorExpired
	})
	l.flows()
	others[0].start() // behind the retained log
	l.verify()
}

func TestP7ARecoveryBillsNothingTwice(t *testing.T) {
	c := newCell(t, 3)
	l := c.startLoad()
	leader, others := c.roles()
	survivor := others[0]
	survivor.kill()
	l.flows()
	l.flows() // two windows are billed that the survivor knows nothing of
	_, closed := l.progress()
	path := "/v1/windows/" + closed.Add(-time.Second).String()
	var before, after cell.Manifest
	testkit.Eventually(c, "a manifest", func() bool { return leader.get(path, &before) == nil })
	for _, r := range []*replica{leader, others[1]} {
		r.kill()
		r.restore("")
	}
	for _, r := range c.replicas {
		r.start()
	}
	survivor.says("cell recover")
	if ok, output := c.try("cell", "recover", "--replica", survivor.addr, "--watermark", "2999-01-01T00:00:00Z"); ok || !strings.Contains(output, "future") {
		t.Fatal(output)
	}
	c.run("cell", "recover", "--replica", survivor.addr, "--watermark", event.TimeOf(time.Now()).String())
	survivor.says("--confirm")
	survivor.kill() // in the middle of the recovery
	survivor.start()
	c.run("cell", "recover", "--replica", survivor.addr, "--confirm", "--no-bills")
	l.verify()
	testkit.Eventually(c, "a manifest", func() bool { return leader.get(path+"?resealed=true", &after) == nil })
	if !before.Sealed || before.Events == 0 || after.Tally != before.Tally {
		t.Errorf("before %+v, after %+v", before, after)
	}
}
