package dst

import (
	"io"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/cell"
)

// RunWithSpares is Run for a cell with spare replicas, which are swapped in so soon that swaps meet the other faults.
func RunWithSpares(seed uint64, story io.Writer) Result {
	w := newWorld(seed, story)
	w.plan.spares, w.plan.swapAfter = pick(w, 1, 1, 2), pick(w, 100*ms, 400*ms, time.Second)
	w.plan.faults = append(w.plan.faults, fault{"replica outage", onReplica((*replica).stayDown)})
	if w.oneIn(2) {
		w.plan.faults = append(w.plan.faults, faultNamed("replica rollback"))
	}
	var last []cell.SpareReplica
	w.often(10*ms, func() {
		leader := w.leader()
		if leader == nil {
			return
		}
		spares := leader.core.View().Status.Spares
		if w.stormy && !slices.Equal(spares, last) {
			w.reached["spare swapped amid faults"]++
			if w.oneIn(3) {
				w.anyReplica().powerLoss()
			}
		}
		last = spares
	})
	return w.play()
}

// stayDown takes the power for long enough that a spare should be swapped in.
func (r *replica) stayDown() {
	if r.off {
		return
	}
	r.off = true
	r.powerLoss()
	r.after(r.plan.swapAfter+time.Second+r.while(), func() {
		r.off = false
		r.start()
	})
}

func (w *world) addSpares() {
	for range w.plan.spares {
		spare, added := w.addReplica(), false
		w.await(func() string {
			if added {
				return w.lackOfReplicas()
			}
			w.onLeader(func(r *replica) { added = added || r.core.AddSpare(spare.name) == nil })
			return "a spare cannot be added"
		})
		if voters := w.leader().core.View().Voters; voters != w.plan.replicas {
			fail("progress", "the cell has %d voters after a spare was added to %d", voters, w.plan.replicas)
		}
	}
}

// outliveAVoter follows a calm. One voter dies, and another reboots after the swap. The cell must go on with no operator.
func (w *world) outliveAVoter() {
	if w.plan.spares == 0 || w.plan.storeBytes > 0 { // a spare that is out of room is not swapped in
		return
	}
	before := w.leader().core.View()
	var voters []*replica
	for _, addr := range before.Status.Replicas {
		if !slices.ContainsFunc(before.Status.Spares, func(s cell.SpareReplica) bool { return s.Replica == addr }) {
			voters = append(voters, w.replicaAt(addr))
		}
	}
	if all := len(before.Status.Replicas); all != w.plan.replicas+w.plan.spares && !w.plan.has("replica add or remove") {
		fail("progress", "the cell has %d replicas, though none was removed", all)
	}
	if len(before.Status.Spares) == 0 || len(voters) < 3 {
		return
	}
	w.rand.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
	dead, rebooted := voters[0], voters[1]
	w.victimStruck, dead.off = false, true
	dead.powerLoss()
	w.await(func() string {
		if rebooted.process.alive() && slices.ContainsFunc(rebooted.core.View().Status.Spares, func(s cell.SpareReplica) bool { return s.StandsInFor == dead.name }) {
			return ""
		}
		return "no spare takes the place of " + dead.name
	})
	w.runFor(500 * ms)
	rebooted.powerLoss()
	goal := w.check.current.last()
	w.await(func() string {
		if rebooted.process.alive() && rebooted.core.View().Serving == nil && rebooted.core.View().Status.AppliedIndex >= goal {
			return ""
		}
		return "a voter that rebooted after a swap does not serve"
	})
	w.reached["voter rebooted after a swap"]++
	dead.off = false
	w.calm()
}
