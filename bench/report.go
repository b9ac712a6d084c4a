package main

import (
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
)

type report struct {
	Workload string   `json:"workload"`
	Seed     uint64   `json:"seed"`
	Span     string   `json:"span"`
	Steady   bool     `json:"steady,omitempty"` // the span is of live load, and not of a backlog
	Hosts    int      `json:"hosts"`
	Cores    int      `json:"cores"`
	Limits   []limits `json:"limits"` // one for each round
	Lines    []line   `json:"systems"`
}

// tlsSuffix ends the name of a line that was run with TLS.
const tlsSuffix = "+tls"

type line struct {
	System    string   `json:"system"`
	Version   string   `json:"version,omitempty"`
	OwnBlocks bool     `json:"plimsoll_blocks,omitempty"`
	Runs      []run    `json:"runs"`
	Failures  []string `json:"failures,omitempty"`
}

// A run has passed its checks.
type run struct {
	Events        uint64          `json:"events"`
	Seconds       float64         `json:"seconds,omitzero"`
	BytesPerEvent float64         `json:"bytes_per_event"`
	Steady        steadyCost      `json:"steady,omitzero"`
	Report        json.RawMessage `json:"sim_report,omitempty"`
}

// rate is in millions of events a second.
func (r run) rate() float64 { return float64(r.Events) / r.Seconds / 1e6 }

func (r run) String() string {
	if cost := r.Steady; cost != (steadyCost{}) {
		return fmt.Sprintf("%d events, %.0f a CPU-second, p50 %.0f ms, p99 %.0f ms", r.Events, cost.EventsPerCPUSecond, cost.P50MS, cost.P99MS)
	}
	return fmt.Sprintf("%d events in %.2f s, %.2f M/s", r.Events, r.Seconds, r.rate())
}

// score is the figure by which systems are compared. More is better.
func (r *report) score(one run) float64 {
	if r.Steady {
		return one.Steady.EventsPerCPUSecond
	}
	return one.rate()
}

func (r *report) failed() bool {
	return slices.ContainsFunc(r.Lines, func(l line) bool { return len(l.Failures) > 0 })
}

type spread struct{ low, median, high float64 }

func spreadOf[T any](items []T, value func(T) float64) spread {
	var v []float64
	for _, item := range items {
		v = append(v, value(item))
	}
	slices.Sort(v)
	return spread{v[0], (v[(len(v)-1)/2] + v[len(v)/2]) / 2, v[len(v)-1]}
}

func (r *report) print(out io.Writer) {
	disk := spreadOf(r.Limits, func(l limits) float64 { return l.Disk })
	link := spreadOf(r.Limits, func(l limits) float64 { return l.Link })
	fmt.Fprintf(out, "%s, seed %d: %s from %d hosts, on %d cores, %d runs each\n", r.Workload, r.Seed, r.Span, r.Hosts, r.Cores, len(r.Limits))
	fmt.Fprintf(out, "disk %.0f MB/s (%.0f to %.0f), loopback %.0f MB/s (%.0f to %.0f)\n", disk.median, disk.low, disk.high, link.median, link.low, link.high)
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	if r.Steady {
		r.printSteady(table)
	} else {
		r.printReturn(table, disk, link)
	}
	table.Flush()
	for _, suffix := range []string{"", tlsSuffix} {
		r.printRatios(out, suffix)
	}
	fmt.Fprintln(out)
}

func (r *report) printSteady(table io.Writer) {
	fmt.Fprint(table, "Events for each CPU-second of all servers, and the time from due to landed.\n\n")
	fmt.Fprintln(table, "system\tversion\tevents\tmedian\tworst\tbest\tp50 ms\tp99 ms\tfailed")
	for _, l := range r.Lines {
		if len(l.Runs) == 0 {
			fmt.Fprintf(table, "%s\t%s\t\t\t\t\t\t\t%d\n", l.System, l.Version, len(l.Failures))
			continue
		}
		score := spreadOf(l.Runs, r.score)
		p50 := spreadOf(l.Runs, func(r run) float64 { return r.Steady.P50MS })
		p99 := spreadOf(l.Runs, func(r run) float64 { return r.Steady.P99MS })
		fmt.Fprintf(table, "%s\t%s\t%d\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%d\n", l.System, l.Version, l.Runs[0].Events,
			score.median, score.low, score.high, p50.median, p99.median, len(l.Failures))
	}
}

func (r *report) printReturn(table io.Writer, disk, link spread) {
	fmt.Fprint(table, "Rates and limits are millions of events a second, landed and decoded.\n\n")
	fmt.Fprintln(table, "system\tversion\tevents\tmedian\tworst\tbest\tB/event\tdisk limit\tlink limit\tfailed")
	for _, l := range r.Lines {
		if len(l.Runs) == 0 {
			fmt.Fprintf(table, "%s\t%s\t\t\t\t\t\t\t\t%d\n", l.System, l.Version, len(l.Failures))
			continue
		}
		rate, size := spreadOf(l.Runs, run.rate), spreadOf(l.Runs, func(r run) float64 { return r.BytesPerEvent }).median
		fmt.Fprintf(table, "%s\t%s\t%d\t%.2f\t%.2f\t%.2f\t%.1f\t%.1f\t%.0f\t%d\n", l.System, l.Version, l.Runs[0].Events,
			rate.median, rate.low, rate.high, size, disk.median/replicas/size, link.median/hops/size, len(l.Failures))
	}
}

// printRatios compares the lines with TLS, or those without.
func (r *report) printRatios(out io.Writer, suffix string) {
	var ours float64
	best := map[bool]line{} // by whether the peer carries our blocks
	median := func(l line) float64 { return spreadOf(l.Runs, r.score).median }
	for _, l := range r.Lines {
		switch other, ok := best[l.OwnBlocks]; {
		case len(l.Runs) == 0 || strings.HasSuffix(l.System, tlsSuffix) != (suffix != ""):
		case l.System == systems[0].name+suffix:
			ours = median(l)
		case !ok || median(l) > median(other):
			best[l.OwnBlocks] = l
		}
	}
	if l, ok := best[false]; ok && ours > 0 {
		fmt.Fprintf(out, "\nPlimsoll%s is %.2f times the best peer (%s).", suffix, ours/median(l), l.System)
	}
	if l, ok := best[true]; ok && ours > 0 {
		fmt.Fprintf(out, "\nPlimsoll%s is %.2f times the best peer that carries its blocks (%s).", suffix, ours/median(l), l.System)
	}
}
