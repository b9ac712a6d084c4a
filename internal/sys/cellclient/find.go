package cellclient

import (
	"context"
	"net/http"
	"slices"
	"sync"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/sys/roster"
)

// Cell returns the id of the client's cell, which is zero until the replicas have settled it.
func (c *Client) Cell() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.roster.Cell()
}

// Replicas returns the known replicas, in the order in which a call tries them.
func (c *Client) Replicas() []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	addrs := c.roster.Addrs()
	first := max(slices.Index(addrs, c.preferred), 0)
	return slices.Concat(addrs[first:], addrs[:first])
}

// Most reports whether so many replicas are a majority.
func (c *Client) Most(replicas int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return 2*replicas > c.roster.Size()
}

// Heard is roster.Roster.Heard. Its error has no code, so the caller tries another replica.
func (c *Client) Heard(addr string, answer roster.Answer) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.roster.Heard(addr, answer)
}

func (c *Client) prefer(addr string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.preferred = addr
}

// PassOver has the next call begin with the replica after the one that last answered.
func (c *Client) PassOver() {
	c.mu.Lock()
	last := c.preferred
	c.mu.Unlock()
	c.beginAfter(last)
}

func (c *Client) beginAfter(addr string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if addrs := c.roster.Addrs(); len(addrs) > 0 {
		c.preferred = addrs[(slices.Index(addrs, addr)+1)%len(addrs)]
	}
}

func (c *Client) settle() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.roster.Settle()
}

// Find asks the given addresses for their cell, unless that is settled. It fails, with cell.Conflict, only if they
// belong to several, or all to a cell of another name. If too few answer, the cell stays unsettled.
func (c *Client) Find(ctx context.Context) error {
	// The first answer earns the addresses that failed before it a second try.
	if c.Cell() == 0 && c.survey(ctx) && c.Cell() == 0 {
		c.survey(ctx)
	}
	if err := c.settle(); roster.Mistaken(err) {
		return cell.Errorf(cell.Conflict, "%v", err)
	}
	return nil
}

// survey probes every address at once until the cell is settled, and reports whether any named a cell.
func (c *Client) survey(ctx context.Context) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	addrs := c.Replicas()
	cells := make([]uint64, len(addrs))
	var probes sync.WaitGroup
	for i, addr := range addrs {
		probes.Go(func() {
			answer, _ := c.probe(ctx, addr)
			if ctx.Err() != nil {
				return
			}
			cells[i] = answer.Cell
			if c.Heard(addr, answer) == nil && answer.Cell != 0 {
				c.prefer(addr)
			}
			if c.Cell() != 0 {
				cancel()
			}
		})
	}
	probes.Wait()
	return slices.Max(cells) != 0
}

// probe checks that a replica is awake, and asks whose it is.
func (c *Client) probe(ctx context.Context, addr string) (roster.Answer, error) {
	ctx, cancel := context.WithTimeout(ctx, silenceLimit)
	defer cancel()
	var status cell.Status
	if err := c.net.Call(ctx, addr, http.MethodGet, "/v1/status", nil, &status); err != nil {
		return roster.Answer{}, err
	}
	return roster.Answer{Cell: status.CellID, Name: status.Cell, Members: status.Replicas}, nil
}
