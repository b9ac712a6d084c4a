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
	var upgrade cell.Upgrade
	switch err := cmd.call(ctx, c, http.MethodPost, "/v1/cell/upgrade", nil, &upgrade); {
	case cell.CodeOf(err) == cell.NotFound: // the replica that was asked, or its leader, knows no levels
		return cmd.nameOldReplicas(ctx, c, err)
	case err != nil:
		return err
	case upgrade.From == upgrade.Level:
		_, err = fmt.Fprintf(c.Out, "Cell %s is already at level %d.\n", status.Cell, upgrade.Level)
		return err
	}
	_, err := fmt.Fprintf(c.Out, "Cell %s is at level %d, for good. Upgrade the agents next, and then the daemons.\n", status.Cell, upgrade.Level)
	return err
}

// nameOldReplicas explains a refusal that came from a replica too old to name the others.
func (cmd *cellUpgradeCmd) nameOldReplicas(ctx context.Context, c *console, refusal error) error {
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
		return refusal
	}
	return cell.Errorf(cell.Conflict, "the cell stays at level %d: %s", cell.FirstLevel, strings.Join(obstacles, "; "))
}
