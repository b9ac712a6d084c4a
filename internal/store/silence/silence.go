// Package silence tells a leader when to look at a host that may have died. It is for the hosts that may be dropped.
//
// Dropping such a host is always safe, but it moves the host's unconfirmed events and marks the bills. So the leader must not
// take its own deafness for a host's silence. The invariants are:
//
//  1. No host is due while the leader is excused.
//  2. A host is due no sooner than the time that was last given for it.
//  3. Hearing a host costs nothing here. A healthy host falls due once in its time to be fenced, and is given a later time.
//
// All times are on the leader's boot-time clock. A Watch holds no goroutine or clock.
package silence

import (
	"cmp"
	"time"

	"github.com/google/btree"

	"github.com/larchpoint/plimsoll/event"
)

// Watch has the time at which each watched producer is next due, for one term of a leader.
type Watch struct {
	queue *btree.BTreeG[look]
	// times has the time of each producer's look in queue.
	times map[event.Producer]time.Duration
	// excusedUntil is when the leader may next believe a silence.
	excusedUntil time.Duration
	doubtedUntil time.Duration
}

type look struct {
	at time.Duration
	id event.Producer
}

// NewWatch returns a Watch of no producer.
func NewWatch() *Watch {
	const degree = 16
	earlier := func(a, b look) bool { return cmp.Or(cmp.Compare(a.at, b.at), a.id.Compare(b.id)) < 0 }
	return &Watch{queue: btree.NewG(degree, earlier), times: map[event.Producer]time.Duration{}}
}

// LookAt makes a producer due at a time, in place of any time that it had.
func (w *Watch) LookAt(id event.Producer, at time.Duration) {
	if earlier, watched := w.times[id]; watched {
		w.queue.Delete(look{earlier, id})
	}
	w.times[id] = at
	w.queue.ReplaceOrInsert(look{at, id})
}

// Excuse says that hosts may be unheard through the leader's own fault until a time.
func (w *Watch) Excuse(until time.Duration) { w.excusedUntil = max(w.excusedUntil, until) }

// Doubt says that hosts may be unheard through an overloaded network until a time. Producers still come due meanwhile.
func (w *Watch) Doubt(until time.Duration) { w.doubtedUntil = max(w.doubtedUntil, until) }

// DoubtedUntil is the latest time that Doubt was given.
func (w *Watch) DoubtedUntil() time.Duration { return w.doubtedUntil }

// Excused reports whether a host's silence may be no fault of its own.
func (w *Watch) Excused(now time.Duration) bool { return now < max(w.excusedUntil, w.doubtedUntil) }

// Due returns the producer that has been due for longest, if any is due. It stays due until LookAt or Forget.
func (w *Watch) Due(now time.Duration) (id event.Producer, due bool) {
	first, some := w.queue.Min()
	return first.id, some && first.at <= now && now >= w.excusedUntil
}

// Forget stops watching a producer.
func (w *Watch) Forget(id event.Producer) {
	w.queue.Delete(look{w.times[id], id})
	delete(w.times, id)
}
