package rules

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// overtaking makes the events of up to three hosts, some of which were stamped before those that precede
// them. It returns them as a step each, and joined as far as they can be, with the places in each joined step.
func overtaking(r *rand.Rand) (single, joined []Step, places [][]event.Time) {
	const tenth, late, others = Slack / 10, 5, 12 // one event in so many is late, or is no plain renew
	for host := range pick[uint32](r, 1, 1, 2, 3) {
		now := 1000*AssumedLease + event.Time(r.IntN(60))*tenth
		var terms Terms
		for seq := range event.Seq(4 + r.IntN(30)) {
			if seq == 0 || r.IntN(others) == 0 {
				terms = Terms{}
				terms.Update(&Terms{pick(r, 3*tenth, Slack, 30*Slack), [Dimensions]int64{1 + r.Int64N(2), 1}, Sets{}, pick[uint8](r, 0, 3, 4, 7, 7, 7)})
			}
			now += pick[event.Time](r, 0, 1, 1, 2, 3, 7) * tenth
			s := Step{Kind: event.Renew, Place: now, Seq: seq + 1, LastSeq: seq + 1, Terms: terms, Host: host, Epoch: 1}
			if r.IntN(late) == 0 {
				s.Place -= event.Time(r.IntN(15)) * tenth
			}
			if seq == 0 || r.IntN(others) == 0 {
				s.Kind = event.Type(1 + r.IntN(6))
			}
			if s.Before, s.Until = s.Place, s.Place; IsStop(s.Kind) {
				s.Terms = Terms{}
			}
			if r.IntN(4*others) == 0 {
				s.Down = s.Place - event.Time(r.IntN(8))*tenth
			}
			single = append(single, s)
			if last := len(joined) - 1; seq > 0 && joined[last].Join(&s) {
				places[last] = append(places[last], s.Place)
			} else {
				joined, places = append(joined, s), append(places, []event.Time{s.Place})
			}
		}
	}
	return single, joined, places
}

// outcome leaves out the stays' numbers: one that hidden renews confirm gets its number sooner.
func outcome(v *Verdict) string {
	for i := range v.Charged {
		v.Charged[i].Stay = int32(v.Stays[v.Charged[i].Stay].Host)
	}
	slices.SortFunc(v.Stays, func(a, b Stay) int { return cmp.Compare(a.first, b.first) })
	slices.Sort(v.Lapses)
	return describe(Verdict{Stays: v.Stays, Charged: v.Charged, Lapses: v.Lapses, Ignored: v.Ignored, Open: v.Open, Undecided: v.Undecided})
}

func hostInTwoCells(number uint32) Host { return Host{Cell: int(number / 2), Name: fmt.Sprint(number)} }

func sightings(s *Step, places []event.Time) (all []Sighting) {
	for i, place := range places {
		all = append(all, Sighting{s.Seq + event.Seq(i), place})
	}
	return all
}

func TestP9HiddenRenewsChangeNoVerdictThatIsCalledExact(t *testing.T) {
	for seed := range bothWays(testkit.Seeds(*histories)) {
		r := rand.New(rand.NewPCG(seed, 0))
		single, steps, places := overtaking(r)
		for i := 0; i < 3 && seed >= withNotes; i++ {
			s := pick(r, single[len(single)-1], single[r.IntN(len(single))])
			at := s.Place + event.Time(r.IntN(20))*Slack/10
			note := Step{Kind: event.Note, Place: at, Before: at, Until: at, Down: (s.Place + at) / 2, Host: s.Host, Epoch: event.Epoch(2 + i), Seq: 1, LastSeq: 1}
			note.Boot, note.Marks = Unwatched, Marks(pick(r, event.Missing, event.Sign))
			single, steps, places = append(single, note), append(steps, note), append(places, []event.Time{at})
		}
		each, together := Judge{Hosts: hostInTwoCells}, Judge{Hosts: hostInTwoCells}
		for len(together.Bill(steps).Inexact) > 0 {
			i := together.Inexact[0]
			parts := steps[i].Split(places[i])
			if some := steps[i].Peel(sightings(&steps[i], places[i])[r.IntN(len(places[i])):]); some != nil {
				parts, places[i] = some, places[i][:some[0].Renews+1]
			}
			steps[i] = parts[0]
			steps = append(steps, parts[1:]...)
			places = append(places, make([][]event.Time, len(parts)-1)...)
		}
		if got, want := outcome(&together.Verdict), outcome(each.Bill(single)); got != want {
			t.Fatalf("seed %d: %+v\ngot  %s\nwant %s", seed, steps, got, want)
		}
	}
}

// Finding hidden renews means reading a cell again, on the way to a bill.
func TestARenewThatOvertakesOthersNeedsNoHiddenOnes(t *testing.T) {
	terms := Terms{Lease: 30 * Slack, Size: [Dimensions]int64{1000, 512}, Given: allTerms}
	steps := []Step{
		{Kind: event.Claim, Place: 10 * Slack, Before: 18 * Slack, Until: 19 * Slack, Seq: 1, LastSeq: 10, Renews: 9, GapMS: 1000, Terms: terms},
		{Kind: event.Renew, Place: 16 * Slack, Before: 23 * Slack, Until: 24 * Slack, Seq: 11, LastSeq: 16, Renews: 5, GapMS: 4000, Terms: terms},
	}
	judge := Judge{Hosts: hostInTwoCells}
	v := judge.Bill(steps)
	if len(v.Inexact) > 0 || len(v.Charged) != 1 || v.Charged[0].From != 10*Slack || v.Charged[0].To != 54*Slack {
		t.Errorf("the verdict is %+v", *v)
	}
}

// The archive keeps a step, and later also its parts.
func TestP9AStepThatWasTakenApartCountsOnce(t *testing.T) {
	whole := Step{Kind: event.Claim, Place: 10, Before: 50, Until: 60, Seq: 1, LastSeq: 6, Renews: 5, GapMS: 1, Flags: Archived}
	places := []event.Time{10, 20, 30, 40, 50, 60}
	peeled := whole.Peel(sightings(&whole, places)[2:])
	if len(peeled) != 3 || peeled[0].Renews != 3 || peeled[0].Before != 30 || peeled[0].Until != 40 {
		t.Fatalf("peeled into %+v", peeled)
	}
	if got := DropSplit(append([]Step{whole}, peeled...)); !slices.Equal(got, peeled) {
		t.Errorf("after peeling: %+v", got)
	}
	singles := slices.Concat(peeled[0].Split(places[:4]), peeled[1:])
	if got := DropSplit(append([]Step{whole, peeled[0]}, singles...)); !slices.Equal(got, singles) {
		t.Errorf("after splitting the rest: %+v", got)
	}
}
