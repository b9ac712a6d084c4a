package check

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
)

func TestP11PlantedFaultsOfADropAreCaught(t *testing.T) {
	const start = event.Time(1_800_000_000_000_000)
	who, end := event.Producer{Host: "h", Epoch: 1}, start.Add(time.Second)
	for want, plant := range map[string]func(dropping, next *Summary){
		"[]":                func(_, _ *Summary) {},
		"does not list":     func(p, _ *Summary) { p.sealed[0].Drops = nil },
		"no notice gave":    func(p, _ *Summary) { p.notices = nil },
		"does not describe": func(p, _ *Summary) { p.notices[0].Drop = nil },
		"dropped at seq 3":  func(p, _ *Summary) { p.notices[0].Drop.LandedSeq = 3 },
		"after it had left": func(_, p *Summary) {
			p.batches = []batch{{Producer: who, first: 1, trail: Trail{Events: 1}, earliest: end}}
		},
	} {
		drop := cell.Drop{Producer: who, From: start + 1, To: end + 1}
		manifest := cell.Manifest{Start: start, End: end, Sealed: true, Drops: []cell.Drop{drop}}
		dropping := &Summary{notices: []cell.Notice{{Kind: cell.NoticeDropped, Producer: who, Drop: &drop}}, sealed: []cell.Manifest{manifest}, watermark: end}
		next := &Summary{watermark: end}
		plant(dropping, next)
		var v Violations
		stream := NewStream(&v, time.Second)
		stream.Page(dropping)
		stream.Page(next)
		if got := fmt.Sprint(v.List()); !strings.Contains(got, want) {
			t.Errorf("want %q, got %s", want, got)
		}
	}
}

func TestBug4361OnlyAnEpochThatEnrolledAfterACutNeedNotBeNamedInIt(t *testing.T) {
	const start = event.Time(1_800_000_000_000_000)
	who, end := event.Producer{Host: "h", Epoch: 2}, start.Add(time.Second)
	drop := cell.Drop{Producer: who, From: start + 1, To: end.Add(time.Hour)}
	for name, c := range map[string]struct {
		enrolledBy, completeThrough event.Time
		violations                  int
	}{
		"it enrolled after the cut":      {end, start, 0},
		"it enrolled before the cut":     {end - 1, start, 1},
		"the window claims to be proven": {end, end, 1},
	} {
		var v Violations
		cuts := NewCuts(new(Violations), time.Second)
		cuts.Page(&Summary{notices: []cell.Notice{{Kind: cell.NoticeEnrolled, Producer: who}}, cutoff: c.enrolledBy})
		cuts.Page(&Summary{notices: []cell.Notice{{Kind: cell.NoticeDropped, Producer: who, Drop: &drop}}, cutoff: drop.To})
		dropped := cuts.Dues().Dropped[0]
		marker := Marker{Start: start, End: end, CompleteThrough: c.completeThrough}
		CompareDropsAtCutoff(&v, Listing{Start: start, End: end}, marker, []cell.Drop{drop}, map[event.Producer]event.Time{dropped.Producer: dropped.Cutoff})
		if len(v.List()) != c.violations {
			t.Errorf("%s: %v", name, v.List())
		}
	}
}
