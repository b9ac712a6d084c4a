// Package collect is the daemon that the collectors share. A Source writes what it sees in a Book.
// The Collector saves that book, and only then gives its changes to a tracker in the agent.
// So after a crash each change is given again with the same id and content, and counts once.
package collect

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

const (
	// Each round writes the whole book, so the pause between rounds grows with the book.
	leastPause   = time.Second
	pauseForEach = 3 * time.Millisecond

	exitWait = 3 * time.Second // for the agent to take the last changes, which the next start gives otherwise
)

// Source follows pods or cgroups until ctx ends. It calls Book.Vouch every Collector.Period, while it knows what runs.
type Source interface {
	Follow(ctx context.Context, c *Collector) error
}

// Options describes a Collector.
type Options struct {
	Name    string // of its tracker
	Agent   Agent
	Files   disk.FS
	Dir     string
	Lease   time.Duration
	Now     func() Moment
	Log     *slog.Logger
	Metrics prometheus.Registerer
}

// Collector keeps a Book, and the agent's tracker in step with it.
type Collector struct {
	Options
	lock    io.Closer
	changed chan struct{} // holds a value while a round is due
	encoder encoder
	sender  sender

	mu      sync.Mutex // guards the fields below
	book    *Book
	problem error // why the last round reached no tracker
}

// Open reads the book, and keeps other collectors out of its directory until Close.
func Open(o Options) (*Collector, error) {
	if err := o.Files.MkdirAll(o.Dir); err != nil {
		return nil, err
	}
	lock, err := o.Files.Lock(filepath.Join(o.Dir, "collector.lock"))
	if err != nil {
		return nil, err
	}
	b, err := readBook(o.Files, filepath.Join(o.Dir, bookFile), o.Name)
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	now := o.Now()
	if b.BootID != "" && b.BootID != now.Uptime.BootID {
		b.Booted = now.At.Add(-now.Uptime.Elapsed)
	}
	b.inherit(now)
	c := &Collector{Options: o, lock: lock, changed: make(chan struct{}, 1), book: b, problem: errors.New("the tracker has not started")}
	b.BootID, b.dirty, b.log, b.metrics = now.Uptime.BootID, true, o.Log, newMetrics(c)
	c.sender = newSender(c)
	return c, nil
}

// Close follows Run.
func (c *Collector) Close() error { return c.lock.Close() }

// Period is the time between renews.
func (c *Collector) Period() time.Duration { return c.Lease / 3 }

// Update lets a source read and change the book. All that one call does is saved together.
func (c *Collector) Update(change func(*Book)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	change(c.book)
	if c.book.dirty {
		c.wake()
	}
}

func (c *Collector) wake() {
	select {
	case c.changed <- struct{}{}:
	default:
	}
}

// Ready returns why usage is not being reported at present, or nil.
func (c *Collector) Ready() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.problem == nil && c.Now().Uptime.Elapsed-c.book.Vouched.Uptime.Elapsed > c.Lease {
		return errors.New("the source has not been read for a lease")
	}
	return c.problem
}

// Run collects until ctx ends. It leaves the sandboxes running, for the next collector to take up.
func (c *Collector) Run(ctx context.Context, source Source) error {
	group, running := errgroup.WithContext(ctx)
	group.Go(func() error { return source.Follow(running, c) })
	group.Go(func() error {
		for {
			select {
			case <-c.changed:
			case <-running.Done():
				return nil
			}
			if err := c.round(running); err != nil {
				return err
			}
			clock.Sleep(running, c.pause())
		}
	})
	if err := group.Wait(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), exitWait)
	defer cancel()
	if err := c.round(ctx); err != nil {
		return err
	}
	return c.save(func(b *Book) { b.Closed, b.dirty = b.current, true })
}

func (c *Collector) pause() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return min(max(leastPause, pauseForEach*time.Duration(len(c.book.Sandboxes))), c.Period()/2)
}

// round saves the book, and sends what was saved. An error ends the collector.
func (c *Collector) round(ctx context.Context) error {
	var current bool
	if c.Update(func(b *Book) { current = b.current }); !current { // the source has yet to say what runs
		return c.save(func(*Book) {})
	}
	var work *batch
	problem := c.sender.checkInherited(ctx)
	if err := c.save(func(b *Book) {
		if problem == nil {
			work = c.sender.gather(b)
		}
	}); err != nil {
		return err
	}
	if problem == nil {
		problem = c.sender.send(ctx, work)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.problem = problem
	if problem != nil {
		c.wake()
	}
	return c.sender.judge(ctx, problem)
}

// save writes the book as it is when look is called.
func (c *Collector) save(look func(*Book)) (err error) {
	var data []byte
	c.Update(func(b *Book) {
		look(b)
		if b.dirty {
			b.Saved = c.Now().At
			data, err = c.encoder.encode(b)
			b.dirty = false
		}
	})
	if data != nil && err == nil {
		err = disk.Replace(c.Files, filepath.Join(c.Dir, bookFile), data)
	}
	if err != nil {
		return fmt.Errorf("the collector cannot save its history: %w", err)
	}
	return nil
}
