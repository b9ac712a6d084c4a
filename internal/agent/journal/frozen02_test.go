package journal

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
)

// secondReleaseDir is a journal that the agent of release 0.2.0 wrote, and never changes. It has four runs,
// two grants and six ids. Three events have landed. The last two, and a hold, were stamped while the host
// was cut off after a boot with a clock that was an hour fast.
const secondReleaseDir = "testdata/v0.2.0"

// The boot in which that agent stopped, and the true time and boot-time clock a second after it did.
const (
	secondReleaseBoot   = "d0eacdef-8cc2-4cf7-91ce-fb9a9e9bc554"
	secondReleaseTime   = event.Time(1_799_180_651_785_473)
	secondReleaseUptime = 291_123_854 * time.Microsecond
)

// thawSecondRelease opens the frozen journal, with the wall clock corrected. It is on another disk, so it is a copy.
func thawSecondRelease(t *testing.T) *rig {
	r := newRig(t, 1)
	r.disk = memdisk.New(1)
	r.options.FS, r.options.Host, r.options.BootID, r.options.Grants = r.disk, "h1", secondReleaseBoot, true
	r.now = clock.Now{Wall: secondReleaseTime, Boot: secondReleaseUptime}
	entries, err := os.ReadDir(secondReleaseDir)
	r.must(err)
	r.must(r.disk.MkdirAll("/j"))
	for _, entry := range entries {
		data, err := os.ReadFile(filepath.Join(secondReleaseDir, entry.Name()))
		r.must(err)
		r.must(disk.CreateSynced(r.disk, "/j/"+entry.Name(), data))
	}
	r.reopen()
	return r
}

func TestAFrozenJournalOfTheSecondReleaseOpensWhole(t *testing.T) {
	r := thawSecondRelease(t)
	if report := r.verify(); report.Events != 6 || report.LandedSeq != 3 || len(report.Damage) > 0 {
		t.Fatalf("%+v", report)
	}
	var runs []string
	for _, span := range r.State().Enrolment.Runs[:4] {
		runs = append(runs, fmt.Sprint(uint64(span.Run), " after ", span.After))
	}
	if want := []string{"1994960975947623928 after 0", "14757325379989788822 after 2", "291250533333220229 after 3", "18111643709348116285 after 4"}; !slices.Equal(runs, want) {
		t.Errorf("the runs are %v", runs)
	}
	const granted = 1_799_180_644_000_000
	if got := r.Grants(); got.All || !slices.Equal(got.Grants, []Grant{{Tenant: "t", Start: granted}, {Tenant: "u", Start: granted}}) {
		t.Errorf("the grants are %+v", got)
	}
	if n := len(r.Running().Sandboxes); n != 2 {
		t.Errorf("%d sandboxes are running", n)
	}

	r.pass(0)
	const fifth, sixth, held = 1_799_180_649_775_493, 1_799_180_649_778_586, 1_799_180_649_780_394 // true times
	events, _ := r.shipped(3)
	for i, want := range []event.Time{1_799_180_647_702_901, fifth, sixth} {
		if got := events[i].Time; got.Sub(want).Abs() > time.Millisecond {
			t.Errorf("event %d has the time %v, want %v", i+4, got, want)
		}
	}
	retry := event.Event{Type: event.Renew, Tenant: "t", Sandbox: "sb"}
	for _, seq := range []event.Seq{2, 4, 5} {
		retry.ID = fmt.Sprint("id-", seq)
		if saved := r.save(retry)[0]; !saved.Duplicate || saved.Seq != seq {
			t.Errorf("the retry of event %d got %+v", seq, saved)
		}
	}
	if holds := r.ListHolds(r.now); len(holds) != 1 || holds[0].Token != "aaf8173a59640600a293cd69ed059a91" {
		t.Errorf("the holds are %+v", holds)
	}
	retry.ID, retry.Hold = "", "aaf8173a59640600a293cd69ed059a91"
	if saved := r.save(retry)[0]; saved.Time.Sub(held).Abs() > time.Millisecond {
		t.Errorf("the event under the hold got %+v", saved)
	}
}
