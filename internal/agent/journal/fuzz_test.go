package journal

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/dedupe"
	"github.com/larchpoint/plimsoll/internal/agent/journal/frames"
	"github.com/larchpoint/plimsoll/internal/agent/journal/grantfile"
	"github.com/larchpoint/plimsoll/internal/agent/journal/grants"
	"github.com/larchpoint/plimsoll/internal/agent/journal/holds"
	"github.com/larchpoint/plimsoll/internal/agent/journal/inventory"
	"github.com/larchpoint/plimsoll/internal/agent/journal/recall"
	"github.com/larchpoint/plimsoll/internal/agent/journal/receipt"
	"github.com/larchpoint/plimsoll/internal/agent/journal/stamp"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// Whatever record follows the first, the grants are the same once the file has been replaced by one record.
// Whatever bytes then overwrite the file, it gives no grant that it never had.
func FuzzGrantsFile(f *testing.F) {
	first := grantfile.Frame(1, &wire.GrantRecord{Grants: []*wire.Grant{{Tenant: "a", Start: int64(start)}, {Tenant: "b", Start: int64(start)}}})
	f.Add(testkit.Must(proto.Marshal(&wire.GrantRecord{Epoch: 1, Settled: 2, Grants: []*wire.Grant{{Tenant: "c", Start: int64(start)}}, Releases: []string{"a"}})), []byte{0}, uint16(50))
	f.Fuzz(func(t *testing.T, record, junk []byte, at uint16) {
		restore := func(data []byte) []Grant {
			records, used, err := grantfile.Parse(data)
			if err != nil || used > len(data) {
				t.Fatalf("%d of %d bytes are used: %v", used, len(data), err)
			}
			return grants.Restore(true, records, 5, 0).List()
		}
		data := slices.Concat(first, frames.Wrap(record), make([]byte, disk.SectorBytes))
		records, _, _ := grantfile.Parse(data)
		had := restore(data)
		if again := restore(grantfile.Frame(1, grants.Restore(true, records, 5, 0).Whole())); !reflect.DeepEqual(again, had) {
			t.Fatalf("%+v comes back as %+v", had, again)
		}
		had = append(had, restore(first)...)
		if copy(data[int(at)%len(data):], junk); frames.AnyIn(junk) {
			return
		}
		r := newGrantRig(t)
		r.reopenWith(data)
		for _, g := range r.Grants().Grants {
			if !slices.Contains(had, g) {
				t.Fatalf("it has %+v, and had only %+v", g, had)
			}
		}
	})
}

// dispensable are those that a journal can do without.
var dispensable = []string{dedupe.AheadFile, recall.FileName, stamp.SpellsFile, stamp.SpareFile, inventory.File, holds.FileName}

// newSideRig is a closed journal with ids, a time in the future, a hold, and events of an unchecked clock.
func newSideRig(t testing.TB) (r *rig, saved []event.Event) {
	r = newRig(t, 1)
	events := withIDs("id", []event.Event{about(event.Claim, "a"), about(event.Claim, "b"), about(event.Reap, "b")})
	events[1].Time = start.Add(time.Second)
	r.save(events...)
	r.hold(time.Minute)
	known := recall.HostLandings{Epochs: map[event.Epoch]event.Seq{2: 2}, Known: map[event.Epoch]runs.Ranges{2: runs.Between(0, 2)}}
	testkit.Must(r.BeginRecall(known, r.now)) // which finds nothing to read, and writes its file
	r.must(r.sandboxes.Save(r.history.End()))
	r.must(r.Close())
	r.options.BootID, r.now.Boot, r.now.Wall = "next", time.Second, r.now.Wall.Add(time.Minute)
	r.reopen()
	r.save(about(event.Claim, "c"))
	saved, _ = r.shipped(0)
	r.must(r.Close())
	return r, saved
}

// The input damages a side file, or adds the mark of a run. The journal must open with its events, and take more.
func FuzzSideFiles(f *testing.F) {
	r, _ := newSideRig(f)
	for i, name := range dispensable {
		data := testkit.Must(disk.ReadFile(r.disk, "/j/"+name))
		f.Add(uint8(i), bytes.TrimRight(data, "\x00"), fmt.Sprintf("run-%010d-%020d-%016x-%016x", 1, 2, 9, r.state.Enrolment.Runs.Tip()))
	}
	f.Fuzz(func(t *testing.T, which uint8, data []byte, mark string) {
		r, want := newSideRig(t)
		r.must(disk.CreateSynced(r.disk, "/j/"+dispensable[int(which)%len(dispensable)], data))
		if strings.HasPrefix(mark, "run-") && !strings.Contains(mark, "/") {
			r.must(disk.CreateSynced(r.disk, "/j/"+mark, nil))
		}
		var err error
		if r.Journal, err = Open(r.options, r.now); errors.Is(err, frames.ErrVersion) {
			return
		}
		r.must(err)
		r.pass(time.Minute)
		r.save(about(event.Claim, "d"))
		got, _ := r.shipped(0)
		if !slices.EqualFunc(got[:len(got)-1], want, func(a, b event.Event) bool { return a.Sandbox == b.Sandbox && a.Type == b.Type && a.ID == b.ID }) {
			t.Fatalf("it has %+v, and had %+v", got, want)
		}
		if table := r.state.Enrolment.Runs; table.Names(runs.Between(0, r.Saved().Seq)).Count() != uint64(len(got)) {
			t.Fatalf("%d events have the runs %v", len(got), table)
		}
	})
}

func FuzzMark(f *testing.F) {
	f.Add(frames.Encode(mark{Number: 1}))
	f.Add(append(make([]byte, receiptOffset), receipt.Receipt{Epoch: 1, At: Position{Seq: 2, Sum: 3}}.Encode()...))
	f.Fuzz(func(t *testing.T, data []byte) {
		_ = frames.Decode(data, new(mark))
		if at := receiptIn(data).Position(1); at != (Position{}) && !bytes.HasPrefix(data[receiptOffset:], receipt.Receipt{Epoch: 1, At: at}.Encode()) {
			t.Fatalf("the receipt for %v is not in the file", at)
		}
	})
}
