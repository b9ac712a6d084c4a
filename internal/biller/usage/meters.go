package usage

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/biller/meters"
	"github.com/larchpoint/plimsoll/internal/biller/sums"
)

// metered is the meters of a tenant's sandboxes in some time. Finding them takes a read of the cells, which is in no order of
// keys, so the pages of a listing share one.
type metered struct {
	query     meters.Query
	sandboxes []meteredSandbox // by key
	omitted   string           // why there are none
}

type meteredSandbox struct {
	key   ident.Key
	name  string
	total *sums.Total
}

// metersOf returns the last that were read, if those are the same. The caller must have a turn of sandboxTurns.
func (s *Server) metersOf(ctx context.Context, q meters.Query) (*metered, error) {
	const longestRead, mostSandboxes = 10 * time.Second, 200_000
	if s.metered != nil && s.metered.query == q {
		return s.metered, nil
	}
	reading, cancel := context.WithTimeout(ctx, longestRead)
	defer cancel()
	var totals sums.Table[string, sums.Total]
	err := meters.Read(reading, s.db.Load(), s.Cells, q, func(use meters.Use) error {
		_, total := totals.At(use.Sandbox)
		if total.AddMeter(use.Name, use.Amount); totals.Len() > mostSandboxes {
			return fmt.Errorf("over %d sandboxes have meters; give a shorter range", mostSandboxes)
		}
		return nil
	})
	found := &metered{query: q}
	switch {
	case ctx.Err() != nil:
		return nil, ctx.Err()
	case errors.Is(err, context.DeadlineExceeded):
		found.omitted = fmt.Sprintf("the cells took over %v to give the tenant's events; give a shorter range, or use `plimsoll bills --explain --meters-from`", longestRead)
	case err != nil:
		found.omitted = err.Error()
	default:
		for name, total := range totals.All {
			found.sandboxes = append(found.sandboxes, meteredSandbox{ident.KeyOf(q.Tenant, name), name, total})
		}
		slices.SortFunc(found.sandboxes, func(a, b meteredSandbox) int { return bytes.Compare(a.key[:], b.key[:]) })
	}
	s.metered = found
	return found, nil
}

// in returns the sandboxes of some shards.
func (m *metered) in(shards ident.ShardRange) []meteredSandbox {
	first := func(shard int) int {
		at, _ := slices.BinarySearchFunc(m.sandboxes, shard, func(s meteredSandbox, shard int) int { return int(s.key[0]) - shard })
		return at
	}
	return m.sandboxes[first(shards.First):first(shards.End)]
}
