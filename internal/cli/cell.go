package cli

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/store/consensus"
	"github.com/larchpoint/plimsoll/internal/store/replica"
)

// patience is how long a command waits for one answer, elections included.
const patience = 15 * time.Second

type cellInitCmd struct {
	storeFlags
	Name    string        `required:"" help:"The cell's name."`
	Window  time.Duration `default:"1h" help:"The billing window: a whole number of seconds that divides a day."`
	Timeout time.Duration `default:"30s" help:"How long to wait for the replicas."`
}

func checkCell(name string, window time.Duration, replicas int) error {
	return usage(consensus.Founding{Name: name, Window: window, Members: make([]consensus.Member, replicas)}.Check())
}

func (cmd *cellInitCmd) checkFlags() error {
	if err := checkCell(cmd.Name, cmd.Window, len(cmd.Store)); err != nil {
		return err
	}
	return checkPositive("--timeout", cmd.Timeout)
}

func (cmd *cellInitCmd) Run(ctx context.Context, c *console) error { return cmd.found(ctx, c, nil) }

func (cmd *cellInitCmd) found(ctx context.Context, c *console, approve replica.Approval) error {
	network, err := cmd.net()
	if err != nil {
		return err
	}
	ctx, done := c.patiently(ctx, cmd.Timeout, cmd.Store...)
	err = replica.FoundIf(ctx, network, cmd.Store, cmd.Name, cmd.Window, approve)
	if done(); err != nil {
		return err
	}
	_, err = fmt.Fprintf(c.Out, "Cell %s is serving. Replicas: %d. Window: %v.\n", cmd.Name, len(cmd.Store), cmd.Window)
	return err
}

// replicaFlags name one replica of a cell.
type replicaFlags struct {
	storeFlags
	Replica string `required:"" help:"The replica, as host:port." placeholder:"ADDR"`
}

func (f *replicaFlags) checkFlags() error { return checkHostPort("--replica", f.Replica) }

func (f *replicaFlags) checkConfig() error {
	return f.allow(append([]string{f.Replica}, f.Store...)...)
}

// ask calls the named replica itself.
func (f *replicaFlags) ask(ctx context.Context, c *console, method, path string, in any) (m consensus.Member, err error) {
	network, err := f.net()
	if err != nil {
		return m, err
	}
	ctx, done := c.patiently(ctx, patience, f.Replica)
	defer done()
	err = replica.Ask(ctx, network, f.Replica, method, path, in, &m)
	return m, err
}

type cellAddCmd struct {
	replicaFlags
	// Spare lets a cell of three outlive a second failure, a minute after the first, with no command. It is off because
	// the usual addition is a voter. Turn it on where a dead machine may wait for hours. See journal/400-spare-replicas.md.
	Spare bool `help:"Add a spare, which follows the log and votes only in place of a voter that has been dead for a minute."`
}

func (cmd *cellAddCmd) Run(ctx context.Context, c *console) error {
	m, err := cmd.ask(ctx, c, http.MethodGet, "/v1/cell/member", nil)
	if err != nil {
		return fmt.Errorf("start `plimsoll store` with an empty directory at %s first: %w", cmd.Replica, err)
	}
	var status cell.Status
	if err := cmd.call(ctx, c, http.MethodGet, "/v1/status", nil, &status); err != nil {
		return err
	}
	if m.Identity.Cell != 0 && status.CellID != 0 && m.Identity.Cell != status.CellID {
		return fmt.Errorf("%s belongs to another cell, %q", cmd.Replica, m.Identity.Name)
	}
	if err := consensus.CheckLevel(cmd.Replica, m.Level, status.Level); err != nil {
		return err
	}
	if err := consensus.CheckSpares(status.Level); err != nil && cmd.Spare {
		return err
	}
	var leader consensus.Member
	// A copy can take hours, so go on for as long as the answer changes.
	for last := ""; ; {
		err := cmd.call(ctx, c, http.MethodPost, "/v1/cell/add", replica.Change{Replica: m.Addr, Spare: cmd.Spare}, &leader)
		if err == nil {
			break
		}
		if cell.CodeOf(err) != cell.Unavailable || ctx.Err() != nil || err.Error() == last {
			return err
		}
		last = err.Error()
		c.Log.Info("still adding", "progress", last)
	}
	kind := "voting"
	if cmd.Spare {
		kind = "spare"
	}
	_, err = fmt.Fprintf(c.Out, "%s is a %s replica of cell %s. Voting replicas: %d.\n", m.Addr, kind, leader.Identity.Name, leader.Voters)
	return err
}

type cellRemoveCmd struct {
	replicaFlags
	// Force shrinks a cell below three voters, and has no gain to measure. It is off because the loss of one more
	// replica then stops the cell. Turn it on only to take a cell apart, or where no replacement can be added first.
	// No journal entry covers the choice; removal itself is in journal/136-a-replaced-disk-leaves-at-once.md.
	Force bool `help:"Go on even if fewer than three voting replicas are left, so that the loss of any one stops the cell."`
}

func (cmd *cellRemoveCmd) Run(ctx context.Context, c *console) error {
	var leader consensus.Member
	if err := cmd.call(ctx, c, http.MethodPost, "/v1/cell/remove", replica.Change{Replica: cmd.Replica, Force: cmd.Force}, &leader); err != nil {
		return err
	}
	_, err := fmt.Fprintf(c.Out, "%s is out of cell %s. Voting replicas: %d.\n", cmd.Replica, leader.Identity.Name, leader.Voters)
	return err
}

type cellVouchCmd struct{ replicaFlags }

func (cmd *cellVouchCmd) Run(ctx context.Context, c *console) error {
	if _, err := cmd.ask(ctx, c, http.MethodPost, "/v1/cell/vouch", nil); err != nil {
		return err
	}
	_, err := fmt.Fprintf(c.Out, "%s takes its disk to be current.\n", cmd.Replica)
	return err
}

type cellRecoverCmd struct {
	replicaFlags
	Watermark *event.Time `help:"The highest watermark that any reader has seen, of the cell or of any tenant, in RFC 3339. Too high delays reads, and the future is refused; too low can change a billed window. Until --confirm, give it again to raise it." placeholder:"TIME"`
	Bills     string      `help:"The second step: the database of the stopped biller, as for its --db, which says exactly what was billed." placeholder:"PATH|URL"`
	Billed    string      `help:"Only if a host asks for it: the last event of its epoch that may have been billed. Later ones land." placeholder:"HOST/EPOCH/TICKET/SEQ"`
	Confirm   bool        `help:"The last step: every host has reconnected or been adopted again, so the watermark may move."`
	// Force is the last way to land what hosts still keep, and has no gain to measure. It is off because windows then
	// close without the hosts that the replica had not heard of, unless an operator brings them back. Turn it on only
	// with no other disk and no archive. See journal/bugs/bug-247-a-survivor-with-no-log.md.
	Force bool `help:"With --watermark: go on even if the replica has not finished copying the log, or has no room for the events after its damage. Only if there is no other disk and no archive."`
	restoreFlags
}

func (cmd *cellRecoverCmd) checkFlags() error {
	steps := 0
	for _, given := range []bool{cmd.From != "", cmd.Watermark != nil, cmd.Bills != "", cmd.Billed != "", cmd.Confirm} {
		if given {
			steps++
		}
	}
	if steps != 1 {
		return usagef("give --watermark to start a recovery, then --bills, and then --confirm to end it; if no disk is left, begin with --from")
	}
	if cmd.Force && cmd.Watermark == nil {
		return usagef("--force goes only with --watermark")
	}
	if cmd.From != "" {
		return cmd.checkRestore(cmd.Insecure)
	}
	if cmd.Bills != "" {
		db := dbFlags{DB: cmd.Bills}
		if err := db.checkDB(cmd.Insecure); err != nil {
			return err
		}
		cmd.Bills = db.DB
	}
	return cmd.replicaFlags.checkFlags()
}

func (cmd *cellRecoverCmd) checkConfig() error {
	if cmd.From != "" {
		return nil
	}
	return cmd.replicaFlags.checkConfig()
}

func (cmd *cellRecoverCmd) Run(ctx context.Context, c *console) error {
	if cmd.From != "" {
		return cmd.restore(ctx, c, cmd.Insecure)
	}
	if cmd.Billed != "" {
		return cmd.giveWord(ctx, c)
	}
	if cmd.Bills != "" {
		return cmd.giveBills(ctx, c)
	}
	if cmd.Confirm {
		if err := cmd.call(ctx, c, http.MethodPost, "/v1/cell/confirm", nil, nil); err != nil {
			return err
		}
		_, err := fmt.Fprintln(c.Out, "The recovery is confirmed, and the watermark may move.")
		return err
	}
	recovery := replica.Recovery{Published: *cmd.Watermark}
	m, err := cmd.ask(ctx, c, http.MethodPost, "/v1/cell/recover", replica.Recovery{Published: recovery.Published, Force: cmd.Force})
	if err != nil {
		return err
	}
	if len(m.Identity.Earlier) > 0 && m.Identity.Published < *cmd.Watermark { // the recovery had begun, with a lower one
		if err := cmd.call(ctx, c, http.MethodPost, "/v1/cell/correct", recovery, nil); err != nil {
			return err
		}
	}
	_, err = fmt.Fprintf(c.Out, "Cell %s starts again from %s. Empty replicas at its other addresses join by themselves.\n"+
		"Now stop the billers, and run:\n  plimsoll cell recover --store %[2]s --replica %[2]s --bills DB\n"+
		"Once every host has reconnected or been adopted again, run:\n  plimsoll cell recover --store %[2]s --replica ADDR --confirm\n",
		m.Identity.Name, cmp.Or(m.Addr, cmd.Replica))
	return err
}
