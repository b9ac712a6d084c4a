package shipper

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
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

// The state is from before a restart, the segments are from after it, and no file names that run. Release 0.2 wrote none,
// and a backup that copies one file at a time may not have listed it. The store fails the test if an event lands twice.
func TestP1ABackupThatSpansARestartLandsNothingAgain(t *testing.T) {
	for n := range 16 {
		ids, oldMark, goesOn, expired := n&1 != 0, n&2 != 0, n&4 != 0, n&8 != 0
		if goesOn && expired {
			continue // nothing is left to compare them with
		}
		withAndWithoutLocalIDs(t, fmt.Sprintf("ids %t, old mark %t, goes on %t, expired %t", ids, oldMark, goesOn, expired), func(t *testing.T, w *world, m *machine) {
			if m.localIDs && ids && expired {
				return // no checksum covers those
			}
			save := func(n int) {
				m.stamp(n, func(e *event.Event) {
					if ids {
						e.ID = e.Sandbox
					}
				})()
			}
			save(2)
			w.run(time.Second)
			early := m.fs.Copy()
			m.reboot()
			save(3)
			w.run(3 * time.Second)
			m.reboot()
			w.run(3 * time.Second)
			backup := m.fs.Copy()
			if goesOn {
				save(2)
				w.run(3 * time.Second)
			}
			m.goAway()
			for _, path := range backup.Paths() {
				if name := filepath.Base(path); strings.HasPrefix(name, "run-") {
					m.check(backup.Remove(path))
				} else if strings.HasPrefix(name, "state") || oldMark && name == "mark" {
					m.check(disk.Replace(backup, path, testkit.Must(disk.ReadFile(early, path))))
				}
			}
			if expired {
				w.store.expire()
			}
			m = m.successor(backup)
			save(2)
			w.run(5 * time.Second)
			w.wantAllLanded()
		})
	}
}
