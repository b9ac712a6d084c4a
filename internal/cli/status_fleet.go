package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/sys/cellclient"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/sys/roster"
	"github.com/larchpoint/plimsoll/internal/sys/survey"
)

// promptly is how long the other cells' part of the report waits for a slow one.
const promptly = time.Second

// cellAnswer is the report of the cell with that place among the flags.
type cellAnswer struct {
	place int
	survey.Cell
}

// joinReplicas makes one cell of lone addresses that are all its replicas, as a list in a config file may be.
func (f *fleetFlags) joinReplicas(ctx context.Context, network *link.Net) []roster.Target {
	stores, addrs := f.cells(), f.addrs()
	if len(stores) == 1 || len(addrs) > len(stores) || slices.ContainsFunc(stores[1:], func(t roster.Target) bool { return t.Name != "" }) {
		return stores
	}
	ctx, cancel := context.WithTimeout(ctx, promptly)
	defer cancel()
	answers := make([]cell.Status, len(addrs))
	var asking sync.WaitGroup
	for i, addr := range addrs {
		asking.Go(func() { _ = network.Call(ctx, addr, http.MethodGet, "/v1/status", nil, &answers[i]) }) // another may list it
	}
	asking.Wait()
	one := slices.MaxFunc(answers, func(a, b cell.Status) int { return cmp.Compare(a.CellID, b.CellID) })
	for i, a := range answers {
		if a.CellID == 0 && !slices.Contains(one.Replicas, addrs[i]) || a.CellID != 0 && a.CellID != one.CellID {
			return stores
		}
	}
	return []roster.Target{{Name: stores[0].Name, Addrs: addrs}}
}

// reportFleet asks all the cells at once. As text, those that are slow follow the rest, and the fleet's watermark comes last.
func (s *statusCmd) reportFleet(ctx context.Context, c *console, network *link.Net, stores []roster.Target) error {
	answers := make(chan cellAnswer, len(stores))
	for place, store := range stores {
		go func() { answers <- cellAnswer{place, s.askCell(ctx, network, store)} }()
	}
	var all []cellAnswer
	for limit := time.After(promptly); len(all) < len(stores); limit = nil {
		some := gather(answers, len(stores)-len(all), limit)
		all = append(all, some...)
		if err := checkDistinct(all); err != nil {
			return err
		}
		if s.JSON {
			continue
		}
		if err := printCells(c.Out, survey.FleetOf(inOrder(some))); err != nil {
			return err
		}
		if left := len(stores) - len(all); left > 0 {
			fmt.Fprintf(c.Err, "Waiting up to %v for %d of the %d cells.\n", s.Timeout, left, len(stores))
		}
	}
	fleet := survey.FleetOf(inOrder(all))
	var failure error
	if silent := fleet.Silent(); silent > 0 {
		failure = fmt.Errorf("%d of the %d cells gave no watermark", silent, len(stores))
	}
	if s.JSON {
		return cmp.Or(c.JSON(fleet), failure)
	}
	return cmp.Or(printTable(c.Out, func(table io.Writer) { printFleet(table, fleet) }), failure)
}

func (s *statusCmd) askCell(ctx context.Context, network *link.Net, store roster.Target) survey.Cell {
	client, report := cellclient.New(network, store), survey.Cell{Store: store.Addrs}
	asking, cancel := context.WithTimeout(ctx, s.Timeout)
	defer cancel()
	_ = report.Ask(asking, client) // it is in the report
	report.AskReplicas(ctx, network, client)
	return report
}

// gather returns so many answers, or those that come before the limit.
func gather(answers <-chan cellAnswer, wanted int, limit <-chan time.Time) (some []cellAnswer) {
	for len(some) < wanted {
		select {
		case a := <-answers:
			some = append(some, a)
		case <-limit:
			return some
		}
	}
	return some
}

func inOrder(answers []cellAnswer) (cells []survey.Cell) {
	slices.SortFunc(answers, func(a, b cellAnswer) int { return a.place - b.place })
	for _, a := range answers {
		cells = append(cells, a.Cell)
	}
	return cells
}

// checkDistinct refuses a cell that is named twice, which may stand where another was meant.
func checkDistinct(answers []cellAnswer) error {
	seen := map[uint64]bool{}
	for _, a := range answers {
		if a.CellID != 0 && seen[a.CellID] {
			return usagef("cell %q is named twice: give one --store for each cell, with commas between its replicas", a.Name())
		}
		seen[a.CellID] = true
	}
	return nil
}

// printCells gives a row for each cell, what is wrong with any, and their holders.
func printCells(out io.Writer, some survey.Fleet) error {
	if len(some.Cells) == 0 {
		return nil
	}
	err := printTable(out, func(table io.Writer) {
		var troubles []string
		fmt.Fprint(table, "CELL\tWATERMARK\tBEHIND\tHOSTS\tREPLICAS\tLEVEL\t\n")
		for _, r := range some.Cells {
			printCellRow(table, &r)
			for _, trouble := range troublesOf(&r) {
				troubles = append(troubles, r.Name()+": "+harmless(trouble))
			}
		}
		if len(troubles) > 0 {
			fmt.Fprintf(table, "\n%s\n", strings.Join(troubles, "\n"))
		}
		if stalled := slices.DeleteFunc(some.HeldBy, survey.Holder.Healthy); len(stalled) > 0 {
			printHolders(table, stalled, func(h survey.Holder) string { return h.Host + " in " + h.Cell })
			printRemedies(table, stalled, holderName)
		}
	})
	if err == nil {
		_, err = fmt.Fprintln(out)
	}
	return err
}

func holderName(h survey.Holder) string { return fmt.Sprintf("%s in %s", h.Producer, h.Cell) }

func printCellRow(table io.Writer, r *survey.Cell) {
	watermark, behind, hosts, level, serving := "none", "-", "-", "-", 0
	if r.Level > 0 {
		level = fmt.Sprint(r.Level)
	}
	if r.Serves() {
		lag := r.CellClock.Sub(r.Watermark.Watermark)
		watermark, behind = r.Watermark.Watermark.String(), roughly(lag).String()
		if lag < 0 {
			behind = roughly(-lag).String() + " ahead"
		}
	}
	if h := r.Hosts; h != nil {
		hosts = fmt.Sprintf("%d of %d connected", h.Connected, h.Live+h.Fenced)
	}
	for _, v := range r.Replicas {
		if v.Role.Serves() {
			serving++
		}
	}
	fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%d of %d up\t%s\t\n", r.Name(), watermark, behind, hosts, serving, len(r.Replicas), level)
}

// troublesOf lists what a cell's row and its holders do not show.
func troublesOf(r *survey.Cell) (troubles []string) {
	if !r.Serves() {
		return []string{r.Error}
	}
	for _, t := range r.Troubles {
		troubles = append(troubles, t.Detail+": "+t.Remedy)
	}
	if words := shortOfRoom[r.Room]; words != "" {
		troubles = append(troubles, "the store is "+words)
	}
	for _, v := range r.Replicas {
		if v.Detail != "" {
			troubles = append(troubles, fmt.Sprintf("replica %s (%s): %s", v.Replica, v.Role, v.Detail))
		}
	}
	for _, reader := range r.Readers {
		behind := roughly(time.Duration(reader.BehindSeconds * float64(time.Second)))
		if reader.PinsRetention {
			troubles = append(troubles, fmt.Sprintf("reader %s is %s behind, and pins retention", reader.Name, behind))
		} else if behind > 0 {
			troubles = append(troubles, fmt.Sprintf("reader %s is %s behind", reader.Name, behind))
		}
	}
	return slices.Concat(troubles, diskLines(r), swapLines(r), linkLines(r), billingTroubles(r), lossLines(r))
}

func printFleet(table io.Writer, f survey.Fleet) {
	printVersions(table, f.Cells...)
	var silent []string
	for _, r := range f.Cells {
		if !r.Serves() {
			silent = append(silent, r.Name())
		}
	}
	switch {
	case len(silent) == len(f.Cells):
		fmt.Fprint(table, "Fleet's watermark\tnot known\n")
	case len(silent) > 0:
		fmt.Fprintf(table, "Fleet's watermark\tnot known; at most %s, which is that of %s\n", f.AtMost, f.Furthest)
	default:
		fmt.Fprintf(table, "Fleet's watermark\t%s, which is that of %s\n", f.Watermark, f.Furthest)
	}
	if len(silent) > 0 {
		fmt.Fprintf(table, "No watermark from\t%s\n", strings.Join(silent, "; "))
	}
	if len(f.HeldBy) > 0 {
		first, others := f.HeldBy[0], ""
		if len(f.HeldBy) > 1 {
			others = fmt.Sprintf(", and %d more", len(f.HeldBy)-1)
		}
		fmt.Fprintf(table, "Held by\t%s (%s, %s behind)%s\n", holderName(first), first.Reason, roughly(first.Behind), others)
	}
}
