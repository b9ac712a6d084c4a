package journal

import (
	"archive/zip"
	"cmp"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// crowdedJournal was written by release 0.5.0, with its list cut to 8 KiB and 100 hashes, and never changes. It claimed tracked-0 to 39,
// plain-0 to 199 and last-0 to 39, a millisecond apart and each for a minute. The nth has 1000+n vcpu_milli. The first 100 are on
// the shelf, the last few in the list, and the rest in the spill. plain-100 stopped before the list was saved, and plain-1 and 101 after it.
const crowdedJournal = "testdata/v0.5.0-crowded.zip"

// unpackCrowd returns a rig whose journal is still closed. It is on another disk, so it is a copy.
func unpackCrowd(t *testing.T, without ...string) *rig {
	r := newRig(t, 1)
	r.disk = memdisk.New(1)
	r.options.FS = r.disk
	r.now.Wall, r.now.Boot = r.now.Wall.Add(time.Second), r.now.Boot+time.Second
	r.must(r.disk.MkdirAll("/j"))
	archive := testkit.Must(zip.OpenReader(crowdedJournal))
	for _, file := range archive.File {
		if !slices.Contains(without, file.Name) {
			r.must(disk.CreateSynced(r.disk, "/j/"+file.Name, testkit.Must(fs.ReadFile(archive, file.Name))))
		}
	}
	r.must(archive.Close())
	r.must(r.disk.SyncDir("/j"))
	return r
}

// wantWholeCrowd checks that the table knows which sandboxes run, and lists at least the first so many with their terms.
func (r *rig) wantWholeCrowd(named int) {
	r.t.Helper()
	listed := map[string]Sandbox{}
	for _, s := range r.Running().Sandboxes {
		listed[s.Sandbox] = s
	}
	for _, group := range []struct {
		prefix        string
		before, count int
	}{{"tracked-", 0, 40}, {"plain-", 40, 200}, {"last-", 240, 40}} {
		for i := range group.count {
			name, want := fmt.Sprint(group.prefix, i), running.Live
			if slices.Contains([]string{"plain-1", "plain-100", "plain-101"}, name) {
				want = running.Stopped
			}
			if got := r.sandboxes.State(running.Name{Tenant: "acme", Sandbox: name}); got != want {
				r.t.Fatalf("%s is %q, and not %q", name, got, want)
			}
			s, tracked := listed[name], group.before == 0
			if want == running.Live && group.before+i < named && (s.VCPUMilli != int64(1000+i) || s.LeaseMS != 60_000 || s.Tracked != tracked || (len(s.Dimensions.List()) == 1) != tracked) {
				r.t.Fatalf("%s is listed as %+v", name, s)
			}
		}
	}
}

func TestACrowdedJournalOfRelease05OpensWholeAfterACrashAtAnyPoint(t *testing.T) {
	for n, died := 0, true; died; n++ {
		r := unpackCrowd(t)
		r.reopen()
		r.disk.DieAfter(n)
		_ = r.Trim(r.now) // which saves the list
		died = r.disk.Dead()
		r.disk.Crash()
		r.reopen()
		r.wantWholeCrowd(100)
		if names := strings.Join(testkit.Must(r.disk.List("/j")), " "); !died && (strings.Contains(names, "shelf") || strings.Contains(names, "dropped")) {
			t.Errorf("the files are %s", names)
		}
	}
}

func TestP9ARebootEndsEverySandboxOfACrowdedJournalOfRelease05(t *testing.T) {
	for _, lost := range []string{"", "running.dropped", "running.dropped.copy", "running.shelf"} {
		r := unpackCrowd(t, lost)
		r.reopen()
		r.wantWholeCrowd(0)
		r.must(r.RaiseLevel(cell.HighestLevel))
		r.pass(time.Second)
		r.must(r.Trim(r.now))
		r.reboot(time.Hour)
		r.save(about(event.Reap, "plain-0"), about(event.Reap, "plain-150"), about(event.Renew, "plain-2"), about(event.Renew, "plain-151"))
		events, _ := r.shipped(r.Saved().Seq - 4)
		for _, e := range events {
			if ended := cmp.Or(e.Down, billedAt(&e)); ended.Sub(start) > 5*time.Second {
				t.Errorf("without %q, the outage is charged by %+v", lost, e)
			}
		}
	}
}

// Nothing then says whether the sandbox ran here until the reboot, or on another host until now.
func TestP9AStopWithNoTimeIsRefusedOnceBothFilesOfASpillAreLost(t *testing.T) {
	r := unpackCrowd(t, "running.dropped", "running.dropped.copy")
	r.reopen()
	r.reboot(time.Hour)
	r.refuses(cell.Invalid, about(event.Reap, "plain-150"))
	r.refuses(cell.Invalid, about(event.Claim, "other"), about(event.Hibernate, "plain-150"))
	r.save(about(event.Claim, "new"), about(event.Reap, "new"), about(event.Reap, "last-39"))
	r.save(dated(about(event.Reap, "plain-150"), r.RunningAt(r.now).Down))
	r.pass(DefaultMaxLate + time.Minute)
	r.refuses(cell.Invalid, about(event.Reap, "plain-151")) // a stamp would still bill the outage
}

func TestAForcedExitReapsAShelfOfRelease05AndFailsForItsSpill(t *testing.T) {
	r := unpackCrowd(t)
	r.reopen()
	r.pass(30 * time.Minute) // a record can be an hour older than its sandbox's last renew
	if reaped, err := r.ReapAll(r.now); reaped != 99 || err == nil {
		t.Errorf("%d were reaped, with the error %v", reaped, err)
	}
}
