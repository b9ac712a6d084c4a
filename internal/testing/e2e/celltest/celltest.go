// Package celltest runs a real cell inside the process, for the tests and examples of its clients.
package celltest

import (
	"cmp"
	"context"
	"path/filepath"
	"sync"
	"time"

	"github.com/larchpoint/plimsoll/internal/store"
	"github.com/larchpoint/plimsoll/internal/store/replica"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// Name is that of every cell which Start returns.
const Name = "test"

// Options may all be left out.
type Options struct {
	Window   time.Duration // by default, a second
	PKI      string        // holds a directory of certificates for each role, under the role's name
	MaxBytes int64         // of each replica
	// Generation, if set, is how long hosts number their sandboxes in one generation.
	Generation time.Duration
}

// Cell is three replicas on 127.0.0.1, with their disks in memory.
type Cell struct {
	Addrs []string
	stops []func()
}

// Start returns a cell that serves, or panics.
func Start(o Options) *Cell {
	network := func(role link.Role) *link.Net {
		var options link.Options
		if o.PKI != "" {
			options.TLSDir = filepath.Join(o.PKI, string(role))
		}
		return testkit.Must(link.New(options))
	}
	c := &Cell{}
	for seed := range uint64(3) {
		cfg := store.Config{Dir: "/s", Listen: testkit.FreeAddr("127.0.0.1"), Net: network(link.Replica), FS: memdisk.New(seed), MaxBytes: o.MaxBytes}
		cfg.RetainMin = 4 * o.Generation
		ctx, cancel := context.WithCancel(context.Background())
		var running sync.WaitGroup
		running.Go(func() { testkit.OK(store.Run(ctx, cfg)) })
		c.Addrs, c.stops = append(c.Addrs, cfg.Listen), append(c.stops, func() { cancel(); running.Wait() })
	}
	ctx, cancel := context.WithTimeout(context.Background(), testkit.Patience)
	defer cancel()
	testkit.OK(replica.Found(ctx, network(link.Operator), c.Addrs, Name, cmp.Or(o.Window, time.Second)))
	return c
}

// Stop ends one replica.
func (c *Cell) Stop(replica int) { c.stops[replica]() }

// Close ends them all.
func (c *Cell) Close() {
	for _, stop := range c.stops {
		stop()
	}
}
