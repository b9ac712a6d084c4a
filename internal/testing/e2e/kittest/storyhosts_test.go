package kittest

import (
	"encoding/json"
	"flag"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/larchpoint/plimsoll/host"
	"github.com/larchpoint/plimsoll/internal/testing/e2e/uptest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

var stories = flag.Uint64("stories", 1, "how many seeded stories each client plays")

// trackerStart is the first line of input of a client's test daemon.
type trackerStart struct {
	History []host.Change `json:"history,omitempty"`
	Running []host.Name   `json:"running,omitzero"`
}

// agentHost is a daemon that reads changes from its input, and its agent.
type agentHost struct {
	t             *testing.T
	startAgent    func() *process
	agent, daemon *process
}

// agentHosts takes a daemon's command, to which the agent's socket is added.
func agentHosts(binary string, daemon ...string) func(*testing.T, string, *uptest.Cell) storyHost {
	return func(t *testing.T, name string, cell *uptest.Cell) storyHost {
		dir := testkit.Must(os.MkdirTemp("", "kit")) // the path of t.TempDir is too long for a socket
		t.Cleanup(func() { testkit.Check(t, os.RemoveAll(dir)) })
		journal, socket := t.TempDir(), filepath.Join(dir, "agent.sock")
		h := &agentHost{t: t, startAgent: func() *process {
			return start(t, exec.Command(binary, "agent", "--host", name, "--dir", journal, "--store", cell.Named, "--listen", socket))
		}}
		h.agent, h.daemon = h.startAgent(), start(t, exec.Command(daemon[0], slices.Concat(daemon[1:], []string{socket})...))
		testkit.Check(t, json.NewEncoder(h.daemon.in).Encode(trackerStart{Running: []host.Name{}}))
		(&world{t: t}).expect(h.daemon, "ready")
		return h
	}
}

func (h *agentHost) record(c host.Change) { testkit.Check(h.t, json.NewEncoder(h.daemon.in).Encode(c)) }

func (h *agentHost) fail(stall bool) (mend func()) {
	if stall {
		testkit.Check(h.t, h.agent.cmd.Process.Signal(syscall.SIGSTOP))
		return func() { testkit.Check(h.t, h.agent.cmd.Process.Signal(syscall.SIGCONT)) }
	}
	h.agent.kill()
	return func() { h.agent = h.startAgent() }
}

func (h *agentHost) finish() {
	testkit.Check(h.t, h.daemon.in.Close())
	(&world{t: h.t}).expect(h.daemon, "saved")
}

// goHost is a daemon that has its own journal, and so restarts with it.
type goHost struct {
	t       *testing.T
	options host.Options
	journal *host.Journal
	tracker *host.Tracker
	away    bool
	history []host.Change // the confirmed takes and resizes of the present runs
	waiting []host.Change
}

func newGoHost(t *testing.T, name string, cell *uptest.Cell) storyHost {
	log := slog.New(slog.NewTextHandler(t.Output(), nil))
	h := &goHost{t: t, options: host.Options{Host: name, Dir: t.TempDir(), WitnessDir: t.TempDir(), AllowVolatile: true, Cell: uptest.Name, Replicas: []string{cell.Store}, Log: log}}
	h.open()
	t.Cleanup(h.close)
	return h
}

func (h *goHost) open() {
	h.journal = testkit.Must(host.OpenWhenFree(h.t.Context(), h.options))
	testkit.Check(h.t, h.journal.WaitEnrolled(h.t.Context()))
	options := host.TrackOptions{History: slices.Concat(h.history, h.waiting), Lease: lease, Log: h.options.Log}
	var running []host.Name // one that has stopped since its take may be named too
	for _, c := range options.History {
		if c.Step.Takes() {
			running = append(running, c.Name)
		}
	}
	h.tracker = testkit.Must(host.Track(h.t.Context(), h.journal, running, options))
}

func (h *goHost) close() {
	h.finish()
	testkit.Check(h.t, h.journal.Close())
}

func (h *goHost) record(c host.Change) {
	if h.away {
		h.waiting = append(h.waiting, c)
		return
	}
	testkit.Check(h.t, h.tracker.Record(h.t.Context(), c))
	if c.Step.Stops() {
		h.history = slices.DeleteFunc(h.history, func(kept host.Change) bool { return kept.Name == c.Name })
	} else if c.Step != host.Meter {
		h.history = append(h.history, c)
	}
}

func (h *goHost) fail(stall bool) (mend func()) {
	if h.away = true; !stall {
		h.close()
	}
	return func() {
		if h.away = false; !stall {
			h.open()
		}
		for _, c := range h.waiting {
			h.record(c)
		}
		h.waiting = nil
	}
}

func (h *goHost) finish() { testkit.Check(h.t, h.tracker.Close(h.t.Context())) }
