package intake

import (
	"fmt"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/draft"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

const fenceAfter = 5 * time.Second

// newDropRig returns a cell of level 2, whose leader is no longer new.
func newDropRig(t testing.TB) *rig {
	r := newRig(t)
	r.raise()
	r.run(10 * time.Second)
	return r
}

func (r *rig) raise() {
	raise := func(d *draft.Draft) error {
		d.Raise(cell.HighestLevel)
		return nil
	}
	r.check(r.ask(func(done func(error), now clock.Now) { r.leader.change(raise, done, now) }))
}

func disposableHello(name, journal string) *wire.Hello {
	hello := newHello(name, journal)
	hello.Epochs[0].FenceAfterMs = uint32(fenceAfter.Milliseconds())
	return hello
}

func (r *rig) disposable(name string) *host { return r.connect(disposableHello(name, "journal")) }

// back connects the host again, with a journal that has saved so many events.
func (h *host) back(saved uint64) *host {
	hello := h.again()
	hello.Epochs[0].Saved = saved
	return h.rig.connect(hello)
}

func (h *host) dropped() bool {
	return h.rig.follower.applied.Producer(h.id).State == wire.State_STATE_DROPPED
}

// wantDropIn fails unless the host is dropped after just so long.
func (h *host) wantDropIn(d time.Duration) {
	h.rig.Helper()
	const slack = 20 * time.Millisecond
	h.wantSparedFor(d-slack, func() {})
	if h.rig.run(2 * slack); !h.dropped() {
		h.rig.Fatalf("%v has not been dropped after %v", h.id, d)
	}
}

// wantSparedFor calls each once a second.
func (h *host) wantSparedFor(d time.Duration, each func()) {
	h.rig.Helper()
	for left := d; left > 0; left -= time.Second {
		each()
		h.rig.run(min(left, time.Second))
	}
	if h.dropped() {
		h.rig.Fatalf("%v was dropped within %v", h.id, d)
	}
}

func TestP11OnlyAHostThatConfirmsLandedEventsIsDropped(t *testing.T) {
	r := newDropRig(t)
	lasting, spot := r.enrol("lasting"), r.disposable("spot")
	bound := r.now.Wall
	spot.send(bound, bound)
	spot.wantDropIn(fenceAfter)
	e := r.log[len(r.log)-1]
	if len(e.Notices) != 2 || e.Notices[0].Kind != wire.NoticeKind_NOTICE_FENCED || e.Version != wire.DropEntryVersion {
		t.Fatalf("the drop is not one entry of its own version, with its fence: %v", e)
	}
	if drop := e.Notices[1].Loss; !drop.Dropped || drop.LandedSeq != 1 || drop.From != int64(bound) || drop.To != int64(bound.Add(fenceAfter)) {
		t.Errorf("the drop is %v", drop)
	}
	lasting.wantSparedFor(time.Minute, func() {})
	r.failOver()
}

func TestP11AConnectedHostStallsTheWatermarkByName(t *testing.T) {
	r := newDropRig(t)
	h := r.disposable("spot")
	h.wantSparedFor(time.Minute, func() { h.up(&wire.Up{Report: &wire.Report{Trouble: wire.Trouble_TROUBLE_HOLD}}) })
	if held := r.watermark().HeldBy; len(held) != 1 || held[0].Reason != cell.Hold {
		t.Errorf("the watermark is held by %+v", held)
	}
}

func TestP11ALeaderThatMayBeDeafDropsNobody(t *testing.T) {
	t.Run("new", func(t *testing.T) {
		r := newDropRig(t)
		h := r.disposable("spot")
		r.run(fenceAfter - time.Second)
		r.failOver()
		h.wantDropIn(searchTime + fenceAfter)
	})
	t.Run("new, while others are still finding it", func(t *testing.T) {
		r := newDropRig(t)
		var others []*host
		for i := range 30 {
			others = append(others, r.disposable(fmt.Sprint("h", i)))
		}
		h := r.disposable("spot")
		r.failOver()
		for _, other := range others {
			r.run(arrivalGap / 2)
			other.back(0)
		}
		h.wantDropIn(arrivalGap)
	})
	t.Run("woken", func(t *testing.T) {
		r := newDropRig(t)
		h := r.disposable("spot")
		r.now = clock.Now{Wall: r.now.Wall.Add(time.Minute), Boot: r.now.Boot + time.Minute}
		r.woke = r.now.Boot
		h.wantDropIn(searchTime + fenceAfter)
	})
	t.Run("with slow commits", func(t *testing.T) {
		r := newDropRig(t)
		h := r.disposable("spot")
		r.commitDelay = 2 * slowCommit
		h.wantSparedFor(20*time.Second, func() {})
	})
	t.Run("with messages waiting", func(t *testing.T) {
		r := newDropRig(t)
		h := r.disposable("spot")
		r.leader.cfg.Crowded = func() bool { return true }
		h.wantSparedFor(20*time.Second, func() {})
		r.leader.cfg.Crowded = nil
		h.wantDropIn(catchUpTime + fenceAfter/5)
	})
	t.Run("hearing many others late", func(t *testing.T) {
		r := newDropRig(t)
		var others []*host
		for i := range 12 {
			others = append(others, r.enrol(fmt.Sprint("h", i)))
		}
		turn := 0
		r.disposable("spot").wantSparedFor(20*time.Second, func() {
			for range len(others) / 3 {
				others[turn%len(others)].send(r.now.Wall)
				turn++
			}
		})
	})
	t.Run("turning hosts away", func(t *testing.T) {
		r := newDropRig(t)
		h := r.disposable("spot")
		h.wantSparedFor(20*time.Second, func() { r.leader.TurnedAway(nil, &wire.Refusal{Kind: wire.RefusalKind_REFUSAL_BUSY}, r.now) })
	})
}

func TestBug2429FlappingHostsDoNotSpareADeadOneForGood(t *testing.T) {
	r := newDropRig(t)
	var flapping []*host
	for i := range 12 {
		flapping = append(flapping, r.enrol(fmt.Sprint("h", i)))
	}
	dead, turn := r.disposable("spot"), 0
	flap := func() {
		for range len(flapping) / 3 {
			flapping[turn%len(flapping)].send(r.now.Wall)
			turn++
		}
	}
	dead.wantSparedFor(fenceAfter+longestDoubt-time.Second, flap)
	flap()
	dead.wantDropIn(time.Second + fenceAfter/5) // its connection is ended first
}

func TestP11AHostThatIsTurnedAwayIsNotSilentAndSparesNoOther(t *testing.T) {
	r := newDropRig(t)
	refused, expired, dead := r.disposable("refused"), r.disposable("expired"), r.disposable("dead")
	r.leader.cfg.Lapsed = func(host string) (time.Time, bool) { return time.Time{}, host == "expired" }
	refused.wantSparedFor(20*time.Second, func() {
		r.leader.TurnedAway(refused.again(), &wire.Refusal{Kind: wire.RefusalKind_REFUSAL_DENIED}, r.now)
	})
	if expired.dropped() || !dead.dropped() {
		t.Errorf("dropped: the host with an expired certificate %t, the dead one %t", expired.dropped(), dead.dropped())
	}
}

func TestP11AHostsNewDiskDoesNotSpeakForItsOldOne(t *testing.T) {
	r := newDropRig(t)
	old := r.disposable("spot")
	for range 6 {
		r.connect(disposableHello("spot", "another journal"))
		r.run(time.Second)
	}
	if !old.dropped() {
		t.Error("the old disk's epoch was not dropped")
	}
}

func TestP11AConnectionThatIsStuckOneWayIsEndedInTimeForAnother(t *testing.T) {
	r := newDropRig(t)
	h := r.disposable("spot")
	r.run(fenceAfter / 2)
	h.wantRefusal(wire.RefusalKind_REFUSAL_RESYNC)
	h.back(0).wantDropIn(fenceAfter)
}

func TestP11SilenceCountsAfterTheRestAndAZoneGoesInAFewCommits(t *testing.T) {
	testkit.Slow(t)
	const zone = 2500
	r := newRig(t)
	r.id.Window = time.Hour
	r.restart(nil)
	r.raise()
	hosts := make([]*host, 2*zone)
	for i := range hosts {
		hosts[i] = r.dial(disposableHello(fmt.Sprint("h", i), "journal"))
	}
	r.settle()
	beat := func(hosts []*host) {
		for _, h := range hosts {
			h.send(r.now.Wall)
		}
	}
	hosts[0].wantSparedFor(15*time.Second, func() { beat(hosts) })
	beat(hosts)
	rest, before := time.Duration(hosts[0].last.RestMs)*time.Millisecond, len(r.log)
	if rest < time.Second {
		t.Fatalf("the hosts rest for only %v", rest)
	}
	hosts[0].wantSparedFor(rest+fenceAfter-10*time.Millisecond, func() { beat(hosts[zone:]) })
	r.run(20 * time.Millisecond)
	for i, h := range hosts {
		if h.dropped() != (i < zone) {
			t.Fatalf("%v is dropped: %t", h.id, h.dropped())
		}
	}
	commits := 0
	for _, e := range r.log[before:] {
		commits += min(len(e.Notices), 1)
	}
	if commits > zone/entryDrops+1 {
		t.Errorf("the drops took %d commits", commits)
	}
	r.failOver()
}

func TestP11ARecoveredCellDropsAnEpochOnlyOnceAllOfItHasLandedAgain(t *testing.T) {
	r := newDropRig(t)
	h := r.disposable("spot")
	r.id.Life, r.id.Published = 2, at(time.Second)
	r.restart(r.follower.Checkpoint())
	h.wantSparedFor(20*time.Second, func() {})

	h = h.back(2)
	h.send(r.now.Wall, r.now.Wall)
	h.wantSparedFor(20*time.Second, func() {})

	h = h.back(2)
	h.send(r.now.Wall, r.now.Wall)
	h.wantDropIn(fenceAfter)
	h.wantLanded(2)
	r.failOver()
}

func TestP11ARecoveredCellEnrolsAForgottenEpochAsDroppableInOneEntry(t *testing.T) {
	r := newDropRig(t)
	survivor := r.follower.Checkpoint()
	h := r.disposable("spot")
	r.id.Life, r.id.Published = 2, at(time.Second)
	r.restart(survivor)
	r.run(10 * time.Second)
	h.back(0).wantDropIn(fenceAfter)
	r.failOver()
}

func TestP11AnEpochThatCarriesLocallySavedEventsIsDroppedOnlyOnceTheyHaveLanded(t *testing.T) {
	r := newDropRig(t)
	hello := disposableHello("spot", "journal")
	hello.Epochs[0].Saved, hello.Epochs[0].SavedLocally = 2, 1
	h := r.connect(hello)
	h.wantSparedFor(20*time.Second, func() {})
	h = h.back(2)
	h.send(r.now.Wall, r.now.Wall)
	h.wantDropIn(fenceAfter)
}

func TestP11AnUnreadableEventIsOwedOnlyIfItMayHaveBeenConfirmed(t *testing.T) {
	for _, forsaken := range []runs.Ranges{nil, runs.Between(0, 1)} {
		r := newDropRig(t)
		old := r.disposable("spot")
		r.leader.Close(old.session)
		hello, next := old.again(), disposableHello("spot", "next").Epochs[0]
		hello.Epochs[0].Saved, hello.Epochs[0].Forsaken = 1, forsaken.Wire()
		next.Branch, next.Parent = &wire.Branch{Epoch: 1, Seq: 1}, 1
		hello.Epochs = append(hello.Epochs, next)
		r.connect(hello)
		old.wantSparedFor(20*time.Second, func() {})
		if left := r.follower.applied.Producer(old.id).Left(); left != (forsaken != nil) {
			t.Errorf("with %v forsaken, the old epoch has left: %t", forsaken, left)
		}
	}
}

func TestP11NobodyIsDroppedAtTheFirstLevel(t *testing.T) {
	r := newRig(t)
	dead, h := r.disposable("dead"), r.disposable("spot")
	dead.wantSparedFor(20*time.Second, func() { h.send(r.now.Wall) })
	r.raise()
	h.send(r.now.Wall)
	h.wantDropIn(fenceAfter)
	r.failOver()
}
