package journal

import (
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

func TestP9AWrongClockThatTheDiskCouldNotRecordIsNotBelieved(t *testing.T) {
	isBelieved := func(fullFor ...string) bool {
		a := newAway(t, 1)
		a.must(a.RaiseLevel(level.Tracked))
		a.denyRoom(fullFor...)
		a.now.Wall = a.truth.Add(-10 * time.Minute)
		read := a.now.Wall
		a.NextMark(a.now).do()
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
	if isBelieved("spells", "spare") {
		t.Error("the event is billed ten minutes early, with no mark")
	}
}

func TestP9ATimeThatWasMovedBackIsMarkedOnceAPauseIsFound(t *testing.T) {
	a := newAway(t, 1)
	a.must(a.RaiseLevel(level.Tracked))
	a.truth = a.truth.Add(time.Minute) // a pause that both of the host's clocks leave out
	a.save(meterAt("true", a.truth), meterAt("future", a.truth.Add(time.Hour)))
	a.now.Wall = a.truth
	a.must(a.settle())
	if events, _ := a.shipped(0); !events[0].Guessed || !events[1].Guessed {
		t.Errorf("the first time can be true, the second is billed at a stamp that may be early, and they ship as %+v", events)
	}
}

func TestP1AMeterWhoseFirstTryMayHaveLeftTheLogIsMarked(t *testing.T) {
	r := newRig(t, 1)
	r.must(r.RaiseLevel(level.Tracked))
	r.save(meterAt("m", start.Add(-time.Second)))
	r.pass(time.Hour)
	logBegan := r.now.Wall
	r.pass(time.Minute)
	r.save(meterAt("later", r.now.Wall))
	reading := testkit.Must(r.BeginRecall(recall.HostLandings{Epochs: map[event.Epoch]event.Seq{2: 1}}, r.now))
	reading.LogBegan = logBegan
	r.must(reading.Done())
	events, _ := r.shipped(0)
	if !events[0].Guessed || events[1].Guessed {
		t.Errorf("only the first may be a retry, and they ship as %+v", events)
	}
}

func TestP1NewUsageIsNotTakenForAnotherJournalsEqualUsage(t *testing.T) {
	for _, savedFirst := range []bool{false, true} {
		r := newRig(t, 1)
		r.must(r.RaiseLevel(level.Tracked))
		landed, fresh := meterAt("", start.Add(-time.Second)), meterAt("new", start.Add(-time.Second))
		if landed.Type, fresh.Type = event.Usage, event.Usage; savedFirst {
			r.save(fresh)
		}
		r.recallAll([]event.Event{landed})
		if saved := r.save(fresh); saved[0].Epoch != 1 || len(r.State().Enrolment.Disputed) > 0 {
			t.Errorf("it is saved as %+v, and %v are left out", saved, r.State().Enrolment.Disputed)
		}
	}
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

func TestP1ACorrectionKeepsEventsThatCannotBeRead(t *testing.T) {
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
	if losesEvents(time.Hour) {
		t.Error("events are gone, though the disk has recovered")
	}
}
