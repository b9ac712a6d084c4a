package main

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"time"
)

var scenarios = map[string]func(*cell, *rand.Rand){
	"return": massReturn, "replicas": breakReplicas, "forks": forks, "full": full, "guards": guards, "storm": storm,
	"minority": minority, "rot": rot, "retention": retention, "rotate": rotate, "twins": twins, "tail": tail, "retire": retireHosts,
	"daemons": daemons, "clocks": wrongClocks, "rescue": rescue, "autoscale": autoscale, "disposable": disposable, "absence": absence, "upgrade": upgrade,
	"search": spoilCatalogs, "fleet": changeFleet, "bulk": leaveAtOnce, "revoke": revoke, "recover-part": recoverPartlyClosed,
	"recover":        func(c *cell, rng *rand.Rand) { recoverCell(c, rng, missedNothing) },
	"recover-fork":   func(c *cell, rng *rand.Rand) { recoverCell(c, rng, missedFork) },
	"recover-loss":   func(c *cell, rng *rand.Rand) { recoverCell(c, rng, missedLoss) },
	"recover-return": recoverAndReturn,
	"recover-absent": recoverWithout,
	"recover-wait":   func(c *cell, rng *rand.Rand) { recoverCell(c, rng, missedAbsence) },
}

// massReturn loses the leader and a biller during an adoption, while all other hosts but one return.
func massReturn(c *cell, rng *rand.Rand) {
	healthy, dead, returning := c.hosts[0], c.hosts[1], c.hosts[2:]
	c.awaitLanding(healthy)
	c.refuse(healthy.declaration(1)...)
	leader := c.replicas[c.leader()]
	for _, h := range returning {
		h.cut(true)
	}
	dead.strand(1)
	dead.daemon.setCrashed(true)
	c.refuse("host", "adopt", "--from", dead.clone().dir())
	dead.away(func() { c.sleep(6) })
	killAfter, delay := time.Duration(rng.IntN(80))*time.Millisecond, rng.Float64()/10
	c.together(
		func() { dead.adopt(killAfter) },
		func() {
			for _, h := range returning {
				h.cut(false)
			}
			c.sleep(delay)
			leader.kill()
			c.billers[0].kill()
			c.sleep(1)
			leader.start()
			c.billers[0].start()
		})
	dead.start() // as a supervisor would; the sealed journal must refuse its writer
	c.settle()
}

// replicaFaults each break one replica for about s seconds, or all of them.
var replicaFaults = map[string]func(c *cell, p *process, s float64){
	"kill": func(c *cell, p *process, s float64) {
		p.kill()
		c.sleep(s)
		p.start()
	},
	"stop": func(_ *cell, p *process, _ float64) {
		p.stop()
		p.start()
	},
	"pause": func(_ *cell, p *process, s float64) { p.pause(s) },
	"cut": func(c *cell, p *process, s float64) {
		p.cut(true)
		c.sleep(s)
		p.cut(false)
	},
	"wipe": func(_ *cell, p *process, _ float64) {
		p.kill()
		must(os.RemoveAll(p.dir()))
		p.start()
	},
	"corrupt": func(_ *cell, p *process, s float64) {
		p.kill()
		corrupt(filepath.Join(p.dir(), "log", "*.seg"), s/(s+1))
		p.start()
	},
	"rollback":            func(c *cell, p *process, s float64) { c.rollBack(p, s, false) },
	"rollback and reboot": func(c *cell, p *process, s float64) { c.rollBack(p, s, true) },
	// A peer reboots while p is dead, which needs an operator unless there are five.
	"vouch": func(c *cell, p *process, s float64) {
		i := (slices.Index(c.replicas, p) + 1) % len(c.replicas)
		p.kill()
		c.replicas[i].kill()
		c.replicas[i].forgetWitness()
		c.replicas[i].start()
		c.sleep(s)
		if len(c.replicas) == 3 {
			c.operate("cell", "vouch", "--replica", c.addrs[i])
		}
		c.await("the rebooted replica to serve", func() bool { return c.client.call(c.ctx, c.addrs[i], "/v1/watermark", nil, &watermarkReply{}) == nil })
		p.start()
	},
	// p's place moves to a new address, and back.
	"move": func(c *cell, p *process, s float64) {
		home := c.addrs[slices.Index(c.replicas, p)]
		guest, addr := c.newReplica()
		c.operate("cell", "add", "--replica", addr)
		c.operate("cell", "remove", "--replica", home)
		c.sleep(s)
		p.kill()
		must(os.RemoveAll(p.dir()))
		p.start()
		c.operate("cell", "add", "--replica", home)
		c.operate("cell", "remove", "--replica", addr)
		guest.kill()
	},
	"reboot all": func(c *cell, _ *process, _ float64) {
		for _, p := range c.replicas {
			p.kill()
			p.forgetWitness()
		}
		for _, p := range c.replicas {
			p.start()
		}
	},
}

func (p *process) forgetWitness() { must(os.RemoveAll(p.dir() + ".witness")) }

// rollBack sets the trap for an old disk: p and half its peers commit while the rest are cut off. Then p forgets,
// that half is cut off, and those that know nothing of those commits are left to form a majority.
func (c *cell) rollBack(p *process, s float64, reboot bool) {
	i := slices.Index(c.replicas, p)
	peers := slices.Concat(c.replicas[i+1:], c.replicas[:i])
	informed, rest := peers[:len(peers)/2], peers[len(peers)/2:]
	p.kill()
	mirror(p.dir()+".old", p.dir())
	p.start()
	c.leader()
	cutAll(rest, true)
	c.sleep(s + 1)
	p.kill()
	if mirror(p.dir(), p.dir()+".old"); reboot {
		p.forgetWitness()
	}
	cutAll(informed, true)
	cutAll(rest, false)
	p.start()
	c.sleep(s + 1)
	cutAll(informed, false)
}

func cutAll(processes []*process, on bool) {
	for _, p := range processes {
		p.cut(on)
	}
}

func shuffled[T any](rng *rand.Rand, faults map[string]T) []string {
	names := slices.Sorted(maps.Keys(faults))
	rng.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	return names
}

// breakReplica waits for the cell to be whole, and then hits the leader as often as a follower.
func (c *cell) breakReplica(rng *rand.Rand, name string) {
	p := c.replicas[(c.leader()+pick(rng, 0, 0, 1, 2))%len(c.replicas)]
	c.note(name, p.name)
	replicaFaults[name](c, p, 0.5+3*rng.Float64())
	c.leader()
	c.sleep(1 + rng.Float64())
}

func (h *host) suffer(name string, seconds float64) {
	h.lab.note(name, h.name)
	hostFaults[name](h, seconds)
}

func breakReplicas(c *cell, rng *rand.Rand) {
	for _, name := range shuffled(rng, replicaFaults) {
		c.breakReplica(rng, name)
	}
}

// full spends the replicas' budgets, and then a journal's, and lifts both. It needs a --rate of about 400.
func full(c *cell, _ *rand.Rand) {
	h := c.hosts[0]
	restart := func(store, agent []string) {
		for _, p := range c.replicas {
			p.kill()
			p.start(store...)
		}
		h.kill()
		h.start(agent...)
	}
	restart([]string{"--max-bytes", "1MiB"}, []string{"--max-bytes", "128KiB"})
	var status agentStatus
	c.await("the journal to fill", func() bool {
		before := status.Saved
		c.sleep(3)
		return h.agent.call(c.ctx, "localhost", "/v1/status", nil, &status) == nil && status.Saved == before
	})
	if status.Refusal == "" {
		c.broken("%s saves nothing, and its status has no refusal", h.host)
	}
	restart(nil, nil)
	c.settle()
}

// forks has journals come back in every way at once, while the leader changes.
func forks(c *cell, rng *rand.Rand) {
	c.settle()
	s, h := 1+2*rng.Float64(), c.hosts
	c.together(
		func() { h[0].suffer("restore", s) },
		func() { h[1].suffer("clone", s) },
		func() { h[2].suffer("resurface", s) },
		func() { // two copies of a disk that was declared lost turn up, and one is adopted
			c.note(faultForked, h[3].host)
			h[3].strand(s)
			twin := h[3].clone()
			h[3].declareLost(1)
			twin.boot()
			// This exits with 1 if it meets the twin's epoch, which is still in the watermark.
			_ = c.attempt(patience, c.asOperator("host", "adopt", "--from", h[3].dir())...)
			c.awaitLanding(twin)
			twin.retire(twin.epoch())
			h[3].adopt(patience)
		},
		func() { // damage among saved events that have not landed
			c.note(faultForked, h[4].host)
			h[4].strand(s + 5)
			h[4].stopWriter()
			corrupt(filepath.Join(h[4].dir(), "*.seg"), 0.8)
			h[4].destroyed(1)
			h[4].noteIntact()
			h[4].boot()
			h[4].awaitEpochAfter(1)
			h[4].declareLost(1)
		},
		func() { // a copy made after sealing is adopted, and then the original starts
			h[5].strand(s)
			c.run("journal", "seal", "--dir", h[5].dir())
			h[5].clone().adopt(patience)
			h[5].boot("--rejoin")
		},
		func() {
			c.sleep(s)
			c.breakReplica(rng, "kill")
			c.breakReplica(rng, "cut")
		})
	c.settle()
}

// recoverCell destroys all replicas but one. The survivor has missed closed windows, a new host, a new epoch and an adoption.
// It has also missed whatever missed does to a host; that returns what the operator must then repeat.
// With --archive no replica is left, and what the survivor would have missed follows the archivers' death.
// The absent hosts are down from the disaster until after the confirmation.
func recoverCell(c *cell, rng *rand.Rand, missed func(*host) (again func()), absent ...*host) {
	c.settle()
	at := rng.IntN(len(c.replicas))
	survivor, adopted := c.replicas[at], c.hosts[0]
	var kept watermarkReply
	c.sleep(2) // for a window to be sealed
	c.await("a watermark", func() bool { return c.ask("/v1/watermark", &kept) })
	c.rec.add(line{Sent: kept.Watermark, Fault: &fault{Kind: faultKept, Target: c.name}})
	early := []string{"--until", kept.Cursor}
	before, err := c.read("jsonl", early...)
	must(err)
	c.sleep(1)
	c.fallBehind(at)
	c.note(faultMissed, c.name)
	var joined *host
	var again func()
	c.together(
		func() { joined = c.join() },
		func() {
			adopted.strand(1)
			adopted.daemon.setCrashed(true)
			adopted.adopt(patience)
		},
		func() { c.hosts[1].suffer("retire", 1) },
		func() { again = missed(c.hosts[2]) })
	c.sleep(2 + 2*rng.Float64())
	c.settle()
	saveHeld := pick(rng, c.hosts[3:5]...).takeHold()
	c.sleep(2) // so that its event, still unsaved, is in a window that may have closed
	afterDisaster := func() {}
	if c.beforeDisaster != nil {
		afterDisaster = c.beforeDisaster()
	}
	earlier := c.epochs("")
	c.note(faultRecovered, c.name)
	for _, p := range c.replicas {
		if p != survivor || c.Archive {
			p.kill()
			must(os.RemoveAll(p.dir()))
		}
	}
	for _, h := range absent {
		h.kill()
	}
	if len(absent) > 0 {
		c.sleep(2) // for their bounds to be behind
	}
	highest := now() // no watermark is ahead of the hosts' clock
	withBills := c.recoversWithBills()
	if withBills {
		for _, biller := range c.billers {
			biller.stop()
		}
	}
	c.rec.add(line{Sent: highest, Fault: &fault{Kind: faultResumed, Target: c.name}})
	joined.cut(true)
	afterDisaster()
	if c.Archive {
		c.restore(survivor, time.Duration(rng.IntN(200))*time.Millisecond)
	}
	for _, p := range c.replicas {
		p.start()
	}
	c.operate("cell", "recover", "--replica", c.addrs[at], "--watermark", highest.String())
	if withBills {
		c.operate("cell", "recover", "--replica", c.addrs[at], "--bills", c.DB)
	}
	saveHeld()
	c.together(func() { c.sleep(2) }, func() { c.recordHolders(highest, append(slices.Clone(absent), adopted)) })
	survivor.kill()
	survivor.start()
	adopted.adopt(patience)
	joined.cut(false)
	again()
	hasty := rng.IntN(2) == 0 // this operator confirms while hosts are still shipping
	for _, h := range append(slices.Clone(c.hosts[1:]), joined) {
		if h.running() {
			first := h.awaitStatus("connect", func(s agentStatus) bool { return s.Connected })
			h.awaitStatus("land, or say why not", func(s agentStatus) bool { return hasty || s.Landed > first.Saved || s.awaitsConfirmation() })
		}
	}
	c.operate("cell", "recover", "--replica", c.addrs[at], "--confirm", fmt.Sprint("--no-bills=", !withBills))
	c.note(faultConfirmed, c.name)
	if c.Archive {
		c.startArchivers()
	}
	if withBills {
		for _, biller := range c.billers {
			biller.start()
		}
	} else {
		c.running.Go(func() { c.guard(func() { c.answerDoubts(c.addrs[at], earlier) }) })
	}
	for i, h := range absent {
		c.recordHolders(highest, absent[i:])
		h.start()
		c.awaitLanding(h)
	}
	for _, h := range c.hosts {
		if h.onceConfirmed != nil {
			h.onceConfirmed()
		}
	}
	c.settle()
	if after, err := c.read("jsonl", early...); err != nil || !reflect.DeepEqual(before, after) {
		c.broken("a cursor that the survivor had followed %d events, and now %d: %v", len(before), len(after), err)
	}
}

// fallBehind lets what a recovery will start from catch up, and then stops it: the archive, or else the replica with that index.
func (c *cell) fallBehind(survivor int) {
	goal := now()
	if c.Archive {
		c.awaitArchive("a new checkpoint", func(r archiveReport) bool { return r.Checkpoint > goal })
		c.archiveIsFrozen.Store(true)
		c.stopArchivers()
		return
	}
	c.await("the survivor to keep up", func() bool {
		var reply watermarkReply
		return c.client.call(c.ctx, c.addrs[survivor], "/v1/watermark", nil, &reply) == nil && reply.Watermark > goal
	})
	c.replicas[survivor].kill()
}

// recoversWithBills reports whether the operator gives a recovery the bills. The other one leaves the billers running.
func (l *lab) recoversWithBills() bool { return l.Seed%2 == 0 }

var doubt = regexp.MustCompile(`events (\d+) to \d+ may have been billed.* --billed ([^/\s]+/(\d+)/\S+/)SEQ`)

// answerDoubts does the runbook's steps for a recovery that has no bills, for as long as the run lasts.
// Its operator knows how far each epoch had landed in the earlier life.
// Only a host that was declared lost or has forked has cause to ask. With grants, any may ask whether it was cloned.
// Any other that asks is left to stall.
func (c *cell) answerDoubts(survivor string, earlier []hostState) {
	for answered := map[string]bool{}; ; c.sleep(0.5) {
		c.mu.Lock()
		disks := slices.Clone(c.disks)
		c.mu.Unlock()
		for _, h := range disks {
			var status agentStatus
			if h.agent.call(c.ctx, "localhost", "/v1/status", nil, &status) != nil {
				continue
			}
			asked := doubt.FindStringSubmatch(status.Detail)
			if h.host != c.hosts[2].host && h.host != c.hosts[3].host {
				if asked != nil && c.Grants && strings.Contains(status.Detail, "SEQ is 0 if no image") {
					c.operate("cell", "recover", "--replica", survivor, "--billed", asked[2]+"0")
				}
				continue
			}
			if asked != nil {
				var first, epoch uint64
				_, err := fmt.Sscan(asked[1]+" "+asked[3], &first, &epoch)
				must(err)
				was, _ := find(earlier, producer{h.host, epoch})
				if first <= was.LandedSeq { // they landed without its hearing so, and are given up
					c.note(faultForgotten, h.host)
				}
				c.operate("cell", "recover", "--replica", survivor, "--billed", fmt.Sprint(asked[2], was.LandedSeq))
				answered[h.host] = true
			}
			for _, epoch := range c.epochs("?host=" + h.host) {
				if answered[h.host] && epoch.inMinimum() && epoch.Reason == "damaged" {
					h.declareLost(epoch.Epoch)
				}
			}
		}
	}
}

func missedNothing(*host) func() { return func() {} }

func missedFork(h *host) func() {
	twin := h.race(1.5)
	return func() {
		twin.start()
		h.lab.sleep(3)
		// Before the recovery is confirmed, that journal and another fork.
		h.lab.together(func() { h.race(1) }, func() { h.cell.hosts[3].race(1) })
	}
}

func missedLoss(h *host) func() {
	h.suffer("resurface", 1.5)
	if !h.lab.recoversWithBills() {
		h.lab.note(faultForgotten, h.host) // its last events may have landed without its hearing so
	}
	return func() {
		h.lab.sleep(3)
		h.repeatLoss(1)
	}
}

// missedAbsence has a host return before the confirmation, to a cell that has forgotten declaring it lost.
// Its unlanded events belong to closed windows, so they must wait for the loss to be declared again.
func missedAbsence(h *host) func() {
	h.lab.note(faultForked, h.host)
	h.lab.note(faultForgotten, h.host) // its last events may land without its hearing so
	h.cell.awaitLanding(h)
	h.strand(2)
	h.declareLost(1)
	return func() {
		h.start()
		h.awaitStatus("wait for the confirmation, or go on", func(s agentStatus) bool { return s.awaitsConfirmation() || s.Epoch > 1 })
		h.repeatLoss(1)
		h.onceConfirmed = func() { h.awaitEpochAfter(1) }
	}
}

// recoverAndReturn has a disk turn up that was declared lost before a recovery, and again during it.
// The survivor has missed events of that disk which were billed. They must not be billed again.
func recoverAndReturn(c *cell, rng *rand.Rand) {
	h := c.hosts[2]
	c.note(faultForked, h.host)
	c.note(faultForgotten, h.host)
	recoverCell(c, rng, func(*host) func() {
		c.sleep(4)
		h.strand(1)
		h.declareLost(1)
		c.sleep(4) // for the windows to close
		return func() { h.declareLost(1) }
	})
	h.start()
	h.awaitEpochAfter(1)
	c.awaitLanding(h)
	c.settle()
}

// storm draws faults for the replicas, each of three hosts and the billers, all at once.
func storm(c *cell, rng *rand.Rand) {
	deadline := time.Now().Add(c.For)
	steps := []func(){
		repeatFor(deadline, rng, func(rng *rand.Rand) { c.breakReplica(rng, shuffled(rng, replicaFaults)[0]) }),
		repeatFor(deadline, rng, c.harassBiller),
	}
	for _, h := range c.hosts[:3] {
		steps = append(steps, repeatFor(deadline, rng, func(rng *rand.Rand) {
			c.sleep(3 * rng.Float64())
			h.suffer(shuffled(rng, hostFaults)[0], 0.2+3.5*rng.Float64())
		}))
	}
	c.together(steps...)
}
