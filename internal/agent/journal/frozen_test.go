package journal

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/frames"
	"github.com/larchpoint/plimsoll/internal/agent/journal/lineage"
	"github.com/larchpoint/plimsoll/internal/format/crc"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
)

// frozenDir is a journal that version 1 wrote. Every release must open it, so it never changes:
// a new version gets a directory of its own. It has two ids in a kept file, a past epoch, and a branch
// that carried four events over.
const frozenDir = "testdata/v1"

var freeze = flag.Bool("freeze", false, "write the frozen files that do not exist")

func frozenEvents() []event.Event {
	events := withIDs("id-", renews(6))
	events[1].ID = "123e4567-e89b-42d3-a456-426614174000"
	events[3].Time = start - 9e6 // below the floor
	events[4].Type, events[4].Labels = event.Claim, []event.Label{{Name: "template", Text: "pÿ"}}
	events[5].Values = []event.Value{{Name: "egress", Amount: -1 << 62}, {Name: event.VCPUMilli, Amount: 2000}}
	return events
}

// thaw copies the frozen journal to a rig, through change, and does not open it.
func thaw(t *testing.T, change func(name string, data []byte)) *rig {
	r := newRig(t, 1)
	r.disk = memdisk.New(1)
	r.options.FS, r.now.Wall, r.now.Boot = r.disk, start+2e6, r.now.Boot+2*time.Second
	entries, err := os.ReadDir(frozenDir)
	r.must(err)
	r.must(r.disk.MkdirAll("/j"))
	for _, entry := range entries {
		data, err := os.ReadFile(filepath.Join(frozenDir, entry.Name()))
		r.must(err)
		change(entry.Name(), data)
		r.must(disk.CreateSynced(r.disk, "/j/"+entry.Name(), data))
	}
	return r
}

func TestAJournalOfVersion1OpensWhole(t *testing.T) {
	r := thaw(t, func(string, []byte) {})
	r.reopen()
	state, report := r.State(), r.verify()
	if state.CellID != 7 || state.Epoch != 2 || state.Carried != 4 || state.Enrolment.Branch.Seq != 2 || len(state.Past) != 1 ||
		r.floor != start+750_000 || report.Events != 5 || len(report.Damage) > 0 {
		t.Fatalf("%+v with the floor %v: %+v", state, r.floor, report)
	}
	want := append(frozenEvents()[2:], renews(1)...)
	for i := range 4 {
		want[i].Time, want[i].ReportedTime = start+1, start
	}
	want[1].ReportedTime, want[4].Time = start-9e6, start+1e6
	if got, _ := r.shipped(0); fmt.Sprint(got) != fmt.Sprint(want) {
		t.Fatalf("got  %+v\nwant %+v", got, want)
	}
	for i, saved := range r.save(frozenEvents()...) {
		if !saved.Duplicate || saved.Epoch != 1 || saved.Seq != event.Seq(i+1) || saved.Moved != (i == 3) {
			t.Errorf("the retry of event %d got %+v", i+1, saved)
		}
	}
}

func TestAFileOfANewerVersionIsRefusedAndLeftAlone(t *testing.T) {
	var state lineage.State
	data, err := os.ReadFile(filepath.Join(frozenDir, "state"))
	if err != nil || frames.Decode(data, &state) != nil {
		t.Fatal("the frozen state cannot be read", err)
	}
	for _, victim := range []string{"state", "mark", "kept-", "0000000002-00000000000000000004"} {
		var path string
		var newer []byte
		r := thaw(t, func(name string, data []byte) {
			if !strings.HasPrefix(name, victim) || path != "" {
				return
			}
			if data[3] = lineage.NewestVersion + 1; strings.HasSuffix(name, ".seg") {
				le.PutUint32(data[68:], crc.Update(state.Salt, data[:68]))
			} else {
				copy(data, frames.Head(data[3], data[frames.HeadBytes:][:le.Uint32(data[4:])]))
			}
			path, newer = "/j/"+name, data
		})
		_, err := Open(r.options, r.now)
		if after, _ := disk.ReadFile(r.disk, path); err == nil || !strings.Contains(err.Error(), path+": it has format version 7") || !slices.Equal(after, newer) {
			t.Errorf("%s gave %v", path, err)
		}
	}
}
