package journal

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/holds"
	"github.com/larchpoint/plimsoll/internal/agent/journal/inventory"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// Like frozenDir, this never changes.
const frozenSideDir = "testdata/holds-and-running-v1"

func TestHoldsAndSandboxesOfVersion1OpenWhole(t *testing.T) {
	r := newRig(t, 1)
	r.save(about(event.Claim, "pÿ", event.Value{Name: event.LeaseMS, Amount: 30_000}))
	r.land()
	r.dropLanded(1)
	names := []string{holds.FileName, inventory.File}
	if *freeze && os.Mkdir(frozenSideDir, 0o750) == nil {
		r.hold(time.Minute)
		for _, name := range names {
			data, err := disk.ReadFile(r.disk, "/j/"+name)
			r.must(err)
			r.must(os.WriteFile(filepath.Join(frozenSideDir, name), data, 0o600))
		}
	}
	r.must(r.Close())
	for _, name := range names {
		data, err := os.ReadFile(filepath.Join(frozenSideDir, name))
		r.must(err)
		r.must(disk.CreateSynced(r.disk, "/j/"+name, data))
	}
	r.reopen()
	want := []Sandbox{{Name: running.Name{Tenant: "acme", Sandbox: "pÿ"}, LastEvent: "claim", Time: start, LeaseMS: 30_000}}
	holds := r.ListHolds(r.now)
	if !slices.Equal(r.Running().Sandboxes, want) || len(holds) != 1 || holds[0].Time != start || holds[0].Expires != start.Add(time.Minute) {
		t.Fatalf("got %+v and %+v", r.Running(), holds)
	}
}

func TestP1TheIDsOfAReleasedJournalOutliveItsKeptFiles(t *testing.T) {
	r := thaw(t, func(string, []byte) {})
	r.reopen()
	r.pass(time.Second)
	r.must(r.Trim(r.now))
	if slices.ContainsFunc(r.disk.Paths(), func(path string) bool { return strings.Contains(path, "kept-") }) {
		t.Fatalf("it still has %v", r.disk.Paths())
	}
	r.beDown(time.Hour)
	for i, saved := range r.save(frozenEvents()...) {
		if !saved.Duplicate || saved.Epoch != 1 || saved.Seq != event.Seq(i+1) {
			t.Errorf("the retry of event %d got %+v", i+1, saved)
		}
	}
}
