package main

import (
	"context"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/sim/traffic"
	"github.com/larchpoint/plimsoll/internal/testing/sim/workload"
)

// pacing says when a peer's hosts send their live events, and how often PostgreSQL is read.
type pacing struct {
	Linger time.Duration `default:"250ms" help:"The time between two sends of a peer's host. Set it so that the peer's p99 is Plimsoll's."`
	Phases int           `default:"1" help:"The hosts take turns in this many groups. A group sends at one instant, so its commits share syncs."`
	Poll   time.Duration `default:"100ms" help:"The rest after each query of a PostgreSQL follower."`
}

// sendTime returns the host's first turn after due.
func (p pacing) sendTime(host int, due time.Duration) time.Duration {
	lead := p.Linger * time.Duration(host%p.Phases) / time.Duration(p.Phases)
	return (due + lead).Truncate(p.Linger) + p.Linger - lead
}

// A shipment is what a host sends at one turn. Its times count from the start of live load.
type shipment struct {
	at      time.Duration
	dues    []time.Duration // when each event fell due
	records []record
}

// encodeLive generates the live events that the simulator gives w's hosts, and cuts them into shipments.
func encodeLive(ctx context.Context, w *workload.Workload, c *codec, p pacing) (*backlog, error) {
	hosts, err := w.Deal()
	if err != nil {
		return nil, err
	}
	sources, err := traffic.Sources(w, hosts)
	if err != nil {
		return nil, err
	}
	model := traffic.NewModel(w)
	b := newBacklog(model, c, len(hosts))
	b.shipments = make([][]shipment, len(hosts))
	parts := make([]totals, len(hosts))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, source := range sources {
		group.Go(func() error {
			lifecycle := model.Host(hosts[i].Index, 0)
			for due, more := source.Due(); more && ctx.Err() == nil; due, more = source.Due() {
				at := p.sendTime(i, due)
				events, dues := takeBefore(at, source, lifecycle)
				records := b.add(i, &parts[i], events)
				b.shipments[i] = append(b.shipments[i], shipment{at, dues, records})
			}
			return ctx.Err()
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	b.total(parts)
	return b, nil
}

// takeBefore takes the source's events that fall due before end.
func takeBefore(end time.Duration, source *traffic.Source, lifecycle *traffic.Host) (events []event.Event, dues []time.Duration) {
	for due, more := source.Due(); more && due < end; due, more = source.Due() {
		var e event.Event
		source.Take(lifecycle, backlogStart, &e)
		e.Time = backlogStart.Add(due)
		events, dues = append(events, e), append(dues, due)
	}
	return events, dues
}

func countLive(w *workload.Workload) (events uint64, err error) {
	hosts, err := w.Deal()
	if err != nil {
		return 0, err
	}
	sources, err := traffic.Sources(w, hosts)
	for _, source := range sources {
		events += source.Skip(w.End())
	}
	return events, err
}
