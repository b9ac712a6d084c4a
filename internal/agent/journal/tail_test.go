package journal

import (
	"errors"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/wal"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// The power fails just after a confirmation, so no mark and no later commit vouches for it.
func TestP1DamageToAnyRecordOfTheLastCommitIsNotCut(t *testing.T) {
	testkit.Slow(t)
	r := newRig(t, 1)
	r.save(renews(2)...)
	end := r.Bytes()
	r.save(noise(160)...)
	records, saved, path, image := r.log.Active().Indexed(2), r.Saved(), r.log.Path(r.log.Active()), r.disk
	if len(records) < 3 {
		t.Fatalf("the commit has %d records", len(records))
	}
	data := testkit.Must(disk.ReadFile(image, path))
	for _, victim := range records {
		begin := end
		end += wal.HeaderBytes + int64(le.Uint32(data[begin+12:])) // the header has the block's length there
		for _, offset := range []int64{begin + 5, end - 1} {
			r.use(image.Clone()).FlipBitAt(path, offset)
			r.disk.CrashKeeping(0)
			r.reopen()
			if d := r.verify().Damage; r.Saved() != saved || len(d) != 1 || d[0].From != victim.First || d[0].To != victim.Last() {
				t.Fatalf("byte %d: it ends at %v, with the damage %v", offset, r.Saved(), d)
			}
		}
	}
}

func TestP1AKillLeavesAReceiptForEveryConfirmedCommit(t *testing.T) {
	r := newRig(t, 1)
	r.save(renews(2)...)
	r.save(renews(3)...)
	saved := r.Saved()
	r.must(r.activeFile().Truncate(0))
	r.disk.Kill()
	if r.reopen(); r.Saved() != saved || len(r.verify().Damage) != 1 {
		t.Fatalf("%+v", r.verify())
	}
}

func (r *rig) activeFile() disk.File { return testkit.Must(r.disk.Open(r.log.Path(r.log.Active()))) }

func (r *rig) use(disk *memdisk.FS) *memdisk.FS {
	r.disk, r.options.FS = disk, disk
	return disk
}

func TestP1ALastCommitWithAnySectorUnwrittenIsCut(t *testing.T) {
	r := newRig(t, 1)
	r.save(renews(2)...)
	from := r.Bytes()
	r.save(noise(1)...)
	size, path, image := r.Bytes(), r.log.Path(r.log.Active()), r.disk
	for sector := int64(0); sector < size; sector += disk.SectorBytes {
		file, err := r.use(image.Clone()).Open(path)
		r.must(err)
		at := max(sector, from)
		_, err = file.WriteAt(make([]byte, min(sector+disk.SectorBytes, size)-at), at)
		r.must(errors.Join(err, file.Sync()))
		r.disk.CrashKeeping(0)
		if r.reopen(); r.Saved().Seq != 2 || len(r.verify().Damage) > 0 {
			t.Fatalf("without the sector at %d: %+v", sector, r.verify())
		}
	}
}

// Two writes to one sector could leave the second with zeros before it, which has the shape of damage.
func TestBug3140ATornCommitOfSeveralRecordsIsNotDamage(t *testing.T) {
	for seed := range uint64(200) {
		r := newRig(t, seed)
		r.save(renews(1)...)
		r.disk.DieAfter(int(seed % 5))
		late := dated(about(event.Renew, "late"), start.Add(-time.Hour)) // it needs a record of its own
		_, _ = r.try(about(event.Renew, "a"), late, about(event.Renew, "b"))
		r.disk.CrashKeeping(0.5)
		if r.reopen(); len(r.verify().Damage) > 0 {
			t.Fatalf("seed %d: %+v", seed, r.verify())
		}
	}
}
