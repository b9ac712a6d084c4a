package dst

import (
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
)

// keepsID reports whether a retry with no time is sure to be known. Damage may take both an id's record and its
// log, and a copy or a backup may hold an unconfirmed first try that this disk has lost.
func (h *host) keepsID(f *fact) bool {
	return !h.id.flipped && (!h.id.copied && !h.id.backedUp || slices.Contains(h.saved, f))
}

// noteID records whether the id of an event that has just been taken must land with it, or must not.
func (h *host) noteID(f *fact) {
	f.idStays, f.idShips = f.idStays || h.localIDs, f.idShips || !h.localIDs
}

// retry appends an event with an id, and again later, whatever has become of the first call.
func (h *host) retry() {
	f := h.newFact()
	for f.event.Type == event.Note { // which has no id
		f = h.newFact()
	}
	f.event.ID = f.event.Sandbox
	h.append(f)
	happened := h.clock().Wall
	f.retryTime = &dating{stamp: h.circumstances(), happened: h.trueTime(), fromWall: true, shown: h.showing}
	h.after(h.while(), func() {
		if p := h.process; p != nil && !h.adopt {
			p.after(0, func() {
				if h.keepsID(f) {
					if f.saved.Seq != 0 && h.oneIn(2) { // as a daemon does that has lost the answer
						h.retryDated(f, happened)
					}
					h.append(f)
				}
			})
		}
	})
	h.retryOnEveryDisk(f, happened, nil, false, 6)
}

// retryOnEveryDisk sends a confirmed event, with its time, to each journal of its host that must not save it again. That
// is one that has saved it, however damaged, and one that has been welcomed since it landed, or whose
// session has outlasted that epoch. Any other may save it, and must not land it.
// earlier is the agents that were running when it was seen to have landed, and left says that its epoch has left.
func (w *world) retryOnEveryDisk(f *fact, happened event.Time, earlier map[*agent]bool, left bool, rounds int) {
	w.after(1500*time.Millisecond, func() {
		at, landed := w.check.current.landed[f]
		if !landed || w.check.current.earlier != nil {
			earlier = nil
		} else if earlier == nil {
			earlier = map[*agent]bool{}
			for _, h := range w.hosts {
				earlier[h.agent] = true
			}
		}
		for _, h := range w.hosts {
			if h.id != f.host || h.process == nil || h.adopt || f.saved.Seq == 0 || !h.id.irregular && !h.id.copied {
				continue
			}
			h.process.after(0, func() {
				switch status := h.shipper.Status(); {
				case slices.Contains(h.saved, f):
					h.retryDated(f, happened)
				case earlier != nil && (!status.Connected || earlier[h.agent] && !left) && h.cellKeepsAll():
					h.retryCutOff(f, happened)
				case earlier == nil || earlier[h.agent] && !left || !status.Connected || status.Problem != "":
				case h.sleptThroughSessionEnd():
					if h.cellKeepsAll() {
						h.retryCutOff(f, happened)
					}
				case happened > at.time.Add(maxSkew) && w.hasExpired(f): // it is then just like a fresh event
				default:
					w.reached["retry on a journal that lacks its first try"]++
					h.retryDated(f, happened)
				}
			})
		}
		if rounds > 1 {
			w.retryOnEveryDisk(f, happened, earlier, earlier != nil && w.check.current.find(at.Producer).left, rounds-1)
		}
	})
}

// sleptThroughSessionEnd reports whether the leader ended the host's session while the host was frozen, paused or suspended.
// The shipper still says that it is connected, but the host has been cut off since it last heard from the leader.
func (h *host) sleptThroughSessionEnd() bool {
	frozen := h.lostTime != h.lostTimeShown
	paused := h.now-h.ship.heardAt > h.shipper.Silence() // a process that was running would have disconnected by now
	// A message from before a suspension can arrive just after it.
	justWoke := h.asleep.until > 0 && h.now-h.asleep.until <= h.shipper.Silence()
	endedInSleep := h.asleep.from <= h.ship.peer.closedAt && h.ship.peer.closedAt <= h.asleep.until
	return h.ship.peer.closed && (frozen || paused || justWoke && endedInSleep)
}

func (w *world) cellKeepsAll() bool { return w.plan.retain == forever }

// hasExpired reports whether some replica, which a journal may have read, has dropped the entry in which an event landed.
func (w *world) hasExpired(f *fact) bool {
	has := func(c committed) bool { return slices.ContainsFunc(c.rows, func(r row) bool { return r.fact == f }) }
	index := uint64(slices.IndexFunc(w.check.current.entries, has) + 1)
	return !w.cellKeepsAll() && slices.ContainsFunc(w.replicas, func(r *replica) bool { return r.core != nil && source{replica: r}.FirstIndex() > index })
}

// retryCutOff is retryDated for a journal that may not know the first try yet. The history fails one that lands twice.
func (h *host) retryCutOff(f *fact, happened event.Time) {
	events, saved := []event.Event{f.event}, make([]journal.Saved, 1)
	events[0].Time = happened
	if _, err := h.journal.Append(events, saved, h.clock()); err == nil && !saved[0].Duplicate {
		h.noteSavedAgain(f, happened, saved[0])
		h.reached["retry saved again while cut off"]++
	}
}

// retryDated sends a confirmed event again, with the time that its first try left out. It may be refused as too old.
func (h *host) retryDated(f *fact, happened event.Time) {
	events, saved := []event.Event{f.event}, make([]journal.Saved, 1)
	events[0].Time = happened
	_, err := h.journal.Append(events, saved, h.clock())
	if err == nil && !saved[0].Duplicate && h.mustTakeForNew(f, happened) {
		h.noteSavedAgain(f, happened, saved[0])
		h.reached["retry saved again after damage"]++
		return
	}
	if err == nil && !saved[0].Duplicate && h.hasExpired(f) && !slices.Contains(h.saved, f) && h.hasShownAgain(happened) && h.lostID(f) {
		h.noteSavedAgain(f, happened, saved[0])
		f.untraceable++
		return
	}
	if cell.CodeOf(err) == cell.IDConflict || err == nil && !saved[0].Duplicate {
		fail("P1", "a retry of %v with its true time got %+v and %v on %s", f, saved[0], err, h.name)
	}
	h.reached["retry with its true time"]++
}

// mustTakeForNew reports whether a retry is just like a fresh event: this disk has lost its id, and the wall clock
// has shown its time again since the journal was opened. It must still land only once.
func (h *host) mustTakeForNew(f *fact, happened event.Time) bool {
	return f.damaged && h.hasShownAgain(happened) && h.lostID(f)
}

// hasShownAgain reports whether the wall clock has shown a time since the journal was opened.
func (h *host) hasShownAgain(t event.Time) bool {
	now := h.clock()
	return now.Wall.Add(h.openedAt-now.Boot) <= t && t <= now.Wall.Add(maxSkew)
}
