package truth

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// roamer is one name that moves among three cells, with long overlaps and old hosts that go on renewing.
type roamer struct {
	*rand.Rand
	history []Landed
	ran     Usage
	now     event.Time
	skews   [6]event.Time
	busy    [6]event.Time // until when each host has a copy of its own
	host    int
	size    Size
}

func (r *roamer) say(host int, kind event.Type, at event.Time) {
	e := event.Event{Type: kind, Tenant: "t", Sandbox: "sb", Time: at + r.skews[host]}
	if kind == event.Claim {
		e.Values = []event.Value{{Name: event.LeaseMS, Amount: 60_000}, {Name: event.MemoryMiB, Amount: r.size.MemoryMiB}, {Name: event.VCPUMilli, Amount: r.size.VCPUMilli}}
	}
	r.history = append(r.history, NewLanded(host%3, event.Producer{Host: fmt.Sprint("h", host), Epoch: 1}, 0, &e))
	r.busy[host] = max(r.busy[host], at)
}

func (r *roamer) seconds(least, most int) event.Time {
	return event.Time(least*1e6 + r.IntN((most-least)*1e6))
}

func (r *roamer) run(d event.Time) {
	r.ran.Add(r.size.For(0, d))
	r.now += d
}

// free picks a host that has no copy, or else the present one.
func (r *roamer) free() int {
	if host := r.IntN(len(r.busy)); r.busy[host]+2e6 < r.now {
		return host
	}
	return r.host
}

func (r *roamer) step() {
	switch next := r.free(); r.IntN(5) {
	case 0:
		r.say(r.host, event.Hibernate, r.now)
		r.now = slices.Max(r.busy[:]) + r.seconds(2, 500)
		r.host = next
		r.say(next, event.Wake, r.now)
	case 1, 2:
		if next != r.host {
			r.migrate(next)
			return
		}
		fallthrough
	default:
		r.say(r.host, event.Renew, r.now)
	}
}

// migrate has the old host fall silent, or reap its copy before the sandbox does anything else.
func (r *roamer) migrate(next int) {
	old := r.host
	r.host = next
	r.say(next, event.Adopt, r.now)
	if r.IntN(4) == 0 {
		return
	}
	for range r.IntN(3) {
		r.run(r.seconds(2, 10))
		r.say(old, event.Renew, r.now)
	}
	r.run(r.seconds(0, 10))
	r.say(old, event.Reap, r.now)
}

func roam(seed uint64) *roamer {
	r := &roamer{Rand: rand.New(rand.NewPCG(seed, 7)), now: origin}
	for i := range r.skews {
		r.skews[i] = event.Time(r.Int64N(MaxSkew.Microseconds()))
	}
	for range 1 + r.IntN(3) {
		r.host, r.size = r.free(), sizes[r.IntN(len(sizes))]
		r.say(r.host, event.Claim, r.now)
		for range r.IntN(8) {
			r.run(r.seconds(2, 20))
			r.step()
		}
		r.run(r.seconds(2, 20))
		r.say(r.host, event.Reap, r.now)
		r.now += r.seconds(2, 100)
	}
	for i := range r.history {
		r.history[i].Seq = event.Seq(i + 1)
	}
	return r
}

func TestP9ASandboxThatRoamsAmongCellsIsChargedForWhatItRan(t *testing.T) {
	var wrong []string
	for seed := range testkit.Seeds(*stories) {
		r := roam(seed)
		takes := slices.DeleteFunc(slices.Clone(r.history), func(e Landed) bool { return e.Type != event.Adopt })
		allowed := Largest.For(0, event.Time(len(takes))*event.Time(MaxSkew.Microseconds()))
		got := ByRules(r.history, r.now.Add(2*time.Hour))
		if max(got.RunningUS-r.ran.RunningUS, r.ran.RunningUS-got.RunningUS) > allowed.RunningUS ||
			max(got.VCPUMilliUS-r.ran.VCPUMilliUS, r.ran.VCPUMilliUS-got.VCPUMilliUS) > allowed.VCPUMilliUS {
			wrong = append(wrong, fmt.Sprintf("%v, want %v: %s", got, r.ran, show(r.history)))
		}
	}
	slices.SortFunc(wrong, func(a, b string) int { return len(a) - len(b) })
	for _, text := range wrong[:min(len(wrong), 8)] {
		t.Errorf("one of %d: %s", len(wrong), text)
	}
}
