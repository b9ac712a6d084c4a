package shipper

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/agent/journal/grants"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retime"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// A small store has room for about 400 large events, and retains 2 s.
const smallStoreBytes, smallStoreRetain = 256 << 10, 2 * time.Second

// shrink makes the store a small one, under a new leader.
func (s *testStore) shrink() {
	for _, m := range s.copies {
		m.hangUp()
	}
	s.retain, s.reserve = smallStoreRetain, smallStoreBytes/4
	s.restore(s.survivor())
}

// runSmall is run, in a store whose space is what retention leaves free.
func (w *world) runSmall(d time.Duration) {
	for end := w.elapsed + d; w.elapsed < end; w.run(LiveEvery) {
		free, keep := int64(smallStoreBytes), w.store.ledger().Keep(smallStoreRetain)
		for _, l := range w.store.log {
			if l.Index >= keep {
				free -= int64(len(l.Entry))
			}
		}
		w.store.space = max(free, 1)
	}
}

// saveLarge saves events of half a KiB that cannot be compressed.
func (m *machine) saveLarge(n int, tenant string) []string {
	return m.stamp(n, func(e *event.Event) {
		noise := make([]byte, 512)
		testkit.Must(io.ReadFull(m.entropy, noise))
		e.Tenant, e.Labels = tenant, []event.Label{{Name: "x", Text: hex.EncodeToString(noise)}}
	})()
}

func newSmallWorld(t *testing.T, seed uint64, ackLanded, grants bool) (w *world, healthy, m *machine) {
	w, healthy = newTrackedWorld(t, seed)
	w.store.shrink()
	m = &machine{world: w, fs: memdisk.New(seed), host: "away", ackLanded: ackLanded, grants: grants}
	m.opt.FenceAfter = 5 * time.Second
	w.copies = append(w.copies, m)
	m.open()
	w.runSmall(5 * time.Second)
	return w, healthy, m
}

func TestABacklogWithLateEventsDrainsThroughASmallStore(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"dropped", "no grant", "overtaken after a reboot"} {
		for seed := range testkit.Seeds(uint64(2)) {
			for _, busy := range []bool{false, true} {
				t.Run(fmt.Sprint(kind, "/seed=", seed, "/busy=", busy), func(t *testing.T) { drainLateEvents(t, kind, seed, busy) })
			}
		}
	}
}

// A busy host goes on saving after its return.
func drainLateEvents(t *testing.T, kind string, seed uint64, busy bool) {
	w, healthy, m := newSmallWorld(t, seed, kind == "dropped", kind == "no grant")
	m.cut = true
	m.reboot()

	var onTime []string
	cutAt := m.now().Wall
	for range 60 {
		if names := m.saveLarge(20, "t"); !m.ackLanded && !m.grants {
			onTime = append(onTime, names...)
		}
		if !m.grants { // or the horizon would stop the frontier, and the backlog would keep its times
			onTime = append(onTime, healthy.save(1)...)
		}
		w.runSmall(time.Second)
	}
	m.stamp(1, func(e *event.Event) { e.Time = cutAt.Add(3 * time.Second) })()

	m.cut = false
	for second := range 90 {
		if busy {
			m.save(1)
		}
		onTime = append(onTime, healthy.save(1)...)
		w.runSmall(time.Second)
		switch n := w.rng.IntN(10); {
		case second > 30 || seed%2 == 0:
		case n == 0 && (busy || !m.grants || m.j.State().Enrolment.EndsJam): // or it could not tell which events had its grant
			m.reboot()
		case n == 1:
			w.store.shrink()
		}
	}
	if busy && !m.ackLanded { // its new events have been promised their places
		if stall := w.endStall(); seed%2 == 0 { // with restarts, the jam may end first
			testkit.KnownBug(t, 2077, stall)
		}
	}
	w.wantAllLanded()
	w.wantCurrentWatermark()
	for name, saved := range w.saved {
		if got := w.store.landed[name]; !saved.Moved && retime.Billed(&got.Event) != saved.Time {
			t.Fatalf("%s was saved as %+v, and is billed at %v", name, saved, retime.Billed(&got.Event))
		}
	}
	for _, name := range onTime {
		if got := w.store.landed[name]; got.Time != w.saved[name].Time {
			t.Fatalf("%s was on time, and was moved from %v to %v", name, got.ReportedTime, got.Time)
		}
	}
}

// Each of these backlogs jams the store, and has an event that must keep its place and time.
func TestBug2421AJamMovesNoEventThatWasPromisedItsTime(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"grant", "hold", "hold on a dropped host", "checked clock"} {
		for _, restarts := range []bool{false, true} {
			t.Run(fmt.Sprint(kind, "/restarts=", restarts), func(t *testing.T) { keepPromiseInJam(t, kind, restarts) })
		}
	}
}

func keepPromiseInJam(t *testing.T, kind string, restarts bool) {
	w, _, m := newSmallWorld(t, 0, kind == "hold on a dropped host", kind == "grant")
	m.cut = true
	m.reboot()
	cutAt := m.now().Wall
	var token string
	if kind == "hold" {
		token = m.holdLong()
	}
	for range 60 {
		m.saveLarge(20, "t")
		w.runSmall(time.Second)
	}
	if kind != "hold" {
		m.stamp(1, func(e *event.Event) { e.Tenant, e.Time = "t", cutAt.Add(3*time.Second) })()
		m.cut = false
		for before := len(w.store.landed); len(w.store.landed) == before; {
			w.runSmall(LiveEvery)
		}
	}
	if m.ackLanded {
		token = m.holdLong()
	}
	name := m.stamp(1, func(e *event.Event) { e.Tenant, e.Hold = "t", token })()[0]
	epoch := m.j.State().Epoch
	if job := m.j.NextHoldSync(); job != nil { // or a reboot could bring the hold back
		job.Run()
		testkit.Check(t, job.Finish())
	}
	if restarts {
		m.reboot()
	}
	m.cut = false
	w.runSmall(time.Minute)
	stall := w.endStall()
	if got := w.store.landed[name]; got.Time != w.saved[name].Time || m.j.State().Epoch != epoch {
		t.Fatalf("an event was saved as %+v, and landed at %v in epoch %d", w.saved[name], got.Time, m.j.State().Epoch)
	}
	testkit.KnownBug(t, 2077, stall)
}

// endStall returns an error if events have yet to land. The cell must name the full store, and more room must land them.
func (w *world) endStall() error {
	if len(w.store.landed) == len(w.saved) {
		return nil
	}
	if holder := w.store.holders()[0]; holder.Cause != cell.CauseStoreFull {
		w.t.Fatalf("the watermark is held by %+v", holder)
	}
	w.store.space = 1 << 40
	w.run(30 * time.Second)
	w.wantAllLanded()
	w.wantCurrentWatermark()
	return errors.New("the store stays full until it has more room")
}

func (m *machine) holdLong() string {
	return testkit.Must(m.j.Hold(journal.MaxHoldTTL, m.now())).Token
}

// A new epoch starts at the frontier, which can pass whatever the host saves while it waits for that epoch.
func TestBug2425AHostSavesAndKeepsItsPromisesWhileItLeavesAJam(t *testing.T) {
	t.Parallel()
	for _, enrolled := range []bool{false, true} {
		for _, fault := range []string{"none", "kill", "reboot"} {
			t.Run(fmt.Sprint("enrolled=", enrolled, "/fault=", fault), func(t *testing.T) { saveWhileLeavingJam(t, enrolled, fault) })
		}
	}
}

func saveWhileLeavingJam(t *testing.T, enrolled bool, fault string) {
	w, _, m := newSmallWorld(t, 0, false, true)
	m.cut = true
	for range 60 {
		m.saveLarge(20, "t")
		w.runSmall(time.Second)
	}
	m.cut = false
	for end := w.elapsed + time.Minute; m.j.State().Next == nil; w.runSmall(LiveEvery) {
		if w.elapsed > end {
			t.Fatal("the host never asked for a new epoch")
		}
	}
	if enrolled { // and the welcome is lost
		m.session = w.store.core.Open(m.s.Connect(m.now()).Hello.Hello, "h", func(*wire.Down) {}, w.store.clock())
		w.store.hurry(4 * time.Millisecond)
	}
	if epochs := len(w.store.ledger().Epochs(m.host)); !m.j.State().Next.EndsJam || (epochs == 2) != enrolled {
		t.Fatalf("the host has %d epochs, and asks for %+v", epochs, m.j.State().Next)
	}

	m.cut, w.store.space = true, 1<<40
	switch fault {
	case "kill":
		m.fs.Kill()
		m.open()
	case "reboot":
		m.reboot()
	}
	token := m.holdLong()
	w.run(3 * time.Second)
	names := append(m.save(1), m.stamp(1, func(e *event.Event) { e.Hold = token })()...)
	if len(names) != 2 || m.j.GrantTable().From("t") == grants.Never {
		t.Fatalf("the host saved %v, under the grants %+v", names, m.j.Grants())
	}
	w.run(10 * time.Second)
	m.cut = false
	w.run(30 * time.Second)
	w.wantAllLanded()
	w.wantCurrentWatermark()
	for _, name := range names {
		if got := w.store.landed[name]; got.Time != w.saved[name].Time {
			t.Errorf("%s was saved as %+v, and landed at %v", name, w.saved[name], got.Time)
		}
	}
}

func TestAQuietHostsLateEventLetsAnothersBacklogDrain(t *testing.T) {
	t.Parallel()
	w, quiet, busy := newSmallWorld(t, 0, false, false)
	quiet.cut, busy.cut = true, true
	cutAt := quiet.now().Wall
	for range 60 {
		busy.saveLarge(20, "t")
		w.runSmall(time.Second)
	}
	quiet.save(1)
	quiet.stamp(1, func(e *event.Event) { e.Time = cutAt.Add(10 * time.Second) })()
	quiet.cut, busy.cut = false, false
	w.runSmall(90 * time.Second)
	testkit.KnownBug(t, 2076, w.endStall())
}

func TestBug2420LateEventsOfAConnectedHostAreNoJam(t *testing.T) {
	w, m := newTrackedWorld(t, 1)
	w.store.shrink()
	w.run(5 * time.Second)
	w.store.space = w.store.reserve - 1
	for range 50 {
		m.stamp(100, func(e *event.Event) { e.Time = m.now().Wall.Add(-3 * time.Second) })()
		w.run(200 * time.Millisecond)
	}
	w.run(time.Second)
	w.wantStates("live 5000")
	w.wantCurrentWatermark()
}

func TestABacklogThatIsPartlyGrantedDrainsThroughASmallStore(t *testing.T) {
	t.Parallel()
	w, _, m := newSmallWorld(t, 1, false, true)
	var granted []string
	for i := range 130 {
		m.cut = i >= 10
		if granted = append(granted, m.saveLarge(1, "granted")...); m.cut {
			m.saveLarge(10, "other")
		}
		w.runSmall(time.Second / 2)
	}
	m.cut = false
	w.runSmall(30 * time.Second)
	for _, name := range granted {
		if got := w.store.landed[name]; got.Moved() {
			t.Fatalf("%s had a grant, and was moved from %v to %v", name, got.ReportedTime, got.Time)
		}
	}
	testkit.KnownBug(t, 2077, w.endStall())
}

// The frontier follows the other hosts' bounds, which this host's floor trails by several windows.
func TestBug2440AHostWithALongGraceLeavesItsJam(t *testing.T) {
	t.Parallel()
	w, healthy, m := newSmallWorld(t, 0, false, true)
	healthy.grants, m.grace = true, 15*time.Second
	healthy.reboot()
	m.cut = true
	m.reboot()
	for range 60 {
		m.saveLarge(20, "t")
		w.runSmall(time.Second)
	}
	m.cut = false
	w.runSmall(90 * time.Second)
	w.wantAllLanded()
}

// The host is given a grant on its return, after the whole backlog was saved.
func TestBug2581AHostThatDiesWhileLeavingItsJamLeavesItLater(t *testing.T) {
	t.Parallel()
	w, healthy, m := newSmallWorld(t, 0, false, true)
	healthy.grants, m.grace = true, 15*time.Second
	healthy.reboot()
	m.cut = true
	m.reboot()
	for range 60 {
		m.saveLarge(20, "t")
		w.runSmall(time.Second)
	}
	m.cut = false
	for end := w.elapsed + time.Minute; !strings.Contains(m.s.stall.detail, "before it moves its late events"); w.runSmall(LiveEvery) {
		if w.elapsed > end {
			t.Fatal("the host never began to leave its jam")
		}
	}
	m.cut = true
	m.reboot()
	w.runSmall(20 * time.Second)
	m.reboot()
	m.cut = false
	w.runSmall(2 * time.Minute)
	w.wantAllLanded()
}
