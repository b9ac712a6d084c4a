package intake

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/celltime"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// A host says hello with a clock 12 s ahead. Either it has booted fast, or every replica has been paused.
func TestP9AClockThatIsAheadIsOutvotedOnlyOnceOthersCouldDissent(t *testing.T) {
	const ahead = 12 * time.Second
	type other struct {
		away, steady bool
		ahead        time.Duration
	}
	for name, c := range map[string]struct {
		shows       time.Duration
		others      []other
		accept      bool
		first, last clock.Doubt
	}{
		"no other host":           {ahead, nil, false, clock.Agreed, clock.Proven},
		"it is behind":            {-ahead, []other{{away: true}}, false, clock.Proven, clock.Proven},
		"a witness":               {ahead, []other{{steady: true}, {away: true}}, false, clock.Agreed, clock.Proven},
		"all have rebooted":       {ahead, []other{{ahead: ahead}}, false, clock.Agreed, clock.Proven},
		"a dissenter":             {ahead, []other{{steady: true, ahead: ahead}}, false, clock.Agreed, clock.Agreed},
		"one may dissent yet":     {ahead, []other{{ahead: ahead}, {away: true}}, false, clock.Agreed, clock.Agreed},
		"the clocks are accepted": {ahead, []other{{away: true}}, true, clock.Agreed, clock.Proven},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.clocks = new(celltime.Keeper)
			r.clocks.Judge(nil, 1, r.now)
			r.check(r.clocks.Accept())
			r.clocks.Judge(nil, 1, r.now)
			var hosts []*host
			for i := range c.others {
				hosts = append(hosts, r.enrol(string(rune('a'+i))))
			}
			hello := newHello("rebooted", "journal")
			hello.Clock = int64(r.now.Wall.Add(c.shows))
			h := r.connect(hello)
			if got := clock.Doubt(h.last.ClockDoubt); got != c.first {
				t.Fatalf("its welcome has doubt %d, want %d", got, c.first)
			}
			report := func(h *host, o other) {
				if !o.away {
					up := &wire.Up{Report: &wire.Report{Clock: int64(r.now.Wall.Add(o.ahead)), ClockSteady: o.steady}}
					r.leader.Receive(h.session, NewChecker(h.id, r.id.Window).Check(up), r.now)
				}
			}
			for i := range 20 {
				report(h, other{ahead: c.shows})
				for i, o := range c.others {
					report(hosts[i], o)
				}
				r.clocks.Judge(nil, 1, r.now)
				if c.accept && i == 10 {
					r.check(r.leader.AcceptClocks())
				}
				r.run(500 * time.Millisecond)
			}
			if got := clock.Doubt(h.last.ClockDoubt); got != c.last {
				t.Fatalf("after 10 s it is told of doubt %d, want %d", got, c.last)
			}
		})
	}
}
