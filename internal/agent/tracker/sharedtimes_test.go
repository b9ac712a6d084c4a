package tracker_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/agent/tracker"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// firstSharedTimesSeed lies past every seed that another test names, so that those keep their histories.
const firstSharedTimesSeed = 1 << 32

// meterAgain adds more usage at a meter's time. Half of the additions differ from it only in their IDs.
func (f *fleet) meterAgain(l *life, d *daemon, first tracker.Change) {
	for i := range f.random.Int64N(5) {
		c, amount := first, first.Meters["egress"]
		if f.one(2) {
			amount += 1 + i
		}
		if !f.bug.losesMeterIDs {
			c.ID += fmt.Sprint(" ", i)
		}
		c.Meters = map[string]int64{"egress": amount}
		l.egress[f.now] += amount
		f.tell(d.name, l.Sandbox, "also meters", amount, "with the ID", c.ID)
		d.reports = append(d.reports, &report{Change: c, happened: f.now})
	}
}

// omits reports whether a history leaves out a confirmed meter, as a client of the agent does.
func (d *daemon) omits(r *report) bool {
	return d.sharedTimes && r.Step == tracker.Meter && r.confirmed && d.one(2)
}

func TestP9MetersOfOneTimeAreEachBilledOnce(t *testing.T) {
	for n := range testkit.Seeds(*seeds) {
		seed := firstSharedTimesSeed + *firstSeed + n
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			_, err := try(seed, bug{}, map[limit]time.Duration{})
			testkit.Check(t, err)
		})
	}
}

func TestMetersThatShareAnIDAreCaught(t *testing.T) {
	testkit.Slow(t)
	wantCaught(t, bug{losesMeterIDs: true}, firstSharedTimesSeed)
}
