package tracker

import (
	"cmp"
	"strconv"
	"strings"
	"testing"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
	"github.com/larchpoint/plimsoll/internal/biller/billing/naive"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// absence is a script whose sandbox began at second 10, three leases before the tracker, and is left out of the history.
type absence struct {
	*script
	events []naive.Event
}

func newAbsence(t *testing.T) *absence {
	claim := event.Event{Type: event.Claim, Tenant: scripted.Tenant, Sandbox: scripted.Sandbox, Time: atSecond(10), Tracked: true, Boot: "the boot", Change: "the take"}
	(&terms{Size: Size{VCPUMilli: 1}}).fill(&claim, DefaultLease)
	var table running.Table
	var b event.Builder
	b.Add(&claim)
	table.Note(&b.Columns, running.Source{})
	return &absence{newUnstarted(t, journal.Running{Sandboxes: table.List()}), []naive.Event{{Event: claim}}}
}

// billed saves all that waits, and returns the seconds that are charged.
func (a *absence) billed() (seconds float64) {
	for batch := a.Next(); batch != nil; batch = a.Next() {
		for _, e := range batch.Events {
			e.Time, e.Boot = cmp.Or(e.Time, a.now.Time), a.events[0].Boot
			if running.NameOf(&e) == scripted {
				a.events = append(a.events, naive.Event{Seq: event.Seq(len(a.events)), Event: e})
			}
		}
		testkit.Check(a.t, a.Settle(batch, make([]journal.Saved, len(batch.Events)), nil))
	}
	for _, c := range naive.Rules(a.events).Covers {
		seconds += c.To.Sub(c.From).Seconds()
	}
	return seconds
}

func TestBug1185AChangeWhileTheTrackerStartsIsBilledFromItsOwnTime(t *testing.T) {
	type given struct {
		step   Step
		second float64
	}
	for name, c := range map[string]struct {
		changes []given
		want    float64 // if the sandbox runs on, it ends at second 200 with no renew
	}{
		"an end":                      {[]given{{End, 100.25}}, 90.25},
		"a hibernate and a wake":      {[]given{{Hibernate, 100.25}, {Wake, 100.5}}, 189.75},
		"an end and a start together": {[]given{{End, 100.25}, {Start, 100.25}}, 190},
		"a resize":                    {[]given{{Resize, 100.25}}, 190},
		"a resize and an end":         {[]given{{Resize, 100.25}, {End, 100.5}}, 90.5},
		"a start after a death":       {[]given{{Start, 100.25}}, 99.75},
		"an adopt after a death":      {[]given{{Adopt, 100.25}}, 99.75},
		"only a death":                {nil, 0},
	} {
		t.Run(name, func(t *testing.T) {
			a := newAbsence(t)
			a.until(100.75)
			testkit.Must(a.Start(true))
			for _, change := range c.changes {
				testkit.Check(t, a.give(change.step, change.second).Err)
			}
			a.billed()
			if a.until(200); a.Runs(scripted) {
				a.give(End, 200)
			}
			if got := a.billed(); got != c.want {
				t.Errorf("%v s are billed as %v", c.want, got)
			}
		})
	}
}

func TestAnUptimeThatOnlyTheOrderGivesMakesNoMeterAnother(t *testing.T) {
	s := newScript(t, journal.Running{ClockWasWrong: true})
	s.cfg.KeepInOrder = func(readings []journal.Reading) { readings[0].Uptime = event.Uptime{BootID: "earlier", Elapsed: 1} }
	meter := Change{Name: scripted, Step: Meter, At: atSecond(50).Std(), Meters: map[string]int64{"calls": 1}}
	dated := s.datedByOrder([]Change{meter, {Name: scripted, Step: End, At: atSecond(60).Std()}})[0]
	if dated.Uptime.BootID == "" || dated.reading() != 0 {
		t.Errorf("the meter is %+v", dated)
	}
}

func TestBug6101AnEndAsOfNowChargesNoAbsenceHoweverManySandboxesHaveDied(t *testing.T) {
	a := newAbsence(t)
	for i := range maxRemembered + 1 {
		start := Change{Name: scripted, Step: Start, At: atSecond(10).Std(), Size: Size{VCPUMilli: 1}}
		if i > 0 {
			start.Sandbox += strconv.Itoa(i)
		}
		a.Replay([]Change{start})
	}
	a.billed()
	testkit.Must(a.Start(true))
	a.until(101)
	a.give(End, 101)
	if got := a.billed(); got != 0 {
		t.Errorf("%v s are billed", got)
	}
}

// The journal has all of the history from a first try, which did not get to its end. The sandbox slept from second 20 to 30.
func TestBug5968AnEndedRunIsRenewedAtASuspensionThatItsResizeFollowed(t *testing.T) {
	for resized, renews := range map[float64]int{50: 1, 15: 0} {
		slept := journal.Break{Down: atSecond(20), Shown: atSecond(20), Up: atSecond(30), Resumed: atSecond(30)}
		s := newUnstarted(t, journal.Running{Breaks: []journal.Break{slept}})
		s.cfg.MayHaveID = func(string) bool { return true }
		s.Replay([]Change{
			{Name: scripted, Step: Start, At: atSecond(10).Std(), Size: Size{VCPUMilli: 1}},
			{Name: scripted, Step: Resize, At: atSecond(resized).Std(), Size: Size{VCPUMilli: 2}},
		})
		s.appendOne(true)
		testkit.Must(s.Start(true))
		s.wantSaved(strings.Repeat("renew ", renews)+"reap", true)
	}
}
