package cli

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/cellclient"
	"github.com/larchpoint/plimsoll/internal/sys/link"
)

type statusCmd struct {
	storeFlags
	reportFlags
	Timeout time.Duration `help:"How long to wait for the cell." default:"5s"`
}

// statusReport has no watermark, and an error instead, if the cell does not serve.
type statusReport struct {
	Cell          string        `json:"cell"`
	Leader        string        `json:"leader"`
	WindowSeconds int64         `json:"window_seconds"`
	Replicas      []replicaView `json:"replicas"`
	*cell.Watermark
	// These two hide the watermark's, since a recovered cell gives them without it.
	HeldBy    []cell.Holder       `json:"held_by,omitzero"`
	CellClock event.Time          `json:"cell_clock,omitzero"`
	Frontier  event.Time          `json:"frontier,omitzero"`
	Hosts     *hostCounts         `json:"hosts,omitzero"`
	Room      cell.Room           `json:"room,omitzero"`
	Readers   []cell.ReaderStatus `json:"readers,omitzero"`
	Error     string              `json:"error,omitzero"`
}

// replicaView is what a replica says of itself. The role of one that does not answer is unreachable.
type replicaView struct {
	Replica      string    `json:"replica"`
	Role         cell.Role `json:"role"`
	Term         uint64    `json:"term"`
	AppliedIndex uint64    `json:"applied_index"`
	Bytes        int64     `json:"bytes"`
	Detail       string    `json:"detail,omitzero"`
}

// hostCounts counts producers. Connected is of the live and the fenced.
type hostCounts struct {
	Live      int `json:"live"`
	Fenced    int `json:"fenced"`
	Retired   int `json:"retired"`
	Lost      int `json:"lost"`
	Connected int `json:"connected"`
}

func (s *statusCmd) checkFlags() error { return checkPositive("--timeout", s.Timeout) }

func (s *statusCmd) Run(ctx context.Context, c *console) error {
	network, err := s.net()
	if err != nil {
		return err
	}
	client := cellclient.New(network, s.Store)
	var report statusReport
	asking, done := c.patiently(ctx, s.Timeout, s.Store...)
	failure := report.askCell(asking, client)
	done()
	if code := cell.CodeOf(failure); code == cell.Forbidden || code == cell.Conflict {
		return failure
	}
	if failure != nil {
		report.Error = failure.Error()
	}
	report.askReplicas(ctx, network, client.Cell(), slices.Sorted(slices.Values(client.Replicas())))
	if s.JSON {
		return cmp.Or(c.JSON(report), failure)
	}
	return cmp.Or(report.print(c.Out), failure)
}

func (r *statusReport) askCell(ctx context.Context, client *cellclient.Client) error {
	var holders cell.Holders
	if err := client.Call(ctx, http.MethodGet, "/v1/holders", nil, &holders); err != nil {
		return err
	}
	r.HeldBy, r.CellClock = holders.HeldBy, holders.CellClock
	r.Frontier = holders.Frontier
	reply := cell.HostPage{Counts: new(cell.HostCounts)}
	if err := client.Call(ctx, http.MethodGet, "/v1/hosts?state=live,fenced", nil, &reply); err != nil {
		return err
	}
	states, connected := map[cell.State]int{}, 0
	for _, h := range reply.Hosts {
		states[h.State]++
		if h.Connected {
			connected++
		}
	}
	r.Hosts = &hostCounts{states[cell.StateLive], states[cell.StateFenced], reply.Counts.Retired, reply.Counts.Lost, connected}
	var registered struct{ Readers []cell.ReaderStatus }
	if err := client.Call(ctx, http.MethodGet, "/v1/readers", nil, &registered); err != nil {
		return err
	}
	r.Readers = registered.Readers
	if err := client.Call(ctx, http.MethodGet, "/v1/watermark", nil, &r.Watermark); err != nil {
		r.Watermark = nil
		return err
	}
	r.HeldBy, r.CellClock = r.Watermark.HeldBy, r.Watermark.CellClock
	r.addTenants(holders.HeldBy)
	return nil
}

func (r *statusReport) askReplicas(ctx context.Context, network *link.Net, id uint64, addrs []string) {
	var term uint64
	for _, a := range cellclient.Statuses(ctx, network, id, addrs) {
		if a.Cell != "" && a.Term >= term {
			r.Cell, r.WindowSeconds, r.Leader, term = a.Cell, a.WindowSeconds, cmp.Or(a.Leader, r.Leader), a.Term
			r.Room = cmp.Or(a.Room, r.Room)
		}
		// One replica may have been reached by two names.
		if !slices.ContainsFunc(r.Replicas, func(v replicaView) bool { return v.Replica == a.Replica }) {
			r.Replicas = append(r.Replicas, replicaView{a.Replica, a.Role, a.Term, a.AppliedIndex, a.Bytes, a.Detail})
		}
	}
}

func (r *statusReport) print(out io.Writer) error {
	var text bytes.Buffer
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	if r.Cell != "" {
		fmt.Fprintf(table, "Cell\t%s, with windows of %s\n", r.Cell, time.Duration(r.WindowSeconds)*time.Second)
	}
	if w := r.Watermark; w != nil {
		fmt.Fprintf(table, "Watermark\t%s, %s the cell clock\n", w.Watermark, behindOrAhead(w.CellClock.Sub(w.Watermark)))
		if r.Frontier > w.Watermark {
			fmt.Fprintf(table, "Frontier\t%s, up to which windows are final for the tenants that no host holds\n", r.Frontier)
		}
		for _, t := range w.Troubles {
			fmt.Fprintf(table, "Trouble\t%s: %s\n", t.Detail, t.Remedy)
		}
		if w.BacklogEvents > 0 {
			fmt.Fprintf(table, "Backlog\t%s\n", backlogLeft(w.BacklogEvents, w.SecondsLeft))
		}
	}
	if h := r.Hosts; h != nil {
		fmt.Fprintf(table, "Hosts\t%d live and %d fenced, of which %d connected; %d retired, %d lost\n", h.Live, h.Fenced, h.Connected, h.Retired, h.Lost)
	}
	if words := shortOfRoom[r.Room]; words != "" {
		fmt.Fprintf(table, "Store\t%s\n", words)
	}
	fmt.Fprint(table, "\nREPLICA\tROLE\tTERM\tAPPLIED\tSIZE\t\n")
	for _, v := range r.Replicas {
		if v.Role == cell.NoAnswer {
			fmt.Fprintf(table, "%s\t%s\t-\t-\t-\t%s\n", v.Replica, v.Role, v.Detail)
			continue
		}
		fmt.Fprintf(table, "%s\t%s\t%d\t%d\t%.1f MiB\t%s\n", v.Replica, v.Role, v.Term, v.AppliedIndex, float64(v.Bytes)/(1<<20), v.Detail)
	}
	if len(r.Readers) > 0 {
		r.printReaders(table)
	}
	if len(r.HeldBy) > 0 {
		r.printHolders(table)
	}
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
		if reader.PinsRetention {
			note = "pins retention: restart it, or remove it with DELETE /v1/readers/" + reader.Name
		}
		behind := roughly(time.Duration(reader.BehindSeconds * float64(time.Second)))
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", reader.Name, reader.CursorTime, behind, note)
	}
}

// printHolders gives a remedy for the first holder with each cause, as the others' are alike.
func (r *statusReport) printHolders(table io.Writer) {
	const maxRows = 10
	var remedies []cell.Holder
	fmt.Fprint(table, "\nHELD BY\tEPOCH\tBOUND\tBEHIND\tREASON\t\n")
	for i, h := range r.HeldBy {
		if h.Remedy != "" && !slices.ContainsFunc(remedies, func(o cell.Holder) bool { return o.Cause == h.Cause }) {
			remedies = append(remedies, h)
		}
		if h.BacklogEvents > 0 {
			h.Detail = backlogLeft(h.BacklogEvents, h.SecondsLeft)
		}
		if i < maxRows {
			// The detail comes from a host, and must not be able to drive the terminal.
			detail := strings.Join(strings.FieldsFunc(h.Detail, unicode.IsControl), " ")
			fmt.Fprintf(table, "%s\t%d\t%s\t%s\t%s\t%s\n", h.Host, h.Epoch, h.Bound, roughly(r.CellClock.Sub(h.Bound)), h.Reason, detail)
		}
	}
	if len(r.HeldBy) > maxRows {
		fmt.Fprintf(table, "and %d more, which --json lists\n", len(r.HeldBy)-maxRows)
	}
	r.printTenants(table)
	for _, h := range remedies {
		fmt.Fprintf(table, "\n%s (%s): %s\n", h.Producer, h.Reason, h.Remedy)
	}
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
