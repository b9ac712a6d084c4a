package shipper

import (
	"fmt"
	"testing"
	"time"
)

func TestP1EventsThatCouldNotBeReadAreKeptAndLandOnceTheyCan(t *testing.T) {
	for _, c := range []struct {
		page    int64
		restart bool
	}{{1, false}, {1, true}, {3, true}} { // the last ends the segment
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			w, m := newWorld(t, 1)
			bad := &badSector{FS: m.fs}
			m.files, m.cut = bad, true
			m.reboot()
			for m.j.Bytes() < 3*4096+512 {
				m.save(1)
			}
			bad.path, bad.at, m.cut = m.lastSegment(), c.page*4096, false
			m.waitOutRefusals()
			w.run(5 * time.Second)
			if len(w.store.landed) == len(w.saved) || len(m.s.Status().Stranded) != 1 {
				t.Fatalf("nothing is owed: %+v", m.s.Status())
			}
			if c.restart {
				m.reboot()
			}
			// Neither age nor a full disk takes the segment.
			for range 3 {
				w.elapsed += time.Hour
				m.save(1)
				w.run(3 * time.Second)
			}
			m.fillDisk()
			m.save(1)
			m.fs.SetCapacity(1 << 30)
			if bad.path = ""; c.restart {
				m.reboot()
			}
			w.run(time.Minute)
			w.wantAllLanded()
			w.wantCurrentWatermark()
		})
	}
}
