package producer

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/larchpoint/plimsoll/internal/agent/shipper"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/link"
)

// The shipper says nothing while it begins an epoch, reads the cell's log or waits for the journal's lock. The leader
// would take such a host for absent, and might drop it. So if that lasts, a goroutine that needs no lock speaks for the host.

const (
	// One step of work is vouched for during longestWork, and the wait for a page of the log during longestPageWait.
	// After that, the disk or the network is taken to have failed.
	longestWork, longestPageWait = time.Minute, frameTimeout
	// workWordTimeout limits one exchange with a replica.
	workWordTimeout = time.Second
)

// atWork tells the leader that the host is running, unless the function that it returns is called soon, and until that call.
func (p *Producer) atWork() (done func()) {
	until := time.Now().Add(longestWork)
	return p.vouchWhile(func() bool { return time.Now().Before(until) })
}

// vouchWhile is atWork for as long as the work makes progress.
func (p *Producer) vouchWhile(progresses func() bool) (done func()) {
	ctx, cancel := context.WithCancel(p.ctx)
	every := shipper.WorkWordEvery(p.cfg.FenceAfter)
	timer := time.AfterFunc(every, func() {
		attempt := p.lastGreeting.Load()
		if attempt == nil || p.adopter {
			return
		}
		for addr, word := attempt.Addr, attempt.WorkWord(); ctx.Err() == nil; clock.Sleep(ctx, every) {
			if !progresses() {
				continue
			}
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

// logReading vouches for a host while it reads the cell's log, which can take many attempts.
type logReading struct {
	p        *Producer
	done     func() // nil between readings
	until    atomic.Pointer[time.Time]
	failedAt time.Time // the first failure since the last reading that ended well
}

// allow gives the reading's next step so long.
func (r *logReading) allow(longest time.Duration) {
	r.until.Store(new(time.Now().Add(longest)))
	if r.done == nil {
		r.done = r.p.vouchWhile(func() bool { return time.Now().Before(*r.until.Load()) })
	}
}

func (r *logReading) end() {
	if r.done != nil {
		r.done()
		r.done = nil
	}
}

// silenceAfter takes the reason why a reading ended, and returns how long to put off the next hello. A host that cannot
// read the log cannot raise its bound, and its hellos would keep the cell from ever dropping it.
func (r *logReading) silenceAfter(err error) time.Duration {
	if errors.Is(err, shipper.ErrReconnect) {
		r.failedAt = time.Time{}
		return 0
	}
	r.failedAt = cmp.Or(r.failedAt, time.Now())
	if time.Since(r.failedAt) < frameTimeout || r.p.cfg.Ack != AckLanded { // a brief failure may be a replica's
		return 0
	}
	r.end()
	return min(r.p.cfg.FenceAfter, longestWork) + frameTimeout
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
		defer p.atWork()()
	}
	p.locked(f)
}
