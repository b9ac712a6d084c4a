package reader

import (
	"context"
	"net/http"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/sys/cellclient"
)

// Names returns what some events that have been read are called, as `cell recover --bills` needs
// them. The request, as JSON, must be under 64 KiB.
func (c *Client) Names(ctx context.Context, request cell.NamesRequest) (cell.Names, error) {
	return cellclient.Hedge[cell.Names](ctx, c.cell, http.MethodPost, "/v1/names", request)
}
