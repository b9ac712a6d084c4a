package reader

import (
	"context"
	"net/http"

	"github.com/larchpoint/plimsoll/cell"
)

// Names returns what some events that have been read are called, as `cell recover --bills` needs
// them. The request, as JSON, must be under 64 KiB.
func (c *Client) Names(ctx context.Context, request cell.NamesRequest) (cell.Names, error) {
	var names cell.Names
	err := c.cell.Call(ctx, http.MethodPost, "/v1/names", request, &names)
	return names, err
}
