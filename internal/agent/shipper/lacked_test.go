package shipper

import (
	"fmt"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// The journal saw these events land, so they are the first to make way on a full disk, until it hears of the recovery.
func TestP1AFullDiskKeepsWhatARecoveredCellLacks(t *testing.T) {
	for _, how := range []string{"carried", "waiting", "restarted", "earlier epoch"} {
		for _, room := range []int64{0, 16 << 10} {
			t.Run(fmt.Sprint(how, " ", room), func(t *testing.T) {
				w, m := newWorld(t, 1)
				survivor, sealed := w.store.survivor(), w.store.watermark
				hold, _ := m.j.Hold(time.Minute, m.now()) // so that none is billed
				for range 8 {
					m.saveNoise(1, 16<<10)
					testkit.Check(t, m.j.CloseSegment())
				}
				w.run(2 * time.Second)
				if how == "earlier epoch" {
					m.check(m.s.branch(errAckChanged, false))
					w.run(time.Second)
				}
				w.wantAllLanded()
				m.goAway()
				m.j.Release(hold.Token)
				w.store.watermark = sealed
				w.store.recover(survivor)
				w.store.lose(1)
				if how == "carried" {
					w.settleRecovery(true)
				}
				m.fs.SetCapacity(m.fs.Used() + room)
				for m.cut = false; m.j.State().Enrolment.Met.Life == 0; {
					w.run(25 * time.Millisecond)
				}
				if how == "restarted" {
					m.fs.Kill()
					m.open()
				}
				for i := 0; how != "carried" && i < 8; i++ {
					m.saveNoise(1, 16<<10)
				}
				if how != "carried" {
					w.settleRecovery(true)
				}
				w.run(10 * time.Second)
				w.wantAllLanded()
			})
		}
	}
}
