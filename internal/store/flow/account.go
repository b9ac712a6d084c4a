package flow

import (
	"cmp"
	"container/heap"
	"iter"
	"time"

	"github.com/larchpoint/plimsoll/internal/store/ledger"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// Account is the backlog and the credit of one session, of type S. It counts bytes by wire.Batch.Load.
// The zero Account has no backlog.
type Account[S any] struct {
	session S
	// producer is the session's row in the head ledger. Its bound orders the accounts.
	producer *ledger.Producer
	// credit is the total that the host has been allowed to send in this session, and received is the total that it has sent.
	credit, received int64
	// reported is the backlog that the host last said it had yet to send.
	reported uint64
	// queued and queuedBatches measure the backlog that has been received and waits for an entry.
	queued        int64
	queuedBatches int
	// lastBlock is the size of the last batch of backlog.
	lastBlock int64
	// activeAt is the boot time of the last grant or batch of backlog.
	activeAt time.Duration
	// listed is true while the account is in Backlog.wanting.
	listed bool
	// passed is true while windows are being billed without the producer.
	passed bool
	// Turn matters only while the account yields.
	Turn   Turn
	closed bool
}

// NewAccount returns the account of a session that has been admitted to ship under a producer.
func NewAccount[S any](session S, producer *ledger.Producer) Account[S] {
	return Account[S]{session: session, producer: producer}
}

// Report notes how much backlog the host says that it has yet to send.
func (a *Account[S]) Report(bytes uint64) { a.reported = bytes }

// Receive spends credit on a batch of backlog that has arrived.
func (a *Account[S]) Receive(bytes int, now clock.Now) {
	a.received += int64(bytes)
	a.lastBlock, a.activeAt = int64(bytes), now.Boot
}

// Enqueue notes that a batch of backlog waits for an entry.
func (a *Account[S]) Enqueue(bytes int) {
	a.queued += int64(bytes)
	a.queuedBatches++
}

// Dequeue notes that an entry has taken a batch of backlog.
func (a *Account[S]) Dequeue(bytes int) {
	a.queued -= int64(bytes)
	a.queuedBatches--
}

// Close notes that the session has ended. The next round of grants drops the account.
func (a *Account[S]) Close() { a.closed = true }

// SetPassed says whether windows are being billed without the producer. Its backlog then goes after those that a bill waits for.
func (a *Account[S]) SetPassed(passed bool) { a.passed = passed }

// Yields reports whether the account has a large backlog, for which no bill waits.
func (a *Account[S]) Yields() bool { return a.passed && !a.small() }

// Credit is the total that the host may send in this session.
func (a *Account[S]) Credit() uint64 { return uint64(a.credit) }

// HasBacklog reports whether the session is open, and has backlog on its host or in the leader's queue.
func (a *Account[S]) HasBacklog() bool { return !a.closed && (a.reported > 0 || a.queuedBatches > 0) }

// sitting reports whether the host has left credit unused for longer than creditLease.
func (a *Account[S]) sitting(now clock.Now) bool {
	return a.credit > a.received && now.Boot-a.activeAt > creditLease
}

// charge is what the account takes from the budget. Any unused credit at all lets a host send a whole block.
func (a *Account[S]) charge(now clock.Now) int64 {
	if a.credit <= a.received || a.sitting(now) {
		return a.queued
	}
	return a.queued + int64(min(uint64(max(a.credit-a.received, a.lastBlock)), a.reported))
}

func (a *Account[S]) small() bool { return a.reported <= leastShare && a.queued <= leastShare }

// compare puts the oldest bound first, except that small backlogs go before the rest. A live host that has
// stalled for a few seconds would otherwise wait for the whole return of many hosts. Those that yield go last,
// and among them those that have begun a turn go first.
func (a *Account[S]) compare(b *Account[S]) int {
	return cmp.Or(cmp.Compare(a.rank(), b.rank()), cmp.Compare(a.producer.Bound, b.producer.Bound))
}

func (a *Account[S]) rank() int {
	switch {
	case a.small():
		return 0
	case a.passed && a.Turn.Lasts():
		return 2
	case a.passed:
		return 3
	}
	return 1
}

// InOrder yields the session whose backlog should land next, again and again. The caller takes one batch each time,
// which may change the order. A session drops out once offers is false for it. InOrder takes over the slice.
func InOrder[S any](accounts []*Account[S], offers func(S) bool) iter.Seq[S] {
	return func(yield func(S) bool) {
		h := accountHeap[S](accounts)
		heap.Init(&h)
		for len(h) > 0 {
			switch first := h[0].session; {
			case !offers(first):
				heap.Pop(&h)
			case yield(first):
				heap.Fix(&h, 0)
			default:
				return
			}
		}
	}
}

type accountHeap[S any] []*Account[S]

func (h accountHeap[S]) Len() int           { return len(h) }
func (h accountHeap[S]) Less(i, j int) bool { return h[i].compare(h[j]) < 0 }
func (h accountHeap[S]) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *accountHeap[S]) Push(a any)        { *h = append(*h, a.(*Account[S])) }
func (h *accountHeap[S]) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
