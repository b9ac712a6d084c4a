package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/big"
	"runtime"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/biller/spread"
	"github.com/larchpoint/plimsoll/internal/biller/vigil"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

type billsCmd struct {
	dbFlags
	Format      *string    `help:"csv, which is the default, or jsonl." enum:"csv,jsonl"`
	JSON        bool       `name:"json" help:"The same as --format jsonl."`
	Provisional bool       `help:"Also print the open windows so far, marked as provisional." xor:"what"`
	Windows     bool       `help:"Print the closed windows themselves, with their digests, declared losses and passed hosts." xor:"what"`
	Adjustments bool       `help:"Print the corrections to earlier windows that the rows include." xor:"what"`
	Unresolved  bool       `help:"Print the corrections that may be owed and could not be worked out." xor:"what"`
	Explain     bool       `help:"Print the sandboxes and stays behind the rows of --tenant." xor:"what"`
	Lines       bool       `help:"Print each row or adjustment as its lines, one for each set of dimensions."`
	From        event.Time `help:"Only windows that start at or after this time." placeholder:"TIME"`
	To          event.Time `help:"Only windows before this time, which must be the end of a window that is closed, for --tenant if that is given." placeholder:"TIME"`
	Tenant      string     `help:"Only this tenant."`
	Follow      bool       `help:"Keep printing rows and windows as they close, as JSON Lines, with a cursor to go on from. Charge each row's id once."`
	Cursor      string     `help:"Print what --follow does, from this cursor on. Give start at first. Without --follow, stop once caught up." placeholder:"C"`
	AfterCommit *int64     `help:"Only rows with a higher commit_number, which is added to each. --cursor is simpler." placeholder:"N" xor:"what"`
	// Insecure reaches a PostgreSQL server that has no certificate to verify; no gain in speed was measured. It is off
	// because the password and the bills could go to an impostor. Turn it on only on a private network. See
	// journal/110-opening-the-billing-database.md.
	Insecure bool `help:"Allow a PostgreSQL server other than loopback without verified TLS."`
}

func (cmd *billsCmd) checkFlags() error {
	if cmd.streams() {
		if err := cmd.checkStreamFlags(); err != nil {
			return err
		}
	}
	if cmd.Explain && cmd.Tenant == "" {
		return usagef("--explain needs --tenant")
	}
	if cmd.Lines && (cmd.Windows || cmd.Unresolved || cmd.Explain) {
		return usagef("--lines is for rows and adjustments, and not for --windows, --unresolved or --explain")
	}
	if cmd.To != event.Unset && cmd.To < cmd.From {
		return usagef("--to is before --from")
	}
	return cmd.checkDB(cmd.Insecure)
}

// listing is one run of the command.
type listing struct {
	*billsCmd
	db           *billdb.DB
	out          *recordWriter
	pin          billdb.Pin
	lines        *billdb.LineReader
	atFirstLevel bool // as billdb.DB.AtFirstLevel, and no open row has further sizes
	// One reading divides closed from open, so a window that closes meanwhile is printed once.
	closed billdb.Closed
	end    event.Time    // of the closed windows to print
	open   []billing.Row // if Provisional
	notes  []string      // for standard error
}

func (cmd *billsCmd) Run(ctx context.Context, c *console) error {
	if cmd.streams() {
		return cmd.printStream(ctx, c)
	}
	db, err := billdb.OpenExisting(ctx, cmd.DB)
	if err != nil {
		return err
	}
	defer func() { _ = db.Close() }()
	jsonLines := cmd.JSON || cmd.Format != nil && *cmd.Format == "jsonl"
	l := &listing{billsCmd: cmd, db: db, lines: db.LineReader(), out: newRecordWriter(c.Out, jsonLines)}
	if err := l.begin(ctx); err != nil {
		return err
	}
	if err := l.noteDoubts(ctx); err != nil {
		return err
	}
	switch {
	case cmd.Windows:
		err = l.printWindows(ctx)
	case cmd.Adjustments:
		err = l.printAdjustments(ctx)
	case cmd.Unresolved:
		err = l.printUnresolved(ctx)
	case cmd.Explain:
		err = l.printStays(ctx, c.Err)
	default:
		err = l.printBills(ctx)
	}
	if errors.Is(err, billdb.ErrBehind) && cmd.To == event.Unset {
		_, err = fmt.Fprintln(c.Err, "no rows yet:", err)
	}
	if err != nil {
		return l.withLeftOut(ctx, err)
	}
	if err := l.out.flush(); err != nil {
		return err
	}
	for _, note := range l.notes {
		fmt.Fprintln(c.Err, "plimsoll:", note)
	}
	return nil
}

// withLeftOut keeps a follower that must start again from refunding the windows that the database never had.
func (l *listing) withLeftOut(ctx context.Context, err error) error {
	if _, lost := errors.AsType[*billdb.LostRowsError](err); !lost {
		return err
	}
	first, failure := l.db.LeftOutBefore(ctx)
	if failure != nil || first == event.Unset {
		return cmp.Or(failure, err)
	}
	return fmt.Errorf("%w, but only for the windows from %v on: `plimsoll tally --from` left out the earlier ones, so keep what you have charged for those", err, first)
}

func (l *listing) begin(ctx context.Context) (err error) {
	if err := l.db.Check(ctx); err != nil {
		return err
	}
	now, drafted := event.Time(time.Now().UnixMicro()), event.Unset
	if l.Provisional {
		if drafted, err = l.db.ProvisionalThrough(ctx); err != nil { // first, so that the rows reach at least as far
			return err
		}
		if l.open, err = l.db.Provisional(ctx); err != nil {
			return err
		}
	}
	if l.closed, err = l.db.BeginListing(ctx); err != nil {
		return err
	}
	if l.pin, err = l.db.Pinned(ctx); err != nil {
		return err
	}
	if l.atFirstLevel, err = l.db.AtFirstLevel(ctx); err != nil {
		return err
	}
	l.atFirstLevel = l.atFirstLevel && !slices.ContainsFunc(l.open, func(r billing.Row) bool { return r.SizesUS != nil })
	last := l.closedThrough()
	if l.Tenant == "" && !l.Windows {
		last = l.closed.Tenants.Through
	}
	l.end = max(min(cmp.Or(l.To, last), last), event.Unset+1)
	if err := l.checkCommitNumber(now); err != nil {
		return err
	}
	if l.To != event.Unset && !l.Provisional {
		return l.checkRange(ctx)
	}
	if window := l.pin.Window(); window > 0 {
		l.From = core.Ceiling(l.From, window) // the same windows start in the range
	}
	if err := l.checkLeftOut(ctx); err != nil || !l.Provisional {
		return err
	}
	return l.checkProvisionalReach(drafted, now)
}

// closedThrough is the end of the last window that has all the rows asked for.
func (l *listing) closedThrough() event.Time {
	if l.Tenant == "" || l.Windows {
		return l.closed.Whole
	}
	return l.closed.Tenants.Of(l.Tenant)
}

func (l *listing) isClosed(r *billing.Row) bool { return r.Start < l.closed.Tenants.Of(r.Tenant) }

// checkRange refuses a range whose rows would not add up to its usage.
func (l *listing) checkRange(ctx context.Context) error {
	const instead = "leave out --to for what is closed, or add --provisional"
	closed := l.closedThrough()
	if closed == event.Unset {
		return errors.New("no window is closed yet; " + instead)
	}
	window := l.pin.Window()
	for _, edge := range []struct {
		flag string
		at   event.Time
	}{{"--to", l.To}, {"--from", l.From}} {
		if start := edge.at.Window(window); start != edge.at {
			return fmt.Errorf("%s %v is inside a window, which cannot be divided; the nearest ends of windows are %v and %v", edge.flag, edge.at, start, start.Add(window))
		}
	}
	switch err := l.checkLeftOut(ctx); {
	case err != nil:
		return err
	case closed >= l.To:
		return nil
	case l.closed.Tenants.Through < l.To || l.Windows:
		return fmt.Errorf("windows are closed only through %v, which is before --to; %s", closed, instead)
	case l.Tenant == "":
		return fmt.Errorf("windows are closed for every tenant only through %v, which is before --to; give --tenant, or %s", closed, instead)
	}
	return fmt.Errorf("an absent host holds tenant %q, whose windows are closed only through %v, which is before --to; %s", l.Tenant, closed, instead)
}

func count(n uint64) exactInt { return exactInt{new(big.Int).SetUint64(n)} }

func (l *listing) printWindows(ctx context.Context) error {
	names := []string{"window_start", "window_end", "events", "moved", "digest", "losses", "closed_at", "adjustments", "unresolved", "lapsed", "ignored", "unsized"}
	if !l.atFirstLevel || len(l.pin.CloseAt) > 0 {
		names = append(names, "drops")
	}
	if len(l.pin.CloseAt) > 0 {
		names = append(names, "complete_through", "passed")
	}
	l.out.header(names...)
	for w, err := range l.db.Windows(ctx, l.From, l.end) {
		if err == nil {
			err = l.out.write(w.Start, w.End, count(w.Events), count(w.Moved), w.Digest, w.Losses, w.ClosedAt, w.Adjustments, w.Unresolved, w.Lapsed, w.Ignored, w.Unsized,
				w.Drops, w.CompleteThrough, w.Passed)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (l *listing) printBills(ctx context.Context) error {
	first := []string{"window_start", "window_end", "tenant"}
	if !l.Lines {
		first = append(first, "events")
	}
	var names []string
	if l.Provisional {
		names = append(names, "provisional")
	}
	if l.closed.ByTenant || l.AfterCommit != nil {
		names = append(names, "commit_number")
	}
	l.amountsHeader(first, names)
	write := func(r *billing.Row) error {
		var fields []any
		if l.Provisional {
			fields = append(fields, !l.isClosed(r))
		}
		return l.writeAmounts(ctx, []any{r.Start, r.End, r.Tenant, count(r.Events)}[:len(first)], r, append(fields, r.Commit)[:len(names)])
	}
	var after int64
	if l.AfterCommit != nil {
		after = *l.AfterCommit
	}
	beyond := int64(math.MaxInt64) // the first commit that --to holds back from a follower
	if l.AfterCommit != nil && l.To != event.Unset {
		var err error
		if beyond, err = l.db.FirstCommitFrom(ctx, after, l.Tenant, l.To); err != nil {
			return err
		}
	}
	for row, err := range withLines(ctx, l, l.db.RowsAfter(ctx, after, l.Tenant, l.From, l.end), func(r *billing.Row) *billing.Row { return r }) {
		switch {
		case err != nil || !l.isClosed(&row):
		case row.Commit >= beyond:
			err = fmt.Errorf("commit %d has rows from --to on, which a follower that went on from commit %d would miss; leave out either --to or --after-commit", beyond, row.Commit)
		case l.AfterCommit != nil && row.Commit > l.closed.Commit: // closed again, and a follower would skip the commits between
			err = billdb.ErrWentBack
		default:
			err = write(&row)
		}
		if err != nil {
			return err
		}
	}
	for _, row := range l.open {
		if row.Start < l.From || l.isClosed(&row) || row.Start >= cmp.Or(l.To, event.MaxTime) || !l.wants(row.Tenant) {
			continue
		}
		if err := write(&row); err != nil {
			return err
		}
	}
	return nil
}

func (l *listing) wants(tenant string) bool { return l.Tenant == "" || tenant == l.Tenant }

func (l *listing) printAdjustments(ctx context.Context) error {
	l.amountsHeader([]string{"window_start", "for_window_start", "tenant"}, nil)
	for a, err := range withLines(ctx, l, l.db.Adjustments(ctx, l.Tenant, l.From, l.end), func(a *billdb.Adjustment) *billing.Row { return &a.Row }) {
		if err == nil && l.isClosed(&a.Row) {
			err = l.writeAmounts(ctx, []any{a.Start, a.For, a.Tenant}, &a.Row, nil)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (l *listing) printUnresolved(ctx context.Context) error {
	l.out.header("window_start", "for_window_start", "reason", "tenant", "sandbox", "cell", "detail")
	for u, err := range l.db.UnresolvedAbout(ctx, l.Tenant, l.From, l.end) {
		if err == nil {
			err = l.out.write(u.Start, u.For, string(u.Reason), u.Tenant, u.Sandbox, u.Cell, u.Detail)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (l *listing) printStays(ctx context.Context, progress io.Writer) error {
	stays, err := l.explain(ctx, progress)
	if err != nil {
		return err
	}
	if err := l.checkExplained(ctx, stays); err != nil {
		return err
	}
	names := []string{"tenant", "sandbox", "cell", "host", "from", "to", "began", "ended", "running_us", "vcpu_milli_us", "memory_mib_us"}
	l.out.header(append(names, l.ifSized("sizes_us", "sizes", "dimensions")...)...)
	for _, s := range stays {
		err := l.out.write(l.Tenant, s.Sandbox, l.pin.Cells[s.Cell].Name, s.Name, s.From, s.To, s.Began.String(), s.Ended,
			exactInt{s.Running.Big()}, exactInt{s.Sized[rules.VCPU].Big()}, exactInt{s.Sized[rules.Memory].Big()},
			sums(s.SizesTimes(s.Running)), sums(s.SizesTimes(billing.Sum{1})), object(s.Dimensions.Map()))
		if err != nil {
			return err
		}
	}
	return nil
}

// explain waits for a running biller to save the stays of the windows that it has closed. With a large state that takes minutes.
func (l *listing) explain(ctx context.Context, progress io.Writer) ([]billing.Stay, error) {
	const brief, longest, pause = 10 * time.Second, 10 * time.Minute, 100 * time.Millisecond
	if l.From >= l.closedThrough() {
		return nil, nil
	}
	options := billing.Options{Cells: len(l.pin.Cells), Window: l.pin.Window(), Spread: spread.Tasks, Workers: runtime.GOMAXPROCS(0)}
	for began, told := time.Now(), false; ; clock.Sleep(ctx, pause+time.Since(began)/100) {
		stays, err := l.db.Explain(ctx, options, l.Tenant, l.From, l.end)
		lag, lags := errors.AsType[*billdb.LagError](err)
		if !lags || time.Since(began) > longest {
			return stays, err
		}
		if time.Since(began) <= brief {
			continue
		}
		if runs, _ := vigil.AnyIsRunning(ctx, l.db); !runs { // a role that cannot tell gets the refusal
			return nil, err
		}
		if !told {
			told = true
			fmt.Fprintf(progress, "plimsoll: the biller has saved stays only up to %v; waiting for its next save, which comes within minutes\n", lag.AsOf)
		}
	}
}
