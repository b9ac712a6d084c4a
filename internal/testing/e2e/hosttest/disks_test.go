package hosttest

import (
	"context"
	"fmt"
	"net/http/httptrace"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

// restore writes a backup's files over the journal's, which keep their inodes.
func (h *host) restore(backup *host) {
	h.Helper()
	h.check(exec.Command("cp", "-a", backup.dir+"/.", h.dir).Run())
}

func (l *lab) remove(pattern ...string) {
	l.Helper()
	paths := testkit.Must(filepath.Glob(filepath.Join(pattern...)))
	if len(paths) == 0 {
		l.Fatalf("nothing matches %v", pattern)
	}
	for _, path := range paths {
		l.check(os.Remove(path))
	}
}

// saveUnheard restarts the agent cut off, and saves events that need not land.
func (h *host) saveUnheard(flags ...string) event.Time {
	h.up(h.nowhere, flags...)
	h.history.excuse(h.lastOwn(), h.lastOwn()+1)
	first := h.save(100)
	h.history.excuse(h.lastOwn()-99, h.lastOwn()+1)
	h.end(syscall.SIGTERM)
	return first
}

// lastOwn is the number of the last event, in a lab with no load.
func (h *host) lastOwn() int { return h.history.name(0) - 1 }

func TestP1ABackupRestoredInPlaceStallsByName(t *testing.T) {
	for _, next := range []string{"agent", "adopt", "seal and adopt"} {
		t.Run(next, func(t *testing.T) {
			l := newLab(t)
			l.unload()
			h := l.newHost("h")
			h.end(syscall.SIGTERM)
			backup := h.copy()
			first := h.saveUnheard()
			h.restore(backup)
			switch next {
			case "agent":
				h.up(l.store)
			case "seal and adopt":
				l.run("journal", "seal", "--dir", h.dir)
				fallthrough
			default:
				l.refused("epoch 1 is still in the watermark", "host", "adopt", "--from", h.dir, "--store", l.store)
			}
			l.wantHeldBy("h/1 forked", first)
			l.declareLost("h", 1)
			l.finish()
		})
	}
}

// The loss that was declared ends at the declaration, and says nothing of what was saved after it.
func TestP1ABackupRestoredAfterADeclaredLossOwesAnother(t *testing.T) {
	l := newLab(t)
	l.unload()
	h := l.newHost("h")
	h.end(syscall.SIGTERM)
	backup := h.copy()
	l.declareLost("h", 1)
	h.saveUnheard()
	h.restore(backup)
	h.up(l.store)
	l.wantHeldBy("h/2 damaged", event.MaxTime)
}

// The snapshot is adopted where no witness is, so only the landed bound shows its age.
func TestP6AnOldSnapshotIsNotAdoptedAsTheWholeJournal(t *testing.T) {
	for _, snapshotIs := range []string{"landed", "landed and sealed", "unlanded", "unlanded and sealed"} {
		t.Run(snapshotIs, func(t *testing.T) {
			l := newLab(t)
			l.unload()
			elsewhere := []string{"--witness-dir", filepath.Join(l.dir, "witness")}
			h := l.hostAt("h").up(l.store, elsewhere...)
			l.waitPast(h.history.latest())
			h.end(syscall.SIGTERM)
			if strings.HasPrefix(snapshotIs, "unlanded") {
				h.up(h.nowhere, elsewhere...).save(10)
				h.end(syscall.SIGTERM)
			}
			snapshot := h.copy()
			h.process = l.start(append([]string{"agent", "--host", "h", "--dir", h.dir, "--store", l.store}, elsewhere...)...)
			l.waitPast(event.TimeOf(time.Now().Add(100 * time.Millisecond)))
			h.end(syscall.SIGTERM)
			first := h.saveUnheard(elsewhere...)
			h.restore(snapshot)
			if strings.HasSuffix(snapshotIs, "sealed") {
				l.run("journal", "seal", "--dir", h.dir)
			}
			l.refused("epoch 1 is still in the watermark", "host", "adopt", "--from", h.dir, "--store", l.store)
			l.wantHeldBy("h/1 forked", first)
		})
	}
}

func TestP1AnEarlierEpochsStateDeletesNothing(t *testing.T) {
	l := newLab(t)
	h := l.newHost("h")
	l.run("host", "retire", "--force", "h", "--store", l.store)
	h.end(syscall.SIGTERM)
	early := h.copy()
	h.up(l.store, "--rejoin").goAway(100)
	l.check(exec.Command("cp", early.dir+"/state", h.dir).Run())
	l.refused("has events of epoch 2", "host", "adopt", "--from", h.dir, "--store", l.store, "--timeout", "10s")
	l.refused("has events of epoch 2", "agent", "--host", "h", "--dir", h.dir, "--store", l.store)
	l.remove(h.dir, "state") // state.copy has been left as it was
	h.up(l.store)
	l.finish()
}

func TestP1WhatIsDeletedUnderARunningAgentIsSavedAgain(t *testing.T) {
	for _, pattern := range []string{"*.seg", "lock", "[0-9lms]*"} {
		t.Run(pattern, func(t *testing.T) {
			l := newLab(t)
			h := l.newHost("h")
			h.end(syscall.SIGTERM)
			h.up(l.nowhere).save(50)
			l.remove(h.dir, pattern)
			l.refused("the journal in "+h.dir+" is in use", "agent", "--host", "h", "--dir", h.dir, "--store", l.store, "--listen", h.dir+"/second.sock")
			h.save(50)
			l.eventually("the files back", func() bool {
				lock, err := os.Stat(h.dir + "/lock")
				state, problem := os.Stat(h.dir + "/state.copy")
				return err == nil && problem == nil && !state.ModTime().Before(lock.ModTime())
			})
			h.end(syscall.SIGKILL)
			h.up(l.store)
			if l.finish(); l.states("h") != "live" {
				t.Fatalf("the epochs are %s", l.states("h"))
			}
		})
	}
}

// That is a destroyed disk: nothing more is confirmed, and no window closes without what was on it.
func TestP1AnAgentWhoseWholeDirectoryIsDeletedStopsAndItsEpochStalls(t *testing.T) {
	l := newLab(t)
	l.unload()
	h := l.newHost("h")
	h.end(syscall.SIGTERM)
	h.history.excuse(h.lastOwn()+1, h.lastOwn()+1000)
	first := h.up(l.nowhere).save(50)
	testkit.Retry(t, func() error { return os.RemoveAll(h.dir) }) // the agent may be putting files back
	ctx, cancel := context.WithTimeout(l.ctx, 10*time.Second)
	defer cancel()
	if _, err := h.tryWith(ctx, 1); err == nil {
		t.Fatal("an event was confirmed in a file with no name")
	}
	h.end(syscall.SIGKILL)
	h.up(l.store)
	l.wantHeldBy("h/1 unreachable", first)
	l.wantStates("h", "live, live")
}

func TestP6RescueLandsADiskThatCanOnlyBeRead(t *testing.T) {
	l := newLab(t)
	h := l.newHost("h")
	h.goAway(100)
	program := filepath.Join(l.dir, "program")
	script := fmt.Sprintf(`#!/bin/sh
[ -e "$0.word" ] && word=true
[ "$2" = h ] && echo >>"$0.runs" && echo '{"dir": %q, "stopped": true, "out_of_use": '"${word:-false}}"
`, h.dir)
	syscall.ForkLock.RLock() // a file that is open for writing while another test forks could not be run
	err := os.WriteFile(program, []byte(script), 0o700)
	syscall.ForkLock.RUnlock()
	l.check(err)
	l.check(exec.Command("chmod", "a+rx", l.dir, program).Run())
	l.check(exec.Command("chmod", "-R", "a=rX", h.dir).Run())
	t.Cleanup(func() { _ = os.Chmod(h.dir, 0o700) }) // so that it can be removed
	l.check(os.WriteFile(program+".runs", nil, 0o600))
	l.check(os.Chmod(program+".runs", 0o666))
	l.start(unprivileged, "rescue", "--store", l.store, "--after", "300ms", "--run", program)
	l.eventually("a second attempt, since the disk may boot again", func() bool { return testkit.Must(os.Stat(program+".runs")).Size() > 1 })
	l.wantStates("h", "live")
	l.check(os.WriteFile(program+".word", nil, 0o600))
	l.wantStates("h", "retired")
	l.finish()
}

func TestP1LandedEventsOutliveTheDeletionOfEveryOpenSegment(t *testing.T) {
	l := newLab(t)
	l.waitPast(l.steady[0].save(100))
	for i := range l.replicas {
		l.remove(l.replicaDir(i), "log", "*.seg")
		l.remove(l.replicaDir(i), "lock")
	}
	l.refused("locked", "store", "--dir", l.replicaDir(0), "--listen", testkit.FreeAddr(testkit.OwnIP()))
	l.finish()
	l.history.unfollow()
	for _, p := range l.replicas {
		p.end(syscall.SIGKILL)
	}
	for i := range l.replicas {
		l.replicas[i] = l.startReplica(i)
	}
	l.history.forget()
	testkit.Retry(t, func() error { _, err := l.client.Watermark(l.ctx); return err })
	stream := l.client.Stream(l.ctx, reader.StreamOptions{})
	defer stream.Close()
	l.check(stream.Each(l.ctx, l.history.take))
	l.check(l.history.complete())
}

func TestP1ADiskThatCanOnlyBeReadIsAdopted(t *testing.T) {
	l := newLab(t)
	h := l.newHost("h")
	h.goAway(100)
	copies := filepath.Join(l.dir, "copies")
	l.check(os.Mkdir(copies, 0o700))
	l.check(exec.Command("chmod", "a+rwx", l.dir, copies).Run())
	l.check(exec.Command("chmod", "-R", "a=rX", h.dir).Run())
	t.Cleanup(func() { _ = os.Chmod(h.dir, 0o700) }) // so that it can be removed
	l.run(unprivileged, "journal", "verify", "--dir", h.dir)
	dump := l.start(unprivileged, "journal", "dump", "--dir", h.dir)
	if l.check(dump.wait()); strings.Count(dump.output.String(), "\n") != 102 {
		t.Fatalf("the dump is %s", &dump.output)
	}
	adopt := []string{unprivileged, "host", "adopt", "--from", h.dir, "--store", l.store}
	l.refused("--out-of-use", unprivileged, "journal", "seal", "--dir", h.dir)
	l.refused("--out-of-use", adopt...)
	l.run(append(adopt, "--out-of-use", "--copy-to", copies)...)
	if l.finish(); l.states("h") != "retired" || len(testkit.Must(os.ReadDir(copies))) > 0 {
		t.Fatalf("the epochs are %s, or the copy has been left", l.states("h"))
	}
	var word string
	stream := l.client.Stream(l.ctx, reader.StreamOptions{})
	defer stream.Close()
	l.check(stream.Each(l.ctx, func(page *reader.Page) error {
		for _, n := range page.Notices {
			word += n.By
		}
		return nil
	}))
	if !strings.Contains(word, "out of use") {
		t.Fatalf("the notices record only %q", word)
	}
}

// starve leaves a process no descriptor to open, until the result is called.
func (p *process) starve() (feed func()) {
	var before unix.Rlimit
	testkit.OK(unix.Prlimit(p.cmd.Process.Pid, unix.RLIMIT_NOFILE, nil, &before))
	testkit.OK(unix.Prlimit(p.cmd.Process.Pid, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: 3, Max: before.Max}, nil))
	return func() { testkit.OK(unix.Prlimit(p.cmd.Process.Pid, unix.RLIMIT_NOFILE, &before, nil)) }
}

func TestAnAgentGoesOnOnceThereAreDescriptors(t *testing.T) {
	l := newLab(t)
	h := l.hostAt("h").up(l.store, "--max-bytes", "64KiB") // small segments
	feed := h.starve()
	// On a busy machine net/http gives up a sound connection, and the agent could not accept another.
	redialled := false
	ctx := httptrace.WithClientTrace(l.ctx, &httptrace.ClientTrace{GotConn: func(c httptrace.GotConnInfo) {
		if redialled = !c.Reused; redialled {
			feed()
		}
	}})
	var err error
	for tries := 0; err == nil && tries < 10_000; tries++ { // until it needs a new segment
		if _, err = h.tryWith(ctx, 20); redialled {
			t.Log("the client made a new connection")
			feed = h.starve()
		}
	}
	if cell.CodeOf(err) != cell.Unavailable {
		t.Fatalf("with no descriptors, an append gave %v", err)
	}
	named := func() bool {
		w, err := l.client.Watermark(l.ctx)
		return err == nil && len(w.HeldBy) > 0 && w.HeldBy[0].Cause == cell.CauseHostDescriptors
	}
	l.eventually("the cause named", named)
	time.Sleep(3 * time.Second) // after which any other stall tries a new connection
	l.eventually("the cause still named", named)
	feed()
	h.save(20)
	l.finish()
}

func TestReplicasGoOnOnceThereAreDescriptors(t *testing.T) {
	l := newLab(t)
	l.waitPast(event.TimeOf(time.Now()))
	i := l.leader()
	feeds := []func(){l.replicas[(i+1)%3].starve(), l.replicas[(i+2)%3].starve()}
	l.replicas[i].end(syscall.SIGKILL)
	time.Sleep(3 * time.Second) // for an election, whose votes must be saved
	for _, feed := range feeds {
		feed()
	}
	l.finish()
}

func TestPastedRemediesNeitherHangNorDeclareALoss(t *testing.T) {
	l := newLab(t)
	h := l.newHost("h")
	l.wantHeldBy("h/1 unreachable", h.goAway(1))
	remedy := testkit.Must(l.client.Watermark(l.ctx)).HeldBy[0].Remedy
	_, pasted, _ := strings.Cut(remedy, "`plimsoll host declare-lost ")
	pasted, _, _ = strings.Cut(pasted, "`")
	lose := append([]string{"host", "declare-lost"}, strings.Fields(pasted)...)
	l.refused("--reason", lose...)
	l.refused("--reason", append(lose, "--reason", "TEXT", "--yes")...)

	ca, keys, addr := filepath.Join(l.dir, "ca"), filepath.Join(l.dir, "keys"), testkit.FreeAddr(testkit.OwnIP())
	ip, _, _ := strings.Cut(addr, ":")
	l.run("certs", "ca", "--ca-dir", ca)
	l.run("certs", "issue", "replica", ip, "--cell", "test", "--ca-dir", ca, "--out", keys)
	l.start("store", "--dir", l.replicaDir(3), "--listen", addr, "--tls-dir", keys)
	l.refused("give --tls-dir", "host", "adopt", "--from", h.dir, "--store", addr, "--timeout", "30s")
}
