package naive_test

import (
	"cmp"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/naive"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

var (
	depth = flag.Int("depth", 3, "every life of up to this many steps after its claim is billed")
	lives = flag.Uint64("lives", 20000, "how many longer lives are drawn at random")
)

const (
	ms    = event.Time(1000)
	sec   = 1000 * ms
	skew  = 200 * ms
	zero  = 1_800_000_000 * sec
	never = event.Time(-1)
)

// Hosts a to c are in cell 0, d and e in cell 1, and f in cell 2. Host g+n is a collector in cell n.
var cellOf = [...]int{0, 0, 0, 1, 1, 2, 0, 1, 2}

const runners = 6

type op uint8

const (
	claim op = iota
	resize
	hibernate
	wake
	migrate // an abort is one of these back to a host that has not cleared up
	reap
	collect // a collector destroys it, and sends the reap
	die     // its host is destroyed
)

type step struct {
	op    op
	host  int
	gap   event.Time // since the step before
	clear event.Time // for a migration: how much later the old host reaps its copy

	// For a migration: whether it changes the size, and how much later the old host renews once more, if it does.
	resizes bool
	race    event.Time
}

// life is what happens to one name, which never runs twice at once. It ends with a stop or a death.
type life struct {
	steps  []step
	lease  event.Time // 0 for none
	values int        // who gives the terms: 0 takes, as docs/integrating/hosts.md asks; 1 only claims; 2 every event, as the tracker does
	skews  [len(cellOf)]event.Time
}

type span struct {
	from, to event.Time
	size     int64
}

// record is what a life leaves: its events, what ran, and the rest of each dead host's lease, which may be charged.
type record struct {
	events    []naive.Event
	ran, dead []span
}

type mode uint8

const (
	gone mode = iota
	running
	asleep
	crashed
)

func (m mode) after(o op) (next mode, ok bool) {
	switch o {
	case claim:
		return running, m == gone || m == crashed
	case resize:
		return running, m == running
	case hibernate:
		return asleep, m == running
	case wake:
		return running, m == asleep
	case migrate:
		return running, m == running || m == crashed
	case die:
		return crashed, m == running
	}
	return gone, m == running || m == asleep || m == crashed && o == collect
}

// play reports false if the steps cannot happen.
func (l life) play() (r record, ok bool) {
	var (
		now, heard, since event.Time
		m                 mode
		host, resizes     int
		size              int64
		clears            [runners]event.Time
		destroyed         [runners]bool
	)
	say := func(h int, kind event.Type, at event.Time, sized, leased bool) {
		e := naive.Event{Cell: cellOf[h], Seq: event.Seq(len(r.events) + 1)}
		e.Host, e.Epoch, e.Type, e.Time = string(rune('a'+h)), 1, kind, zero+at+l.skews[h]
		if leased && l.lease > 0 {
			e.Values = append(e.Values, event.Value{Name: event.LeaseMS, Amount: int64(l.lease / ms)})
		}
		if sized {
			e.Values = append(e.Values, event.Value{Name: event.VCPUMilli, Amount: size})
		}
		r.events = append(r.events, e)
	}
	clearUp := func(by event.Time) {
		for h, at := range clears {
			if at > 0 && at < by {
				say(h, event.Reap, at, false, false)
				clears[h] = 0
			}
		}
	}
	for _, s := range l.steps {
		next, ok := m.after(s.op)
		takes := s.op == claim || s.op == wake || s.op == migrate
		if !ok || takes && destroyed[s.host] || s.op == migrate && s.host == host {
			return r, false
		}
		now += s.gap
		for beat := l.lease / 3; m == running && l.lease > 0 && heard+beat < now; {
			heard += beat
			say(host, event.Renew, heard, l.values == 2, l.values == 2)
		}
		clearUp(now)
		if m == running && s.op == die { // nothing shows how long it outlived its last event
			r.ran = append(r.ran, span{since, heard, size})
		} else if m == running {
			r.ran = append(r.ran, span{since, now, size})
		}
		if s.op == migrate && m == running && s.race > 0 {
			say(host, event.Renew, now+s.race, l.values == 2, l.values == 2)
		}
		if s.op == claim || s.op == resize || s.resizes {
			resizes++
			size = []int64{4, 8, 1, 2, 16}[resizes%5] + int64(resizes/5*16)
		}
		switch s.op {
		case claim, wake, migrate:
			if s.op == migrate && m == running && s.clear != never {
				clears[host] = now + s.clear
			}
			host, clears[s.host] = s.host, 0 // a host that has the sandbox again does not reap it
			full := s.op == claim || s.resizes || l.values != 1
			say(host, map[op]event.Type{claim: event.Claim, wake: event.Wake, migrate: event.Adopt}[s.op], now, full, full)
		case resize:
			say(host, event.Renew, now, true, l.values == 2)
		case hibernate:
			say(host, event.Hibernate, now, false, false)
		case reap:
			say(host, event.Reap, now, false, false)
		case collect:
			say(runners+cellOf[host], event.Reap, now, false, false)
		case die:
			destroyed[host] = true
			r.dead = append(r.dead, span{heard, max(now, heard+cmp.Or(l.lease, 3600*sec)), size})
		}
		m, heard, since = next, now, now
	}
	clearUp(math.MaxInt64)
	return r, m != running
}

// wrong is for how long a bill differs from what ran, leaving out the skew after each change.
type wrong struct{ over, size, under event.Time }

func (w wrong) kind() string {
	switch {
	case w.over > 0:
		return "over"
	case w.size > 0:
		return "size"
	case w.under > 0:
		return "under"
	}
	return ""
}

func (r record) judge(bill []span) (w wrong) {
	var edges []event.Time
	for _, s := range slices.Concat(r.ran, r.dead, bill) {
		edges = append(edges, s.from, s.to, s.from+skew, s.to+skew)
	}
	slices.Sort(edges)
	edges = slices.Compact(edges)
	for i := 1; i < len(edges); i++ {
		t, length := edges[i-1], edges[i]-edges[i-1]
		if slices.ContainsFunc(r.ran, func(s span) bool { return s.from <= t && t < s.from+skew || s.to <= t && t < s.to+skew }) {
			continue
		}
		var billed []int64
		for _, c := range bill {
			if c.from <= t && t < c.to {
				billed = append(billed, c.size)
			}
		}
		strike := func(size int64) bool {
			at := slices.Index(billed, size)
			if at >= 0 {
				billed = slices.Delete(billed, at, at+1)
			}
			return at >= 0
		}
		missing := slices.ContainsFunc(r.ran, func(s span) bool { return s.from <= t && t < s.to && !strike(s.size) })
		for _, s := range r.dead {
			if s.from <= t && t < s.to+skew {
				strike(s.size)
			}
		}
		switch {
		case missing && len(billed) == 1:
			w.size += length
		case len(billed) > 0:
			w.over += length
		case missing:
			w.under += length
		}
	}
	return w
}

func byTheRules(events []naive.Event) (bill []span) {
	for _, c := range naive.Rules(events).Covers {
		bill = append(bill, span{c.From - zero, c.To - zero, c.VCPUMilli})
	}
	return bill
}

// String is in the form that billingtest.Parse reads.
func (r record) String() string {
	var parts []string
	for _, e := range slices.SortedStableFunc(slices.Values(r.events), func(a, b naive.Event) int { return cmp.Compare(a.Place(), b.Place()) }) {
		text := fmt.Sprintf("%d/%s %g %s", e.Cell, e.Host, float64((e.Place()-zero)/ms)/1000, e.Type)
		for _, v := range e.Values {
			switch v.Name {
			case event.LeaseMS:
				text += fmt.Sprint(" lease=", v.Amount/1000)
			case event.VCPUMilli:
				text += fmt.Sprint(" size=", v.Amount)
			}
		}
		parts = append(parts, strings.TrimPrefix(text, "0/"))
	}
	return strings.Join(parts, "; ")
}

// everyLife gives each life of up to so many steps after its claim, on a grid of times, with each clock at either end of the skew.
func everyLife(steps int, yield func(life)) {
	gaps := []event.Time{100 * ms, 600 * ms, 4 * sec, 10100 * ms}
	clears := []event.Time{50 * ms, 7 * sec, 45 * sec, never}
	var grow func(sofar []step, m mode, used uint)
	grow = func(sofar []step, m mode, used uint) {
		for fast := uint(0); m != running && fast < used; fast++ {
			for variant := 0; variant < 4 && fast&^used == 0; variant++ {
				l := life{steps: slices.Clone(sofar), lease: event.Time(variant/2) * 30 * sec, values: variant % 2}
				for h := range l.skews {
					l.skews[h] = event.Time(fast>>h&1) * skew
				}
				yield(l)
			}
		}
		for o := claim; o <= die && len(sofar) <= steps; o++ {
			next, ok := m.after(o)
			if !ok || len(sofar) == steps && next == running {
				continue
			}
			hosts, delays := []int{0}, clears[3:]
			if o == claim || o == wake || o == migrate {
				for h := 1; h < 5; h++ { // a new host is the first unused one of its cell
					if used>>h&1 == 1 || h == 3 || used>>(h-1)&1 == 1 {
						hosts = append(hosts, h)
					}
				}
			}
			if o == migrate && m == running {
				delays = clears
			}
			for _, h := range hosts {
				for _, gap := range gaps {
					for _, clear := range delays {
						grow(append(sofar, step{op: o, host: h, gap: gap, clear: clear}), next, used|1<<h)
					}
				}
			}
		}
	}
	grow([]step{{op: claim}}, running, 1)
}

// someLife draws a life of up to a dozen steps, with times from 20 ms to two hours.
func someLife(seed uint64) life {
	r := rand.New(rand.NewPCG(seed, 1))
	for {
		l := life{lease: []event.Time{30 * sec, 30 * sec, 6 * sec, 300 * sec, 0}[r.IntN(5)], values: r.IntN(3), steps: []step{{op: claim}}}
		between := func(least, most event.Time) event.Time {
			return event.Time(float64(least) * math.Pow(float64(most)/float64(least), r.Float64()))
		}
		for h := range l.skews {
			l.skews[h] = event.Time(r.Int64N(int64(skew) + 1))
		}
		hosts, least, m := []int{3, runners}[r.IntN(2)], []event.Time{20 * ms, 1500 * ms}[r.IntN(2)], running
		for n := 1 + r.IntN(10); len(l.steps) <= n || m == running; {
			o := []op{claim, claim, resize, hibernate, hibernate, wake, wake, wake, migrate, migrate, migrate, reap, reap, collect, die}[r.IntN(15)]
			if next, ok := m.after(o); ok {
				s := step{op: o, host: r.IntN(hosts), gap: between(least, 2*cmp.Or(l.lease, 3600*sec)), clear: between(20*ms, 7200*sec)}
				if r.IntN(4) == 0 {
					s.clear = never
				}
				l.steps, m = append(l.steps, s), next
			}
		}
		if _, ok := l.play(); ok {
			return l
		}
	}
}

// raced returns the life with moves that change its size, and whose old hosts renew once more before they
// clear up. Such a renew is placed within a second of the adopt, and over a second from any other step.
func (l life) raced(seed uint64) life {
	r := rand.New(rand.NewPCG(seed, 2))
	l.steps = slices.Clone(l.steps)
	for i := range l.steps {
		if s := &l.steps[i]; s.op == migrate {
			latest := min(sec-skew, l.steps[i+1].gap-sec-skew)
			if s.clear != never {
				latest = min(latest, s.clear)
			}
			s.resizes = r.IntN(2) == 0 || l.steps[i-1].resizes && s.gap <= sec+skew // an abort takes the new size back
			if latest > 0 && s.gap > sec+skew && r.IntN(3) > 0 {
				s.race = event.Time(r.Int64N(int64(latest)))
			}
		}
	}
	return l
}

// racedLate is raced, but the old host's renew is held up by as much as five seconds, wherever the new host then shows
// that it kept the sandbox: its next step is a hibernate, or it renews over a second later.
func (l life) racedLate(seed uint64) life {
	r := rand.New(rand.NewPCG(seed, 3))
	l = l.raced(seed)
	for i := range l.steps {
		s := &l.steps[i]
		if s.race == 0 {
			continue
		}
		next := l.steps[i+1]
		shown := next.gap
		if beat := l.lease / 3; next.op != hibernate && next.op != resize {
			shown = (next.gap - 1) / cmp.Or(beat, next.gap) * beat
		}
		latest := min(5*sec, shown-sec-skew)
		if s.clear != never {
			latest = min(latest, s.clear)
		}
		if latest > s.race {
			s.race += event.Time(r.Int64N(int64(latest - s.race)))
		}
	}
	return l
}

// unhurried reports whether no two steps are closer than the second that the rules allow for skew, and the skew, unless one aborts a migration.
func (l life) unhurried() bool {
	for i, host, before := 1, l.steps[0].host, -1; i < len(l.steps); i++ {
		s := l.steps[i]
		kept := l.steps[i-1].clear == never || l.steps[i-1].clear >= s.gap
		if aborts := s.op == migrate && s.host == before && kept; s.gap <= sec+skew && !aborts {
			return false
		} else if before = -1; s.op == migrate && !aborts {
			before = host
		}
		if s.op == claim || s.op == wake || s.op == migrate {
			host = s.host
		}
	}
	return true
}

// Where steps follow each other within the skew, two lives can leave the same events. Those are only counted.
func TestP9TheRulesChargeNoMoreThanRan(t *testing.T) {
	testkit.Slow(t)
	kinds, unhurried, failed := map[string]int{}, 0, 0
	try := func(l life) {
		r, ok := l.play()
		if !ok {
			return
		}
		w := r.judge(byTheRules(r.events))
		if kinds[cmp.Or(w.kind(), "right")]++; !l.unhurried() {
			return
		}
		if unhurried++; w.over+w.size > 0 {
			if failed++; failed <= 5 {
				t.Errorf("%.1f s are charged too much, or at the wrong size: %v", float64(w.over+w.size)/1e6, r)
			}
		}
	}
	everyLife(*depth, try)
	for seed := range testkit.Seeds(*lives) {
		try(someLife(seed))
		try(someLife(seed).raced(seed))
		try(someLife(seed).racedLate(seed))
	}
	t.Logf("%v; %d of %d unhurried lives are overcharged", kinds, failed, unhurried)
	if unhurried == 0 {
		t.Error("no life was unhurried")
	}
}
