package reader

import (
	"context"
	"net/http"
	"net/url"
)

// MarkDropped tells a cell that the biller of that name is about to stop reading it for good. The cell then
// refuses new hosts. It fails with cell.Conflict while any host has not left. Unless the caller is an operator, it fails
// with cell.Forbidden if the biller has registered no closed window, if any other reader than an archiver is registered,
// or if the cell has never had a host.
func (c *Client) MarkDropped(ctx context.Context, name string) error {
	return c.cell.Call(ctx, http.MethodPut, "/v1/readers/"+url.PathEscape(name)+"/dropped", nil, nil)
}
