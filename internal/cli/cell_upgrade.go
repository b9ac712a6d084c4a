package cli

import (
	"context"
	"fmt"
	"net/http"
	"strings"

	"github.com/larchpoint/plimsoll/cell"
)

type cellUpgradeCmd struct{ storeFlags }

func (cmd *cellUpgradeCmd) Run(ctx context.Context, c *console) error {
	var status cell.Status
	if err := cmd.call(ctx, c, http.MethodGet, "/v1/status", nil, &status); err != nil {
		return err
	}
	if status.Level < cell.HighestLevel { // an old leader would raise the cell to its own highest level, for good
		if err := cmd.refuseOldReplicas(ctx, c, status.Level); err != nil {
			return err
		}
	}
	var upgrade cell.Upgrade
	switch err := cmd.call(ctx, c, http.MethodPost, "/v1/cell/upgrade", nil, &upgrade); {
	case err != nil:
		return err
	case upgrade.Level < cell.HighestLevel:
		return cell.Errorf(cell.Conflict, "the cell is at level %d, the highest that its leader knew: run this again", upgrade.Level)
	case upgrade.From == upgrade.Level:
		_, err = fmt.Fprintf(c.Out, "Cell %s is already at level %d.\n", status.Cell, upgrade.Level)
		return err
	}
	_, err := fmt.Fprintf(c.Out, "Cell %s is at level %d, for good. Upgrade the agents next.\n", status.Cell, upgrade.Level)
	return err
}

// refuseOldReplicas names any that keep a cell at its level.
func (cmd *cellUpgradeCmd) refuseOldReplicas(ctx context.Context, c *console, level int) error {
	var all struct{ Replicas []cell.Status }
	if err := cmd.call(ctx, c, http.MethodGet, "/v1/replicas", nil, &all); err != nil {
		return err
	}
	var obstacles []string
	for _, r := range all.Replicas {
		if r.Role != cell.NoAnswer && r.ReplicaLevel < cell.HighestLevel {
			obstacles = append(obstacles, fmt.Sprintf("replica %s has not stated level %d, so upgrade it", r.Replica, cell.HighestLevel))
		}
	}
	if len(obstacles) == 0 {
		return nil
	}
	return cell.Errorf(cell.Conflict, "the cell stays at level %d: %s", level, strings.Join(obstacles, "; "))
}
