package workload

import (
	"math/rand/v2"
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
	var replicasFree time.Duration
	for at := time.Duration(0); ; {
		at += time.Duration(float64(r.Every) * random.ExpFloat64())
		if at > w.Duration {
			return
		}
		f := r.Of[random.IntN(len(r.Of))]
		f.At, f.For, f.By = at.Truncate(time.Millisecond), upperHalf(f.For), upperHalf(f.By)
		if f.Target == Leader || f.Target == Follower || f.Target == Replicas {
			if at < replicasFree {
				continue
			}
			replicasFree = at + f.For + replicaRest
		}
		w.Faults = append(w.Faults, f)
		if f.Do.Removes() {
			w.Faults = append(w.Faults, Fault{At: f.At, Do: Join, Count: f.Count})
		}
	}
}
