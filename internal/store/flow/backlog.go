package flow

import (
	"cmp"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// A host sends backlog only on credit, which goes to the oldest bounds first until the budget is spent. A session's share of
// the budget, whether granted or queued, is in proportion to its backlog. So every share spans about the same
// event time, all bounds rise together, and the oldest window closes first.
const (
	// CreditBudget is the backlog that may be on its way or queued, while hosts send no copies.
	CreditBudget = 24 << 20
	// TopShare is the most that one session gets of the budget.
	TopShare   = 4 << 20
	leastShare = 256 << 10
	// Credit cannot be taken back. But credit that lies unused for creditLease stops counting against the
	// budget, and its holder gets no more until it sends.
	creditLease = 250 * time.Millisecond
	// A round of grants sorts every account that wants credit. So the rounds are grantEvery apart, or grantEach for each
	// account if that is longer.
	grantEvery, grantEach = 2 * time.Millisecond, 5 * time.Microsecond
)

// Options make a few events take the paths of a mass return. They are for simulations.
type Options struct {
	// Credit, if set, replaces the budget.
	Credit int64
	// AlwaysFanOut asks for copies of all backlog.
	AlwaysFanOut bool
}

// Backlog controls the backlog of all sessions, which are of type S, for one term of a leader.
type Backlog[S any] struct {
	options Options
	// wanting has every account that has backlog, and those that have had some since the last round of grants.
	wanting []*Account[S]
	// grantedAt is the boot time of the last round of grants.
	grantedAt time.Duration
	// reported is the backlog that all hosts had yet to send at that time.
	reported float64
	throttle throttle
	fan      fan
	// landed counts the events of backlog that have committed since the boot time ratedAt.
	landed  float64
	ratedAt time.Duration
	// perSecond is the smoothed rate at which events of backlog commit.
	perSecond float64
	// landedAt is the last time ratedAt at which some had.
	landedAt time.Duration
}

// NewBacklog returns the Backlog of a new leader.
func NewBacklog[S any](options Options, now clock.Now) Backlog[S] {
	return Backlog[S]{options: options, ratedAt: now.Boot}
}

// Enlist has an account take part in the rounds of grants, if it has backlog. The account must not move afterwards.
func (b *Backlog[S]) Enlist(a *Account[S]) {
	if !a.listed && a.HasBacklog() {
		a.listed, b.wanting = true, append(b.wanting, a)
	}
}

// Wanted reports whether any session is enlisted.
func (b *Backlog[S]) Wanted() bool { return len(b.wanting) > 0 }

// Reported is how many bytes of backlog the hosts had yet to send, at the last round of grants.
func (b *Backlog[S]) Reported() float64 { return b.reported }

// Sessions yields the enlisted sessions. Some may have closed since the last round of grants.
func (b *Backlog[S]) Sessions(yield func(S) bool) {
	for _, a := range b.wanting {
		if !yield(a.session) {
			return
		}
	}
}

// Grant makes a round of grants, if one is due. A session for which heldBack is true gets nothing and uses none
// of the budget. Grant calls tell for each session whose credit has risen.
func (b *Backlog[S]) Grant(heldBack func(S) bool, tell func(S), now clock.Now) {
	if len(b.wanting) == 0 || now.Boot-b.grantedAt < max(grantEvery, time.Duration(len(b.wanting))*grantEach) {
		return
	}
	b.grantedAt, b.reported = now.Boot, 0
	whole, backlog := cmp.Or(b.options.Credit, b.fan.credit()), 0.0
	budget := whole
	b.wanting = slices.DeleteFunc(b.wanting, func(a *Account[S]) bool {
		if a.listed = a.HasBacklog(); a.listed {
			b.reported += float64(a.reported)
		}
		if a.listed && !heldBack(a.session) {
			budget -= a.charge(now)
			if !a.sitting(now) {
				backlog += float64(a.reported)
			}
		}
		return !a.listed
	})
	slices.SortStableFunc(b.wanting, (*Account[S]).compare)
	for _, a := range b.wanting {
		if budget <= 0 {
			return
		}
		if a.reported == 0 || a.sitting(now) || heldBack(a.session) {
			continue
		}
		share := min(max(int64(float64(whole)*float64(a.reported)/backlog), leastShare), TopShare, whole)
		credit := a.received - a.queued + share
		worthAMessage := credit > a.received && credit-a.credit >= share/4
		starved := a.credit <= a.received && a.queued == 0
		if worthAMessage || starved {
			budget += a.charge(now)
			a.credit, a.activeAt = credit, now.Boot
			budget -= a.charge(now)
			tell(a.session)
		}
	}
}

// MayPropose reports whether an entry may take backlog now.
func (b *Backlog[S]) MayPropose(now clock.Now) bool { return b.throttle.open(now.Boot) }

// Proposed notes how many bytes of backlog an entry has taken. Call it, even with zero, for each entry that was offered backlog.
func (b *Backlog[S]) Proposed(bytes int, now clock.Now) { b.throttle.sent(bytes, now.Boot) }

// Committed notes the backlog in an entry that has committed, and how long that entry took.
func (b *Backlog[S]) Committed(bytes, events int, took time.Duration, now clock.Now) {
	b.throttle.committed(bytes, took, now.Boot)
	b.fan.landed += bytes
	b.landed += float64(events)
}

// Tick measures the rate of landing, and decides whether to ask for copies. hasRoom says whether the store takes every
// host's events. queuedBytes is the size of all batches that wait for an entry.
func (b *Backlog[S]) Tick(hasRoom bool, queuedBytes int, now clock.Now) {
	b.measureRate(now)
	b.fan.judge(b.Wanted() && hasRoom, queuedBytes, now.Boot)
	b.throttle.forCopies = 0
	if b.fan.state == copying {
		b.throttle.forCopies = copiedInFlight
	}
}

// measureRate averages the rate over the last few seconds in which there was backlog.
func (b *Backlog[S]) measureRate(now clock.Now) {
	elapsed := now.Boot - b.ratedAt
	if elapsed < time.Second {
		return
	}
	rate := b.landed / elapsed.Seconds()
	if rate > 0 {
		b.landedAt = now.Boot
	}
	if b.perSecond >= 1 && b.Wanted() {
		rate = (rate + b.perSecond) / 2
	}
	b.perSecond, b.landed, b.ratedAt = rate, 0, now.Boot
}

// SecondsToLand estimates how long so many events of backlog will take. It is zero if there is no rate to go by.
func (b *Backlog[S]) SecondsToLand(events uint64) float64 {
	const standsAfter = 3 * time.Second // the rate halves in each second in which nothing lands
	if b.perSecond < 1 || b.ratedAt-b.landedAt >= standsAfter {
		return 0
	}
	return float64(events) / b.perSecond
}

// WantsCopies reports whether the session with this account and pulse should send its backlog to the followers too.
func (b *Backlog[S]) WantsCopies(a *Account[S], p *Pulse, now clock.Now) bool {
	// A block that was slow before the copying began is not held against its host, since the leader's own link may have been crowded.
	thin := p.slowUntil > b.fan.since+SilentAfter && now.Boot < p.slowUntil+thinFor
	return (b.fan.state != direct || b.options.AlwaysFanOut) && a.listed && !thin
}
