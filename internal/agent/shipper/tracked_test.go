package shipper

import (
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
	"github.com/larchpoint/plimsoll/internal/agent/journal/trackerid"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
)

// newTrackedWorld is newWorld for a cell that was founded at the highest level.
func newTrackedWorld(t *testing.T, seed uint64) (*world, *machine) {
	w := emptyWorld(t, seed)
	w.store.id.FoundedAt = cell.HighestLevel
	w.store.restore(survivor{landed: map[string]landing{}})
	m := w.add(memdisk.New(seed))
	w.run(time.Second)
	return w, m
}

func TestAHostLearnsTheLevelWhileConnectedAndStatesItAfterAReboot(t *testing.T) {
	w, m := newWorld(t, 1)
	meter := event.Event{Type: event.Usage, Tenant: "t", Sandbox: "sb", Values: []event.Value{{Name: "tokens", Amount: 1}}}
	if _, err := m.try(meter); cell.CodeOf(err) != cell.Level {
		t.Fatalf("at level %d, usage gets %v", m.j.Level(), err)
	}
	m.downs = append(m.downs, &wire.Down{CellClock: int64(w.store.now()), Level: wire.LevelField(cell.HighestLevel)})
	m.receive()
	m.goAway()
	m.reboot()
	m.give(meter)
	if got := wire.LevelOf(m.s.Connect(m.now()).Hello.Hello.CellLevel); got != cell.HighestLevel {
		t.Errorf("the hello states level %d", got)
	}
}

// The store fails the test if a sandbox's name lands twice.
func TestP1ACutOffImageLeavesOutWhatItsOriginalLandedWithOtherTerms(t *testing.T) {
	size := []event.Value{{Name: event.LeaseMS, Amount: 9000}, {Name: event.VCPUMilli, Amount: 1000}}
	longer := []event.Value{{Name: event.LeaseMS, Amount: 90_000}, size[1]}
	tokens, region := []event.Value{{Name: "tokens", Amount: 7}}, []event.Label{{Name: "region", Text: "eu"}}
	meter := event.Event{Type: event.Usage, Values: tokens, Dimensions: region}
	wake := event.Event{Type: event.Wake, Values: longer, Dimensions: region, Tracked: true, Change: "0123456789ab"}
	for name, tries := range map[string][2]event.Event{
		"a meter that gained dimensions": {{Type: event.Usage, Values: tokens}, meter},
		"a meter of release 0.3":         {{Type: event.Renew, Values: []event.Value{size[0], tokens[0], size[1]}}, meter},
		"a take with a longer lease":     {{Type: event.Wake, Values: size, Tracked: true, Change: wake.Change}, wake},
		"a take of release 0.3":          {{Type: event.Wake, Values: size}, wake},
	} {
		for _, localIDs := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				w, m := newTrackedWorld(t, 1)
				m.localIDs = localIDs
				m.reboot()
				w.run(time.Second)
				image, at, reason := m.fs.Clone(), m.now().Wall, "meter"
				if tries[1].Tracked {
					reason = "wake"
				}
				for i := range tries {
					e := &tries[i]
					e.Tenant, e.Sandbox, e.Time, e.Hints = "t", "sb", at, &event.Hints{DerivedID: true}
					e.ID = trackerid.TimedID(running.Name{Tenant: "t", Sandbox: "sb"}, at, reason)
				}
				m.give(tries[0])
				w.run(2 * time.Second)
				m.goAway()
				other := w.add(image)
				other.goAway()
				other.boots = 10
				other.reboot()
				if other.give(tries[1]) != 0 {
					t.Fatal("the image knows the id")
				}
				other.save(1)
				w.comeBack(other)
				w.run(5 * time.Second)
				w.wantAllLanded()
			})
		}
	}
}

// A daemon gives one id to two meters that differ only in their dimensions. A cut-off image cannot refuse the second, so both must land.
func TestP1ACutOffImageLandsAMeterThatReusesAnIDWithOtherDimensions(t *testing.T) {
	for _, localIDs := range []bool{false, true} {
		w, m := newTrackedWorld(t, 1)
		m.localIDs = localIDs
		m.reboot()
		w.run(time.Second)
		image := m.fs.Clone()
		meter := event.Event{
			ID: "reused", Type: event.Usage, Tenant: "t", Sandbox: "sb", Time: m.now().Wall,
			Values: []event.Value{{Name: "tokens", Amount: 7}}, Dimensions: []event.Label{{Name: "model", Text: "small"}},
		}
		m.give(meter)
		w.run(2 * time.Second)
		m.goAway()
		delete(w.store.landed, "sb") // the store knows events by their sandboxes, and would take the second for a repeat
		delete(w.store.billed, "sb")
		other := w.add(image)
		other.goAway()
		other.boots = 10
		other.reboot()
		meter.Dimensions = []event.Label{{Name: "model", Text: "large"}}
		other.give(meter)
		w.comeBack(other)
		w.run(5 * time.Second)
		if got := w.store.landed["sb"].Dimensions; !slices.Equal(got, meter.Dimensions) {
			t.Errorf("local ids %t: the second meter has not landed: %+v", localIDs, w.store.landed["sb"])
		}
	}
}
