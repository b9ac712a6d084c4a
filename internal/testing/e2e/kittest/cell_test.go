package kittest

import (
	"errors"
	"strings"
	"testing"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestThePythonCellPassesOverReplicasThatCannotServeIt(t *testing.T) {
	needPython(t)
	output(t, python(module+"/clients/python/test_cell.py"))
}

func TestThePythonOutboxKeepsOnlyWhatTheAgentNeeds(t *testing.T) {
	needPython(t)
	output(t, python(module+"/clients/python/test_outbox.py"))
}

func TestThePythonClientMakesTheRightRequests(t *testing.T) {
	needPython(t)
	output(t, python(module+"/clients/python/test_requests.py"))
}

func TestThePythonClientCopesWithServersThatAnswerEarlyOrNever(t *testing.T) {
	needPython(t)
	output(t, python(module+"/clients/python/test_transport.py"))
}

func TestBug2222AnEarlierAgentSavesAChangeThatHasWaitedLong(t *testing.T) {
	needPython(t)
	switch got := strings.TrimSpace(string(output(t, python("-c", "import test_requests; test_requests.bug_2222()")))); got {
	case "saved":
		testkit.KnownBug(t, 2222, nil)
	case `unknown field "waited_ms"`:
		testkit.KnownBug(t, 2222, errors.New(got))
	default:
		t.Errorf("%q is neither right nor the known bug", got)
	}
}
