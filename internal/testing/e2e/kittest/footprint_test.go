package kittest

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/agent/tracker"
	"github.com/larchpoint/plimsoll/internal/sys/httpapi"
	"github.com/larchpoint/plimsoll/internal/testing/e2e/uptest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

var renewRounds = flag.Int("renews", 2, "how often a crowded tracker renews each sandbox in each of its parts")

// trackerClient makes a tracker's requests as an outside program would.
type trackerClient struct {
	url string
	seq int
}

func (c *trackerClient) call(method, path string, body map[string]any) error {
	c.seq++
	body["seq"] = c.seq
	resp, err := http.DefaultClient.Do(testkit.Must(http.NewRequest(method, c.url+path, bytes.NewReader(testkit.Must(json.Marshal(body))))))
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return httpapi.Refusal(resp)
	}
	return nil
}

// manyStarts has names like UUIDs, a thousand tenants, and a few kinds of terms.
func manyStarts(first, count int) (starts []tracker.Change, names []tracker.Name) {
	for i := first; i < first+count; i++ {
		name := tracker.Name{Tenant: fmt.Sprint("tenant-", i%1000), Sandbox: fmt.Sprintf("%08x-0000-4000-8000-%012x", uint32(i)*2654435761, i)}
		start := tracker.Change{Name: name, Step: tracker.Start, At: time.Now(), Size: tracker.Size{VCPUMilli: 1000 << (i % 4), MemoryMiB: 512 << (i % 5)}}
		start.Dimensions = map[string]string{"region": fmt.Sprint("eu-", i%3)}
		starts, names = append(starts, start), append(names, name)
	}
	return starts, names
}

func TestATrackerOf16000SandboxesFitsIn64MiB(t *testing.T) { runCrowdedTracker(t, 16_000, 64) }

func TestBug5923ATrackerOf16000SandboxesThatOftenChangeFitsIn64MiB(t *testing.T) {
	testkit.Slow(t)
	binary, addr := testkit.Binary(t), testkit.FreeAddr("127.0.0.1")
	up := testkit.Must(uptest.Start(binary, t.TempDir(), uptest.FreePorts()))
	t.Cleanup(func() { testkit.Check(t, up.Stop()) })
	agent := start(t, exec.Command(binary, "agent", "--host", "big", "--dir", t.TempDir(), "--store", up.Named, "--listen", addr))
	client := &trackerClient{url: "http://" + addr + "/v1/trackers/first"}
	changes, names := manyStarts(0, 16_000)
	testkit.Retry(t, func() error { return client.call("PUT", "", map[string]any{"history": changes, "running": names}) })
	for round := range 12 {
		for i := range changes {
			changes[i].Step, changes[i].At, changes[i].MemoryMiB = tracker.Resize, time.Now(), int64(round*len(changes)+i)
		}
		for some := range slices.Chunk(changes, 1000) {
			testkit.Check(t, client.call("POST", "/changes", map[string]any{"changes": some}))
		}
	}
	var wrong error
	if peak := uptest.PeakMiB(agent.cmd.Process.Pid); peak > 64 {
		wrong = fmt.Errorf("the peak is %d MiB", peak)
	}
	testkit.KnownBug(t, 5923, wrong)
}

func TestAFullAgentRefusesOnlyNewSandboxes(t *testing.T) {
	client, names, renew := runCrowdedTracker(t, 99_000, 192)
	var confirmed []tracker.Change
	var err error
	for first := 200_000; err == nil && len(names) <= 100_000; first += 500 {
		starts, more := manyStarts(first, 500)
		if err = client.call("POST", "/changes", map[string]any{"changes": starts}); err == nil {
			names, confirmed = append(names, more...), append(confirmed, starts...)
		}
	}
	if cell.CodeOf(err) != cell.TooLarge || len(names) != 100_000 {
		t.Fatalf("with %d sandboxes: %v", len(names), err)
	}
	client.url += "-next" // bug 2008: a history of confirmed changes always fits
	testkit.Retry(t, func() error { return client.call("PUT", "", map[string]any{"history": confirmed, "running": names}) })
	renew(names)
	end := tracker.Change{Name: names[0], Step: tracker.End, At: time.Now()}
	testkit.Check(t, client.call("POST", "/changes", map[string]any{"changes": []tracker.Change{end}}))
}

// runCrowdedTracker starts, takes over, resumes and replaces so many sandboxes, and returns those that then run.
// It also returns a function that renews some and checks the agent's memory.
func runCrowdedTracker(t *testing.T, sandboxes, maxMiB int) (*trackerClient, []tracker.Name, func([]tracker.Name)) {
	testkit.Slow(t)
	binary := testkit.Binary(t)
	up := testkit.Must(uptest.Start(binary, t.TempDir(), uptest.FreePorts()))
	t.Cleanup(func() { testkit.Check(t, up.Stop()) })
	dir, addr := t.TempDir(), testkit.FreeAddr("127.0.0.1")
	startAgent := func() *process {
		return start(t, exec.Command(binary, "agent", "--host", "big", "--dir", dir, "--store", up.Named, "--listen", addr))
	}
	agent, began := startAgent(), time.Now()
	report := func(what string) {
		peak := uptest.PeakMiB(agent.cmd.Process.Pid)
		if t.Logf("%s: %v, and a peak of %d MiB", what, time.Since(began).Round(time.Millisecond), peak); peak > maxMiB {
			t.Errorf("that is over %d MiB", maxMiB)
		}
		began = time.Now()
	}
	history, names := manyStarts(0, sandboxes)
	var client *trackerClient
	renew := func(names []tracker.Name) {
		for range *renewRounds {
			for some := range slices.Chunk(names, 1000) {
				testkit.Check(t, client.call("POST", "/alive", map[string]any{"time": time.Now(), "alive": some}))
			}
		}
		report(fmt.Sprint(*renewRounds*len(names), " renews"))
	}
	takeOver := func(token, what string) {
		client = &trackerClient{url: "http://" + addr + "/v1/trackers/" + token}
		testkit.Retry(t, func() error {
			return client.call("PUT", "", map[string]any{"history": history, "running": names, "lease_ms": time.Hour.Milliseconds()})
		})
		report(what)
		renew(names)
	}
	takeOver("first", "the whole history in one request")
	takeOver("second", "another daemon takes over")
	agent.kill()
	agent = startAgent()
	takeOver("second", "the agent is killed, and the tracker resumes")

	const replaced = 40_000 // which fills the tracker's memories of stopped sandboxes and of recent changes
	for first := 0; first < replaced; first += 500 {
		changes, more := manyStarts(len(names)+first, 500)
		for _, name := range names[:500] {
			changes = append(changes, tracker.Change{Name: name, Step: tracker.End, At: time.Now()})
		}
		testkit.Check(t, client.call("POST", "/changes", map[string]any{"changes": changes}))
		names = append(names[500:], more...)
	}
	report(fmt.Sprint(replaced, " sandboxes are replaced"))
	renew(names)
	return client, names, renew
}
