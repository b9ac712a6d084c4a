package main

// Scenarios of a journal's two hardest moments: while a copy of it runs, and just after a crash.

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
)

type agentStatus struct {
	Epoch           uint64
	Connected       bool
	ClockFault      bool `json:"clock_fault"`
	Refusal, Detail string
	Saved           uint64 `json:"saved_seq"`
	Landed          uint64 `json:"landed_seq"`
}

func (s agentStatus) awaitsConfirmation() bool { return strings.Contains(s.Detail, "--confirm") }

// awaitStatus waits until the agent's status satisfies done, and gives it.
func (h *host) awaitStatus(what string, done func(agentStatus) bool) (status agentStatus) {
	h.lab.await(h.name+" to "+what, func() bool {
		status = agentStatus{}
		return h.agent.call(h.lab.ctx, "localhost", "/v1/status", nil, &status) == nil && done(status)
	})
	return status
}

func (h *host) status() agentStatus {
	return h.awaitStatus("answer", func(agentStatus) bool { return true })
}

func (h *host) awaitConnection() {
	h.awaitStatus("connect", func(s agentStatus) bool { return s.Connected })
}

// twins runs each journal beside a file copy of it, and each holds a time. Nothing is cut off, so no hold may be moved.
// The copy must take a new epoch, on every other host before it has saved or held anything, and the original must keep its own.
func twins(c *cell, rng *rand.Rand) {
	c.settle()
	var pairs []func()
	for i, h := range c.hosts {
		lead, dawdle := rng.Float64(), 1+3*rng.Float64()
		pairs = append(pairs, func() {
			c.note(faultForked, h.host)
			c.note(faultTogether, h.host)
			h.stopWriter()
			h.stop()
			twin := h.clone()
			run := func(h *host, after float64) func() {
				return func() {
					h.start()
					if h.awaitConnection(); h == twin && i%2 == 0 {
						h.awaitEpochAfter(1)
					}
					save := h.takeHold()
					c.together(func() { c.sleep(dawdle + after); save() }, func() { c.sleep(0.5 + after); h.startWriter() })
				}
			}
			c.together(run(h, 0), run(twin, lead))
			twin.awaitEpochAfter(1)
			if c.awaitLanding(h); h.epoch() != 1 {
				c.broken("%s gave up its epoch to a file copy", h.name)
			}
			twin.discard()
		})
	}
	c.together(pairs...)
	c.settle()
}

// takeHold gives the function that saves the held event.
func (h *host) takeHold() (save func()) {
	l := h.lab
	caller := h.writer().newLane(l.rec, fmt.Sprint(h.name, " holder ", l.serial.Add(1)), 0)
	call := appendCall{Host: h.host, Events: []usage{caller.invent(true)}}
	stillHeld := caller.hold(caller.agent, &call)
	return func() {
		defer caller.agent.http.CloseIdleConnections()
		l.await("a held event to be saved", func() bool { return caller.try(call, stillHeld) == 200 })
	}
}

// tail flips a bit in the last commit of each journal, which was killed before it could land. That must not pass for a torn write.
func tail(c *cell, rng *rand.Rand) {
	c.settle()
	var hosts []func()
	for _, h := range c.hosts {
		seconds, back := 0.5+rng.Float64(), 1+rng.IntN(1<<rng.IntN(8))
		hosts = append(hosts, func() {
			c.note(faultForked, h.host)
			h.cut(true)
			c.sleep(seconds)
			h.stopWriter()
			h.kill()
			h.cut(false)
			flip(filepath.Join(h.dir(), "*.seg"), func(used int) int { return used - back })
			h.destroyed(1)
			h.noteIntact()
			h.boot()
			if c.awaitLanding(h); h.epoch() > 1 {
				h.declareLost(1)
			}
		})
	}
	c.together(hosts...)
	c.settle()
}
