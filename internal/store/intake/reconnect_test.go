package intake

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
)

func TestP6TheBillsShowAForgottenJournalWhileItsHostsOtherOneReconnects(t *testing.T) {
	r := newRig(t)
	other := r.enrol("h")
	r.recovered()
	r.giveRun(&wire.BilledRun{Run: 0xf0, Host: "h", Since: int64(at(time.Second))})
	wantRefused := func(when string) {
		t.Helper()
		if err := r.leader.CheckNoneForgotten(r.now); cell.CodeOf(err) != cell.Unavailable {
			t.Fatalf("%s, the answer is %v", when, err)
		}
	}
	other = r.connect(other.again())
	wantRefused("with the other journal connected")

	r.leader.Close(other.session)
	r.run(10 * time.Millisecond)
	wantRefused("between two connections of the other journal")
	other = r.connect(other.again())
	wantRefused("with the other journal back")
	r.run(time.Minute)
	wantRefused("with the other journal silent")

	r.failOver()
	wantRefused("before the other journal has found a new leader")
	other = r.connect(other.again())
	r.leader.Close(other.session)
	r.run(time.Minute)
	wantRefused("after the other journal has listed its runs to a new leader, and gone")

	r.check(r.declareLost(&host{id: event.Producer{Host: "h", Epoch: other.id.Epoch + 1}}))
	r.check(r.leader.CheckNoneForgotten(r.now))
}

func TestAHostThatANewLeaderNeverHearsStopsNoConfirmation(t *testing.T) {
	r := newRig(t)
	r.enrol("h")
	r.recovered()
	r.giveRun(&wire.BilledRun{Run: 0xf0, Host: "h", Since: int64(at(time.Second))})
	r.failOver()
	r.run(10 * time.Second)
	r.check(r.leader.CheckNoneForgotten(r.now))
}

func TestAJournalWhoseDamageMayHideARunStopsNoConfirmation(t *testing.T) {
	r := newRig(t)
	h := r.enrol("h")
	r.recovered()
	r.giveRun(&wire.BilledRun{Run: 0xf0, Host: "h", Since: int64(at(time.Second))})
	h = r.connect(h.again())
	r.leader.Receive(h.session, Message{report: &wire.Report{Trouble: wire.Trouble_TROUBLE_DAMAGED}}, r.now)
	r.check(r.leader.CheckNoneForgotten(r.now))
	r.leader.Close(h.session)
	r.check(r.leader.CheckNoneForgotten(r.now))
}

func TestP8AnOldBoundIsNotHealthyThoughItLandedAfterItsHostHadGone(t *testing.T) {
	// afterReturn gives the holder a second after its return from 5 s away, with no new bound.
	afterReturn := func(beforeLeaving time.Duration) cell.Holder {
		r := newRig(t)
		r.commitDelay = 50 * time.Millisecond
		h := r.enrol("h")
		r.keepUp(2*time.Second, h)
		r.settle()
		last := r.now.Wall
		h.send(last)
		for len(r.flying) == 0 {
			r.run(time.Millisecond)
		}
		r.run(beforeLeaving)
		r.leader.Close(h.session)
		r.run(5 * time.Second)
		r.wantWatermark(last)
		r.connect(h.again())
		r.run(time.Second)
		return r.watermark().HeldBy[0]
	}
	if h := afterReturn(time.Second); h.Cause != cell.CauseNotArriving {
		t.Fatalf("with a bound that landed before its host left, the holder is %+v", h)
	}
	if h := afterReturn(0); h.Cause != cell.CauseNotArriving {
		t.Fatalf("a watermark that has stood for 6 s is held by %+v", h)
	}
}
