package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"time"
)

// ackTimeoutSeconds is the --ack-timeout of the hosts with --ack landed. No append may get 504 sooner.
const ackTimeoutSeconds = 1

// drop is the removal of a silent host that has --ack landed.
type drop struct {
	producer
	LandedSeq uint64 `json:"landed_seq"`
	From      micros `json:"from"`
	To        micros `json:"to"`
}

// disposable adds hosts with --ack landed, while replicas fail and nobody acts. Some are destroyed with their disks,
// one is cut off for longer than --fence-after again and again, and one stays healthy.
func disposable(c *cell, rng *rand.Rand) {
	deadline := time.Now().Add(c.For)
	c.joinDisposable()
	slow := c.joinDisposable()
	c.note(faultSilenced, slow.host)
	c.note(faultForked, slow.host) // it returns under new epochs
	c.together(
		repeatFor(deadline, rng, func(rng *rand.Rand) {
			c.breakReplica(rng, pick(rng, "kill", "cut", "pause"))
			c.sleep(10 * rng.Float64()) // a new leader drops nobody
		}),
		repeatFor(deadline, rng, func(rng *rand.Rand) {
			slow.cut(true)
			c.sleep(4 + 6*rng.Float64())
			slow.cut(false)
			c.sleep(3)
		}),
		repeatFor(deadline, rng, func(rng *rand.Rand) {
			h := c.joinDisposable()
			c.sleep(1 + 3*rng.Float64())
			c.note(faultSilenced, h.host)
			h.strand(rng.Float64())
			h.stopWriter()
			must(os.RemoveAll(h.dir()))
		}))
}

func (c *cell) joinDisposable() *host {
	h := c.enrol("--ack", "landed", "--ack-timeout", fmt.Sprint(ackTimeoutSeconds, "s"), "--grants=false")
	c.note(faultDisposable, h.host)
	h.startWriter()
	return h
}

// checkDrops checks that a drop is listed in each sealed window that it spans.
func (c *cellCheck) checkDrops() {
	for _, l := range c.lines {
		if l.Page == nil {
			continue
		}
		for _, n := range l.Page.Notices {
			if n.Kind == "dropped" {
				c.checkListed(n.Drop)
			}
		}
	}
}

func (c *cellCheck) checkListed(d drop) {
	for _, versions := range c.sealed {
		m := versions[0]
		c.expect("drops are told", slices.Contains(m.Drops, d) == (d.From < m.End && d.To >= m.Start), "%v has the drops %+v, and %+v was dropped", m.Start, m.Drops, d)
	}
}
