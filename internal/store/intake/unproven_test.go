package intake

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestBug5129BillsGoOnWithoutAHostByAnUnprovenTimeAndAreNeverEarly(t *testing.T) {
	for seed := range testkit.Seeds(12) {
		random := rand.New(rand.NewPCG(uint64(seed), 5129))
		r := newDropRig(t)
		here, away := r.enrolByTenant("here"), r.enrolByTenant("away", "own")
		r.tell(cell.Database{Owner: "db", ID: "a", CloseAt: []cell.CloseAtChange{{From: t0, Cutoff: true}}})
		r.keepUp(time.Second, here, away)

		var outages, fast time.Duration // so far, and how far ahead every clock in reach is
		for range 1 + random.IntN(3) {
			outage := time.Duration(random.Int64N(int64(20 * time.Second)))
			faster := []time.Duration{0, 0, 20 * time.Second, time.Hour}[random.IntN(4)]
			outages, fast = outages+outage+time.Second, fast+faster
			r.rebootAll(outage + faster)
			here = r.connect(here.again())
			for range 100 {
				r.keepUp(100*time.Millisecond, here)
				if l := r.follower.applied; max(l.Cutoff(), l.Frontier(r.id.Window)) > r.now.Wall.Add(-fast) {
					t.Fatalf("seed %d: at %v, the cutoff is %v and the frontier %v", seed, r.now.Wall.Add(-fast), l.Cutoff(), l.Frontier(r.id.Window))
				}
			}
			due := r.now.Wall.Add(-fast - outages)
			if cutoff, stranger := r.follower.applied.Cutoff(), r.watermarkOf("stranger"); cutoff < due || stranger < due.Window(r.id.Window) {
				t.Fatalf("seed %d: the cutoff is %v and a stranger's watermark %v, though %v has surely passed", seed, cutoff, stranger, due)
			}
		}
		if troubles := r.watermark().Troubles; len(troubles) != 1 || !strings.HasPrefix(troubles[0].Remedy, "bring the host's agent back") {
			t.Fatalf("seed %d: the troubles are %+v", seed, troubles)
		}
	}
}
