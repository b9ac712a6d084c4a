package shipper

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// wrongSpell is a history in which a connected journal saw a wrong clock, and saved no caller's time from it.
type wrongSpell struct {
	*world
	original *machine
	image    *memdisk.FS // from before the clock was wrong
	by       time.Duration
	// The true times at which the clock went wrong, and at which it was last wrong.
	began, ended event.Time
}

func newWrongSpell(t *testing.T, seed uint64, by, lasting time.Duration) *wrongSpell {
	w, m := newWorld(t, seed)
	w.elapsed += 2 * time.Hour
	w.run(time.Second)
	s := &wrongSpell{world: w, original: m, image: m.fs.Copy(), by: by, began: w.store.now()}
	m.skew = by
	w.run(lasting)
	s.ended = w.store.now()
	return s
}

func (s *wrongSpell) setRight() {
	s.original.skew = 0
	s.run(3 * time.Second)
}

// takeOver destroys the original, and starts a journal that has yet to reach the cell.
func (s *wrongSpell) takeOver(how string) *machine {
	s.original.goAway()
	s.copies = nil
	s.elapsed += time.Second
	if how == "replaced" {
		s.image = memdisk.New(2)
	}
	other := s.add(s.image)
	if how != "restored in the same boot" {
		other.boots = 10
		other.reboot()
	}
	return other
}

func (s *wrongSpell) wantBilledAt(want map[string]event.Time) {
	s.t.Helper()
	s.run(10 * time.Second)
	s.wantAllLanded()
	for name, at := range want {
		if off := s.billedAt(name).Sub(at); off.Abs() > 100*time.Millisecond {
			s.t.Errorf("%s happened %v after the clock went wrong, and is billed %v from then", name, at.Sub(s.began), off)
		}
	}
}

// Each seed gives the next journal readings of the wrong clock, and true times that the wrong clock never showed.
func TestP9TheNextJournalCorrectsJustTheTimesThatAWrongClockShowed(t *testing.T) {
	for seed := range testkit.Seeds[uint64](120) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { playWrongSpell(t, seed) })
	}
}

func playWrongSpell(t *testing.T, seed uint64) {
	rng := rand.New(rand.NewPCG(seed, 403))
	by := []time.Duration{-time.Hour, -time.Minute, -20 * time.Second, time.Minute, time.Hour}[rng.IntN(5)]
	how := []string{"replaced", "restored", "restored in the same boot"}[rng.IntN(3)]
	lasting, setRight, cutOff := time.Duration(1+rng.IntN(12))*time.Second, rng.IntN(2) == 0, how != "replaced" && rng.IntN(2) == 0
	t.Logf("wrong by %v for %v, set right %t, %s, cut off %t", by, lasting, setRight, how, cutOff)
	s := newWrongSpell(t, seed, by, lasting)
	if rng.IntN(2) == 0 {
		s.original.save(1)
		s.run(time.Second)
		s.ended = s.store.now()
	}
	// The cell allows the skew after a clock that it has not heard the end of.
	margin := 6 * time.Second
	if setRight {
		s.setRight()
		margin = time.Second
	}
	other := s.takeOver(how)
	other.cut = cutOff
	s.run(5 * time.Second)
	want := map[string]event.Time{}
	give := func(given, happened event.Time) {
		withID := rng.IntN(2) == 0
		names := other.stamp(1, func(e *event.Event) {
			if e.Time = given; withID {
				e.ID = e.Sandbox
			}
		})()
		if len(names) == 0 {
			t.Fatalf("an event at %v is refused", given)
		}
		want[names[0]] = happened
	}
	for range 4 {
		happened := s.began + event.Time(rng.Int64N(int64(s.ended-s.began)))
		give(happened.Add(by), happened)
	}
	for _, at := range []event.Time{s.began.Add(by - time.Second), s.ended.Add(by + margin), s.began, s.ended, s.store.now()} {
		if at <= s.store.now() {
			give(at, at)
		}
	}
	other.cut = false
	s.wantBilledAt(want)
}

// The clock is 20 s fast for a minute, so its early readings are in the past by the time that the copy is given them.
func TestP9ACopyCorrectsAFastClocksReadingThatIsNoLongerInTheFuture(t *testing.T) {
	s := newWrongSpell(t, 1, 20*time.Second, time.Minute)
	s.setRight()
	other := s.takeOver("restored")
	s.run(30 * time.Second)
	happened, shownByBoth := s.began.Add(time.Second), s.ended.Add(15*time.Second)
	s.wantBilledAt(map[string]event.Time{other.saveAt(happened.Add(s.by)): happened, other.saveAt(shownByBoth): shownByBoth})
}

// A backfilled time is by the journal's clock, whatever a wall clock has shown.
func TestP9AShownClockMovesNoBackfilledTime(t *testing.T) {
	s := newWrongSpell(t, 1, -20*time.Second, 30*time.Second)
	other := s.takeOver("restored")
	at := s.began.Add(-time.Second)
	events := journal.Slice([]event.Event{{Type: event.Renew, Tenant: "t", Sandbox: "listed", ID: "listed", Time: at}})
	testkit.Must(other.j.AppendCall(&journal.Call{ByJournal: true}, events, make([]journal.Saved, 1), other.now()))
	other.j.Flush()
	s.wantBilledAt(map[string]event.Time{"listed": at})
}

// The copy is cut off, and is given a late true time before a slow clock elsewhere shows that time.
func TestP9AShownClockMovesNoTimeThatWasGivenBeforeItWasShown(t *testing.T) {
	w, m := newWorld(t, 1)
	w.elapsed += 2 * time.Hour
	w.run(time.Second)
	image := m.fs.Copy()
	m.goAway()
	w.copies = nil
	happened := w.store.now().Add(-30 * time.Second)
	name := m.saveAt(happened)
	other := w.add(image)
	other.boots, other.skew = 10, -time.Minute
	other.reboot()
	w.run(40 * time.Second)
	w.copies, m.cut = append(w.copies, m), false
	(&wrongSpell{world: w}).wantBilledAt(map[string]event.Time{name: happened})
}

// The image is from an earlier boot than the wrong clock, so only the cell can date the uptime.
func TestP9ACopyDatesAnUptimeOfABootThatOnlyItsOriginalSaw(t *testing.T) {
	s := newWrongSpell(t, 1, 0, time.Second)
	m := s.original
	m.skew, m.boots = -time.Hour, 5
	m.reboot()
	s.run(5 * time.Second)
	read, happened := m.now(), s.store.now()
	other := s.takeOver("restored")
	s.run(5 * time.Second)
	names := other.stamp(1, func(e *event.Event) {
		e.Time, e.Hints = read.Wall, &event.Hints{Uptime: event.Uptime{BootID: "6", Elapsed: read.Boot}}
	})()
	s.wantBilledAt(map[string]event.Time{names[0]: happened})
}

func TestTheCellForgetsAClockThatItsHostHasOutlived(t *testing.T) {
	for _, how := range []string{"original", "replaced"} {
		t.Run(how, func(t *testing.T) {
			s := newWrongSpell(t, 1, -time.Hour, 3*time.Second)
			if how == "original" {
				s.setRight()
			} else {
				s.takeOver(how)
				s.run(3 * time.Second)
			}
			if kept := s.store.ledger().HostClocks("h").GetShown(); len(kept) != 1 {
				t.Fatalf("the cell has %v", kept)
			}
			s.elapsed += 6 * time.Minute
			s.run(3 * time.Second)
			if kept := s.store.ledger().HostClocks("h").GetShown(); len(kept) != 0 {
				t.Errorf("the cell still has %v", kept)
			}
		})
	}
}

// Only the copy's memory says that a saved time was bare, and when it was given.
func TestP9ACopyCorrectsABareTimeThatItSavedBeforeARestart(t *testing.T) {
	s := newWrongSpell(t, 1, -time.Hour, 3*time.Second)
	other := s.takeOver("restored")
	happened := s.began.Add(time.Second)
	name := other.saveAt(happened.Add(s.by))
	other.fs.Kill()
	other.open()
	s.run(10 * time.Second)
	s.wantAllLanded()
	var wrong error
	if off := s.billedAt(name).Sub(happened); off.Abs() > time.Second {
		wrong = fmt.Errorf("the event is billed %v from its true time, with no mark", off)
	}
	testkit.KnownBug(t, 403, wrong)
}
