package dst

import (
	"maps"
	"slices"

	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/consensus"
	"github.com/larchpoint/plimsoll/internal/store/fanout"
)

// pathPlan shrinks the limits of a mass return, so that a few events meet them. Zero is the default.
type pathPlan struct {
	fanOut    bool
	credit    int64
	copyBytes int
}

func (w *world) drawPaths() pathPlan {
	return pathPlan{fanOut: !w.oneIn(4), credit: pick[int64](w, 0, 1, 200), copyBytes: pick(w, 0, 0, 1, 300)}
}

// keepSpares does what the producer's spares do.
func (h *host) keepSpares() {
	addrs, due := h.shipper.Spares(h.clock())
	if !due {
		return
	}
	for _, addr := range slices.Sorted(maps.Keys(h.spares)) {
		if !slices.Contains(addrs, addr) {
			h.spares[addr].close()
			delete(h.spares, addr)
		}
	}
	for _, addr := range addrs {
		to := h.replicaAt(addr)
		if h.spares[addr] != nil || !h.reaches(addr, to) {
			continue
		}
		if near, far := h.process.dial(to.machine); near != nil {
			to.serveShip(far)
			h.addSpare(addr, near)
			h.shipper.SpareOpened(addr)
		}
	}
}

func (h *host) addSpare(addr string, c *conn) {
	h.spares[addr].close()
	h.spares[addr], c.busy = c, nil
	c.receive = func(any) {
		c.close()
		delete(h.spares, addr)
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
	spare := h.spares[addr]
	if spare != nil {
		spare.send(&wire.Up{Copy: block})
	}
	return spare != nil
}

func (r *replica) keepCopy(block []byte) {
	r.reached["block copied to a follower"]++
	r.core.KeepCopy(fanout.Of(block), r.clock())
}

// step takes a message from another replica.
func (r *replica) step(m *consensus.Message) {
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
