package shipper

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// The model store fails a test in which an event is billed in two lives of the cell.

// saveBlind reboots while cut off, and saves one event by a clock that is ahead.
func (m *machine) saveBlind(ahead time.Duration) string {
	m.goAway()
	m.skew = ahead
	m.reboot()
	defer func() { m.skew = 0 }()
	return m.save(1)[0]
}

func (m *machine) wantProblem(want string) {
	m.t.Helper()
	if m.run(5 * time.Second); !strings.Contains(m.s.Status().Problem, want) {
		m.t.Fatalf("it does not wait for %s: %+v", want, m.s.Status())
	}
}

func (m *machine) answer(epoch event.Epoch, seq event.Seq) {
	m.t.Helper()
	m.wantProblem(fmt.Sprintf("journal landed --dir DIR --epoch %d", epoch))
	if err := m.j.Tell(epoch, seq); err != nil {
		m.t.Fatal(err)
	}
	m.reboot()
	m.run(5 * time.Second)
}

// A twin corrects the stamp, has it billed, and is destroyed. The recovered cell has forgotten that.
func TestP7AStampThatACopyCorrectedIsBilledOnce(t *testing.T) {
	for _, ahead := range []time.Duration{time.Minute, 9000 * time.Hour} { // the first has come by the recovery
		for _, how := range []string{"away", "lost", "saw it land", "corrected it too", "renumbered"} {
			t.Run(fmt.Sprint(ahead, " ", how), func(t *testing.T) {
				w, m := newWorld(t, 1)
				survivor := w.store.standing(1)
				billed := m.saveBlind(ahead)
				twin := w.add(m.fs.Clone())
				w.run(500 * time.Millisecond)
				if how == "saw it land" {
					twin.goAway()
					m.cut = false
				}
				w.run(5 * time.Second)
				twin.goAway()
				m.goAway()
				w.wantStates("live 1")
				if w.elapsed += 10 * time.Second; how == "corrected it too" {
					m.reboot() // so that it can only guess, and puts the stamp later than its twin did
					if err := m.j.Settle(journal.CellTime{Time: w.store.now()}, journal.ShiftLimits{}, m.now()); err != nil {
						t.Fatal(err)
					}
				}
				w.store.recover(survivor)
				w.elapsed += 2 * time.Minute
				m.cut = false
				switch how {
				case "lost":
					w.store.set(1, wire.State_STATE_LOST)
				case "renumbered":
					w.store.taken = 1
				default:
					m.wantProblem("--confirm")
				}
				w.store.unconfirmed = false
				m.save(1)
				m.answer(1, 1)
				w.wantAllLanded(billed)
			})
		}
	}
}

// No copy exists, but the journal cannot know that.
func TestP1AnUnsureEventThatWasNotBilledKeepsItsPlace(t *testing.T) {
	for _, rejoined := range []bool{false, true} {
		w, m := newWorld(t, 1)
		survivor := w.store.standing(1)
		m.goAway()
		w.elapsed += time.Minute
		sealed := w.store.now()
		name := m.saveBlind(0)
		if rejoined {
			w.store.set(1, wire.State_STATE_FENCED)
			m.cut, m.opt.Rejoin = false, true
			w.run(time.Second)
			m.reboot()
			w.run(time.Second)
			m.opt.Rejoin = false
		}
		for range 2 { // an answer does not hold for the next life
			m.goAway()
			w.store.watermark = sealed
			w.store.recover(survivor)
			w.store.unconfirmed, m.cut = false, false
			m.answer(1, 0)
			w.wantStates(map[bool]string{false: "live 1", true: "retired 1, live 0"}[rejoined])
			if got := w.store.landed[name]; got.Time != w.saved[name].Time {
				t.Fatalf("it landed as %+v", got)
			}
		}
	}
}

// The host rebooted while the cell was down, after it had promised all the sealed windows.
func TestAStampMadeAfterTheSealedWindowsRaisesNoQuestion(t *testing.T) {
	for _, ahead := range []time.Duration{0, 9000 * time.Hour} {
		w, m := newWorld(t, 1)
		survivor := w.store.standing(1)
		w.run(5 * time.Second)
		m.saveBlind(ahead)
		w.store.recover(survivor)
		m.cut = false
		w.run(2 * time.Second)
		w.wantStates("live 1")
	}
}

// The journal returns after the watermark has passed it, and its epoch has gone to another.
func TestP7ARenumberedJournalLeavesOutWhatWasBilled(t *testing.T) {
	w, m := newWorld(t, 1)
	survivor := w.store.standing(1)
	billed := m.save(3)
	w.run(3 * time.Second)
	m.goAway()
	w.store.recover(survivor)
	w.store.taken, w.store.unconfirmed, w.store.watermark, m.cut = 1, false, w.store.now(), false
	m.save(1)
	w.run(3 * time.Second)
	w.wantAllLanded(billed...)
}

func TestAnAnswerNeedsAQuestion(t *testing.T) {
	if _, m := newWorld(t, 1); m.j.Tell(1, 0) == nil {
		t.Fatal("an answer was kept for whatever is asked next")
	}
}

// A clone took the epoch and let the windows close. Its branch is all that the recovered cell sees of it.
func TestP7AForkedJournalDoesNotLandInWindowsThatClosedWithoutIt(t *testing.T) {
	for _, damaged := range []bool{false, true} { // if so, it is the one that branches
		w, m := newWorld(t, 1)
		survivor := w.store.standing(1)
		m.goAway()
		clone := w.add(m.fs.Clone())
		gap, flip := m.saveDamaged(1)
		name := m.save(1)[0]
		w.run(5 * time.Second)
		clone.goAway()
		w.store.recover(survivor)
		if w.store.recovered = true; damaged {
			flip()
		} else {
			w.store.hello(&wire.Hello{JournalId: []byte("a third copy"), Branch: &wire.Branch{Epoch: 1}})
			w.store.set(2, wire.State_STATE_LOST)
		}
		w.store.unconfirmed, m.cut = false, false
		m.answer(1, 0)
		w.wantAllLanded(gap...)
		if got := w.store.landed[name]; got.Time < w.store.sealed || got.ReportedTime != w.saved[name].Time {
			t.Fatalf("the windows before %v have closed, and it landed as %+v", w.store.sealed, got)
		}
	}
}

// The recovered cell has forgotten events of an open window, and an old image takes their place.
func TestP1EventsThatCannotBeReplayedOweALoss(t *testing.T) {
	for _, left := range []wire.State{wire.State_STATE_LOST, wire.State_STATE_FENCED} { // so it branches, or rejoins
		w, m := newWorld(t, 1)
		survivor, image := w.store.standing(1), m.fs.Clone()
		m.save(2)
		w.run(time.Second)
		w.store.set(1, left)
		w.run(time.Second)
		m.opt.Rejoin = true
		m.reboot()
		w.run(time.Second)
		m.goAway()
		w.store.epochs, w.store.watermark = w.store.epochs[:1], event.Time(survivor.Bound)
		w.store.recover(survivor)
		old := w.add(image)
		old.save(3)
		w.run(time.Second)
		m.cut = false
		w.run(time.Second)
		old.reboot() // the store would end its session
		if w.run(time.Second); !old.s.Status().OwesLoss {
			t.Fatalf("events are gone, and nothing stalls for them: %+v", old.s.Status())
		}
	}
}

func TestP1AnAbandonedGapOwesOneLoss(t *testing.T) {
	w, m := newWorld(t, 1)
	w.store.epochs[0].gap = &wire.Gap{Abandoned: true}
	m.reboot()
	if w.run(time.Second); !m.s.Status().OwesLoss {
		t.Fatalf("events are gone, and nothing stalls for them: %+v", m.s.Status())
	}
	w.store.set(1, wire.State_STATE_LOST)
	w.run(3 * time.Second)
	w.wantCurrentWatermark()
}

// A sealed window need not have been billed: the biller may have been behind, or the watermark too high.
func TestP1EventsThatAreLeftOutAsBilledOweALoss(t *testing.T) {
	w, m := newWorld(t, 1)
	survivor, image := w.store.standing(1), m.fs.Clone()
	m.save(2)
	w.run(3 * time.Second)
	m.goAway()
	w.store.recover(survivor)
	w.store.unconfirmed = false
	w.add(image).save(1)
	w.run(time.Second)
	m.cut = false
	w.run(2 * time.Second)
	if w.wantStates("live 1, live 0"); !m.s.Status().OwesLoss {
		t.Fatalf("a resealed window lacks events, and nothing stalls for them: %+v", m.s.Status())
	}
}

// The hold is older than the sealed windows, so a copy or a loss has let them close.
func TestP7AnOldEventThatIsSavedAfterTheWelcomeWaitsToo(t *testing.T) {
	w, m := newWorld(t, 1)
	hold, err := m.j.Hold(time.Minute, m.now())
	if err != nil {
		t.Fatal(err)
	}
	w.run(3 * time.Second)
	m.goAway()
	w.store.watermark = w.store.now()
	w.store.recover(w.store.standing(1))
	m.cut = false
	m.save(1)
	w.run(time.Second)
	m.stamp(1, func(e *event.Event) { e.Hold = hold.Token })()
	m.wantProblem("--confirm")
	w.wantStates("live 1")
}
