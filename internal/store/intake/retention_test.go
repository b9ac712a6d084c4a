package intake

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestEntriesAgeWhileFullDisksKeepNewOnesOut(t *testing.T) {
	r := newRig(t)
	r.run(5 * time.Second)
	after := func(d time.Duration) uint64 {
		return r.follower.Keep(clock.Now{Wall: r.now.Wall.Add(100 * d), Boot: r.now.Boot + d})
	}
	if none, young, old := r.follower.Keep(clock.Now{}), after(time.Hour/2), after(2*time.Hour); none > 1 || young > 1 || old < r.index/2 {
		t.Fatalf("of %d entries it keeps those from %d, then %d, then %d", r.index, none, young, old)
	}
	if awaited := r.follower.Awaited(); awaited > 1 {
		t.Fatalf("with no reader, only the entries from %d are awaited", awaited)
	}
	r.check(r.ask(func(done func(error), now clock.Now) { r.leader.SetReader("biller", cell.Cursor{Index: 3}, done, now) }))
	if keep, awaited := after(2*time.Hour), r.follower.Awaited(); keep != 3 || awaited != 3 {
		t.Fatalf("with a reader at 3 it keeps the entries from %d, and awaits those from %d", keep, awaited)
	}
}

// The ledger marks an entry only once a second, and a full disk can keep the next mark out for good.
func TestBug4200TheEntriesAfterTheLastMarkAgeToo(t *testing.T) {
	r := newRig(t)
	for range 10 {
		r.run(300 * time.Millisecond)
		restarted := New(Config{Retain: time.Hour})
		r.check(restarted.Restore(r.id, r.index, r.follower.Checkpoint()))
		after := func(d time.Duration) uint64 { return restarted.Keep(clock.Now{Boot: time.Minute + d}) }
		if young, old := after(0), after(time.Hour+time.Millisecond); young > 1 || old != r.index {
			t.Fatalf("of %d entries it keeps those from %d, then %d", r.index, young, old)
		}
	}
}

func TestARestartedReplicaAgesItsEntriesAndSeesTheReadersInThoseItHasNotApplied(t *testing.T) {
	r := newRig(t)
	r.run(5 * time.Second)
	restarted := New(Config{Retain: time.Hour})
	r.check(restarted.Restore(r.id, r.index, r.follower.Checkpoint()))
	if young, old := restarted.Keep(clock.Now{Boot: 9 * time.Hour}), restarted.Keep(clock.Now{Boot: 11 * time.Hour}); young > 1 || old < r.index/2 {
		t.Fatalf("of %d entries it keeps those from %d, then %d", r.index, young, old)
	}
	r.check(r.ask(func(done func(error), now clock.Now) { r.leader.SetReader("biller", cell.Cursor{Index: 3}, done, now) }))
	first := r.index
	for _, e := range r.log {
		first = min(first, restarted.Pins()(testkit.Must(proto.Marshal(e))))
	}
	if first != 3 {
		t.Fatalf("a reader at 3 pins the entries from %d", first)
	}
}

func TestAReplayGivesTheStateThatWasApplied(t *testing.T) {
	r := newRig(t)
	h := r.enrol("h")
	earlier, index, from := r.follower.Checkpoint(), r.index, len(r.log)
	h.send(r.now.Wall, r.now.Wall)
	r.run(3 * time.Second)
	apply, encode, err := r.leader.Replay(r.id, index, earlier)
	r.check(err)
	for i, e := range r.log[from:] {
		r.check(apply(index+uint64(i)+1, e.Term, testkit.Must(proto.Marshal(e))))
	}
	if string(encode()) != string(r.follower.Checkpoint()) {
		t.Fatal("the states differ")
	}
}
