package journal

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/wal"
)

func TestDamageToALastCommitWithNoIDsShortensNoHorizon(t *testing.T) {
	for name, at := range map[string]int64{"header": 20, "block": wal.HeaderBytes + 5} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1)
			first := identified("first", start)
			r.save(first)
			r.save(renews(2)...)
			offset := r.log.Active().Bytes()
			r.save(renews(3)...)
			r.disk.Kill()
			r.disk.FlipBitAt(r.log.Path(r.log.Active()), offset+at)
			for _, id := range []string{"while down", "while down again"} {
				r.now.Wall, r.now.Boot = r.now.Wall.Add(10*time.Second), r.now.Boot+10*time.Second
				r.reopen()
				r.pass(0)
				if got := r.ids.Forgotten(); got != event.Unset {
					t.Errorf("ids are forgotten up to %v", got)
				}
				r.save(identified(id, r.now.Wall.Add(-9*time.Second)))
				if !r.save(first)[0].Duplicate {
					t.Error("a retry is saved again")
				}
				r.disk.Kill()
			}
		})
	}
}

func TestCommitsWithNoIDsDoNotGrowTheLogOfIDs(t *testing.T) {
	r := newRig(t, 1)
	r.save(identified("first", start))
	before := r.ids.Bytes()
	for range 500 {
		r.save(renews(1)...)
	}
	second := identified("second", start)
	r.save(second)
	if got := r.ids.Bytes(); got != before {
		t.Errorf("the ids took %d bytes, and now take %d", before, got)
	}
	r.disk.Kill()
	if r.reopen(); !r.save(second)[0].Duplicate {
		t.Error("a retry is saved again")
	}
}
