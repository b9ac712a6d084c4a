package rescue

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/cellclient"
)

// surveyTimeout outlasts an ordinary election.
const surveyTimeout = 5 * time.Second

var errSameName = errors.New("the program could not tell two cells apart")

// watchedCell is one --store. Its id and name are set by the first survey that reaches it.
type watchedCell struct {
	client *cellclient.Client
	id     uint64
	name   string
}

// target is a producer of one cell.
type target struct {
	cell *watchedCell
	event.Producer
}

// machine is a host of one cell.
type machine struct {
	cell *watchedCell
	host string
}

func (t target) machine() machine { return machine{t.cell, t.Host} }

// view is what one survey of every cell found.
type view struct {
	// absent has each producer in the minimum whose host is away or has come back without its disk, with its bound.
	absent map[target]event.Time
	// A host that is being adopted is neither away nor up.
	away, up map[machine]bool
	// traces has what each host has left in its cell.
	traces map[machine]trace
}

// trace rises only if its host has been in touch, under whichever epoch.
type trace struct {
	epoch event.Epoch
	bound event.Time
}

func newView() view {
	return view{absent: map[target]event.Time{}, away: map[machine]bool{}, up: map[machine]bool{}, traces: map[machine]trace{}}
}

// survey asks all the cells at once, and fails if any does not answer.
func (r *Rescuer) survey(ctx context.Context) (view, error) {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	producers := make([][]cell.Host, len(r.cells))
	var asking errgroup.Group
	for i, c := range r.cells {
		asking.Go(func() (err error) {
			if err := c.identify(ctx); err != nil {
				return err
			}
			producers[i], err = c.hosts(ctx, url.Values{"state": {"live,fenced"}})
			return err
		})
	}
	if err := asking.Wait(); err != nil {
		return view{}, err
	}
	v := newView()
	named := map[string]bool{}
	for i, c := range r.cells {
		if named[c.name] {
			return view{}, fmt.Errorf("%w: more than one --store is a cell named %q", errSameName, c.name)
		}
		named[c.name] = true
		v.add(c, producers[i])
	}
	return v, nil
}

func (v *view) add(c *watchedCell, producers []cell.Host) {
	inTouch, running := map[string]bool{}, map[string]event.Epoch{}
	for _, p := range producers {
		last := v.traces[machine{c, p.Host}]
		v.traces[machine{c, p.Host}] = trace{max(last.epoch, p.Epoch), max(last.bound, p.Bound)}
		if p.HostUp || isThere(p) {
			inTouch[p.Host] = true
		}
		if p.HostUp {
			v.up[machine{c, p.Host}] = true
		}
		if p.HostUp && p.Connected {
			running[p.Host] = max(running[p.Host], p.Epoch)
		}
	}
	for _, p := range producers {
		switch {
		case !inMinimum(p):
		case p.Epoch < running[p.Host] && isLeftBehind(p):
			v.absent[target{c, p.Producer}] = p.Bound
		case !inTouch[p.Host]:
			v.absent[target{c, p.Producer}] = p.Bound
			v.away[machine{c, p.Host}] = true
		}
	}
}

// withoutCellsOver leaves out the absences of each cell that has more than limit hosts away, and names those cells.
func (v view) withoutCellsOver(limit int) (rest view, left []string) {
	away := map[*watchedCell]int{}
	for m := range v.away {
		if away[m.cell]++; away[m.cell] == limit+1 {
			left = append(left, "cell "+m.cell.name)
		}
	}
	slices.Sort(left)
	v.absent, v.away = maps.Clone(v.absent), maps.Clone(v.away)
	maps.DeleteFunc(v.absent, func(t target, _ event.Time) bool { return away[t.cell] > limit })
	maps.DeleteFunc(v.away, func(m machine, _ bool) bool { return away[m.cell] > limit })
	return v, left
}

// isThere includes a producer whose welcome waits for a slow store, and one that is turned away.
func isThere(p cell.Host) bool {
	return p.Connected || p.Cause == cell.CauseStoreSlow || p.Cause == cell.CauseRefused || p.Cause == cell.CauseCertificateExpired
}

// isLeftBehind reports whether p is absent, and no later epoch of its host goes on from p's journal. An epoch that is
// forked or damaged may be on the very disk that the host runs on, so the program could give no other.
func isLeftBehind(p cell.Host) bool {
	return !p.Connected && (p.Cause == cell.CauseAbsent || p.Cause == cell.CauseFenced)
}

func inMinimum(p cell.Host) bool { return p.State == cell.StateLive || p.State == cell.StateFenced }

func (c *watchedCell) identify(ctx context.Context) error {
	if c.name != "" {
		return nil
	}
	// A replica that has yet to join its cell passes this over, and would answer for its status.
	if err := c.client.Call(ctx, http.MethodGet, "/v1/holders", nil, nil); err != nil {
		return err
	}
	var status cell.Status
	if err := c.client.Call(ctx, http.MethodGet, "/v1/status", nil, &status); err != nil {
		return err
	}
	if status.Cell == "" {
		return fmt.Errorf("%s belongs to no cell", status.Replica)
	}
	c.id, c.name = status.CellID, status.Cell
	return nil
}

// hosts returns every page of a query. Only a leader answers it.
func (c *watchedCell) hosts(ctx context.Context, query url.Values) ([]cell.Host, error) {
	var all []cell.Host
	for {
		var page struct {
			Hosts []cell.Host
			Next  string
		}
		if err := c.client.Call(ctx, http.MethodGet, "/v1/hosts?"+query.Encode(), nil, &page); err != nil {
			return nil, fmt.Errorf("cell %s: %w", c.name, err)
		}
		all = append(all, page.Hosts...)
		if page.Next == "" {
			return all, nil
		}
		query.Set("after", page.Next)
	}
}

// look returns the target as its cell sees it now.
func (t target) look(ctx context.Context) (cell.Host, error) {
	epochs, err := t.cell.hosts(ctx, url.Values{"host": {t.Host}})
	if err != nil {
		return cell.Host{}, err
	}
	for _, p := range epochs {
		if p.Producer == t.Producer {
			return p, nil
		}
	}
	return cell.Host{}, fmt.Errorf("cell %s no longer has %v", t.cell.name, t.Producer)
}
