package recall

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retime"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
	"github.com/larchpoint/plimsoll/internal/agent/journal/wal"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// An image of a disk looks like a power cut until it reaches the cell, so it dates its sandboxes' stops at the time
// of the image. If the original went on with one of them, that stop would land in the middle of its run. The recall
// comes before the stop is sent, and moves it to the original's last event. If the original left an untracked
// sandbox running, that is its last event of any sandbox. The image stamps the stop of a sandbox that it never knew, and that is moved too.

// outageStop is an unsent stop whose time is only the last at which this journal knew its sandbox to run.
type outageStop struct {
	seq       event.Seq
	at, until event.Time // its time, and that of this journal's next event of the sandbox
	// The earliest and the latest that another journal has landed between those.
	first, last event.Time
	taken       bool // the earliest is a take, so the run did end
	// lacked says that the copy's own events have no take or renew of the untracked sandbox. stamped says that it did not know the
	// sandbox at all, and at is then Unset.
	lacked, stamped bool
	ended           bool // the last take or stop that another journal saved is a stop
}

// outageStops has those of each sandbox.
type outageStops map[running.Name][]*outageStop

// FindOutageStops walks the events that have never been seen to land, in steps, for those. It comes before the first Take.
func (r *Reading) FindOutageStops() error {
	rc, stops, outlived := r.rc, r.stops, r.outlived
	after := max(r.base, rc.Journal.Present().Reached, r.stopsFound)
	return rc.History.WalkOn(&r.stopsFound, runs.Between(after, runs.End), func(saved *wal.Record, c *event.Columns) error {
		if c == nil {
			return nil
		}
		for i, e := range c.All() {
			at, seq := retime.Billed(e), saved.First+event.Seq(i)
			if seq <= after || !e.Type.IsLifecycle() {
				continue
			}
			first := r.original.noteOwn(e) && !e.Tracked
			if len(rc.Sandboxes.Downs) == 0 {
				continue
			}
			for _, stop := range stops[running.NameOf(e)] {
				if stop.stamped {
					continue
				}
				if at > stop.at || at == stop.at && e.Type.IsTake() { // a tracker has woken it there again
					stop.until = min(stop.until, at)
				}
			}
			switch {
			case !running.Stops(e.Type):
				if saved.Blind() && at < r.rebooted {
					outlived[running.OwnName(e)] = at
				}
			case len(e.Values) > 0 || e.Tracked || r.landed.Own.Has(seq):
			case at == outlived[running.NameOf(e)],
				slices.ContainsFunc(rc.Sandboxes.Downs, func(m moment) bool { return rc.Clocks.Resolve(m).Time == at }):
				stops[running.OwnName(e)] = append(stops[running.NameOf(e)], &outageStop{seq: seq, at: at, until: r.rebooted, lacked: first})
			case first && at >= r.rebooted && saved.Blind() && !saved.Is(wal.FlagPromptTimes|wal.FlagRemoteTimes):
				stops[running.OwnName(e)] = []*outageStop{{seq: seq, until: event.MaxTime, lacked: true, stamped: true}}
			}
		}
		return nil
	})
}

// note takes an event that another journal has landed.
func (all outageStops) note(e *event.Event) {
	if !e.Type.IsLifecycle() {
		return
	}
	for _, s := range all[running.NameOf(e)] {
		s.note(e)
	}
}

func (s *outageStop) note(e *event.Event) {
	switch at := retime.Billed(e); {
	case at < s.at || at >= s.until:
	case at == s.at:
		if running.Stops(e.Type) { // that journal has ended the run there too
			s.first, s.taken, s.ended = at, true, true
		}
	default:
		if s.first == event.Unset || at < s.first {
			s.first, s.taken = at, e.Type.IsTake()
		}
		s.last, s.ended = max(s.last, at), running.Stops(e.Type) || s.ended && e.Type == event.Renew
	}
}

// trueTime returns where the stop belongs, or Unset if it stays. originalRan is as original.lastRan.
func (s *outageStop) trueTime(originalRan event.Time) event.Time {
	switch {
	case s.stamped && (s.last == event.Unset || s.ended || s.last > originalRan), !s.stamped && s.taken:
		return event.Unset
	case s.lacked && !s.ended && max(s.at, s.last) < originalRan && originalRan < s.until:
		return originalRan
	}
	return s.last
}

// moveOutageStops puts each stop after the run that it would have cut. That changes no checksum.
func (r *Reading) moveOutageStops() error {
	rc, to := r.rc, map[event.Seq]event.Time{}
	var seqs []event.Seq
	for _, stops := range r.stops {
		for _, stop := range stops {
			if at := stop.trueTime(r.original.lastRan); at != event.Unset {
				to[stop.seq], seqs = at, append(seqs, stop.seq)
			}
		}
	}
	for _, s := range slices.Clone(rc.History.From(r.base)) {
		if !slices.ContainsFunc(seqs, func(seq event.Seq) bool { return s.Start().Seq < seq && seq <= s.End().Seq }) {
			continue
		}
		if err := rc.Journal.Redate(s, to, true, clock.Now{Boot: r.boot}); err != nil {
			return err
		}
	}
	return nil
}
