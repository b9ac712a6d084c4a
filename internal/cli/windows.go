package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/reader"
)

type windowsCmd struct {
	storeFlags
	From    event.Time    `help:"Only windows that end after this time." placeholder:"TIME"`
	To      event.Time    `help:"Only windows that start before this time." placeholder:"TIME"`
	Format  string        `help:"csv or jsonl." enum:"csv,jsonl" default:"csv"`
	Timeout time.Duration `help:"Give up when no replica has answered for so long." default:"10s"`
}

func (cmd *windowsCmd) checkFlags() error {
	if err := checkRange(cmd.From, cmd.To); err != nil {
		return err
	}
	return checkPositive("--timeout", cmd.Timeout)
}

func checkRange(from, to event.Time) error {
	if to != event.Unset && to < from {
		return usagef("--to is before --from")
	}
	return nil
}

func (cmd *windowsCmd) Run(ctx context.Context, c *console) error {
	client, err := cmd.openReader(cmd.Store.Target)
	if err != nil {
		return err
	}
	defer client.Close()
	out := newRecordWriter(c.Out, cmd.Format == "jsonl")
	out.header("start", "end", "sealed", "resealed", "events", "moved", "digest", "losses", "from_cursor", "to_cursor", "drops")
	err = eachWindow(ctx, client, cmd.From, cmd.To, cmd.Timeout, func(m cell.Manifest) error {
		losses, err := json.Marshal(m.Losses)
		if err != nil {
			return err
		}
		return out.write(m.Start, m.End, m.Sealed, m.Resealed, m.Events, m.Moved, m.Digest, encoded(losses), m.FromCursor, m.ToCursor, append([]cell.Drop{}, m.Drops...))
	})
	if err != nil {
		return err
	}
	return out.flush()
}

// eachWindow is reader.Client.Windows, which gives up when the cell has been silent for timeout.
func eachWindow(ctx context.Context, client *reader.Client, from, to event.Time, timeout time.Duration, visit func(cell.Manifest) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := time.AfterFunc(timeout, func() { cancel(cell.Errorf(cell.Unavailable, "no replica has answered for %v", timeout)) })
	defer silence.Stop()
	for m, err := range client.Windows(ctx, from, to) {
		if err != nil {
			return cmp.Or(context.Cause(ctx), err)
		}
		silence.Stop()
		if err := visit(m); err != nil {
			return err
		}
		silence.Reset(timeout)
	}
	return nil
}
