package cli

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/store/consensus"
	"github.com/larchpoint/plimsoll/internal/store/replica"
)

// patience is how long a command waits for one answer, elections included.
const patience = 15 * time.Second

type cellInitCmd struct {
	storeFlags
	Name    string        `help:"The cell's name, if --store has none. Give each cell its own."`
	Window  time.Duration `default:"1h" help:"The billing window: a whole number of seconds that divides a day."`
	Timeout time.Duration `default:"30s" help:"How long to wait for the replicas."`
}

func checkCell(name string, window time.Duration, replicas int) error {
	return usage(consensus.Founding{Name: name, Window: window, Members: make([]consensus.Member, replicas)}.Check())
}

func (cmd *cellInitCmd) checkFlags() error {
	switch cmd.Name = cmp.Or(cmd.Name, cmd.Store.Name); {
	case cmd.Name == "":
		return usagef("the cell needs a name: give --store NAME=%v", cmd.Store)
	case cmd.Store.Name != "" && cmd.Store.Name != cmd.Name:
		return usagef("--name is %q, and --store names %q", cmd.Name, cmd.Store.Name)
	}
	cmd.Store.Name = cmd.Name
	if err := checkCell(cmd.Name, cmd.Window, len(cmd.Store.Addrs)); err != nil {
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
	ctx, done := c.patiently(ctx, cmd.Timeout, cmd.Store.Addrs...)
	err = replica.FoundIf(ctx, network, cmd.Store.Addrs, cmd.Name, cmd.Window, approve)
	if done(); err != nil {
		return err
	}
	_, err = fmt.Fprintf(c.Out, "Cell %s is serving. Replicas: %d. Window: %v.\n", cmd.Name, len(cmd.Store.Addrs), cmd.Window)
	return err
}

// replicaFlags name one replica of a cell.
type replicaFlags struct {
	storeFlags
	Replica string `required:"" help:"The replica, as host:port." placeholder:"ADDR"`
}

func (f *replicaFlags) checkFlags() error { return checkHostPort("--replica", f.Replica) }

func (f *replicaFlags) checkConfig() error {
	return f.allow(append([]string{f.Replica}, f.Store.Addrs...)...)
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

// answers reports whether the named replica is running.
func (f *replicaFlags) answers(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	network, err := f.net()
	return err == nil && network.Call(ctx, f.Replica, http.MethodGet, "/v1/cell/member", nil, nil) == nil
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
		// The answer also changes as the cell's log grows.
		if _, dead := cmd.ask(ctx, c, http.MethodGet, "/v1/cell/member", nil); dead != nil {
			return fmt.Errorf("%s has stopped while it copied the log, so start it and run this again: %w", cmd.Replica, dead)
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
