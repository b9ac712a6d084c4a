package intake

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// crowd is a large cell whose hosts each send an event once a second, on the beat.
type crowd struct {
	*rig
	hosts []*host
	// sends returns the next message of a host, or nil.
	sends func(i int, h *host) *wire.Up
}

func (c *crowd) live(_ int, h *host) *wire.Up {
	return &wire.Up{Batch: h.batch(c.now.Wall, c.now.Wall), Report: &wire.Report{SavedSeq: uint64(h.seq)}}
}

func newCrowd(t testing.TB, size int) *crowd {
	c := &crowd{rig: newDropRig(t)}
	c.sends, c.commitDelay = c.live, 10*time.Millisecond
	for i := range size {
		c.hosts = append(c.hosts, c.dial(newHello(fmt.Sprint("host-", i), "journal")))
	}
	c.settle()
	return c
}

// second runs a second of the cell's life.
func (c *crowd) second() {
	const beats = 40
	for beat := range beats {
		for i := beat; i < len(c.hosts); i += beats {
			if up := c.sends(i, c.hosts[i]); up != nil {
				c.hosts[i].up(up)
			}
		}
		c.run(time.Second / beats)
	}
}

// stalls are the ways in which a crowd's watermark can stand still.
var stalls = map[string]func(c *crowd, i int, h *host) *wire.Up{
	"one host is away": func(c *crowd, i int, h *host) *wire.Up {
		if i == 0 {
			return nil
		}
		return c.live(i, h)
	},
	"half are away": func(c *crowd, i int, h *host) *wire.Up {
		if i%2 == 0 {
			return nil
		}
		return c.live(i, h)
	},
	"no bound rises":   func(_ *crowd, _ int, h *host) *wire.Up { return &wire.Up{Batch: h.batch(t0, h.rig.now.Wall)} },
	"all have backlog": (*crowd).backlog,
	"all have grants and backlog": func(c *crowd, i int, h *host) *wire.Up { // bug 1142
		up := c.backlog(i, h)
		if h.last.GetGrants().GetChanges() == 0 {
			up.Grants = &wire.GrantChange{Asks: []string{"t"}, Releases: []string{wire.AllTenants}}
		}
		return up
	},
}

func (c *crowd) backlog(_ int, h *host) *wire.Up {
	up := &wire.Up{Report: &wire.Report{SavedSeq: uint64(h.seq) + 100, BacklogBytes: 20 << 10}}
	if h.last.GetCredit() > 0 {
		up.Batch = h.batch(t0, c.now.Wall)
		up.Batch.Backlog = true
	}
	return up
}

// These make TestAStallAddsLittleToTheLeadersWork run one crowd, for another process that counts its statements.
var (
	crowdStall   = flag.String("crowd-stall", "", "a key of stalls, or nothing for a steady cell")
	crowdSeconds = flag.Int("crowd-seconds", 0, "how long the crowd lives after its first second")
)

func runCrowd(t *testing.T) {
	c := newCrowd(t, 15_000)
	c.second()
	if sends := stalls[*crowdStall]; sends != nil {
		c.sends = func(i int, h *host) *wire.Up { return sends(c, i, h) }
	}
	for range *crowdSeconds {
		c.second()
	}
}

// statements returns how many statements of the store a crowd's life takes, as counted by a build of these tests with coverage.
func statements(t *testing.T, binary, stall string, seconds int) (n int) {
	profile := filepath.Join(t.TempDir(), "profile")
	run := exec.Command(binary, "-test.run=^"+t.Name()+"$", "-test.coverprofile="+profile, "-crowd-stall="+stall, fmt.Sprint("-crowd-seconds=", seconds))
	if out, err := run.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	_, blocks, _ := strings.Cut(string(testkit.Must(os.ReadFile(profile))), "\n")
	for block := range strings.Lines(blocks) {
		var place string
		var size, runs int
		testkit.Must(fmt.Sscan(block, &place, &size, &runs))
		n += size * runs
	}
	return n
}

// A look at every host for each entry makes the leader fall behind, and then the stall never ends.
// The work is counted in statements, so the machine's speed plays no part.
func TestAStallAddsLittleToTheLeadersWork(t *testing.T) {
	if *crowdSeconds > 0 {
		runCrowd(t)
		return
	}
	testkit.Slow(t)
	const settled = 5 // by then a steady cell's entries have no recaps, and a stall's hosts are late
	binary := filepath.Join(t.TempDir(), "counting.test")
	if out, err := exec.Command("go", "test", "-c", "-vet=off", "-covermode=count", "-coverpkg=../...", "-o", binary).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	work := func(stall string) float64 {
		return float64(statements(t, binary, stall, settled+1) - statements(t, binary, stall, settled))
	}
	// Each limit is about a quarter of a steady second above what the stall takes.
	mostTimes := map[string]float64{"one host is away": 1.25, "half are away": 1, "no bound rises": 1.25, "all have backlog": 2, "all have grants and backlog": 3.25}
	steady := work("")
	for name := range stalls {
		times := work(name) / steady
		if t.Logf("%s: %.3f times the %.0f statements of a steady second", name, times, steady); times > mostTimes[name] {
			t.Errorf("%s: that is too much", name)
		}
	}
}
