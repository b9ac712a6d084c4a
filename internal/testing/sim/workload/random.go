package workload

import (
	"math/rand/v2"
	"slices"
	"time"
)

// RandomFaults draws faults from the seed for as long as the load runs.
type RandomFaults struct {
	Every time.Duration `yaml:"every"` // the mean time between two; zero for none
	// Of is what may happen, each as likely. Its For and By are the longest; a fault gets at least half.
	Of []Fault `yaml:"of"`
}

// replicaRest is how long after a replica's fault is undone no other replica is hit. A cell of three
// does not promise to serve through two faults at once.
const replicaRest = 10 * time.Second

// drawFaults adds the random faults to the listed ones. A host that is removed is replaced by one that joins.
func (w *Workload) drawFaults() {
	r := w.RandomFaults
	if r.Every <= 0 || len(r.Of) == 0 {
		return
	}
	random := rand.New(rand.NewPCG(w.Seed, 1))
	upperHalf := func(d time.Duration) time.Duration {
		return time.Duration(float64(d) * (1 - random.Float64()/2)).Round(time.Millisecond)
	}
	listed := w.Faults
	var replicasFree time.Duration
	for at := time.Duration(0); ; {
		at += time.Duration(float64(r.Every) * random.ExpFloat64())
		if at > w.Duration {
			return
		}
		f := r.Of[random.IntN(len(r.Of))]
		f.At, f.For, f.By = at.Truncate(time.Millisecond), upperHalf(f.For), upperHalf(f.By)
		if f.Target.IsReplica() {
			if at < replicasFree || slices.ContainsFunc(listed, func(other Fault) bool { return w.crowds(f, other) }) {
				continue
			}
			replicasFree = at + f.For + replicaRest
		}
		w.Faults = append(w.Faults, f)
		if f.Do.Removes() && !f.Target.IsReplica() {
			w.Faults = append(w.Faults, Fault{At: f.At, Do: Join, Count: f.Count})
		}
	}
}

// crowds reports whether a drawn fault on a replica comes too near a listed one. A destroyed replica is missed until its swap.
func (w *Workload) crowds(drawn, listed Fault) bool {
	end := listed.At + listed.For
	if listed.Do == Destroy {
		end += w.SwapAfter + replicaRest
	}
	return listed.Target.IsReplica() && listed.At < drawn.At+drawn.For+replicaRest && drawn.At < end+replicaRest
}
