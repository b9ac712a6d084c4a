package main

// A fleet that changes under load: a cell is added, another is dropped, and many hosts leave at once.

import (
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"
)

func (c *cell) storeFlag() []string { return []string{"--store", c.name + "=" + strings.Join(c.addrs, ",")} }

// logged reports whether any biller has logged text.
func (l *lab) logged(text string) bool {
	return slices.ContainsFunc(l.billers, func(p *process) bool {
		log, err := os.ReadFile(l.path(p.name + ".log"))
		must(err)
		return strings.Contains(string(log), text)
	})
}

// awaitBills waits until a window that ends after at has closed.
func (l *lab) awaitBills(at micros) {
	l.await("a window to close after "+at.String(), func() bool {
		listed, err := billWatcher{l.Plimsoll, l.DB}.read()
		return err == nil && len(listed.Windows) > 0 && listed.Windows[len(listed.Windows)-1].End > at
	})
}

// changeFleet follows docs/operating/fleet.md while the first cell's replicas fail. Sandboxes move into the new cell, and out of the old one.
func changeFleet(c *cell, rng *rand.Rand) {
	failing := func(step func()) {
		own := rand.New(rand.NewPCG(rng.Uint64(), 0))
		c.together(step, func() { c.breakReplica(own, pick(own, "kill", "cut", "wipe")) })
	}
	harass := func(length time.Duration) {
		failing(repeatFor(time.Now().Add(length), rng, c.harassBiller))
	}
	c.refuseLateCell()
	failing(func() { c.addCell(rng) })
	harass(12 * time.Second)
	failing(func() { c.cells[1].drop(rng) })
	harass(8 * time.Second)
}

// refuseLateCell offers the biller a cell that has an event in a closed window.
func (l *lab) refuseLateCell() {
	late := l.newCell("late")
	h := late.enrol()
	must(h.agent.call(l.ctx, "localhost", "/v1/events?ungranted=save", []usage{{Type: "claim", Tenant: "late", Sandbox: "late"}}, new(any)))
	late.settle()
	l.awaitBills(now())
	l.expectRefusal(slices.Concat(l.billers[0].args, late.storeFlag(), []string{"--add-cell", late.name})...)
	h.kill()
	for _, p := range late.replicas {
		p.kill()
	}
}

// addCell restarts the billers one by one, and kills the first at about the time that it adds the cell.
func (l *lab) addCell(rng *rand.Rand) {
	added := l.newCell("added")
	for _, biller := range l.billers {
		biller.mayFail.Store(true) // one that lacks the new cell exits with 1
	}
	for _, biller := range l.billers {
		biller.kill()
		biller.args = slices.Concat(biller.args, added.storeFlag(), []string{"--add-cell", added.name})
		biller.mayFail.Store(false)
		biller.start()
		l.sleep(rng.Float64() / 2)
		biller.kill()
		biller.start()
		l.sleep(2 * rng.Float64())
	}
	l.populate(added)
	l.lives.useCells(l.cells...)
}

// drop asks for that too early, while hosts still save events there, which must all be billed.
func (c *cell) drop(rng *rand.Rand) {
	const dropped = "dropped a cell"
	first := c.billers[0]
	first.kill()
	first.args = slices.Concat(first.args, []string{"--drop-cell", c.name})
	first.start()
	c.lives.useCells(slices.DeleteFunc(slices.Clone(c.cells), func(other *cell) bool { return other == c })...)
	c.sleep(10) // for most sandboxes to move or end
	last := c.hosts[0]
	for _, h := range c.hosts[1:] {
		h.retire(1)
		h.stopWriter()
	}
	last.strand(1)
	last.stopWriter()
	c.sleep(3)
	if c.logged(dropped) {
		c.broken("%s was dropped while %s had events to land", c.name, last.host)
	}
	last.adopt(patience)
	c.await(c.name+" to be dropped", func() bool {
		c.harassBiller(rng)
		c.sleep(2)
		return c.logged(dropped)
	})
	c.stopWatcher()
	for _, p := range c.replicas {
		p.kill()
	}
	c.sleep(2)
	c.awaitBills(now())
	for _, biller := range c.billers {
		biller.kill()
		at := slices.Index(biller.args, c.storeFlag()[1])
		biller.args = slices.Delete(slices.Clone(biller.args), at-1, at+1)
		biller.start()
	}
}

// leaveAtOnce retires half the hosts with one command, one of them dead, and declares two others lost with another. The leader fails meanwhile.
func leaveAtOnce(c *cell, rng *rand.Rand) {
	c.settle()
	connected, destroyed, retiring := c.hosts[0], c.hosts[1:3], c.hosts[3:]
	var names []string
	for _, h := range retiring {
		names = append(names, h.host)
	}
	must(os.WriteFile(c.path("rack.txt"), []byte("# a rack\r\n"+strings.Join(names, "\r\n")+"\r\n"), 0o600))
	retire := []string{"host", "retire", "--force", "--from", c.path("rack.txt")}
	declare := []string{"host", "declare-lost", "--reason", "audit", "--yes"}
	for _, h := range destroyed {
		h.strand(1)
		h.destroyed(1)
		must(os.RemoveAll(h.dir()))
		declare = append(declare, h.host+"/1")
	}
	_ = c.attempt(patience, c.asOperator(retire...)...) // with no --yes it only lists them
	c.refuse("host", "retire", "--force", "--yes", names[0], names[1], "no-such-host")
	c.refuse(append(slices.Clone(declare), connected.host+"/1")...)
	for _, h := range c.epochs("") {
		if h.State != "live" {
			c.broken("a command that must change nothing left %+v", h)
		}
	}
	retire = append(retire, "--yes")
	dead := retiring[0]
	dead.strand(1)
	c.together(func() { c.depart(retiring, retire...) }, func() {
		c.sleep(rng.Float64() / 4)
		c.breakReplica(rng, "kill")
	})
	dead.adopt(patience)
	c.depart(retiring, retire...)
	for _, h := range destroyed {
		c.note(faultDeclared, h.host)
	}
	c.together(func() { c.operate(declare...) }, func() { c.breakReplica(rng, "kill") })
	c.settle()
}
