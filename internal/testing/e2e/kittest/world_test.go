package kittest

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/host"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// world is the sandboxes of one host. The truth is the runtime's files, which no client code writes.
type world struct {
	t       *testing.T
	random  *rand.Rand
	runtime string
	command func(runtime string) *exec.Cmd
	last    map[host.Name]host.Step // of the sandboxes that have not ended
	names   []host.Name
	prefix  string // of its sandboxes' names
	rounds  int    // so far

	// mayBeGuessed is a sandbox that has given bare times while its agent was down for over the skew, or is empty.
	mayBeGuessed string
	// switches has the times at which its tracker went from release 0.6.0 to this one, and back, in turn. It began on 0.6.0 if there
	// are any. That release has bug 5060, whose entries no later one can take back.
	switches []time.Time
}

func newWorld(t *testing.T, seed uint64, command func(string) *exec.Cmd) *world {
	return &world{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), runtime: t.TempDir(), prefix: fmt.Sprint("sb-", seed, "-"),
		command: command, last: map[host.Name]host.Step{},
	}
}

func (w *world) start() *process { return start(w.t, w.command(w.runtime)) }

func (w *world) pause(most time.Duration) { time.Sleep(time.Duration(w.random.Int64N(int64(most)))) }

func (w *world) expect(p *process, answer string) {
	w.t.Helper()
	hung := time.AfterFunc(testkit.Patience, func() { _ = p.cmd.Process.Kill() })
	defer hung.Stop()
	if !p.answers.Scan() || p.answers.Text() != answer {
		w.t.Fatalf("the daemon answered %q, not %q", p.answers.Text(), answer)
	}
}

// next picks a change that can happen now.
func (w *world) next() host.Change {
	c := host.Change{Size: host.Size{VCPUMilli: 1 + w.random.Int64N(8000), MemoryMiB: 1 + w.random.Int64N(4096)}}
	if len(w.names) > 0 {
		c.Name = w.names[len(w.names)-1-w.random.IntN(min(len(w.names), 6))]
	}
	switch last, exists := w.last[c.Name]; {
	case !exists:
		c.Name, c.Step = host.Name{Tenant: tenants[w.random.IntN(len(tenants))], Sandbox: fmt.Sprint(w.prefix, len(w.names))}, host.Start
		w.names = append(w.names, c.Name)
	case last == host.Hibernate:
		c.Step = []host.Step{host.Wake, host.Wake, host.End}[w.random.IntN(3)]
	default:
		c.Step = []host.Step{host.Resize, host.Resize, host.Meter, host.Hibernate, host.End}[w.random.IntN(5)]
		w.addMeters(&c, w.random.Int64N(1<<30))
	}
	w.note(c)
	return c
}

func (w *world) addMeters(c *host.Change, egress int64) {
	c.Meters = map[string]int64{"egress": egress}
	c.ID, c.Dimensions = fmt.Sprint(w.random.Uint64()), map[string]string{}
}

func (w *world) note(c host.Change) {
	if c.Step == host.Meter {
		return
	}
	w.last[c.Name] = c.Step
	if c.Step == host.End {
		delete(w.last, c.Name)
	}
}

// happen changes a sandbox while no daemon runs.
func (w *world) happen(c host.Change) {
	c.At = time.Now()
	w.keep(c)
}

// keep adds a dated change to the truth.
func (w *world) keep(c host.Change) {
	path := filepath.Join(w.runtime, url.QueryEscape(c.Tenant)+","+url.QueryEscape(c.Sandbox)+".jsonl")
	file := testkit.Must(os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600))
	defer file.Close()
	testkit.Check(w.t, json.NewEncoder(file).Encode(c))
}

// truth returns every change that has happened, in order for each sandbox.
func (w *world) truth() (changes []host.Change) {
	for _, entry := range testkit.Must(os.ReadDir(w.runtime)) {
		for line := range bytes.Lines(testkit.Must(os.ReadFile(filepath.Join(w.runtime, entry.Name())))) {
			var c host.Change
			testkit.Check(w.t, json.Unmarshal(line, &c))
			changes = append(changes, c)
		}
	}
	return changes
}

// wantARefusedResizeToFailNoStart is bug 3402: a daemon has kept a resize of a sandbox that never ran, and died before the refusal.
func (w *world) wantARefusedResizeToFailNoStart() {
	crashed := newWorld(w.t, 0, w.command)
	crashed.happen(host.Change{Name: host.Name{Tenant: "t", Sandbox: "never"}, Step: host.Resize, Size: host.Size{VCPUMilli: 1}})
	crashed.endAll()
}

// torment kills the daemon with orders under way, and now and then while it recovers. It ends every sandbox.
func (w *world) torment(interruptAgent func()) {
	for range rounds {
		w.round(interruptAgent)
	}
	w.endAll()
}

// round runs the daemon once and kills it. Some sandboxes then change with no daemon.
func (w *world) round(interruptAgent func()) {
	round := w.rounds
	w.rounds++
	if round%3 == 2 {
		recovering := w.start()
		w.pause(150 * time.Millisecond)
		recovering.kill()
	}
	p := w.start()
	w.expect(p, "ready")
	orders := json.NewEncoder(p.in)
	for i := range 12 {
		testkit.Check(w.t, orders.Encode(w.next()))
		if i == 6 && round%2 == 1 {
			interruptAgent()
		}
		w.expect(p, "saved")
		w.pause(lease / 8)
	}
	w.pause(2 * lease) // only renews cover this
	for range 20 {
		testkit.Check(w.t, orders.Encode(w.next()))
	}
	w.pause(10 * time.Millisecond)
	p.kill()

	clear(w.last) // some of those orders were never carried out
	for _, c := range w.truth() {
		w.note(c)
	}
	for range 5 {
		w.pause(lease / 2)
		w.happen(w.next())
	}
}

// endAll ends every sandbox, and lets a daemon save that.
func (w *world) endAll() {
	for name := range w.last {
		w.happen(host.Change{Name: name, Step: host.End})
	}
	p := w.start()
	w.expect(p, "ready")
	p.kill()
}

// ranReleasedIn reports whether a tracker of release 0.6.0 may have saved events in the window that began at a time.
// After a switch back, it saves what waited from as far back as the last agent's floor.
func (w *world) ranReleasedIn(window time.Time) bool {
	for i := 0; i < len(w.switches); i += 2 {
		if window.Before(w.switches[i]) && (i == 0 || window.After(w.switches[i-1].Add(-2*time.Second))) {
			return true
		}
	}
	return false
}
