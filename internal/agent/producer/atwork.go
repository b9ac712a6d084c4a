package producer

import (
	"cmp"
	"context"
	"time"

	"github.com/larchpoint/plimsoll/internal/agent/shipper"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/link"
)

// The shipper says nothing while it begins an epoch, reads the cell's log or waits for the journal's lock. The leader
// would take such a host for absent, and might drop it. So if that lasts, a goroutine that needs no lock speaks for the host.

const (
	// One step of work is vouched for during longestWork, and a whole reading of the log during longestReading.
	// After that, the disk is taken to have hung.
	longestWork, longestReading = time.Minute, time.Hour
	// workWordTimeout limits one exchange with a replica.
	workWordTimeout = time.Second
)

// atWork tells the leader that the host is running, unless the function that it returns is called soon, and until that call.
func (p *Producer) atWork(longest time.Duration) (done func()) {
	ctx, cancel := context.WithTimeout(p.ctx, longest)
	every := shipper.WorkWordEvery(p.cfg.FenceAfter)
	timer := time.AfterFunc(every, func() {
		attempt := p.lastGreeting.Load()
		if attempt == nil || p.adopter {
			return
		}
		for addr, word := attempt.Addr, attempt.WorkWord(); ctx.Err() == nil; clock.Sleep(ctx, every) {
			if leader := p.say(ctx, addr, word); !word.Hello.Carry {
				addr = cmp.Or(leader, addr)
			}
		}
	})
	return func() {
		timer.Stop()
		cancel()
	}
}

// say sends one hello on a connection of its own, and returns the leader that the answer names, if any.
func (p *Producer) say(ctx context.Context, addr string, hello *wire.Up) (leader string) {
	ctx, cancel := context.WithTimeout(ctx, workWordTimeout)
	defer cancel()
	conn, err := p.cfg.Net.Ranked(link.HostRank).Dial(ctx, addr, wire.ShipService)
	if err != nil {
		return ""
	}
	closeWith(ctx, conn)
	var answer wire.Down
	for err = conn.Send(hello); err == nil && answer.Refusal == nil; {
		err = conn.Recv(&answer)
	}
	return answer.GetRefusal().GetLeader()
}

// lockedAtWork is locked for the shipper, on a host that the leader may drop while another holder of the lock waits for the disk.
func (p *Producer) lockedAtWork(f func()) {
	if p.cfg.Ack == AckLanded {
		if p.mu.TryLock() {
			p.finishLocked(f)
			return
		}
		defer p.atWork(longestWork)()
	}
	p.locked(f)
}
