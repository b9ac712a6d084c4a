package host

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/naive"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// lateOnAnImage has an original renew a sandbox through some changes of which its daemon never hears. An image of its
// disk then hears of them, before or after it has read what the original landed. The bill must be exact while the
// original ran. If the sandbox outlived it, a lease more may be billed, as for any host that is destroyed.
func lateOnAnImage(t *testing.T, seed uint64) {
	const lease = 3 * time.Second
	original, l := overtakenWorld(t)
	image, restored := overtakenWorld(t)
	shared := len(image.events(l.Name))
	original.random = rand.New(rand.NewPCG(seed, 2))
	var late []Change
	heard := original.random.IntN(2)
	for n := range heard + 1 + original.random.IntN(3) {
		original.pass(1200*time.Millisecond + original.upTo(4*time.Second))
		if original.change(l, false); n < heard {
			l.sendAt = original.now
		} else {
			late, l.unsent = append(late, l.unsent...), nil
		}
	}
	original.pass(2200*time.Millisecond + original.upTo(4*time.Second))
	for len(late) > 1 && original.one(2) { // it does hear of some, late
		original.record(late[0])
		original.pass(worldTick)
		late = late[1:]
	}
	events := original.events(l.Name)
	if original.one(3) { // one more, after its last renew
		original.now = original.now.Add(worldTick + original.upTo(2*time.Second))
		original.change(l, false)
		late = append(late, l.unsent...)
	}
	var last event.Time
	for i := range events {
		if events[i].Type.IsLifecycle() {
			last = max(last, events[i].Place())
		}
	}
	if last = max(last, l.evidence); l.size == 0 { // a meter is no evidence that the sandbox ran on
		last = max(last, l.since)
	}
	l.account(last)

	restored.history = l.history[:len(l.history)-len(late)]
	image.cutOff = true
	image.powerCycle(time.Minute)
	connect := func() {
		image.cutOff = false
		image.advance(time.Second)
		image.recall(shared, events)
	}
	order := original.random.IntN(4)
	if order == 0 {
		connect()
	}
	if original.one(3) {
		restored.history, late = l.history, nil
	}
	if image.startWith(lease); order == 1 || order == 2 {
		connect()
	}
	if order == 2 {
		image.restartJournal()
	}
	for _, c := range late {
		image.record(c)
		image.pass(worldTick)
	}
	if image.pass(time.Second); order == 3 {
		connect()
	}
	for _, e := range image.events(l.Name)[shared:] {
		if e.Epoch++; !image.journal.State().Enrolment.Disputed.Has(e.Seq) {
			events = append(events, e)
		}
	}
	var got usage
	for _, c := range naive.Rules(events).Covers {
		if c.From < image.booted && c.To > last.Add(lease) || c.To > last && l.size == 0 {
			t.Errorf("it is billed from %v to %v", c.From.Sub(worldStart), c.To.Sub(worldStart))
		}
		d := int64(max(min(c.To, last)-c.From, event.Time(0)))
		got.running, got.vcpu = got.running+d, got.vcpu+d*c.VCPUMilli
	}
	if got.egress = billOf(events).egress; got != l.ran || t.Failed() {
		t.Errorf("in order %d, with %d recorded, %+v is billed as %+v\n%s%s", order, len(late), l.ran, got, original.story, describe(events))
	}
}

func TestAnImageCorrectsItsOriginalsRenewsForLateChanges(t *testing.T) {
	t.Parallel()
	for seed := range testkit.Seeds(uint64(200)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { lateOnAnImage(t, seed) })
	}
}

func TestAnImageOfAnImageCorrectsTheRenewsThatFollowedIt(t *testing.T) {
	original, l := overtakenWorld(t)
	shared := len(original.events(l.Name))
	original.pass(3 * time.Second)
	events := original.events(l.Name)
	untilTheSecondImage := func() (*world, *life) {
		w, restored := overtakenWorld(t)
		w.advance(5 * time.Second)
		w.restartJournal()
		w.recall(shared, events)
		w.startWith(3 * time.Second)
		w.pass(2 * time.Second)
		return w, restored
	}
	first, l := untilTheSecondImage()
	first.pass(2500 * time.Millisecond)
	stop := first.unheard(l, 10*time.Second)

	second, restored := untilTheSecondImage()
	sharedAgain := len(second.events(l.Name))
	second.cutOff = true
	second.powerCycle(time.Minute)
	restored.history = append(restored.history, stop)
	second.startWith(3 * time.Second)
	second.cutOff = false
	second.advance(time.Second)
	second.recallEpoch(2, sharedAgain, first.events(l.Name))
	for epoch, own := range [][]naive.Event{first.events(l.Name)[shared:], second.events(l.Name)[sharedAgain:]} {
		for _, e := range own {
			e.Epoch += event.Epoch(epoch + 1)
			events = append(events, e)
		}
	}
	if err := l.misbilled(events); err != nil {
		t.Errorf("%v: %s", err, describe(events))
	}
}

// The two ran side by side, each with its own copy of the sandbox.
func TestAStopOnACloneTakesBackNoRenewOfItsOriginal(t *testing.T) {
	original, l := overtakenWorld(t)
	original.pass(3 * time.Minute)

	clone, copied := overtakenWorld(t)
	shared := len(clone.events(l.Name))
	clone.cutOff = true
	clone.cutPower(time.Minute)
	clone.pass(3 * time.Second)
	stop := clone.unheard(copied, 0)
	clone.cutPower(time.Minute)
	clone.record(stop)
	clone.pass(time.Second)
	clone.cutOff = false
	clone.advance(time.Second)
	saved := clone.journal.Saved()
	if clone.recall(shared, original.events(l.Name)); clone.journal.Saved() != saved {
		t.Errorf("the recall has added to %s", describe(clone.events(l.Name)))
	}
	testkit.Check(t, clone.journal.Close())
}
