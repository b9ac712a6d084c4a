package truth

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
)

const ms = time.Millisecond

// MaxSkew is how far apart the clocks of a story's hosts may be.
const MaxSkew = 200 * ms

// Fleet is where stories take place. Host i is in cell i mod Cells.
type Fleet struct{ Hosts, Cells int }

// Story is all that happens to one sandbox name: what daemons report, and what really runs.
type Story struct {
	Tenant, Sandbox string
	Acts            []Act // a host's are not in order of Due
	Length          time.Duration

	Ran Usage
	// Unprovable is set if the events cannot show what ran: a lease lapsed, a host crashed, or only a
	// collector on another host reaped.
	Unprovable bool
	// FailsOver is set if a host leaves a stay with no stop, and another adopts the sandbox.
	FailsOver bool
	// Handovers counts the instants that are read from two hosts' clocks.
	Handovers int
}

// Act is one append. Its times count from the start of the story.
type Act struct {
	Host   int
	At     time.Duration // when it happened; the daemon gives that, by its host's clock, as the event's time
	Due    time.Duration // when the daemon appends it
	Repeat bool          // an earlier act has the same event
	Event  event.Event   // with an id and no time
}

// Largest is the largest size that a sandbox of a story has.
var Largest = Size{VCPUMilli: 4000, MemoryMiB: 8192}

var (
	sizes  = []Size{{500, 512}, {1000, 2048}, {2000, 1024}, Largest}
	leases = []time.Duration{0, 4 * time.Second, 30 * time.Second} // zero is none
	// Gaps lie on both sides of the second that the rules allow for skew, and within every lease.
	gaps = []time.Duration{300 * ms, 700 * ms, 1500 * ms, 3000 * ms}
)

// teller makes up a Story.
type teller struct {
	Story
	Fleet
	random *rand.Rand
	now    time.Duration
	host   int
	size   Size
	lease  time.Duration
	terse  bool // only claims and resizes give terms
}

// Tell makes up a story that is over, retries included, within the given time, which must be at
// least a second.
func Tell(random *rand.Rand, fleet Fleet, tenant, sandbox string, within time.Duration) Story {
	for {
		t := &teller{Story: Story{Tenant: tenant, Sandbox: sandbox}, Fleet: fleet, random: random}
		t.terse = t.oneIn(2)
		t.live()
		if t.oneIn(3) { // the name is used again
			t.now += t.gap()
			t.live()
		}
		t.delay()
		if t.Length <= within {
			return t.Story
		}
	}
}

func pick[T any](t *teller, from []T) T { return from[t.random.IntN(len(from))] }
func (t *teller) oneIn(n int) bool      { return t.random.IntN(n) == 0 }

// gap is one of gaps, give or take a tenth.
func (t *teller) gap() time.Duration {
	return time.Duration(float64(pick(t, gaps)) * (0.9 + 0.2*t.random.Float64())).Truncate(time.Microsecond)
}

// other picks another host, in the same cell more often than not.
func (t *teller) other() int {
	for tries := 0; t.Hosts > 1; tries++ {
		if h := t.random.IntN(t.Hosts); h != t.host && (t.sameCell(h) || tries > 0) {
			return h
		}
	}
	return t.host
}

func (t *teller) sameCell(host int) bool { return host%t.Cells == t.host%t.Cells }

// say adds an event that happens some time from now.
func (t *teller) say(host int, kind event.Type, after time.Duration, resized bool) {
	e := event.Event{ID: fmt.Sprint(t.Sandbox, "/", len(t.Acts)), Type: kind, Tenant: t.Tenant, Sandbox: t.Sandbox}
	if kind != event.Claim && t.oneIn(3) {
		egress := t.random.Int64N(1 << 40)
		e.Values = append(e.Values, event.Value{Name: "egress", Amount: egress})
		t.Ran.AddValue("egress", egress)
	}
	full := kind == event.Claim || !t.terse && !isStop(kind)
	if full && t.lease > 0 {
		e.Values = append(e.Values, event.Value{Name: event.LeaseMS, Amount: t.lease.Milliseconds()})
	}
	if full || resized {
		e.Values = append(e.Values, event.Value{Name: event.MemoryMiB, Amount: t.size.MemoryMiB}, event.Value{Name: event.VCPUMilli, Amount: t.size.VCPUMilli})
	}
	t.Acts = append(t.Acts, Act{Host: host, At: t.now + after, Due: t.now + after, Event: e})
}

func (t *teller) run(d time.Duration) {
	t.Ran.Add(t.size.For(0, event.Time(d.Microseconds())))
	t.now += d
}

// live is one sandbox, from its claim to its end.
func (t *teller) live() {
	if len(t.Acts) > 0 {
		t.Handovers++
	}
	t.host, t.size, t.lease = t.random.IntN(t.Hosts), pick(t, sizes), pick(t, leases)
	t.say(t.host, event.Claim, 0, false)
	steps := []func(){t.renew, t.renew, t.renew, t.resize, t.sleep}
	if t.Hosts > 1 {
		steps = append(steps, t.migrate, t.abortMigration, t.failOver)
	}
	for range t.random.IntN(7) {
		t.run(t.gap())
		pick(t, steps)()
	}
	t.run(t.gap())
	t.end()
}

func (t *teller) renew() {
	if t.lease > 0 && t.oneIn(20) { // too late
		t.run(t.lease)
		t.Unprovable = true
	}
	t.say(t.host, event.Renew, 0, false)
}

func (t *teller) resize() {
	t.size = pick(t, sizes)
	t.say(t.host, event.Renew, 0, true)
}

func (t *teller) sleep() {
	t.say(t.host, event.Hibernate, 0, false)
	t.now += t.gap()
	if t.oneIn(2) {
		t.moveTo(t.other())
	}
	t.say(t.host, event.Wake, 0, false)
}

func (t *teller) moveTo(host int) {
	t.host = host
	t.Handovers++
}

// migrate has the old host reap its copy shortly after the new one has adopted.
func (t *teller) migrate() {
	const cleanUp = 200 * ms
	next := t.other()
	t.say(next, event.Adopt, 0, false)
	t.say(t.host, event.Reap, cleanUp, false)
	t.moveTo(next)
}

// abortMigration has another host start a copy and drop it.
func (t *teller) abortMigration() {
	const attempt = 250 * ms
	other := t.other()
	t.say(other, event.Adopt, 0, false)
	t.run(attempt)
	t.say(other, event.Reap, 0, false)
	t.say(t.host, event.Renew, 0, false)
	t.Handovers += 2
}

// failOver has the old host say no more. Sometimes it crashed well before anyone noticed.
func (t *teller) failOver() {
	if t.oneIn(4) {
		t.now += t.gap()
		t.Unprovable = true
	}
	if t.lastWordIsDisputed() {
		t.Unprovable = true
	}
	t.FailsOver = true
	t.moveTo(t.other())
	t.say(t.host, event.Adopt, 0, false)
}

// lastWordIsDisputed reports whether another host has spoken within a second, and the skew, of the
// present host's last event. If that host says no more, nothing shows which of the two came last.
func (t *teller) lastWordIsDisputed() bool {
	var own, others time.Duration = 0, -time.Hour
	for _, a := range t.Acts {
		if a.Host == t.host {
			own = a.At
		} else {
			others = max(others, a.At)
		}
	}
	return others > own-time.Second-MaxSkew
}

func (t *teller) end() {
	switch t.random.IntN(20) {
	case 0: // the host crashes
		t.Unprovable = true
	case 1: // a collector reaps
		t.say(t.other(), event.Reap, 0, false)
		t.Unprovable = true
	case 2, 3: // a renew races the reap
		t.say(t.host, event.Reap, 0, false)
		t.say(t.host, event.Renew, 50*ms, false)
	default:
		t.say(t.host, event.Reap, 0, false)
	}
}

// delay has some appends succeed only on a retry, perhaps after later ones, and some sent twice.
func (t *teller) delay() {
	for i := range len(t.Acts) {
		if t.oneIn(10) {
			t.Acts[i].Due += t.gap()
		}
		if again := t.Acts[i]; t.oneIn(20) {
			again.Due += t.gap()
			again.Repeat = true
			t.Acts = append(t.Acts, again)
		}
	}
	for _, a := range t.Acts {
		t.Length = max(t.Length, a.Due)
	}
}

// Charge counts what the story owes before until, given the events of it that landed. That is what
// the rules give, so that bills can be compared exactly. If the events can show what ran, and all
// landed at their own times, it fails unless the rules give that, to within skew at each handover.
func (s *Story) Charge(account *Account, history []Landed, until event.Time, skew time.Duration) error {
	owed := ByRules(history, until)
	if s.Unprovable || !s.whole(history, until) || s.FailsOver && stopsLate(history) {
		account.ChargeByRules(s.Tenant, owed)
		return nil
	}
	account.Charge(s.Tenant, owed)
	owed = ByRules(withoutReboots(history), until)
	doubt := time.Duration(s.Handovers) * skew
	allowed := Largest.For(0, event.Time(doubt.Microseconds()))
	within := func(amount func(Usage) int64) bool {
		excess := amount(owed) - amount(s.Ran)
		return -amount(allowed) <= excess && excess <= amount(allowed)
	}
	if within(func(u Usage) int64 { return u.RunningUS }) && within(func(u Usage) int64 { return u.VCPUMilliUS }) &&
		within(func(u Usage) int64 { return u.MemoryMiBUS }) && owed.Values == s.Ran.Values {
		return nil
	}
	return fmt.Errorf("%s ran for %v, and the rules give %v on: %s", s.Sandbox, s.Ran, owed, show(history))
}

// withoutReboots returns a story's events as if no machine had gone down. A story's sandbox runs on regardless.
func withoutReboots(history []Landed) []Landed {
	history = slices.Clone(history)
	for i := range history {
		history[i].Down = event.Unset
	}
	return history
}

// whole reports whether each event landed once, before until, and with its own time.
func (s *Story) whole(history []Landed, until event.Time) bool {
	events := 0
	for _, a := range s.Acts {
		if !a.Repeat {
			events++
		}
	}
	for _, e := range history {
		if e.Time >= until || e.Place() != e.FirstTime() {
			return false
		}
	}
	return len(history) == events
}

// stopsLate reports whether a journal has a stop after an event that the stop happened before. If
// that host then says no more, the stop may be the end of the later stay.
func stopsLate(history []Landed) bool {
	for _, stop := range history {
		overtook := func(e Landed) bool {
			return e.Producer == stop.Producer && e.Seq < stop.Seq && e.Place() > stop.Place()
		}
		if isStop(stop.Type) && slices.ContainsFunc(history, overtook) {
			return true
		}
	}
	return false
}

func show(history []Landed) (text string) {
	first := event.MaxTime
	for _, e := range history {
		first = min(first, e.Place())
	}
	for _, e := range history {
		text += fmt.Sprintf("%d/%s %.3f %s", e.Cell, e.Host, e.Place().Sub(first).Seconds(), e.Type)
		for _, v := range e.Values {
			if v.Name == event.LeaseMS || v.Name == event.VCPUMilli {
				text += fmt.Sprintf(" %s=%d", v.Name, v.Amount)
			}
		}
		text += "; "
	}
	return text
}
