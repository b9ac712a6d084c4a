// Package supply lets one follower, the supplier, pack for a whole cell. The other replicas copy its packed segments and
// volumes, which costs a small part of making them. A replica packs for itself whatever no peer supplies in time, so
// replicas need not agree on who the supplier is. See journal/510-one-replica-packs.md.
//
// A replica deletes its own entries only for a file that matches its seglog.Receipt, and a receipt that matches those entries.
// It also decodes a packed segment, and checks every landing against its own. That would cost most of a packing for a volume,
// so there it relies on the check that the supplier made.
package supply

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/larchpoint/plimsoll/internal/store/pack"
	"github.com/larchpoint/plimsoll/internal/store/seglog"
)

const (
	// DefaultPatience outlasts an election, so that a new leader does not begin to pack.
	DefaultPatience = 10 * time.Second
	// After a failure of its own, a replica is unwilling for this many times Worker.Patience. A peer that fails to send a file is ignored as long.
	restFactor = 6
	// A supplier is stuck once it has done no work for this many times Worker.Patience.
	stuckFactor = 12
	// maxReceipts is how many of its newest files a replica offers.
	maxReceipts = 256
	// So few closed segments may always wait for the supplier, as the replicas' segments end at different entries.
	fewSegments = 3
)

// Standing is what a replica tells its peers about its packing.
type Standing struct {
	// Willing is true of a follower that is able to pack for the cell, and Busy while it has a volume under way for the cell.
	Willing, Busy bool
	// Settled is the last entry before any that the replica may still pack.
	Settled uint64
	// Steps counts the Steps that found work, so that peers can tell a slow supplier from a stuck one.
	Steps uint64
	// Receipts are for the files that the replica has made or taken since it started, oldest first.
	Receipts []seglog.Receipt
}

// Peer is another replica that has answered lately.
type Peer struct {
	Addr string
	Standing
}

// outranks reports whether p rather than o should be the supplier. A volume that is under way is not wasted.
func (p Peer) outranks(o Peer) bool {
	switch {
	case !p.Willing || !o.Willing:
		return p.Willing
	case p.Busy != o.Busy:
		return p.Busy
	}
	return p.Addr < o.Addr
}

// Situation is what a Step goes by.
type Situation struct {
	Now time.Duration // on a clock that never steps
	// Through is the last entry that may be packed. It is committed.
	Through uint64
	// Room is how many bytes of segments may wait for a supplier that is making progress. Two volumes' worth always may.
	Room int64
	// Shared is false if the replica must pack for itself and for nobody else.
	Shared   bool
	Follower bool
	Peers    []Peer
}

// Worker shrinks one replica's log, by packing it or by taking files from peers. Only Standing, Offers and Origin may overlap other calls.
type Worker struct {
	Addr   string
	Packer pack.Packer
	// Patience is how long a replica that is not a follower waits for some supplier to appear.
	Patience time.Duration
	// Fetch returns what a peer's seglog.Log.Export does, which is nil if the peer no longer has the file.
	Fetch func(addr string, first uint64, parts int) (*seglog.Packed, error)
	// Ended is told of the end of each attempt to take a file. The error is nil if the file was taken.
	Ended func(addr string, file seglog.Receipt, err error)

	progress
	standing  atomic.Pointer[Standing]
	lastTaken atomic.Pointer[origin]
}

// progress is what a Worker knows about one log.
type progress struct {
	log       *seglog.Log
	receipts  []seglog.Receipt
	taking    *taking
	tried     map[seglog.Receipt]bool
	ignored   map[string]time.Duration // until when, by peer
	restUntil time.Duration            // the replica is unwilling before this time
	waitUntil time.Duration            // for a supplier to appear
	alone     bool                     // the replica waits for no supplier, and may be the supplier itself
	overdue   uint64                   // the entries up to this one have waited too long for a supplier
	steps     uint64                   // see Standing
	watched   Peer                     // the supplier, as it was when it last made progress
	stuckAt   time.Duration            // when that supplier will count as stuck
	limit     uint64                   // the last entry that the Packer was allowed
}

// Step packs one segment or takes one part of a file, and reports whether there was any such work. It may block
// for seconds. After an error, which can be a *seglog.DamageError, the log has the same entries as before.
func (w *Worker) Step(log *seglog.Log, s Situation) (more bool, err error) {
	if log != w.log {
		w.Close()
		w.progress = progress{log: log, ignored: map[string]time.Duration{}, waitUntil: s.Now + w.Patience}
		w.Packer.Made = w.offer
		w.lastTaken.Store(nil)
	}
	s.Peers = slices.DeleteFunc(slices.Clone(s.Peers), func(p Peer) bool { return !s.Shared || s.Now < w.ignored[p.Addr] })
	w.overdue = min(w.overdue, log.LastIndex()) // a recovery may have cut the log
	w.limit = w.ownShare(s)
	w.chooseFile(s)
	if w.taking != nil {
		more, err = true, w.take(s.Now)
	} else {
		more, err = w.Packer.Step(log, w.limit)
	}
	if _, damaged := errors.AsType[*seglog.DamageError](err); err != nil && !damaged {
		w.restUntil = s.Now + restFactor*w.Patience
	}
	if more && err == nil {
		w.steps++
	}
	standing := w.role(s)
	standing.Settled, standing.Receipts = w.Packer.Waiting(log)[0].First-1, w.receipts
	w.standing.Store(&standing)
	return more, err
}

func (w *Worker) role(s Situation) Standing {
	willing := s.Shared && s.Follower && s.Now >= w.restUntil
	return Standing{Willing: willing, Busy: willing && w.alone && w.Packer.WritingVolume(), Steps: w.steps}
}

// ownShare returns the last entry that the replica should not expect any new file for.
func (w *Worker) ownShare(s Situation) uint64 {
	supplier := Peer{w.Addr, w.role(s)}
	for _, p := range s.Peers {
		if p.outranks(supplier) {
			supplier = p
		}
	}
	if supplier.Willing {
		w.waitUntil = s.Now + w.Patience
	}
	if supplier.Addr != w.watched.Addr || supplier.Steps != w.watched.Steps {
		w.watched, w.stuckAt = supplier, s.Now+stuckFactor*w.Patience
	}
	waiting := w.Packer.Waiting(w.log)
	if s.Shared && w.tooMany(waiting[:len(waiting)-1], s) {
		w.overdue = s.Through
	}
	wasAlone := w.alone
	w.alone = supplier.Addr == w.Addr && (supplier.Willing || !s.Shared || s.Now >= w.waitUntil)
	if w.alone {
		return s.Through
	}
	if wasAlone {
		w.Packer.Close() // a new leader needs its cores and memory at once
	}
	return min(s.Through, max(supplier.Settled, w.overdue, waiting[0].First-1))
}

// tooMany reports whether the closed segments that could be packed should wait for the supplier no longer.
// A supplier that is only slow is awaited while there is room, since a leader that packed would be no quicker, and would delay the close.
func (w *Worker) tooMany(waiting []seglog.Segment, now Situation) bool {
	allowed := 2 * w.Packer.VolumeBytes
	if now.Now < w.stuckAt {
		allowed = max(allowed, now.Room)
	}
	count, bytes := 0, int64(0)
	for _, s := range waiting {
		if s.Last <= now.Through {
			count++
			bytes += s.Bytes
		}
	}
	return count > fewSegments && bytes > allowed
}

func (w *Worker) offer(file seglog.Receipt) {
	kept := w.receipts[max(0, len(w.receipts)+1-maxReceipts):]
	w.receipts = append(slices.Clip(kept), file) // a copy, since a published Standing has the old list
}

// Standing returns the replica's standing as of the last Step, with the receipts of the files that begin after an entry.
func (w *Worker) Standing(after uint64) (s Standing) {
	if published := w.standing.Load(); published != nil {
		s = *published
	}
	s.Receipts = slices.DeleteFunc(slices.Clone(s.Receipts), func(r seglog.Receipt) bool { return r.First <= after })
	return s
}

// Offers reports whether the replica has made or taken a file.
func (w *Worker) Offers(file seglog.Receipt) bool {
	return slices.Contains(w.Standing(0).Receipts, file)
}

// Taking reports whether a file is partly copied.
func (w *Worker) Taking() bool { return w.taking != nil }

// Final returns the last entry up to which the closed segments stay as they are. It holds after a Step that found no work.
func (w *Worker) Final() uint64 { return w.Packer.Settled(w.limit) }

// Close gives up the volume that is being written or copied.
func (w *Worker) Close() {
	w.Packer.Close()
	w.endTaking()
}
