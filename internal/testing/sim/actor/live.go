package actor

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/producer"
	"github.com/larchpoint/plimsoll/internal/testing/sim/check"
	"github.com/larchpoint/plimsoll/internal/testing/sim/fault"
	"github.com/larchpoint/plimsoll/internal/testing/sim/report"
	"github.com/larchpoint/plimsoll/internal/testing/sim/traffic"
	"github.com/larchpoint/plimsoll/internal/testing/sim/workload"
	"github.com/larchpoint/plimsoll/internal/testing/truth"
)

const (
	maxLiveBatch = 4096
	retryEvery   = 200 * time.Millisecond
)

// errReceipts stops a host: without its receipts, nothing about it can be checked.
var errReceipts = errors.New("the receipts cannot be written")

// agent is what takes a host's events: a producer, or a light host.
type agent interface {
	Append(context.Context, []event.Event) ([]producer.Saved, error)
	Hold(ttl time.Duration) (producer.Hold, error)
	Release(token string)
	WaitEnrolled(context.Context) error
	WaitLanded(context.Context) error
	Close() error
}

// host is one simulated host. Once it runs, all but its histograms belong to one goroutine.
type host struct {
	workload.Host
	*actor
	source    *traffic.Source
	lifecycle *traffic.Host
	clock     *fault.Clock
	net       *fault.Net
	agent     agent
	producer  *producer.Producer // the agent, unless the host is light
	restarted bool               // it had run in an earlier life of the process

	trail     check.Trail
	receipts  *check.Receipts // only if the host is exposed
	scratch   []check.Receipt
	backlog   uint64
	unoffered uint64 // the arrivals that a host with a tracker had no time for
	appends   *report.Histogram
	granted   *report.Histogram
	acked     *report.Histogram
	landings  landings

	crossings crossings

	ledger       *truth.Ledger // nil until it has an event
	owed         truth.Account
	lostTrack    bool       // a drop has moved its events from times that it does not know, so the checker keeps its account
	openedAt     event.Time // by trueTime
	misdated     int
	clockStepped bool

	held   []heldEvent // by due time
	batch  []event.Event
	dues   []time.Duration
	random *rand.Rand
}

func (h *host) elapsed() time.Duration { return h.clocks.Timeline().Elapsed() }

// retries reports whether the host's daemon sends a refused append again, and after a restart all
// that it ever did. That is safe with ids and true times, on a disk that remembers the ids.
func (h *host) retries() bool {
	return h.Workload.Scripted() && !h.Workload.Suffers(h.Host, workload.Wipe, workload.Rollback)
}

// offer appends the host's load in open loop: an event's latency counts from when it was due,
// however long earlier appends took.
func (h *host) offer(ctx context.Context) error {
	if h.Workload.Tracked() {
		return h.track(ctx)
	}
	if h.Backlogged {
		time.AfterFunc(h.ReturnAt-h.elapsed(), func() { h.setAway(h.net, false) })
	}
	if h.Life > 0 && !h.retries() {
		h.source.Skip(h.elapsed())
	}
	h.random = rand.New(rand.NewPCG(h.Workload.Seed, uint64(h.Index)))
	timer := time.NewTimer(0)
	defer timer.Stop()
	for last := h.Workload.End() + workload.Overtime; h.elapsed() < last; {
		due, more := h.nextDue()
		if len(h.held) > 0 && (!more || h.held[0].due < due) {
			due = h.held[0].due
		} else if !more {
			break
		}
		timer.Reset(due - h.elapsed())
		select {
		case <-timer.C:
		case <-ctx.Done():
			return ctx.Err()
		}
		if err := h.gather(ctx, max(due, h.elapsed())); err != nil {
			return err
		}
		if err := h.appendLive(ctx); err != nil {
			return err
		}
	}
	for _, e := range h.held {
		h.agent.Release(e.Hold)
	}
	return nil
}

// nextDue returns when the host appends the next event of its traffic, if there is one.
func (h *host) nextDue() (due time.Duration, more bool) {
	due, more = h.source.Due()
	return h.Workload.BatchDue(h.Host, due), more
}

// gather makes a batch of the events that are due, and takes holds for those that come later.
func (h *host) gather(ctx context.Context, now time.Duration) error {
	h.batch, h.dues = h.batch[:0], h.dues[:0]
	for len(h.held) > 0 && h.held[0].due <= now && len(h.batch) < maxLiveBatch {
		h.batch, h.dues = append(h.batch, h.held[0].Event), append(h.dues, h.held[0].due)
		h.held = h.held[1:]
	}
	origin := h.clocks.Timeline().Origin
	var stampFirst []heldEvent
	for due, more := h.nextDue(); more && due <= now && len(h.batch) < maxLiveBatch; due, more = h.nextDue() {
		var e event.Event
		h.source.Take(h.lifecycle, origin, &e)
		if h.random.Float64() >= h.Workload.StampFirst.Share {
			h.batch, h.dues = append(h.batch, e), append(h.dues, due)
			continue
		}
		due += time.Duration(h.random.Float64() * float64(h.Workload.StampFirst.Max))
		stampFirst = append(stampFirst, heldEvent{h.Workload.BatchDue(h.Host, due), len(h.batch), e})
	}
	return h.takeHolds(ctx, stampFirst)
}

// appendLive returns an error only if the host has no fault to excuse it, or its record is in doubt.
func (h *host) appendLive(ctx context.Context) error {
	if len(h.batch) == 0 {
		return nil
	}
	called, began := h.trueTime(), h.elapsed()
	saved, err := h.saveGranted(ctx)
	for h.retries() && refused(err) && (len(h.Faults) > 0 || h.Workload.Grants) && h.elapsed() < h.Workload.End() && fault.Sleep(ctx, retryEvery) == nil {
		saved, err = h.save(ctx, h.batch)
	}
	if err != nil {
		excused := len(h.Faults) > 0 || errors.Is(err, errOutOfTime)
		if !excused || h.receipts == nil && !refused(err) || errors.Is(err, errReceipts) {
			return err
		}
		for _, e := range h.batch {
			if e.Hold != "" {
				h.agent.Release(e.Hold)
			}
		}
		return nil
	}
	h.checkTimes(saved, called)
	h.timeAppend(saved, began)
	return nil
}

// checkTimes checks the times that the journal gave to the batch, in a call that began at the true time called.
func (h *host) checkTimes(saved []producer.Saved, called event.Time) {
	checked := event.Unset // the events of one call nearly always share their stamp
	for i, s := range saved {
		switch {
		case s.Duplicate:
		case s.Moved:
			h.checkMove(s.Time)
		case h.batch[i].Time == event.Unset && s.Time != checked:
			h.checkStamp(s.Time, called)
			checked = s.Time
		}
	}
}

// timeAppend records the latencies of the batch, once for each run of events that were due together.
func (h *host) timeAppend(saved []producer.Saved, began time.Duration) {
	now := h.elapsed()
	if h.AckLanded && !h.underFault(began) {
		h.acked.Record(now-began, 1)
	}
	var count int64
	for i, s := range saved {
		if s.Duplicate {
			continue
		}
		if count++; h.batch[i].Hold != "" {
			h.noteHeld(s.Time)
		}
		if next := i + 1; next < len(saved) && !saved[next].Duplicate && h.dues[next] == h.dues[i] {
			continue
		}
		h.appends.Record(now-h.dues[i], count)
		if !h.Backlogged && !h.underFault(h.dues[i]) {
			h.landings.saved(unlanded{s.Epoch, s.Seq, h.dues[i], count}, now)
		}
		count = 0
	}
}

// underFault includes the second before a fault, since those events may be caught by it, and a new host's first seconds.
func (h *host) underFault(due time.Duration) bool {
	joining := h.JoinsAt > 0 && due <= h.JoinsAt+workload.Aftermath
	return joining || slices.ContainsFunc(h.Faults, func(i int) bool {
		f := h.Workload.Faults[i]
		return f.Covers(due) || f.Covers(due+time.Second)
	})
}

// refused reports whether err promises that nothing was saved.
func refused(err error) bool {
	return errors.Is(err, errOutOfTime) || slices.Contains([]cell.Code{cell.NotEnrolled, cell.Sealed, cell.JournalFull, cell.IDConflict, cell.NoGrant}, cell.CodeOf(err))
}

// save appends the events, and records what the append returned.
func (h *host) save(ctx context.Context, events []event.Event) ([]producer.Saved, error) {
	h.scratch = h.scratch[:0]
	for i := range events {
		shipped := events[i]
		if h.Workload.LocalIDs {
			shipped.ID = ""
		}
		h.scratch = append(h.scratch, check.Receipt{Content: check.Content(&shipped)})
	}
	if h.receipts != nil {
		if err := h.receipts.Begin(h.scratch); err != nil {
			return nil, errors.Join(errReceipts, err)
		}
	}
	saved, err := h.append(ctx, events)
	for i, s := range saved {
		if s.Duplicate {
			continue
		}
		// With ack_landed and no receipts, the trail is of the times at which the events landed.
		if h.scratch[i].Time = s.Time; s.Moved && (!h.AckLanded || h.receipts != nil) {
			h.scratch[i].Time = events[i].Time
		}
		if stamped := events[i].Time == event.Unset || events[i].Hold != ""; s.Moved && stamped && h.receipts != nil {
			h.scratch[i].Time = check.Lifted
		}
		h.trail.Add(s.Seq, h.scratch[i])
	}
	h.account(events, saved)
	var failed error
	switch {
	case h.receipts == nil:
	case err == nil:
		failed = h.receipts.Saved(h.scratch)
	case refused(err):
		failed = h.receipts.Refused()
	}
	if failed != nil {
		return nil, errors.Join(errReceipts, failed)
	}
	return saved, err
}
