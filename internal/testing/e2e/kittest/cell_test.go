package kittest

import "testing"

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
