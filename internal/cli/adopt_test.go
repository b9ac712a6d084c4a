package cli

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
)

func TestBug2416AnAdoptionNamesTheHostThatItWaitsFor(t *testing.T) {
	dead := cell.Holder{Producer: event.Producer{Host: "dead"}, Reason: cell.Unreachable}
	landing, waiting := cell.Holder{Reason: cell.Backlog, Cause: cell.CauseBacklog}, cell.Holder{Reason: cell.Backlog, Cause: cell.CauseAwaitsWatermark}
	for name, c := range map[string]struct {
		holders []cell.Holder
		warns   bool
	}{
		"behind a dead host": {[]cell.Holder{dead, waiting}, true},
		"beside a dead host": {[]cell.Holder{dead, landing}, false},
		"behind a return":    {[]cell.Holder{landing, waiting}, false},
		"no host":            {nil, false},
	} {
		var log strings.Builder
		warnOfAwaitedHost(slog.New(slog.NewTextHandler(&log, nil)), c.holders)
		if got := log.String(); (got != "") != c.warns || c.warns && !strings.Contains(got, "away=dead") {
			t.Errorf("%s: the log has %q", name, got)
		}
	}
}
