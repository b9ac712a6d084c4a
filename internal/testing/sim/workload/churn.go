package workload

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// This file deals out the hosts whose disks are disposable, and their comings and goings.

// Churn has each host with ack_landed leave after Life on average, and a new host take its place.
type Churn struct {
	Life time.Duration `yaml:"life"` // zero for no churn
	Die  float64       `yaml:"die"`  // the share that is destroyed; the rest retire
}

// churnMargin is the least time between a fault on a slot and a change of the slot's host. It keeps clear which host the fault hits.
const churnMargin = 10 * time.Second

func (w *Workload) ackLandedHosts() int { return int(math.Round(w.AckLanded * float64(w.Hosts))) }

func (w *Workload) checkDisposable() error {
	c := w.Churn
	slots, destroyedReplicas := w.ackLandedHosts(), 0
	for _, f := range w.Faults {
		if f.Do == Join {
			slots += f.Count
		}
		if f.Do == Destroy && f.Target.IsReplica() {
			destroyedReplicas += f.Count
		}
	}
	return firstBroken(
		rule{0 <= w.AckLanded && w.AckLanded <= 1 && 0 <= c.Die && c.Die <= 1, "ack_landed and churn.die must be from 0 to 1"},
		rule{w.AckLanded == 0 || w.IDs == "uuid" && !w.SharesSandboxes(), "ack_landed needs plain traffic and ids: uuid, since its hosts retry"},
		rule{w.ackLandedHosts()+w.Backlog.Hosts <= w.Hosts, "ack_landed leaves too few hosts for the backlog"},
		rule{c == Churn{} || c.Life > 0 && w.AckLanded > 0, "churn needs a life above zero, and ack_landed"},
		rule{c.Life == 0 || float64(slots)*float64(w.Duration)/float64(c.Life) <= maxHosts, "churn would start over 1000000 hosts"},
		rule{destroyedReplicas <= w.Spares+w.Replicas/2, "the faults destroy so many replicas that no majority is left"},
	)
}

// dealAckLanded chooses the hosts with ack_landed among those that have no backlog.
func (w *Workload) dealAckLanded(random *rand.Rand, hosts []Host) {
	free := hosts[w.Backlog.Hosts:]
	for _, i := range random.Perm(len(free))[:w.ackLandedHosts()] {
		free[i].AckLanded = true
	}
}

// dealChurn has hosts leave, and appends the hosts that replace them. Those may leave in their turn.
func (w *Workload) dealChurn(random *rand.Rand, hosts []Host) []Host {
	for i := range hosts {
		hosts[i].SlotFaults = hosts[i].Faults
	}
	for i := 0; i < len(hosts) && w.Churn.Life > 0; i++ {
		h := &hosts[i]
		if !h.AckLanded {
			continue
		}
		from, _ := w.Service(*h)
		life := min(float64(w.Churn.Life)*random.ExpFloat64(), float64(w.Duration))
		at := w.clearOfFaults(*h, from+time.Duration(life)+1)
		if at >= w.Duration {
			continue
		}
		next := *h
		next.Index, next.Name, next.JoinsAt = len(hosts), w.newHost(len(hosts)).Name, at
		h.LeavesAt, h.Dies = at, random.Float64() < w.Churn.Die
		earlier := 0
		for earlier < len(h.Faults) && w.Faults[h.Faults[earlier]].At < at {
			earlier++
		}
		h.Faults, next.Faults = h.Faults[:earlier], h.Faults[earlier:]
		hosts = append(hosts, next)
	}
	return hosts
}

// clearOfFaults returns the first time, from at on, when h is free to leave. Its faults are in order of time.
func (w *Workload) clearOfFaults(h Host, at time.Duration) time.Duration {
	for _, i := range h.Faults {
		f := w.Faults[i]
		begins := f.At
		if f.Do == Rollback {
			begins -= f.By
		}
		if at < begins-churnMargin {
			continue
		}
		if f.Do.Removes() || f.Do == ClockStep && f.For == 0 {
			return w.Duration
		}
		at = max(at, f.At+f.For+churnMargin)
	}
	return at
}

// DiesAt returns when h falls silent for good, if it does.
func (w *Workload) DiesAt(h Host) (at time.Duration, dies bool) {
	_, at = w.Service(h)
	return at, h.Dies || w.Suffers(h, Adopt, Lose, Destroy)
}

// Silenced reports whether h's death or one of its faults explains a drop, which found h silent from one time to another.
func (w *Workload) Silenced(h Host, from, to time.Duration) bool {
	if at, dies := w.DiesAt(h); dies && at <= to {
		return true
	}
	return slices.ContainsFunc(h.Faults, func(i int) bool {
		f := w.Faults[i]
		return f.Do != Join && f.At <= to && from <= f.At+f.For
	})
}
