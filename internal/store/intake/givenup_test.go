package intake

import (
	"errors"
	"fmt"
	"iter"
	"reflect"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/consensus"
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
			noRoom := func([]byte) bool { return false }
			switch r.givenUp = r.follower.GiveUp(nil)(r.cut(0, 0, 0, false), noRoom); from {
			case "the log":
				r.givenUp = before.GiveUp(nil)(r.cut(kept, kept, len(r.log), false), noRoom)
			case "an earlier recovery":
				r.givenUp = before.GiveUp(r.givenUp)(r.cut(0, 0, 0, false), noRoom)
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

// cut yields the entries from one place in the log to another, and cannot read those before intact.
func (r *rig) cut(from, intact, to int, applied bool) iter.Seq[consensus.CutEntry] {
	var entries []consensus.CutEntry
	for i := from; i < to; i++ {
		e := consensus.CutEntry{Index: uint64(i + 1), Term: r.log[i].Term, Applied: applied}
		if i >= intact {
			e.Data = testkit.Must(proto.Marshal(r.log[i]))
		}
		entries = append(entries, e)
	}
	return slices.Values(entries)
}

type parts struct {
	all        [][]byte
	next       int
	done, kept bool
	passed     bool // the first pass has been applied
	rig        *rig
}

func (p *parts) Done() { p.done = true }

func (p *parts) Keep() { p.next, p.kept = 0, true }

func (p *parts) Since(from uint64) ([]consensus.CutEntry, uint64) {
	r := p.rig
	at := max(int(from), r.recoveredAt+1)
	switch {
	case at > len(r.log):
		return nil, 0
	case at <= r.unreadable:
		return nil, uint64(at + 1)
	}
	return slices.Collect(r.cut(at-1, at-1, at, true)), uint64(at + 1)
}

func (p *parts) offer(r *rig) (first, kept consensus.Salvage) {
	if p == nil {
		return nil, nil
	}
	p.rig = r
	switch p.passed = p.passed || (p.done || p.kept) && len(r.flying) == 0; {
	case !p.passed:
		return p, nil
	case !p.done:
		return nil, p
	}
	return nil, nil
}

func (p *parts) Next() ([]byte, bool) {
	if p.next == len(p.all) {
		return nil, false
	}
	p.next++
	return p.all[p.next-1], true
}

// damaged takes a step whose entries the survivor cannot read. What it returns recovers from there, with the
// later entries applied or not, and restarts once.
func (r *rig) damaged(step func()) (goBack func(applied bool)) {
	anchor, kept := r.follower.Checkpoint(), len(r.log)
	step()
	r.settle()
	intact := len(r.log)
	return func(applied bool) {
		survivor := r.follower
		if !applied {
			survivor = New(Config{})
			r.check(survivor.Restore(r.id, 0, anchor))
		}
		var all [][]byte
		earlier := slices.Collect(r.cut(0, 0, kept, true))
		for i := range earlier {
			earlier[i].Earlier = true
		}
		r.givenUp = survivor.GiveUp(nil)(slices.Values(slices.AppendSeq(earlier, r.cut(kept, intact, len(r.log), applied))), func(part []byte) bool {
			all = append(all, part)
			return true
		})
		r.id.Life, r.id.Published, r.parts, r.recoveredAt = 2, r.now.Wall, &parts{all: all}, len(r.log)
		r.restart(anchor)
		r.settle()
		r.parts = &parts{all: all} // it stopped before the parts were removed
		r.failOver()
		r.check(r.ask(r.leader.ConfirmRecovery))
		r.run(10 * time.Second)
	}
}

func (h *host) retire() {
	h.rig.Helper()
	b := h.batch(h.rig.now.Wall)
	b.Seal = true
	h.up(&wire.Up{Batch: b})
	if h.rig.settle(); !h.rig.follower.applied.Producer(h.id).Left() {
		h.rig.Fatalf("%v has not retired: %v", h.id, h.refusal)
	}
}

// reopens connects the host with a new run.
func (h *host) reopens(run runs.ID) *host {
	hello := h.again()
	e := hello.Epochs[0]
	e.Runs = testkit.Must(runs.TableOf(e.Runs)).Begin(run, h.seq).Wire()
	hello.Ceiling = int64(event.MaxTime)
	h.rig.leader.Close(h.session)
	return h.rig.connect(hello)
}

func (r *rig) sealedSince(from int) (all []string) {
	for _, e := range r.log[from:] {
		for _, w := range e.Sealed {
			all = append(all, fmt.Sprint(w.Start, w.Events, w.Digest))
		}
	}
	return all
}

// The survivor can read the entries with the host's events, and the host's disk is gone.
func TestP1ALifeThatWentBackKeepsTheIntactEventsOfAWipedHost(t *testing.T) {
	for _, applied := range []bool{true, false} {
		r := newRig(t)
		r.run(3 * time.Second)
		var other *host
		goBack := r.damaged(func() { other = r.enrol("damaged") })
		wiped := r.enrol("wiped")
		saved := r.now.Wall
		wiped.send(saved, saved, saved)
		r.settle()
		wiped = wiped.reopens(7)
		wiped.send(saved, saved)
		wiped.retire()
		other.retire()
		r.run(5 * time.Second)
		names, sealed, end := r.follower.applied.Landed("wiped"), r.sealedSince(0), len(r.log)

		goBack(applied)
		wiped.wantLanded(3)
		if got := r.follower.applied.Landed("wiped"); len(names) != 2 || !reflect.DeepEqual(got, names) {
			t.Errorf("the events were called %v, and now %v", names, got)
		}
		if got := r.sealedSince(end); len(sealed) == 0 || !slices.Equal(got, sealed) {
			t.Errorf("the windows were %v, and now %v", sealed, got)
		}
		if slices.ContainsFunc(r.log, func(e *wire.Entry) bool { return len(e.Losses) > 0 }) {
			t.Error("there is a loss")
		}
	}
}

// Each host has one event before the damage, one in it and two after it.
func TestP1DamageOnASurvivorTakesOnlyItsOwnEvents(t *testing.T) {
	r := newRig(t)
	wiped, live := r.enrol("wiped"), r.enrol("live")
	saved := r.now.Wall
	sendEach := func() {
		wiped.send(saved, saved)
		live.send(saved, saved)
		r.settle()
	}
	sendEach()
	goBack := r.damaged(sendEach)
	sendEach()
	sendEach()
	wiped.retire()
	names := r.follower.applied.Landed("wiped")

	goBack(true)
	l := r.follower.applied
	taken := l.Producer(wiped.id).Runs.Names(runs.Between(1, 2))
	if got := l.Landed("wiped"); got.Count() != 1 || len(l.Members("wiped")) != 1 {
		t.Fatalf("%v have landed, want only the first; %d epochs are waited for", got, len(l.Members("wiped")))
	}
	live.wantLanded(1) // it sends the rest itself, in order
	live = r.connect(live.again())
	live.send(r.now.Wall, saved, saved, saved)
	r.settle()
	live.wantLanded(4)
	if l.Watermark() > saved {
		t.Fatalf("the watermark is %v, past an event that is neither landed nor lost", l.Watermark())
	}
	r.check(r.declareLost(wiped))
	if got, want := l.Landed("wiped"), names.Without(taken); !reflect.DeepEqual(got, want) || len(l.Members("wiped")) != 0 {
		t.Fatalf("%v have landed, want %v; %d epochs are waited for", got, want, len(l.Members("wiped")))
	}
	if !slices.ContainsFunc(r.log, func(e *wire.Entry) bool { return len(e.Sealed) == 1 && e.Sealed[0].Events == 7 && len(e.Losses) == 1 }) {
		t.Fatalf("the window is sealed as %v, want 7 events and a loss", r.sealedSince(0))
	}
}

// Damage after the applied state may have hidden the run to which the later events belong.
func TestP1NoEventIsSalvagedUnderANameThatMayBeWrong(t *testing.T) {
	for _, applied := range []bool{true, false} {
		r := newRig(t)
		h := r.enrol("h")
		goBack := r.damaged(func() { h = h.reopens(7) })
		h.send(r.now.Wall, r.now.Wall)
		r.settle()
		h.wantLanded(1)
		r.dropRecaps()
		goBack(applied)
		want := map[bool]runs.Set{true: {7: runs.Between(0, 1)}, false: {}}[applied]
		if got := r.follower.applied.Landed("h"); !reflect.DeepEqual(got, want) {
			t.Errorf("applied %t: %v have landed, want %v", applied, got, want)
		}
	}
}

// The damage comes after the survivor's checkpoint. The host has not left, and its disk is destroyed.
func TestP1EventsOutliveUnappliedDamageThatHidNoNaming(t *testing.T) {
	for _, hidden := range []string{"nothing", "an event", "its run, among other entries", "its run, under another leader"} {
		r := newRig(t)
		h, other := r.enrol("h"), r.enrol("other")
		saved := r.now.Wall
		var lost runs.Set
		goBack := r.damaged(func() {
			switch other.send(saved, saved); hidden {
			case "an event":
				h.send(saved, saved)
				r.settle()
				lost = r.follower.applied.Landed("h")
			case "its run, among other entries":
				h = h.reopens(7)
				r.run(3 * time.Second)
			case "its run, under another leader":
				h = h.reopens(7)
				r.failOver()
				h = r.connect(h.again())
			}
		})
		h.send(r.now.Wall, r.now.Wall, r.now.Wall)
		r.settle()
		want := r.follower.applied.Landed("h").Without(lost)
		if want.Count() != 2 {
			t.Fatalf("with %s hidden, %v are intact", hidden, want)
		} else if len(want[7]) > 0 {
			want = runs.Set{} // nothing names them
		}
		r.dropRecaps()
		goBack(false)
		if r.follower.applied.Producer(h.id).Left() {
			t.Fatalf("with %s hidden, nothing waits for the epoch", hidden)
		}
		r.check(r.declareLost(h))
		if got := r.follower.applied.Landed("h"); !reflect.DeepEqual(got, want) {
			t.Errorf("with %s hidden, %v have landed, want %v", hidden, got, want)
		}
	}
}

// The damage comes after the survivor's checkpoint, and may hide the host's enrolment or its last run.
func TestP1AWipedHostsEventsOutliveDamageThatWasNeverApplied(t *testing.T) {
	for _, hidden := range []string{"nothing", "its run", "its enrolment"} {
		r := newRig(t)
		var wiped *host
		if hidden != "its enrolment" {
			wiped = r.enrol("wiped")
		}
		goBack := r.damaged(func() {
			switch r.enrol("damaged"); hidden {
			case "its run":
				wiped = wiped.reopens(7)
			case "its enrolment":
				wiped = r.enrol("wiped")
			}
		})
		wiped.send(r.now.Wall, r.now.Wall)
		wiped.retire()
		names := r.follower.applied.Landed("wiped")
		goBack(false)
		l := r.follower.applied
		if got := l.Landed("wiped"); names.Count() != 1 || !reflect.DeepEqual(got, names) || len(l.Members("wiped")) > 0 {
			t.Errorf("with %s hidden, %v have landed, want %v; %d epochs are waited for", hidden, got, names, len(l.Members("wiped")))
		}
	}
}

func TestP1AWipedHostWithManyRunsOutlivesDamageToItsEnrolment(t *testing.T) {
	r := newRig(t)
	var wiped *host
	goBack := r.damaged(func() { wiped = r.enrol("wiped") })
	const starts = 20
	for range starts {
		wiped.send(r.now.Wall, r.now.Wall)
		r.settle()
		wiped = wiped.reopens(100 + runs.ID(wiped.seq))
	}
	wiped.retire()
	if n := r.follower.applied.Landed("wiped").Count(); n != starts {
		t.Fatalf("%d had landed", n)
	}
	goBack(false)
	if l := r.follower.applied; l.Landed("wiped").Count() < starts {
		t.Errorf("%d of %d intact events have landed, and %d epochs are waited for", l.Landed("wiped").Count(), starts, len(l.Members("wiped")))
	}
}

// Nothing that can be read says who the epoch is, or there is no room for its events.
func TestP1AnEpochWhoseEnrolmentIsHiddenIsWaitedFor(t *testing.T) {
	for _, how := range []string{"has not left", "left under release 0.2", "finds no room"} {
		for _, returns := range []bool{false, true} {
			t.Run(fmt.Sprint(how, ", returns ", returns), func(t *testing.T) {
				r := newRig(t)
				r.run(3 * time.Second)
				anchor, kept := r.follower.Checkpoint(), len(r.log)
				h := r.enrol("h")
				r.settle()
				saved, intact := r.now.Wall, len(r.log)
				h.send(saved, saved)
				if r.settle(); how != "has not left" {
					h.retire()
				}
				for _, e := range r.log[intact:] {
					for _, n := range e.Notices {
						if how == "left under release 0.2" {
							n.Departure = nil
						}
					}
				}
				if how != "finds no room" {
					r.dropRecaps()
				}
				survivor := New(Config{})
				r.check(survivor.Restore(r.id, 0, anchor))
				r.parts = new(parts)
				r.givenUp = survivor.GiveUp(nil)(r.cut(kept, intact, len(r.log), false), func(part []byte) bool {
					if how != "finds no room" {
						r.parts.all = append(r.parts.all, part)
					}
					return how != "finds no room"
				})
				r.id.Life, r.id.Published = 2, r.now.Wall
				r.restart(anchor)
				r.settle()
				r.check(r.ask(r.leader.ConfirmRecovery))
				r.run(time.Minute)
				l, end := r.follower.applied, len(r.log)
				waited := l.Members("h")
				if len(waited) != 1 || l.Watermark() > saved {
					t.Fatalf("%d epochs are waited for, and the watermark is %v after an event at %v", len(waited), l.Watermark(), saved)
				}
				if returns {
					h = r.connect(h.again())
					h.seq, h.sum = 0, 0
					h.send(r.now.Wall, saved)
					r.settle()
					h.wantLanded(1)
				} else {
					r.leader.DeclareLost(waited[0].Producer, "op", "fire", func(err error) { r.check(err) }, r.now)
				}
				r.run(10 * time.Second)
				lost := slices.ContainsFunc(r.log[end:], func(e *wire.Entry) bool {
					return slices.ContainsFunc(e.Notices, func(n *wire.Notice) bool { return n.Loss != nil && event.Time(n.Loss.From) <= saved })
				})
				if l.Watermark() <= saved || lost == returns {
					t.Errorf("the watermark is %v after an event at %v; a loss covers that: %t", l.Watermark(), saved, lost)
				}
			})
		}
	}
}

// Release 0.2 wrote no departure or recap, so nothing that can be read names the epoch's events.
func TestP1AWipedHostOfAnEarlierReleaseOutlivesDamageToItsEnrolment(t *testing.T) {
	r := newRig(t)
	var wiped *host
	goBack := r.damaged(func() { wiped = r.enrol("wiped") })
	wiped.send(r.now.Wall, r.now.Wall)
	wiped.retire()
	for _, e := range r.log {
		for _, n := range e.Notices {
			n.Departure = nil
		}
	}
	r.dropRecaps()
	goBack(false)
	var wrong error
	if l := r.follower.applied; l.Landed("wiped").Count() != 1 {
		if len(l.Members("wiped")) == 0 {
			t.Fatal("the intact event has not landed, and nothing waits for it")
		}
		wrong = errors.New("the intact event is waited for, and has not landed")
	}
	testkit.KnownBug(t, 200, wrong)
}
