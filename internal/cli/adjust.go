package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/big"
	"net/http"
	"os/user"
	"slices"
	"strings"
	"time"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/format/amendment"
	"github.com/larchpoint/plimsoll/internal/sys/roster"
)

type adjustCmd struct {
	Store []cellTargets `required:"" sep:"none" help:"The cell that takes the amendments, as NAME=host:port,host:port. With --void, repeat it for each cell, or separate cells by semicolons." placeholder:"NAME=ADDRS"`
	netFlags
	dbFlags
	ID     string `name:"id" typed:"" required:"" help:"A name for this amendment, such as a ticket's. Repeating the command under the same id counts once."`
	Tenant string `typed:"" required:"" help:"Whose bill to amend."`
	Reason string `typed:"" required:"" help:"Why. It is kept with your name." placeholder:"TEXT"`

	Void     bool       `typed:"" help:"Take back all that --sandbox was charged between --from and --to."`
	Sandbox  string     `typed:"" help:"With --void: the sandbox."`
	From     event.Time `typed:"" help:"With --void: where it begins." placeholder:"TIME"`
	To       event.Time `typed:"" help:"With --void: where it ends. The bills must be proven that far." placeholder:"TIME"`
	TimeOnly bool       `typed:"" help:"With --void: leave the sandbox's meters charged, as when the cells no longer retain its events."`

	Credit    []string   `typed:"" sep:"none" help:"An amount to take off: running_us, vcpu_milli_us, memory_mib_us, sizes_us.NAME or values.NAME. Time may be a duration, as in sizes_us.gpu=90m. Repeat it for each amount." placeholder:"AMOUNT=N"`
	Dimension []string   `typed:"" sep:"none" help:"With --credit: a dimension of the line to take it off. Repeat it for each." placeholder:"NAME=TEXT"`
	For       event.Time `typed:"" help:"With --credit: the start of the closed window that it corrects." placeholder:"TIME"`

	Undo   string `typed:"" help:"Reverse the void or credit with this id." placeholder:"ID"`
	Row    string `typed:"" help:"Needed after a recovery or a cell's drop, to amend an earlier window. For a new amendment, give next. To repeat one that was lost, give the window_start that it first had." placeholder:"next|TIME"`
	DryRun bool   `help:"Print the amounts, and change nothing."`
	JSON   bool   `name:"json" help:"Print JSON Lines, and not CSV."`

	request  bills.Amendment // as the flags give it
	firstRow event.Time      // from --row, for a repeat
}

func (cmd *adjustCmd) checkFlags() error {
	a := &cmd.request
	*a = bills.Amendment{ID: cmd.ID, Tenant: cmd.Tenant, Reason: cmd.Reason, Undoes: cmd.Undo}
	credits := len(cmd.Credit) > 0
	switch {
	case len(slices.DeleteFunc([]bool{cmd.Void, credits, cmd.Undo != ""}, func(given bool) bool { return !given })) != 1:
		return usagef("give exactly one of --void, --credit and --undo")
	case cmd.Void && (cmd.Sandbox == "" || cmd.From == event.Unset || cmd.To == event.Unset):
		return usagef("--void needs --sandbox, --from and --to")
	case !cmd.Void && (cmd.Sandbox != "" || cmd.From != event.Unset || cmd.To != event.Unset || cmd.TimeOnly):
		return usagef("--sandbox, --from, --to and --time-only go only with --void")
	case credits && cmd.For == event.Unset:
		return usagef("--credit needs --for, the start of the window that it corrects")
	case !credits && (cmd.For != event.Unset || len(cmd.Dimension) > 0):
		return usagef("--for and --dimension go only with --credit")
	case cmd.Undo == cmd.ID:
		return usagef("an undo is an amendment too, and needs an --id of its own")
	case cmd.Void:
		a.Void = &bills.Void{Sandbox: cmd.Sandbox, From: cmd.From, To: cmd.To, TimeOnly: cmd.TimeOnly}
	case credits:
		line, err := cmd.creditedLine()
		if err != nil {
			return err
		}
		a.Changes = []bills.Change{{For: cmd.For, Windows: 1, Lines: []bills.Line{line}}}
	}
	if err := errors.Join(amendment.CheckRequest(a), cmd.parseRow()); err != nil {
		return usage(err)
	}
	return cmd.checkDB(cmd.Insecure)
}

// creditedLine returns what --credit adds to its window, so the amounts are negative.
func (cmd *adjustCmd) creditedLine() (line bills.Line, err error) {
	line = amendment.NewLine(nil)
	if line.Dimensions, err = pairsOf("--dimension", cmd.Dimension); err != nil {
		return line, err
	}
	credits, err := pairsOf("--credit", cmd.Credit)
	for name, text := range credits {
		amount, isNumber := new(big.Int).SetString(text, 10)
		if d, err := parseDuration(text); !isNumber && err == nil && d%time.Microsecond == 0 && !strings.HasPrefix(name, "values.") {
			amount, isNumber = big.NewInt(d.Microseconds()), true
		}
		if !isNumber || amount.Sign() <= 0 {
			return line, usagef("--credit %.80s=%.80s: the amount to take off must be a whole number above 0, or for time a duration such as 90m", name, text)
		}
		if err := amendment.Set(&line.Amounts, name, amount.Neg(amount)); err != nil {
			return line, usagef("--credit: %w", err)
		}
	}
	return line, err
}

// pairsOf reads the values of a flag that takes NAME=VALUE. It returns nil if there is none.
func pairsOf(flag string, given []string) (pairs map[string]string, err error) {
	for _, pair := range given {
		name, value, found := strings.Cut(pair, "=")
		if _, twice := pairs[name]; twice || !found {
			return nil, usagef("%s %.200q: give each name once, with = and its value", flag, pair)
		}
		if pairs == nil {
			pairs = map[string]string{}
		}
		pairs[name] = value
	}
	return pairs, nil
}

func (cmd *adjustCmd) targets() []roster.Target {
	return slices.Concat(cmd.Store...)
}

func (cmd *adjustCmd) checkConfig() error {
	var addrs []string
	for _, t := range cmd.targets() {
		addrs = append(addrs, t.Addrs...)
	}
	return cmd.allow(addrs...)
}

// adjusting is one run of the command.
type adjusting struct {
	*adjustCmd
	console *console
	db      *billdb.DB
	pin     billdb.Pin
	closed  billdb.Closed
	cell    storeFlags // that takes the amendments

	lostBefore event.Time // the cells may lack amendments whose rows had closed by then
}

func (cmd *adjustCmd) Run(ctx context.Context, c *console) error {
	db, err := billdb.OpenCurrent(ctx, cmd.DB)
	if err != nil {
		return err
	}
	defer func() { _ = db.Close() }()
	run := &adjusting{adjustCmd: cmd, console: c, db: db}
	kept, err := run.begin(ctx)
	if err != nil {
		return err
	}
	billed, err := db.Amendments(ctx)
	if err != nil {
		return err
	}
	lost := amendment.Lacking(kept, billed) // as after a recovery with no bills, or if another cell took them
	earlier := slices.Concat(kept, lost)
	a, err := amendment.Retried(&cmd.request, earlier)
	if err != nil {
		return err
	}
	isRetry := a != nil
	if !isRetry {
		a = &cmd.request
		if err := run.workOut(ctx, a, earlier); err != nil {
			return err
		}
	}
	if cmd.DryRun {
		return run.report(a, isRetry, earlier)
	}
	if err := run.cell.restoreAmendments(ctx, c, lost); err != nil {
		return err
	}
	if !isRetry {
		err = run.cell.call(ctx, c, http.MethodPost, amendmentsPath, a, a)
	}
	switch {
	case cell.CodeOf(err) == cell.Unavailable:
		return fmt.Errorf("the amendment may or may not have been made, so repeat the command: %w", err)
	case err != nil:
		return err
	}
	return run.report(a, isRetry, earlier)
}

// begin reads the database's state, finds the cell that takes the amendments, and returns those that it has.
func (r *adjusting) begin(ctx context.Context) (kept []*bills.Amendment, err error) {
	if r.closed, err = r.db.Closed(ctx); err != nil {
		return nil, err
	}
	if r.pin, err = r.db.Pinned(ctx); err != nil { // second, since the biller notes the cell before it closes a window
		return nil, err
	}
	want, found := r.pin.Amending()
	if !found || r.closed.Tenants.Through == event.Unset {
		return nil, errors.New("the database has closed no window, or bills no cell, so there is nothing to amend")
	}
	targets := r.targets()
	at := slices.IndexFunc(targets, func(t roster.Target) bool { return t.Name == want.Name || t.Name == "" && len(targets) == 1 })
	if at < 0 {
		return nil, fmt.Errorf("cell %q takes this database's amendments: give it as --store %[1]s=ADDRS", want.Name)
	}
	r.cell = storeFlags{Store: cellTarget{targets[at]}, netFlags: r.netFlags}
	client, err := r.openReader(targets[at])
	if err != nil {
		return nil, err
	}
	defer func() { _ = client.Close() }()
	ctx, done := r.console.patiently(ctx, patience, targets[at].Addrs...)
	defer done()
	switch status, err := client.Status(ctx); {
	case err != nil:
		return nil, err
	case status.CellID != want.ID:
		return nil, fmt.Errorf("this database's amendments go to its cell %q, and --store gives another, which is named %q", want.Name, status.Cell)
	case status.Level < amendment.Level:
		return nil, fmt.Errorf("amendments need level %d, and cell %q is below that: raise it with `plimsoll cell upgrade`", amendment.Level, want.Name)
	}
	if len(targets) == 1 {
		r.Store[0][0].Name = want.Name // which finds it for a void's meters
	}
	page, err := client.Amendments(ctx, 0)
	r.lostBefore = page.LostBefore
	for _, c := range r.pin.Cells {
		r.lostBefore = max(r.lostBefore, c.Until)
	}
	return page.Amendments, err
}

// workOut completes a new amendment, and makes the checks that need the bills. It also makes the cell's, for --dry-run.
func (r *adjusting) workOut(ctx context.Context, a *bills.Amendment, earlier []*bills.Amendment) error {
	err := amendment.Admit(a, earlier)
	switch {
	case err != nil:
	case a.Void != nil:
		err = r.workOutVoid(ctx, a)
	case a.Undoes == "" && r.firstRow == event.Unset: // a repeat has passed these checks, and the database may be behind it
		err = r.checkCredit(ctx)
	}
	if err == nil {
		err = r.chooseRow(a)
	}
	if err != nil {
		return err
	}
	if u, err := user.Current(); err == nil && r.TLSDir == "" { // or else the cell takes the certificate's name
		a.By = u.Username
	}
	trial := *a
	trial.Due = cmp.Or(a.Due, event.MaxTime)
	return amendment.Check(&trial, r.pin.Window())
}

func (r *adjusting) checkCredit(ctx context.Context) error {
	window, closed := r.pin.Window(), r.closed.Tenants.Of(r.Tenant)
	if start := r.For.Window(window); start != r.For {
		return fmt.Errorf("--for %v is inside a window: give its start, which is %v", r.For, start)
	}
	if r.For >= closed {
		return fmt.Errorf("--for must be a closed window, and those of tenant %q are closed only through %v", r.Tenant, closed)
	}
	for _, err := range r.db.TenantRows(ctx, r.Tenant, event.Unset, r.For+1) {
		return err
	}
	return fmt.Errorf("tenant %q has no bill in the window at %v or before it: check --tenant and --for", r.Tenant, r.For)
}

func (r *adjusting) report(a *bills.Amendment, isRetry bool, earlier []*bills.Amendment) error {
	out := newRecordWriter(r.console.Out, r.JSON)
	out.header(amendmentFields...)
	if err := errors.Join(writeAmendment(out, a, r.pin.Window()), out.flush()); err != nil {
		return err
	}
	outcome := fmt.Sprintf("%q is saved. It is in the tenant's row for the window at %v, once that has closed.", a.ID, a.Due.Window(r.pin.Window()))
	if undo := amendment.UndoOf(earlier, a.ID); undo != nil {
		outcome = fmt.Sprintf("Nothing new: %q was saved, and %q has undone it. To make it again, give a new --id.", a.ID, undo.ID)
	} else if isRetry {
		outcome = "Nothing new: " + outcome
	} else if r.DryRun {
		outcome = "This is a dry run, and nothing is saved."
	} else if r.firstRow != event.Unset && r.firstRow < r.closed.Whole {
		outcome = fmt.Sprintf("%q is saved, but this database has closed the window at %v without it, and will list it as missed. "+
			"To have it in that row, restore the database again before you start any delivery.", a.ID, r.firstRow)
	}
	_, err := fmt.Fprintln(r.console.Err, outcome)
	return err
}
