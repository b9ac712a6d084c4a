package tracker_test

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/agent/tracker"
)

// report is a change that has happened on a host.
type report struct {
	tracker.Change
	happened  event.Time
	heard     bool
	confirmed bool
}

// daemon runs a real tracker's core on a machine. It hears of changes late, and may be killed between any two appends.
type daemon struct {
	*machine
	asks   bool // it can tell whether a sandbox is alive
	pushes bool // it reports by its own schedule, as a client of the agent does

	reports   []*report // in the order in which they happened; those that it has heard of are its history
	forgotten []tracker.Change
	stated    map[tracker.Name]event.Time    // its trackers have saved all that happened here until then
	leases    map[tracker.Name]time.Duration // the longest that its last saved take or renew can have
	deaths    []death                        // that its journal may have no note of

	core       *tracker.Core   // nil while it is down
	neighbour  *tracker.Core   // another program's tracker on the same journal
	pod        *tracker.Change // the start of that one's sandbox
	lease      time.Duration
	began      event.Time
	started    bool
	nextReport time.Duration // if it pushes
	appends    int           // if it is set, the daemon dies after so many more
}

func (d *daemon) observe() { d.core.Observe(tracker.Now{Moment: d.moment(), Steady: d.steady()}) }

func (d *daemon) list() journal.Running {
	list := d.journal.List(d.clocks())
	for i := range list.Breaks {
		list.Breaks[i].Rebooted = list.Breaks[i].Rebooted || d.bug.onlyReboots
	}
	for i := range list.Sandboxes {
		if d.bug.ignoresNames {
			list.Sandboxes[i].Tracker = ""
		}
	}
	return list
}

func (d *daemon) start() {
	d.lease = pick(d.fleet, 3*time.Second, 4*time.Second, maxLease)
	for _, l := range d.lives {
		d.leases[l.Name] = max(d.leases[l.Name], d.lease)
	}
	for i := range d.deaths {
		d.deaths[i].noticed = true
	}
	d.tell(d.name, "starts a tracker with a lease of", d.lease)
	d.core = tracker.NewCore(tracker.Config{
		Lease: d.lease, Paced: !d.pushes,
		List:        d.list,
		FloorUptime: func() time.Duration { return d.journal.FloorUptime(d.clocks()) },
		BreaksSince: func(at tracker.Moment) int { return len(d.journal.BreaksSince(at.Time, at.Uptime, d.clocks())) },
	}, tracker.Now{Moment: d.moment(), Steady: d.steady()})
	d.began, d.started, d.nextReport, d.appends = d.now, false, 0, 0
	var history []tracker.Change
	for _, r := range d.reports {
		if r.heard && !d.omits(r) {
			history = append(history, r.Change)
		}
	}
	for part := range slices.Chunk(history, pick(d.fleet, 1, 3, 1000)) {
		d.core.Replay(part)
	}
	for _, c := range history { // it has forgotten each sandbox that died unreported
		d.core.Vouch(c.Name)
	}
}

// hear gives the tracker a change. A resize that has overtaken its take is refused, and the daemon tries it again later.
func (d *daemon) hear(r *report) {
	if d.core == nil {
		r.heard = true
	} else if d.started {
		d.observe()
		r.heard = d.core.Record(&r.Change).Err == nil
		d.nextReport = 0
	}
	d.tell(d.name, "hears of", r.Sandbox, r.Step, "from", d.since(r.happened), r.heard)
}

func (d *daemon) unheard() []*report {
	return slices.DeleteFunc(slices.Clone(d.reports), func(r *report) bool { return r.heard })
}

// settled reports whether the journal has confirmed every change of a sandbox.
func (d *daemon) settled(name tracker.Name) bool {
	return !slices.ContainsFunc(d.reports, func(r *report) bool { return r.Name == name && !r.confirmed })
}

// forget leaves a sandbox out of the history from now on.
func (d *daemon) forget(name tracker.Name) {
	d.reports = slices.DeleteFunc(d.reports, func(r *report) bool { return r.Name == name })
}

func (d *daemon) isAlive(name tracker.Name) bool {
	alive := !d.asks || d.lifeOf(name).host == d
	for i := range d.deaths {
		d.deaths[i].noticed = d.deaths[i].noticed || !alive && d.deaths[i].life.Name == name
	}
	return alive
}

// work is one tick of a daemon that is up.
func (d *daemon) work() {
	d.observe()
	switch {
	case !d.pushes:
		q := d.core.Due()
		alive := make([]bool, len(q.Names))
		for i, name := range q.Names {
			alive[i] = d.isAlive(name)
		}
		d.core.Answer(q, alive)
	case d.steady() >= d.nextReport:
		d.nextReport = d.steady() + d.lease/3
		for _, l := range d.lives {
			d.core.Report(d.moment(), l.Name, d.isAlive(l.Name))
		}
	}
	if d.send() && !d.started {
		d.finishHistory()
		d.send()
	}
}

// finishHistory ends the sandboxes that the history leaves out, as none of them is alive.
func (d *daemon) finishHistory() {
	d.started, d.nextReport = true, 0
	ended, err := d.core.Start(true)
	if d.refusal = cmp.Or(d.refusal, err); d.pod != nil && slices.Contains(ended, d.pod.Name) {
		d.refusal = errors.New("a tracker has ended another's sandbox")
	}
}

// send appends until nothing waits, and reports whether it got that far.
func (d *daemon) send() bool {
	for batch := d.core.Next(); batch != nil; batch = d.core.Next() {
		saved, err := d.save(batch.Events)
		if d.appends--; d.appends == 0 {
			d.tell(d.name, "is killed in an append")
			d.core = nil
			return false
		}
		d.refusal = cmp.Or(d.refusal, d.core.Settle(batch, saved, err))
		if err != nil && !tracker.IsRefusal(err) {
			return false
		}
	}
	for _, r := range d.reports {
		r.confirmed = r.confirmed || r.heard && d.started
	}
	return true
}

// idle reports whether the tracker is at work, and has saved all that it knows.
func (d *daemon) idle() bool { return d.core != nil && d.started && d.core.Status().Queued == 0 }
