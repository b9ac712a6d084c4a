// Package cellclient calls a cell's HTTP API on whichever of its replicas answers, and on no other cell's.
package cellclient

import (
	"context"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/sys/roster"
)

const (
	// While a call runs, its replica is asked for its status this often, and is given up if it
	// does not answer in silenceLimit. So a slow call can finish, and a frozen replica is left.
	probeEvery   = 250 * time.Millisecond
	silenceLimit = time.Second
	retryPause   = 50 * time.Millisecond
)

// Client knows a cell's replicas. It is safe for concurrent use.
type Client struct {
	net *link.Net

	mu        sync.Mutex
	roster    *roster.Roster
	preferred string // where the next call begins: usually the last to have answered
}

// New returns a client that starts from the target's addresses.
func New(net *link.Net, target roster.Target) *Client {
	return &Client{net: net, roster: roster.New(target, 0)}
}

// Call is link.Net.Call on any replica. It tries them in turn while they are unavailable, until
// ctx ends, so the request must be safe to repeat. Forbidden is final once a majority has said it,
// since one replica's certificate may be at fault. CursorExpired is final as Expiry says.
func (c *Client) Call(ctx context.Context, method, path string, in, out any) error {
	causes := map[string]string{}
	var expiry Expiry
	for {
		if err := c.Find(ctx); err != nil {
			return err
		}
		refusals, addrs := 0, c.Replicas()
		for _, addr := range addrs {
			hadTime := ctx.Err() == nil
			err := c.try(ctx, addr, method, path, in, out)
			if hadTime && ctx.Err() != nil && err != nil {
				c.beginAfter(addr) // or calls that end within silenceLimit would never leave a frozen replica
			}
			if err != nil && expiry.Settled(addrs, addr, err) {
				return expiry.Err
			}
			if code := cell.CodeOf(err); code == cell.Forbidden {
				if refusals++; c.Most(refusals) {
					return err
				}
			} else if code != cell.Unavailable && code != cell.CursorExpired {
				c.prefer(addr)
				return err
			}
			if ctx.Err() == nil || causes[addr] == "" {
				causes[addr] = err.Error()
			}
			if ctx.Err() != nil {
				break
			}
		}
		if !clock.Sleep(ctx, retryPause) {
			if expiry.Err != nil {
				return expiry.Err
			}
			distinct := slices.Compact(slices.Sorted(maps.Values(causes)))
			return cell.Errorf(cell.Unavailable, "no replica could answer: %s", strings.Join(distinct, "; "))
		}
	}
}

func (c *Client) try(ctx context.Context, addr, method, path string, in, out any) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		for clock.Sleep(ctx, probeEvery) {
			if _, err := c.probe(ctx, addr); cell.CodeOf(err) == cell.Unavailable {
				return
			}
		}
	}()
	target, err := url.Parse(path)
	if err != nil {
		return cell.Errorf(cell.Invalid, "%v", err)
	}
	get := func(path string, out any) error { return c.send(ctx, addr, http.MethodGet, path, nil, out) }
	if err := link.InTurn(method, target, get); err != nil {
		return err
	}
	return c.send(ctx, addr, method, target.String(), in, out)
}

func (c *Client) send(ctx context.Context, addr, method, path string, in, out any) error {
	answer, err := c.net.CallCell(ctx, c.Cell(), addr, method, path, in, out)
	if unusable := c.Heard(addr, answer); unusable != nil {
		return cell.Errorf(cell.Unavailable, "%v", unusable)
	}
	return err
}
