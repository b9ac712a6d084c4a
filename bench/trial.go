package main

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchpoint/plimsoll/event"
)

const (
	replicas      = 3
	resentCommits = 30
	readAhead     = 256 // records between a reader's connection and its decoders
)

// A cluster is three running replicas of a peer, with an empty log.
type cluster interface {
	// writer connects. Its function returns once a majority has synced the records, and ignores
	// ones that it already has.
	writer(ctx context.Context) (func(context.Context, []record) error, error)
	// reader connects. Its function follows the log from the start until ctx ends or emit fails.
	// The records are emit's to keep.
	reader(ctx context.Context) (func(ctx context.Context, emit func(record) error) error, error)
	// count is the number of records in the log.
	count(ctx context.Context) (uint64, error)
	// cpu is the user and system time that all of the servers' processes have used.
	cpu() (time.Duration, error)
	stop()
}

type tuning struct {
	writers int // connections, each with one commit in flight
	commit  int // records in a commit
	tls     bool
	poll    time.Duration // a polling reader's rest after each query
}

// A trial is one peer with one encoding.
type trial struct {
	tuning
	server   *server
	program  string
	backlog  *backlog
	decoders int
}

func (t trial) run(ctx context.Context, dir string) (run, error) {
	c, err := t.server.start(ctx, t.program, dir, t.tuning)
	if err != nil {
		return run{}, err
	}
	defer c.stop()
	if t.backlog.shipments != nil {
		return t.measureSteady(ctx, c)
	}
	return t.measure(ctx, c)
}

// measure times the landing with a reader close behind it, and then checks the log.
func (t trial) measure(ctx context.Context, c cluster) (run, error) {
	writers, err := t.connect(ctx, c)
	if err != nil {
		return run{}, err
	}
	follow, err := c.reader(ctx)
	if err != nil {
		return run{}, err
	}
	commits := t.backlog.commits(t.commit)
	group, timed := errgroup.WithContext(ctx)
	start := time.Now()
	group.Go(func() error { return writers.send(timed, commits) })
	var took time.Duration
	group.Go(func() error {
		_, err := t.read(timed, follow, false)
		took = time.Since(start)
		return err
	})
	if err := group.Wait(); err != nil {
		return run{}, err
	}

	if err := writers.resend(ctx, commits); err != nil {
		return run{}, err
	}
	return t.check(ctx, c, took)
}

// check reads the log a second time, and returns the run if the log is the backlog.
func (t trial) check(ctx context.Context, c cluster, took time.Duration) (run, error) {
	b := t.backlog
	if n, err := c.count(ctx); err != nil {
		return run{}, err
	} else if n != b.records {
		return run{}, fmt.Errorf("the log has %d records, and %d were sent", n, b.records)
	}
	follow, err := c.reader(ctx)
	if err != nil {
		return run{}, err
	}
	if got, err := t.read(ctx, follow, true); err != nil {
		return run{}, err
	} else if got != b.totals {
		return run{}, fmt.Errorf("read %d events with digest %x, and sent %d with %x", got.events, got.digest, b.events, b.digest)
	}
	return run{Events: b.events, Seconds: took.Seconds(), BytesPerEvent: float64(b.bytes) / float64(b.events)}, nil
}

// writers are connections, each with one commit in flight.
type writers []func(context.Context, []record) error

func (t trial) connect(ctx context.Context, c cluster) (_ writers, err error) {
	all := make(writers, t.writers)
	for i := range all {
		if all[i], err = c.writer(ctx); err != nil {
			return nil, err
		}
	}
	return all, nil
}

// send gives each commit, in order, to the next writer that is free.
func (w writers) send(ctx context.Context, commits [][]record) error {
	var next atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for _, write := range w {
		group.Go(func() error {
			for i := next.Add(1) - 1; i < int64(len(commits)); i = next.Add(1) - 1 {
				if err := write(ctx, commits[i]); err != nil {
					return fmt.Errorf("writing: %w", err)
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// resend sends the last commits again, which must not make the log grow.
func (w writers) resend(ctx context.Context, commits [][]record) error {
	return w[:1].send(ctx, commits[max(len(commits)-resentCommits, 0):])
}

var errAllRead = errors.New("every event has been read")

// read decodes records until every host's events have come, once each and with no gap. Taking the
// digest costs more than decoding, so the timed pass leaves it out.
func (t trial) read(ctx context.Context, follow func(context.Context, func(record) error) error, digest bool) (totals, error) {
	b := t.backlog
	s := sequencer{want: b.events, last: make([]event.Seq, len(b.hosts)), early: map[position]int{}}
	consumer := func() func(record) error {
		d, hash := b.codec.decoder(&b.schema), digester{}
		return func(r record) error {
			n, err := d.decode(r.data)
			if err != nil {
				return err
			}
			var sum uint64
			if digest {
				for i, e := range d.all() {
					sum += hash.term(r.host, r.first+event.Seq(i), e)
				}
			}
			return s.add(position{r.host, r.first}, n, sum)
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	emit := consumer() // handing a single event to another goroutine costs more than decoding it
	if !b.codec.single {
		queue := make(chan record, readAhead)
		emit = func(r record) error {
			select {
			case queue <- r:
				return nil
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		for range t.decoders {
			group.Go(func() (err error) {
				for consume := consumer(); err == nil; {
					select {
					case r := <-queue:
						err = consume(r)
					case <-ctx.Done():
						err = ctx.Err()
					}
				}
				return err
			})
		}
	}
	group.Go(func() error { return follow(ctx, emit) })
	if err := group.Wait(); !errors.Is(err, errAllRead) {
		return totals{}, fmt.Errorf("reading, after %d of %d events: %w", s.events, s.want, err)
	}
	return s.totals, nil
}

type position struct {
	host  int
	first event.Seq
}

// sequencer puts each host's records back in order. An event counts once all before it have come.
type sequencer struct {
	want uint64

	mu sync.Mutex
	totals
	last  []event.Seq      // by host
	early map[position]int // the counts of records that wait for an earlier one
}

func (s *sequencer) add(p position, count int, digest uint64) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if p.host < 0 || p.host >= len(s.last) {
		return fmt.Errorf("host %d is unknown", p.host)
	}
	if p.first <= s.last[p.host] || s.early[p] > 0 {
		return fmt.Errorf("event %d of host %d came twice", p.first, p.host)
	}
	s.digest += digest
	if p.first > s.last[p.host]+1 {
		s.early[p] = count
		return nil
	}
	for count > 0 {
		s.events += uint64(count)
		p.first += event.Seq(count)
		count = s.early[p]
		delete(s.early, p)
	}
	s.last[p.host] = p.first - 1
	if s.events >= s.want {
		return errAllRead
	}
	return nil
}
