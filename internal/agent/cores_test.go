package agent

import (
	"runtime"
	"slices"
	"testing"
	"time"
)

func TestTheAgentHasSeveralCoresOnlyWhileItIsBusy(t *testing.T) {
	type load struct {
		share float64
		late  time.Duration
	}
	for name, c := range map[string]struct {
		loads []load
		want  []int
	}{
		"light":   {[]load{{share: 0.05}}, []int{1}},
		"busy":    {[]load{{share: 1}, {share: 3}, {share: 0.3}, {share: 0.1}}, []int{4, 4, 4, 1}},
		"starved": {[]load{{share: 0.05, late: time.Second}, {}}, []int{4, 1}},
	} {
		var got []int
		coreFitter{
			most: 4,
			setCores: func(n int) int {
				got = append(got, n)
				return 0
			},
			sample: func(span time.Duration) (used, waited time.Duration) {
				l := c.loads[len(got)]
				return time.Duration(l.share * float64(span+l.late)), span + l.late
			},
		}.fit()
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: the cores were set to %v, want %v", name, got, c.want)
		}
	}
}

func TestTheLoadIsSampledAgainAfterCollections(t *testing.T) {
	sampled := make(chan struct{})
	go coreFitter{
		setCores: func(int) int { return 0 },
		sample: func(span time.Duration) (used, waited time.Duration) {
			select {
			case sampled <- struct{}{}:
			case <-t.Context().Done():
				runtime.Goexit()
			}
			return 0, span
		},
	}.follow()
	for samples, deadline := 0, time.After(30*time.Second); samples < 3; {
		select {
		case <-sampled:
			samples++
		case <-time.After(10 * time.Millisecond):
			runtime.GC()
		case <-deadline:
			t.Fatalf("only %d samples were taken", samples)
		}
	}
}
