package rules

import (
	"flag"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

var pasts = flag.Uint64("pasts", 30000, "how many histories to part into bygones and the rest")

// crowd makes the steps of one name, an event each, on three hosts in each cell.
type crowd struct {
	*rand.Rand
	cells int
	seq   event.Seq
	notes bool // whether it makes journals' notes too
}

// withNotes marks the seeds of such crowds.
const withNotes = 1 << 32

// bothWays yields so many seeds with no such notes, and as many with.
func bothWays(count uint64) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for seed := uint64(0); seed < count && yield(seed) && yield(seed|withNotes); seed++ {
		}
	}
}

// noted adds a note of a reboot or suspension after some of the steps. Most are by that step's host.
func (c *crowd) noted(steps []Step) []Step {
	for _, s := range slices.Clone(steps) {
		if !c.notes || c.IntN(4) > 0 {
			continue
		}
		down := s.Place + c.wait() - 1
		note := c.step(pick(c.Rand, int(s.Host), int(s.Host), c.IntN(3*c.cells)), event.Note, down+c.wait())
		note.Terms, note.Boot, note.Marks, note.Down = Terms{}, Unwatched, Marks(pick(c.Rand, event.Missing, event.Sign)), down
		steps = append(steps, note)
	}
	return steps
}

func (c *crowd) wait() event.Time {
	return []event.Time{1, Slack / 8, Slack / 2, Slack, 2 * Slack, 3 * Slack, 5 * Slack}[c.IntN(7)]
}

func (c *crowd) step(host int, kind event.Type, at event.Time) Step {
	c.seq++
	s := Step{Place: at, Before: at, Until: at, Seq: c.seq, LastSeq: c.seq, Host: uint32(host), Epoch: 1, Kind: kind}
	if !IsStop(kind) && c.IntN(4) > 0 {
		s.Terms = Terms{Lease: 4 * c.wait(), Size: [Dimensions]int64{1 + c.Int64N(9), 1}, Given: allTerms}
	}
	return s
}

func (c *crowd) anything(at event.Time) Step {
	kinds := []event.Type{event.Claim, event.Renew, event.Renew, event.Hibernate, event.Wake, event.Adopt, event.Reap}
	return c.step(c.IntN(3*c.cells), kinds[c.IntN(len(kinds))], at)
}

// past is mostly whole lives, one after another in each cell.
func (c *crowd) past(from, to event.Time) (steps []Step) {
	for cell := range c.cells {
		for at := from + c.wait(); at < to; at += c.wait() {
			host := 3*cell + c.IntN(3)
			steps = append(steps, c.step(host, event.Claim, at))
			for _, kind := range []event.Type{event.Renew, []event.Type{event.Reap, event.Hibernate}[c.IntN(2)]} {
				if c.IntN(8) > 0 {
					at += c.wait()
					steps = append(steps, c.step(host, kind, at))
				}
			}
			if c.IntN(8) == 0 {
				steps = append(steps, c.anything(at+c.wait()))
			}
		}
	}
	return slices.DeleteFunc(c.noted(steps), func(s Step) bool { return s.Place >= to })
}

// Unless the rules ask for the past, new events change the charge alike with and without the bygones.
func TestP9BygonesChangeNoLaterCharge(t *testing.T) {
	j := Judge{Hosts: func(n uint32) Host { return Host{Cell: int(n / 3), Name: fmt.Sprint(n % 3)} }}
	charge := func(steps []Step, until event.Time) (sum int64) {
		for _, c := range j.Bill(steps).Charged {
			sum += int64(max(min(c.To, until)-c.From, 0)) * (100 + c.Size[VCPU])
		}
		return sum
	}
	var compared uint64
	seeds := []uint64{85207} // a wake finds a bygone sleeper in another cell
	for _, seed := range slices.AppendSeq(seeds, bothWays(testkit.Seeds(*pasts))) {
		c := crowd{Rand: rand.New(rand.NewPCG(seed, 0)), cells: 1 + int(seed%3), notes: seed >= withNotes}
		const now = 125 * Slack
		all := c.past(100*Slack, now)
		undecided := j.Bill(all).Undecided
		b, found := j.FindBygones(all, now)
		if !found || undecided >= now {
			continue
		}
		var kept []Step
		for i, s := range all {
			if !b.Steps[i] {
				kept = append(kept, s)
			}
		}
		for range 20 {
			var news []Step
			for at := max(b.Horizon, undecided+1); len(news) < 1+c.IntN(4); {
				at += c.wait()
				news = append(news, c.anything(at))
			}
			news = c.noted(news)
			if v := j.Bill(slices.Concat(kept, news)); v.NeedsPast || v.MayRepeat && b.Open || v.Altered < b.Horizon {
				continue
			}
			compared++
			got := charge(slices.Concat(kept, news), event.MaxTime) - charge(kept, now)
			if want := charge(slices.Concat(all, news), event.MaxTime) - charge(all, now); got != want {
				t.Fatalf("seed %d: %d, want %d\nof %s\nit kept %s\nand then came %s", seed, got, want, told(all), told(kept), told(news))
			}
		}
	}
	if compared < testkit.Seeds(*pasts)/10 {
		t.Errorf("only %d were compared", compared)
	}
}

func told(steps []Step) (text string) {
	for _, s := range steps {
		text += fmt.Sprintf("%d/%d %g %v lease=%g; ", s.Host/3, s.Host%3, float64(s.Place)/1e6, s.Kind, float64(s.Lease)/1e6)
		if s.Down != event.Unset {
			text += fmt.Sprintf("(down=%g) ", float64(s.Down)/1e6)
		}
	}
	return text
}
