package actor

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/producer"
	"github.com/larchpoint/plimsoll/internal/agent/tracker"
	"github.com/larchpoint/plimsoll/internal/testing/sim/fault"
	"github.com/larchpoint/plimsoll/internal/testing/sim/workload"
)

// This file is the daemon of a host with `traffic: trackers`. It gives the real tracker the generated takes, stops and
// meters, and leaves the renews to it. A daemon that restarts has lost its sandboxes, and has no history.

// trackerJournal is the journal as the tracker sees it. The host's record of its appends belongs to the tracker's goroutine.
type trackerJournal struct {
	*host
	// The changes that the daemon gave and that the tracker saved, summed by changeTerm.
	given, saved uint64
	// The daemon begins by filling its slots, evenly over a span.
	filled     int
	from, span time.Duration
}

// nextDue is when the daemon's next event is due, if it has one.
func (j *trackerJournal) nextDue() (time.Duration, bool) {
	w := j.Workload
	if j.filled == w.SandboxesPerHost {
		return j.host.nextDue()
	}
	due := j.from + j.span*time.Duration(j.filled)/time.Duration(w.SandboxesPerHost)
	_, leaves := w.Service(j.Host)
	return w.BatchDue(j.Host, due), due < leaves
}

func (j *trackerJournal) take(now time.Duration, e *event.Event) {
	origin := j.clocks.Timeline().Origin
	if j.filled == j.Workload.SandboxesPerHost {
		j.source.Take(j.lifecycle, origin, e)
		return
	}
	j.lifecycle.Step(j.filled, origin.Add(now), e)
	j.filled++
}

func changeTerm(e *event.Event) uint64 { return uint64(e.Time) * uint64(2*e.Type+1) }

func (j *trackerJournal) Running() producer.Running { return j.producer.Running() }

func (j *trackerJournal) Append(ctx context.Context, events []event.Event) ([]producer.Saved, error) {
	began := j.elapsed()
	saved, err := j.save(ctx, events)
	if err != nil {
		return nil, err
	}
	j.batch, j.dues = events, j.dues[:0]
	for i := range events {
		e, due := &events[i], began
		if e.Time != event.Unset {
			due = e.Time.Sub(j.clocks.Timeline().Origin) - j.Skew
		}
		if j.dues = append(j.dues, min(due, began)); e.ID != "" && !saved[i].Duplicate {
			j.saved += changeTerm(e)
		}
	}
	j.timeAppend(saved, began)
	return saved, nil
}

var steps = map[event.Type]tracker.Step{
	event.Claim: tracker.Start, event.Adopt: tracker.Adopt, event.Wake: tracker.Wake,
	event.Usage: tracker.Meter, event.Hibernate: tracker.Hibernate, event.Reap: tracker.End,
}

// track is offer for a host with a tracker.
func (h *host) track(ctx context.Context) error {
	journal := &trackerJournal{host: h, from: max(h.elapsed(), 0), span: min(h.Workload.TrackerLease()/3, h.Workload.Duration/4)}
	h.source.Skip(journal.from + journal.span)
	t, err := tracker.New(ctx, journal, tracker.Options{Lease: h.Workload.Lease, Paced: true, Clock: h.clock, Log: h.log})
	if err != nil {
		return err
	}
	defer t.Fence()
	go t.KeepAsking(nil)
	if err := t.Start(ctx, true); err != nil {
		return err
	}
	_, leaves := h.Workload.Service(h.Host)
	for due, more := journal.nextDue(); more && h.elapsed() < h.Workload.End()+workload.Overtime; due, more = journal.nextDue() {
		if err := fault.Sleep(ctx, due-h.elapsed()); err != nil {
			return err
		}
		if err := t.Record(ctx, journal.gatherChanges(max(due, h.elapsed()))...); err != nil {
			return err
		}
	}
	if err := errors.Join(fault.Sleep(ctx, leaves-h.elapsed()), t.Close(ctx)); err != nil {
		return err
	}
	h.unoffered = h.source.Skip(leaves)
	if journal.given != journal.saved && len(h.Faults) == 0 {
		h.noteMisdated(fmt.Sprintf("the tracker of %s did not save each change once, with its time", h.Name))
	}
	return nil
}

// gatherChanges returns the changes that are due, each with a time of its own.
func (j *trackerJournal) gatherChanges(now time.Duration) (changes []tracker.Change) {
	var events []event.Event
	for due, more := j.nextDue(); more && due <= now && len(events) < tracker.MaxBatch; due, more = j.nextDue() {
		var e event.Event
		if j.take(now, &e); e.Type != event.Renew {
			events = append(events, e)
		}
	}
	for i := range events {
		e := &events[i]
		for e.Time = j.clock.Now().Wall; i > 0 && e.Time == events[i-1].Time; {
			e.Time = j.clock.Now().Wall
		}
		j.given += changeTerm(e)
		changes = append(changes, changeOf(e))
	}
	return changes
}

func changeOf(e *event.Event) tracker.Change {
	c := tracker.Change{
		Name: tracker.Name{Tenant: e.Tenant, Sandbox: e.Sandbox}, Step: steps[e.Type], At: e.Time.Std(),
		Labels: textsOf(e.Labels), Dimensions: textsOf(e.Dimensions),
	}
	amount := func(name string) int64 {
		return e.Values[slices.IndexFunc(e.Values, func(v event.Value) bool { return v.Name == name })].Amount
	}
	switch {
	case c.Step.Takes():
		c.VCPUMilli, c.MemoryMiB, c.Sizes = amount(event.VCPUMilli), amount(event.MemoryMiB), amountsOf(e.Sizes)
	case c.Step == tracker.Meter:
		c.ID, c.Meters = e.ID, amountsOf(e.Values)
	}
	return c
}

func textsOf(labels []event.Label) map[string]string {
	texts := make(map[string]string, len(labels))
	for _, l := range labels {
		texts[l.Name] = l.Text
	}
	return texts
}

func amountsOf(values []event.Value) map[string]int64 {
	amounts := make(map[string]int64, len(values))
	for _, v := range values {
		amounts[v.Name] = v.Amount
	}
	return amounts
}
