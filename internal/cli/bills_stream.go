package cli

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb/dbconn"
	"github.com/larchpoint/plimsoll/internal/biller/billstream"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// streams reports whether the command prints the stream of bills, and not a listing.
func (cmd *billsCmd) streams() bool { return cmd.Follow || cmd.Cursor != "" }

func (cmd *billsCmd) checkStreamFlags() error {
	switch {
	case cmd.Provisional || cmd.Windows || cmd.Adjustments || cmd.Unresolved || cmd.Explain || cmd.AfterCommit != nil:
		return usagef("--follow and --cursor print closed rows and their windows, so they cannot go with --provisional, --windows, --adjustments, --unresolved, --explain or --after-commit")
	case cmd.From != event.Unset || cmd.To != event.Unset:
		return usagef("--follow and --cursor print everything after the cursor, so they cannot go with --from or --to")
	case cmd.Format != nil && *cmd.Format == "csv":
		return usagef("--follow and --cursor print records of three kinds, as JSON Lines: leave out --format csv")
	}
	if billstream.CheckCursor(cmd.firstCursor()) != nil {
		return usagef("--cursor must be a cursor of the bills, unchanged, or the word start")
	}
	return nil
}

func (cmd *billsCmd) firstCursor() bills.Cursor {
	if cmd.Cursor == "start" {
		return ""
	}
	return bills.Cursor(cmd.Cursor)
}

// printStream prints pages until it has caught up or, with --follow, until ctx ends.
func (cmd *billsCmd) printStream(ctx context.Context, c *console) error {
	p := &streamPrinter{console: c, out: bufio.NewWriterSize(c.Out, 256<<10), tenant: cmd.Tenant, cursor: cmd.firstCursor()}
	stream, err := billstream.Open(ctx, cmd.DB)
	// Once a database has been reached, the settings are right, so a follower waits for it.
	waits := cmd.Follow && dbconn.Interrupted(err)
	for waits && err != nil {
		p.pauseAfter(ctx, err)
		if ctx.Err() != nil {
			return nil
		}
		stream, err = billstream.Open(ctx, cmd.DB)
	}
	if err != nil {
		return err
	}
	defer func() { _ = stream.Close() }()
	p.stream = stream
	if cmd.Follow {
		return p.follow(ctx)
	}
	for {
		page, err := stream.Read(ctx, p.cursor, bills.MaxLimit)
		if err != nil {
			return err
		}
		if err := p.print(page); err != nil || !page.More {
			return err
		}
	}
}

// streamPrinter prints pages as JSON Lines. Each record has a type: row, window or cursor.
type streamPrinter struct {
	console  *console
	stream   *billstream.Stream
	out      *bufio.Writer // keeps its first error
	tenant   string        // if set, other tenants' rows are left out
	cursor   bills.Cursor
	lastNote string
	noticed  event.Time // of the last setback that the user has been told of
}

// follow outlasts a database that fails, but not a refusal of the cursor.
func (p *streamPrinter) follow(ctx context.Context) error {
	const wait = 10 * time.Second
	for {
		page, err := p.stream.Wait(ctx, p.cursor, bills.MaxLimit, wait)
		switch {
		case ctx.Err() != nil:
			return nil
		case cell.CodeOf(err) != "":
			return err
		case err != nil:
			p.pauseAfter(ctx, err)
			continue
		}
		if err := p.print(page); err != nil {
			return err
		}
	}
}

// pauseAfter tells the user of a failure, and waits before the next try.
func (p *streamPrinter) pauseAfter(ctx context.Context, err error) {
	p.note(fmt.Sprint("cannot read the bills, and will try again: ", err))
	clock.Sleep(ctx, time.Second)
}

// note tells the user why nothing comes, unless it has just said the same.
func (p *streamPrinter) note(text string) {
	if text != p.lastNote {
		fmt.Fprintln(p.console.Err, "plimsoll:", text)
	}
	p.lastNote = text
}

// noteSetbacks tells of each once, and before any row that it may concern.
func (p *streamPrinter) noteSetbacks(setbacks []bills.Setback) {
	for _, s := range setbacks {
		if s.NoticedAt <= p.noticed {
			continue
		}
		verb := "lost"
		if p.noticed = s.NoticedAt; s.Unproven {
			verb = "may have lost"
		}
		fmt.Fprintf(p.console.Err, "plimsoll: a setback was noticed at %v: the database %s closed windows up to %v. "+
			"If your cursor was restored too, you may have charged them already\n", s.NoticedAt, verb, s.Through)
	}
}

// print prints nothing for an empty page. The cursor comes last, so output that is cut short has no cursor too late.
func (p *streamPrinter) print(page *bills.Page) error {
	p.noteSetbacks(page.Setbacks)
	if page.Behind {
		p.note("no rows yet: the database is behind the cursor, as after a failover, and has yet to close the lost windows again")
		return nil
	}
	p.cursor, p.lastNote = page.Cursor, ""
	if page.Empty() {
		return nil
	}
	var text []byte
	for i := range page.Rows {
		if row := &page.Rows[i]; p.tenant == "" || row.Tenant == p.tenant {
			text = row.AppendJSON(text[:0])
			p.record("row", text)
		}
	}
	for _, window := range page.Windows {
		text, err := json.Marshal(window)
		if err != nil {
			return err
		}
		p.record("window", text)
	}
	text, err := json.Marshal(struct {
		Cursor   bills.Cursor    `json:"cursor"`
		Setbacks []bills.Setback `json:"setbacks,omitempty"`
	}{page.Cursor, page.Setbacks})
	if err != nil {
		return err
	}
	p.record("cursor", text)
	return p.out.Flush()
}

// record prints a JSON object with a type as its first member.
func (p *streamPrinter) record(kind string, object []byte) {
	_, _ = p.out.WriteString(`{"type":"` + kind + `",`)
	_, _ = p.out.Write(object[1:])
	_ = p.out.WriteByte('\n')
}
