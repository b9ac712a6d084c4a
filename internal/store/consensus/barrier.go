package consensus

import (
	"encoding/binary"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/store/chore"
)

const (
	maxBarriers    = 1 << 16
	barrierTimeout = time.Second // beyond the time that the disks and links are known to need
)

// barriers are the callers that wait for a linearizable read, oldest first. All that arrive while
// the leader is being asked share the next round. A round that takes long is not given up when
// the next one starts, so a distant leader's answers count too.
type barriers struct {
	waiting []barrier
	rounds  uint64
	retry   chore.Timer
}

type barrier struct {
	done      func(uint64, error)
	deadline  time.Duration
	round     uint64 // the first to start after it arrived; any later one serves as well
	confirmed bool
	index     uint64
}

// Barrier calls done, on the loop, once all that is committed now has been applied here. It fails
// if that takes a second longer than it should.
func (c *Core) Barrier(done func(applied uint64, err error)) {
	b := &c.barriers
	if len(b.waiting) >= maxBarriers {
		done(0, cell.Errorf(cell.Unavailable, "replica %s has too many queries waiting", c.cfg.Addr))
		return
	}
	deadline := c.now.Boot + barrierTimeout + c.distance() + c.catchUpTime()
	b.waiting = append(b.waiting, barrier{done: done, deadline: deadline, round: b.rounds + 1})
}

// catchUpTime is how long a query waits for this replica to apply what has been committed. A
// follower whose disk is much slower than the others' sends the caller to them instead.
func (c *Core) catchUpTime() time.Duration {
	others := c.ofMajority(func(p *peer) time.Duration { return p.WriteTime })
	if !c.isLeader && muchSlower(c.writeTime(), others) {
		return min(c.commitTime(), c.distance()+barrierTimeout)
	}
	return c.commitTime()
}

// roundName is what Raft hands back with its answer: run (8) | round (8).
func roundName(run, round uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, run), round)
}

func (b *barriers) confirm(run uint64, read raft.ReadState) {
	if len(read.RequestCtx) != 16 || binary.BigEndian.Uint64(read.RequestCtx) != run {
		return
	}
	round := binary.BigEndian.Uint64(read.RequestCtx[8:])
	for i := range b.waiting {
		w := &b.waiting[i]
		if w.round <= round && !w.confirmed {
			w.confirmed, w.index = true, read.Index
		}
	}
	if round == b.rounds {
		b.retry = 0
	}
}

func (c *Core) tendBarriers() {
	b := &c.barriers
	n := len(b.waiting)
	// A lone voter answers without checking its term, so it is asked only once it leads.
	canAsk := c.leading || c.raft != nil && !c.isLeader && c.leader != raft.None
	if n > 0 && !b.waiting[n-1].confirmed && canAsk && b.retry.Due(c.now, retryEvery) {
		b.rounds++
		c.raft.ReadIndex(roundName(c.run, b.rounds))
		c.drain()
	}
	for len(b.waiting) > 0 {
		w := b.waiting[0]
		passed := w.confirmed && c.settled && c.given().Index >= w.index
		if !passed && c.now.Boot < w.deadline {
			return
		}
		b.waiting[0], b.waiting = barrier{}, b.waiting[1:]
		if passed {
			w.done(c.given().Index, nil)
		} else {
			w.done(0, cell.Errorf(cell.Unavailable, "replica %s cannot confirm that it is up to date", c.cfg.Addr))
		}
	}
}
