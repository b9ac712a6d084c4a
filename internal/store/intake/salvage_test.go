package intake

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/clue"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/consensus"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func (r *rig) landedSince(from int) (all []string) {
	for _, e := range r.log[from:] {
		for _, b := range e.Batches {
			for i := range uint64(b.Count) {
				all = append(all, fmt.Sprintf("%d:%d", b.Epoch, b.FirstSeq+i))
			}
		}
	}
	return all
}

// The damage takes the first of five events. A second epoch has the last two, and both have retired.
func TestP2NoSalvagedEventOvertakesOneThatItsJournalSends(t *testing.T) {
	for _, applied := range []bool{true, false} {
		for sent := 1; sent <= 3; sent++ {
			r := newRig(t)
			first := r.enrol("h")
			saved := r.now.Wall
			goBack := r.damaged(func() { first.send(saved, saved) })
			first.send(saved, saved, saved)
			first.retire()
			second := r.connect(newHello("h", "second"))
			second.send(r.now.Wall, r.now.Wall, r.now.Wall)
			second.retire()
			r.run(5 * time.Second)
			order, sealed, end := r.landedSince(0), r.sealedSince(0), len(r.log)

			goBack(applied)
			if got := r.landedSince(end); len(got) > 0 {
				t.Fatalf("%v land before the host's first event", got)
			}
			r.failOver()
			first = r.connect(first.again())
			first.send(saved, slices.Repeat([]event.Time{saved}, sent)...)
			r.settle()
			r.leader.Close(first.session) // and its disk is destroyed
			r.run(5 * time.Second)
			if got := r.landedSince(end); len(order) != 5 || !slices.Equal(got, order) {
				t.Errorf("the order was %v, and now %v", order, got)
			}
			if got := r.sealedSince(end); len(sealed) == 0 || !slices.Equal(got, sealed) {
				t.Errorf("the windows were %v, and now %v", sealed, got)
			}
			if !r.parts.done {
				t.Error("the parts are still kept")
			}
		}
	}
}

// The epoch had not left. The survivor is away for the declaration, or stops just after it.
func TestP1EventsAfterAHoleOutliveTheLossOfTheirEpoch(t *testing.T) {
	for _, survivor := range []string{"leads", "is away", "restarts"} {
		r := newRig(t)
		h, other := r.enrol("h"), r.enrol("other")
		saved := r.now.Wall
		goBack := r.damaged(func() { h.send(saved, saved) })
		h.send(saved, saved, saved)
		r.settle()
		later := r.connect(newHello("h", "later"))
		later.send(r.now.Wall, r.now.Wall)
		later.retire()
		want, end := r.follower.applied.Landed("h").Without(r.follower.applied.Producer(h.id).Runs.Names(runs.Between(0, 1))), len(r.log)

		goBack(true)
		kept := r.parts
		if survivor == "is away" {
			r.parts = nil
			r.failOver()
			r.run(10 * time.Second)
		}
		r.leader.DeclareLost(h.id, "op", "fire", func(err error) { r.check(err) }, r.now)
		for r.follower.applied.Producer(h.id).State != wire.State_STATE_LOST {
			r.run(time.Millisecond)
		}
		if survivor != "leads" {
			r.parts, kept.next = kept, 0
			r.failOver()
		}
		r.run(10 * time.Second)
		l := r.follower.applied
		if got := l.Landed("h"); want.Count() != 3 || !reflect.DeepEqual(got, want) || len(l.Members("h")) > 0 || !kept.done {
			t.Errorf("the survivor %s: %v have landed, want %v; %d epochs are waited for", survivor, got, want, len(l.Members("h")))
		}
		if order := r.landedSince(end); len(order) != 3 || order[2] != "2:1" {
			t.Errorf("the survivor %s: the order is %v", survivor, order)
		}
		r.check(r.declareLost(other))
	}
}

func TestP1SalvagedEventsKeepTheirCluesAndTheirEpochItsSkew(t *testing.T) {
	for _, hole := range []bool{false, true} {
		r := newRig(t)
		h := r.enrol("h")
		saved := r.now.Wall
		goBack := r.damaged(func() {
			if r.enrol("damaged"); hole {
				h.send(saved, saved)
			}
		})
		h.hello.MaxSkewMs = 60_000
		h = h.reopens(7)
		first := h.seq + 1
		b := h.batch(saved, saved, saved)
		want := clue.Set{OwnTimes: runs.Between(first-1, first), Keys: []clue.Key{{Seq: first + 1, Hash: 99}}}.Wire(first, 2)
		b.Clues = want
		h.up(&wire.Up{Batch: b})
		r.settle()
		end := len(r.log)

		goBack(true)
		if got := r.follower.applied.Producer(h.id).MaxSkewMS; got != 60_000 {
			t.Errorf("the epoch's skew is %d ms", got)
		}
		r.check(r.declareLost(h))
		var got *wire.Clues
		for _, e := range r.log[end:] {
			for _, b := range e.Batches {
				p, first := event.Producer{Host: b.Host, Epoch: event.Epoch(b.Epoch)}, event.Seq(b.FirstSeq)
				got = testkit.Must(clue.In(e, p, first, int(b.Count))).Wire(first, int(b.Count))
			}
		}
		if !proto.Equal(got, want) {
			t.Errorf("hole %t: the clues were %v, and now %v", hole, want, got)
		}
	}
}

// An image of the journal takes the epoch over, so the kept events will never land under it.
func TestKeptEventsAreReleasedOnceAnImageHasTakenTheirEpochPastThem(t *testing.T) {
	r := newRig(t)
	h := r.enrol("h")
	saved := r.now.Wall
	goBack := r.damaged(func() { h.send(saved, saved) })
	h.send(saved, saved)
	r.settle()
	goBack(true)
	h.seq = 0
	h = h.reopens(7)
	r.run(time.Second)
	h.send(r.now.Wall)
	if r.settle(); !r.parts.done {
		t.Error("the parts are still kept")
	}
}

// The host's next journal lands an event while two are kept. The leader sees that, or is new since,
// and may be unable to read that entry.
func TestP1NoKeptEventLandsAfterItsRetry(t *testing.T) {
	for _, c := range []struct {
		retry, watched, unreadable bool
		want                       uint64
	}{
		{retry: true, watched: true, want: 1}, {retry: true, want: 1}, {retry: true, unreadable: true, want: 0},
		{watched: true, want: 2}, {want: 2},
	} {
		r := newRig(t)
		h := r.enrol("h")
		saved := r.now.Wall
		goBack := r.damaged(func() { h.send(saved, saved) })
		h.send(saved, saved+1, saved+2)
		r.settle()
		kept := r.follower.applied.Producer(h.id).Runs.Tip()
		goBack(true)

		next := r.connect(newHello("h", "next"))
		e := event.Event{Type: event.Renew, Tenant: "t", Sandbox: "s", Time: r.now.Wall}
		if c.retry {
			e.ReportedTime = saved + 2
		}
		var events event.Builder
		events.Add(&e)
		next.up(&wire.Up{Batch: &wire.Batch{
			FirstSeq: 1, Count: 1, SumBefore: uint64(next.sum), Sum: uint64(next.sum.After(1, events.Fingerprints(nil))),
			Block: block.Append(nil, &events.Columns), Bound: int64(r.now.Wall),
		}})
		r.settle()
		if c.unreadable {
			r.unreadable = len(r.log)
		}
		if next.wantLanded(1); !c.watched {
			r.failOver()
			r.run(10 * time.Second)
		}
		r.check(r.declareLost(h))
		r.run(time.Second)
		if got := uint64(r.follower.applied.Landed("h")[kept].Count()); got != c.want {
			t.Errorf("%+v: %d kept events land", c, got)
		}
	}
}

// The first recovery knows only of the later damage, and its life stops at the earlier.
func TestP1ARepeatedRecoveryKeepsWhatTheFirstHadSalvaged(t *testing.T) {
	r := newRig(t)
	live := r.enrol("live")
	saved := r.now.Wall
	anchor, first := r.follower.Checkpoint(), len(r.log)
	live.send(saved, saved)
	r.settle()
	between := len(r.log)
	wiped := r.enrol("wiped")
	wiped.send(r.now.Wall, r.now.Wall)
	r.settle()
	second := len(r.log)
	live.send(saved, saved)
	r.settle()
	after := len(r.log)
	wiped.send(r.now.Wall, r.now.Wall, r.now.Wall)
	wiped.retire()
	late := r.enrol("late")
	late.send(r.now.Wall, r.now.Wall)
	late.retire()

	var earlier []consensus.CutEntry
	note := r.follower.GiveUp(nil)(r.cut(second, after, len(r.log), true), func(part []byte) bool {
		earlier = append(earlier, consensus.CutEntry{Data: part, Part: true})
		return true
	})
	blocked := New(Config{})
	r.check(blocked.Restore(r.id, 0, anchor))
	r.parts = new(parts)
	r.givenUp = blocked.GiveUp(note)(slices.Values(append(slices.Collect(r.cut(first, between, second, false)), earlier...)), func(part []byte) bool {
		r.parts.all = append(r.parts.all, part)
		return true
	})
	r.id.Life, r.id.Published = 3, r.now.Wall
	r.restart(anchor)
	r.settle()
	wiped.wantLanded(3)
	late.wantLanded(1)
	live.wantLanded(0)
	if l := r.follower.applied; len(l.Minimum()) != 1 {
		t.Errorf("%d epochs are waited for", len(l.Minimum()))
	}
}

func TestP1EventsAfterAHoleOutliveALongAbsenceOfTheSurvivor(t *testing.T) {
	landedAfter := func(watermarkMoves bool) []string {
		r := newRig(t)
		h, other := r.enrol("h"), r.enrol("other")
		saved := r.now.Wall
		goBack := r.damaged(func() { h.send(saved, saved) })
		h.send(saved, saved, saved)
		r.settle()
		end := len(r.log)

		goBack(true)
		kept := r.parts
		r.parts = nil
		r.failOver()
		r.run(10 * time.Second)
		if r.check(r.declareLost(h)); watermarkMoves {
			r.check(r.declareLost(other))
		}
		r.run(time.Minute)
		r.parts, kept.next = kept, 0
		r.failOver()
		r.run(10 * time.Second)
		return r.landedSince(end)
	}
	if got := landedAfter(false); len(got) != 2 {
		t.Fatalf("while the watermark stands, %v have landed", got)
	}
	if got := landedAfter(true); len(got) != 2 {
		t.Errorf("of two intact events, %d have landed", len(got))
	}
}

// The declaration that covers the hole does not cover the kept events, which takes one more.
func TestP6KeptEventsHoldTheWatermarkUntilTheyAreDeclaredLostToo(t *testing.T) {
	r := newRig(t)
	h := r.enrol("h")
	saved := r.now.Wall
	goBack := r.damaged(func() { h.send(saved, saved) })
	h.send(saved, saved, saved)
	r.settle()
	goBack(true)
	r.parts = nil // the survivor is destroyed
	r.failOver()
	r.run(10 * time.Second)
	r.check(r.declareLost(h))
	r.run(time.Minute)
	w := r.watermark()
	const startSurvivor = "the replica from which the cell was recovered has these events: start it, and wait while it leads and lands them; failing that, "
	if w.Watermark > saved || len(w.HeldBy) != 1 || !strings.HasPrefix(w.HeldBy[0].Remedy, startSurvivor) {
		t.Fatalf("with events kept at %v, the watermark is %+v", saved, w)
	}
	r.check(r.declareLost(&host{id: w.HeldBy[0].Producer}))
	if r.run(time.Second); r.watermark().Watermark <= saved {
		t.Error("the watermark stays")
	}
}

// The damage takes the second of three numbered events. The third was defined either before the damage or in it, and
// in the last case the definition has no other copy.
func TestP1ANumberedEventIsSalvagedUnlessTheDamageHasItsDefinitions(t *testing.T) {
	for _, c := range []struct{ definedBefore, repeated bool }{{true, true}, {false, true}, {false, false}} {
		r, n := numberingRig(t)
		if !c.definedBefore {
			n.sandbox = "new"
		}
		saved := r.now.Wall
		goBack := r.damaged(func() { n.land(n.next()) })
		n.land(n.next())
		r.settle()
		for _, e := range r.log {
			for _, b := range e.Batches {
				if !c.repeated {
					b.Repeated = nil
				}
			}
		}
		end := len(r.log)

		goBack(true)
		h := r.connect(n.again())
		h.sandbox = n.sandbox
		h.send(saved, saved)
		r.settle()
		r.leader.Close(h.session)
		r.run(5 * time.Second)
		want := []string{"1:2", "1:3"}
		if !c.repeated {
			want = want[:1]
		}
		if got := r.landedSince(end); !slices.Equal(got, want) {
			t.Errorf("%v have landed, want %v", got, want)
		}
		for _, e := range r.log[end:] {
			for _, b := range e.Batches {
				if b.Count > 0 {
					r.check(block.Decode(b.Block, new(event.Columns)))
				}
			}
		}
	}
}
