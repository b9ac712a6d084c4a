// Plant shows that the simulation can fail. It puts one bug at a time into the shipped source, by
// a build overlay that changes no file, and runs seeds until one breaks a promise.
//
//	go run ./internal/testing/dst/plant [-seeds N] [-only REGEXP]
package main

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
)

// bug replaces text that occurs once in a file under internal/.
type bug struct {
	name, file, from, to string
}

// test is a package under internal/ and the name of one of its tests.
type test struct{ pkg, name string }

func (t test) run(flags ...string) ([]byte, error) {
	args := []string{"test", "./internal/" + t.pkg, "-vet=off", "-count=1", "-timeout=0", "-run=" + t.name}
	return exec.Command("go", append(args, flags...)...).CombinedOutput()
}

func (b bug) apply(root string) (path string, source []byte, err error) {
	path = filepath.Join(root, "internal", b.file)
	data, err := os.ReadFile(path)
	if err != nil {
		return "", nil, err
	}
	if n := strings.Count(string(data), b.from); n != 1 {
		return "", nil, fmt.Errorf("%s has %q %d times: bring the bug %q up to date", b.file, b.from, n, b.name)
	}
	return path, []byte(strings.Replace(string(data), b.from, b.to, 1)), nil
}

var failure = regexp.MustCompile(`seed (\d+) at [\d.]+ s: (\w+): (.*)`)

func (b bug) simulate(flags ...string) ([]byte, error) {
	suite := "P1ToP8"
	if strings.HasPrefix(b.name, "grants:") {
		suite = "TestP10"
	} else if strings.HasPrefix(b.name, "cutoff:") {
		suite = "TestCutoff$|TestCutoffSparesHealthyHosts"
	} else if strings.HasPrefix(b.name, "levels:") {
		suite = "TestLevels"
	} else if strings.HasPrefix(b.name, "drops:") {
		suite = "TestP11"
	} else if strings.HasPrefix(b.name, "boots:") {
		suite = "TestBoots"
	} else if strings.HasPrefix(b.name, "spares:") {
		suite = "TestSpares"
	}
	return test{"testing/dst", suite}.run(append(flags, "-failures=1")...)
}

// hunt returns a description of the first failure, or an error if there is none.
func (b bug) hunt(root, scratch string, seeds int) (string, error) {
	path, source, err := b.apply(root)
	if err != nil {
		return "", err
	}
	planted, overlay := filepath.Join(scratch, "planted.go"), filepath.Join(scratch, "overlay.json")
	replace, err := json.Marshal(map[string]any{"Replace": map[string]string{path: planted}})
	if err := errors.Join(err, os.WriteFile(planted, source, 0o600), os.WriteFile(overlay, replace, 0o600)); err != nil {
		return "", err
	}
	t, ok := byHand[b.name]
	if strings.HasPrefix(b.name, "rules:") {
		t, ok = test{"biller/core", "TestP9TrackedBillsAreThoseOfTheNaiveRules"}, true
	}
	if strings.HasPrefix(b.name, "down:") && !ok {
		t, ok = test{"agent/journal", "TestP9OnlyTimeForWhichTheMachineWasUpIsCharged"}, true
	}
	if strings.HasPrefix(b.name, "reread:") {
		t, ok = test{"biller/billing", "TestBug5906ALateStopReadsOnlyTheEndOfALongStep"}, true
	}
	if strings.HasPrefix(b.name, "spilled:") {
		t, ok = test{"biller/billing", "TestBug5900UnresolvedEntriesLeaveMemoryAndStayTheSame"}, true
	}
	if strings.HasPrefix(b.name, "lives:") {
		t, ok = test{"biller/core", "TestBug67EndedLivesAreReadForTheEventsThatNeedThem"}, true
	}
	if strings.HasPrefix(b.name, "notes:") {
		t, ok = test{"biller/core", "TestBug5034BillsWithRebootsNotesAreThoseOfTheNaiveRules"}, true
	}
	if strings.HasPrefix(b.name, "reboots:") {
		t, ok = test{"biller/core", "TestP9BillsAcrossRebootsAreThoseOfTheNaiveRules"}, true
	}
	if strings.HasPrefix(b.name, "due:") && !ok {
		t, ok = test{"biller/core", "TestBillsAtTheCutoffAreThoseOfTheNaiveRules"}, true
	}
	if strings.HasPrefix(b.name, "pace:") && !ok {
		t, ok = test{"biller", "TestPacingKeepsTheBillerBusyAndEverySliceOnTime"}, true
	}
	if strings.HasPrefix(b.name, "usage:") && !ok {
		t, ok = test{"biller/core", "TestUsageIsThatOfTheNaiveRules"}, true
	}
	if strings.HasPrefix(b.name, "lines:") && !ok {
		t, ok = test{"biller/core", "TestP9LinesAreThoseOfTheNaiveRules"}, true
	}
	if strings.HasPrefix(b.name, "deliver:") && !ok {
		t, ok = test{"deliver", "TestEveryRowIsDeliveredBeforeItsFinalMarkerOrTheCourierHalts"}, true
	}
	if strings.HasPrefix(b.name, "stream:") && !ok {
		t, ok = test{"biller/billstream", "TestP7AFollowerEndsWithTheBillsWhateverFailsOver"}, true
	}
	if strings.HasPrefix(b.name, "stripe:") && !ok {
		t, ok = test{"deliver/stripe", "TestInvoicesEqualTheBillsWhateverFails"}, true
	}
	if strings.HasPrefix(b.name, "pages:") && !ok {
		t, ok = test{"biller/billdb", "TestACommitVouchesForEveryPageThatItsSessionHasStored"}, true
	}
	if strings.HasPrefix(b.name, "sums:") && !ok {
		t, ok = test{"biller/billdb", "TestSumsEqualWhatWasWritten"}, true
	}
	if strings.HasPrefix(b.name, "abridged:") {
		t, ok = test{"biller/billing/fold", "TestAbridgedBatchesGiveTheSameEventsFromAnyLeg"}, true
	}
	if strings.HasPrefix(b.name, "transcript:") && !ok {
		t, ok = test{"biller/core", "TestBillsAreTheSameWhenEachStartLoadsATranscript"}, true
	}
	if strings.HasPrefix(b.name, "snapshot:") {
		t, ok = test{"biller/core", "TestBillsAreTheSameWhenSavesAreWrittenBesideLaterSlices"}, true
	}
	if strings.HasPrefix(b.name, "adopted:") {
		t, ok = test{"biller/core", "TestP7AStandbyGoesOnFromABookThatItHasAdopted"}, true
	}
	if strings.HasPrefix(b.name, "parked:") {
		t, ok = test{"sys/link", "TestParkedStreamsGiveEachMessageOnceAndInOrder"}, true
	}
	if strings.HasPrefix(b.name, "twins:") {
		t, ok = test{"biller/witness", "TestSeededTwinsCloseEachWindowAlike"}, true
	}
	if strings.HasPrefix(b.name, "witness:") {
		t, ok = test{"biller/witness", "TestSeededRestoresAreNoticedAndNothingElseIs"}, true
	}
	if ok {
		if out, _ := t.run("-overlay=" + overlay); !strings.Contains(string(out), "--- FAIL: "+t.name) {
			return "", fmt.Errorf("%s does not fail\n%s", t.name, out)
		} else if _, err := t.run(); err != nil {
			return "", fmt.Errorf("%s fails without the bug too", t.name)
		}
		return t.name, nil
	}
	out, err := b.simulate("-overlay="+overlay, fmt.Sprint("-seeds=", seeds))
	if m := failure.FindSubmatch(out); m != nil {
		if _, err := b.simulate("-seeds=1", "-first="+string(m[1])); err != nil {
			return "", fmt.Errorf("seed %s fails without the bug too", m[1])
		}
		return fmt.Sprintf("%-8s seed %-6s %.100s", m[2], m[1], m[3]), nil
	} else if err != nil {
		return "", fmt.Errorf("%w\n%s", err, out)
	}
	return "", fmt.Errorf("not caught in %d seeds", seeds)
}

func run(seeds int, only string) error {
	chosen, err := regexp.Compile(only)
	if err != nil {
		return err
	}
	root, err := os.Getwd()
	if err != nil {
		return err
	}
	scratch, err := os.MkdirTemp("", "plant")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	missed := 0
	for _, b := range bugs {
		if !chosen.MatchString(b.name) {
			continue
		}
		outcome, err := b.hunt(root, scratch, seeds)
		if err != nil {
			missed, outcome = missed+1, "MISSED   "+err.Error()
		}
		fmt.Printf("%-52s %s\n", b.name, outcome)
	}
	if missed > 0 {
		return fmt.Errorf("%d bugs were not caught", missed)
	}
	return nil
}

func main() {
	seeds := flag.Int("seeds", 100_000, "give up on a bug after this many")
	only := flag.String("only", "", "plant only the bugs whose names match")
	flag.Parse()
	if err := run(*seeds, *only); err != nil {
		fmt.Fprintln(os.Stderr, "plant:", err)
		os.Exit(1)
	}
}
