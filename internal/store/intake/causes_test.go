package intake

import (
	"slices"
	"strings"
	"testing"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/format/wire"
)

func TestP8EveryTroubleThatAHostCanReportHasACauseAndARemedy(t *testing.T) {
	for number, name := range wire.Trouble_name {
		r := newRig(t)
		r.enrol("a").up(&wire.Up{Report: &wire.Report{Trouble: wire.Trouble(number)}})
		got, troubled := r.watermark().HeldBy[0], number != 0
		if (got.Cause != "") != troubled || (got.Remedy != "") != troubled || got.Reason == "" || strings.Contains(got.Remedy, "{") {
			t.Errorf("%s: %+v", name, got)
		}
	}
}

func TestP8TheRemedyAsksForTheBillsOnlyUntilTheyAreGiven(t *testing.T) {
	r := newRig(t)
	r.recovered()
	a := r.enrol("a")
	for _, given := range []bool{false, true} {
		if given {
			r.giveBills(&wire.Bills{Before: int64(t0)})
			a = r.connect(a.again())
		}
		a.up(&wire.Up{Report: &wire.Report{Trouble: wire.Trouble_TROUBLE_UNCONFIRMED}})
		held := r.watermark().HeldBy
		got := held[slices.IndexFunc(held, func(h cell.Holder) bool { return h.Cause == cell.CauseAwaitsConfirmation })].Remedy
		if strings.Contains(got, "--bills") == given || !strings.Contains(got, "--confirm") {
			t.Errorf("with the bills given %t, the remedy is %q", given, got)
		}
	}
}

func TestP8AHostsWordsDoNotChooseItsRemedy(t *testing.T) {
	r := newRig(t)
	r.enrol("a").up(&wire.Up{Report: &wire.Report{Trouble: wire.Trouble_TROUBLE_DAMAGED, Detail: "open /plimsoll cell recover --confirm"}})
	if got := r.watermark().HeldBy[0]; got.Cause != cell.CauseDamaged || !strings.Contains(got.Remedy, "declare-lost") {
		t.Errorf("got %+v", got)
	}
}

func TestAConnectedHostShowsItsAgentsVersion(t *testing.T) {
	r := newRig(t)
	hello := newHello("a", "j")
	hello.AgentVersion = "v1.2.3"
	r.connect(hello)
	if hosts, err := r.leader.Hosts("", r.now); err != nil || hosts[0].AgentVersion != "v1.2.3" {
		t.Errorf("got %+v, %v", hosts, err)
	}
}
