package sim

import (
	"context"
	"fmt"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/testing/sim/fault"
)

const (
	readerPrefix = "sim-"
	// A cell is finished once it has been unused at this many looks in a row, which is longer than
	// hosts take to find a new leader. Its replicas stay for linger more, until all have seen that.
	unusedLooks, lookEvery, linger = 4, time.Second, 5 * time.Second
	// Another machine may take this many times its patience: to land, to check and to bill.
	drainPhases = 3
)

// lease is a registered reader. It holds retention back, and tells the replicas' machines that
// the cell is still needed.
type lease struct {
	*run
	cell int
	name string
	stop context.CancelFunc
	done chan struct{}
}

// newLease registers at the oldest event, and then at what advance returns, often enough for
// retention to do its work.
func (r *run) newLease(ctx context.Context, cellIndex int, name string, advance func(context.Context) (cell.Cursor, error)) *lease {
	l := &lease{run: r, cell: cellIndex, name: readerPrefix + name, done: make(chan struct{})}
	ctx, l.stop = context.WithCancel(ctx)
	r.spawn(func() (err error) {
		defer close(l.done)
		for cursor := (cell.Cursor{}); err == nil; {
			if err = r.clients[cellIndex].Register(ctx, l.name, cursor); err == nil {
				err = fault.Sleep(ctx, r.Workload.Retain/4)
			}
			if err == nil {
				cursor, err = advance(ctx)
			}
		}
		if ctx.Err() != nil {
			return nil
		}
		return fmt.Errorf("reader %s of cell %d: %w", l.name, cellIndex, err)
	})
	return l
}

// pause returns once advance will not be called again.
func (l *lease) pause() {
	l.stop()
	<-l.done
}

func (l *lease) release(ctx context.Context) error {
	l.pause()
	return retry(ctx, basePatience, "unregistering "+l.name, func(ctx context.Context) error {
		if err := l.clients[l.cell].Unregister(ctx, l.name); cell.CodeOf(err) != cell.NotFound {
			return err
		}
		return nil
	})
}

// outlastClients keeps this machine's replicas up until no other machine needs them. A machine
// keeps its readers registered and its hosts connected until it has finished with all its cells.
func (r *run) outlastClients(ctx context.Context) error {
	var group errgroup.Group
	for _, p := range r.replicas {
		group.Go(func() error {
			err := retry(ctx, drainPhases*r.rereadPatience(), "the other machines finishing", func(ctx context.Context) error {
				for range unusedLooks {
					if err := fault.Sleep(ctx, lookEvery); err != nil {
						return err
					}
					if err := r.inUse(ctx, p.cell); err != nil {
						return err
					}
				}
				return nil
			})
			if err != nil {
				return err
			}
			return fault.Sleep(ctx, linger)
		})
	}
	return group.Wait()
}

// inUse returns an error unless the cell is known to have none of the run's readers and no host.
func (r *run) inUse(ctx context.Context, cellIndex int) error {
	readers, err := r.clients[cellIndex].Readers(ctx)
	if err != nil {
		return err
	}
	for _, reader := range readers {
		if strings.HasPrefix(reader.Name, readerPrefix) {
			return fmt.Errorf("%s is still registered", reader.Name)
		}
	}
	hosts, err := r.clients[cellIndex].Hosts(ctx)
	for _, h := range hosts {
		if h.Connected {
			return fmt.Errorf("%s is still connected", h.Host)
		}
	}
	return err
}
