package dst

import (
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// crawl makes disks or links slow and keeps them so. The leader dies and a host restarts, and the
// cell must go on all the same, with no operator.
func (w *world) crawl() {
	w.awaitStops()
	name := pick(w, "slow disks", "distant replicas", "thin links")
	w.tell("CRAWL %s", name)
	w.reached["progress with "+name]++
	w.victimStruck = false
	switch name {
	case "slow disks":
		slow := pick(w, 300*ms, 600*ms, 1200*ms)
		for _, r := range w.replicas {
			r.diskFloor = pick(w, 0, slow, slow)
		}
	case "distant replicas":
		w.distance = pick(w, 150*ms, 400*ms)
	case "thin links":
		w.blockTime = 3*time.Second + w.upTo(3*time.Second)
	}
	w.runFor(w.upTo(time.Second))
	dead := w.leader()
	if dead != nil {
		dead.off = true
		dead.kill()
	}
	if hosts := w.present(); len(hosts) > 0 {
		pick(w, hosts...).kill()
	}
	w.awaitProgress()

	w.distance, w.blockTime = 0, 0
	for _, r := range w.replicas {
		r.diskFloor = 0
	}
	if dead != nil {
		dead.off = false
	}
}

// awaitStops waits until every replica that has been signalled to stop has restarted and serves. A signal that
// reaches a paused process is handled at the pause's planned end, even if a calm has cut the pause short.
// So the replica may be stopping, or already down.
func (w *world) awaitStops() {
	stopping := func(r *replica) bool { return r.process.alive() && r.process.stopping }
	if slices.ContainsFunc(w.replicas, stopping) {
		w.reached["stop that outlasts a calm"]++
	}
	w.await(func() string {
		if slices.ContainsFunc(w.replicas, stopping) {
			return "a replica does not stop"
		}
		return w.lackOfReplicas()
	})
}

// awaitProgress waits for a new commit, and for the watermark to pass the present unless something
// other than slowness may hold it.
func (w *world) awaitProgress() {
	h, goal := w.check.current, w.trueTime()
	last := h.last()
	excused := w.plan.storeBytes > 0 || slices.ContainsFunc(w.hosts, func(h *host) bool { return h.id.irregular || h.id.badClock })
	if !excused {
		w.reached["watermark moved on slow disks or links"]++
	}
	w.await(func() string {
		switch {
		case w.leader() == nil || h.last() == last:
			return "slow disks or links leave the cell with no leader"
		case h.watermark < goal && !excused:
			return "slow disks or links hold the watermark"
		}
		return ""
	})
}

// crossesSlowly reports whether a message stands for a block that takes blockTime to cross a thin
// link. The events here are few, so the first on each connection plays that part.
func (c *conn) crossesSlowly(message any) bool {
	up, ok := message.(*wire.Up)
	w := c.owner.world
	if !ok || up.Batch.GetCount() == 0 || c.trickle == nil {
		return false
	}
	if c.blockEnd == 0 {
		c.blockEnd = w.now + w.blockTime
	}
	return w.now < c.blockEnd
}

// checkArriving fails a leader that takes a host for absent while its bytes arrive.
func (r *replica) checkArriving(p event.Producer) {
	hosts, _ := r.intake.Hosts(p.Host, r.clock()) // it has none if it no longer leads
	for _, h := range hosts {
		if h.Producer == p && h.Cause == cell.CauseAbsent {
			fail("P8", "%s calls %v absent while its block arrives", r.name, h.Producer)
		}
	}
}
