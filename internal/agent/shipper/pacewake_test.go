package shipper

import (
	"math/rand/v2"
	"testing"
	"time"
)

// A driver sleeps on after a commit if WaitsForPace. Had it woken, it must have found nothing to send, and no earlier time to wake at.
func TestACommitThatWaitsForThePaceNeedsNoWaking(t *testing.T) {
	const step = 5 * time.Millisecond
	for seed := range uint64(10) {
		rng := rand.New(rand.NewPCG(seed, 0))
		w, m := newWorld(t, 1)
		m.pace = time.Duration(seed) * 100 * time.Millisecond
		w.run(time.Second)
		spared := 0
		for end, wake := w.elapsed+5*time.Second, w.elapsed; w.elapsed < end; w.elapsed += step {
			if w.elapsed < wake {
				if rng.IntN(4) > 0 {
					continue
				}
				m.save(1)
				if rng.IntN(50) == 0 {
					m.s.Hurry()
				}
			} else {
				m.do(m.j.NextMark(m.now()))
				m.store.commit()
				m.receive()
			}
			sleeps := w.elapsed < wake && m.s.WaitsForPace()
			up, wait := m.send()
			if sleeps && (up != nil || w.elapsed+wait < wake) {
				t.Fatalf("seed %d: the driver would sleep for %v, and the shipper has %v and a wait of %v", seed, wake-w.elapsed, up, wait)
			} else if sleeps {
				spared++
			}
			wake = w.elapsed + wait
		}
		if spared == 0 {
			t.Errorf("seed %d: every commit woke the driver", seed)
		}
	}
}
