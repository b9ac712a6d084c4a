package rules

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// journey is a life that may move and sleep, in any cell. Now and then it has a stray event, or lacks one.
func (c *crowd) journey(at event.Time) (steps []Step, end event.Time) {
	host := c.IntN(3 * c.cells)
	steps = append(steps, c.step(host, event.Claim, at))
	say := func(host int, kind event.Type) {
		at += c.wait()
		if c.IntN(12) > 0 {
			steps = append(steps, c.step(host, kind, at))
		} else {
			steps = append(steps, c.anything(at))
		}
	}
	for range c.IntN(4) {
		old := host
		switch c.IntN(3) {
		case 0:
			say(host, event.Renew)
		case 1:
			host = c.IntN(3 * c.cells)
			say(old, event.Hibernate)
			say(host, event.Wake)
		default:
			host = c.IntN(3 * c.cells)
			say(host, event.Adopt)
			if c.IntN(2) == 0 {
				say(old, event.Reap)
			}
		}
	}
	if c.IntN(4) == 0 {
		say(host, event.Hibernate)
	}
	if c.IntN(4) == 0 {
		host = c.IntN(3 * c.cells)
	}
	say(host, event.Reap)
	return c.noted(steps), at
}

func threeToACell(host uint32) Host { return Host{Cell: int(host / 3), Name: fmt.Sprint(host % 3)} }

// charge sums the time that some steps are charged for, weighted by their sizes.
func (j *Judge) charge(steps []Step) (sum int64) {
	for _, c := range j.Bill(steps).Charged {
		sum += int64(c.To-c.From) * (100 + c.Size[VCPU])
	}
	return sum
}

// compareWithoutLives counts the futures that it has charged with and without a name's ended lives. It passes over
// those for which needs is true, and returns an error if any other is charged differently.
func compareWithoutLives(seed uint64, needs func(*Verdict) bool) (compared uint64, err error) {
	j := Judge{Hosts: threeToACell}
	c := crowd{Rand: rand.New(rand.NewPCG(seed, 1)), cells: 1 + int(seed%3), notes: seed >= withNotes}
	var past []Step
	for at := 100 * Slack; len(past) == 0 || c.IntN(2) == 0; {
		life, end := c.journey(at)
		past, at = append(past, life...), end+c.wait()
	}
	lives := j.FindLives(past, event.MaxTime, func(l Lives) bool { return l.Steps == len(past) })
	for i := 0; i < 10 && lives.Steps > 0; i++ {
		from := []event.Time{lives.Horizon, lives.Horizon + 30*Slack}[i%2]
		future, _ := c.journey(from)
		if i >= 8 {
			namesake, _ := c.journey(from + c.wait())
			future = append(future, namesake[c.IntN(2):]...)
		}
		if v := j.Bill(future); needs(v) || v.HasLoneStop && from < lives.Leases {
			continue
		}
		compared++
		if got, want := j.charge(past)+j.charge(future), j.charge(slices.Concat(past, future)); got != want {
			return compared, fmt.Errorf("seed %d: %d, want %d\nof %s\nand then %s", seed, got, want, told(past), told(future))
		}
	}
	return compared, nil
}

func TestP9EndedLivesChangeNoLaterCharge(t *testing.T) {
	var compared uint64
	for seed := range bothWays(testkit.Seeds(*pasts / 2)) {
		n, err := compareWithoutLives(seed, func(v *Verdict) bool { return v.NeedsLives })
		testkit.Check(t, err)
		compared += n
	}
	if compared < testkit.Seeds(*pasts/2) {
		t.Errorf("only %d were compared", compared)
	}
}

func TestAJudgeThatNeverAsksForEndedLivesIsCaught(t *testing.T) {
	for seed := range uint64(1000) {
		if _, err := compareWithoutLives(seed, func(*Verdict) bool { return false }); err != nil {
			return
		}
	}
	t.Error("no seed catches it")
}

// compareOneByOne is compareWithoutLives for lives that are forgotten in turn, so that each is judged without those before it.
func compareOneByOne(seed uint64, needs func(*Verdict, Lives) bool) (compared uint64, err error) {
	j := Judge{Hosts: threeToACell}
	c := crowd{Rand: rand.New(rand.NewPCG(seed, 2)), cells: 2 + int(seed%2), notes: seed >= withNotes}
	var past []Step
	gone := Lives{Horizon: 100 * Slack}
	for range 5 {
		life, _ := c.journey(gone.Horizon + 30*Slack)
		if needs(j.Bill(life), gone) && len(past) > 0 {
			break
		}
		if got, want := j.charge(past)+j.charge(life), j.charge(slices.Concat(past, life)); got != want {
			return compared, fmt.Errorf("seed %d: %d, want %d\nof %s\nand then %s", seed, got, want, told(past), told(life))
		}
		lives := j.FindLives(life, event.MaxTime, func(l Lives) bool { return l.Steps == len(life) && l.Leases < event.MaxTime })
		if lives.Steps == 0 {
			break
		}
		compared++
		past, gone = append(past, life...), Lives{Horizon: max(lives.Horizon, lives.Leases), Collected: gone.Collected || lives.Collected}
	}
	return compared, nil
}

func TestP9LivesThatAreForgottenOneByOneChangeNoLaterCharge(t *testing.T) {
	var compared uint64
	for seed := range bothWays(testkit.Seeds(*pasts)) {
		n, err := compareOneByOne(seed, func(v *Verdict, gone Lives) bool { return v.NeedsLives || gone.Collected && v.WakesAbroad })
		testkit.Check(t, err)
		compared += n
	}
	if compared < testkit.Seeds(*pasts/2) {
		t.Errorf("only %d were compared", compared)
	}
}

func TestAJudgeThatTrustsEveryCollectorIsCaught(t *testing.T) {
	testkit.Slow(t)
	for seed := range uint64(50_000) {
		if _, err := compareOneByOne(seed, func(v *Verdict, _ Lives) bool { return v.NeedsLives }); err != nil {
			return
		}
	}
	t.Error("no seed catches it")
}
