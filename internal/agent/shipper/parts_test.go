package shipper

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// Each new connection would send the whole block again, and land one more part of it.
func TestBug2075AHostStaysConnectedWhileItsBlockLandsInParts(t *testing.T) {
	w := emptyWorld(t, 1)
	w.store.retain, w.store.space = 5*time.Second, 1<<20
	w.store.restore(w.store.survivor())
	id := []byte("journal")
	hello := &wire.Hello{Version: wire.ShipVersion, Host: "absent", Epochs: []*wire.JournalEpoch{{JournalId: id, Runs: runs.Unnamed(id).Wire()}}}
	w.store.core.Open(hello, hello.Host, func(*wire.Down) {}, w.store.clock())
	m := w.add(memdisk.New(1))
	w.run(time.Second)
	m.goAway()
	for range 3 {
		m.save(1)
		w.run(10 * time.Second)
	}
	testkit.Check(t, m.j.CloseSegment())
	m.do(m.j.NextCompaction(0))
	m.cut = false
	m.step()
	session := m.session
	if w.run(3 * time.Second); m.session != session || len(w.store.landed) == 0 || len(w.store.landed) == len(w.saved) {
		t.Fatalf("%d events have landed, and the connection is the same: %v", len(w.store.landed), m.session == session)
	}
	testkit.Check(t, w.store.ask(func(done func(error), now clock.Now) {
		w.store.core.DeclareLost(event.Producer{Host: hello.Host, Epoch: 1}, "op", "fire", done, now)
	}))
	w.run(3 * time.Second)
	w.wantAllLanded()
	if m.j.Verified().Seq != 3 {
		t.Errorf("the host knows of %d landed events", m.j.Verified().Seq)
	}
}
