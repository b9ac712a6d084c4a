package cli

import (
	"bufio"
	"cmp"
	"context"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/big"
	"strings"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/format/export"
)

type billsCmd struct {
	dbFlags
	Format      string     `help:"csv or jsonl." enum:"csv,jsonl" default:"csv"`
	JSON        bool       `name:"json" help:"The same as --format jsonl."`
	Provisional bool       `help:"Also print the open windows so far, marked as provisional." xor:"what"`
	Windows     bool       `help:"Print the closed windows themselves, with their digests and declared losses." xor:"what"`
	From        event.Time `help:"Only windows that start at or after this time." placeholder:"TIME"`
	To          event.Time `help:"Only windows that start before this time." placeholder:"TIME"`
	Tenant      string     `help:"Only this tenant."`
	Insecure    bool       `help:"Allow a PostgreSQL server other than loopback without verified TLS."`
}

func (cmd *billsCmd) checkFlags() error { return cmd.checkDB(cmd.Insecure) }

func (cmd *billsCmd) Run(ctx context.Context, c *console) error {
	db, err := billdb.OpenExisting(ctx, cmd.DB)
	if err != nil {
		return err
	}
	defer func() { _ = db.Close() }()
	out := newRecordWriter(c.Out, cmd.JSON || cmd.Format == "jsonl")
	if cmd.Windows {
		err = cmd.printWindows(ctx, db, out)
	} else {
		err = cmd.printBills(ctx, db, out)
	}
	return cmp.Or(err, out.flush())
}

func (cmd *billsCmd) printWindows(ctx context.Context, db *billdb.DB, out *recordWriter) error {
	out.header("window_start", "window_end", "events", "moved", "digest", "losses", "closed_at")
	for w, err := range db.Windows(ctx, cmd.From, cmd.To) {
		if err == nil {
			err = out.write(w.Start, w.End, exactInt{new(big.Int).SetUint64(w.Events)}, exactInt{new(big.Int).SetUint64(w.Moved)}, w.Digest, w.Losses, w.ClosedAt)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (cmd *billsCmd) printBills(ctx context.Context, db *billdb.DB, out *recordWriter) (err error) {
	names := []string{"window_start", "window_end", "tenant", "events", "running_us", "vcpu_milli_us", "memory_mib_us", "values"}
	var open []billing.Row
	if cmd.Provisional {
		names = append(names, "provisional")
		open, err = db.Provisional(ctx)
	}
	// One reading divides closed from open, so a window that closes meanwhile is printed once.
	closed, closedErr := db.ClosedThrough(ctx)
	if err = errors.Join(err, closedErr); err != nil {
		return err
	}
	out.header(names...)
	to := cmp.Or(cmd.To, event.MaxTime)
	write := func(r billing.Row, provisional bool) error {
		if r.Start < cmd.From || r.Start >= to || provisional != (r.Start >= closed) || cmd.Tenant != "" && r.Tenant != cmd.Tenant {
			return nil
		}
		return out.write(r.Start, r.End, r.Tenant, exactInt{new(big.Int).SetUint64(r.Events)},
			exactInt{r.RunningUS}, exactInt{r.VCPUMilliUS}, exactInt{r.MemoryMiBUS}, encoded(export.AppendSums(nil, r.Values)), provisional)
	}
	for row, err := range db.TenantRows(ctx, cmd.Tenant, cmd.From, to) {
		if err == nil {
			err = write(row, false)
		}
		if err != nil {
			return err
		}
	}
	for _, row := range open {
		if err := write(row, true); err != nil {
			return err
		}
	}
	return nil
}

// exactInt is a JSON number if every reader can hold it exactly, and else a decimal string.
type exactInt struct{ *big.Int }

func (n exactInt) MarshalJSON() ([]byte, error) { return export.AppendSum(nil, n.Int), nil }

// encoded is a field that is JSON already.
type encoded []byte

// recordWriter prints records as CSV or as JSON Lines.
type recordWriter struct {
	out   *bufio.Writer // keeps its first error
	csv   *csv.Writer   // nil for JSON Lines
	names []string
}

func newRecordWriter(to io.Writer, jsonLines bool) *recordWriter {
	w := &recordWriter{out: bufio.NewWriter(to)}
	if !jsonLines {
		w.csv = csv.NewWriter(w.out)
	}
	return w
}

func (w *recordWriter) header(names ...string) {
	if w.names = names; w.csv != nil {
		_ = w.csv.Write(names)
	}
}

// write prints as many of the fields as there are names.
func (w *recordWriter) write(fields ...any) error {
	cells := make([]string, len(w.names))
	for i := range cells {
		if text, ok := fields[i].(encoded); ok {
			cells[i] = string(text)
		} else if text, ok := fields[i].(string); ok && w.csv != nil {
			cells[i] = export.CSVText(text)
		} else if value, ok := fields[i].(fmt.Stringer); ok && w.csv != nil {
			cells[i] = value.String()
		} else if text, err := json.Marshal(fields[i]); err == nil {
			cells[i] = string(text)
		} else {
			return err
		}
	}
	if w.csv != nil {
		return w.csv.Write(cells)
	}
	for i, name := range w.names {
		cells[i] = `"` + name + `":` + cells[i]
	}
	_, err := w.out.WriteString("{" + strings.Join(cells, ",") + "}\n")
	return err
}

func (w *recordWriter) flush() error {
	if w.csv != nil {
		w.csv.Flush()
	}
	return w.out.Flush()
}
