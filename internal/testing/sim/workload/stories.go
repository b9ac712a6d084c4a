package workload

import (
	"cmp"
	"fmt"
	"iter"
	"math/rand/v2"
	"time"

	"github.com/larchpoint/plimsoll/internal/agent/tracker"
	"github.com/larchpoint/plimsoll/internal/testing/truth"
)

// The kinds of generated traffic.
const (
	Plain    = "plain"    // each sandbox stays on one host, and its events are stamped by the journal
	Daemons  = "daemons"  // stories from package truth
	Trackers = "trackers" // as Plain, but through the real tracker, which makes the renews
)

// storiesEndBy keeps the last event of a story within the live load, on any host's clock.
const storiesEndBy = time.Second

// Scripted reports whether the hosts act out Stories.
func (w *Workload) Scripted() bool { return w.Traffic == Daemons }

// Tracked reports whether each host runs the real tracker.
func (w *Workload) Tracked() bool { return w.Traffic == Trackers }

// TrackerLease is the lease of the hosts' trackers.
func (w *Workload) TrackerLease() time.Duration { return cmp.Or(w.Lease, tracker.DefaultLease) }

// Stories yields every story of a scripted workload, and when it starts.
func (w *Workload) Stories() iter.Seq2[time.Duration, truth.Story] {
	return func(yield func(time.Duration, truth.Story) bool) {
		random := rand.New(rand.NewPCG(w.Seed, 1))
		within := w.Duration - storiesEndBy
		left := w.Rate * float64(w.Cells) * w.Duration.Seconds()
		for number := 0; w.Scripted() && left > 0; number++ {
			tenant := fmt.Sprintf("tenant-%04d", 1+random.IntN(w.Tenants))
			story := truth.Tell(random, truth.Fleet{Hosts: w.Hosts, Cells: w.Cells}, tenant, fmt.Sprint("sandbox-", number), within)
			start := time.Duration(random.Int64N(int64(within-story.Length) + 1)).Truncate(time.Microsecond)
			if !yield(start, story) {
				return
			}
			left -= float64(len(story.Acts))
		}
	}
}

func (w *Workload) checkTraffic() error {
	if w.Tracked() {
		return firstBroken(
			rule{w.Trace == "" && w.Backlog.Hosts == 0 && w.StampFirst.Share == 0 && !w.Grants, "trackers traffic has no trace, backlog, stamp_first or grants"},
			rule{w.IDs == "uuid" && !w.LocalIDs, "trackers traffic needs ids: uuid, and no local_ids"},
			rule{!w.StepsClocks(targets...), "trackers traffic needs sound clocks"},
		)
	}
	if !w.Scripted() {
		return firstBroken(rule{w.Traffic == Plain, "traffic must be plain, daemons or trackers"})
	}
	return firstBroken(
		rule{w.Trace == "" && w.Backlog.Hosts == 0 && w.StampFirst.Share == 0 && len(w.Bursts) == 0, "daemons traffic has no trace, backlog, stamp_first or bursts"},
		rule{w.Billers == 1, "daemons traffic moves sandboxes between cells, so it needs one biller for them all"},
		rule{w.Duration >= 2*storiesEndBy, "daemons traffic needs a duration of at least 2s"},
		rule{w.ClockSkew <= truth.MaxSkew, fmt.Sprint("daemons traffic needs a clock_skew of at most ", truth.MaxSkew)},
	)
}
