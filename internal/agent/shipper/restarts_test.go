package shipper

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// The host is in a crash loop while it is connected, and then while it is cut off.
func TestP1ACrashLoopKeepsTheHelloSmallAndTheEpochItsOwn(t *testing.T) {
	testkit.Slow(t)
	testkit.Slow(t)
	w, m := newWorld(t, 1)
	for range 600 {
		m.reboot()
		m.step()
	}
	m.goAway()
	for range 1000 {
		m.reboot()
	}
	if listed := len(m.s.epochs()[0].Runs); listed > 520 {
		t.Fatalf("the hello lists %d runs", listed)
	}
	m.save(1)
	m.cut = false
	w.run(5 * time.Second)
	w.wantStates("live 1")
}
