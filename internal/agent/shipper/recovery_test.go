package shipper

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// The store fails a test in which an event is billed in two lives of the cell.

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

// settleRecovery ends a recovery, with the biller's record or without.
func (w *world) settleRecovery(withBills bool) {
	if withBills {
		w.store.giveBills()
	}
	w.run(5 * time.Second)
	w.store.confirm()
	w.run(5 * time.Second)
}

func withAndWithoutBills(t *testing.T, test func(t *testing.T, withBills bool)) {
	for _, withBills := range []bool{true, false} {
		t.Run(fmt.Sprint("bills=", withBills), func(t *testing.T) { test(t, withBills) })
	}
}

// A twin corrects the stamp, has it billed, and is destroyed. The recovered cell has forgotten that.
func TestP7AStampThatACopyCorrectedIsBilledOnce(t *testing.T) {
	for _, ahead := range []time.Duration{time.Minute, 9000 * time.Hour} { // the first has come by the recovery
		for _, how := range []string{"away", "lost", "saw it land", "corrected it too"} {
			t.Run(fmt.Sprint(ahead, " ", how), func(t *testing.T) {
				w, m := newWorld(t, 1)
				survivor := w.store.survivor()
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
				if w.elapsed += 10 * time.Second; how == "corrected it too" {
					m.reboot() // so that it can only guess, and puts the stamp later than its twin did
					if err := m.j.Settle(journal.CellTime{Time: w.store.now()}, journal.ShiftLimits{}, m.now()); err != nil {
						t.Fatal(err)
					}
				}
				w.store.recover(survivor)
				w.elapsed += 2 * time.Minute
				m.cut = false
				if how == "lost" {
					w.store.lose(1)
				} else if how != "saw it land" {
					m.wantProblem("--confirm")
				}
				m.save(1)
				w.settleRecovery(true)
				w.wantAllLanded(billed)
			})
		}
	}
}

// No copy exists, but the journal cannot know that.
func TestP1AnUnsureEventThatWasNotBilledKeepsItsPlace(t *testing.T) {
	for _, rejoined := range []bool{false, true} {
		w, m := newWorld(t, 1)
		survivor := w.store.survivor()
		m.goAway()
		w.elapsed += time.Minute
		sealed := w.store.now()
		name := m.saveBlind(0)
		if rejoined {
			w.store.fence(1)
			m.cut, m.opt.Rejoin = false, true
			w.run(time.Second)
			m.reboot()
			w.run(time.Second)
			m.opt.Rejoin = false
		}
		for _, withBills := range []bool{true, false} {
			m.goAway()
			w.store.watermark = sealed
			w.store.recover(survivor)
			m.cut = false
			w.settleRecovery(withBills)
			w.wantStates(map[bool]string{false: "live 1", true: "retired 1, live 0"}[rejoined])
			if got := w.store.landed[name]; got.Time != w.saved[name].Time {
				t.Fatalf("it landed as %+v", got)
			}
		}
	}
}

// The host rebooted while the cell was down, after it had promised all the sealed windows.
func TestAStampMadeAfterTheSealedWindowsDoesNotWait(t *testing.T) {
	for _, ahead := range []time.Duration{0, 9000 * time.Hour} {
		w, m := newWorld(t, 1)
		survivor := w.store.survivor()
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
	withAndWithoutBills(t, func(t *testing.T, withBills bool) {
		w := emptyWorld(t, 1)
		survivor := w.store.survivor()
		m := w.add(memdisk.New(1))
		w.run(time.Second)
		billed := m.save(3)
		w.run(3 * time.Second)
		m.goAway()
		w.store.recover(survivor)
		w.settleRecovery(withBills)
		w.add(memdisk.New(2))
		w.run(time.Second)
		m.cut = false
		m.save(1)
		if !withBills {
			m.wantProblem("--billed h/1/")
			w.store.giveWord(1, 3)
		}
		w.run(3 * time.Second)
		w.wantAllLanded(billed...)
		w.wantOneLoss()
	})
}

// A clone took the epoch and let the windows close. The survivor has heard of neither.
func TestP7AJournalDoesNotLandInWindowsThatClosedWithoutIt(t *testing.T) {
	for _, damaged := range []bool{false, true} {
		w, m := newWorld(t, 1)
		survivor := w.store.survivor()
		m.goAway()
		clone := w.add(m.fs.Clone())
		gap, flip := m.saveDamaged(1)
		name := m.save(1)[0]
		w.run(5 * time.Second)
		clone.goAway()
		if damaged {
			flip()
		}
		w.store.recover(survivor)
		m.cut = false
		m.wantProblem("--bills")
		w.settleRecovery(true)
		w.wantAllLanded(gap...)
		if got := w.store.landed[name]; got.Time < w.store.closedBefore() || got.ReportedTime != w.saved[name].Time {
			t.Fatalf("the windows before %v have closed, and it landed as %+v", w.store.closedBefore(), got)
		}
	}
}

// Some of its last events had landed unacknowledged, and only the biller knows which.
func TestP7ALostDiskLandsWhatWasNotBilled(t *testing.T) {
	withAndWithoutBills(t, func(t *testing.T, withBills bool) {
		w, m := newWorld(t, 1)
		survivor := w.store.survivor()
		billed := m.save(2)
		for len(w.store.landed) == 0 {
			m.elapsed += LiveEvery
			m.send()
			w.store.commit()
		}
		m.goAway()
		m.save(3)
		w.store.lose(1)
		w.run(5 * time.Second)
		w.store.recover(survivor)
		w.store.lose(1)
		m.cut = false
		m.save(1)
		w.settleRecovery(withBills)
		if withBills {
			w.wantAllLanded(billed...)
			w.wantCurrentWatermark()
		} else {
			m.wantProblem("--billed h/1/")
			w.store.giveWord(1, 2)
			w.run(5 * time.Second)
			w.wantAllLanded(billed...)
			w.wantOneLoss()
		}
	})
}

// The recovered cell has forgotten events, and an old image takes their place.
func TestP1EventsThatCannotBeSentAgainOweALoss(t *testing.T) {
	for how, leave := range map[string]func(*testStore, event.Epoch){
		"branches": (*testStore).lose, "rejoins": (*testStore).fence, "stays": func(*testStore, event.Epoch) {},
	} {
		t.Run(how, func(t *testing.T) {
			withAndWithoutBills(t, func(t *testing.T, withBills bool) {
				w, m := newWorld(t, 1)
				survivor, image := w.store.survivor(), m.fs.Clone()
				m.save(2)
				w.run(3 * time.Second)
				leave(w.store, 1)
				w.run(time.Second)
				m.opt.Rejoin = true
				m.reboot()
				w.run(time.Second)
				m.goAway()
				w.store.recover(survivor)
				w.add(image).save(3)
				w.settleRecovery(withBills)
				m.cut = false
				if !withBills {
					m.wantProblem("--billed h/1/")
					w.store.giveWord(1, 2)
				}
				w.run(3 * time.Second)
				w.wantOneLoss()
				m.reboot()
				w.run(3 * time.Second)
				w.wantCurrentWatermark()
			})
		})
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
	w.store.recover(w.store.survivor())
	m.cut = false
	m.save(1)
	w.run(time.Second)
	m.stamp(1, func(e *event.Event) { e.Hold = hold.Token })()
	m.wantProblem("--confirm")
	w.wantStates("live 1")
}

// The recovery's watermark is past the hold's window but not the journal's ceiling, so nothing speaks of a copy.
func TestP7AnOldEventThatIsSavedAfterTheWelcomeWaitsWithNoSignOfACopy(t *testing.T) {
	w, m := newWorld(t, 1)
	w.run(2900*time.Millisecond - w.store.now().Sub(w.store.now().Window(time.Second)))
	hold := testkit.Must(m.j.Hold(time.Minute, m.now()))
	w.run(time.Second)
	m.goAway()
	w.store.watermark = hold.Time.Window(time.Second).Add(time.Second)
	if promised := m.j.Promised(); promised < w.store.watermark {
		t.Fatalf("the ceiling is %v, below the watermark, %v", promised, w.store.watermark)
	}
	w.store.recover(w.store.survivor())
	m.cut = false
	m.save(1)
	w.run(time.Second)
	m.stamp(1, func(e *event.Event) { e.Hold = hold.Token })()
	m.wantProblem("may have been billed before the cell was recovered")
	w.wantStates("live 1")
}

// It has a time in a sealed window, but was saved when no earlier life could have it.
func TestP1AnEventSavedAfterMeetingTheRecoveredCellIsInNoDoubt(t *testing.T) {
	w, m := newWorld(t, 1)
	survivor := w.store.survivor()
	m.goAway()
	past, inDoubt := w.store.now(), m.save(1)
	w.store.lose(1)
	w.run(5 * time.Second)
	w.store.recover(survivor)
	m.cut = false
	m.wantProblem("--confirm")
	m.stamp(1, func(e *event.Event) { e.Time = past })()
	m.reboot()
	w.store.lose(1)
	w.settleRecovery(false)
	w.store.giveWord(1, 2) // even if an operator gives both up
	w.run(5 * time.Second)
	w.wantAllLanded(inDoubt...)
}

// The biller was behind, and a reader has seen the later watermark.
func TestP5WhatWasNeverSealedIsMovedPastThePublishedWatermark(t *testing.T) {
	w, m := newWorld(t, 1)
	survivor, billedBefore := w.store.survivor(), w.store.watermark.Window(time.Second)
	m.goAway()
	w.run(2 * time.Second)
	name := m.save(1)[0]
	w.store.lose(1)
	w.run(5 * time.Second)
	w.store.recover(survivor)
	bills := &wire.Bills{Before: int64(billedBefore)}
	testkit.Check(t, w.store.ask(func(done func(error), now clock.Now) { w.store.core.TakeBills(bills, event.Unset, done, now) }))
	w.store.lose(1)
	m.cut = false
	w.settleRecovery(false)
	if w.store.landed[name].Time < w.store.id.Published {
		t.Fatalf("the watermark was %v, and it landed as %+v", w.store.id.Published, w.store.landed[name])
	}
}

// goByGrants restarts the host, which then gives up the grant for all tenants.
func (m *machine) goByGrants() {
	m.grants = true
	m.reboot()
	if m.run(5 * time.Second); m.j.Grants().All {
		m.t.Fatal("it keeps the grant for all tenants")
	}
}

// These events would land after the sealed windows. Nothing tells the survivor or the host of a clone
// that had them billed, and there is no record.
func TestP7AnUnknownCloneGetsNothingBilledTwice(t *testing.T) {
	for name, save := range map[string]func(*machine) string{
		"no grant":        func(m *machine) string { m.goAway(); return m.save(1)[0] },
		"unchecked stamp": func(m *machine) string { return m.saveBlind(time.Minute) },
	} {
		for _, cloned := range []bool{true, false} {
			t.Run(fmt.Sprint(name, " cloned=", cloned), func(t *testing.T) {
				w, m := newWorld(t, 1)
				if name == "no grant" {
					m.goByGrants()
				}
				survivor, saved := w.store.survivor(), save(m)
				if cloned {
					clone := w.add(m.fs.Clone())
					clone.grants = m.grants
					clone.reboot()
					w.run(5 * time.Second)
					clone.goAway()
				} else {
					w.run(5 * time.Second)
					w.store.watermark = w.store.now() // another tenant's
				}
				w.store.recover(survivor)
				if _, billed := w.store.billed[saved]; billed != cloned {
					t.Fatalf("it was billed: %t", billed)
				}
				w.elapsed += 2 * time.Minute
				m.cut = false
				w.settleRecovery(false)
				m.wantProblem("SEQ is 0 if no image")
				if cloned {
					w.store.giveWord(1, 1)
					w.run(5 * time.Second)
					w.wantOneLoss()
				} else {
					w.store.giveWord(1, 0)
					w.run(5 * time.Second)
					w.wantStates("live 1")
				}
			})
		}
	}
}

// The events had landed in a sealed window, but their tenant was held, so they were on no bill.
func TestP1WhatWasSeenToLandIsNotTakenForBilled(t *testing.T) {
	w, m := newWorld(t, 1)
	survivor := w.store.survivor()
	m.save(3)
	w.run(3 * time.Second)
	m.goAway()
	w.store.recover(survivor)
	clear(w.store.billed)
	w.store.lose(1)
	w.settleRecovery(false)
	w.add(memdisk.New(2))
	w.run(time.Second)
	m.cut = false
	m.wantProblem("--billed h/1/")
	w.store.giveWord(1, 0)
	w.run(5 * time.Second)
	w.wantAllLanded()
}

// Two tenants' events alternate in a window that is closed for one. The watermark has passed them all.
func TestP7OnlyTheTenantsThatWereClosedCountAsBilled(t *testing.T) {
	w, m := newWorld(t, 1)
	survivor, heldAt := w.store.survivor(), w.store.watermark.Window(time.Second)
	var billed, held []string
	for range 3 {
		billed = append(billed, m.save(1)...)
		held = append(held, m.stamp(1, func(e *event.Event) { e.Tenant = "held" })()...)
	}
	w.run(3 * time.Second)
	m.goAway()
	w.store.recover(survivor)
	for _, name := range held {
		delete(w.store.billed, name)
	}
	closed := int64(w.store.closedBefore())
	bills := &wire.Bills{
		Names: w.store.bills.Wire(), LandedBefore: closed, Before: closed,
		Held: []*wire.HeldTenant{{Tenant: "held", Before: int64(heldAt)}},
	}
	testkit.Check(t, w.store.ask(func(done func(error), now clock.Now) { w.store.core.TakeBills(bills, event.Unset, done, now) }))
	w.store.lose(1)
	w.settleRecovery(false)
	w.comeBack(m)
	w.wantAllLanded(billed...)
}

// The same, where that window was sealed in a later life, which never had the events.
func TestP7TenantsThatWereHeldInAnEarlierLifeDoNotCountAsBilled(t *testing.T) {
	w, m := newWorld(t, 1)
	survivor := w.store.survivor()
	var billed, held []string
	for range 3 {
		billed = append(billed, m.save(1)...)
		held = append(held, m.stamp(1, func(e *event.Event) { e.Tenant = "held" })()...)
	}
	w.run(3 * time.Second)
	m.goAway()
	w.store.recover(survivor)
	for _, name := range held {
		delete(w.store.billed, name)
	}
	for _, bills := range []*wire.Bills{
		{Earlier: 1, Except: []string{"held"}}, {Earlier: 1, Names: w.store.bills.Wire()}, {Before: int64(w.store.closedBefore())},
	} {
		testkit.Check(t, w.store.ask(func(done func(error), now clock.Now) { w.store.core.TakeBills(bills, event.Unset, done, now) }))
	}
	w.store.lose(1)
	w.settleRecovery(false)
	w.comeBack(m)
	w.wantAllLanded(billed...)
}

// Bug 238: the host leaves out what was billed for the tenants that were closed, and its loss is on record already.
func TestP6ALostEpochOwesNothingForWindowsThatWerePartlyBilled(t *testing.T) {
	for _, life := range []string{"last", "earlier"} {
		t.Run(life, func(t *testing.T) {
			w, m := newWorld(t, 1)
			survivor, heldAt := w.store.survivor(), w.store.watermark.Window(time.Second)
			billed := m.save(3)
			w.run(3 * time.Second)
			m.goAway()
			w.store.recover(survivor)
			closed := int64(w.store.closedBefore())
			parts := []*wire.Bills{{
				Names: w.store.bills.Wire(), LandedBefore: closed, Before: closed,
				Held: []*wire.HeldTenant{{Tenant: "held", Before: int64(heldAt)}},
			}}
			if life == "earlier" {
				parts = []*wire.Bills{{Earlier: 1, Except: []string{"held"}}, {Earlier: 1, Names: w.store.bills.Wire()}, {Before: closed}}
			}
			for _, bills := range parts {
				testkit.Check(t, w.store.ask(func(done func(error), now clock.Now) { w.store.core.TakeBills(bills, event.Unset, done, now) }))
			}
			w.store.lose(1)
			w.settleRecovery(false)
			w.comeBack(m)
			m.save(1)
			w.run(5 * time.Second)
			w.wantAllLanded(billed...)
			w.wantCurrentWatermark()
		})
	}
}

// A copy forks before the confirmation, and saves events throughout, also as its new epoch begins.
func TestP1ANewEpochKnowsWhichEventsAreTooNewToHaveBeenBilled(t *testing.T) {
	for _, how := range []string{"forks", "rejoins"} {
		t.Run(how, func(t *testing.T) {
			w, m := newWorld(t, 1)
			w.run(3 * time.Second)
			w.store.recover(w.store.survivor())
			w.run(3 * time.Second)
			twin := w.add(m.fs.Clone())
			saver := twin
			if how == "rejoins" {
				w.run(3 * time.Second)
				w.store.fence(1)
				w.run(time.Second)
				saver, m.opt.Rejoin = m, true
				m.reboot()
			}
			for range 200 {
				saver.save(1)
				w.elapsed += 10 * time.Millisecond
				m.step()
				twin.step()
				w.store.commit()
			}
			w.run(3 * time.Second)
			if status := saver.s.Status(); saver.j.State().Epoch == 1 || status.Problem != "" {
				t.Fatalf("it does not ship under a new epoch: %+v", status)
			}
			w.wantAllLanded()
		})
	}
}

// The journal reaches a recovery, and then the earlier life, which still serves and bills its next events.
func TestP7WhatAnEarlierLifeLandedAfterTheMeetingIsInDoubt(t *testing.T) {
	w, m := newWorld(t, 1)
	survivor := w.store.survivor()
	m.goAway()
	testkit.Check(t, m.j.Meet(w.store.id.Life+1))
	w.comeBack(m)
	billed := m.save(2)
	w.run(5 * time.Second)
	m.goAway()
	w.store.recover(survivor)
	w.store.lose(1)
	w.settleRecovery(false)
	m.cut = false
	m.wantProblem("--billed h/1/")
	w.store.giveWord(1, 2)
	w.run(5 * time.Second)
	w.wantAllLanded(billed...)
}

// The first recovery loses billed events, whose names the biller never got. The second is given its record.
func TestP7ARecordWithAGapBillsNothingTwice(t *testing.T) {
	for _, returns := range []string{"between the recoveries", "after them"} {
		t.Run(returns, func(t *testing.T) {
			w, m := newWorld(t, 1)
			survivor := w.store.survivor()
			billed := m.save(3)
			w.run(5 * time.Second)
			m.goAway()
			m.save(1)
			w.store.recover(survivor)
			first, from := w.store.billed, w.store.closedBefore()
			w.store.lose(1)
			w.settleRecovery(false)
			answer := func() {
				m.cut = false
				m.wantProblem("--billed h/1/")
				w.store.giveWord(1, 3)
				w.run(5 * time.Second)
				w.wantOneLoss()
				w.run(5 * time.Second)
			}
			if returns != "after them" {
				answer()
			}
			w.store.recover(w.store.survivor())
			maps.Copy(w.store.billed, first)
			bills := &wire.Bills{Names: w.store.bills.Wire(), Before: int64(w.store.closedBefore())}
			testkit.Check(t, w.store.ask(func(done func(error), now clock.Now) { w.store.core.TakeBills(bills, from, done, now) }))
			w.settleRecovery(false)
			if returns == "after them" {
				answer()
			}
			m.save(1)
			w.run(5 * time.Second)
			w.wantAllLanded(billed...)
			w.wantCurrentWatermark()
		})
	}
}
