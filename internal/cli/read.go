package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/mattn/go-isatty"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/export"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/reader"
)

type readCmd struct {
	storeFlags
	Cursor string `help:"Start here, and not at the oldest retained event." placeholder:"C"`
	Until  string `help:"Stop at this cursor." placeholder:"C"`
	Follow bool   `help:"Keep printing new events. With --window, wait until it is sealed."`
	Window string `help:"Only the sealed window that starts at this RFC 3339 time. It is checked against its manifest." placeholder:"START"`
	// Resealed lets the hours of a recovery be exported, and has no gain to measure. It is off so that nobody bills
	// such a window twice or differently. Turn it on to inspect one. See journal/89-what-the-audit-excuses.md.
	Resealed   bool          `help:"Also read a window that was sealed again after its cell was recovered. It may differ from what was billed."`
	From       event.Time    `help:"Only events at or after this time." placeholder:"TIME"`
	To         event.Time    `help:"Only events before this time. With --follow, stop once the watermark has reached it." placeholder:"TIME"`
	Host       string        `help:"Only this host's events." placeholder:"H"`
	Tenant     string        `help:"Only this tenant's events." placeholder:"T"`
	Sandbox    string        `help:"Only this sandbox's events." placeholder:"S"`
	Format     string        `help:"Write jsonl, csv, cloudevents or parquet." enum:"jsonl,csv,cloudevents,parquet" default:"jsonl"`
	Watermarks bool          `help:"Among the events, print records with a cursor and a watermark. Every event before a watermark comes before its record."`
	Output     string        `short:"o" help:"Write to this file, which appears only once it is complete." placeholder:"FILE"`
	Timeout    time.Duration `help:"Give up when no replica has answered for so long. With --follow it applies only at the start." default:"10s"`
}

func (r *readCmd) Run(ctx context.Context, c *console) error {
	options, start, err := r.selection(c)
	if err != nil {
		return err
	}
	client, err := r.openReader(r.Store.Target)
	if err != nil {
		return err
	}
	defer client.Close()
	asking, done := c.patiently(ctx, r.Timeout, r.Store.Addrs...)
	status, err := client.Status(asking)
	if done(); err != nil {
		return err
	}
	job := &readJob{client: client, options: options, console: c, progress: onTerminal(c.Err) && (r.Output != "" || !onTerminal(c.Out))}
	filter := entry.Wanted{Host: r.Host, Tenant: r.Tenant, Sandbox: r.Sandbox, From: r.From, To: r.To}
	if r.Window != "" {
		m, err := r.sealedWindow(ctx, client, start)
		if err != nil {
			return err
		}
		job.window, filter.From, filter.To = &m, m.Start, m.End
		job.options = reader.StreamOptions{From: m.FromCursor, Until: m.ToCursor, GiveUp: options.GiveUp}
	} else if r.From+r.To != event.Unset {
		job.gaps = newReadGaps(filter)
		if !r.Resealed {
			job.checkLife = func() error { return r.refuseResealed(ctx, client) }
		}
		if r.Cursor == "" {
			if job.options.From, err = r.surveyRange(ctx, client, status.Window(), job.gaps); err != nil {
				return err
			}
		}
	}
	job.options.Tenant, job.options.Sandbox, job.options.Since, job.options.Before = r.Tenant, r.Sandbox, filter.From, filter.To
	err = toFileOr(c.Out, r.Output, syncNames, func(out io.Writer) (err error) {
		if job.writer, err = export.NewWriter(out, r.Format, status.Cell, filter); err != nil {
			return err
		}
		if r.Watermarks {
			job.marks = json.NewEncoder(out)
		}
		return job.run(ctx)
	})
	if err == nil || errors.Is(err, errStoppedEarly) && r.Output == "" {
		job.summarize()
	}
	return err
}

func (r *readCmd) checkFlags() error {
	_, _, err := r.selection(&console{})
	return err
}

// selection checks the flags, and returns the stretch of the log or the start of the window.
func (r *readCmd) selection(c *console) (o reader.StreamOptions, start event.Time, err error) {
	switch {
	case r.Window != "" && r.Cursor+r.Until != "":
		return o, 0, usagef("--window gives the range to read, so it cannot go with --cursor or --until")
	case r.Window != "" && r.From+r.To != event.Unset:
		return o, 0, usagef("--window gives the times to read, so it cannot go with --from or --to")
	case checkRange(r.From, r.To) != nil:
		return o, 0, checkRange(r.From, r.To)
	case r.Format == "parquet" && r.Output == "" && onTerminal(c.Out):
		return o, 0, usagef("Parquet is binary: give --output FILE or redirect the output")
	case r.Resealed && r.Window == "" && r.From+r.To == event.Unset:
		return o, 0, usagef("--resealed goes with --window, --from or --to")
	case r.Watermarks && r.Format != "jsonl":
		return o, 0, usagef("--watermarks adds records of another kind, so it needs --format jsonl")
	case r.Watermarks && r.Window != "":
		return o, 0, usagef("--window prints a window that is complete, so it cannot go with --watermarks")
	case r.Timeout <= 0:
		return o, 0, usagef("--timeout must be more than zero")
	case r.Window != "":
		if start, err = event.ParseTime(r.Window); err != nil {
			return o, 0, usagef("--window: %v", err)
		}
	}
	if o.From, err = cell.ParseCursor(r.Cursor); err != nil {
		return o, 0, usagef("--cursor: %w", err)
	}
	if o.Until, err = cell.ParseCursor(r.Until); err != nil {
		return o, 0, usagef("--until: %w", err)
	}
	if o.Follow = r.Follow; !r.Follow {
		o.GiveUp = r.Timeout
	}
	o.Host = r.Host // a window is read with every host's batches, which its check needs
	return o, start, nil
}

// surveyRange returns the cursor at which the range's events begin, and adds to gaps what its windows lack so far.
func (r *readCmd) surveyRange(ctx context.Context, client *reader.Client, window time.Duration, gaps *readGaps) (first cell.Cursor, err error) {
	from := max(r.From, event.Unset.Add(window)) // a cell takes any earlier time to mean its oldest retained window
	err = eachWindow(ctx, client, from, r.To, r.Timeout, func(m cell.Manifest) error {
		if m.Resealed && !r.Resealed {
			return errResealed(m.Start)
		}
		first = cell.Windows{Windows: []cell.Manifest{m}}.FirstCursor(first)
		gaps.add(m.Losses, m.Drops)
		return nil
	})
	switch {
	case cell.CodeOf(err) != cell.CursorExpired:
		return first, err
	case r.From == event.Unset:
		return first, cell.Errorf(cell.CursorExpired, "the oldest windows before --to are no longer retained, so give --from; `plimsoll windows` lists what is")
	}
	return first, fmt.Errorf("%w; `plimsoll windows` lists what is", err)
}

func (r *readCmd) sealedWindow(ctx context.Context, client *reader.Client, start event.Time) (cell.Manifest, error) {
	const pollEvery = 250 * time.Millisecond
	manifest := client.Window
	if r.Resealed {
		manifest = client.ResealedWindow
	}
	for {
		asking, cancel := context.WithTimeout(ctx, r.Timeout)
		m, err := manifest(asking, start)
		cancel()
		switch {
		case cell.CodeOf(err) == cell.Resealed:
			return m, errResealed(start)
		case m.Sealed || err != nil && (!r.Follow || cell.CodeOf(err) != cell.Unavailable):
			return m, err
		case !r.Follow:
			return m, fmt.Errorf("the window at %s is not sealed, as the watermark has not reached %s: see `plimsoll status`, or wait with --follow", start, m.End)
		}
		if !clock.Sleep(ctx, pollEvery) {
			return m, fmt.Errorf("stopped before the window at %s was sealed", start)
		}
	}
}

// refuseResealed fails if a retained window of the range has been sealed again.
func (r *readCmd) refuseResealed(ctx context.Context, client *reader.Client) error {
	for from := r.From; ; {
		asking, cancel := context.WithTimeout(ctx, r.Timeout)
		page, err := client.WindowsPage(asking, from, r.To)
		cancel()
		switch {
		case cell.CodeOf(err) == cell.CursorExpired && from != event.Unset: // a read from a cursor can outlast the range's start
			from = event.Unset
		case cell.CodeOf(err) == cell.Unavailable && r.Follow && clock.Sleep(ctx, time.Second):
		case err != nil:
			return cmp.Or(context.Cause(ctx), err)
		case page.Resealed != event.Unset:
			return errResealed(page.Resealed)
		case page.More(r.To):
			from = page.Next
		default:
			return nil
		}
	}
}

func errResealed(start event.Time) error {
	return fmt.Errorf("the window at %s was sealed again after a recovery of the cell, so it may differ from what was billed: read it with --resealed", start)
}

var errStoppedEarly = errors.New("stopped before the end that --to or --until gives")

// readJob copies a stream to a writer.
type readJob struct {
	client   *reader.Client
	options  reader.StreamOptions
	writer   *export.Writer
	marks    *json.Encoder // writes where writer does; nil without --watermarks
	console  *console
	progress bool
	window   *cell.Manifest
	gaps     *readGaps // nil without --from or --to
	// checkLife, if set, comes before the first page of each life of the cell.
	checkLife func() error

	checked   uint64 // the life that checkLife last passed
	batches   []export.Batch
	tally     event.Tally // of the window
	cursor    cell.Cursor
	watermark event.Time
}

func (j *readJob) run(ctx context.Context) error {
	const showEvery = 250 * time.Millisecond
	shown := time.Now()
	j.cursor = j.options.From
	err := j.client.Stream(ctx, j.options).Each(ctx, func(p *reader.Page) error {
		if j.progress && time.Since(shown) > showEvery {
			fmt.Fprintf(j.console.Err, "\r%d events written, watermark %s", j.writer.Written(), p.Watermark)
			shown = time.Now()
		}
		return j.take(p)
	})
	if j.progress {
		fmt.Fprint(j.console.Err, "\r\x1b[K")
	}
	if o := j.options; o.Follow && ctx.Err() != nil && errors.Is(err, context.Cause(ctx)) {
		err = nil // a read with no end can end in no other way
		if o.Before != event.Unset || !o.Until.IsZero() {
			err = errStoppedEarly
		}
	}
	if err = cmp.Or(j.writer.Flush(), err); err != nil {
		return err
	}
	if m := j.window; m != nil && j.tally != m.Tally {
		return fmt.Errorf("the window at %s does not match its manifest: read %d events, %d moved, digest %s; the manifest has %d, %d, %s",
			m.Start, j.tally.Events, j.tally.Moved, j.tally.Digest, m.Events, m.Moved, m.Digest)
	}
	return j.writer.Close()
}

func (j *readJob) take(p *reader.Page) error {
	if j.checkLife != nil && p.Cursor.Life != j.checked {
		if err := j.checkLife(); err != nil {
			return err
		}
		j.checked = p.Cursor.Life
	}
	if j.window != nil {
		j.tally.Add(p.Tally(j.window))
	}
	if j.gaps != nil {
		j.gaps.addPage(p)
	}
	j.batches = j.batches[:0]
	for _, b := range p.Batches {
		j.batches = append(j.batches, export.Batch{Producer: b.Producer, FirstSeq: b.FirstSeq, Columns: b.Columns})
	}
	j.writer.SetLevel(p.Level)
	if err := j.writer.Write(j.batches...); err != nil {
		return err
	}
	moved := p.Cursor != j.cursor || p.Watermark != j.watermark
	j.cursor, j.watermark = p.Cursor, p.Watermark
	if j.marks != nil && moved {
		return j.mark(p)
	}
	if j.options.Follow {
		return j.writer.Flush()
	}
	return nil
}

// watermarkRecord is what --watermarks prints after a page's events.
type watermarkRecord struct {
	Type      string          `json:"type"`
	Cursor    cell.Cursor     `json:"cursor"`
	Watermark event.Time      `json:"watermark"`
	Sealed    []cell.Manifest `json:"sealed,omitempty"` // the windows that the page seals, with their losses
}

func (j *readJob) mark(p *reader.Page) error {
	if err := j.writer.Flush(); err != nil {
		return err
	}
	return j.marks.Encode(watermarkRecord{Type: "watermark", Cursor: p.Cursor, Watermark: p.Watermark, Sealed: p.Sealed})
}

func (j *readJob) summarize() {
	out, m := j.console.Err, j.window
	if j.gaps != nil {
		j.gaps.print(out, "The range")
	}
	if m == nil && j.watermark < j.options.Before {
		fmt.Fprintln(out, "The watermark has not reached --to, so more events before it may come.")
	}
	if m == nil {
		fmt.Fprintf(out, "Wrote %d events, up to watermark %s. To go on: %s\n", j.writer.Written(), j.watermark, j.sequel())
		return
	}
	fmt.Fprintf(out, "Wrote %d events. The window at %s matches its manifest: %d events, %d moved, digest %s.\n",
		j.writer.Written(), m.Start, m.Events, m.Moved, m.Digest)
	if m.Resealed {
		fmt.Fprintln(out, "It was sealed again after a recovery of the cell, so it may differ from what was billed.")
	}
	gaps := newReadGaps(entry.Wanted{})
	gaps.add(m.Losses, m.Drops)
	gaps.print(out, "It")
}

// sequel returns the flags of the next read. The cursor is past the events from --to on that had
// landed, and those were left out. So it serves only for the rest of the same range.
// Events from before --from can land after the cursor, so that flag stays too.
func (j *readJob) sequel() string {
	from, to := j.options.Since, j.options.Before
	switch {
	case to != event.Unset && j.watermark >= to:
		return fmt.Sprintf("--from %s", to)
	case j.cursor.IsZero():
		return "run the same command again"
	}
	flags := fmt.Sprintf("--cursor %s", j.cursor)
	if from != event.Unset {
		flags += fmt.Sprintf(" --from %s", from)
	}
	if to != event.Unset {
		flags += fmt.Sprintf(" --to %s", to)
	}
	return flags
}

func onTerminal(w io.Writer) bool {
	file, ok := w.(*os.File)
	return ok && isatty.IsTerminal(file.Fd())
}
