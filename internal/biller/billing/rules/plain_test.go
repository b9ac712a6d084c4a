package rules

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

var histories = flag.Uint64("histories", 30_000, "how many histories to bill both ways")

func pick[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

// nearlyPlain makes steps that are dense in ties, lapses and missing terms, and now and then are not plain.
func nearlyPlain(r *rand.Rand) (steps []Step) {
	now, seq := pick(r, 1, Slack, 1000*AssumedLease), event.Seq(0)
	wait := func() event.Time {
		gap := pick(r, 0, 0, 1, Slack/2, Slack, Slack+1, 2*Slack, 3*Slack, AssumedLease, AssumedLease+1)
		now += gap
		return gap
	}
	for range 1 + r.IntN(6) {
		wait()
		seq++
		s := Step{Kind: event.Type(1 + r.IntN(6)), Place: now, Before: now, Until: now, Seq: seq, LastSeq: seq, Epoch: 1}
		if !IsStop(s.Kind) {
			s.Terms = Terms{}
			s.Update(&Terms{pick(r, 0, Slack, 3*Slack, 2*AssumedLease), [Dimensions]int64{r.Int64N(3), r.Int64N(3)}, Sets{}, pick[uint8](r, 0, 1, 3, 4, 7, 7)})
			for range pick(r, 0, 0, 1, 2, 4) {
				s.Widen(wait())
				seq++
				s.Before, s.Until, s.LastSeq, s.Renews = s.Until, now, seq, s.Renews+1
			}
			if s.Stop = pick(r, 0, 0, event.Hibernate, event.Reap); s.Stop != 0 {
				wait()
				s.StopAt = now
			}
		}
		switch r.IntN(50) {
		case 0:
			s.Host = 1 + uint32(r.IntN(2))
		case 1:
			s.Epoch = 2
		case 2:
			now = max(now-Slack, 1)
		case 3:
			s.Seq, s.LastSeq = s.Seq+100, s.LastSeq+100
		case 4:
			s.Flags, s.GapMS = Summary, 0
		case 8:
			s.Down = max(s.Place-Slack, 1)
		case 5, 6, 7:
			s.Flags = pick(r, StandIn, Archived, Vague)
		}
		steps = append(steps, s)
	}
	return steps
}

// track gives some steps a boot, and now and then another boot or a doubt.
func track(r *rand.Rand, steps []Step) []Step {
	boot := 1<<60 | pick(r, 0, level3Bit)
	for i := range steps {
		s := &steps[i]
		if s.Boot = boot; s.Kind != event.Renew {
			s.Change = Change{byte(1 + i)}
		}
		switch r.IntN(40) {
		case 0:
			s.Boot = pick(r, Untracked, Unwatched, 2<<60, Boot(event.GuessedBootPrefix[0])<<56)
		case 1:
			if IsStop(s.Kind) {
				s.Flags = Assumed
			}
		}
	}
	return steps
}

func describe(v Verdict) string {
	for i, s := range v.Stays {
		v.Stays[i] = Stay{Host: s.Host, Kind: s.Kind, From: s.From, To: s.To, End: s.End}
	}
	return fmt.Sprintf("%+v", v)
}

func TestP9PlainHistoriesGetTheVerdictOfTheFullRules(t *testing.T) {
	comparePlain(t, nearlyPlain)
}

func TestP9PlainTrackedHistoriesGetTheVerdictOfTheFullRules(t *testing.T) {
	comparePlain(t, func(r *rand.Rand) []Step { return track(r, nearlyPlain(r)) })
}

func comparePlain(t *testing.T, generate func(*rand.Rand) []Step) {
	hosts := func(number uint32) Host { return Host{Cell: 1 + int(number/2), Name: fmt.Sprint(number)} }
	plain := uint64(0)
	for seed := range testkit.Seeds(*histories) {
		steps := generate(rand.New(rand.NewPCG(seed, 0)))
		direct, full := Judge{Hosts: hosts}, Judge{Hosts: hosts}
		if direct.billPlain(steps) {
			plain++
		}
		full.billFully(steps)
		if got, want := describe(*direct.Bill(steps)), describe(full.Verdict); got != want {
			t.Fatalf("seed %d: %+v\ngot  %s\nwant %s", seed, steps, got, want)
		}
	}
	if plain < testkit.Seeds(*histories)/4 {
		t.Errorf("only %d of %d histories were plain", plain, testkit.Seeds(*histories))
	}
}
