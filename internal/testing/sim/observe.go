package sim

import (
	"context"
	"fmt"
	"net/http"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/producer"
	"github.com/larchpoint/plimsoll/internal/testing/sim/check"
	"github.com/larchpoint/plimsoll/internal/testing/sim/fault"
	"github.com/larchpoint/plimsoll/internal/testing/sim/report"
	"github.com/larchpoint/plimsoll/internal/testing/sim/workload"
	"github.com/larchpoint/plimsoll/reader"
)

const (
	queryEvery   = 250 * time.Millisecond // of each replica
	queryTimeout = time.Second
	// A stall may go this long without a reason.
	reasonWithin  = 5 * time.Second
	maxSamples    = 1200
	maxSummarizer = 16
	// This many sealed windows are asked for again at the end.
	windowsRechecked = 50
)

// observer reads a whole cell into the checker, and queries each of its replicas.
type observer struct {
	*run
	cell       int
	stream     *check.Stream
	cuts       *check.Cuts
	tenants    *check.Tenants
	underFault map[string]bool
	lease      *lease
	evidence   *evidence
	oneHost    *hostReader // nil if no host is exposed

	mu          sync.Mutex
	seen        report.Cell
	firstTerm   uint64
	named       map[report.Naming]time.Duration // with no At; when it was last given
	watermark   event.Time
	answeredAt  time.Duration
	explainedAt time.Duration // when the watermark last moved, had a reason, or could not be asked for
	stalled     bool          // as narrated
}

func newObserver(r *run, cell int) *observer {
	return &observer{
		run: r, cell: cell, stream: check.NewStream(&r.violations, r.Workload.Window), evidence: newEvidence(r, cell),
		tenants: check.NewTenants(&r.violations, r.Workload.Window), cuts: check.NewCuts(&r.violations, r.Workload.Window),
		underFault: map[string]bool{}, seen: report.Cell{Cell: cell, FaultElections: map[int]uint64{}}, named: map[report.Naming]time.Duration{},
	}
}

// expect is told of every host before the run.
func (o *observer) expect(h workload.Host) {
	if h.Cell != o.cell {
		return
	}
	o.underFault[h.Name] = len(h.Faults) > 0
	o.evidence.expect(h)
	if o.oneHost == nil && o.Workload.Exposed(h) {
		o.oneHost = &hostReader{run: o.run, cell: o.cell, host: h.Name}
	}
}

func (o *observer) start(ctx context.Context) error {
	o.spawn(func() error { return fmt.Errorf("reading cell %d: %w", o.cell, o.read(ctx)) })
	o.spawn(func() error { return o.sample(ctx) })
	o.spawn(func() error { return o.proveTime(ctx) })
	o.spawn(func() error { return o.findFirstTerm(ctx) })
	for _, addr := range o.layout.cells[o.cell] {
		o.spawn(func() error { return o.query(ctx, addr) })
	}
	for i, f := range o.Workload.Faults {
		if f.Target.IsReplica() && o.cell == o.Workload.FaultCell() {
			o.spawn(func() error { return o.countElections(ctx, i) })
		}
	}
	o.lease = o.newLease(ctx, o.cell, "checker", func(context.Context) (cell.Cursor, error) {
		_, _, cursor := o.stream.Progress()
		return cursor, nil
	})
	if o.oneHost != nil {
		o.oneHost.start(ctx)
	}
	return o.evidence.serve(ctx)
}

// read summarizes several pages at once, and checks them in order. It returns only an error.
func (o *observer) read(ctx context.Context) error {
	if o.Workload.Backlog.CheckAfterwards {
		if err := o.awaitLive(ctx); err != nil {
			return err
		}
		if err := o.sleepUntil(ctx, o.Workload.Duration); err != nil {
			return err
		}
	}
	stream := o.clients[o.cell].Stream(ctx, reader.StreamOptions{Follow: true})
	defer stream.Close()
	type summarized struct {
		page    *reader.Page
		summary chan *check.Summary
	}
	summaries := make(chan summarized, min(runtime.GOMAXPROCS(0), maxSummarizer))
	var group errgroup.Group
	group.Go(func() error {
		for next := range summaries {
			summary := <-next.summary
			if err := o.evidence.take(next.page); err != nil {
				o.abort(err)
			}
			if o.Workload.Grants {
				o.tenants.Page(next.page)
			}
			next.page.Release()
			o.cuts.Page(summary)
			o.stream.Page(summary)
		}
		return nil
	})
	group.Go(func() error {
		defer close(summaries)
		for behind := true; ; {
			page, err := stream.Next(ctx)
			if err != nil {
				return err
			}
			if t := o.timeline.Load(); behind && t.Start != event.Unset && page.Watermark >= t.Origin {
				o.mu.Lock()
				behind, o.seen.BacklogRead = false, t.Elapsed()
				o.mu.Unlock()
			}
			o.seen.Sealed = o.rises(o.seen.Sealed, page.Watermark, o.timeline.Load().True())
			summary := make(chan *check.Summary, 1)
			summaries <- summarized{page, summary}
			go func() { summary <- check.Summarize(page, o.Workload.Window) }()
		}
	})
	return group.Wait()
}

// rises adds the timed windows that a reader's watermark has passed at the true time at.
func (r *run) rises(before []report.Rise, watermark, at event.Time) []report.Rise {
	t := r.timeline.Load()
	if t.Start == event.Unset || watermark < t.Origin {
		return before
	}
	return report.Rises(before, report.TimedEnds(r.Workload, t.Origin), watermark.Sub(t.Origin), at.Sub(t.Origin))
}

// awaitLive returns at the start of live load.
func (r *run) awaitLive(ctx context.Context) error { return r.awaitElapsed(ctx, 0) }

// awaitElapsed is sleepUntil for a run that may have no start yet.
func (r *run) awaitElapsed(ctx context.Context, at time.Duration) error {
	for r.timeline.Load().Start == event.Unset {
		if err := fault.Sleep(ctx, pollEvery); err != nil {
			return err
		}
	}
	return r.sleepUntil(ctx, at)
}

func (o *observer) sample(ctx context.Context) error {
	err := o.awaitLive(ctx)
	for every := max(queryEvery, o.Workload.End()/maxSamples); err == nil; err = fault.Sleep(ctx, every) {
		events, watermark, _ := o.stream.Progress()
		o.mu.Lock()
		o.seen.Samples = append(o.seen.Samples, report.Sample{At: o.elapsed(), Lag: o.timeline.Load().True().Sub(watermark), Events: events})
		o.mu.Unlock()
	}
	return err
}

// query keeps asking one replica for the watermark. It may refuse, but must not be stale.
func (o *observer) query(ctx context.Context, addr string) error {
	err := o.awaitLive(ctx)
	for ; err == nil; err = fault.Sleep(ctx, queryEvery) {
		answer, refused := o.stream.Query(func() (answer cell.Watermark, err error) {
			ctx, cancel := context.WithTimeout(ctx, queryTimeout)
			defer cancel()
			err = o.net.Call(ctx, addr, http.MethodGet, "/v1/watermark", nil, &answer)
			return answer, err
		})
		if refused == nil {
			o.answered(answer)
		}
	}
	return err
}

// answered checks that a stall has a reason, and that no window has closed early.
func (o *observer) answered(answer cell.Watermark) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if early := answer.Watermark.Sub(o.timeline.Load().True()); early > producer.DefaultMaxSkew+o.Workload.ClockSkew {
		o.violations.Addf("P5", "cell %d: the watermark, %s, is %s ahead of the true time", o.cell, answer.Watermark, early)
	}
	now := o.elapsed()
	for _, h := range answer.HeldBy {
		if naming := (report.Naming{Host: h.Host, Reason: h.Reason}); h.Reason != cell.Healthy && o.underFault[h.Host] {
			last, before := o.named[naming]
			if o.named[naming], naming.At = now, now; !before || now-last > queryTimeout {
				o.seen.Named = append(o.seen.Named, naming)
			}
		}
	}
	o.seen.Unanswered = max(o.seen.Unanswered, now-o.answeredAt)
	moved, explained := answer.Watermark > o.watermark, len(answer.HeldBy) > 0 && answer.HeldBy[0].Reason != cell.Healthy
	if moved || explained || now-o.answeredAt > 2*queryTimeout {
		o.explainedAt = now
	} else if now-o.explainedAt > reasonWithin {
		o.explainedAt = now
		o.violations.Addf("P8", "cell %d: the watermark stood at %s for %s with no reason given", o.cell, answer.Watermark, reasonWithin)
	}
	switch lag := o.timeline.Load().True().Sub(answer.Watermark); {
	case o.seen.Final != event.Unset: // the hosts are being stopped
	case !o.stalled && explained && !moved && lag > time.Second:
		o.stalled = true
		o.narrate("cell %d: the watermark is stalled by %s: %s", o.cell, answer.HeldBy[0].Producer, answer.HeldBy[0].Reason)
	case o.stalled && moved && !explained:
		o.stalled = false
		o.narrate("cell %d: the watermark moves again, %.1f s behind", o.cell, lag.Seconds())
	}
	o.watermark, o.answeredAt = max(o.watermark, answer.Watermark), now
}

// finish waits for the final watermark, and checks that sealed windows have not changed.
func (o *observer) finish(ctx context.Context, final event.Time) error {
	o.mu.Lock()
	o.seen.Final = final
	o.mu.Unlock()
	err := retry(ctx, o.patience(), fmt.Sprintf("reading cell %d up to %s", o.cell, final), func(ctx context.Context) error {
		if _, watermark, _ := o.stream.Progress(); watermark < final {
			return fmt.Errorf("the reader is at %s", watermark)
		}
		_, windows := o.stream.Result()
		return o.recheckWindows(ctx, windows)
	})
	if err != nil {
		return err
	}
	hosts, _ := o.stream.Result()
	if err := o.evidence.accountForMoved(ctx, hosts); err != nil {
		return fmt.Errorf("reading cell %d again: %w", o.cell, err)
	}
	if err := o.evidence.close(); err != nil {
		return err
	}
	if one := o.oneHost; one != nil {
		if err := one.finish(ctx, o.evidence.spools[one.host].Trail); err != nil {
			return err
		}
	}
	if err := o.countAllElections(ctx); err != nil {
		return err
	}
	return o.lease.release(ctx)
}

// recheckWindows asks for a sample of the manifests again, side by side. While a replica is dead, a client
// waits some seconds for that replica before it accepts that a window has expired.
func (o *observer) recheckWindows(ctx context.Context, windows []check.Window) error {
	var group errgroup.Group
	for i := 0; i < len(windows); i += 1 + len(windows)/windowsRechecked {
		group.Go(func() error {
			manifest, err := o.clients[o.cell].Window(ctx, windows[i].Start)
			if code := cell.CodeOf(err); code == cell.CursorExpired || code == cell.NotFound {
				return nil // retention has taken it
			}
			if err == nil {
				check.CompareManifest(&o.violations, manifest, windows[i])
			}
			return err
		})
	}
	return group.Wait()
}

func (o *observer) result() report.Cell {
	o.seen.Hosts, o.seen.Windows = o.stream.Result()
	o.seen.Owed, o.seen.Shared = &o.evidence.owed, o.evidence.shared
	if o.Workload.AtCutoff() {
		o.seen.Dues = o.dueRows()
	}
	return o.seen
}
