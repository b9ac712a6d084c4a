package dst

import (
	"io"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// disposing is the shape of a run in which hosts confirm only landed events, and may be dropped.
type disposing struct {
	fenceAfter time.Duration
	// fickle says that some starts lack the flag.
	fickle bool
	// healthy says that no fault strikes a host, so none may be dropped.
	healthy bool
	// everLocal has each host that has been started without the flag.
	everLocal map[*identity]bool
}

const (
	ackTimeout = 5 * time.Second
	// leadersGrace is how long a small cell's new leader drops nobody.
	leadersGrace = 4 * time.Second
)

// RunWithDisposableHosts is Run with hosts that have --ack landed.
func RunWithDisposableHosts(seed uint64, story io.Writer) Result {
	return worldWithDisposableHosts(seed, story).play()
}

func worldWithDisposableHosts(seed uint64, story io.Writer) *world {
	w := newWorld(seed, story)
	w.disposing = &disposing{fenceAfter: pick(w, time.Second, time.Second, 2*time.Second), fickle: w.oneIn(2), everLocal: map[*identity]bool{}}
	w.plan.stormLength += leadersGrace
	w.plan.faultEvery = max(w.plan.faultEvery, 200*ms)
	w.plan.faults = append(w.plan.faults, faultNamed(pick(w, "host isolation", "host kill")), faultNamed(pick(w, "host wipe", "host power loss", "host pause")))
	if w.oneIn(3) {
		w.plan.faults = append(w.plan.faults, faultNamed("majority destroyed"))
		w.plan.stormLength += leadersGrace
	}
	return w
}

// RunWithHealthyDisposableHosts is Run with such hosts, and with faults only of the replicas and the network.
func RunWithHealthyDisposableHosts(seed uint64, story io.Writer) Result {
	w := newWorld(seed, story)
	w.disposing = &disposing{fenceAfter: 5 * time.Second, healthy: true}
	return w.withHealthyHosts().play()
}

// withHealthyHosts plans a long storm that strikes no host.
func (w *world) withHealthyHosts() *world {
	w.plan.stormLength, w.plan.faultEvery = 30*time.Second, pick(w, 500*ms, 2*time.Second, 5*time.Second)
	w.plan.faults = []fault{{"replica long pause", onReplica(func(r *replica) { r.pausedUntil = r.now + r.upTo(10*time.Second) })}, {"long pause of all replicas", (*world).pauseReplicas}}
	for _, name := range []string{"replica kill", "replica power loss", "replica stop", "replica isolation", "replica slow disk", "replica full disk", "bad network"} {
		w.plan.faults = append(w.plan.faults, faultNamed(name))
	}
	return w
}

func (w *world) pauseReplicas() string {
	until := w.now + w.upTo(10*time.Second)
	for _, r := range w.replicas {
		r.pausedUntil = until
	}
	return "all"
}

// chooseAck gives a start its flags, and returns its --fence-after.
func (h *host) chooseAck(opt *journal.Options) time.Duration {
	d := h.disposing
	if d == nil {
		return 0
	}
	opt.AckLanded = !d.fickle || !h.oneIn(3)
	if !opt.AckLanded {
		d.everLocal[h.id] = true
	}
	if d.everLocal[h.id] { // a change of mode takes a new epoch
		h.id.irregular = true
	}
	h.tell("%s has --ack landed: %t", h.name, opt.AckLanded)
	return d.fenceAfter
}

// needsNoOperator reports whether the cell must get over anything that happens to an epoch by itself.
func (w *world) needsNoOperator(p event.Producer) bool {
	id := w.check.identities[p.Host]
	disputes := func(h *host) bool { return h.id == id && h.disputes(p.Epoch) }
	return w.disposing != nil && !w.disposing.everLocal[id] && w.check.current.earlier == nil && !slices.ContainsFunc(w.hosts, disputes)
}

// disputes reports whether an epoch is stranded by a journal with events of which nothing can show whether they have landed. Those
// stall by name in either mode: forgetting their ids could land them twice, and keeping the ids could confirm them falsely.
func (h *host) disputes(epoch event.Epoch) bool {
	if h.agent == nil || !slices.Contains(h.shipper.Status().Stranded, epoch) {
		return false
	}
	return slices.ContainsFunc(h.journal.State().Past, func(p journal.Past) bool {
		return len(p.Enrolment.Disputed.Without(p.Enrolment.Runs.Of(runs.Repeats))) > 0
	})
}

// answerLanded answers an append that has been synced and must also land. It reports whether the caller has stopped waiting.
func (h *host) answerLanded(a pendingAppend) (ended bool) {
	landed, err := h.shipper.Confirmed(a.confirmation)
	if !landed {
		if ended = err != nil || h.now >= a.calledAt+ackTimeout; ended {
			h.reached["append not landed"]++
		}
		return ended
	}
	for i, f := range a.facts {
		h.check.confirmedLanded(f, a.saved[i])
		h.saved = append(h.saved, f)
	}
	return true
}

// confirmedLanded takes the result of such an append, which must say where the event is in the cell.
func (c *checker) confirmedLanded(f *fact, saved journal.Saved) {
	var places []place
	for h := c.current; h != nil; h = h.earlier {
		if at, landed := h.landed[f]; landed {
			places = append(places, at)
		}
	}
	// Only its record says what a correction of the clock made of an event.
	timeUnknown := saved.Duplicate && (f.host.trimmed || f.damaged) && f.stamp.mayBeShifted()
	there := func(at place) bool {
		return at.Epoch == saved.Epoch && at.seq == saved.Seq && (at.time == saved.Time || timeUnknown)
	}
	switch {
	case f.saved.Seq != 0 && !f.saved.Duplicate && !saved.Duplicate: // a retry may be answered before its first try
		fail("P1", "%v was saved again, as %+v", f, saved)
	case len(places) == 0 && !c.current.hasLoss(f.host):
		fail("P11", "%v is confirmed as %+v, and has not landed", f, saved)
	case len(places) > 0 && !slices.ContainsFunc(places, there) && !f.host.copied && !f.host.backedUp:
		fail("P11", "%v is confirmed as %+v, and has landed as %v seq %d at %s", f, saved, places[0].Producer, places[0].seq, show(places[0].time))
	case saved.Moved && saved.Epoch > 1:
		c.reached["append confirmed, moved, under a later epoch"]++
	}
	if f.saved.Seq == 0 {
		f.confirmedLanded = true
		c.confirmed(f, saved)
	}
}

// hasLoss reports whether an operator has declared a loss for a host. A retry of a lost event is still a duplicate.
func (h *history) hasLoss(id *identity) bool {
	return slices.ContainsFunc(h.producers, func(p *producer) bool { return p.Host == id.name && p.loss != nil })
}

// drop checks that a producer's drop leaves no confirmed event behind.
func (h *history) drop(p *producer, index uint64, n *wire.Notice) {
	c := h.check
	id := c.identities[p.Host]
	switch {
	case c.disposing == nil:
		fail("P6", "%v is dropped, though it confirms at its own disk", p.Producer)
	case c.disposing.healthy:
		fail("P11", "%v is dropped, though it is healthy", p.Producer)
	case event.Seq(n.Loss.LandedSeq) != p.seq || event.Time(n.Loss.From) != p.bound:
		fail("P11", "the drop of %v, at seq %d and bound %s, is given as %v", p.Producer, p.seq, show(p.bound), n.Loss)
	}
	p.left, p.drop, p.lostAt = true, n.Loss, index
	id.irregular = true
	c.reached["producer dropped"]++
	if h.earlier != nil {
		c.reached["producer dropped after a recovery"]++
	}
	stillHeld := slices.ContainsFunc(h.producers, func(other *producer) bool { return other.Host == p.Host && !other.left })
	if h != c.current || stillHeld || id.copied || id.backedUp || h.hasLoss(id) {
		return // the calm looks for these events
	}
	for _, f := range c.facts {
		if f.host == id && f.saved.Seq != 0 && f.saved.Epoch <= p.Epoch && h.find(event.Producer{Host: p.Host, Epoch: f.saved.Epoch}) != nil && !h.has(f) {
			fail("P11", "%v is dropped, and %v has not landed", p.Producer, f)
		}
	}
}

// checkDrops fails a sealed window that does not list exactly the drops which overlap it.
func (h *history) checkDrops(m cell.Manifest) {
	for _, p := range h.producers {
		listed := slices.ContainsFunc(m.Drops, func(d cell.Drop) bool { return d.Producer == p.Producer })
		overlaps := p.drop != nil && p.lostAt < m.ToCursor.Index && event.Time(p.drop.From) < m.End && event.Time(p.drop.To) >= m.Start
		if listed != overlaps {
			fail("P11", "the window at %s lists the drop of %v: %t, want %t", show(m.Start), p.Producer, listed, overlaps)
		}
	}
}

// tellsOfDrop reports whether a reader of level 1 must stop at an entry, because it would take a drop there for a loss.
func tellsOfDrop(e *wire.Entry) bool {
	drops := func(n *wire.Notice) bool { return n.Loss.GetDropped() }
	return slices.ContainsFunc(e.Notices, drops) || slices.ContainsFunc(e.Losses, (*wire.Loss).GetDropped)
}
