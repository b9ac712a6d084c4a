package tracker_test

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/agent/tracker"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// From this seed on, a daemon's times are in whole seconds, as those of Kubernetes are, and it shares its journal with a second tracker.
const firstWholeSecondsSeed = 2 << 32

// changeAtOnce makes a change, and may then stop and restart the sandbox at the same time, or resize it again.
func (f *fleet) changeAtOnce(l *life) {
	d := l.host
	f.change(l)
	for d = cmp.Or(l.host, d); d != nil && d.away == event.Unset && l.changed == f.now && f.one(2); {
		step := pick(f, tracker.Resize, tracker.Hibernate, tracker.End)
		if l.host == nil {
			step = map[bool]tracker.Step{true: tracker.Wake, false: tracker.Start}[l.paused]
		}
		l.paused = step == tracker.Hibernate
		if f.happen(l, d, step); f.one(10) {
			d.start()
		}
	}
}

// tendNeighbour is one tick of the second tracker. It has one sandbox, which never stops, and it often starts again.
func (d *daemon) tendNeighbour() {
	now := tracker.Now{Moment: d.moment(), Steady: d.steady()}
	if d.pod == nil {
		d.pod = &tracker.Change{Name: tracker.Name{Tenant: "pods", Sandbox: d.name}, Step: tracker.Start, At: now.Time.Std(), Uptime: now.Uptime, Size: tracker.Size{VCPUMilli: 1}}
	}
	if d.neighbour == nil || d.one(50) {
		list := func() journal.Running { return d.journal.List(d.clocks()) }
		d.neighbour = tracker.NewCore(tracker.Config{Name: "pods", Lease: maxLease, List: list}, now)
		d.neighbour.Replay([]tracker.Change{*d.pod})
		d.neighbour.Vouch(d.pod.Name)
	}
	d.neighbour.Observe(now)
	for batch := d.neighbour.Next(); batch != nil; batch = d.neighbour.Next() {
		saved, err := d.save(batch.Events)
		if d.refusal = cmp.Or(d.refusal, d.neighbour.Settle(batch, saved, err)); err != nil {
			return
		}
	}
	if ended, err := d.neighbour.Start(true); err != nil || len(ended) > 0 {
		d.refusal = cmp.Or(d.refusal, err, fmt.Errorf("the second tracker has ended %v", ended))
	}
	if d.one(10) {
		d.neighbour.Report(now.Moment, d.pod.Name, true)
	}
}

func TestP9ChangesInWholeSecondsAreBilledAsTheyRanBesideAnotherTracker(t *testing.T) {
	for n := range testkit.Seeds(*seeds) {
		seed := firstWholeSecondsSeed + *firstSeed + n
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			_, err := try(seed, bug{}, map[limit]time.Duration{})
			testkit.Check(t, err)
		})
	}
}

func TestEveryPlantedBugOfIDsAndNamesIsCaught(t *testing.T) {
	testkit.Slow(t)
	byTime := func(e *event.Event) bool {
		if e.Change != "" && e.ID != "" {
			e.ID, e.Hints.DerivedID = fmt.Sprint(e.Sandbox, e.Type, e.Time), true
		}
		return true
	}
	for name, planted := range map[string]bug{"known by their times": {keeps: byTime}, "no names": {ignoresNames: true}} {
		t.Run(name, func(t *testing.T) { wantCaught(t, planted, firstWholeSecondsSeed) })
	}
}
