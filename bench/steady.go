package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchpoint/plimsoll/internal/testing/sim/fault"
	simreport "github.com/larchpoint/plimsoll/internal/testing/sim/report"
)

// followers read a peer's log during live load, as the simulator's biller and checker read Plimsoll's.
const followers = 2

// steadyCost is what live load cost a system's servers, and how long events took from due to landed.
type steadyCost struct {
	EventsPerCPUSecond float64 `json:"events_per_cpu_second"`
	P50MS              float64 `json:"landed_p50_ms"`
	P99MS              float64 `json:"landed_p99_ms"`
}

// measureSteady sends each host's shipments on time over the host's own connection, meters the
// servers until every follower has read every event, and then checks the log.
func (t trial) measureSteady(ctx context.Context, c cluster) (run, error) {
	writers, err := t.connect(ctx, c)
	if err != nil {
		return run{}, err
	}
	var readers [followers]func(context.Context, func(record) error) error
	for i := range readers {
		if readers[i], err = c.reader(ctx); err != nil {
			return run{}, err
		}
	}
	cpuBefore, err := c.cpu()
	if err != nil {
		return run{}, err
	}
	landed := simreport.NewHistogram()
	group, timed := errgroup.WithContext(ctx)
	start := time.Now()
	for host, shipments := range t.backlog.shipments {
		group.Go(func() error { return ship(timed, writers[host], shipments, start, landed) })
	}
	for _, follow := range readers {
		group.Go(func() error {
			_, err := t.read(timed, follow, false)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return run{}, err
	}
	took := time.Since(start)
	cpuAfter, err := c.cpu()
	if err != nil {
		return run{}, err
	}
	if cpuAfter <= cpuBefore {
		return run{}, fmt.Errorf("%d events are too few to measure the servers' CPU", t.backlog.events)
	}

	if err := writers.resend(ctx, t.backlog.commits(t.commit)); err != nil {
		return run{}, err
	}
	result, err := t.check(ctx, c, took)
	if err != nil {
		return run{}, err
	}
	result.Steady = steadyCost{
		EventsPerCPUSecond: float64(result.Events) / (cpuAfter - cpuBefore).Seconds(),
		P50MS:              landed.Percentile(50).Seconds() * 1000,
		P99MS:              landed.Percentile(99).Seconds() * 1000,
	}
	return result, nil
}

// ship sends one host's shipments in open loop: an event's latency counts from when the event was
// due, however long earlier shipments took.
func ship(ctx context.Context, write func(context.Context, []record) error, shipments []shipment, start time.Time, landed *simreport.Histogram) error {
	for _, s := range shipments {
		if err := fault.Sleep(ctx, s.at-time.Since(start)); err != nil {
			return err
		}
		for commit := range slices.Chunk(s.records, 1) {
			if err := write(ctx, commit); err != nil {
				return fmt.Errorf("writing: %w", err)
			}
		}
		now := time.Since(start)
		for _, due := range s.dues {
			landed.Record(now-due, 1)
		}
	}
	return nil
}
