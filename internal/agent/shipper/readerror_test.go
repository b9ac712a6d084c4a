package shipper

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// waitOutRefusals lets the minute pass, from the shipper's first retry, in which refused events are not yet damage.
func (m *machine) waitOutRefusals() {
	m.t.Helper()
	epochs := len(m.store.ledger().Epochs("h"))
	if m.run(time.Minute); len(m.store.ledger().Epochs("h")) != epochs {
		m.t.Fatalf("the journal did not wait: %s", m.store.states())
	}
	m.run(stallRetry)
}

func (m *machine) refuseReads() {
	m.fs.SetHook(func(op memdisk.Op, path string) error {
		if op == memdisk.OpRead && strings.HasSuffix(path, ".seg") {
			return syscall.EIO
		}
		return nil
	})
}

// wantAsSaved checks that the host has had one epoch, and that each event has landed with the seq and time of its append.
func (w *world) wantAsSaved() {
	w.t.Helper()
	w.wantAllLanded()
	w.wantStates(fmt.Sprint("live ", len(w.saved)))
	for name, saved := range w.saved {
		if got := w.store.landed[name]; got.seq != saved.Seq || got.Time != saved.Time {
			w.t.Fatalf("%s was saved as %+v and landed as %+v", name, saved, got)
		}
	}
	w.wantCurrentWatermark()
}

// Each event that is saved meanwhile is unreadable too.
func TestP8TheWatermarkResumesAfterAJournalsReadsFailedForAMoment(t *testing.T) {
	w, m := newWorld(t, 1)
	m.refuseReads()
	for range 20 {
		m.save(1)
		w.run(25 * time.Millisecond)
	}
	m.fs.SetHook(nil)
	w.run(10 * time.Minute)
	w.wantAsSaved()
}

// Nothing can be gained by going on around events while no later one can be read either.
func TestP2ABusyJournalKeepsItsOrderHoweverLongItsReadsFail(t *testing.T) {
	w, m := newWorld(t, 1)
	m.refuseReads()
	for range 200 {
		m.save(1)
		w.run(time.Second)
	}
	if m.report.GetTrouble() != wire.Trouble_TROUBLE_DAMAGED {
		t.Fatalf("the host reports %v", m.report)
	}
	m.fs.SetHook(nil)
	w.run(5 * time.Second)
	w.wantAsSaved()
}

func TestP2APageThatIsRefusedForAWhileReordersNothing(t *testing.T) {
	for _, page := range []int64{1, 3} { // the last ends the segment
		for _, restart := range []bool{false, true} {
			t.Run(fmt.Sprintf("page %d, restart %t", page, restart), func(t *testing.T) {
				w, m := newWorld(t, 1)
				bad := &badSector{FS: m.fs}
				m.files = bad
				m.reboot()
				for range 3 { // each fault has a wait of its own
					m.goAway()
					_ = m.j.CloseSegment()
					for from := m.j.Bytes(); m.j.Bytes() < from+3*4096+512; {
						m.save(1)
					}
					w.run(2 * time.Second)
					if bad.path, bad.at = m.lastSegment(), page*4096; restart {
						m.reboot()
					}
					m.cut = false
					m.save(1)
					w.run(50 * time.Second)
					bad.path = ""
					w.run(3 * time.Second)
					w.wantAsSaved()
				}
			})
		}
	}
}

func TestP8ANewEpochWaitsForEventsThatAreRefusedWhileItCopiesThem(t *testing.T) {
	w, m := newWorld(t, 1)
	m.goAway()
	m.save(3)
	m.askUnanswered()
	m.hangUp()
	m.refuseReads()
	m.cut = false
	w.run(10 * time.Second)
	m.fs.SetHook(nil)
	w.run(3 * time.Second)
	w.wantStates("retired 0, live 3")
}

// Without its last commit, a start cannot know how many events the journal has.
func TestP8AStartThatCannotReadTheTailOwesNothingOnceItCan(t *testing.T) {
	w, m := newWorld(t, 1)
	m.goAway()
	m.save(3) // which no mark vouches for yet
	bad := &badSector{FS: m.fs, path: m.lastSegment()}
	m.files = bad
	m.fs.CrashKeeping(0)
	m.boots++
	m.tryToOpen()
	bad.path, m.cut = "", false
	m.reboot()
	w.run(5 * time.Second)
	w.wantAsSaved()
}

// tryToOpen is a start that may fail.
func (m *machine) tryToOpen() {
	if j, err := journal.Open(m.options(), m.now()); err == nil {
		_ = j.Close()
	}
}

// refuseSome saves five segments of two events while cut off, and has the disk refuse some of them for as long as they are listed.
func (m *machine) refuseSome(refused *[]int) (names []string) {
	m.goAway()
	var segments []string
	for range 5 {
		names, segments = append(names, m.save(2)...), append(segments, m.lastSegment())
		testkit.Check(m.t, m.j.CloseSegment())
	}
	m.fs.SetHook(func(op memdisk.Op, path string) error {
		if op == memdisk.OpRead && slices.Contains(*refused, slices.Index(segments, path)) {
			return syscall.EIO
		}
		return nil
	})
	return names
}

func (w *world) wantLanded(names []string) {
	w.t.Helper()
	if got := slices.Sorted(maps.Keys(w.store.landed)); !slices.Equal(got, slices.Sorted(slices.Values(names))) {
		w.t.Fatalf("%v have landed, want %v: %+v", got, names, w.copies[0].s.Status())
	}
}

func TestP2EventsThatAreRefusedForOverAMinuteKeepTheirOrder(t *testing.T) {
	testkit.Slow(t)
	upsets := map[string]func(*machine){
		"nothing":             func(*machine) {},
		"a restart":           func(m *machine) { m.run(90 * time.Second); m.cut = false; m.run(90 * time.Second); m.reboot() },
		"it was thought lost": func(m *machine) { m.run(5 * time.Second); m.store.lose(1) },
	}
	for name, upset := range upsets {
		for _, stays := range []int{1, 3} {
			t.Run(fmt.Sprintf("%s, and segment %d is the last to be read", name, stays), func(t *testing.T) {
				w, m := newWorld(t, 1)
				refused := []int{1, 3}
				names := m.refuseSome(&refused)
				upset(m)
				m.cut = false
				w.run(2 * time.Minute)
				names = append(names, m.save(1)...)
				w.run(5 * time.Second)
				w.wantLanded(names[:2])
				refused = []int{stays}
				w.run(10 * time.Second)
				w.wantLanded(names[:2*stays])
				refused = nil
				w.run(10 * time.Second)
				w.wantLanded(names)
				w.wantInOrder(names)
				w.wantCurrentWatermark()
			})
		}
	}
}

func TestP1EventsWaitBehindRefusedOnesOnlyUntilAnOperatorActs(t *testing.T) {
	acts := map[string]func(*machine){
		"declares the loss": func(m *machine) { m.wantOneLoss() },
		"fences the host":   func(m *machine) { m.store.fence(m.j.State().Epoch) },
		"adopts the disk":   func(m *machine) { m.opt.Adopt = true; m.reboot() },
	}
	for name, act := range acts {
		t.Run(name, func(t *testing.T) {
			w, m := newWorld(t, 1)
			names := m.refuseSome(&[]int{1, 3})
			m.cut = false
			w.run(2 * time.Minute)
			w.wantLanded(names[:2])
			act(m)
			w.run(5 * time.Second)
			w.wantLanded(slices.Concat(names[:2], names[4:6], names[8:]))
		})
	}
}

func TestP1ACorrectionWaitsForRefusedEventsUntilTheirLossIsDeclared(t *testing.T) {
	for _, recovers := range []bool{true, false} {
		w, m := newWorld(t, 1)
		bad := &badSector{FS: m.fs}
		m.goAway()
		m.files, m.skew = bad, time.Hour
		m.reboot()
		var names []string
		for m.j.Bytes() < 4*4096 {
			names = append(names, m.save(1)...)
		}
		bad.path, bad.at = m.lastSegment(), 4096
		m.cut, m.skew = false, 0
		w.run(3 * time.Minute)
		if recovers {
			bad.path, names = "", nil
		} else {
			w.store.lose(1)
			w.run(5 * time.Second)
			w.wantOneLoss() // the returning journal owes the unreadable events
			names = names[1 : len(names)-1]
		}
		w.run(10 * time.Second)
		w.wantAllLanded(names...)
		w.wantCurrentWatermark()
	}
}
