package shipper

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/format/wire"
)

func TestP8ARestDelaysNeitherEventsNorTroubles(t *testing.T) {
	const rest, step = time.Second, 5 * time.Millisecond
	w, m := newWorld(t, 1)
	m.rest, m.s.closing.window = rest, 0
	next := func() (*wire.Up, time.Duration) {
		for began := w.elapsed; ; w.elapsed += step {
			m.do(m.j.NextMark(m.now()))
			m.store.commit()
			m.receive()
			if up, _ := m.send(); up != nil {
				return up, w.elapsed - began
			}
		}
	}
	for range 3 {
		next()
	}
	if _, gap := next(); gap < rest || gap > rest+Heartbeat || m.s.Silence() < gap+Heartbeat {
		t.Errorf("heartbeats are %v apart, and the store may be silent for %v", gap, m.s.Silence())
	}
	m.save(1)
	if up, gap := next(); up.Batch.GetCount() != 1 || gap > LiveEvery {
		t.Errorf("after %v it sent %v", gap, up)
	}

	hold, err := m.j.Hold(0, m.now())
	m.check(err)
	for {
		up, _ := next()
		if up.Report.GetTrouble() == wire.Trouble_TROUBLE_HOLD {
			break
		}
	}
	m.j.Release(hold.Token)
	if up, gap := next(); up.Report == nil || up.Report.Trouble != wire.Trouble_TROUBLE_NONE || gap > Heartbeat {
		t.Errorf("%v after its trouble had ended, it sent %v", gap, up)
	}
}
