package actor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/producer"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/sim/check"
	"github.com/larchpoint/plimsoll/internal/testing/sim/fault"
	"github.com/larchpoint/plimsoll/internal/testing/sim/light"
	"github.com/larchpoint/plimsoll/internal/testing/sim/report"
	"github.com/larchpoint/plimsoll/internal/testing/sim/traffic"
	"github.com/larchpoint/plimsoll/internal/testing/sim/workload"
	"github.com/larchpoint/plimsoll/internal/testing/truth"
)

const (
	// backlogBatch is the size of block that an agent makes of its events while it is cut off.
	backlogBatch = 1 << 15
	// Enrolling a host takes about as long as writing so many events of backlog.
	enrolWork = 5000
	// A group that may be killed reports its latencies this often, so that few are lost with it.
	loadNoteEvery   = 500 * time.Millisecond
	loadNotePerHost = 10 * time.Millisecond // a large group reports less often, since it merges each host's histogram
	pollEvery       = 10 * time.Millisecond
)

func (a *actor) hosts(ctx context.Context) error {
	sources, err := traffic.Sources(a.Workload, a.Hosts)
	if err != nil {
		return err
	}
	model := traffic.NewModel(a.Workload)
	appends, granted, acked := report.NewHistogram(), report.NewHistogram(), report.NewHistogram()
	hosts := make([]*host, len(a.Hosts))
	var present []*host
	for i, spec := range a.Hosts {
		hosts[i] = &host{
			Host: spec, actor: a, source: sources[i], lifecycle: model.Host(spec.Index, a.Life),
			clock: a.clocks.New(spec.Skew), appends: appends, granted: granted, acked: acked, landings: landings{histogram: report.NewHistogram()},
		}
		defer hosts[i].close()
		if hosts[i].isPresent() {
			hosts[i].restarted = a.Life > 0
			present = append(present, hosts[i])
		}
	}
	preparing, prepared := context.WithCancel(ctx)
	defer prepared()
	go a.noteProgress(preparing, present)
	if err := each(ctx, present, len(hosts), (*host).open); err != nil {
		return err
	}
	if a.Life == 0 {
		// One core writes each backlog, so the largest begin first.
		bySize := slices.SortedFunc(slices.Values(hosts), func(a, b *host) int { return cmp.Compare(b.BacklogRate, a.BacklogRate) })
		if err := each(ctx, bySize, runtime.GOMAXPROCS(0), (*host).writeBacklog); err != nil {
			return err
		}
	}
	prepared()
	a.note(Note{Ready: true})
	select {
	case <-a.live:
	case <-ctx.Done():
		return nil
	}
	for _, h := range hosts {
		h.timeCrossings()
	}
	done := make(chan error, 1)
	go func() { done <- each(ctx, hosts, len(hosts), (*host).serve) }()
	var notes <-chan time.Time
	if len(a.Hosts[0].SlotFaults) > 0 {
		a.note(Note{Load: load(hosts, false)})
		notes = time.Tick(max(loadNoteEvery, time.Duration(len(hosts))*loadNotePerHost))
	}
	for {
		select {
		case <-notes:
			a.note(Note{Load: load(hosts, false)})
		case err := <-done:
			if err == nil {
				a.note(Note{Load: load(hosts, true)})
				<-ctx.Done()
			}
			return err
		}
	}
}

// noteProgress tells the parent how far the hosts are with enrolling and writing their backlogs, until ctx ends.
func (a *actor) noteProgress(ctx context.Context, hosts []*host) {
	work := 1.0
	for _, h := range hosts {
		work += enrolWork + h.BacklogRate*a.Workload.Backlog.Span.Seconds()
	}
	for fault.Sleep(ctx, time.Second) == nil {
		a.note(Note{Prepared: min(float64(a.prepared.Load())/work, 0.99)})
	}
}

func each(ctx context.Context, hosts []*host, atOnce int, step func(*host, context.Context) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for _, h := range hosts {
		group.Go(func() error {
			if err := step(h, ctx); err != nil {
				return fmt.Errorf("%s: %w", h.Name, err)
			}
			return nil
		})
	}
	return group.Wait()
}

func load(hosts []*host, done bool) *Load {
	l := &Load{Done: done, Append: hosts[0].appends, Granted: hosts[0].granted, Acked: hosts[0].acked, Landed: report.NewHistogram(), Saved: map[string]check.Trail{}}
	l.Backlogs = map[string]uint64{}
	if done {
		l.Owed, l.Crossings = new(truth.Account), map[string][]report.Crossing{}
	}
	for _, h := range hosts {
		if done && !h.lostTrack {
			l.Owed.Merge(&h.owed)
		}
		if done {
			l.Crossings[h.Name] = h.crossings.result()
		}
		if done {
			l.Unoffered += h.unoffered
		}
		if h.backlog > 0 {
			l.Backlogs[h.Name] = h.backlog
		}
		l.Landed.Merge(h.landings.histogram)
		l.WorstHostLanded = max(l.WorstHostLanded, h.landings.histogram.Percentile(99))
		if done && !h.Workload.Exposed(h.Host) {
			l.Saved[h.Name] = h.trail
		}
	}
	return l
}

// HostDir is a host's journal, in a process whose disk is dir.
func HostDir(dir, host string) string { return filepath.Join(dir, host) }

// openFiles opens the host's receipts, certificate and journal, and makes those that are new.
func (h *host) openFiles(ctx context.Context) (err error) {
	h.opening <- struct{}{}
	defer func() { <-h.opening }()
	w := h.Workload
	if w.Exposed(h.Host) {
		if h.receipts, err = check.OpenReceipts(ReceiptsPath(h.SafeDir, h.Name)); err != nil {
			return err
		}
	}
	var options link.Options
	if h.net, options, err = h.network(link.Host, h.Name, !h.restarted, h.Backlogged || h.Dies || w.Suffers(h.Host, workload.Cut, workload.Slow)); err != nil {
		return err
	}
	network, err := link.New(options)
	if err != nil {
		return err
	}
	if h.Backlogged && h.restarted {
		h.setAway(h.net, h.elapsed() < h.ReturnAt)
	}
	config := producer.Config{
		Host: h.Name, Dir: HostDir(h.Dir, h.Name), Cell: CellName(h.Cell), Replicas: h.Cells[h.Cell], LocalIDs: w.LocalIDs,
		Net: network, Clock: h.clock, FS: &h.disk, Log: h.log, Grants: w.HasGrants(h.Host), GrantIdle: w.GrantIdle,
		OnBounds: h.takeBounds,
		OnLanded: func(epoch event.Epoch, seq event.Seq) { h.landings.landed(epoch, seq, h.elapsed()) },
	}
	if h.AckLanded {
		config.Ack = producer.AckLanded
	}
	if w.Light {
		h.agent = light.Open(config)
		return nil
	}
	// A new journal cannot be made on a full disk. A supervisor would keep starting the agent.
	for h.producer, err = producer.Open(config); errors.Is(err, syscall.ENOSPC) && fault.Sleep(ctx, pollEvery) == nil; {
		h.producer, err = producer.Open(config)
	}
	if err == nil {
		h.agent = h.producer
	}
	return err
}

// open starts the host. In its first life it enrols, and is then cut off if it has a backlog.
func (h *host) open(ctx context.Context) error {
	if err := h.openFiles(ctx); err != nil {
		return err
	}
	h.openedAt = h.trueTime()
	if h.restarted {
		// The events that an earlier life had yet to append died with it, and their holds did not.
		for _, hold := range h.producer.Holds() {
			h.producer.Release(hold.Token)
		}
		return nil
	}
	if err := h.agent.WaitEnrolled(ctx); err != nil {
		return err
	}
	h.prepared.Add(enrolWork)
	if err := h.awaitPromise(ctx); err != nil || !h.Backlogged {
		return err
	}
	if err := h.grantBacklog(ctx); err != nil {
		return err
	}
	// A host that still thought itself connected would raise its floor as its clock ran ahead.
	for h.setAway(h.net, true); h.producer.Status().Connected; {
		if err := fault.Sleep(ctx, pollEvery); err != nil {
			return err
		}
	}
	return nil
}

func (h *host) writeBacklog(ctx context.Context) error {
	if !h.Backlogged {
		return nil
	}
	from := h.clocks.Timeline().Origin.Add(-h.Workload.Backlog.Span)
	for batch := range h.lifecycle.Backlog(h.Host, from, backlogBatch) {
		h.clock.Advance(batch[len(batch)-1].Time)
		if _, err := h.save(ctx, batch); err != nil {
			return fmt.Errorf("writing its backlog: %w", err)
		}
		h.backlog += uint64(len(batch))
		h.prepared.Add(int64(len(batch)))
	}
	h.scratch = nil
	h.lifecycle.Free()
	return h.producer.Compact(ctx)
}

func (h *host) close() {
	if h.agent != nil {
		if err := h.agent.Close(); err != nil {
			h.log.Warn("closing", "host", h.Name, "error", err)
		}
	}
	if h.receipts != nil {
		_ = h.receipts.Close() // every write has been checked
	}
	h.agent, h.producer, h.receipts = nil, nil, nil
}
