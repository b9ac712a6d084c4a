package naive_test

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/biller/billing/naive"
)

func charged(h billingtest.History) (sum time.Duration) {
	for _, events := range h.Names() {
		for _, c := range naive.Rules(events).Covers {
			sum += c.To.Sub(c.From)
		}
	}
	return sum
}

func TestBug5021AStopOutlastsAResizeOnlyFromLevel4(t *testing.T) {
	h := billingtest.Parse("a 0 claim lease=12 boot=A change=1; a 3 renew lease=12 boot=A change=2; a 2 reap boot=A change=3; a 4 heard boot=A change=3", time.Hour)
	if got := charged(h); got != 2*time.Second {
		t.Errorf("level 4 charges %v", got)
	}
	if h.Journals[0].Level4From = 0; charged(h) != 14*time.Second {
		t.Errorf("level 3 charges %v, and release 0.6.0 charged 14s", charged(h))
	}
}

func TestBug5016ALaterLifeDisprovesNoForcedReap(t *testing.T) {
	h := billingtest.Parse("a 0 claim lease=20; a 2 reap forced; a 10 claim lease=20; a#2 16 renew lease=20; a#2 19 reap", time.Hour)
	if got := charged(h); got != 11*time.Second {
		t.Errorf("%v are charged", got)
	}
}
