package cli

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/sys/cellclient"
	"github.com/larchpoint/plimsoll/internal/sys/survey"
)

type statusCmd struct {
	fleetFlags
	netFlags
	reportFlags
	Timeout time.Duration `help:"How long to wait for each cell." default:"5s"`
}

// statusReport prints what one cell says.
type statusReport survey.Cell

func (s *statusCmd) checkFlags() error { return checkPositive("--timeout", s.Timeout) }

func (s *statusCmd) checkConfig() error { return s.allow(s.addrs()...) }

func (s *statusCmd) Run(ctx context.Context, c *console) error {
	network, err := s.net()
	if err != nil {
		return err
	}
	cells := s.joinReplicas(ctx, network)
	if len(cells) > 1 {
		return s.reportFleet(ctx, c, network, cells)
	}
	client := cellclient.New(network, cells[0])
	report := survey.Cell{Store: cells[0].Addrs}
	asking, done := c.patiently(ctx, s.Timeout, cells[0].Addrs...)
	failure := report.Ask(asking, client)
	done()
	if code := cell.CodeOf(failure); code == cell.Forbidden || code == cell.Conflict {
		return failure
	}
	report.AskReplicas(ctx, network, client)
	if s.JSON {
		return cmp.Or(c.JSON(report), failure)
	}
	return cmp.Or((*statusReport)(&report).print(c.Out), failure)
}

func (r *statusReport) print(out io.Writer) error { return printTable(out, r.printParts) }

func (r *statusReport) printParts(table io.Writer) {
	if r.Cell != "" {
		fmt.Fprintf(table, "Cell\t%s, with windows of %s\n", r.Cell, time.Duration(r.WindowSeconds)*time.Second)
	}
	if r.Level > 0 {
		fmt.Fprintf(table, "Level\t%s\n", levelText(survey.Cell(*r)))
	}
	if w := r.Watermark; w != nil {
		fmt.Fprintf(table, "Watermark\t%s, %s the cell clock\n", w.Watermark, behindOrAhead(w.CellClock.Sub(w.Watermark)))
		if r.Frontier > w.Watermark {
			fmt.Fprintf(table, "Frontier\t%s, up to which windows are final for the tenants that no host holds\n", r.Frontier)
		}
		if w.Passed > 0 {
			fmt.Fprintf(table, "Cutoff\t%s, %s the cell clock; --close-at cutoff bills without the hosts marked as passed, %d in all\n",
				w.Cutoff, behindOrAhead(w.CellClock.Sub(w.Cutoff)), w.Passed)
		}
		for _, t := range w.Troubles {
			fmt.Fprintf(table, "Trouble\t%s: %s\n", t.Detail, t.Remedy)
		}
		if w.BacklogEvents > 0 {
			fmt.Fprintf(table, "Backlog\t%s\n", backlogLeft(w.BacklogEvents, w.SecondsLeft))
		}
	}
	if h := r.Hosts; h != nil {
		fmt.Fprintf(table, "Hosts\t%d live and %d fenced, of which %d connected; %d retired, %d lost, %d dropped\n", h.Live, h.Fenced, h.Connected, h.Retired, h.Lost, h.Dropped)
	}
	printVersions(table, survey.Cell(*r))
	if words := shortOfRoom[r.Room]; words != "" {
		fmt.Fprintf(table, "Store\t%s\n", words)
	}
	for _, line := range diskLines((*survey.Cell)(r)) {
		fmt.Fprintf(table, "Disk\t%s\n", line)
	}
	for _, line := range swapLines((*survey.Cell)(r)) {
		fmt.Fprintf(table, "Swap\t%s\n", line)
	}
	for _, line := range linkLines((*survey.Cell)(r)) {
		fmt.Fprintf(table, "Link\t%s\n", line)
	}
	for _, trouble := range billingTroubles((*survey.Cell)(r)) {
		fmt.Fprintf(table, "Billing\t%s\n", trouble)
	}
	for _, line := range lossLines((*survey.Cell)(r)) {
		fmt.Fprintf(table, "Loss\t%s\n", line)
	}
	fmt.Fprint(table, "\nREPLICA\tROLE\tTERM\tAPPLIED\tSIZE\tVERSION\t\n")
	for _, v := range r.Replicas {
		if v.Role == cell.NoAnswer {
			fmt.Fprintf(table, "%s\t%s\t-\t-\t-\t-\t%s\n", v.Replica, v.Role, v.Detail)
			continue
		}
		fmt.Fprintf(table, "%s\t%s\t%d\t%d\t%.1f MiB\t%s\t%s\n", v.Replica, v.Role, v.Term, v.AppliedIndex, float64(v.Bytes)/(1<<20), versionText(v.Version), v.Detail)
	}
	if len(r.Readers) > 0 {
		r.printReaders(table)
	}
	if len(r.HeldBy) > 0 {
		r.printHolders(table)
	}
}

// printTable lines up the columns of what fill writes.
func printTable(out io.Writer, fill func(table io.Writer)) error {
	var text bytes.Buffer
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fill(table)
	if err := table.Flush(); err != nil {
		return err
	}
	for line := range strings.Lines(strings.TrimLeft(text.String(), "\n")) {
		if _, err := fmt.Fprintln(out, strings.TrimRight(line, " \n")); err != nil {
			return err
		}
	}
	return nil
}

var shortOfRoom = map[cell.Room]string{
	cell.RoomReserve: "into its reserve: it takes only the events that the oldest window waits for",
	cell.RoomFull:    "full: it takes no events",
}

func (r *statusReport) printReaders(table io.Writer) {
	fmt.Fprint(table, "\nREADER\tAT\tBEHIND\t\n")
	for _, reader := range r.Readers {
		note := ""
		if reader.PinsRetention && reader.Running {
			note = "pins retention: it is running, and may be waiting for another cell or its database; see its log"
		} else if reader.PinsRetention {
			note = "pins retention: " + maybeWaiting + "; otherwise restart it, or remove it with DELETE /v1/readers/" + reader.Name
		}
		behind := roughly(time.Duration(reader.BehindSeconds * float64(time.Second)))
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", reader.Name, reader.CursorTime, behind, note)
	}
}

func (r *statusReport) printHolders(table io.Writer) {
	holders := (*survey.Cell)(r).Holders()
	printHolders(table, holders, func(h survey.Holder) string { return h.Host })
	r.printTenants(table)
	printRemedies(table, holders, func(h survey.Holder) string { return h.String() })
}

func printHolders(table io.Writer, holders []survey.Holder, host func(survey.Holder) string) {
	const maxRows = 10
	fmt.Fprint(table, "\nHELD BY\tEPOCH\tBOUND\tBEHIND\tREASON\t\n")
	for _, h := range holders[:min(len(holders), maxRows)] {
		switch left := backlogLeft(h.BacklogEvents, h.SecondsLeft); {
		case h.BacklogEvents == 0:
		case h.Cause == cell.CauseBacklog || h.Detail == "":
			h.Detail = left
		default: // the store may be what keeps the events out
			h.Detail += "; " + left
		}
		if h.Passed {
			h.Detail = strings.TrimSuffix("passed; "+h.Detail, "; ")
		}
		fmt.Fprintf(table, "%s\t%d\t%s\t%s\t%s\t%s\n", host(h), h.Epoch, h.Bound, roughly(h.Behind), h.Reason, harmless(h.Detail))
	}
	if len(holders) > maxRows {
		fmt.Fprintf(table, "and %d more, which --json lists\n", len(holders)-maxRows)
	}
}

// printRemedies gives one for the first holder with each cause, as the others' are alike.
func printRemedies(table io.Writer, holders []survey.Holder, name func(survey.Holder) string) {
	given := map[cell.Cause]bool{}
	for _, h := range holders {
		if h.Remedy != "" && !given[h.Cause] {
			given[h.Cause] = true
			fmt.Fprintf(table, "\n%s (%s): %s\n", name(h), h.Reason, h.Remedy)
		}
	}
}

// harmless keeps text that comes from elsewhere from driving the terminal.
func harmless(text string) string {
	return strings.Join(strings.FieldsFunc(text, unicode.IsControl), " ")
}

func backlogLeft(events uint64, seconds float64) string {
	if seconds == 0 {
		return fmt.Sprintf("%d events to land", events)
	}
	return fmt.Sprintf("%d events to land, about %s left", events, roughly(time.Duration(seconds*float64(time.Second))))
}

func roughly(d time.Duration) time.Duration {
	if d < 10*time.Second {
		return max(d, 0).Round(10 * time.Millisecond)
	}
	return d.Round(time.Second)
}
