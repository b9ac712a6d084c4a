package intake

import (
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
