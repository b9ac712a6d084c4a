package host

import (
	"bytes"
	"encoding/json"
	"os/exec"
	"testing"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// transcript is all that a tracker's core was told and what it planned, a line of JSON each. A nil one keeps nothing.
type transcript struct{ bytes.Buffer }

func (s *transcript) add(line ...any) {
	if s != nil {
		testkit.OK(json.NewEncoder(s).Encode(line))
	}
}

func (s *transcript) plan(limit int, steps []step) {
	if s == nil {
		return
	}
	var by basis
	if len(steps) > 0 {
		by = steps[0].basis
	}
	s.add("plan", limit, describeAll(eventsOf(steps)), by.byJournal, by.clock)
}

func describeAll(events []event.Event) []any {
	planned := []any{}
	for _, e := range events {
		values := map[string]int64{}
		for _, v := range e.Values {
			values[v.Name] = v.Amount
		}
		planned = append(planned, []any{e.ID, e.Type.String(), e.Sandbox, int64(e.Time), values, event.IsAssumed(e.Labels)})
	}
	return planned
}

func (s *transcript) answer(saved []Saved, refusal error) {
	if refusal != nil {
		s.add("refused", cell.CodeOf(refusal))
	} else {
		s.add("saved", saved)
	}
}

func TestPythonMakesTheSameEvents(t *testing.T) {
	t.Parallel()
	var script transcript
	for seed := range uint64(60) {
		runWorld(t, seed, &script, (*world).mixedTrouble)
		runWorld(t, seed, &script, (*world).hardStarts)
		runWorld(t, seed, &script, (*world).absences)
		runWorld(t, seed, &script, (*world).slowBootHearsLate)
		runWorld(t, seed, &script, (*world).lateAcrossReboots)
	}
	for seed := range uint64(10) {
		runWorld(t, seed, &script, (*world).longOutage)
		runWorld(t, seed, &script, (*world).outlivedJournals)
		runWorld(t, seed, &script, (*world).outlivedJournalsAndReboots)
		runWorld(t, seed, &script, (*world).slowBoots)
		runWorld(t, seed, &script, (*world).uncheckedSteps)
		runWorld(t, seed, &script, (*world).crowdedReboots)
		runWorld(t, seed, &script, (*world).lateStops)
		runWorld(t, seed, &script, (*world).lateReports)
		runWorld(t, seed, &script, (*world).lateReportsWithNoLookup)
	}
	script.replayInPython(t)
}

func (s *transcript) replayInPython(t *testing.T) {
	if exec.Command("python3", "-c", "import sys; sys.exit(sys.version_info < (3, 11))").Run() != nil {
		t.Skip("needs Python 3.11")
	}
	replay := exec.Command("python3", "-B", "../clients/python/replay_transcript.py")
	replay.Stdin = s
	if out, err := replay.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
}
