// Package cellclient calls a cell's HTTP API on whichever replica answers.
package cellclient

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/link"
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

	mu       sync.Mutex
	replicas []string // the one to try first is in front
	asked    bool     // a replica has been asked for the others
}

// New returns a client that starts from the given replicas.
func New(net *link.Net, replicas []string) *Client {
	return &Client{net: net, replicas: slices.Clone(replicas)}
}

// Replicas returns the known replicas, the last to have answered first.
func (c *Client) Replicas() []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.replicas)
}

// Learn adds replicas that the client did not know.
func (c *Client) Learn(replicas []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, addr := range replicas {
		if addr != "" && !slices.Contains(c.replicas, addr) {
			c.replicas = append(c.replicas, addr)
		}
	}
}

// Call is link.Net.Call on any replica. It tries them in turn while they are unavailable, until
// ctx ends, so the request must be safe to repeat. Forbidden is final once a majority has said it,
// since one replica's certificate may be at fault.
func (c *Client) Call(ctx context.Context, method, path string, in, out any) error {
	causes := map[string]string{}
	for {
		refusals := 0
		for _, addr := range c.Replicas() {
			err := c.try(ctx, addr, method, path, in, out)
			if code := cell.CodeOf(err); code == cell.Forbidden {
				if refusals++; 2*refusals > len(c.Replicas()) {
					return err
				}
			} else if code != cell.Unavailable {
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
			distinct := slices.Compact(slices.Sorted(maps.Values(causes)))
			return cell.Errorf(cell.Unavailable, "no replica could answer: %s", strings.Join(distinct, "; "))
		}
	}
}

func (c *Client) prefer(addr string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	i := slices.Index(c.replicas, addr)
	c.replicas[0], c.replicas[i] = addr, c.replicas[0]
}

func (c *Client) try(ctx context.Context, addr, method, path string, in, out any) error {
	c.mu.Lock()
	asked := c.asked
	c.mu.Unlock()
	if !asked {
		if err := c.probe(ctx, addr); cell.CodeOf(err) == cell.Unavailable {
			return err
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		for {
			if !clock.Sleep(ctx, probeEvery) {
				return
			}
			if cell.CodeOf(c.probe(ctx, addr)) == cell.Unavailable {
				return
			}
		}
	}()
	return c.net.Call(ctx, addr, method, path, in, out)
}

// probe checks that a replica is awake, and learns its peers.
func (c *Client) probe(ctx context.Context, addr string) error {
	ctx, cancel := context.WithTimeout(ctx, silenceLimit)
	defer cancel()
	var status cell.Status
	if err := c.net.Call(ctx, addr, http.MethodGet, "/v1/status", nil, &status); err != nil {
		return err
	}
	c.Learn(status.Replicas)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.asked = c.asked || len(status.Replicas) > 0
	return nil
}
