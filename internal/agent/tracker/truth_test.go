package tracker_test

import (
	"fmt"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/tracker"
	"github.com/larchpoint/plimsoll/internal/biller/billing/naive"
)

// limit is a kind of time that no tracker can bill rightly. Such time must be listed, and must also lie where the fleet expects it.
type limit string

const (
	beforeEvidence limit = "free between a boot and its first evidence"
	afterEvidence  limit = "free after the last evidence"
	undatedDeath   limit = "charged within a lease of a death that has no time"
	unwatched      limit = "wrong, in time that an image did not watch"
	skewed         limit = "wrong and not listed, under a wrong clock"
)

type span struct {
	from, to event.Time
	size     tracker.Size // of time that ran
	limit    limit        // of time that is excused
	host     *daemon      // where the time ran; an excuse that has a host is only for the time that ran there
}

func (s span) has(t event.Time) bool { return s.from <= t && t < s.to }

// life is what really happens to one sandbox.
type life struct {
	tracker.Name
	host    *daemon // nil while it is stopped
	size    tracker.Size
	paused  bool
	changed event.Time
	died    event.Time           // at an unknown time, when it last did so
	egress  map[event.Time]int64 // by when it was metered
	ran     []span
	excused []span

	evidence event.Time // some event must show that it ran until then
	restored bool       // its host has rebooted since its last take or resize
	unseen   event.Time // if it has had no evidence in this boot: when it began to run
}

func (l *life) vanished(now event.Time) bool { return now < l.died.Add(1100*time.Millisecond) }

func (l *life) excuse(why limit, from, to event.Time) {
	l.excused = append(l.excused, span{from: from, to: to, limit: why})
}

// become takes a take, resize or stop, each of which is evidence.
func (l *life) become(host *daemon, size tracker.Size, now event.Time) {
	l.pause(now)
	l.see(now)
	if l.host, l.size, l.evidence, l.restored = host, size, now, false; host != nil {
		l.ran = append(l.ran, span{from: now, to: event.MaxTime, size: size, host: host})
	}
}

func (l *life) pause(now event.Time) {
	if n := len(l.ran); n > 0 {
		l.ran[n-1].to = min(l.ran[n-1].to, now)
	}
}

func (l *life) resume(now event.Time, rebooted bool) {
	l.ran = append(l.ran, span{from: now, to: event.MaxTime, size: l.size, host: l.host})
	l.restored = l.restored || rebooted
	l.beginBoot(now)
}

// beginBoot takes a reboot, a suspension or a step forward of the clock. A take or resize shows that its sandbox ran on
// after the last two. Only a renew can show that of a sandbox which a reboot has restored, and a killed daemon may lose the renew.
func (l *life) beginBoot(now event.Time) {
	if l.restored && l.unseen == event.Unset {
		l.unseen = now
	}
}

func (l *life) see(now event.Time) {
	if l.unseen != event.Unset {
		l.excuse(beforeEvidence, l.unseen, now)
		l.unseen = event.Unset
	}
}

// prove takes a moment at which a tracker has saved all that it knows, and renews the sandbox at some interval.
func (l *life) prove(now event.Time, interval time.Duration) {
	l.see(now)
	if now > l.evidence.Add(interval+time.Second) || l.evidence > l.changed { // a take that is heard of within a second gets no renew at once
		l.evidence = max(l.evidence, now.Add(-interval))
	}
}

// judge compares every instant of a verdict with what ran. Time that is billed wrongly must be listed and, unless the
// history is a rare one, within a limit. It adds the time of each limit, and the time that ran, to counts.
func (f *fleet) judge(l *life, v naive.Verdict, listed []naive.Span, counts map[limit]time.Duration) error {
	var billed []span
	for _, c := range v.Covers {
		if slices.ContainsFunc(billed, func(s span) bool { return max(s.from, c.From) < min(s.to, c.To) }) {
			return fmt.Errorf("%s is billed twice after %v", l.Sandbox, f.since(c.From))
		}
		billed = append(billed, span{from: c.From, to: c.To, size: tracker.Size{VCPUMilli: c.VCPUMilli, MemoryMiB: c.MemoryMiB}})
	}
	expected := slices.Clone(l.excused)
	for _, s := range v.Unwatched {
		expected = append(expected, span{from: s.From, to: s.To, limit: unwatched})
	}
	var edges []event.Time
	for _, s := range slices.Concat(billed, l.ran, expected) {
		edges = append(edges, s.from, s.to)
	}
	for _, s := range listed {
		edges = append(edges, s.From, s.To)
	}
	slices.Sort(edges)
	edges = slices.Compact(edges)
	for i := 1; i < len(edges); i++ {
		from, length := edges[i-1], edges[i].Sub(edges[i-1])
		charged, ran := spanAt(billed, from), spanAt(l.ran, from)
		if ran.has(from) {
			counts["ran"] += length
		}
		if charged.size == ran.size && charged.has(from) == ran.has(from) {
			continue
		}
		isListed := slices.ContainsFunc(listed, func(s naive.Span) bool { return s.From <= from && from < s.To })
		switch k := slices.IndexFunc(expected, func(s span) bool {
			return s.has(from) && (s.host == nil || s.host == ran.host) && s.limit.allows(charged.has(from), ran.has(from))
		}); {
		case isListed && k >= 0:
			counts[expected[k].limit] += length
		case isListed && f.bug.rare:
		case f.bug.rare && f.wrongClocks && length < 100*time.Millisecond: // clocks that are closer count as one
			counts[skewed] += length
		default:
			return fmt.Errorf("%s ran at size %v from %v to %v, and is billed at size %v; listed: %v", l.Sandbox, ran.size, f.since(from), f.since(edges[i]), charged.size, isListed)
		}
	}
	return nil
}

func (l limit) allows(charged, ran bool) bool {
	switch l {
	case beforeEvidence, afterEvidence:
		return !charged
	case undatedDeath:
		return !ran
	}
	return true
}

func spanAt(spans []span, t event.Time) span {
	if i := slices.IndexFunc(spans, func(s span) bool { return s.has(t) }); i >= 0 {
		return spans[i]
	}
	return span{}
}

// death is the end of a run at a time that nobody knows.
type death struct {
	life    *life
	at      event.Time
	lease   time.Duration
	noticed bool // a tracker has been told no, or has had a history without the sandbox
}

// excuseDeaths takes a reboot, a suspension or a step forward of the clock. A sandbox that died shortly before, unnoticed,
// leaves the same events as one that ran until then.
func (d *daemon) excuseDeaths() {
	for _, dead := range d.deaths {
		if d.now <= dead.at.Add(dead.lease+markAge) {
			dead.life.excuse(undatedDeath, dead.at, min(d.now, dead.at.Add(dead.lease)))
		}
	}
}

// excuseDeathOf excuses the lease after each death of a sandbox that the journal may have no note of, up to a time.
func (d *daemon) excuseDeathOf(l *life, until event.Time) {
	for _, dead := range d.deaths {
		if dead.life == l {
			l.excuse(undatedDeath, dead.at, min(until, dead.at.Add(dead.lease)))
		}
	}
}
