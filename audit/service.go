package main

// Scenarios of a fleet in service: daemons that crash, a rescuer that needs nobody, and an upgrade.

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"
)

// repeatFor gives a step that runs again and again, with draws of its own, until deadline.
func repeatFor(deadline time.Time, rng *rand.Rand, step func(*rand.Rand)) func() {
	own := rand.New(rand.NewPCG(rng.Uint64(), 0))
	return func() {
		for time.Now().Before(deadline) {
			step(own)
		}
	}
}

// harassBiller kills or pauses one of the billers.
func (l *lab) harassBiller(rng *rand.Rand) {
	l.sleep(3 * rng.Float64())
	killOrPause(rng, l.billers)
}

func killOrPause(rng *rand.Rand, processes []*process) {
	if p := pick(rng, processes...); rng.IntN(3) == 0 {
		p.pause(2 * rng.Float64())
	} else {
		p.kill()
		p.start()
	}
}

// daemons breaks every host of every cell, and the billers, in ways that destroy nothing. So nearly every bill must be true.
func daemons(c *cell, rng *rand.Rand) {
	deadline := time.Now().Add(c.For)
	steps := []func(){repeatFor(deadline, rng, c.harassBiller)}
	for _, c := range c.cells {
		steps = append(steps, repeatFor(deadline, rng, func(rng *rand.Rand) {
			c.breakReplica(rng, pick(rng, "kill", "pause", "cut", "wipe"))
		}))
		for _, h := range c.hosts {
			steps = append(steps, repeatFor(deadline, rng, func(rng *rand.Rand) {
				c.sleep(1 + 6*rng.Float64())
				h.suffer(pick(rng, "kill", "kill", "stop", "pause", "cut", "daemon", "fail", "hold"), 0.2+2.5*rng.Float64())
			}))
		}
	}
	c.together(steps...)
	c.stopLives()
	for _, c := range c.cells {
		for _, h := range c.hosts {
			list := &runningList{Host: h.host}
			for _, listed := range h.daemon.sandboxes().Sandboxes {
				list.Tenants = append(list.Tenants, listed.Tenant)
			}
			c.rec.add(line{Sent: now(), Running: list})
		}
	}
}

// rescueProgram notes each question, and prints what the lab has written for that host.
const rescueProgram = `#!/bin/sh
cd "$(dirname "$0")"
echo "$1 $2 $3" >> asked
cat "answer-$2" 2>/dev/null || true
`

const rescueAfter = 4 * time.Second

// rescue leaves four dead hosts to two rescuers, while one of those and the leader are killed.
func rescue(c *cell, rng *rand.Rand) {
	must(os.WriteFile(c.path("rescue.sh"), []byte(rescueProgram), 0o700))
	answer := func(h *host, words map[string]any) {
		text, err := json.Marshal(words)
		must(err)
		must(os.WriteFile(c.path("answer"+h.name), text, 0o600))
		must(os.Rename(c.path("answer"+h.name), c.path("answer-"+h.host)))
	}
	asked := func(h *host) int {
		log, _ := os.ReadFile(c.path("asked")) // it is not there before the first question
		return strings.Count(string(log), fmt.Sprintln(c.name, h.host, 1))
	}
	// rebuffed waits until the rescuers have had the answer, and asked again. The host must still hold the watermark.
	rebuffed := func(h *host) {
		c.await("a third question about "+h.host, func() bool { return asked(h) >= 3 })
		if state := c.epochs("?host=" + h.host)[0]; state.State != "live" {
			c.broken("a rescuer acted on an answer that it must refuse: %+v", state)
		}
	}
	left := func(h *host, state string) {
		c.await(h.host+" to be "+state, func() bool { return c.epochs("?host=" + h.host)[0].State == state })
	}
	args := c.asOperator("rescue", "--after", rescueAfter.String(), "--run", c.path("rescue.sh"))
	rescuers := []*process{{lab: c.lab, name: "rescue-a", args: args}, {lab: c.lab, name: "rescue-b", args: args}}
	for _, p := range rescuers {
		p.start()
	}
	c.settle()
	h, s := c.hosts, 1+rng.Float64()
	revive := func(h *host, extra ...string) {
		h.boot(extra...)
		h.awaitEpochAfter(1)
	}
	c.together(
		func() { // its disk is attached
			h[0].cut(true)
			c.sleep(s)
			h[0].daemon.fail(func() {
				h[0].cut(false)
				answer(h[0], map[string]any{"dir": h[0].dir(), "stopped": true})
				left(h[0], "retired")
				revive(h[0], "--rejoin")
			})
		},
		func() { // it is rebooted
			h[1].daemon.fail(func() {
				c.await("a question about "+h[1].host, func() bool { return asked(h[1]) > 0 })
				h[1].start()
			})
		},
		func() { // the program first attaches a snapshot
			h[2].strand(s)
			answer(h[2], map[string]any{"dir": h[2].clone().dir(), "stopped": true})
			rebuffed(h[2])
			answer(h[2], map[string]any{"dir": h[2].dir(), "stopped": true})
			left(h[2], "retired")
			revive(h[2], "--rejoin")
		},
		func() { // its disk is destroyed, which only a rescuer with --declare-lost may say
			h[3].strand(s)
			h[3].destroyed(1)
			must(os.RemoveAll(h[3].dir()))
			answer(h[3], map[string]any{"destroyed": "audit"})
			rebuffed(h[3])
			c.note(faultDeclared, h[3].host)
			rescuers[0].kill()
			rescuers[0].start("--declare-lost")
			left(h[3], "lost")
			revive(h[3])
		},
		func() { h[4].suffer("stop", 0) },
		func() {
			c.sleep(s + rescueAfter.Seconds())
			c.breakReplica(rng, "kill")
		})
	c.settle()
	if slices.ContainsFunc(h[4:], func(h *host) bool { return asked(h) > 0 }) {
		c.broken("a rescuer asked about a host that was never away for --after")
	}
}

// autoscale adds hosts that retire themselves on SIGTERM, while replicas fail. Once one has exited with 0, its disk is wiped.
func autoscale(c *cell, rng *rand.Rand) {
	deadline := time.Now().Add(c.For)
	steps := []func(){repeatFor(deadline, rng, func(rng *rand.Rand) { c.breakReplica(rng, pick(rng, "kill", "cut", "pause")) })}
	for range 3 {
		steps = append(steps, repeatFor(deadline, rng, c.serveAndLeave))
	}
	c.together(steps...)
}

// serveAndLeave stops a new host's agent while a sandbox runs there. The agent must wait for its reap.
func (c *cell) serveAndLeave(rng *rand.Rand) {
	h := c.enrol("--retire-on-exit", "--retire-timeout", "80s")
	f := &fleet{lab: c.lab, living: c.ctx}
	f.daemons.Store(&[]*daemon{h.daemon})
	var giveUp context.CancelFunc
	f.trying, giveUp = context.WithTimeout(c.ctx, patience)
	defer giveUp()
	s := f.newSandbox(rng, h.host)
	s.vcpu = 1000
	s.runOn(h.daemon, s.say(h.daemon, saying{kind: "claim", terms: true}))
	s.reports.Wait()
	c.together(h.stop, func() {
		c.sleep(0.5 + 2*rng.Float64())
		if !h.running() {
			c.broken("%s retired while a sandbox ran there", h.host)
			giveUp()
		}
		s.runOn(nil, s.say(h.daemon, saying{kind: "reap"}))
	})
	giveUp()
	s.tell()
	must(os.RemoveAll(h.dir()))
	c.rec.add(line{Client: "agent --retire-on-exit", Cell: c.name, Sent: now(), Departure: &departure{Exit: h.cmd.ProcessState.ExitCode(), Epochs: c.epochs("?host=" + h.host)}})
}

func (l *lab) upgrades() bool { return l.Released != "" }

func (p *process) upgrade() {
	p.stop()
	p.upgraded = true
	p.start()
}

// upgrade starts with the previous release, and follows the changelog under load.
// One host is cut off throughout, so that its backlog is written by one release and shipped by the next.
func upgrade(c *cell, rng *rand.Rand) {
	c.sleep(10)
	c.settle()
	c.hosts[0].cut(true)
	for _, c := range c.cells {
		for _, p := range c.replicas {
			p.stop()
		}
		for _, p := range c.replicas {
			p.upgraded = true
			p.start()
		}
		c.leader()
		c.sleep(3)
	}
	c.commands = c.Plimsoll
	for _, c := range c.cells {
		for i, h := range c.hosts {
			if i%3 == 1 { // this one crashes into its upgrade
				h.kill()
				h.upgraded = true
				h.start()
			} else {
				h.upgrade()
			}
			c.sleep(rng.Float64())
		}
	}
	c.hosts[0].cut(false)
	c.settle()
	for _, biller := range c.billers {
		biller.stop()
	}
	c.stopBills()
	listed, err := billWatcher{c.Released, c.DB}.read()
	must(err)
	c.upgraded = listed.Windows[len(listed.Windows)-1].End
	c.rec.add(line{Sent: c.upgraded, Fault: &fault{Kind: faultUpgraded}})
	for _, biller := range c.billers {
		biller.upgraded = true
		biller.start()
	}
	c.watchBills()
	c.sleep(5)
	for _, c := range c.cells {
		c.operate("cell", "upgrade")
	}
	c.sleep(5)
	c.breakReplica(rng, "wipe")
	c.hosts[1].suffer("adopt", 1)
}
