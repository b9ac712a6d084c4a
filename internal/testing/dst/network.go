package dst

import (
	"slices"
	"time"
)

const retransmit = 200 * ms

// network carries messages between replicas, which may be lost, repeated and reordered, and
// connections from hosts. A connection keeps its order, but an old one can outlast a newer.
type network struct {
	cut       map[route]bool
	loss      float64
	jitter    time.Duration
	distance  time.Duration // between replicas, one way
	blockTime time.Duration // that a block takes on a host's link
	// showsClosedPorts is false where a proxy or a firewall hides them. It is true for odd seeds.
	showsClosedPorts bool
}

type route struct{ from, to *machine }

func (w *world) latency() time.Duration { return ms/5 + w.upTo(ms/2+w.jitter) }
func (w *world) lost() bool             { return w.loss > 0 && w.rand.Float64() < w.loss }

// post delivers a message to whichever process runs on a machine when it arrives.
func (w *world) post(from, to *machine, deliver func()) {
	if w.cut[route{from, to}] || w.lost() {
		return
	}
	for again := true; again; again = w.lost() {
		w.after(w.distance+w.latency(), func() {
			if p := to.process; p != nil {
				p.run(deliver)
			}
		})
	}
}

// conn is one end of a connection.
type conn struct {
	owner         *process
	peer          *conn
	receive       func(message any) // nil means that the peer has closed
	busy          func(message any) bool
	trickle       func()        // is told that a part of a message has come
	blockEnd      time.Duration // when the first block will have come whole
	heardAt       time.Duration
	inbound       []any
	credit, spent uint64 // at a host's end
	term          uint64 // of the last standing, at a host's end
	listening     bool   // for announcements, at a replica's end
	closed        bool
	closedAt      time.Duration
}

// dial returns nil if nothing listens there.
func (p *process) dial(to *machine) (near, far *conn) {
	if !to.process.alive() {
		return nil, nil
	}
	near, far = p.newConn(), to.process.newConn()
	near.peer, far.peer = far, near
	return near, far
}

func (p *process) newConn() *conn {
	c := &conn{owner: p, heardAt: p.now}
	p.conns = append(slices.DeleteFunc(p.conns, func(c *conn) bool { return c.closed }), c)
	return c
}

func (c *conn) send(message any) {
	if c.closed || c.peer.closed || message != nil && !c.owner.alive() {
		return
	}
	if c.peer.inbound = append(c.peer.inbound, message); len(c.peer.inbound) == 1 {
		c.peer.owner.after(c.owner.latency(), c.peer.arrive)
	}
}

func (c *conn) close() {
	if c != nil {
		c.send(nil)
		if !c.closed {
			c.closed, c.closedAt = true, c.owner.now
		}
	}
}

// arrive takes the oldest message off the wire, if it gets through.
func (c *conn) arrive() {
	p, message := c.owner, c.inbound[0]
	switch {
	case c.closed:
	case p.cut[route{c.peer.owner.machine, p.machine}] || p.lost():
		p.after(retransmit+p.upTo(retransmit), c.arrive)
	case c.crossesSlowly(message):
		c.heardAt = p.now
		c.trickle()
		p.after(500*ms, c.arrive)
	case c.busy != nil && c.busy(message):
		c.heardAt = p.now
		p.after(ms+p.diskTime()/4, c.arrive)
	default:
		if c.inbound, c.heardAt = c.inbound[1:], p.now; len(c.inbound) > 0 {
			p.after(p.latency()/8, c.arrive)
		}
		c.receive(message)
	}
}

// deadline treats the connection as closed once it has been silent for as long as limit says.
// A limit of forever ends the watch.
func (c *conn) deadline(limit func() time.Duration) {
	if limit() == forever {
		return
	}
	if left := c.heardAt + limit() - c.owner.now; !c.closed && left > 0 {
		c.owner.after(min(left, 500*ms+limit()/4), func() { c.deadline(limit) })
	} else if !c.closed {
		c.receive(nil)
	}
}

// tellOfClosedPort has the other replicas find that the process on a replica's machine has ended. It may be back by then.
func (m *machine) tellOfClosedPort() {
	if !m.showsClosedPorts || !slices.ContainsFunc(m.replicas, func(r *replica) bool { return r.machine == m }) {
		return
	}
	for _, r := range m.replicas {
		m.post(m, r.machine, func() { r.core.Gone(m.name, r.clock()) })
	}
}
