package cli

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

type timesCmd struct {
	Retain    time.Duration
	From      event.Time
	Watermark *event.Time
}

func (cmd *timesCmd) Run(c *console) error {
	_, err := fmt.Fprintln(c.Out, cmd.Retain, cmd.From, cmd.Watermark)
	return err
}

func TestFlagsTakeDaysAndDates(t *testing.T) {
	config := filepath.Join(t.TempDir(), "flags.yaml")
	testkit.Check(t, os.WriteFile(config, []byte("retain: 35d\nfrom: 2027-01-05\n"), 0o600))
	for args, want := range map[string]string{
		"--config " + config:               "840h0m0s 2027-01-05T00:00:00.000000Z",
		"--retain 1.5d":                    "36h0m0s",
		"--retain 1d12h30m":                "36h30m0s",
		"--retain 250ms":                   "250ms",
		"--retain 35":                      `such as 250ms, 90m or 35d, but got "35"`,
		"--retain 1d5":                     `but got "1d5"`,
		"--retain 35days":                  `but got "35days"`,
		"--retain 200000d":                 "under 292 years",
		"--retain=-1h":                     "must not be negative",
		"--from 2027-01-05T01:00:00+01:00": "2027-01-05T00:00:00.000000Z",
		"--from 2027-02-30":                "plimsoll: --from:",
		"--watermark 2027-01-05":           "plimsoll: --watermark:",
		"--watermark 2027-01-05T10:00:00Z": "2027-01-05T10:00:00.000000Z",
	} {
		var out bytes.Buffer
		var grammar struct {
			Times timesCmd `cmd:""`
		}
		run(t.Context(), &grammar, strings.Fields("times "+args), nil, &out, &out)
		if !strings.Contains(out.String(), want) {
			t.Errorf("%s gave %s", args, &out)
		}
	}
}
