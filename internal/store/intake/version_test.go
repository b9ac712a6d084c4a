package intake

import (
	"strings"
	"testing"
)

func TestAHostOfAReleaseBeforeTheLastIsToldToUpgrade(t *testing.T) {
	for version, refused := range map[string]bool{"0.3.0": true, "v0.4.1": true, "0.5.0": true, "0.6.0": false, "v0.10.0": false, "(devel)": false} {
		hello := newHello("h", "journal")
		hello.AgentVersion = version
		if h := newRig(t).connect(hello); strings.Contains(h.refusal.GetMessage(), "before 0.6.0") != refused {
			t.Errorf("%s got %v", version, h.refusal)
		}
	}
}

// Release 0.2 speaks version 2, and would seal its journal whatever the condition on a fence.
func TestAHostOfTheLastProtocolIsToldToUpgrade(t *testing.T) {
	hello := newHello("h", "journal")
	hello.Version = 2
	if h := newRig(t).connect(hello); !strings.Contains(h.refusal.GetMessage(), "upgrade the host") {
		t.Errorf("it got %v", h.refusal)
	}
}
