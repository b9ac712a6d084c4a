package dst

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/larchpoint/plimsoll/internal/agent/shipper"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/fanout"
	"github.com/larchpoint/plimsoll/internal/store/peermsg"
)

// pathPlan shrinks the limits of a mass return, so that a few events meet them. Zero is the default.
type pathPlan struct {
	fanOut    bool
	credit    int64
	copyBytes int
	moreHosts int // for which the leader paces the few that there are
}

func (w *world) drawPaths() pathPlan {
	return pathPlan{fanOut: !w.oneIn(4), credit: pick[int64](w, 0, 1, 200), copyBytes: pick(w, 0, 0, 1, 300), moreHosts: pick(w, 0, 0, 100, 333)}
}

// keepIdle does what the producer's idleConns do.
func (h *host) keepIdle() {
	addrs, due := h.shipper.IdleWanted(h.clock())
	if !due {
		return
	}
	for _, addr := range slices.Sorted(maps.Keys(h.idleConns)) {
		if !slices.Contains(addrs, addr) {
			h.idleConns[addr].close()
			delete(h.idleConns, addr)
		}
	}
	for _, addr := range addrs {
		h.dialIdle(addr)
	}
}

func (h *host) dialIdle(addr string) {
	to := h.replicaAt(strings.TrimPrefix(addr, throughNAT))
	if h.idleConns[addr] != nil || !h.reaches(addr, to) {
		return
	}
	if near, far := h.process.dial(to.machine); near != nil {
		to.serveShip(far)
		to.listen(far)
		h.addIdle(addr, near)
		h.shipper.IdleOpened(addr)
	}
}

// lookAround does what the producer's does, for as long as c is the host's connection. It last looked, or greeted, at a time.
func (h *host) lookAround(c *conn, lookedAt time.Duration) {
	if h.ship != c {
		return
	}
	if h.now >= max(c.heardAt, lookedAt)+h.shipper.LookAfter() {
		lookedAt = h.now
		h.reached["host looked around"]++
		for _, addr := range h.shipper.Others() {
			if idle := h.idleConns[addr]; idle != nil {
				idle.send(&wire.Up{Listens: true})
			}
			h.dialIdle(addr)
		}
	}
	h.process.after(max(c.heardAt, lookedAt)+h.shipper.LookAfter()-h.now, func() { h.lookAround(c, lookedAt) })
}

func (h *host) addIdle(addr string, c *conn) {
	h.idleConns[addr].close()
	h.idleConns[addr], c.busy = c, nil
	c.receive = func(message any) {
		if down, open := message.(*wire.Down); open {
			h.hearAnnouncement(addr, down.Announcement)
			return
		}
		c.close()
		delete(h.idleConns, addr)
	}
}

func (h *host) hasIdle(addr string) bool { return h.idleConns[addr] != nil }

func (h *host) hearAnnouncement(addr string, a *wire.Announcement) {
	connected := h.shipper.Status().Connected
	follow, interrupt := h.shipper.Announced(addr, a)
	if connected && interrupt != (a.Term > h.ship.term) {
		fail("progress", "%s ships in term %d, has heard of term %d, and leaves: %t", h.name, h.ship.term, a.Term, interrupt)
	}
	switch {
	case interrupt && h.ship != nil:
		h.reached["connection left for an announced leader"]++
		h.disconnect(shipper.ErrNewLeader)
	case follow && h.backingOff:
		h.connectAfter(0)
	}
}

// connectAfter replaces any wait for the next attempt.
func (h *host) connectAfter(wait time.Duration) {
	h.waits++
	h.backingOff = true
	mine := h.waits
	h.process.after(wait, func() {
		if h.waits == mine {
			h.backingOff = false
			h.connect()
		}
	})
}

// announce does what package herald does.
func (r *replica) announce(a *wire.Announcement) {
	r.announcement = a
	if r.process == nil {
		return
	}
	for _, c := range r.process.conns {
		if c.listening {
			r.listen(c)
		}
	}
}

// listen notes that a host's connection has become idle.
func (r *replica) listen(c *conn) {
	c.listening = true
	if r.announcement != nil {
		c.send(&wire.Down{Announcement: r.announcement})
	}
}

// spend counts a message's backlog against the credit of its connection.
func (c *conn) spend(up *wire.Up) {
	if !up.Batch.GetBacklog() {
		return
	}
	c.spent += uint64(up.Batch.Load())
	if c.spent >= c.credit && up.Report.GetBacklogBytes() > 0 {
		c.owner.reached["credit ran out"]++
	}
}

func (h *host) offerCopy(addr string, block []byte) bool {
	idle := h.idleConns[addr]
	if idle != nil {
		idle.send(&wire.Up{Copy: block})
	}
	return idle != nil
}

func (r *replica) keepCopy(block []byte) {
	r.reached["block copied to a follower"]++
	r.core.KeepCopy(fanout.Of(block), r.clock())
}

// step takes a message from another replica.
func (r *replica) step(m *peermsg.Message) {
	before := r.core.CopyCounts()
	r.core.Step(m, r.clock())
	after := r.core.CopyCounts()
	if after.UsedBytes > before.UsedBytes {
		r.reached["entry rebuilt from copies"]++
	}
	if after.Misses > before.Misses {
		r.reached["append dropped for want of a copy"]++
	}
}

// carry joins a host's connection to the leader, if it asks for that and this replica can.
func (r *replica) carry(host *conn, first *wire.Up) bool {
	status := r.core.View().Status
	if !first.Hello.Carry || status.Leader == "" || status.Leader == r.name {
		return false
	}
	to := r.replicaAt(status.Leader)
	leader, far := r.process.dial(to.machine)
	if leader == nil {
		return false
	}
	r.reached["host carried by a follower"]++
	host.listening = false
	to.serveShip(far)
	first.Hello.Carry = false // it is carried no further
	leader.send(first)
	host.send(&wire.Down{CarriedTo: status.Leader})
	splice := func(from, to *conn) {
		from.trickle = nil
		from.receive = func(message any) {
			if message != nil {
				to.send(message)
				return
			}
			from.close()
			to.close()
		}
	}
	splice(host, leader)
	splice(leader, host)
	return true
}

// cutHostsFromLeader leaves the hosts only the followers. The cell must go on.
func (w *world) cutHostsFromLeader() {
	leader := w.leader()
	if leader == nil {
		return
	}
	w.tell("CUT the hosts from %s", leader.name)
	w.reached["progress with hosts cut from the leader"]++
	w.victimStruck = false
	for _, h := range w.hosts {
		w.cut[route{h.machine, leader.machine}] = true
		w.cut[route{leader.machine, h.machine}] = true
	}
	w.awaitProgress()
}
