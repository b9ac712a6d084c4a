package shipper

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/biller/core/memdb"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

// settle connects until the journal knows the time, and is cut off before it has sent anything.
func (m *machine) settle() {
	m.t.Helper()
	for i := 0; m.j.Unsettled(m.now()); i++ {
		if i == 100 {
			m.t.Fatalf("the journal does not settle: %+v", m.s.Status())
		}
		m.hangUp()
		m.elapsed += 25 * time.Millisecond
		m.connect()
	}
	m.goAway()
}

// Both copies learn the time, ten minutes apart, before either lands anything. The backup then lands its part, and
// the original lands the rest, and lists a sandbox that the reboot ended.
func TestP9TwoCopiesThatHaveBothSettledDateALostBootAlike(t *testing.T) {
	for _, wrong := range []time.Duration{time.Hour, 5 * time.Minute, -time.Hour} {
		for _, restart := range []bool{false, true} {
			t.Run(fmt.Sprint(wrong, " ", restart), func(t *testing.T) {
				w, m := newWorld(t, 1)
				m.goAway()
				w.elapsed += time.Minute
				m.skew = wrong
				m.reboot()
				claimed := m.stamp(1, func(e *event.Event) { e.Type = event.Claim })()[0]
				first, backup := m.save(1)[0], m.fs.Copy()
				w.elapsed += time.Second
				second := m.save(1)[0]
				w.elapsed += time.Minute
				other := w.add(backup)
				other.boots = 10
				other.reboot()
				other.settle()
				if w.elapsed += 10 * time.Minute; restart {
					w.store.restore(w.store.survivor())
				}
				m.skew = 0
				m.reboot()
				m.settle()
				var ended event.Time
				for _, s := range m.j.Running().Sandboxes {
					if s.Sandbox == claimed {
						ended = s.Ended
					}
				}
				if len(w.store.landed) > 0 {
					t.Fatal("something has landed already")
				}
				other.cut = false
				w.run(5 * time.Second)
				other.goAway()
				m.cut = false
				w.run(10 * time.Second)
				w.wantAllLanded()
				if got := w.billedAt(second).Sub(w.billedAt(first)); got != time.Second {
					t.Errorf("two events that were a second apart are billed %v apart", got)
				}
				if got := ended.Sub(w.billedAt(claimed)); got != time.Second {
					t.Errorf("the reboot came a second after the claim, and ends its sandbox %v after it", got)
				}
			})
		}
	}
}

// landInTwoParts saves two events a second apart under a wrong clock. A backup lands the first, and the original the second.
// Before the original learns the time, the backup goes through more wrong clocks. The result is how the two events are billed.
func landInTwoParts(t *testing.T, more int, tracked bool) (apart time.Duration, first, second landing) {
	w, m := newTrackedWorld(t, 1)
	m.goAway()
	w.elapsed += time.Minute
	m.skew = time.Hour
	m.reboot()
	save := func() string { return m.stamp(1, func(e *event.Event) { e.Tracked = tracked })()[0] }
	early, backup := save(), m.fs.Copy()
	w.elapsed += time.Second
	late := save()
	w.elapsed += time.Minute
	other := w.add(backup)
	other.boots = 10
	other.reboot()
	other.settle()
	for other.skew = 2 * time.Hour; more > 0; more-- {
		w.elapsed += time.Minute
		other.reboot()
		other.save(1)
		other.settle()
	}
	w.elapsed += 10 * time.Minute
	m.skew = 0
	m.reboot()
	m.settle()
	other.cut = false
	w.run(5 * time.Second)
	other.goAway()
	m.cut = false
	w.run(10 * time.Second)
	w.wantAllLanded()
	return w.billedAt(late).Sub(w.billedAt(early)), w.store.landed[early], w.store.landed[late]
}

// Once the backup has gone through more wrong clocks than the cell keeps, each copy makes its own guess.
// The boots of their parts then differ, so that billing does not charge the time between the parts.
func TestP9TwoCopiesDateALostBootAlikeOrGiveItTwoNames(t *testing.T) {
	if apart, first, second := landInTwoParts(t, wire.MaxClocks-1, true); apart != time.Second || first.Boot != second.Boot || !first.Boot.Guessed() {
		t.Errorf("while the cell keeps the guess, two events that were a second apart are billed %v apart, in boots %q and %q", apart, first.Boot, second.Boot)
	}
	if apart, first, second := landInTwoParts(t, wire.MaxClocks, true); apart == time.Second || first.Boot == second.Boot || !first.Boot.Guessed() || !second.Boot.Guessed() {
		t.Errorf("once the cell has dropped the guess, the two are billed %v apart, in boots %q and %q", apart, first.Boot, second.Boot)
	}
}

// billAsOneRun bills two landed events as the claim and the reap of one sandbox. It returns the time charged, and what is unresolved.
func billAsOneRun(t *testing.T, claim, reap landing) (charged time.Duration, unresolved []billing.Unresolved) {
	claim.Type, reap.Type = event.Claim, event.Reap
	h := billingtest.History{Cells: 1, Window: time.Hour, End: billingtest.Start.Add(4 * time.Hour)}
	for i, l := range []landing{claim, reap} {
		l.Sandbox = "sb"
		l.Time += billingtest.Start - start
		l.ReportedTime += billingtest.Start - start
		h.Journals = append(h.Journals, billingtest.Journal{Producer: event.Producer{Host: "h", Epoch: event.Epoch(i + 1)}, Events: []event.Event{l.Event}})
	}
	db := new(memdb.DB)
	b := testkit.Must(db.Start(core.Config{Names: []string{"cell"}, Options: billing.Options{Window: h.Window, LongestSlice: h.Window, MaxBytes: 1 << 30}}))
	defer b.Discard()
	for _, page := range append([]reader.Page{{Cursor: cell.Cursor{Cell: 1, Life: 1}}}, h.Pages(0, 1, 1)...) {
		testkit.Check(t, b.Read(0, &page))
	}
	for _, w := range db.Windows {
		for _, line := range w.Lines {
			charged += time.Duration(line.Row(0, 0).RunningUS.Int64()) * time.Microsecond
		}
		unresolved = append(unresolved, w.Unresolved...)
	}
	return charged, unresolved
}

// Untracked events have no boot. Each says that its time is a guess, so the bill lists their sandbox, whether or not the copies agree.
func TestP9TwoCopiesDateALostBootsUntrackedEventsAlike(t *testing.T) {
	for _, more := range []int{wire.MaxClocks - 1, wire.MaxClocks} {
		apart, first, second := landInTwoParts(t, more, false)
		if cellKeepsGuess := more < wire.MaxClocks; cellKeepsGuess != (apart == time.Second) {
			t.Errorf("after %d more clocks, two events that were a second apart are billed %v apart", more, apart)
		}
		if !first.Guessed || !second.Guessed {
			t.Errorf("after %d more clocks, the events land with no mark: %+v and %+v", more, first, second)
		}
		charged, unresolved := billAsOneRun(t, first, second)
		want := []billing.Unresolved{{For: billingtest.Start, Reason: billing.Guessed, Tenant: "t", Sandbox: "sb", Detail: "events: 2"}}
		if charged != apart || !slices.Equal(unresolved, want) {
			t.Errorf("after %d more clocks, %v is charged as %v, and the bill lists %+v", more, apart, charged, unresolved)
		}
	}
}

func TestOnlyAnEstimatedShiftAtLevel2MarksAnEvent(t *testing.T) {
	for name, c := range map[string]struct {
		world         func(*testing.T, uint64) (*world, *machine)
		wrong         time.Duration
		lostBoot      bool
		shifted, mark bool
	}{
		"a fast clock in a lost boot":  {newTrackedWorld, time.Hour, true, true, true},
		"a slow clock in a lost boot":  {newTrackedWorld, -time.Hour, true, true, true},
		"a right clock in a lost boot": {newTrackedWorld, 0, true, false, false},
		"an error that is measured":    {newTrackedWorld, time.Hour, false, true, false},
		"a cell at level 1":            {newWorld, time.Hour, true, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			w, m := c.world(t, 1)
			m.goAway()
			w.elapsed += time.Minute
			m.skew = c.wrong
			m.reboot()
			saved := m.save(1)[0]
			if w.elapsed += time.Minute; c.lostBoot {
				m.skew = 0
				m.reboot()
			}
			m.cut = false
			w.run(10 * time.Second)
			w.wantAllLanded()
			if e := w.store.landed[saved]; e.Guessed != c.mark || (w.billedAt(saved) != e.FirstTime()) != c.shifted {
				t.Errorf("it lands as %+v", e)
			}
		})
	}
}

// The original is still in that boot, and so knows the error. The backup lands its part first.
func TestP9ACopyGoesByTheErrorThatItsOriginalHasMeasured(t *testing.T) {
	w, m := newWorld(t, 1)
	m.goAway()
	w.elapsed += time.Minute
	m.skew = time.Hour
	m.reboot()
	happened, first, backup := w.store.now(), m.save(1)[0], m.fs.Copy()
	w.elapsed += time.Minute
	m.settle()
	w.elapsed += 10 * time.Minute
	other := w.add(backup)
	other.boots = 10
	other.reboot()
	w.run(5 * time.Second)
	if off := w.billedAt(first).Sub(happened); off.Abs() > time.Second {
		t.Errorf("it is billed %v from its true time", off)
	}
}

func (w *world) billedAt(name string) event.Time {
	e := w.store.landed[name].Event
	if e.Moved() && !e.ClockFault {
		return e.ReportedTime
	}
	return e.Time
}
