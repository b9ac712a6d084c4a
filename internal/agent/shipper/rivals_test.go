package shipper

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// The store fails the test if an event lands twice.
func TestP1TwoTriesThatRaceThroughTwoJournalsLandOnce(t *testing.T) {
	testkit.Slow(t)
	testkit.Slow(t)
	for _, lag := range []time.Duration{0, 30 * time.Millisecond, 400 * time.Millisecond} {
		withAndWithoutLocalIDs(t, fmt.Sprint("lag ", lag), func(t *testing.T, w *world, m *machine) {
			twin := m.successor(m.fs.Copy())
			w.run(5 * time.Second)
			for i := range 30 {
				e := m.meter(fmt.Sprint("meter-", i))
				m.give(e)
				w.run(lag)
				twin.give(e, twin.meter(fmt.Sprint("own-", i)))
				w.run(300 * time.Millisecond)
				m, twin = twin, m
			}
			w.run(5 * time.Second)
			w.wantAllLanded()
		})
	}
}

func TestP1ARetryLandsOnceThoughItsFirstTryIsBeingAdopted(t *testing.T) {
	withAndWithoutLocalIDs(t, "", func(t *testing.T, w *world, m *machine) {
		m.goAway()
		meter := m.meter("meter")
		m.give(meter)
		m.check(m.j.Seal())
		next := m.successor(memdisk.New(2))
		w.run(3 * time.Second)
		for m.cut = false; !m.s.Status().Connected; {
			m.step()
		}
		next.give(meter, next.meter("fresh"))
		next.step()
		w.run(5 * time.Second)
		w.wantAllLanded()
		w.wantCurrentWatermark()
	})
}

func TestP8TwoBusyJournalsOfAHostBothShip(t *testing.T) {
	w, m := newWorld(t, 1)
	twin := m.successor(m.fs.Copy())
	w.run(5 * time.Second)
	var recent [][]string
	for i := range 1000 {
		recent = append(recent, append(m.save(1), twin.save(1)...))
		if w.run(20 * time.Millisecond); i < 100 {
			continue
		}
		for _, name := range recent[i-100] {
			if _, landed := w.store.landed[name]; !landed {
				t.Fatalf("%s has waited for 2 s", name)
			}
		}
	}
	if epochs := len(w.store.ledger().Epochs("h")); epochs != 2 {
		t.Errorf("they have taken %d epochs", epochs)
	}
}

// twinThatGaveUpReading returns a copy of m that is cut off, and will not read the host's ids at its next welcome.
func (w *world) twinThatGaveUpReading(m *machine) *machine {
	twin := m.successor(m.fs.Copy())
	w.run(5 * time.Second)
	twin.goAway()
	m.save(1)
	w.run(time.Second)
	for twin.cut = false; twin.s.recalling.readings < maxReadings; {
		before := twin.s.recalling.readings
		if twin.step(); twin.s.recalling.readings > before {
			twin.cut = true
			m.save(1)
			w.run(100 * time.Millisecond)
			twin.cut = false
		}
	}
	twin.cut = true
	return twin
}

// The meter lands between the twin's last reading and its welcome, and nothing lands after that welcome.
func TestP1AJournalThatGaveUpReadingIsToldToReadTheRest(t *testing.T) {
	for _, retires := range []bool{false, true} {
		t.Run(fmt.Sprint("the other retires: ", retires), func(t *testing.T) {
			w, m := newWorld(t, 1)
			twin := w.twinThatGaveUpReading(m)
			meter := m.meter("meter")
			m.give(meter)
			w.run(time.Second)
			for twin.cut = false; !twin.s.Status().Connected; {
				w.run(10 * time.Millisecond)
			}
			if retires {
				m.check(m.j.Seal())
				w.run(900 * time.Millisecond) // before the first reminder
			} else {
				w.run(5 * time.Second)
			}
			if twin.give(meter) != 1 {
				t.Errorf("the retry is saved as %+v", w.saved["meter"])
			}
		})
	}
}

// The twin's last reading is from before the meter landed, and its welcome from after.
func TestP1ARetryLandsOnceThoughItsJournalGaveUpReading(t *testing.T) {
	w, m := newWorld(t, 1)
	twin := w.twinThatGaveUpReading(m)
	meter := m.meter("meter")
	m.give(meter)
	w.run(time.Second)
	m.goAway()
	twin.give(meter, twin.meter("fresh"))
	twin.cut = false
	w.run(5 * time.Second)
	w.wantAllLanded()
}

func TestP6AdoptingACopyLeavesItsConnectedOriginalAlone(t *testing.T) {
	w, original := newWorld(t, 1)
	original.save(1)
	w.run(time.Second)
	copied := w.add(original.fs.Copy())
	copied.cut = true
	copied.save(1)
	copied.opt.Adopt = true
	copied.reboot()
	copied.cut = false
	w.run(5 * time.Second)
	original.save(1)
	w.run(2 * time.Second)
	w.wantAllLanded()
	w.wantStates("live 2, retired 1")
	if status := copied.s.Status(); !status.Left || len(status.Stranded) > 0 {
		t.Errorf("the adoption ends with %+v", status)
	}
}

// The store sees no id of the retry, and its time is not the first try's.
func TestP1ARetryWithALocalIDLandsOnceThoughItsFirstTryWasStamped(t *testing.T) {
	w, m := newWorld(t, 1)
	twin := m.add(m.fs.Copy())
	twin.localIDs = true
	twin.reboot()
	w.run(5 * time.Second)
	for i := range 10 {
		retry := m.meter(fmt.Sprint("meter-", i))
		first := retry
		first.Time = 0
		m.give(first)
		w.run(300 * time.Millisecond)
		twin.give(retry)
		w.run(300 * time.Millisecond)
	}
	w.run(3 * time.Second)
	w.wantAllLanded()
}

// The store fails the test if an event lands twice.
func TestP1ClonesThatRepeatEveryRenewLandEachOnceInFewEpochs(t *testing.T) {
	testkit.Slow(t)
	for _, count := range []int{2, 3} {
		t.Run(fmt.Sprint(count), func(t *testing.T) {
			w, m := newWorld(t, 1)
			clones := []*machine{m}
			for len(clones) < count {
				clones = append(clones, m.successor(m.fs.Copy()))
			}
			w.run(5 * time.Second)
			pass := func(d, step time.Duration) {
				for end := w.elapsed + d; w.elapsed < end; w.elapsed += step {
					for _, clone := range clones {
						if !strings.Contains(clone.s.Status().Problem, "take turns") || w.rng.IntN(20) == 0 || clone.session != nil { // a driver waits
							clone.step()
						}
					}
				}
			}
			repeat := func(step time.Duration) (epochs int) {
				name := fmt.Sprint("s-", w.elapsed)
				renew := event.Event{Type: event.Renew, Tenant: "t", Sandbox: name, ID: name, Time: m.now().Wall}
				for _, clone := range clones {
					clone.give(renew)
					clone.save(1)
				}
				pass(30*step, step)
				return len(w.store.ledger().Epochs("h"))
			}
			early, late := 0, 0
			for n := 0; early <= 256 && n < 1000; n++ {
				early = repeat(5 * time.Millisecond)
			}
			for end := w.elapsed + 4*time.Minute; w.elapsed < end; {
				late = repeat(100 * time.Millisecond)
			}
			if early <= 256 || late > early+12 {
				t.Errorf("they had %d epochs, and four minutes later %d", early, late)
			}
			lag := func() time.Duration { return m.now().Wall.Sub(w.store.ledger().Watermark()) }
			if lag() > time.Duration(count-1)*80*time.Second {
				t.Errorf("the watermark is %v behind", lag())
			}
			pass(8*time.Minute, 100*time.Millisecond)
			if w.wantAllLanded(); lag() > 5*time.Second {
				t.Errorf("after the repeats have ended, the watermark is %v behind", lag())
			}
		})
	}
}
