package billingtest

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"
)

// inNotation turns the manual's phrases into the words that Parse reads.
var inNotation = strings.NewReplacer(
	",", "",
	"x ", "1/x ",
	"with a 10 s lease", "lease=10",
	"with a 30 s lease", "lease=30",
	"with a 40 s lease", "lease=40",
	"with only meters", "bytes=1",
	"with down at ", "down=",
	"with an empty boot", "boot=",
	"at size ", "size=",
	"resize to ", "renew change=3 size=",
	"heard of the resize", "heard change=3",
	"heard of the reap", "heard change=2",
	"assumed reap", "reap assumed",
)

// trackedInNotation rewrites a row of tracked events, with the host, lease, boot and change that the manual leaves out.
func trackedInNotation(row string) string {
	var events []string
	boot := "A"
	for text := range strings.SplitSeq(inNotation.Replace(row), "; ") {
		for phrase, next := range map[string]string{"in a new boot ": "B", "in a guessed boot ": "~A"} {
			if rest, found := strings.CutPrefix(text, phrase); found {
				text, boot = rest, next
			}
		}
		if !strings.HasPrefix(text, "b ") {
			text = "a " + text
		}
		if !strings.Contains(text, "boot=") {
			text += " boot=" + boot
		}
		switch kind := strings.Fields(text)[2]; {
		case kind == "claim", kind == "adopt":
			text += " lease=30 change=1"
		case kind == "renew":
			text += " lease=30"
		case kind == "reap" && !strings.Contains(text, "assumed"):
			text += " change=2"
		}
		events = append(events, text)
	}
	return strings.Join(events, "; ")
}

func TestP9TheReferencesExamplesAreWhatTheRulesGive(t *testing.T) {
	page, err := os.ReadFile("../../../../docs/reference/billing-rules.md")
	must(t, err)
	rows := regexp.MustCompile(`(?m)^\| (a 0 .*?) \| ([\d.]+ \| [\d.]+) \|`).FindAllStringSubmatch(string(page), -1)
	if len(rows) < 4 {
		t.Fatalf("found only %d examples", len(rows))
	}
	for _, row := range rows {
		billed := Parse(row[1], 3*time.Hour).Bill(Start)[0]
		if got := fmt.Sprint(float64(billed.RunningUS.Int64())/1e6, " | ", float64(billed.VCPUMilliUS.Int64())/1e6); got != row[2] {
			t.Errorf("%s: the rules give %s, and the reference %s", row[1], got, row[2])
		}
	}
}

func TestP9TheManualsExamplesAreWhatTheRulesGive(t *testing.T) {
	page, err := os.ReadFile("../../../../docs/billing/rules.md")
	must(t, err)
	rows := regexp.MustCompile(`(?m)^\| (.*?) \| ([\d.,]+) s\b`).FindAllStringSubmatch(string(page), -1)
	if len(rows) < 20 {
		t.Fatalf("found only %d examples", len(rows))
	}
	for _, row := range rows {
		events := inNotation.Replace(row[1])
		if !strings.HasPrefix(events, "a ") {
			events = trackedInNotation(row[1])
		}
		h := Parse(events, time.Hour)
		var micros int64
		for start := Start; start < h.End; start = start.Add(h.Window) {
			for _, r := range h.Bill(start) {
				micros += r.RunningUS.Int64()
			}
		}
		if got, want := fmt.Sprint(float64(micros)/1e6), strings.ReplaceAll(row[2], ",", ""); got != want {
			t.Errorf("%s: the rules give %s s, and the manual %s s", row[1], got, want)
		}
	}
}
