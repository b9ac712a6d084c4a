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
grants: true
grant_idle: 1s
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
The biller closes 2 s windows, each only when the watermark proves it complete.
One host will be cut off. It goes on saving events, so its own tenants must wait for it.
It has promised to start no others, so they are billed on time.

`

// demoBillLines is the header and the first windows.
const demoBillLines = 7

type demoCmd struct {
	Dir string `help:"An empty directory for the data and logs, which stay." placeholder:"DIR"`
	reportFlags
}

func (d *demoCmd) Run(ctx context.Context, c *console) error {
	w, err := workload.Parse([]byte(demoWorkload), "")
	if err != nil {
		return err
	}
	story := c.Out
	if d.JSON {
		story = c.Err
	}
	fmt.Fprint(story, demoIntro)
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
