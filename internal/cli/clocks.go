package cli

import (
	"context"
	"fmt"
	"net/http"
	"time"
)

type cellAcceptClocksCmd struct{ storeFlags }

func (cmd *cellAcceptClocksCmd) Run(ctx context.Context, c *console) error {
	if err := cmd.call(ctx, c, http.MethodPost, "/v1/cell/accept-clocks", nil, nil); err != nil {
		return err
	}
	_, err := fmt.Fprintln(c.Out, "The cell clock now follows the replicas' wall clocks.")
	return err
}

// behindOrAhead puts a lag into words.
func behindOrAhead(lag time.Duration) string {
	if lag < 0 {
		return fmt.Sprint(roughly(-lag), " ahead of")
	}
	return fmt.Sprint(roughly(lag), " behind")
}
