package journal

import (
	"fmt"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retime"
)

// pauseBriefly stops the machine and its boot-time clock for less than the skew. Its wall clock is then set right.
func (a *away) pauseBriefly() {
	pause := a.options.MaxSkew * 4 / 5
	a.truth, a.now.Wall = a.truth.Add(pause), a.now.Wall.Add(pause)
	for range 60 * 60 * 3 { // the basis follows the cell clock slowly
		if a.Basis.Time.Add(a.now.Boot-a.Basis.Boot).Sub(a.truth).Abs() < time.Millisecond {
			break
		}
		a.wait(time.Second)
		a.Observe(CellTime{Time: a.truth}, a.now)
		a.NoteAlive(a.now)
	}
	a.do(a.NextMark(a.now))
}

func TestP9SmallPausesDoNotMoveWhatCameBeforeThem(t *testing.T) {
	for _, suspended := range []bool{false, true} { // without a break, only the mark records the clock
		for _, restarts := range []bool{false, true} {
			t.Run(fmt.Sprintf("suspended %t, restarts %t", suspended, restarts), func(t *testing.T) {
				a := newTracked(t, 1)
				a.must(a.settle())
				a.present()
				claim := a.readNow(tracked(event.Claim, "late"))
				if suspended {
					a.suspend(time.Minute)
					a.present()
				}
				for range 3 {
					if a.pauseBriefly(); restarts {
						a.restart()
						a.must(a.settle())
					}
				}
				a.save(claim)
				if e := a.lastSaved(); retime.Billed(&e) != claim.Time {
					t.Errorf("a claim with a true time is billed %v later", retime.Billed(&e).Sub(claim.Time))
				}
				if suspended {
					if late := a.List(a.now).Breaks[0].Down.Sub(claim.Time); late.Abs() > a.options.MaxSkew {
						t.Errorf("the suspension is said to have begun %v later than it did", late)
					}
				}
			})
		}
	}
}
