package truth

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

var stories = flag.Uint64("stories", 3000, "how many stories to bill")

// land returns the story's events as hosts with skewed clocks would save them.
func land(s Story, fleet Fleet, random *rand.Rand, skew time.Duration) (history []Landed) {
	skews := make([]time.Duration, fleet.Hosts)
	for i := range skews {
		skews[i] = time.Duration(random.Int64N(skew.Microseconds()+1)) * time.Microsecond
	}
	slices.SortStableFunc(s.Acts, func(a, b Act) int { return cmp.Compare(a.Due, b.Due) })
	for i, a := range s.Acts {
		if a.Event.Time = origin.Add(a.At + skews[a.Host]); !a.Repeat {
			history = append(history, NewLanded(a.Host%fleet.Cells, event.Producer{Host: fmt.Sprint("h", a.Host), Epoch: 1}, event.Seq(i+1), &a.Event))
		}
	}
	return history
}

func TestP9TheRulesGiveWhatReallyRan(t *testing.T) {
	const skew = MaxSkew
	for _, fleet := range []Fleet{{1, 1}, {4, 1}, {6, 2}, {12, 3}} {
		var account Account
		var wrong []string
		for seed := range testkit.Seeds(*stories) {
			random := rand.New(rand.NewPCG(seed, 0))
			s := Tell(random, fleet, "t", fmt.Sprint(seed), time.Minute)
			if err := s.Charge(&account, land(s, fleet, random, skew), origin.Add(2*time.Minute), skew); err != nil {
				wrong = append(wrong, err.Error())
			}
		}
		slices.SortFunc(wrong, func(a, b string) int { return len(a) - len(b) })
		for _, text := range wrong[:min(len(wrong), 8)] {
			t.Errorf("%+v, one of %d: %s", fleet, len(wrong), text)
		}
		if share := float64(account.ByRulesUS) / 1e6 / account.Running(); share < 0.1 || share > 0.7 {
			t.Errorf("%+v: %.2f of the time was judged by the rules", fleet, share)
		}
	}
}

// Two stories that share a name, each in its own cell, must be billed as if they did not.
func TestP9TwoSandboxesOfOneNameAreBilledApart(t *testing.T) {
	fleet, until := Fleet{4, 1}, origin.Add(2*time.Minute)
	var wrong []string
	for seed := range testkit.Seeds(*stories) {
		random := rand.New(rand.NewPCG(seed, 1))
		var both []Landed
		var want Usage
		provable := true
		for cell := range 2 {
			s := Tell(random, fleet, "t", "sb", time.Minute)
			history, delay := land(s, fleet, random, MaxSkew), event.Time(random.Int64N(5e6))
			for i := range history {
				history[i].Cell = cell
				history[i].Time += delay
			}
			// After a failover, a sandbox that was silent looks like one that died before the other was claimed.
			provable = provable && !s.Unprovable && !s.FailsOver
			both = append(both, history...)
			want.Add(ByRules(history, until))
		}
		if got := ByRules(both, until); provable && got != want {
			wrong = append(wrong, fmt.Sprintf("%v, want %v: %s", got, want, show(both)))
		}
	}
	slices.SortFunc(wrong, func(a, b string) int { return len(a) - len(b) })
	for _, text := range wrong[:min(len(wrong), 8)] {
		t.Errorf("one of %d: %s", len(wrong), text)
	}
}
