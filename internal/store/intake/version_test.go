package intake

import (
	"strings"
	"testing"
)

// Release 0.2 speaks version 2, and would seal its journal whatever the condition on a fence.
func TestAHostOfTheLastProtocolIsToldToUpgrade(t *testing.T) {
	hello := newHello("h", "journal")
	hello.Version = 2
	if h := newRig(t).connect(hello); !strings.Contains(h.refusal.GetMessage(), "upgrade the host") {
		t.Errorf("it got %v", h.refusal)
	}
}
