package reader

import (
	"context"
	"net/http"

	"github.com/larchpoint/plimsoll/cell"
)

// Witness asks what the cell knows of billing databases, and may tell it of one.
func (c *Client) Witness(ctx context.Context, request cell.WitnessRequest) (t cell.Testimony, err error) {
	err = c.cell.Call(ctx, http.MethodPost, "/v1/databases", request, &t)
	if cell.CodeOf(err) == cell.NotFound { // a replica of release 0.5 knows only the readers
		return get[cell.Testimony](ctx, c, "/v1/readers")
	}
	return t, err
}
