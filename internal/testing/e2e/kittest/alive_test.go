package kittest

import (
	"errors"
	"strings"
	"testing"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestBug2239AnAliveThatRaisesForUnknownNamesVouchesForNone(t *testing.T) {
	daemon := python("-c", `
from plimsoll import Tracker
from test_requests import FakeAgent
agent = FakeAgent(listed=1)
Tracker(agent, alive={}.__getitem__).close(None)
print("vouched:", any(body.get("alive") for body in agent.bodies))`)
	var wrong error
	if strings.Contains(string(output(t, daemon)), "vouched: True") {
		wrong = errors.New("the client vouches for a sandbox that its daemon does not know")
	}
	testkit.KnownBug(t, 2239, wrong)
}

func TestBug2501AClientThatClosesBeforeAliveAnswersRenewsItsHistory(t *testing.T) {
	daemon := python("-c", `
import threading
from plimsoll import Tracker
from test_requests import NAME, FakeAgent, start_of
agent = FakeAgent()
Tracker(agent, [start_of(NAME)], alive=lambda name: threading.Event().wait()).close(None)
print("renewed:", any(body.get("alive") or body.get("renew") for body in agent.bodies))`)
	var wrong error
	if strings.Contains(string(output(t, daemon)), "renewed: False") {
		wrong = errors.New("the client closes with its history's sandbox not renewed")
	}
	testkit.KnownBug(t, 2501, wrong)
}
