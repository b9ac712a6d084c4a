package shipper

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/format/wire"
)

func TestEventsThatACallerWaitsForSkipThePace(t *testing.T) {
	for _, pace := range []time.Duration{0, time.Second} {
		w, m := newWorld(t, 1)
		m.pace, m.s.closing.window = pace, 0
		untilSent := func(hurry bool) time.Duration {
			m.store.commit()
			m.receive()
			m.save(1)
			if hurry {
				m.s.Hurry()
			}
			for began := w.elapsed; ; w.elapsed += time.Millisecond {
				if up, _ := m.send(); up.GetBatch().GetCount() > 0 {
					return w.elapsed - began
				}
			}
		}
		untilSent(false)
		untilSent(false)
		if hurried, lazy := untilSent(true), untilSent(false); hurried > min(pace, LiveEvery) || lazy < pace-LiveEvery {
			t.Errorf("pace %v: an awaited event went after %v, and the next after %v", pace, hurried, lazy)
		}
	}
}

func TestAHostWhoseBatchesDoNotLandTurnsToBacklog(t *testing.T) {
	w, m := newWorld(t, 1)
	batches, began := 0, w.elapsed
	var lastBatch time.Duration
	var report *wire.Report
	for ; w.elapsed-began < 3*BacklogAge; w.elapsed += 5 * time.Millisecond {
		m.save(1)
		m.do(m.j.NextMark(m.now()))
		up, _ := m.send()
		if up.GetBatch().GetCount() > 0 {
			batches, lastBatch = batches+1, w.elapsed-began
		}
		if up.GetReport() != nil {
			report = up.Report
		}
	}
	if batches > int(lateAfter/LiveEvery)+5 || lastBatch > BacklogAge+LiveEvery || report.BacklogBytes == 0 {
		t.Errorf("it sent %d live batches, the last after %v, and reports %v", batches, lastBatch, report)
	}
	w.run(2 * time.Second)
	w.wantAllLanded()
}

func TestAHostLeavesItsLeaderOnlyForALaterOneOfItsCell(t *testing.T) {
	_, m := newWorld(t, 1)
	cell := m.j.State().CellID
	m.s.welcomedIn(5)
	for _, a := range []*wire.Announcement{{CellId: cell, Term: 4}, {CellId: cell, Term: 5}, {CellId: cell + 1, Term: 9}} {
		if follow, interrupt := m.s.Announced("other", a); follow || interrupt {
			t.Errorf("it follows %v", a)
		}
	}
	if follow, interrupt := m.s.Announced("next", &wire.Announcement{CellId: cell, Term: 6}); !follow || !interrupt {
		t.Fatal("it stays with a deposed leader")
	}
	m.s.hosts = 15_000
	if wait, next := m.s.Disconnected(ErrNewLeader, m.now()), m.s.Connect(m.now()).Addr; wait != 0 || next != "next" {
		t.Errorf("it waits %v and tries %s", wait, next)
	}
}

func TestRetriesDoNotFollowThePace(t *testing.T) {
	w, m := newWorld(t, 1)
	m.pace = time.Second
	w.run(2 * time.Second)
	m.s.jitter = func(d time.Duration) time.Duration { return d }
	if wait, patience := m.s.Disconnected(ErrNewLeader, m.now()), m.s.Connect(m.now()).Patience; wait > retryFirst || patience != DialPatience {
		t.Errorf("it waits %v, and gives a dial %v", wait, patience)
	}
}
