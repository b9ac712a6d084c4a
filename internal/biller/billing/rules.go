package billing

import (
	"cmp"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
)

const (
	defaultLease = event.Time(time.Hour / time.Microsecond)
	// takeoverMargin keeps a skewed clock from cancelling a sandbox's new owner.
	takeoverMargin = event.Time(time.Second / time.Microsecond)
)

// The sizes that are charged for.
const (
	vcpu = iota
	memory
	dimensions
)

// terms are the lease and sizes that an event gives.
type terms struct {
	lease event.Time
	size  [dimensions]int64
	given uint8 // a bit for each size, and then leaseBit
}

const leaseBit = 1 << dimensions

func (t *terms) hasLease() bool     { return t.given&leaseBit != 0 }
func (t *terms) hasSize(d int) bool { return t.given>>d&1 != 0 }
func (t *terms) complete() bool     { return t.given == 2*leaseBit-1 }

// equal is ==, which the compiler would not inline.
func (t *terms) equal(u *terms) bool {
	return int64(t.lease^u.lease)|(t.size[vcpu]^u.size[vcpu])|(t.size[memory]^u.size[memory])|int64(t.given^u.given) == 0
}

func termsOf(sizes []event.Value) (t terms) {
	for _, v := range sizes {
		switch v.Name {
		case event.LeaseMS:
			t.lease, t.given = event.Time(min(max(v.Amount, 0), int64(event.MaxTime)/1000)*1000), t.given|leaseBit
		case event.VCPUMilli:
			t.size[vcpu], t.given = v.Amount, t.given|1<<vcpu
		case event.MemoryMiB:
			t.size[memory], t.given = v.Amount, t.given|1<<memory
		}
	}
	return t
}

func covers(kind event.Type) bool { return kind != event.Hibernate && kind != event.Reap }

func takesOver(kind event.Type) bool { return covers(kind) && kind != event.Renew }

// rank orders one host's events for a sandbox. The zero rank is before them all.
type rank struct {
	place event.Time
	epoch event.Epoch
}

func (r rank) compare(s rank) int {
	return cmp.Or(cmp.Compare(r.place, s.place), cmp.Compare(r.epoch, s.epoch))
}

func (r rank) before(s rank) bool {
	return r.place < s.place || r.place == s.place && r.epoch < s.epoch
}

// history is all that later windows need to know of one host's events for a sandbox.
type history struct {
	summary
	others []rank // the last event of each epoch but last.epoch; copied on write
}

// summary is the part of a history that has a fixed size.
type summary struct {
	last     rank   // of the last event
	host     uint32 // in Book.hosts
	covering bool   // whether that event covers
	reaped   bool   // whether it is a reap
	// vague says of each size that set is only a limit: the size was set by that event, or by the
	// first after fixed that gave it, whichever is earlier. See Retrace.
	vague    [dimensions]bool
	lease    event.Time
	leased   rank       // of the last event that gave a lease
	tookOver event.Time // the place of the last claim, wake or adopt
	sizes    [dimensions]size
}

// size is what a host last gave of one size. Of the events that gave it, fixed ≤ set ≤ given.
type size struct {
	amount int64
	given  rank // of the last
	set    rank // of the last that set it
	fixed  rank // of the last that differs or took over: no event placed before this can change set
}

// blank is the history of a host that has had no event.
func blank(host uint32) history { return history{summary: summary{host: host, lease: defaultLease}} }

func findHost(hosts []history, host uint32) int {
	for i := range hosts {
		if hosts[i].host == host {
			return i
		}
	}
	return -1
}

// lapse is when the host's cover ends if it has no more events.
func (h *summary) lapse() event.Time {
	if h.covering {
		return h.last.place + h.lease
	}
	return h.last.place
}

// lastPlace returns the place of the epoch's last event, or Unset.
func (h *history) lastPlace(epoch event.Epoch) event.Time {
	if epoch == h.last.epoch {
		return h.last.place
	}
	for _, r := range h.others {
		if r.epoch == epoch {
			return r.place
		}
	}
	return event.Unset
}

// reached records r as the last event of its epoch.
func (h *history) reached(r rank) {
	if r.epoch == h.last.epoch || h.last == (rank{}) {
		h.last = r
		return
	}
	h.others = slices.DeleteFunc(slices.Clone(h.others), func(o rank) bool { return o.epoch == r.epoch })
	if h.last.before(r) {
		r, h.last = h.last, r
	}
	h.others = append(h.others, r)
}

// placed is a step as one window sees it: from its first event to its last.
type placed struct {
	rank
	until event.Time
	step  *step
}

// cover is time that a host vouches for. A firm one was ended in time by its own host.
type cover struct {
	from, to event.Time
	host     uint32
	firm     bool
}

// change is a takeover, or the setting of a size.
type change struct {
	at     event.Time
	host   uint32
	amount int64
	after  rank // if the size is vague, its fixed
	limit  rank // and its set
}

// earliest is the least that at can be.
func (c *change) earliest() event.Time {
	if c.limit != (rank{}) {
		return c.after.place
	}
	return c.at
}

// setting is the change that last set a size.
func (h *summary) setting(d int) change {
	c := change{at: h.sizes[d].set.place, host: h.host, amount: h.sizes[d].amount}
	if h.vague[d] {
		c.after, c.limit = h.sizes[d].fixed, h.sizes[d].set
	}
	return c
}

// timeline is what happened to one sandbox in the window [start, end), over all its hosts.
type timeline struct {
	start, end event.Time
	covers     []cover
	takeovers  []change
	sizes      [dimensions][]change
}

func (l *timeline) reset(start, end event.Time) {
	l.start, l.end, l.covers, l.takeovers = start, end, l.covers[:0], l.takeovers[:0]
	l.sizes[vcpu], l.sizes[memory] = l.sizes[vcpu][:0], l.sizes[memory][:0]
}

func (l *timeline) cover(c cover) {
	if min(c.to, l.end) <= max(c.from, l.start) {
		return
	}
	if n := len(l.covers) - 1; n >= 0 && c.firm && l.covers[n].firm && l.covers[n].to == c.from {
		l.covers[n].to = c.to
		return
	}
	l.covers = append(l.covers, c)
}

// play adds one host's steps, in rank order, to the timeline and to its history (rule 2).
// It reports false if the result depends on renews that were folded away.
func (l *timeline) play(h *history, steps []placed) (exact bool) {
	if h.tookOver != event.Unset {
		l.takeovers = append(l.takeovers, change{at: h.tookOver, host: h.host})
	}
	for d := range h.sizes {
		if h.sizes[d].set != (rank{}) {
			l.sizes[d] = append(l.sizes[d], h.setting(d))
		}
	}
	exact = true
	var previous rank
	for i := range steps {
		p := &steps[i]
		kind, tail := p.step.kind, rank{p.until, p.epoch}
		// A late step is one that another epoch's events in a closed window follow.
		late := p.before(h.last)
		if p.before(previous) || late && p.step.events > 1 {
			exact = false
		}
		if !late {
			if lapse := h.last.place + h.lease; h.covering {
				l.cover(cover{h.last.place, min(p.place, lapse), h.host, p.place <= lapse && !takesOver(kind)})
			}
			h.covering, h.reaped = covers(kind), kind == event.Reap
		}
		if covers(kind) {
			l.agree(h, p, tail)
		}
		if p.until > p.place {
			exact = exact && event.Time(p.step.gapMS)*1000 <= h.lease
			l.cover(cover{p.place, p.until, h.host, true})
		}
		h.reached(tail)
		previous = tail
	}
	if h.covering {
		l.cover(cover{h.last.place, h.last.place + h.lease, h.host, false})
	}
	return exact
}

// agree takes on the terms of a step that covers.
func (l *timeline) agree(h *history, p *placed, tail rank) {
	takeover := takesOver(p.step.kind)
	if takeover {
		h.tookOver = max(h.tookOver, p.place)
		l.takeovers = append(l.takeovers, change{at: p.place, host: h.host})
	}
	if p.step.terms.hasLease() && !p.before(h.leased) {
		h.lease, h.leased = p.step.terms.lease, tail
	}
	for d := range h.sizes {
		if p.step.terms.hasSize(d) {
			l.resize(h, d, p, tail)
		}
	}
}

// resize takes on a size that a step gives (rule 4).
func (l *timeline) resize(h *history, d int, p *placed, tail rank) {
	s, takeover := &h.sizes[d], takesOver(p.step.kind)
	differs := s.set == (rank{}) || s.amount != p.step.terms.size[d]
	if !p.before(s.given) {
		if takeover || differs {
			s.amount, s.set, s.fixed, h.vague[d] = p.step.terms.size[d], p.rank, s.given, false
			l.sizes[d] = append(l.sizes[d], h.setting(d))
		}
		if s.given = tail; takeover {
			s.fixed = p.rank
		}
		return
	}
	// Another epoch gave the size later, in a closed window. Its amount stands, but the step can
	// change when it was set, and so whether it was set after another host's.
	switch {
	case p.before(s.fixed):
	case differs && p.before(s.set):
		s.fixed = p.rank
	case differs:
		s.fixed, s.set, h.vague[d] = p.rank, s.given, true
	case takeover:
		s.fixed, s.set, h.vague[d] = p.rank, p.rank, false
	case p.before(s.set):
		s.set = p.rank
	}
	l.sizes[d][len(l.sizes[d])-1] = h.setting(d)
}

// interleave orders what several hosts played, and ends covers at takeovers (rule 3).
func (l *timeline) interleave(hosts *names[Host]) {
	order := func(a, b change) int {
		if a.at != b.at {
			return cmp.Compare(a.at, b.at)
		}
		return cmp.Compare(hosts.value(a.host).Name, hosts.value(b.host).Name)
	}
	slices.SortFunc(l.takeovers, order)
	for d := range l.sizes {
		slices.SortStableFunc(l.sizes[d], order)
	}
	for i := range l.covers {
		c := &l.covers[i]
		if c.firm {
			continue
		}
		first, _ := slices.BinarySearchFunc(l.takeovers, c.from+takeoverMargin+1, func(t change, at event.Time) int { return cmp.Compare(t.at, at) })
		for _, t := range l.takeovers[first:] {
			if t.at >= c.to || t.host != c.host {
				c.to = min(c.to, t.at)
				break
			}
		}
	}
	slices.SortFunc(l.covers, func(a, b cover) int { return cmp.Compare(a.from, b.from) })
}

// charge adds each covered instant before end to u, once (rule 4).
func (l *timeline) charge(u *usage, end event.Time) {
	var amounts [dimensions]int64
	sizes, charged := l.sizes, l.start
	for _, c := range l.covers {
		from, to := max(c.from, charged), min(c.to, end)
		if from >= to {
			continue
		}
		u.running.add(wide{uint64(to - from)})
		for d := range sizes {
			at := from
			for ; len(sizes[d]) > 0 && sizes[d][0].at < to; sizes[d] = sizes[d][1:] {
				next := &sizes[d][0]
				if next.at > at {
					u.sized[d].addProduct(amounts[d], uint64(next.at-at))
					at = next.at
				}
				amounts[d] = next.amount
			}
			u.sized[d].addProduct(amounts[d], uint64(to-at))
		}
		charged = to
	}
}
