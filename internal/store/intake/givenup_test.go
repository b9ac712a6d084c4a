package intake

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestP1ALifeThatWentBackWaitsForTheHostsThatEnrolledSince(t *testing.T) {
	for _, from := range []string{"the ledger", "the log", "an earlier recovery"} {
		t.Run(from, func(t *testing.T) {
			r := newRig(t)
			r.run(3 * time.Second)
			anchor, kept := r.follower.Checkpoint(), len(r.log)
			a, b := r.enrol("a"), r.enrol("b")
			saved := r.now.Wall
			a.send(saved, saved)
			b.send(saved, saved)
			r.run(5 * time.Second)

			before := New(Config{})
			r.check(before.Restore(r.id, 0, anchor))
			none := func(func(uint64, []byte) bool) {}
			switch r.givenUp = r.follower.GiveUp(nil, none); from {
			case "the log":
				r.givenUp = before.GiveUp(nil, func(yield func(uint64, []byte) bool) {
					for _, e := range r.log[kept:] {
						yield(e.Term, testkit.Must(proto.Marshal(e)))
					}
				})
			case "an earlier recovery":
				r.givenUp = before.GiveUp(r.givenUp, none)
			}
			r.id.Life, r.id.Published = 2, saved
			r.restart(anchor)
			r.check(r.ask(r.leader.ConfirmRecovery))

			hello := a.again()
			a = r.connect(hello)
			if a.welcome == nil {
				t.Fatal("a host that returns is refused")
			}
			a.seq, a.sum = 0, 0
			a.send(r.now.Wall, saved)
			r.run(10 * time.Second)
			a.wantLanded(1)
			l, _ := r.follower.Ledger()
			if p := l.Producer(event.Producer{Host: "b", Epoch: 1}); p == nil || l.Watermark() > saved {
				t.Fatalf("the watermark is %v, past an event at %v that has not landed again", l.Watermark(), saved)
			}
			r.check(r.declareLost(b))
			r.settle()
			if l.Watermark() <= saved {
				t.Fatalf("the watermark stays at %v", l.Watermark())
			}
		})
	}
}

// The survivor can read the entry with the host's events, and the host's disk is gone.
func TestP1ALifeThatWentBackKeepsTheIntactEventsOfAWipedHost(t *testing.T) {
	r := newRig(t)
	r.run(3 * time.Second)
	anchor := r.follower.Checkpoint()
	r.enrol("damaged") // the entry that the survivor cannot read
	intact := len(r.log)
	wiped := r.enrol("wiped")
	saved := r.now.Wall
	wiped.send(saved, saved, saved)
	r.settle()
	wiped.wantLanded(2)

	before := New(Config{})
	r.check(before.Restore(r.id, 0, anchor))
	r.givenUp = before.GiveUp(nil, func(yield func(uint64, []byte) bool) {
		for _, e := range r.log[intact:] {
			yield(e.Term, testkit.Must(proto.Marshal(e)))
		}
	})
	r.id.Life, r.id.Published = 2, saved
	r.restart(anchor)
	r.check(r.ask(r.leader.ConfirmRecovery))
	r.run(10 * time.Second)

	l, _ := r.follower.Ledger()
	p := l.Producer(event.Producer{Host: "wiped", Epoch: 1})
	if p == nil {
		t.Fatal("the host is forgotten")
	}
	var wrong error
	if landed := p.Seq; landed != 2 {
		if l.Watermark() > saved {
			t.Fatalf("the watermark is %v, past events at %v that are neither landed nor lost", l.Watermark(), saved)
		}
		r.check(r.declareLost(wiped))
		if _, losses := l.Open(saved, saved.Add(time.Second)); len(losses) == 0 {
			t.Fatal("the events are gone with no loss")
		}
		wrong = fmt.Errorf("%d of 2 intact events are in the new life, and the rest end as a declared loss", landed)
	}
	testkit.KnownBug(t, 200, wrong)
}
