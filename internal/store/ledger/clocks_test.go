package ledger

import (
	"fmt"
	"testing"

	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestWrongClocksOutliveACheckpointAndTheOldestMakeWay(t *testing.T) {
	say := func(l *Ledger, host int, at int64) {
		said := &wire.HostClocks{Host: fmt.Sprint(host), SaidAt: at, Clocks: []*wire.WrongClock{{Shift: at}}}
		testkit.Check(t, l.Control(&wire.Control{Change: &wire.Control_Clocks{Clocks: said}}))
	}
	l := New()
	for host := range maxHostsWithClocks {
		say(l, host, int64(host))
	}
	before := l.Clone()
	say(l, 0, 10_000)
	say(l, maxHostsWithClocks, 10_001)
	l, err := Restore(l.Checkpoint())
	testkit.Check(t, err)
	if len(l.Clocks("1")) != 0 || l.Clocks("0")[0].Shift != 10_000 || l.Clocks("2")[0].Shift != 2 || len(l.Clocks(fmt.Sprint(maxHostsWithClocks))) != 1 {
		t.Errorf("the first three hosts have %v, %v and %v", l.Clocks("0"), l.Clocks("1"), l.Clocks("2"))
	}
	if len(before.Clocks("1")) != 1 || before.Clocks("0")[0].Shift != 0 {
		t.Error("a clone has changed")
	}
}
