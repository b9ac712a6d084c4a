package intake

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// statedLevels is what each replica has stated, which is zero for one that has not been heard.
type statedLevels map[string]int

func (s statedLevels) Below(level int) (lower, unheard []string) {
	for _, addr := range slices.Sorted(maps.Keys(s)) {
		if s[addr] == 0 {
			unheard = append(unheard, addr)
		} else if s[addr] < level {
			lower = append(lower, addr)
		}
	}
	return lower, unheard
}

func (r *rig) upgrade() error {
	return r.ask(func(done func(error), now clock.Now) { r.leader.Upgrade(2, done, now) })
}

func (r *rig) register(registration Registration) (listed cell.Reader) {
	r.Helper()
	r.check(r.ask(func(done func(error), now clock.Now) {
		r.leader.Register(registration, Turn{}, func(reader cell.Reader, err error) { listed = reader; done(err) }, now)
	}))
	return listed
}

func (r *rig) wantLevel(want int) {
	r.Helper()
	if got := r.follower.Level(); got != want {
		r.Fatalf("the level is %d, want %d", got, want)
	}
}

// sendUsage sends one event that needs level 2.
func (h *host) sendUsage() {
	var events event.Builder
	events.Add(&event.Event{Type: event.Usage, Tenant: "t", Time: h.rig.now.Wall, Values: []event.Value{{Name: "n", Amount: 1}}})
	b := &wire.Batch{FirstSeq: uint64(h.seq + 1), Count: 1, SumBefore: uint64(h.sum), Block: block.Append(nil, &events.Columns)}
	h.sum, h.seq = h.sum.After(h.seq+1, events.Fingerprints(nil)), h.seq+1
	b.Sum = uint64(h.sum)
	h.up(&wire.Up{Batch: b})
}

func TestAnUpgradeIsRefusedByNameUntilAllHaveStatedTheLevel(t *testing.T) {
	r := newRig(t)
	h := r.enrol("h")
	r.replicas = statedLevels{"new:1": 2, "old:1": 1, "silent:1": 0}
	r.register(Registration{Name: "ancient", Level: 1})
	r.register(Registration{Name: "current", Level: 2})
	r.failOver() // the readers' levels are in the log
	h = r.connect(h.again())
	err := r.upgrade()
	for name, named := range map[string]bool{"old:1": true, "silent:1": true, "ancient": true, "new:1": false, "current": false} {
		if cell.CodeOf(err) != cell.Conflict || strings.Contains(err.Error(), name) != named {
			t.Errorf("about %s: %v", name, err)
		}
	}
	if r.wantLevel(1); h.last.Level != 0 || r.follower.Checkpoint()[0] != 3 {
		t.Errorf("at level 1 a host is told %d, and the checkpoint has version %d", h.last.Level, r.follower.Checkpoint()[0])
	}

	r.replicas = nil
	r.register(Registration{Name: "ancient", Level: 2})
	r.check(r.upgrade())
	r.check(r.upgrade())
	if h.last.Level != 2 || r.follower.Checkpoint()[0] != 4 {
		t.Errorf("at level 2 a connected host is told %d, and the checkpoint has version %d", h.last.Level, r.follower.Checkpoint()[0])
	}
	r.failOver()
	r.wantLevel(2)
	raising := slices.DeleteFunc(slices.Clone(r.log), func(e *wire.Entry) bool { return e.Version == wire.EntryVersion })
	if len(raising) != 1 || !raising[0].RaisesLevel() {
		t.Errorf("the entries of a new version are %v", raising)
	}
}

func TestABlockOfLevel2LandsOnlyAtThatLevel(t *testing.T) {
	r := newRig(t)
	h := r.enrol("h")
	h.sendUsage()
	h.wantRefusal(wire.RefusalKind_REFUSAL_BAD_BATCH)
	if h.wantLanded(0); !strings.Contains(h.refusal.Message, "cell upgrade") {
		t.Errorf("the refusal is %q", h.refusal.Message)
	}
	r.check(r.upgrade())
	h = r.connect(h.again())
	h.sendUsage()
	r.settle()
	h.wantLanded(1)
}

func TestOnlyARecoveredCellTakesAHostsLevel(t *testing.T) {
	r := newRig(t)
	hello := r.enrol("h").again()
	hello.CellLevel = 2
	r.connect(hello)
	r.wantLevel(1)

	r.register(Registration{Name: "ancient", Level: 1}) // as the survivor last knew it
	r.recovered()
	if err := r.upgrade(); cell.CodeOf(err) != cell.Conflict || !strings.Contains(err.Error(), "confirmed") {
		t.Errorf("an upgrade during a recovery gives %v", err)
	}
	r.replicas = statedLevels{"old:1": 1, "destroyed:1": 0}
	if h := r.connect(hello); !strings.Contains(h.refusal.GetMessage(), "old:1") {
		t.Errorf("with an old replica the refusal is %v", h.refusal)
	}
	r.wantLevel(1)
	delete(r.replicas, "old:1")
	if h := r.connect(hello); h.last.GetLevel() != 2 {
		t.Errorf("the host is told %v, and refused with %v", h.last, h.refusal)
	}
}

func TestSalvagedEventsLandAgainAtTheirOwnLevels(t *testing.T) {
	for _, eventsAfter := range []bool{true, false} {
		r := newRig(t)
		h, other := r.enrol("h"), r.enrol("other")
		goBack := r.damaged(func() { other.send(r.now.Wall, r.now.Wall) })
		h.send(r.now.Wall, r.now.Wall)
		r.settle()
		r.check(r.upgrade())
		want := []int{1}
		if eventsAfter {
			h.send(r.now.Wall, r.now.Wall)
			h.sendUsage()
			r.settle()
			want = []int{1, 2, 2}
		}
		end := len(r.log)
		goBack(true)
		var levels []int
		for _, e := range r.log[end:] {
			for _, b := range e.Batches {
				levels = append(levels, slices.Repeat([]int{e.LevelAfter()}, int(b.Count))...)
			}
		}
		if r.wantLevel(2); !slices.Equal(levels, want) {
			t.Errorf("the events land again at the levels %v, want %v", levels, want)
		}
	}
}
