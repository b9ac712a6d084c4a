package dst

import (
	"io"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
)

// cutting is what a run keeps if its biller closes at the cutoff. Its other readers go by the watermark.
type cutting struct {
	// unwellAt is nil unless the storms strike no host. It then has when each host was last down, recovering from a full journal,
	// or on a link that can go for seconds without a message. Only such a host may be passed, from about then.
	unwellAt map[string]event.Time
	// seen is the highest cutoff that the reader has been given.
	seen event.Time
	// closed and sealed are that cutoff and the published watermark when the cell was recovered.
	closed, sealed event.Time
}

// cutWithin is the most that the cutoff may trail the time while a host is cut off.
const cutWithin = 3500 * ms

// RunWithCutoff is Run with hosts that stay away for long enough to be passed, and a biller that closes at the cutoff.
func RunWithCutoff(seed uint64, story io.Writer) Result { return worldWithCutoff(seed, story).play() }

func worldWithCutoff(seed uint64, story io.Writer) *world {
	w := newWorld(seed, story)
	if seed%5 == 0 {
		w = worldWithDisposableHosts(seed, story)
		w.disposing.fenceAfter = 4 * time.Second
	}
	w.cutting = new(cutting)
	w.plan.hosts, w.plan.rounds = pick(w, 1, 2, 2, 3), 1
	w.plan.stormLength, w.plan.faultEvery = 10*time.Second+w.upTo(6*time.Second), pick(w, 500*ms, time.Second)
	w.plan.faults = slices.DeleteFunc(w.plan.faults, func(f fault) bool { return f.name == "majority destroyed" })
	w.plan.faults = append(w.plan.faults, fault{"host absence", onHost((*host).stayAway)})
	w.after(time.Second+w.upTo(4*time.Second), func() {
		if present := w.present(); w.stormy && len(present) > 0 {
			pick(w, present...).stayAway()
		}
	})
	if seed%2 == 0 { // late in the storm, when hosts have been passed
		w.rot.planned = w.oneIn(4)
		w.plan.index = w.plan.index && !w.rot.planned
		from := 5*time.Second + w.upTo(5*time.Second)
		w.often(300*ms, func() {
			if w.stormy && w.now > from {
				if struck := w.destroyMajority(); struck != "" {
					w.tell("FAULT majority destroyed: %s", struck)
				}
			}
		})
	}
	return w
}

// RunWithHealthyHosts is Run with faults only of the replicas and the network.
func RunWithHealthyHosts(seed uint64, story io.Writer) Result {
	w := newWorld(seed, story)
	w.cutting = &cutting{unwellAt: map[string]event.Time{}}
	w.often(ms, func() {
		for _, h := range w.present() {
			if h.process == nil || h.journal.AwaitsRetries(h.clock()) || w.loss > 0.1 || h.hasThinLink() {
				w.cutting.unwellAt[h.id.name] = w.trueTime()
			}
		}
	})
	return w.withHealthyHosts().play()
}

// hasThinLink is also true after a calm, while a block that set out before it is still on its way.
func (h *host) hasThinLink() bool {
	return h.blockTime > 0 || h.ship != nil && h.now < h.ship.peer.blockEnd
}

func (h *host) stayAway() {
	d := 3*time.Second + h.upTo(5*time.Second)
	h.tell("%s is away for %v", h.name, d)
	h.isolateFor(d)
	if h.oneIn(3) {
		pick(h.world, h.kill, h.powerLoss)()
	}
}

func (w *world) sawCutoff(to cell.Cursor) {
	if c := w.cutting; c != nil {
		c.seen = max(c.seen, w.check.lives[to.Life].entries[to.Index-1].cutoff)
	}
}

// publishedAtCutoff is the --watermark of `cell recover`. An operator who has the bills may leave it to those to raise it.
func (w *world) publishedAtCutoff() event.Time {
	c := w.cutting
	c.closed, c.sealed = max(c.seen, w.check.published), w.check.published
	if !w.bills.withheld && w.plan.replicas == 3 {
		return c.sealed
	}
	return c.closed
}

// billedAt is the time by which a landed event is in the biller's windows.
func (h *history) billedAt(f *fact) event.Time {
	if h.check.cutting != nil {
		return h.cuts.due[f]
	}
	return h.landed[f].time
}

// completeBefore is the complete_through of the last window that the biller had closed in the earlier life.
func (h *history) completeBefore() event.Time {
	before := h.billedBefore()
	if h.check.cutting == nil || h.earlier == nil {
		return before
	}
	if cut, listed := h.earlier.cuts.made[before.Add(-window)]; listed {
		return cut.CompleteThrough.Window(window)
	}
	return before
}

// checkCutoffKeepsUp follows the last calm. It cuts off one host of a cell that has nothing else wrong, and lets that host return.
func (w *world) checkCutoffKeepsUp() {
	w.runFor(leadersGrace + time.Second)
	present := w.present()
	troubled := func(h *host) bool { return h.id.irregular || h.id.badClock || h.adopt || !h.process.alive() }
	if h := w.check.current; len(present) < 2 || slices.ContainsFunc(present, troubled) || w.cellClockWrong || w.plan.storeBytes > 0 || w.cutting.unwellAt != nil ||
		h.watermark < w.trueTime().Add(-time.Second) {
		return
	}
	const absence = 6 * time.Second
	away := pick(w, present...)
	w.tell("ABSENCE of %s", away.name)
	away.isolateFor(absence)
	for end := w.now + absence + 2*time.Second; w.now < end; w.runFor(50 * ms) {
		if cutoff := w.check.current.cuts.cutoff; cutoff < w.trueTime().Add(-cutWithin) {
			fail("cutoff", "it stands at %s, though only %s is away", show(cutoff), away.name)
		}
	}
	w.reached["cutoff kept up through an absence"]++
	w.calm()
}

// lackOfProof says if the last window to be cut was not complete. Only the next cut can show that the passed hosts have landed.
func (h *history) lackOfProof() string {
	if cut := h.cuts.made[h.cuts.cutoff.Window(window).Add(-window)]; cut.CompleteThrough < cut.End {
		return "the last cut is complete only through " + show(cut.CompleteThrough)
	}
	return ""
}
