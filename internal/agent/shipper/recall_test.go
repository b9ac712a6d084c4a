package shipper

import (
	"bytes"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// meter is an event that a daemon can send again. The store fails the test if it lands twice.
func (m *machine) meter(name string) event.Event {
	m.elapsed += time.Millisecond
	return event.Event{Type: event.Renew, Tenant: "t", Sandbox: name, ID: name, Time: m.now().Wall - 1, Values: []event.Value{{Name: "egress", Amount: 100}}}
}

func (m *machine) try(e event.Event) (journal.Saved, error) {
	saved := make([]journal.Saved, 1)
	commit, err := m.j.Append([]event.Event{e}, saved, m.now())
	if m.j.Flush(); err == nil {
		_, err = commit.Result()
	}
	return saved[0], err
}

func (m *machine) give(events ...event.Event) (duplicates int) {
	m.t.Helper()
	for _, e := range events {
		saved, err := m.try(e)
		if err != nil {
			m.t.Fatalf("%s: %v", e.Sandbox, err)
		}
		if m.saved[e.Sandbox] = saved; saved.Duplicate {
			duplicates++
		}
	}
	return duplicates
}

// successor starts another journal of the host on a disk.
func (m *machine) successor(fs *memdisk.FS) *machine {
	next := m.add(fs)
	next.localIDs = m.localIDs
	next.reboot()
	return next
}

func withAndWithoutLocalIDs(t *testing.T, name string, test func(*testing.T, *world, *machine)) {
	withIDs(t, name, test, "shipped", "local")
}

func withIDs(t *testing.T, name string, test func(*testing.T, *world, *machine), kinds ...string) {
	for _, ids := range kinds {
		t.Run(fmt.Sprintf("%s, ids %s", name, ids), func(t *testing.T) {
			w, m := newWorld(t, 1)
			m.localIDs = ids == "local"
			m.reboot()
			w.run(3 * time.Second)
			test(t, w, m)
		})
	}
}

func TestP1ARetryIsADuplicateOnAJournalThatLacksItsFirstTry(t *testing.T) {
	disks := map[string]func(*memdisk.FS) *memdisk.FS{
		"backup": (*memdisk.FS).Copy, "image": (*memdisk.FS).Clone, "new": func(*memdisk.FS) *memdisk.FS { return memdisk.New(2) },
	}
	for name, other := range disks {
		withAndWithoutLocalIDs(t, name, func(t *testing.T, w *world, m *machine) {
			disk, landed, unsaved := other(m.fs), m.meter("landed"), m.meter("unsaved")
			m.give(landed)
			w.run(3 * time.Second)
			m.goAway()
			next := m.successor(disk)
			w.run(3 * time.Second)
			if next.give(landed) != 1 || next.give(unsaved) != 0 {
				t.Fatalf("the answers are %+v", w.saved)
			}
			next.cut, w.store.log = true, nil
			if next.reboot(); next.give(landed, unsaved) != 2 {
				t.Fatalf("after a restart, the answers are %+v", w.saved)
			}
			next.cut = false
			w.run(3 * time.Second)
			w.wantAllLanded()
		})
	}
}

// Nothing tells the image that it is one until it connects.
func TestP1ARetryThatWasSavedWhileCutOffIsNeverSent(t *testing.T) {
	withAndWithoutLocalIDs(t, "image", func(t *testing.T, w *world, m *machine) {
		image, first, second := m.fs.Clone(), m.meter("first"), m.meter("second")
		m.give(first, second)
		w.run(3 * time.Second)
		m.goAway()
		next := m.successor(image)
		next.give(next.meter("before"), first, next.meter("between"), second, next.meter("after"))
		w.run(3 * time.Second)
		w.wantAllLanded()
		w.wantStates("live 2, live 3")
		w.store.lose(1)
		w.run(3 * time.Second)
		w.wantCurrentWatermark()
	})
}

func TestP1TheOldDiskDoesNotLandWhatItsReplacementHas(t *testing.T) {
	for _, carried := range []bool{false, true} {
		withAndWithoutLocalIDs(t, fmt.Sprint("carried ", carried), func(t *testing.T, w *world, m *machine) {
			m.save(2)
			w.run(time.Second)
			m.goAway()
			retried := m.meter("retried")
			m.give(m.meter("before"), retried, m.meter("after"))
			if carried {
				w.store.lose(1)
				for m.cut = false; m.j.State().Epoch == 1; {
					m.step()
				}
				m.goAway()
			}
			next := m.successor(memdisk.New(2))
			w.run(3 * time.Second)
			next.give(retried)
			w.run(time.Second)
			m.cut, m.opt.Adopt = false, true
			m.fs.Kill()
			options := m.options()
			options.Host = ""
			adopted, err := journal.Open(options, m.now())
			if err != nil {
				t.Fatal(err)
			}
			m.j, m.s = adopted, New(adopted, m.opt)
			w.run(5 * time.Second)
			w.wantAllLanded()
			if w.wantCurrentWatermark(); !m.s.Status().Left {
				t.Fatalf("the adopter has not finished: %+v", m.s.Status())
			}
		})
	}
}

func TestP1ABackupWithLocalIDsSaysThatTheyAreIncomplete(t *testing.T) {
	w, m := newWorld(t, 1)
	m.localIDs = true
	m.reboot()
	backup, landed := m.fs.Copy(), m.meter("landed")
	m.give(landed)
	w.run(3 * time.Second)
	m.goAway()
	next := m.successor(backup)
	if _, err := next.try(landed); !errors.Is(err, journal.ErrIDsLacking) {
		t.Fatalf("a retry gets %v", err)
	}
	next.give(next.meter("fresh"))
	w.run(3 * time.Second)
	w.wantAllLanded()
}

func TestP1ARetryIsRefusedIfItsFirstTryMayHaveLeftTheLog(t *testing.T) {
	w, m := newWorld(t, 1)
	landed := m.meter("landed")
	m.give(landed)
	w.run(time.Second)
	m.goAway()
	w.elapsed += time.Hour
	w.store.expire()
	w.elapsed += 24 * time.Hour
	next := w.add(memdisk.New(2))
	next.maxLate = 48 * time.Hour
	next.reboot()
	w.run(3 * time.Second)
	if _, err := next.try(landed); cell.CodeOf(err) != cell.Invalid {
		t.Fatalf("a retry gets %v", err)
	}
	next.give(next.meter("fresh"))
}

// The clock is behind after the reboot, so the retry's time is also that of a fresh event.
func TestP1ARetryIsKnownThoughDamageTookItsIDAndTheClockShowsItsTimeAgain(t *testing.T) {
	for _, cut := range []bool{false, true} {
		withAndWithoutLocalIDs(t, fmt.Sprint("cut off ", cut), func(t *testing.T, w *world, m *machine) {
			first := m.meter("first")
			m.give(first)
			w.run(time.Second)
			m.goAway()
			m.close()
			for _, path := range m.fs.Paths() {
				if strings.HasSuffix(path, ".seg") {
					m.fs.FlipBitAt(path, 80)
				} else if strings.HasSuffix(path, ".log") {
					m.check(m.fs.Remove(path))
				}
			}
			m.skew, m.cut = -2*time.Second, cut
			m.reboot()
			w.run(3 * time.Second)
			if duplicates := m.give(first, m.meter("fresh")); !cut && duplicates != 1 {
				t.Fatalf("the answers are %+v", w.saved)
			}
			m.reboot()
			m.cut = false
			w.run(10 * time.Second)
			w.wantAllLanded()
		})
	}
}

func TestP1ARetryThatGoesToAnotherConnectedCopyIsADuplicate(t *testing.T) {
	w, m := newWorld(t, 1)
	twin := m.successor(m.fs.Copy())
	w.run(5 * time.Second)
	e := m.meter("meter")
	m.give(e)
	w.run(3 * time.Second)
	w.wantAllLanded()
	if twin.give(e) != 1 {
		t.Fatalf("it is saved again, as %+v", w.saved["meter"])
	}
}

// resendBetweenRenews has an image save again so many landed meters while it is cut off, each before a new event.
func resendBetweenRenews(t *testing.T, n int) (*world, *machine) {
	w, m := newWorld(t, 1)
	image, first := m.fs.Clone(), m.meter("")
	var meters, mixed []event.Event
	for i := range n {
		meter := first
		meter.ID = fmt.Sprint("meter-", i)
		meter.Sandbox = meter.ID
		renew := meter
		renew.ID, renew.Sandbox = "", fmt.Sprint("renew-", i)
		meters, mixed = append(meters, meter), append(mixed, meter, renew)
	}
	m.giveAll(meters)
	w.run(3 * time.Second)
	m.goAway()
	next := m.successor(image)
	next.giveAll(mixed)
	return w, next
}

func (m *machine) giveAll(events []event.Event) {
	saved := make([]journal.Saved, len(events))
	_, err := m.j.Append(events, saved, m.now())
	m.check(err)
	m.j.Flush()
	for i, e := range events {
		m.saved[e.Sandbox] = saved[i]
	}
}

// Each repeat splits the table of runs. Allocations stand for the work, as they do not depend on the machine.
func TestP8ScatteredRepeatsTakeNoQuadraticWork(t *testing.T) {
	testkit.Slow(t)
	w, _ := resendBetweenRenews(t, 4000)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	w.run(5 * time.Second)
	runtime.ReadMemStats(&after)
	w.wantAllLanded()
	if mib := (after.TotalAlloc - before.TotalAlloc) >> 20; mib > 1000 {
		t.Errorf("landing them allocates %d MiB", mib)
	}
}

func TestP1RepeatsThatAreTooScatteredToLeaveOutAreOwedAndNotSent(t *testing.T) {
	testkit.Slow(t)
	testkit.Slow(t)
	w, _ := resendBetweenRenews(t, 134_000)
	w.run(3 * time.Second)
	if _, landed := w.store.landed["renew-130000"]; !landed {
		t.Fatal("the events for which there is room have not landed")
	}
	w.wantOneLoss()
}

func TestP1NoneOfManyScatteredRepeatsLandsTwice(t *testing.T) {
	testkit.Slow(t)
	w, _ := resendBetweenRenews(t, 20_000)
	w.run(5 * time.Second)
	w.wantAllLanded()
	w.wantStates("live 20000, live 20000")
}

func TestP1AConnectedJournalLearnsTheIDsOfADiskThatIsAdopted(t *testing.T) {
	w, m := newWorld(t, 1)
	m.goAway()
	meter := m.meter("meter")
	m.give(meter)
	next := m.successor(memdisk.New(2))
	w.run(3 * time.Second)
	m.check(m.j.Seal())
	w.comeBack(m)
	w.run(3 * time.Second)
	if next.give(meter) != 1 {
		t.Fatalf("the retry is saved as %+v", w.saved["meter"])
	}
}

func TestP9AClaimThatIsADuplicateOfARecalledOneIsListed(t *testing.T) {
	w, m := newWorld(t, 1)
	runs, ended := m.meter("runs"), m.meter("not sent again")
	runs.Type, ended.Type = event.Claim, event.Claim
	m.give(runs, ended)
	w.run(3 * time.Second)
	m.goAway()
	next := m.successor(memdisk.New(2))
	w.run(3 * time.Second)
	if next.give(runs) != 1 {
		t.Fatalf("the retry is saved as %+v", w.saved["runs"])
	}
	for range 2 {
		if list := next.j.Running().Sandboxes; len(list) != 1 || list[0].Sandbox != "runs" {
			t.Fatalf("it lists %+v", list)
		}
		next.check(next.j.Trim(next.now()))
		next.reboot()
	}
}

func TestP9AHistoryThatIsSentAgainListsNoSandboxThatHasStopped(t *testing.T) {
	w, m := newWorld(t, 1)
	claim := m.meter("sandbox")
	claim.Type = event.Claim
	m.give(claim)
	w.run(3 * time.Second)
	m.goAway()
	next := m.successor(memdisk.New(2))
	w.run(3 * time.Second)
	reap := next.meter("sandbox")
	reap.Type, reap.ID = event.Reap, "reap"
	next.goAway() // the store takes a sandbox's second event for a double
	next.give(reap)
	w.elapsed += 10 * time.Minute
	next.check(next.j.Trim(next.now()))
	if next.give(claim, reap) != 2 || len(next.j.Running().Sandboxes) > 0 {
		t.Fatalf("it lists %+v", next.j.Running())
	}
}

func TestP1ARetrySavedWhileCutOffMayGiveATimeThatItsFirstTryLacked(t *testing.T) {
	w, m := newWorld(t, 1)
	image, retry := m.fs.Clone(), m.meter("meter")
	first := retry
	first.Time = event.Unset
	m.give(first)
	w.run(3 * time.Second)
	m.goAway()
	next := m.successor(image)
	next.give(retry, next.meter("fresh"))
	w.run(3 * time.Second)
	w.wantAllLanded()
}

// The cell now keeps a day, and did not when the first try landed.
func TestP1ARetryIsRefusedIfTheLogBeginsAfterItsFirstTry(t *testing.T) {
	w, m := newWorld(t, 1)
	landed := m.meter("landed")
	m.give(landed)
	w.run(time.Second)
	m.goAway()
	w.store.expire()
	w.elapsed += time.Minute
	unsaved := m.meter("unsaved")
	w.elapsed += time.Minute
	next := m.successor(memdisk.New(2))
	w.run(3 * time.Second)
	if _, err := next.try(landed); cell.CodeOf(err) != cell.Invalid {
		t.Fatalf("a retry gets %v", err)
	}
	next.give(unsaved)
}

func TestP1WithLocalIDsMetersThatAreAlikeAreToldApart(t *testing.T) {
	for _, tick := range []time.Duration{time.Microsecond, time.Millisecond, time.Second} {
		for _, cut := range []bool{false, true} {
			w, m := newWorld(t, 1)
			m.localIDs = true
			m.reboot()
			w.run(3 * time.Second)
			image, first := m.fs.Clone(), m.meter("meter")
			first.Time = first.Time.Window(tick)
			second := first
			second.ID = "second"
			m.give(first)
			w.run(3 * time.Second)
			m.goAway()
			delete(w.store.landed, "meter") // they have one sandbox
			next := m.successor(image)
			if !cut {
				w.run(3 * time.Second)
			}
			if next.give(second) != 0 {
				t.Fatalf("with a tick of %v, the second is a duplicate", tick)
			}
			next.give(first)
			w.run(3 * time.Second)
			if got := w.store.landed["meter"]; got.epoch != next.j.State().Epoch || got.epoch == 1 || got.ID != "" {
				t.Fatalf("with a tick of %v and cut off %t, the second lands as %+v", tick, cut, got)
			}
		}
	}
}

func TestP1AJournalThatIsCutOffAfterItsReadingReadsAgain(t *testing.T) {
	w, m := newWorld(t, 1)
	m.save(1)
	w.run(time.Second)
	next := m.successor(memdisk.New(2))
	for !strings.Contains(next.s.Status().Problem, "have been read") {
		next.step()
	}
	next.goAway()
	meter := m.meter("meter")
	m.give(meter)
	w.run(time.Second)
	m.goAway()
	next.give(meter, next.meter("fresh"))
	next.cut = false
	w.run(3 * time.Second)
	w.wantAllLanded()
}

func TestP1AJournalLearnsTheIDsOfADiskThatIsAdoptedJustAfterItsReading(t *testing.T) {
	w, m := newWorld(t, 1)
	m.save(1)
	w.run(time.Second)
	m.goAway()
	meter := m.meter("meter")
	m.give(meter)
	next := m.successor(memdisk.New(2))
	for !strings.Contains(next.s.Status().Problem, "have been read") {
		next.step()
	}
	next.goAway()
	m.check(m.j.Seal())
	w.comeBack(m)
	w.run(3 * time.Second)
	next.cut = false
	w.run(3 * time.Second)
	if next.give(meter) != 1 {
		t.Fatalf("the retry is saved as %+v", w.saved["meter"])
	}
}

// The journal was open when the first try was dated, so that time could as well be a fresh event's.
func TestP1ARetryIsRefusedIfItsFirstTryLeftTheLogWithinMinutes(t *testing.T) {
	w, m := newWorld(t, 1)
	next := m.successor(memdisk.New(2))
	next.goAway()
	w.run(3 * time.Second)
	landed := m.meter("landed")
	m.give(landed)
	w.run(3 * time.Second)
	w.wantAllLanded()
	m.goAway()
	w.store.expire()
	next.cut = false
	w.run(10 * time.Second)
	if saved, err := next.try(landed); cell.CodeOf(err) != cell.Invalid {
		t.Fatalf("a retry gets %+v and %v", saved, err)
	}
	next.give(next.meter("fresh"))
}

func TestP1WithLocalIDsARetryOnAnotherJournalNeedsNoTime(t *testing.T) {
	w, m := newWorld(t, 1)
	m.localIDs = true
	m.reboot()
	w.run(3 * time.Second)
	image, first := m.fs.Clone(), m.meter("meter")
	first.Time = event.Unset
	m.give(first)
	w.run(3 * time.Second)
	m.goAway()
	next := m.successor(image)
	w.run(3 * time.Second)
	if next.give(first) != 1 {
		t.Fatalf("the retry is saved as %+v", w.saved["meter"])
	}
}

// replaced has a host land meters and retire, and then enrols a new journal whose reading of their ids gets no frames.
func replaced(t *testing.T) (w *world, next *machine, meters []event.Event) {
	w, m := newWorld(t, 1)
	w.run(3 * time.Second)
	for _, name := range []string{"a", "b"} {
		meters = append(meters, m.meter(name))
		m.give(meters[len(meters)-1])
		w.run(time.Second)
	}
	testkit.Check(t, m.j.Seal())
	w.run(time.Second)
	next = m.successor(memdisk.New(2))
	next.readsSlowly = true
	return w, next, meters
}

func TestBug3020ANewJournalHoldsNoWatermarkWhileItReadsItsIDs(t *testing.T) {
	w, next, meters := replaced(t)
	for range 60 {
		w.run(time.Second)
		if behind := next.now().Wall.Sub(w.store.watermark); behind > 2*time.Second {
			t.Fatalf("the watermark is %v behind", behind)
		}
		if _, err := next.try(event.Event{Type: event.Claim, Tenant: "t", Sandbox: "new"}); !errors.Is(err, journal.ErrReadingIDs) {
			t.Fatalf("an append during the reading gives %v", err)
		}
	}
	next.readsSlowly = false
	w.run(time.Second)
	if duplicates := next.give(append(meters, next.meter("c"))...); duplicates != len(meters) {
		t.Errorf("%d retries are duplicates", duplicates)
	}
	w.run(time.Second)
	w.wantAllLanded()
}

func TestBug3020AReadingGoesOnInTheNextSession(t *testing.T) {
	w, next, meters := replaced(t)
	w.run(time.Second)
	frame := w.store.read(next.s.Reading())
	second := slices.IndexFunc(frame.Entries, func(l *wire.Logged) bool { return bytes.Contains(l.Entry, []byte("egress")) }) + 1
	frame.Entries, frame.CellId, frame.NextIndex, frame.Done = frame.Entries[:second], w.store.id.Cell, frame.Entries[second].Index, false
	testkit.Check(t, next.s.Compare(frame, next.now()))
	next.hangUp()
	w.run(time.Second)
	if from := testkit.Must(cell.ParseCursor(next.s.Reading().GetCursor())); from.Index != frame.NextIndex {
		t.Errorf("the reading had come to entry %d, and goes on from %d", frame.NextIndex, from.Index)
	}
	next.readsSlowly = false
	w.run(time.Second)
	if duplicates := next.give(meters...); duplicates != len(meters) {
		t.Errorf("%d retries are duplicates", duplicates)
	}
}

func TestBug3020ANewJournalThatIsCutOffInItsReadingTakesEvents(t *testing.T) {
	w, next, meters := replaced(t)
	w.run(time.Second)
	next.cut = true
	w.run(keepReading)
	next.s.Connect(next.now())
	next.s.Disconnected(errCut, next.now())
	next.give(append(meters, next.meter("c"))...)
	next.cut = false
	w.run(2 * time.Second)
	w.wantAllLanded()
}
