package cellclient

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"sync"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/sys/release"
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

// Find asks the given addresses for their cell, unless that is settled. If too few answer, the cell stays unsettled. It fails with
// cell.Conflict if they belong to several, or all to a cell of another name, and with cell.Level if the cell is too old.
func (c *Client) Find(ctx context.Context) error {
	var named bool
	var tooOld error
	// The first answer earns the addresses that failed before it a second try.
	for try := 0; c.Cell() == 0 && (try == 0 || try == 1 && named); try++ {
		named, tooOld = c.survey(ctx)
	}
	switch err := c.settle(); {
	case roster.Mistaken(err):
		return cell.Errorf(cell.Conflict, "%v", err)
	case err != nil:
		return tooOld
	}
	return nil
}

// survey probes every address at once until the cell is settled. It reports whether any named a cell, and any that is too old.
func (c *Client) survey(ctx context.Context) (named bool, tooOld error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	addrs := c.Replicas()
	cells, refusals := make([]uint64, len(addrs)), make([]error, len(addrs))
	var probes sync.WaitGroup
	for i, addr := range addrs {
		probes.Go(func() {
			answer, err := c.probe(ctx, addr)
			if ctx.Err() != nil {
				return
			}
			if cells[i] = answer.Cell; cell.CodeOf(err) == cell.Level {
				refusals[i] = err
			}
			if c.Heard(addr, answer) == nil && answer.Cell != 0 {
				c.prefer(addr)
			}
			if c.Cell() != 0 {
				cancel()
			}
		})
	}
	probes.Wait()
	return slices.Max(cells) != 0, cmp.Or(refusals...)
}

// probe checks that a replica is awake, and asks whose it is.
func (c *Client) probe(ctx context.Context, addr string) (roster.Answer, error) {
	ctx, cancel := context.WithTimeout(ctx, silenceLimit)
	defer cancel()
	var status cell.Status
	if err := c.net.Call(ctx, addr, http.MethodGet, "/v1/status", nil, &status); err != nil {
		return roster.Answer{}, err
	}
	if status.Cell != "" && (status.ReplicaLevel == 0 || release.TooOld(status.Version)) { // it may ignore a part of a request
		return roster.Answer{}, cell.Errorf(cell.Level, "replica %s runs a release before 0.6.0: upgrade the cell to 0.6.0 first, with that release's commands", addr)
	}
	return roster.Answer{Cell: status.CellID, Name: status.Cell, Members: status.Replicas}, nil
}
