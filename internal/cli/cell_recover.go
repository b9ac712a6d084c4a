package cli

import (
	"cmp"
	"context"
	"fmt"
	"net/http"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/store/consensus"
	"github.com/larchpoint/plimsoll/internal/store/replica"
)

type cellRecoverCmd struct {
	replicaFlags
	Watermark *event.Time `help:"The highest watermark that any reader has seen, of the cell or of any tenant, in RFC 3339. Too high delays reads, and the future is refused; too low can change a billed window. Until --confirm, give it again to raise it." placeholder:"TIME"`
	Bills     string      `help:"The second step: the database of the stopped biller, as for its --db, which says exactly what was billed." placeholder:"PATH|URL"`
	Billed    string      `help:"Only if a host asks for it: the last event of its epoch that may have been billed. Later ones land." placeholder:"HOST/EPOCH/TICKET/SEQ"`
	Confirm   bool        `help:"The last step: every host has reconnected or been adopted again, so the watermark may move."`
	NoBills   bool        `typed:"" help:"With --confirm: go on although --bills was not given, because the biller's database cannot be used."`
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
	if cmd.NoBills && !cmd.Confirm {
		return usagef("--no-bills goes only with --confirm")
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
		if err := cmd.call(ctx, c, http.MethodPost, fmt.Sprint("/v1/cell/confirm?no_bills=", cmd.NoBills), nil, nil); err != nil {
			return err
		}
		_, err := fmt.Fprintln(c.Out, "The recovery is confirmed, and the watermark may move.")
		return err
	}
	recovery := replica.Recovery{Published: *cmd.Watermark}
	m, err := cmd.begin(ctx, c)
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

// begin has the survivor start the new life. It first reads and copies all that follows any damage, which takes longer the
// larger its log is. So this goes on for as long as the survivor is at work.
func (cmd *cellRecoverCmd) begin(ctx context.Context, c *console) (consensus.Member, error) {
	for {
		m, err := cmd.ask(ctx, c, http.MethodPost, "/v1/cell/recover", replica.Recovery{Published: *cmd.Watermark, Force: cmd.Force})
		if cell.CodeOf(err) != cell.Unavailable || !cmd.answers(ctx) {
			return m, err
		}
		c.Log.Info("still recovering", "progress", err)
	}
}
