package replica

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/store/consensus"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/link"
)

const askAgainAfter = 50 * time.Millisecond

// Ask calls one replica, and again while it is unavailable, until ctx ends.
func Ask(ctx context.Context, net *link.Net, addr, method, path string, in, out any) error {
	var last error
	for {
		err := net.Call(ctx, addr, method, path, in, out)
		if err != nil && ctx.Err() != nil {
			return cmp.Or(last, err) // the refusal says more than the timeout
		}
		if cell.CodeOf(err) != cell.Unavailable {
			return err
		}
		last = err
		clock.Sleep(ctx, askAgainAfter)
	}
}

// Found creates a cell from the empty replicas at addrs, and returns once they all serve. It can
// be repeated: replicas that already form a cell of that name and window are left as they are.
func Found(ctx context.Context, net *link.Net, addrs []string, name string, window time.Duration) error {
	return FoundIf(ctx, net, addrs, name, window, nil)
}

// Approval may refuse a founding, once every replica has answered. empty says that none belongs to a cell, so one is about to be made.
type Approval func(replicas []consensus.Member, empty bool) error

// FoundIf is Found with an Approval, which may be nil.
func FoundIf(ctx context.Context, net *link.Net, addrs []string, name string, window time.Duration, approve Approval) error {
	founding := consensus.Founding{Name: name, Window: window, Members: make([]consensus.Member, len(addrs))}
	if err := founding.Check(); err != nil {
		return err
	}
	var existing consensus.Member
	for i, addr := range addrs {
		m := &founding.Members[i]
		if err := Ask(ctx, net, addr, http.MethodGet, "/v1/cell/member", nil, m); err != nil {
			return err
		}
		if err := consensus.CheckLevel(addr, m.Level, cell.FirstLevel); err != nil {
			return err
		}
		switch id := m.Identity; {
		case id.Cell == 0:
		case id.Name != name || id.Window != window:
			return cell.Errorf(cell.Conflict, "%s already belongs to cell %q, with a window of %v", addr, id.Name, id.Window)
		case existing.ID != 0 && existing.Identity.Cell != id.Cell:
			return cell.Errorf(cell.Conflict, "%s and %s belong to different cells named %q", existing.Addr, addr, name)
		default:
			existing = *m
		}
	}
	if approve != nil {
		if err := approve(founding.Members, existing.ID == 0); err != nil {
			return err
		}
	}
	// Always asking the same replica makes it the judge between two inits that race.
	judge := cmp.Or(existing.Addr, slices.MinFunc(founding.Members, func(a, b consensus.Member) int { return cmp.Compare(a.Addr, b.Addr) }).Addr)
	judge = addrs[slices.IndexFunc(founding.Members, func(m consensus.Member) bool { return m.Addr == judge })]
	if existing.ID == 0 {
		if err := Ask(ctx, net, judge, http.MethodPost, "/v1/cell/init", founding, nil); err != nil {
			return err
		}
	} else if err := checkFounded(ctx, net, judge, founding); err != nil {
		return err
	}
	for _, addr := range addrs {
		if err := Ask(ctx, net, addr, http.MethodGet, "/readyz", nil, nil); err != nil {
			return fmt.Errorf("cell %q exists but does not serve yet; can the replicas reach each other at their advertised addresses? %w", name, err)
		}
	}
	return nil
}

// checkFounded refuses a repeated init that names a replica which the cell does not have.
func checkFounded(ctx context.Context, net *link.Net, addr string, founding consensus.Founding) error {
	var status cell.Status
	if err := Ask(ctx, net, addr, http.MethodGet, "/v1/status", nil, &status); err != nil {
		return err
	}
	for _, m := range founding.Members {
		if !slices.Contains(status.Replicas, m.Addr) {
			return cell.Errorf(cell.Conflict, "cell %q already exists without %s: add it with `plimsoll cell add`", founding.Name, m.Addr)
		}
	}
	return nil
}
