package truth

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
)

// Ledger works out what one host's sandboxes ran, from the host's events in journal order. It is
// for traffic in which a sandbox stays on its host, has meters only in usage events, and keeps its
// lease, sizes and dimensions. Its memory follows the sandboxes that are alive, not the events.
//
// A sandbox runs from a take to the next stop, but for the time that its machine was down. The host's
// skew cancels out of that, so the result is exact. The host may have a tracker, if that never restarts.
type Ledger struct {
	account   *Account
	until     event.Time
	abandoned bool
	sandboxes map[string]*sandbox

	steps, crowdedAt int
	settled          event.Time // the latest horizon
	err              error
}

// leastCrowd is how many steps a Ledger keeps before it is worth settling.
const leastCrowd = 4096

type sandbox struct {
	tenant string
	size   Size
	sizes  int64 // Usage.SizesUS for one microsecond
	line   Line
	lease  time.Duration
	steps  []step  // not yet charged, in journal order
	room   [4]step // for the first steps, which are usually all
}

type step struct {
	place   event.Time
	down    event.Time
	epoch   event.Epoch
	kind    event.Type
	tracked bool
}

func isTake(t event.Type) bool { return t == event.Claim || t == event.Wake || t == event.Adopt }
func isStop(t event.Type) bool { return t == event.Hibernate || t == event.Reap }

// NewLedger charges account for the time before until. If the host may have abandoned sandboxes,
// by dying or by losing events, one that has no stop is not known to be running at the end.
func NewLedger(account *Account, until event.Time, abandoned bool) *Ledger {
	return &Ledger{account: account, until: until, abandoned: abandoned, sandboxes: map[string]*sandbox{}, crowdedAt: leastCrowd}
}

// Add takes the host's next event, which has its time.
func (l *Ledger) Add(epoch event.Epoch, e *event.Event) {
	if e.Time >= l.until || e.Type == event.Note {
		return
	}
	if e.Type == event.Usage {
		l.addMeters(e)
		return
	}
	place := (&Landed{Event: *e}).Place()
	if place < l.settled && l.err == nil {
		l.err = fmt.Errorf("an event of %s at %s came after all before %s had been accounted for", e.Sandbox, place, l.settled)
	}
	s := l.sandboxes[e.Sandbox]
	if s == nil {
		s = &sandbox{tenant: e.Tenant}
		s.steps = s.room[:0]
		l.sandboxes[e.Sandbox] = s
	}
	if s.lease == 0 && !isStop(e.Type) {
		s.takeTerms(e)
	}
	if len(s.steps) == cap(s.steps) {
		l.settle(s) // before its steps take more memory
	}
	s.steps = append(s.steps, step{place, e.Down, epoch, e.Type, e.Tracked})
	l.steps++
}

func (l *Ledger) addMeters(e *event.Event) {
	var used Usage
	for _, v := range e.Values {
		used.AddValue(v.Name, v.Amount)
	}
	l.account.ChargeLine(e.Tenant, LineOf(e.Dimensions), used)
}

// takeTerms keeps the lease, sizes and dimensions of a take or renew.
func (s *sandbox) takeTerms(e *event.Event) {
	s.line = LineOf(e.Dimensions)
	var microsecond Usage
	for _, size := range e.Sizes {
		microsecond.AddSize(size.Name, size.Amount)
	}
	s.sizes = microsecond.SizesUS
	for _, v := range e.Values {
		switch v.Name {
		case event.VCPUMilli:
			s.size.VCPUMilli = v.Amount
		case event.MemoryMiB:
			s.size.MemoryMiB = v.Amount
		case event.LeaseMS:
			s.lease = time.Duration(v.Amount) * time.Millisecond
		}
	}
}

// Crowded reports whether it is time to call Settle.
func (l *Ledger) Crowded() bool { return l.steps >= l.crowdedAt }

// Advance notes that no later event is placed before horizon, and calls Settle if that is due.
func (l *Ledger) Advance(horizon event.Time) {
	l.settled = max(l.settled, horizon)
	if l.Crowded() {
		l.Settle(horizon)
	}
}

// Settle charges and forgets the stays that are over. No later event is placed before horizon.
func (l *Ledger) Settle(horizon event.Time) {
	l.settled = max(l.settled, horizon)
	for name, s := range l.sandboxes {
		l.settle(s)
		if len(s.steps) == 0 {
			delete(l.sandboxes, name)
		}
	}
	l.crowdedAt = max(leastCrowd, 2*l.steps)
}

// settle charges and forgets the steps of one sandbox that no later event can bear on.
func (l *Ledger) settle(s *sandbox) {
	if n, end := s.over(l.settled); n > 0 {
		l.charge(s, s.steps[:n], min(end, l.until))
		l.steps -= n
		s.steps = slices.Delete(s.steps, 0, n)
	}
	if n := s.provenRenews(l.settled); n > 0 {
		l.chargeTime(s, s.size.For(s.steps[0].place, s.steps[n].place))
		s.steps[0].place = s.steps[n].place // what is left of the stay begins at the last of those renews
		l.steps -= n
		s.steps = slices.Delete(s.steps, 1, n+1)
	}
}

// provenRenews counts the renews that follow the first step, if that is a take, each within the lease of
// the step before it. All are placed before horizon, and before every step that follows them.
func (s *sandbox) provenRenews(horizon event.Time) (n int) {
	if len(s.steps) == 0 || !isTake(s.steps[0].kind) {
		return 0
	}
	for i, next := range s.steps[1:] {
		last := s.steps[i]
		inTime := last.place <= next.place && next.place <= last.place.Add(s.lease) && next.down == event.Unset
		if n == i && next.kind == event.Renew && next.epoch == last.epoch && inTime && next.place < horizon {
			n++
			continue
		}
		for n > 0 && next.place <= s.steps[n].place {
			n--
		}
	}
	return n
}

// over returns how many of the steps no other step can bear on, and a time by which their stays
// have ended. Those are all the steps up to a reap, or those before a take, if the order of the
// journal and the order of time agree about which these are.
func (s *sandbox) over(horizon event.Time) (n int, end event.Time) {
	latest := event.Unset
	for i, next := range s.steps {
		switch {
		case next.place < end:
			n, end = 0, event.Unset
		case next.place >= horizon:
		case next.place > latest && isTake(next.kind) && next.down == event.Unset:
			n, end = i, next.place
		case next.place > latest && next.kind == event.Reap && i == len(s.steps)-1:
			return len(s.steps), next.place + 1
		}
		latest = max(latest, next.place)
	}
	return n, end
}

// Close charges what is left. It fails if a horizon was wrong.
func (l *Ledger) Close() error {
	for _, s := range l.sandboxes {
		l.charge(s, s.steps, l.until)
	}
	l.sandboxes = nil
	return l.err
}

func byPlace(a, b step) int {
	return cmp.Or(cmp.Compare(a.place, b.place), cmp.Compare(a.epoch, b.epoch))
}

// charge counts the time before end that a sandbox's steps show.
func (l *Ledger) charge(s *sandbox, journal []step, end event.Time) {
	steps := journal
	if !slices.IsSortedFunc(steps, byPlace) {
		steps = slices.SortedStableFunc(slices.Values(journal), byPlace)
	}
	steps = withoutRacingRenews(steps)
	var ran, guessed Usage
	running, sensible, proven := false, true, true
	told := event.Unset // the last down of the stay
	for i, this := range steps {
		// A take finds the sandbox stopped, and any other event finds it running. A reap may find it asleep.
		sensible = sensible && (isTake(this.kind) != running || this.kind == event.Reap)
		running = !isStop(this.kind)
		last, next := i == len(steps)-1, end
		if isTake(this.kind) || this.down != event.Unset {
			told = this.down
		}
		if !last {
			next = steps[i+1].place
			if down := steps[i+1].down; down != event.Unset && down != told {
				next, proven = min(next, max(down, this.place)), false
			}
		}
		switch lapse := this.place.Add(s.lease); {
		case !running:
		case next > lapse && (last || !this.tracked || !steps[i+1].tracked) || last && l.abandoned:
			guessed.Add(s.size.For(this.place, min(next, lapse)))
			proven = false
		default:
			ran.Add(s.size.For(this.place, next))
			proven = proven && !last
		}
	}
	if !sensible || !proven && hasLateStop(journal) {
		ran, guessed = Usage{}, ByRules(s.history(journal), end)
	}
	ran.Add(guessed)
	l.chargeTime(s, ran)
	l.account.ByRulesUS += guessed.RunningUS
}

// withoutRacingRenews leaves out the renews that a tracker made between a stop and the news of it.
func withoutRacingRenews(steps []step) []step {
	if len(steps) == 0 || !steps[0].tracked {
		return steps
	}
	var kept []step
	for _, s := range steps {
		if s.kind != event.Renew || len(kept) > 0 && !isStop(kept[len(kept)-1].kind) {
			kept = append(kept, s)
		}
	}
	return kept
}

// chargeTime charges running time to the sandbox's line, with the sandbox's further sizes.
func (l *Ledger) chargeTime(s *sandbox, ran Usage) {
	ran.SizesUS = ran.RunningUS * s.sizes
	l.account.ChargeLine(s.tenant, s.line, ran)
}

// hasLateStop reports whether an untracked stop was appended after an event that it happened before.
func hasLateStop(journal []step) bool {
	latest := event.Unset
	for _, s := range journal {
		if isStop(s.kind) && !s.tracked && s.place < latest {
			return true
		}
		latest = max(latest, s.place)
	}
	return false
}

func (s *sandbox) history(journal []step) []Landed {
	terms := []event.Value{
		{Name: event.LeaseMS, Amount: s.lease.Milliseconds()},
		{Name: event.MemoryMiB, Amount: s.size.MemoryMiB},
		{Name: event.VCPUMilli, Amount: s.size.VCPUMilli},
	}
	history := make([]Landed, len(journal))
	for i, step := range journal {
		history[i] = Landed{
			Producer: event.Producer{Host: "host", Epoch: step.epoch},
			Seq:      event.Seq(i + 1),
			Event:    event.Event{Type: step.kind, Tenant: s.tenant, Sandbox: "sandbox", Time: step.place, Down: step.down, Values: terms},
		}
	}
	return history
}
