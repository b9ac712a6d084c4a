package journal

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/recall"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retryid"
	"github.com/larchpoint/plimsoll/internal/format/clue"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/testing/eventtest"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestP1ARepeatIsFoundThoughItsOwnIDHasExpired(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	for _, adopter := range []bool{false, true} {
		t.Run(fmt.Sprint("adopter ", adopter), func(t *testing.T) {
			r := newRig(t, 1)
			// So many have landed that their ids go to a file, which is as old as the retry.
			landed := withIDs("landed", renews(retryid.InMemory/4))
			for i := range landed {
				landed[i].Time = start
			}
			r.save(slices.Concat(withIDs("new", renews(1)), landed[:1])...)
			r.expireIDs(landed[0].ID)
			if adopter {
				r.disk.Crash()
				r.options.Host = ""
				r.reopen()
			}

			other := r.State().Epoch + 1
			recall := testkit.Must(r.BeginRecall(recall.HostLandings{Epochs: map[event.Epoch]event.Seq{other: event.Seq(len(landed))}}, r.now))
			r.must(recall.Take(other, 1, eventtest.Columns(landed), clue.Set{}))
			r.must(r.Trim(r.now))
			r.must(recall.Done())
			if got := r.State().Enrolment.Runs.Of(runs.Repeats); !slices.Equal(got, runs.Between(1, 2)) {
				t.Fatalf("the repeats are %v", got)
			}
		})
	}
}

func TestP1ARepeatIsFoundAfterTheDiskHasRefusedOtherIDs(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	for _, local := range []bool{false, true} {
		t.Run(fmt.Sprint("local ids ", local), func(t *testing.T) {
			r := newRig(t, 1)
			// The write fails before the first tries are read. They are alike but for their ids.
			landed := withIDs("landed", renews(retryid.InMemory/4+3))
			for i := range landed {
				landed[i].Time = start
			}
			tries := landed[len(landed)-2:]
			tries[0].Sandbox, tries[0].Tenant = tries[1].Sandbox, tries[1].Tenant
			r.save(slices.Concat(withIDs("new", renews(1)), tries)...)
			var clues clue.Set
			if local {
				for i := range tries {
					clues.Keys = append(clues.Keys, clue.Key{Seq: event.Seq(len(landed) - 1 + i), Hash: clue.Hash(tries[i].ID)})
					tries[i].ID = ""
				}
			} else {
				r.expireIDs(tries[0].ID)
			}
			r.disk.SetHook(func(_ memdisk.Op, path string) error {
				if strings.Contains(path, "ids-recalled-") {
					return syscall.ENOSPC
				}
				return nil
			})

			other := r.State().Epoch + 1
			recall := testkit.Must(r.BeginRecall(recall.HostLandings{Epochs: map[event.Epoch]event.Seq{other: event.Seq(len(landed))}}, r.now))
			r.must(recall.Take(other, 1, eventtest.Columns(landed), clues))
			r.must(recall.Done())
			if got := r.State().Enrolment.Runs.Of(runs.Repeats); !slices.Equal(got, runs.Between(1, 3)) {
				t.Fatalf("the repeats are %v", got)
			}
			if _, known, _ := r.ids.FindRecalled(retryid.Key(tries[1].ID)); known {
				t.Fatal("the id takes memory after the reading")
			}
		})
	}
}

// expireIDs has the journal forget the ids that it has, of which one is given.
func (r *rig) expireIDs(id string) {
	for _, name := range []string{"a", "b"} {
		r.save(withIDs(name, renews(retryid.InMemory))...)
		for job := r.NextIDJob(); job != nil; job = r.NextIDJob() {
			r.do(job)
		}
		r.pass(DefaultMaxLate + time.Hour)
	}
	r.must(r.Trim(r.now))
	if _, known, _ := r.ids.FindOwn(retryid.Key(id)); known {
		r.t.Fatal("the id has not expired")
	}
}

func TestP1IDsThatARecallCouldNotStoreAreReadAgain(t *testing.T) {
	r := newRig(t, 1)
	other, landed := r.State().Epoch+1, withIDs("landed", renews(1))
	landed[0].Time = start
	landings := recall.HostLandings{Epochs: map[event.Epoch]event.Seq{other: 1}}
	recall := testkit.Must(r.BeginRecall(landings, r.now))
	r.must(recall.Take(other, 1, eventtest.Columns(landed), clue.Set{}))
	r.disk.SetHook(func(_ memdisk.Op, path string) error {
		if strings.Contains(path, "ids-recalled-") {
			return syscall.EIO
		}
		return nil
	})
	r.must(recall.Done())
	r.disk.SetHook(nil)
	r.disk.Crash()
	r.reopen()
	if _, known, _ := r.ids.FindRecalled(retryid.Key(landed[0].ID)); known {
		t.Fatal("the id was stored")
	}
	if testkit.Must(r.BeginRecall(landings, r.now)) == nil {
		t.Fatal("the journal takes itself to have the id")
	}
}

// Damage takes an event and its id. A copy lands the event under an epoch of its own, before or after the damage is found.
func TestP1ALostIDIsReadFromTheEpochThatACopyLandedItIn(t *testing.T) {
	for _, landedFirst := range []bool{true, false} {
		t.Run(fmt.Sprint("landed first ", landedFirst), func(t *testing.T) {
			r := newRig(t, 1)
			events := withIDs("id", renews(1))
			events[0].Time = start
			r.save(events...)
			byCopy := HostLandings{
				Epochs: map[event.Epoch]event.Seq{2: 1, 3: 1}, Own: runs.Between(0, 1), Known: map[event.Epoch]runs.Ranges{2: runs.Between(0, 1)},
			}
			read := func(landed HostLandings) {
				reading := testkit.Must(r.BeginRecall(landed, r.now))
				if reading == nil {
					return
				}
				if reading.Wants(2, 1, 1) {
					r.must(reading.Take(2, 1, eventtest.Columns(events), clue.Set{}))
				}
				r.must(reading.Done())
			}
			if landedFirst {
				read(byCopy)
			}
			r.recaller.NoteLostIDs(r.history.At(0), r.history.At(1))
			if !landedFirst {
				read(HostLandings{Epochs: map[event.Epoch]event.Seq{3: 1}})
			}
			reading := testkit.Must(r.BeginRecall(byCopy, r.now))
			if reading == nil || !reading.Wants(2, 1, 1) {
				t.Fatal("the lost id is not read")
			}
			reading.Abandon()
			read(byCopy)
			if testkit.Must(r.BeginRecall(byCopy, r.now)) != nil {
				t.Error("the log is read again")
			}
		})
	}
}
