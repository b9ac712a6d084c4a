package report

import (
	"fmt"
	"strings"

	"github.com/dustin/go-humanize"
)

// Count writes n with separators.
func Count(n uint64) string { return humanize.Comma(int64(n)) }

// Summary is the report for a person to read.
func (r *Report) Summary() string {
	var out strings.Builder
	line := func(label, format string, args ...any) {
		fmt.Fprintf(&out, "%-13s %s\n", label, fmt.Sprintf(format, args...))
	}
	latency := func(label string, l Latency) {
		if l.Count > 0 {
			line(label, "p50 %.1f ms, p99 %.1f ms, max %.1f ms", l.P50, l.P99, l.Max)
		}
	}
	line("events", "%s offered, %s saved, %s landed, %s billed in %d windows", Count(r.Offered), Count(r.Saved), Count(r.Landed), Count(r.Billed), r.WindowsClosed)
	if r.Refused+r.Destroyed+r.Moved > 0 {
		line("", "%s refused, %s destroyed with a disk, %s moved", Count(r.Refused), Count(r.Destroyed), Count(r.Moved))
	}
	if u := r.Usage; u.OwedS > 0 || u.BilledS > 0 {
		line("running time", "%.3f s billed for %.3f s, of which %.2f%% is judged by the rules", u.BilledS, u.OwedS, 100*u.ByRules)
	}
	latency("append", r.AppendMS)
	latency("ack", r.AckMS)
	latency("landed", r.LandedMS.Latency)
	latency("close", r.CloseMS)
	latency("steady close", r.SteadyCloseMS)
	latency("close in drop", r.DropCloseMS)
	r.printPhases(line)
	for _, f := range r.Faults {
		line("fault", "%s %s: closed in %.0f ms, level %.0f ms after its end; elections: %d", f.Do, f.Target, f.CloseMS, f.LevelMS, f.Elections)
	}
	if c := r.Cutoff; c != nil {
		latency("complete", r.CompleteMS)
		line("cutoff", "%.2f%% of running time billed within %s, %.4f%% refunded; %d hosts passed (%d while healthy); %s rows checked",
			100*c.UsageShare, onTime, 100*c.RefundedShare, c.Passed, r.PassedHealthy, Count(uint64(c.RowsChecked)))
	}
	if e := r.Early; e != nil {
		line("by tenant", "%.2f%% of rows and %.1f%% of running time closed within %s; p99 %.0f ms if no host held them", 100*e.TenantShare, 100*e.UsageShare, onTime, e.FreeP99MS)
		if r := e.Reboot; r != nil {
			line("in a reboot", "%.2f%% of rows closed within %s; %.2f%% of those that no host held", 100*r.TenantShare, onTime, 100*r.FreeShare)
		}
		latency("new grant", e.GrantMS)
	}
	line("longest stall", "%.0f ms; elections: %d", r.StallMS, r.Elections)
	if r.AdoptedMS > 0 {
		line("dead hosts", "named in %.0f ms, overdue windows closed %.0f ms after the rescuer's wait", r.NamedMS, r.AdoptedMS)
	}
	if r.Joined+r.Retired+r.Dropped > 0 {
		line("churn", "%d hosts joined, %d retired, %d dropped (%d while healthy); the dead within %.0f ms", r.Joined, r.Retired, r.Dropped, r.DroppedHealthy, r.DroppedMS)
	}
	if r.SwappedMS > 0 {
		line("spare", "swapped in after %.0f ms", r.SwappedMS)
	}
	if back := r.Return; back.Events > 0 && !r.unproven() {
		read := ""
		if back.ReadSeconds > 0 {
			read = fmt.Sprintf("read in %.2f s, ", back.ReadSeconds)
		}
		line("return", "%s events %sbilled in %.2f s, first window in %.2f s", Count(back.Events), read, back.Seconds, back.FirstWindowS)
	}
	line("store", "%.1f bytes an event, %.2f CPU-s a million, %.0f MiB", r.Store.BytesPerEvent, r.Store.CPUSPerMillion, r.Store.MaxRSSMiB)
	line("biller", "%.2f CPU-s a million, %.0f MiB", r.BillerCPUSPerMillion, r.BillerMaxRSSMiB)
	line("hosts", "%.2f CPU-s a million, %.0f MiB in all, ready in %.1f s", r.Hosts.CPUSPerMillion, r.Hosts.RSSMiB, r.ReadyS)
	for _, v := range r.Violations {
		line("VIOLATION", "%s: %s", v.Promise, v.Detail)
	}
	if r.OK {
		line("verdict", "every promise was kept")
	}
	if r.Light {
		line("", "the hosts were light, so this run is only for tuning and its figures do not count")
	} else if r.unproven() {
		line("", "the last window passed hosts, and the next is too far off: the totals were not checked, and the figures do not count")
	} else if r.OK && !r.Counts {
		line("", "but the figures do not count: healthy hosts saved %.3f%% of their load, and %d were dropped", 100*r.HealthySavedShare, r.DroppedHealthy)
	}
	return out.String()
}
