package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/larchpoint/plimsoll/internal/testing/sim"
	"github.com/larchpoint/plimsoll/internal/testing/sim/report"
	"github.com/larchpoint/plimsoll/internal/testing/sim/workload"
)

const demoWorkload = `
name: demo
hosts: 20
duration: 16s
window: 2s
rate: 2000
host_zipf: 0.6
tenants: 60
tenant_zipf: 1.1
sandboxes_per_host: 4
lifetime: 5s
ids: uuid
labels: 2
clock_skew: 200ms
stamp_first: {share: 0.02, max: 200ms}
faults:
  - {at: 4s, for: 8s, do: cut, target: host}
`

const demoIntro = `Twenty hosts, with clocks 200 ms apart, ship 2,000 events a second to three replicas.
The biller closes 2 s windows. One host will be cut off, and goes on saving events.
`

// demoWays has, for each --close-at, what it adds to the workload and to the introduction.
var demoWays = map[string]struct{ workload, intro string }{
	"cutoff": {"close_at: cutoff", `With --close-at cutoff, windows are billed without that host, and the watermark waits for it.
When it returns, its usage follows as adjustments, and the watermark proves the bills complete.`},
	"watermark": {"", "A window closes only when the watermark proves it complete, so every tenant waits for that host."},
	"grants":    {"grants: true\ngrant_idle: 1s", "Its own tenants must wait for it. It has promised to start no others, so they are billed on time."},
}

// demoBillLines is the header and the first windows.
const demoBillLines = 7

type demoCmd struct {
	Dir     string `help:"An empty directory for the data and logs, which stay." placeholder:"DIR"`
	CloseAt string `help:"What to show: cutoff bills without the absent host, watermark waits for it, and grants holds only its tenants." enum:"cutoff,watermark,grants" default:"cutoff"`
	reportFlags
}

func (d *demoCmd) Run(ctx context.Context, c *console) error {
	way := demoWays[d.CloseAt]
	w, err := workload.Parse([]byte(demoWorkload+way.workload), "")
	if err != nil {
		return err
	}
	story := c.Out
	if d.JSON {
		story = c.Err
	}
	fmt.Fprintf(story, "%s%s\n\n", demoIntro, way.intro)
	config := sim.Config{Workload: w, Dir: d.Dir, Narrate: narrator(story), NarrateWindows: true}
	return simulate(ctx, config, func(record *report.Record, dir string) error {
		if !record.Aborted {
			var bills strings.Builder
			if err := (&billsCmd{dbFlags: dbFlags{sim.BillsPath(dir)}}).Run(ctx, &console{Out: &bills}); err != nil {
				return err
			}
			lines := strings.SplitAfter(bills.String(), "\n")
			fmt.Fprintf(story, "\nThe first bills:\n%s", strings.Join(lines[:min(len(lines), demoBillLines)], ""))
		}
		fmt.Fprintln(story, "\nWhat the appends returned, checked against a reader, the manifests and the bills:")
		return (&simOutputFlags{reportFlags: d.reportFlags}).publish(c, record)
	})
}
