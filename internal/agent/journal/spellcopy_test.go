package journal

import (
	"fmt"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/agent/journal/frames"
	"github.com/larchpoint/plimsoll/internal/agent/journal/stamp"
)

// loseSpells deletes every copy of them.
func (a *away) loseSpells() {
	a.must(a.disk.Remove("/j/" + stamp.SpellsFile))
	a.must(a.disk.Remove("/j/" + stamp.SpareFile))
}

// The files are struck in turn, with a start between that must make good the first.
func TestP9ADamagedFileOfSpellsLeavesNoEventUncorrected(t *testing.T) {
	for _, off := range []time.Duration{-time.Hour, time.Hour} {
		for _, files := range [][]string{{stamp.SpellsFile}, {stamp.SpareFile, stamp.SpellsFile}, {stamp.SpellsFile, stamp.SpareFile}} {
			t.Run(fmt.Sprint(off, files), func(t *testing.T) {
				a := newAway(t, 1)
				a.reboot(off)
				a.work()
				for _, name := range files {
					a.disk.CrashKeeping(0)
					a.disk.FlipBitAt("/j/"+name, frames.HeadBytes+5)
					a.wait(time.Minute)
					a.reopen()
				}
				a.wantTrueTimes()
			})
		}
	}
}
