package hosttest

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/agent/producer"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// doomedDisk counts the steps that change a directory.
type doomedDisk struct {
	disk.OS
	step func()
}

func (d doomedDisk) Create(path string) (disk.File, error) { d.step(); return d.OS.Create(path) }
func (d doomedDisk) Rename(from, to string) error          { d.step(); return d.OS.Rename(from, to) }
func (d doomedDisk) SyncDir(dir string) error              { d.step(); return d.OS.SyncDir(dir) }

// doomedAdopter is `host adopt`, killed at the given step on its disk or acknowledgement.
func doomedAdopter(dir, store, steps string) int {
	var taken atomic.Int64
	step := func() {
		if taken.Add(1) == testkit.Must(strconv.ParseInt(steps, 10, 64)) {
			_ = syscall.Kill(os.Getpid(), syscall.SIGKILL)
			select {}
		}
	}
	if _, err := producer.Adopt(context.Background(), producer.Config{
		Dir: dir, Replicas: strings.Split(store, ","), Net: testkit.Must(link.New(link.Options{})),
		FS: doomedDisk{step: step}, OnLanded: func(event.Epoch, event.Seq) { step() },
	}); err != nil {
		fmt.Println(err)
		return 1
	}
	return 0
}

// Each step has a host of its own, and starts four processes. There are over twenty steps, so several
// are tried at once: one after another, they outlast the lab on a busy machine.
func TestP6ALanderKilledAtEachStepIsResumed(t *testing.T) {
	const atOnce = 8
	l := newLab(t)
	for first, lastKilled := 1, true; lastKilled; first += atOnce {
		var steps sync.WaitGroup
		var killed [atOnce]bool
		for i := range killed {
			steps.Go(func() { killed[i] = l.killAndResumeLander(first + i) })
		}
		steps.Wait()
		if t.Failed() {
			return
		}
		lastKilled = killed[atOnce-1]
	}
	l.finish()
}

// killAndResumeLander reports whether the adopter got as far as the step at which it is killed.
func (l *lab) killAndResumeLander(step int) (killed bool) {
	h := l.newHost(fmt.Sprint("h", step))
	h.goAway(1000)
	adopter := l.start("doomed-adopter", h.dir, strings.Join(l.addrs, ","), fmt.Sprint(step))
	if killed = adopter.wait() != nil; adopter.cmd.ProcessState.ExitCode() > 0 || !killed && step < 8 {
		l.Fatalf("the adopter ended by itself before step %d", step)
	}
	if step%2 == 0 && l.states(h.name) != "live" { // anyone may resume, the old agent too
		l.start("agent", "--host", h.name, "--dir", h.dir, "--store", l.store)
	} else {
		l.run("host", "adopt", "--from", h.dir, "--store", l.store)
	}
	l.wantStates(h.name, "retired")
	return killed
}

func TestP6AdoptersRaceEachOtherAndTheOldAgent(t *testing.T) {
	l := newLab(t)
	h := l.newHost("h")
	h.end(syscall.SIGTERM)
	first := h.up(l.nowhere).save(1)
	for range 30 {
		h.save(2000)
	}
	h.end(syscall.SIGKILL)
	l.refused("unsealed copy", "host", "adopt", "--from", h.copy().dir, "--store", l.store)
	l.run("journal", "seal", "--dir", h.dir)
	l.wantHeldBy("h/1 unreachable", first)
	var adopters []*process
	for _, twin := range []*host{h.copy(), h.copy()} {
		adopters = append(adopters, l.start("host", "adopt", "--from", twin.dir, "--store", l.store))
	}
	l.start("agent", "--host", "h", "--dir", h.dir, "--store", l.store)
	for _, adopter := range adopters {
		l.check(adopter.wait())
	}
	l.eventually("the old agent refuse", func() bool { _, err := h.try(1); return cell.CodeOf(err) == cell.Sealed })
	l.wantStates("h", "retired")
	l.finish()
}

func TestP6AFrozenAgentThatWakesFencedLandsItsOwnSeal(t *testing.T) {
	l := newLab(t)
	h := l.newHost("h")
	stop := l.load(h)
	l.waitPast(h.save(1))
	h.signal(syscall.SIGSTOP)
	l.refused("in use", "host", "adopt", "--from", h.dir, "--store", l.store)
	frozen := event.TimeOf(time.Now())
	retire := l.start("host", "retire", "--force", "h", "--store", l.store)
	l.wantStates("h", "fenced")
	l.wantHeldBy("h/1 fenced", frozen)
	h.signal(syscall.SIGCONT)
	l.check(retire.wait())
	stop()
	h.end(syscall.SIGTERM)
	h.up(l.store, "--rejoin")
	l.wantStates("h", "retired, live")
	l.finish()
}

func TestP1AJournalClonedOntoTwoHostsLandsEachEventOnce(t *testing.T) {
	const originalKeepsItsEpoch, bothTakeNewOnes = "live, live", "retired, live, live"
	for first, outcomes := range map[string][]string{
		"the original": {originalKeepsItsEpoch},
		"the copy":     {bothTakeNewOnes},
		"either":       {originalKeepsItsEpoch, bothTakeNewOnes},
	} {
		t.Run(first+" lands first", func(t *testing.T) {
			l := newLab(t)
			h := l.newHost("h")
			h.goAway(500) // which both have, and neither has landed
			twin := h.copy()
			early, late := twin, h
			if first == "the original" {
				early, late = h, twin
			}
			early.up(l.store)
			if first != "either" {
				l.eventually("the shared events", func() bool {
					hosts, _ := l.client.Hosts(l.ctx) // an error shows as no epochs
					return slices.ContainsFunc(hosts, func(e cell.Host) bool { return e.Host == "h" && e.LandedSeq >= 500 })
				})
			}
			late.up(l.store)
			stop := l.load(h, twin)
			l.eventually(fmt.Sprint("h as one of ", outcomes), func() bool { return slices.Contains(outcomes, l.states("h")) })
			l.waitPast(event.TimeOf(time.Now()))
			stop()
			for i, state := range strings.Split(l.states("h"), ", ") {
				if state == "live" {
					l.run("host", "retire", "--force", "h", "--epoch", fmt.Sprint(i+1), "--store", l.store)
				}
			}
			l.finish()
		})
	}
}

func TestP6ACopyCannotRetireItsOriginal(t *testing.T) {
	l := newLab(t)
	h := l.newHost("h")
	h.goAway(10)
	twin := h.copy()
	twin.process = l.start("agent", "--host", "h", "--dir", twin.dir, "--store", l.nowhere)
	l.eventually("the copy's agent", func() bool {
		_, err := twin.agent.Append(l.ctx, []byte("{}"), 0)
		return cell.CodeOf(err) == cell.Invalid
	})
	twin.end(syscall.SIGTERM)
	first := h.goAway(10)
	l.refused("adopt the original", "host", "adopt", "--from", twin.dir, "--store", l.store)
	l.wantHeldBy("h/1 forked", first)
	l.refused("To end the wait", "host", "retire", "--force", "h", "--epoch", "1", "--timeout", "4s", "--store", l.store)
	l.run("host", "adopt", "--from", h.dir, "--store", l.store)
	l.wantStates("h", "retired, retired, retired") // the copy has landed some of its events, so it needs a new epoch
	l.finish()
}

func TestP1ALostDiskReturnsBesideItsReplacement(t *testing.T) {
	l := newLab(t)
	h := l.newHost("h")
	first := h.goAway(5000)
	l.newHost("h") // with an empty directory
	l.wantHeldBy("h/1 unreachable", first)
	l.declareLost("h", 1)
	l.waitPast(event.TimeOf(time.Now()).Add(time.Second))
	h.up(l.store)
	l.wantStates("h", "lost, live, live")
	l.eventually("its events land", func() bool { return l.moved() >= 5000 })
	l.finish()
	if window := testkit.Must(l.client.Window(l.ctx, first.Window(time.Second))); len(window.Losses) != 1 || l.moved() < 5000 {
		t.Fatalf("%d events were moved, and their window is %+v", l.moved(), window)
	}
}

func (l *lab) moved() (n int) {
	l.history.mu.Lock()
	defer l.history.mu.Unlock()
	for _, got := range l.history.landed {
		if got.reported != event.Unset {
			n++
		}
	}
	return n
}

func TestP1DamageCostsOnlyTheRecordThatItHit(t *testing.T) {
	l := newLab(t)
	h := l.newHost("h")
	h.end(syscall.SIGTERM)
	h.up(l.nowhere).save(10)
	gap, damaged := h.saveDoomed()
	h.save(10)
	h.end(syscall.SIGKILL)
	h.harm(gap)
	l.refused("may not have landed", "journal", "verify", "--dir", h.dir)
	h.up(l.store)
	l.wantHeldBy("h/1 damaged", damaged)
	l.declareLost("h", 1)
	l.finish()
}

func TestARollingRestartCostsOneAbsence(t *testing.T) {
	l := newLab(t)
	hosts := []*host{l.newHost("a"), l.newHost("b"), l.newHost("c"), l.newHost("d")}
	stop := l.load(hosts...)
	l.waitPast(event.TimeOf(time.Now()))
	l.history.longestStall()
	var absence, lag time.Duration
	for i, h := range hosts {
		began := time.Now()
		h.end([]syscall.Signal{syscall.SIGTERM, syscall.SIGKILL}[i%2])
		time.Sleep(time.Second)
		h.up(l.store)
		absence, lag = max(absence, time.Since(began)), max(lag, time.Since(l.history.watermark().Std()))
	}
	l.waitPast(event.TimeOf(time.Now()))
	stall := l.history.longestStall()
	if t.Logf("away for %v; the watermark stood still for %v and was %v behind", absence, stall, lag); max(stall, lag) > absence+journal.RetryWait+time.Second {
		t.Error("that is more than the absence, the wait for retries and 1 s")
	}
	stop()
	l.finish()
}

// The survivor is an old disk, which knows neither the last events, a new host nor a new epoch.
func TestP7HostsGiveARecoveredCellTheSameWindows(t *testing.T) {
	l := newLab(t)
	rejoiner, adopted := l.newHost("rejoiner"), l.newHost("adopted")
	l.waitPast(rejoiner.save(10))
	l.replicas[0].end(syscall.SIGTERM)

	rejoiner.save(100)
	l.run("host", "retire", "--force", "rejoiner", "--store", l.store)
	rejoiner.end(syscall.SIGTERM)
	rejoiner.up(l.store, "--rejoin").save(100)
	adopted.goAway(100)
	l.run("host", "adopt", "--from", adopted.dir, "--store", l.store)
	l.waitPast(l.newHost("newcomer").save(100).Add(2 * time.Second))

	before := l.recoverFromFirst()
	l.run("host", "adopt", "--from", adopted.dir, "--store", l.store)
	l.wantStates("rejoiner", "retired, live")
	l.wantStates("newcomer", "live")
	l.run("cell", "recover", "--store", l.store, "--replica", l.addrs[0], "--confirm")
	l.follow()
	l.finish()
	l.history.unfollow()
	for start, was := range before.windows {
		if is := l.history.windows[start]; is.Events != was.Events || is.Digest != was.Digest {
			t.Errorf("a window was %+v and is %+v", was, is)
		}
	}
	if len(before.windows) < 2 {
		t.Errorf("only %d windows were compared", len(before.windows))
	}
}

// recoverFromFirst destroys the other replicas, and returns what had been read until then.
func (l *lab) recoverFromFirst() seen {
	for i := 1; i < 3; i++ {
		l.replicas[i].end(syscall.SIGKILL)
		l.check(os.RemoveAll(l.replicaDir(i)))
	}
	l.history.unfollow()
	before := l.history.forget()
	l.replicas[0] = l.startReplica(0)
	l.eventually("the recovery begin", func() bool {
		return l.start("cell", "recover", "--store", l.addrs[0], "--replica", l.addrs[0], "--watermark", before.mark.String()).wait() == nil
	})
	l.replicas[1] = l.startReplica(1)
	l.replicas[2] = l.startReplica(2)
	return before
}

func (h *host) segment() string { return testkit.Must(filepath.Glob(filepath.Join(h.dir, "*.seg")))[0] }

// saveDoomed saves a record that need not land, and returns its offset and time.
func (h *host) saveDoomed() (offset int64, at event.Time) {
	h.unload() // so that the events' numbers are known
	offset, from := testkit.Must(os.Stat(h.segment())).Size(), h.history.name(0)
	at = h.save(10)
	h.history.excuse(from, from+10)
	h.unload = h.load(h.steady...)
	return offset, at
}

// harm flips a bit in a record, and leaves a torn tail.
func (h *host) harm(offset int64) {
	data := testkit.Must(os.ReadFile(h.segment()))
	data[offset+80] ^= 1
	h.check(os.WriteFile(h.segment(), append(data, data[:50]...), 0o600))
}

// The events after the gap need a new epoch. Moving them to its floor would bill them again.
func TestP7EventsSalvagedForARecoveredCellStayInTheirWindows(t *testing.T) {
	l := newLab(t)
	h := l.newHost("h")
	l.waitPast(h.save(10))
	l.replicas[0].end(syscall.SIGTERM)
	gap, _ := h.saveDoomed()
	l.waitPast(h.save(100).Add(time.Second))
	h.end(syscall.SIGTERM)
	h.harm(gap)
	l.recoverFromFirst()
	h.up(l.store)
	l.wantStates("h", "live, live")
	l.run("cell", "recover", "--store", l.store, "--replica", l.addrs[0], "--confirm")
	l.declareLost("h", 1)
	l.follow()
	if l.finish(); l.moved() > 0 {
		t.Fatalf("%d events that had been billed were moved to a later window", l.moved())
	}
}
