package intake

import (
	"cmp"
	"time"

	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/store/draft"
	"github.com/larchpoint/plimsoll/internal/store/fanout"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// Copies multiply a host's upload, so the leader asks for them only once backlog queues for its
// links to the followers, and only for as long as more then lands than did without them.
const (
	queuesAt                 = 6 // backlog queues if one part in so many of the credit waits for the log
	directTrial, copiesTrial = 300 * time.Millisecond, 2 * time.Second
	leastRest, longestRest   = time.Second, 30 * time.Second

	// A block waits this long for its copies to be reported. Then it goes whole to those that lack it.
	// The credit is at least what landed in that time without copies, so late ones cost nothing.
	copyPatience = 250 * time.Millisecond
	// Beyond that it is what lands in creditTurn. More would only wait in the network, ahead of live events.
	creditTurn                      = 80 * time.Millisecond
	leastCopyCredit, mostCopyCredit = 8 << 20, 64 << 20
	// A host whose block was slow to arrive is asked for no copies for this long.
	thinFor = 20 * time.Second
)

type fanState int

const (
	direct   fanState = iota // hosts send to the leader alone
	draining                 // copies are asked for, and what lands was still queued without them
	copying
)

// fan decides whether hosts copy their backlog to the followers.
type fan struct {
	state      fanState
	since      time.Duration // when it last began copying
	trialAt    time.Duration // when the present trial began
	queued     bool          // backlog was queueing then
	landed     int           // bytes of backlog, since then
	rate       float64       // bytes a second, in the last trial
	directRate float64       // and in the last without copies
	rest       time.Duration // after copies that gained nothing; it doubles
	restUntil  time.Duration
}

// judge ends a trial if it is over. queued is the bytes that wait for the log.
func (f *fan) judge(backlog bool, queued int, now time.Duration) {
	elapsed, queues := now-f.trialAt, queued >= creditBudget/queuesAt
	rate := float64(f.landed) / elapsed.Seconds()
	switch {
	case !backlog:
		f.state = direct
	case f.state == direct && elapsed < directTrial, f.state == copying && elapsed < copiesTrial:
		return
	case f.state == direct && f.queued && queues && now >= f.restUntil:
		// The trial goes on, as commits come in lumps and the longer one measures better.
		f.state, f.rate, f.directRate = draining, rate, rate
		return
	case f.state == direct:
	case f.state == draining && int64(queued) > f.credit():
		f.rate, f.directRate = rate, rate
		return
	case f.state == draining:
		f.state, f.since = copying, now
	case rate > f.directRate:
		f.rest = 0
	default:
		f.rest = min(max(2*f.rest, leastRest), longestRest)
		f.state, f.restUntil = direct, now+f.rest
	}
	f.trialAt, f.queued, f.landed, f.rate = now, queues, 0, rate
}

func (f *fan) credit() int64 {
	if f.state == direct {
		return creditBudget
	}
	credit := int64(max(f.directRate*copyPatience.Seconds(), f.rate*creditTurn.Seconds()))
	return min(max(credit, leastCopyCredit), mostCopyCredit)
}

func (c *Core) judgeFan(now clock.Now) {
	t := c.term
	t.fan.judge(len(t.wanting) > 0 && t.room == ample, t.queuedBytes, now.Boot)
	t.throttle.forCopies = 0
	if t.fan.state == copying {
		t.throttle.forCopies = copiedInFlight
	}
}

func (c *Core) fansOut() bool {
	return c.term.copies != nil && (c.term.fan.state != direct || c.cfg.AlwaysFanOut)
}

// credit is the backlog that may be on its way or queued.
func (c *Core) credit() int64 { return cmp.Or(c.cfg.Credit, c.term.fan.credit()) }

// copyTo lists the followers to which a session should copy its backlog.
func (c *Core) copyTo(s *Session, now clock.Now) []string {
	// Before the copying began, it may have been the leader's own link that was crowded.
	thin := s.slowUntil > c.term.fan.since+silentAfter && now.Boot < s.slowUntil+thinFor
	if !c.fansOut() || !s.wanting || thin {
		return nil
	}
	return c.term.copies.InStep()
}

// awaitsCopies reports whether a backlog batch had better wait for the followers.
func (c *Core) awaitsCopies(b *batch, now clock.Now) bool {
	copies := c.term.copies
	if copies == nil || len(b.CopiedTo) == 0 {
		return false
	}
	return copies.Pauses() || now.Boot-b.queuedAt < copyPatience && copies.Awaits(b.digest, b.CopiedTo)
}

// copied is a landing of a draft whose block has copies.
type copied struct {
	landing int
	digest  fanout.Digest
}

// placeCopies tells the board where the encoded draft has those blocks.
func (d *filling) placeCopies(board *fanout.Board, data []byte) {
	if board == nil || len(d.copied) == 0 {
		return
	}
	offsets, err := entry.BlockOffsets(data)
	draft.Must(err)
	for _, b := range d.copied {
		board.Place(fanout.Piece{Digest: b.digest, Offset: offsets[b.landing], Size: len(d.Entry.Batches[b.landing].Block)})
	}
}
