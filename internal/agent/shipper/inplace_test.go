package shipper

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// As with cp -a, the files that are newer than the backup stay. The store fails the test if an event lands twice.
func TestP1ABackupThatIsRestoredOverNewerSegmentsLandsNoneOfThemAgain(t *testing.T) {
	for _, restarts := range []int{1, 3} {
		for _, away := range []bool{false, true} {
			t.Run(fmt.Sprintf("%d restarts, away %t", restarts, away), func(t *testing.T) {
				w, m := newWorld(t, 1)
				m.save(2)
				w.run(time.Second)
				backup := m.fs.Copy()
				m.save(1)
				for range restarts {
					m.reboot()
					m.reboot()
					m.save(2)
					w.run(3 * time.Second)
					m.goAway()
					m.save(1)
					m.check(m.j.CloseSegment())
					m.save(2)
					w.comeBack(m)
				}
				if m.goAway(); away {
					m.save(2)
				}
				m.close()
				for _, path := range backup.Paths() {
					if strings.HasPrefix(path, m.options().Dir+"/") && !strings.HasSuffix(path, "/lock") {
						m.check(disk.Replace(m.fs, path, testkit.Must(disk.ReadFile(backup, path))))
					}
				}
				m.cut = false
				m.reboot()
				m.save(2)
				w.run(5 * time.Second)
				w.wantAllLanded()
				if states := w.store.states(); strings.Contains(states, "live 0") {
					t.Errorf("an epoch owes events that have landed: %s", states)
				}
			})
		}
	}
}
