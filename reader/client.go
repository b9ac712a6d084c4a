// Package reader reads a cell: its events in commit order, and the watermarks and manifests that
// say when a window is complete. It fails over between replicas by itself.
//
// Refusals are *cell.Error. While a cell cannot answer, calls keep trying until their context ends.
package reader

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"runtime"
	"strconv"
	"strings"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/cellclient"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/sys/roster"
)

// Options says how to reach one cell.
type Options struct {
	// Cell is the cell's name. The client reads no other cell, and any one of Replicas that is up is enough.
	// With no name it reads the cell that most of Replicas belong to, and waits until it knows that.
	Cell string
	// Replicas are host:port addresses, or the paths of Unix sockets. The client learns the others, and follows the cell's membership.
	Replicas []string
	// TLSDir holds the CA and a reader's certificate. A Unix socket needs none.
	TLSDir string
	// Insecure allows TCP without TLS, as PLIMSOLL_INSECURE_LOOPBACK=true in the environment does on loopback.
	// That saves issuing certificates; a reader's gain in speed was not measured. It is off because anyone on the path
	// could then read or forge usage. Turn it on only where the network itself is private and authenticated. Runs with
	// and without TLS are in journal/182-the-figures-of-the-first-release.md.
	Insecure bool
	// Dial, if set, opens the connections.
	Dial func(ctx context.Context, addr string) (net.Conn, error)
	// Decoders is how many pages of a stream are decoded at once. The default is one for each
	// core, up to 8.
	Decoders int
	// Level is the highest level of a cell that the caller understands. The default is cell.HighestLevel. A biller
	// that has yet to learn a level's rules gives the level below. Its registration then keeps the cell at that level, and if
	// the cell is higher already, its streams end with cell.Level before the first page of the higher level.
	Level int
}

const defaultDecoders = 8

// Client reads one cell. It is safe for concurrent use.
type Client struct {
	net      *link.Net
	name     string
	cell     *cellclient.Client
	decoders int
	level    int
	open     context.Context // ends at Close
	close    context.CancelFunc
}

// Open checks the options and loads the certificates. It does not connect.
func Open(o Options) (*Client, error) {
	if len(o.Replicas) == 0 {
		return nil, errors.New("no replica address was given")
	}
	if o.Level < 0 || o.Level > cell.HighestLevel {
		return nil, fmt.Errorf("the level is %d, and this release has levels up to %d", o.Level, cell.HighestLevel)
	}
	network, err := link.New(link.Options{TLSDir: o.TLSDir, Cell: o.Cell, Insecure: o.Insecure, Dial: o.Dial})
	if err != nil {
		return nil, err
	}
	target := roster.Target{Name: o.Cell, Addrs: o.Replicas}
	c := &Client{net: network, name: o.Cell, cell: cellclient.New(network, target), decoders: o.Decoders, level: cmp.Or(o.Level, cell.HighestLevel)}
	if c.decoders <= 0 {
		c.decoders = min(runtime.GOMAXPROCS(0), defaultDecoders)
	}
	c.open, c.close = context.WithCancel(context.Background())
	return c, nil
}

// Cell returns the name that the client was opened with.
func (c *Client) Cell() string { return c.name }

// Close ends the client's streams and connections.
func (c *Client) Close() error {
	c.close()
	c.net.Client().CloseIdleConnections()
	return nil
}

func get[T any](ctx context.Context, c *Client, path string) (T, error) {
	var reply T
	err := c.cell.Call(ctx, http.MethodGet, path, nil, &reply)
	return reply, err
}

// Watermark returns the cell's present watermark and who holds it back.
func (c *Client) Watermark(ctx context.Context) (cell.Watermark, error) {
	return get[cell.Watermark](ctx, c, "/v1/watermark")
}

// Window returns the manifest of the window that begins at start.
func (c *Client) Window(ctx context.Context, start event.Time) (cell.Manifest, error) {
	return get[cell.Manifest](ctx, c, "/v1/windows/"+start.String())
}

// ResealedWindow is Window for a caller that has not closed the window. It also answers where Window
// fails with cell.Resealed.
func (c *Client) ResealedWindow(ctx context.Context, start event.Time) (cell.Manifest, error) {
	return get[cell.Manifest](ctx, c, "/v1/windows/"+start.String()+"?resealed=true")
}

// Hosts lists every epoch of every host, also those that have left.
func (c *Client) Hosts(ctx context.Context) ([]cell.Host, error) {
	reply, err := get[struct{ Hosts []cell.Host }](ctx, c, "/v1/hosts")
	return reply.Hosts, err
}

// Status returns the view of whichever replica answers, among those that belong to the cell.
func (c *Client) Status(ctx context.Context) (cell.Status, error) {
	for {
		status, err := get[cell.Status](ctx, c, "/v1/status")
		if err != nil || status.Cell != "" {
			return status, err
		}
		// An empty replica answers for its status, but not for this. The next call goes to one that did.
		if _, err := c.Watermark(ctx); err != nil {
			return cell.Status{}, err
		}
	}
}

// Readers lists the registered readers.
func (c *Client) Readers(ctx context.Context) ([]cell.Reader, error) {
	reply, err := get[struct{ Readers []cell.Reader }](ctx, c, "/v1/readers")
	return reply.Readers, err
}

// Register records how far a reader has got, and states the client's level. Retention keeps everything after the cursor.
// Readers that share a certificate must each give a cell.OwnedName, here and to Unregister, to have positions of their own.
func (c *Client) Register(ctx context.Context, name string, cursor cell.Cursor) error {
	return c.RegisterClosed(ctx, name, cursor, event.Unset)
}

// RegisterClosed is Register for a biller whose cursor may be well before the windows that it has closed.
// The cell then reports it as behind only by closedThrough. A new leader does not know that, so repeat it every few seconds.
func (c *Client) RegisterClosed(ctx context.Context, name string, cursor cell.Cursor, closedThrough event.Time) error {
	body := struct {
		Cursor        cell.Cursor `json:"cursor"`
		ClosedThrough event.Time  `json:"closed_through,omitzero"`
	}{cursor, closedThrough}
	return c.cell.Call(ctx, http.MethodPut, c.positionPath(name), body, nil)
}

// Progress tells the cell how far a registered reader that closes windows at the cutoff has taken up the log, and for how many events of
// passed hosts' backlog it has room beyond that. Repeat it every ProgressEvery while pages have a Cutoff above their Watermark.
// A cell of release 0.6 ignores the room, and gives the zero PassedBacklog.
func (c *Client) Progress(ctx context.Context, name string, cursor cell.Cursor, room int) (backlog cell.PassedBacklog, err error) {
	body := struct {
		Cursor cell.Cursor `json:"cursor"`
	}{cursor}
	path := strings.Replace(c.positionPath(name), "?", "/progress?room="+strconv.Itoa(room)+"&", 1)
	err = c.cell.Call(ctx, http.MethodPut, path, body, &backlog)
	return backlog, err
}

// ProgressEvery is how often to call Progress.
const ProgressEvery = 100 * time.Millisecond

// Unregister stops retention from waiting for a reader.
func (c *Client) Unregister(ctx context.Context, name string) error {
	return c.cell.Call(ctx, http.MethodDelete, c.positionPath(name), nil, nil)
}

// positionPath has the level and the owner in its query.
func (c *Client) positionPath(owned string) string {
	name, owner := cell.SplitOwner(owned)
	query := url.Values{"level": {strconv.Itoa(c.level)}}
	if owner != "" {
		query.Set("owner", owner)
	}
	return "/v1/readers/" + url.PathEscape(name) + "?" + query.Encode()
}
