package main

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"time"
)

// host is one copy of a host's journal, with an agent and a writer.
type host struct {
	*process
	cell       *cell
	agent      *client
	daemon     *daemon
	stopWriter func()

	onceConfirmed func() // the rest of a fault that an unconfirmed recovery holds up
}

func (c *cell) newDisk(name string) *host {
	h := &host{process: &process{lab: c.lab, name: fmt.Sprint(name, "-disk", c.serial.Add(1)), host: name}, cell: c, stopWriter: func() {}}
	h.args = []string{"agent", "--host", name, "--dir", h.dir(), "--listen", h.socket(), "--store", c.name + "=" + strings.Join(c.addrs, ","), "--tls-dir", c.path("tls/" + name)}
	if c.Grants {
		h.args = append(h.args, "--grants", "--grant-idle", "1s")
	}
	var err error
	h.agent, err = newClient("", h.socket(), impatience)
	must(err)
	h.daemon = newDaemon(h)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.disks = append(c.disks, h)
	return h
}

// enrol adds a host that has no writer, and waits until it has an epoch.
func (c *cell) enrol(flags ...string) *host {
	name := fmt.Sprint("h", c.serial.Add(1))
	c.certify("host", name)
	h := c.newDisk(name)
	h.start(flags...)
	h.awaitEpochAfter(0)
	return h
}

func (c *cell) join() *host {
	h := c.enrol()
	h.startWriter()
	return h
}

func (h *host) socket() string { return h.dir() + ".sock" }

// boot starts the agent with a new writer, which knows nothing of what was sent to another copy.
func (h *host) boot(extra ...string) {
	h.stopWriter()
	h.daemon.boots.Add(1)
	h.start(extra...)
	h.startWriter()
}

func (h *host) writer() writer {
	return writer{h.cell.name, h.host, h.socket(), h.lab.Rate, h.lab.Seed, h.lab.upgrades()}
}

func (h *host) startWriter() {
	w := h.writer()
	w.Seed += uint64(h.lab.serial.Add(1)) << 32
	h.stopWriter = h.lab.background(w.record)
}

func (h *host) awaitEpochAfter(old uint64) uint64 {
	return h.awaitStatus(fmt.Sprint("have an epoch after ", old), func(s agentStatus) bool { return s.Epoch > old }).Epoch
}

func (h *host) epoch() uint64 { return h.awaitEpochAfter(0) }

// away records that the host cannot reach its cell for as long as during takes.
func (h *host) away(during func()) {
	from := now()
	during()
	h.lab.rec.add(line{Cell: h.cell.name, Sent: from, Fault: &fault{Kind: faultAway, Target: h.host}})
}

// destroyed records that what the host has saved so far under an epoch, and has not landed, may be gone.
func (h *host) destroyed(epoch uint64) {
	h.daemon.forget()
	h.lab.rec.add(line{Sent: now(), Fault: &fault{faultDestroyed, h.host, epoch}})
}

// noteIntact records which events can still be read from a damaged journal. They must all land.
func (h *host) noteIntact() {
	dump, _ := exec.Command(h.lab.Plimsoll, "journal", "dump", "--dir", h.dir()).Output() // exits with 1 after skipping damage
	events, err := decodeLines[usage](bytes.NewReader(dump))
	must(err)
	if len(events) == 0 {
		h.lab.broken("one flipped bit left nothing of %s", h.name)
	}
	for _, e := range events {
		h.lab.note(faultIntact, e.token())
	}
}

// strand lets the host save events that cannot land, and then kills it.
func (h *host) strand(seconds float64) {
	h.cut(true)
	h.lab.sleep(seconds)
	h.kill()
	h.cut(false)
}

// clone copies the journal of a stopped agent.
func (h *host) clone() *host {
	twin := h.cell.newDisk(h.host)
	mirror(twin.dir(), h.dir())
	return twin
}

// adopt is killed once part of the way, and run again.
func (h *host) adopt(killAfter time.Duration) {
	args := []string{"host", "adopt", "--from", h.dir()}
	_ = h.lab.attempt(killAfter, h.cell.asOperator(args...)...)
	h.cell.operate(args...)
}

func (h *host) declaration(epoch uint64) []string {
	return []string{"host", "declare-lost", h.host, "--epoch", fmt.Sprint(epoch), "--reason", "audit", "--yes"}
}

func (h *host) declareLost(epoch uint64) {
	h.lab.note(faultDeclared, h.host)
	h.cell.operate(h.declaration(epoch)...)
}

// repeatLoss declares a loss that a recovery has forgotten, unless the journal has meanwhile landed all of that epoch.
func (h *host) repeatLoss(epoch uint64) {
	c := h.cell
	c.await(h.host+" to be lost again, or found", func() bool {
		if state, _ := find(c.epochs("?host="+h.host), producer{h.host, epoch}); state.State == "retired" {
			c.rec.add(line{Sent: now(), Fault: &fault{faultFound, h.host, epoch}})
			return true
		}
		return c.attempt(patience, c.asOperator(h.declaration(epoch)...)...) == nil
	})
}

func (h *host) retire(epoch uint64) {
	args := []string{"host", "retire", "--force", h.host, "--epoch", fmt.Sprint(epoch)}
	if h.cell.archiveIsFrozen.Load() {
		args = append(args, "--no-archive")
	}
	h.cell.operate(args...)
}

// hostFaults each leave the host running and the watermark free. Each takes about s seconds at a step.
var hostFaults = map[string]func(h *host, s float64){
	"kill": func(h *host, s float64) {
		h.kill()
		h.away(func() { h.lab.sleep(s) })
		h.start()
	},
	"stop": func(h *host, _ float64) {
		h.stop()
		h.start()
	},
	"pause": func(h *host, s float64) { h.away(func() { h.pause(2 * s) }) },
	"cut": func(h *host, s float64) {
		h.cut(true)
		h.away(func() {
			h.lab.sleep(s)
			h.kill()
			h.start()
			h.lab.sleep(s)
		})
		h.cut(false)
	},
	"retire": func(h *host, _ float64) {
		epoch := h.epoch()
		h.retire(epoch)
		h.kill()
		h.boot("--rejoin")
		h.awaitEpochAfter(epoch)
	},
	"adopt": func(h *host, s float64) {
		epoch := h.epoch()
		h.strand(s)
		h.adopt(time.Duration(s * float64(20*time.Millisecond)))
		h.boot("--rejoin")
		h.awaitEpochAfter(epoch)
	},
	"destroy": func(h *host, s float64) {
		epoch := h.epoch()
		h.strand(s)
		h.destroyed(epoch)
		must(os.RemoveAll(h.dir()))
		h.boot()
		h.awaitEpochAfter(epoch)
		h.declareLost(epoch)
	},
	// A disk that was declared lost turns up.
	"resurface": func(h *host, s float64) {
		epoch := h.epoch()
		h.lab.note(faultForked, h.host)
		h.strand(s)
		h.declareLost(epoch)
		h.lab.sleep(s)
		h.start()
		h.awaitEpochAfter(epoch)
	},
	// The journal goes back to a backup, saves other events under the same numbers, and only then connects.
	"restore": func(h *host, s float64) {
		epoch := h.epoch()
		h.lab.note(faultForked, h.host)
		h.kill()
		backup := h.clone()
		h.start()
		h.lab.sleep(s)
		h.cell.awaitLanding(h)
		h.strand(s / 2)
		h.destroyed(epoch)
		mirror(h.dir(), backup.dir())
		h.cut(true)
		h.boot()
		h.lab.sleep(s)
		h.cut(false)
		h.awaitEpochAfter(epoch)
		h.declareLost(epoch)
	},
	// A hold is taken before a crash, and used well after it.
	"hold": func(h *host, s float64) {
		save := h.takeHold()
		h.kill()
		h.start()
		h.lab.sleep(3 + s)
		save()
	},
	"daemon": func(h *host, s float64) { h.daemon.crash(2 * s) },
	// The agent, the daemon and the sandboxes end together, as in a power cut that spares the page cache.
	"fail": func(h *host, s float64) {
		h.daemon.fail(func() {
			h.away(func() { h.lab.sleep(s) })
			h.start()
		})
	},
	"clone": func(h *host, s float64) { h.race(s) },
}

// race has two copies with a common unlanded past return at once, and then retires the clone.
// Nothing is destroyed, so nothing may be missing.
func (h *host) race(s float64) *host {
	epoch := h.epoch()
	h.lab.note(faultForked, h.host)
	h.strand(s)
	twin := h.clone()
	h.cut(true)
	twin.cut(true)
	h.boot()
	twin.boot()
	h.lab.sleep(s)
	h.cut(false)
	twin.cut(false)
	var forked bool
	h.lab.await("a copy of "+h.host+" to fork", func() bool {
		a, b := h.status(), twin.status()
		forked = max(a.Epoch, b.Epoch) > epoch
		return forked || a.awaitsConfirmation() && b.awaitsConfirmation()
	})
	if forked {
		h.endRace(twin, epoch, s)
	} else {
		h.onceConfirmed = func() { h.endRace(twin, epoch, s) }
	}
	return twin
}

// endRace waits for either copy to leave their epoch, and s seconds later retires the clone.
func (h *host) endRace(twin *host, epoch uint64, s float64) {
	h.lab.await("a copy of "+h.host+" to fork", func() bool {
		return max(h.epoch(), twin.epoch()) > epoch
	})
	h.lab.sleep(s)
	twin.discard()
}

func (h *host) discard() {
	h.retire(h.epoch())
	h.stopWriter()
	h.kill()
}

// awaitLanding waits until the host lands an event that it has not saved yet.
func (c *cell) awaitLanding(h *host) {
	first := h.status()
	h.awaitStatus("land", func(s agentStatus) bool { return s.Landed > first.Saved })
}
