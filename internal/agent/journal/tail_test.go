package journal

import (
	"errors"
	"testing"

	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
)

// The power fails just after a confirmation, so no mark and no later commit vouches for it.
func TestP1DamageToAnyRecordOfTheLastCommitIsNotCut(t *testing.T) {
	r := newRig(t, 1)
	r.save(renews(2)...)
	r.save(noise(160)...)
	records, saved, path, image := r.active().index[1:], r.Saved(), r.path(r.active()), r.disk
	if len(records) < 3 {
		t.Fatalf("the commit has %d records", len(records))
	}
	for _, victim := range records {
		for _, offset := range []int64{victim.offset + 5, victim.endOffset() - 1} {
			r.use(image.Clone()).FlipBitAt(path, offset)
			r.disk.CrashKeeping(0)
			r.reopen()
			if d := r.verify().Damage; r.Saved() != saved || len(d) != 1 || d[0].From != victim.first || d[0].To != victim.last() {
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
	r.must(r.file.Truncate(0))
	r.disk.Kill()
	if r.reopen(); r.Saved() != saved || len(r.verify().Damage) != 1 {
		t.Fatalf("%+v", r.verify())
	}
}

func (r *rig) use(disk *memdisk.FS) *memdisk.FS {
	r.disk, r.options.FS = disk, disk
	return disk
}

func TestP1ALastCommitWithAnySectorUnwrittenIsCut(t *testing.T) {
	r := newRig(t, 1)
	r.save(renews(2)...)
	from := r.Bytes()
	r.save(noise(1)...)
	size, path, image := r.Bytes(), r.path(r.active()), r.disk
	for sector := int64(0); sector < size; sector += sectorBytes {
		file, err := r.use(image.Clone()).Open(path)
		r.must(err)
		at := max(sector, from)
		_, err = file.WriteAt(make([]byte, min(sector+sectorBytes, size)-at), at)
		r.must(errors.Join(err, file.Sync()))
		r.disk.CrashKeeping(0)
		if r.reopen(); r.Saved().Seq != 2 || len(r.verify().Damage) > 0 {
			t.Fatalf("without the sector at %d: %+v", sector, r.verify())
		}
	}
}

// A record that ends with zeros just inside a sector must not pass for torn.
func TestP1ZerosThatWereWrittenAreNoSignOfATear(t *testing.T) {
	body := append([]byte{1}, make([]byte, 2*sectorBytes)...)
	e := encoded{record{first: 1, count: 1, length: int32(len(body))}, append(make([]byte, headerBytes), body...)}
	e.frame(7, 0, origin{flags: flagBegin | flagEnd | blanks(body, headerBytes)<<blanksShift})
	e.data[headerBytes] ^= 2
	if end := damagedTail(e.data, 7, 0, 0, Position{}, origin{}); end.Seq != 1 {
		t.Fatal("a flipped bit was taken for a tear")
	}
}
