package shipper

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// tell saves an event of a sandbox, which the store then sees as its first.
func (m *machine) tell(kind event.Type, sandbox string, withID bool) {
	delete(m.store.landed, sandbox)
	m.elapsed += time.Millisecond
	e := event.Event{Type: kind, Tenant: "t", Sandbox: sandbox}
	if withID {
		e.ID = fmt.Sprint(kind, sandbox)
	}
	m.give(e)
}

func (m *machine) segmentPaths() []string {
	return slices.DeleteFunc(slices.Sorted(slices.Values(m.fs.Paths())), func(path string) bool { return !strings.HasSuffix(path, ".seg") })
}

func TestP9ASandboxWhoseStopHadLandedAndIsDamagedLeavesTheList(t *testing.T) {
	for _, withID := range []bool{false, true} {
		w, m := newWorld(t, 1)
		m.tell(event.Claim, "stops", withID)
		m.tell(event.Claim, "runs", withID)
		w.run(time.Second)
		path := m.segmentPaths()[0]
		before := len(testkit.Must(disk.ReadFile(m.fs, path)))
		m.tell(event.Reap, "stops", withID)
		w.run(time.Second)
		m.goAway()
		m.fs.FlipBitAt(path, int64(before+80))
		for range 2 {
			if m.reboot(); !m.j.RunningAt(m.now()).Behind {
				t.Fatal("a list that has yet to be mended does not say so")
			}
			w.run(2 * time.Second)
		}
		w.comeBack(m)
		for range 2 {
			w.run(3 * time.Second)
			if got := m.j.RunningAt(m.now()); len(got.Sandboxes) != 1 || got.Sandboxes[0].Sandbox != "runs" || got.Behind {
				t.Fatalf("with an id %t, the list is %+v", withID, got)
			}
			m.reboot()
		}
	}
}

// Nobody has the stop any more, so the sandbox stays listed. A tracker's assumed reap is dated now, and billing places it.
// Dating it at the listed time would take back what has been billed since.
func TestP9ATrackerEndsASandboxWhoseStopIsDamagedAndHasLeftTheLog(t *testing.T) {
	w, m := newTrackedWorld(t, 1)
	m.tell(event.Claim, "stops", false)
	w.run(time.Second)
	path := m.segmentPaths()[0]
	before := len(testkit.Must(disk.ReadFile(m.fs, path)))
	m.tell(event.Reap, "stops", false)
	w.run(time.Second)
	m.goAway()
	m.fs.FlipBitAt(path, int64(before+80))
	w.store.expire()
	m.reboot()
	w.comeBack(m)
	w.run(3 * time.Second)
	if got := m.j.RunningAt(m.now()); !got.Incomplete {
		t.Fatalf("the list does not say that it may be wrong: %+v", got)
	}
	assumed := m.now().Wall
	delete(w.store.landed, "stops") // the store takes a second event of a sandbox for a repeat
	m.give(event.Event{Type: event.Reap, Tenant: "t", Sandbox: "stops", Tracked: true, Labels: []event.Label{{Name: event.AssumedLabel}}})
	w.run(time.Second)
	if got := w.store.landed["stops"]; !got.Tracked || got.Moved() || got.Time != assumed || got.Boot != m.j.Boot(m.now()) {
		t.Errorf("a reap that was assumed at %v lands as %+v", assumed, got)
	}
	if got := m.j.RunningAt(m.now()); len(got.Sandboxes) > 0 {
		t.Errorf("the list is %+v", got)
	}
}

func TestP9AfterAnyDamageTheListIsRightOrIncomplete(t *testing.T) {
	for seed := range testkit.Seeds(uint64(200)) {
		w, m := newWorld(t, 1)
		random, running := rand.New(rand.NewPCG(seed, 1)), map[string]bool{}
		var story []string
		for n := range 16 {
			act := []string{"take", "take", "stop", "stop", "close", "flip", "empty", "delete", "start", "start", "away", "land", "land"}[random.IntN(13)]
			story = append(story, act)
			paths := m.segmentPaths()
			switch path := paths[random.IntN(len(paths))]; act {
			case "take":
				m.tell(event.Claim, fmt.Sprint(n), n%2 == 0)
				running[fmt.Sprint(n)] = true
			case "stop":
				for k := range n {
					if name := fmt.Sprint(k); running[name] && w.store.landed[name].seq != 0 {
						m.tell(event.Reap, name, n%2 == 0)
						delete(running, name)
						break
					}
				}
			case "close":
				m.check(m.j.CloseSegment())
			case "away":
				m.goAway()
			case "land":
				w.comeBack(m)
				w.run(2 * time.Second)
			default:
				if size := len(testkit.Must(disk.ReadFile(m.fs, path))); act == "flip" && size > 0 {
					m.fs.FlipBitAt(path, random.Int64N(int64(size)))
				} else if act == "empty" {
					m.check(disk.Replace(m.fs, path, nil))
				} else if act == "delete" {
					m.check(m.fs.Remove(path))
					m.check(m.fs.SyncDir(m.options().Dir))
				}
				m.fs.Kill()
				m.open()
			}
			list := m.j.Running()
			right := len(list.Sandboxes) == len(running)
			for _, s := range list.Sandboxes {
				right = right && running[s.Sandbox]
			}
			if !right && !list.Incomplete {
				t.Fatalf("seed %d: after %v, %v run and the list is %+v", seed, story, running, list)
			}
		}
	}
}
