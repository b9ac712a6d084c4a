package rescue

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/producer"
	"github.com/larchpoint/plimsoll/internal/sys/cellclient"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/sys/roster"
	"github.com/larchpoint/plimsoll/internal/testing/e2e/celltest"
	"github.com/larchpoint/plimsoll/internal/testing/sim/light"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

var (
	zoneHosts  = flag.Int("zone-hosts", 5000, "that BenchmarkZone rescues")
	otherHosts = flag.Int("other-hosts", 8000, "that stay up in BenchmarkZone; each takes two descriptors")
)

// BenchmarkZone rescues a zone of a large cell, with a program that answers at once. The dead hosts have real journals.
func BenchmarkZone(b *testing.B) {
	for b.Loop() {
		b.StopTimer()
		c, dir, network := celltest.Start(celltest.Options{}), b.TempDir(), testkit.Must(link.New(link.Options{}))
		config := func(zone string, i int) producer.Config {
			name := fmt.Sprint(zone, i)
			return producer.Config{
				Host: name, Dir: filepath.Join(dir, name), Cell: celltest.Name, Replicas: c.Addrs,
				Net: network, Clock: clock.System{}, WitnessDirs: disk.WitnessDirs(dir, ""), WitnessPlaces: producer.AdoptersPlaces(dir, ""),
			}
		}
		var starting errgroup.Group
		starting.SetLimit(100)
		for i := range *zoneHosts {
			starting.Go(func() error {
				p := testkit.Must(producer.Open(config("a", i)))
				testkit.OK(p.WaitEnrolled(b.Context()))
				testkit.Must(p.Append(b.Context(), []event.Event{{Type: event.Claim, Tenant: "t", Sandbox: fmt.Sprint(i)}}))
				return p.Close()
			})
		}
		live := make([]*light.Host, *otherHosts)
		for i := range live {
			starting.Go(func() error {
				live[i] = light.Open(config("b", i))
				return live[i].WaitEnrolled(b.Context())
			})
		}
		testkit.Check(b, starting.Wait())
		program := filepath.Join(dir, "program")
		testkit.Check(b, os.WriteFile(program, fmt.Appendf(nil, "#!/bin/sh\necho '{\"stopped\": true, \"dir\": \"%s/'$2'\"}'\n", dir), 0o700))
		r := New(Config{
			Cells: []roster.Target{{Name: celltest.Name, Addrs: c.Addrs}}, After: 4 * time.Second, Program: program, Timeout: time.Minute,
			AtOnce: 64, MaxAway: *zoneHosts, Net: network, Log: slog.New(slog.NewTextHandler(b.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})),
		}, prometheus.NewRegistry())

		b.StartTimer()
		ctx, stop := context.WithCancel(b.Context())
		go func() {
			defer stop()
			client, page := cellclient.New(network, roster.Target{Addrs: c.Addrs}), cell.HostPage{Counts: new(cell.HostCounts)}
			for page.Counts.Retired < *zoneHosts && clock.Sleep(ctx, time.Second) {
				_ = client.Call(ctx, http.MethodGet, "/v1/hosts?limit=1", nil, &page) // it asks again
			}
		}()
		r.Run(ctx)
		b.StopTimer()
		for _, h := range live {
			testkit.Check(b, h.Close())
		}
		c.Close()
		b.StartTimer()
	}
}
