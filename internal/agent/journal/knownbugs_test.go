package journal

import (
	"errors"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/level"
	"github.com/larchpoint/plimsoll/internal/agent/journal/recall"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func wrongIf(shows bool, what string) error {
	if shows {
		return errors.New(what)
	}
	return nil
}

func meterAt(id string, at event.Time) event.Event {
	e := dated(about(event.Renew, "sb", event.Value{Name: "bytes", Amount: 1}), at)
	e.ID = id
	return e
}

func TestAClockThatIsWrongOnlyWhileTheJournalIsClosedIsBelieved(t *testing.T) {
	a := newAway(t, 1)
	a.must(a.RaiseLevel(level.Tracked))
	a.must(a.Close())
	a.wait(time.Hour)
	read := a.truth.Add(-10 * time.Minute) // by a slow clock, which is then put right
	a.reopen()
	a.save(meterAt("m", read))
	e := a.lastSaved()
	testkit.KnownBug(t, 2355, wrongIf(billedAt(&e) == read && !e.Guessed, "the event is billed ten minutes early, with no mark"))
}

func TestAWrongClockThatTheDiskCouldNotRecordIsBelieved(t *testing.T) {
	isBelieved := func(fullFor ...string) bool {
		a := newAway(t, 1)
		a.must(a.RaiseLevel(level.Tracked))
		a.denyRoom(fullFor...)
		a.now.Wall = a.truth.Add(-10 * time.Minute)
		read := a.now.Wall
		a.NoteAlive(a.now)
		a.wait(time.Second)
		a.now.Wall = a.truth
		a.disk.Kill()
		a.disk.SetHook(nil)
		a.reopen()
		a.save(meterAt("m", read))
		e := a.lastSaved()
		return billedAt(&e) == read && !e.Guessed
	}
	if isBelieved() {
		t.Fatal("it is believed even with room on the disk")
	}
	testkit.KnownBug(t, 2356, wrongIf(isBelieved("spells", "spare"), "the event is billed ten minutes early, with no mark"))
}

func TestATrueTimeThatSeemsToBeInTheFutureIsMovedWithNoMark(t *testing.T) {
	a := newAway(t, 1)
	a.must(a.RaiseLevel(level.Tracked))
	a.truth = a.truth.Add(time.Minute) // a pause that both of the host's clocks leave out
	a.save(meterAt("m", a.truth))
	e := a.lastSaved()
	testkit.KnownBug(t, 2357, wrongIf(billedAt(&e) == a.now.Wall && !e.Guessed, "the event is saved a minute early, with no mark"))
}

func TestARetryShipsIfItsFirstTryHasLeftTheLog(t *testing.T) {
	r := newRig(t, 1)
	r.must(r.RaiseLevel(level.Tracked))
	r.save(meterAt("m", start.Add(-time.Second)))
	r.pass(time.Hour)
	reading := testkit.Must(r.BeginRecall(recall.HostLandings{Epochs: map[event.Epoch]event.Seq{2: 1}}, r.now))
	reading.LogBegan = r.now.Wall
	r.must(reading.Done())
	events, _ := r.shipped(0)
	testkit.KnownBug(t, 2358, wrongIf(len(r.State().Enrolment.Disputed) == 0 && !events[0].Guessed, "what may be a retry ships with no mark"))
}

func TestANewEventIsTakenForAnotherJournalsEqualOne(t *testing.T) {
	r := newRig(t, 1)
	r.recallAll([]event.Event{meterAt("", start.Add(-time.Second))})
	saved := r.save(meterAt("new", start.Add(-time.Second)))
	testkit.KnownBug(t, 2359, wrongIf(saved[0].Duplicate, "an event with a new id is a duplicate of one that had none"))
}

// badPage is a disk that refuses the second page of each segment.
type badPage struct{ disk.FS }

type fileWithBadPage struct{ disk.File }

func (b badPage) Open(path string) (disk.File, error) {
	file, err := b.FS.Open(path)
	if err != nil || !strings.HasSuffix(path, ".seg") {
		return file, err
	}
	return fileWithBadPage{file}, nil
}

func (f fileWithBadPage) ReadAt(p []byte, offset int64) (int, error) {
	if offset < 2*4096 && offset+int64(len(p)) > 4096 {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(p, offset)
}

func TestACorrectionGivesUpEventsThatWereUnreadableForAMinute(t *testing.T) {
	losesEvents := func(wrong time.Duration) bool {
		a := newAway(t, 1)
		a.reboot(wrong)
		for a.Bytes() < 4*4096 {
			a.save(renews(1)...)
		}
		a.must(a.CloseSegment())
		a.must(a.Close())
		a.options.FS = badPage{a.disk}
		a.reopen()
		for i := 0; i < 300 && a.settle() != nil; i++ {
			a.wait(time.Second)
			a.RetryReads(a.now)
		}
		a.disk.Kill()
		a.options.FS = a.disk
		a.reopen()
		return len(testkit.Must(a.Unreadable(0))) > 0
	}
	if losesEvents(0) {
		t.Fatal("events are gone even with a right clock")
	}
	testkit.KnownBug(t, 2360, wrongIf(losesEvents(time.Hour), "events are gone, though the disk has recovered"))
}
