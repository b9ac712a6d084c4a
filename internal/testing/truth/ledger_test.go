package truth

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func terms(lease time.Duration) []event.Value {
	return []event.Value{{Name: event.LeaseMS, Amount: lease.Milliseconds()}, {Name: event.MemoryMiB, Amount: 512}, {Name: event.VCPUMilli, Amount: 2000}}
}

func TestLedgerCountsWhatRanAndWhatIsGuessed(t *testing.T) {
	for _, abandoned := range []bool{false, true} {
		var got Account
		ledger := NewLedger(&got, origin.Add(100*time.Second), abandoned)
		for second, kind := range []event.Type{0: event.Claim, 5: event.Hibernate, 20: event.Wake, 50: event.Renew, 52: event.Hibernate, 97: event.Wake, 101: event.Reap} {
			if kind.Valid() {
				ledger.Add(1, &event.Event{Type: kind, Tenant: "t", Sandbox: "s", Time: origin.Add(time.Duration(second) * time.Second), Values: terms(10 * time.Second)})
			}
		}
		// It ran for 5 s, for a lease that lapsed, for 2 s, and for 3 s if its host lived.
		guessed := map[bool]int64{false: 10e6, true: 13e6}[abandoned]
		if err := ledger.Close(); err != nil || got.Running() != 20 || got.ByRulesUS != guessed {
			t.Errorf("abandoned=%t: %v s, of which %d µs by the rules; %v", abandoned, got.Running(), got.ByRulesUS, err)
		}
	}
}

// plainJournal is one host's traffic, in which events are late, lost, tied and out of order, and follow reboots.
func plainJournal(random *rand.Rand) (journal []Landed) {
	const slots, events = 4, 200
	type appended struct {
		Landed
		due event.Time
	}
	var all []appended
	var names [slots]int
	var last [slots]event.Type
	for now := origin; len(all) < events; now = now.Add(time.Duration(random.IntN(5)) * 100 * ms) {
		slot := random.IntN(slots)
		kind := []event.Type{event.Renew, event.Renew, event.Renew, event.Renew, event.Hibernate, event.Reap}[random.IntN(6)]
		switch {
		case !last[slot].Valid() || last[slot] == event.Reap:
			kind, names[slot] = event.Claim, len(all)
		case last[slot] == event.Hibernate && kind != event.Reap:
			kind = event.Wake
		}
		last[slot] = kind
		e := event.Event{Type: kind, Tenant: fmt.Sprint(slot), Sandbox: fmt.Sprint(slot, "-", names[slot]), Time: now, Values: terms(2 * time.Second)}
		due := now
		switch random.IntN(30) {
		case 0:
			continue
		case 1:
			e.Time = now.Add(-300 * ms)
		case 2, 3, 4:
			due = now.Add(900 * ms)
		case 5:
			e.Down = now.Add(-500 * ms).Window(time.Second) // so that some are alike
		}
		all = append(all, appended{Landed{Event: e}, due})
	}
	slices.SortStableFunc(all, func(a, b appended) int { return int(a.due - b.due) })
	for i, a := range all {
		a.Seq = event.Seq(i + 1)
		journal = append(journal, a.Landed)
	}
	return journal
}

func TestLedgerAgreesWithTheRulesOnWholeHistories(t *testing.T) {
	until := origin.Add(35 * time.Second)
	for seed := range testkit.Seeds(uint64(500)) {
		var got, want Account
		ledger, histories := NewLedger(&got, until, seed%2 == 0), map[string][]Landed{}
		for _, e := range plainJournal(rand.New(rand.NewPCG(seed, 0))) {
			ledger.Add(1, &e.Event)
			ledger.Settle(e.Time.Add(-1300 * ms))
			histories[e.Sandbox] = append(histories[e.Sandbox], e)
		}
		kept := ledger.steps
		for _, history := range histories {
			want.Charge(history[0].Tenant, ByRules(history, until))
		}
		if err, found := ledger.Close(), Differences(&want, &got); err != nil || len(found) > 0 || kept > 100 {
			t.Fatalf("seed %d: %v, %v, with %d steps kept", seed, err, found, kept)
		}
	}
}

func TestLedgerRefusesAnEventBehindItsHorizon(t *testing.T) {
	ledger := NewLedger(new(Account), event.MaxTime, false)
	ledger.Settle(origin)
	ledger.Add(1, &event.Event{Type: event.Claim, Time: origin - 1})
	if ledger.Close() == nil {
		t.Error("it was accepted")
	}
}

func TestAccountsDifferWhenUsageGoesToAnotherTenantOfTheGroup(t *testing.T) {
	for i := 1; i < 2000; i++ {
		var owed, billed Account
		owed.Charge("t0", Usage{RunningUS: 1})
		billed.Charge(fmt.Sprint("t", i), Usage{RunningUS: 1})
		if len(Differences(&owed, &billed)) == 0 {
			t.Fatalf("t%d was billed for t0", i)
		}
	}
}

const origin = event.Time(1_800_000_000_000_000)

func BenchmarkLedger(b *testing.B) {
	const slots = 200
	events, random := make([]event.Event, slots), rand.New(rand.NewPCG(1, 0))
	for i := range events {
		events[i] = event.Event{Type: event.Hibernate, Tenant: "t", Sandbox: fmt.Sprintf("%036d", i), Values: terms(time.Minute)}
	}
	ledger := NewLedger(new(Account), event.MaxTime, false)
	for now := origin; b.Loop(); now += 6667 {
		e := &events[random.IntN(slots)]
		switch e.Time = now; {
		case e.Type == event.Hibernate:
			e.Type = event.Wake
		case random.IntN(38) == 0:
			e.Type = event.Hibernate
		default:
			e.Type = event.Renew
		}
		if ledger.Add(1, e); ledger.Crowded() {
			ledger.Settle(now)
		}
	}
}

func TestLedgerHoldsEachLineToItsSizesAndMeters(t *testing.T) {
	line := func(gpu, region string) []event.Label {
		return []event.Label{{Name: "gpu", Text: gpu}, {Name: "region", Text: region}}
	}
	var owed Account
	ledger := NewLedger(&owed, event.MaxTime, false)
	for name, dimensions := range map[string][]event.Label{"s1": line("a", "eu"), "s2": line("b", "us")} {
		sizes := []event.Value{{Name: "disk", Amount: 3}}
		ledger.Add(1, &event.Event{Type: event.Claim, Tenant: "t", Sandbox: name, Time: origin, Values: terms(time.Minute), Sizes: sizes, Dimensions: dimensions})
		ledger.Add(1, &event.Event{Type: event.Usage, Tenant: "t", Sandbox: name, Time: origin + 1, Values: []event.Value{{Name: "tokens", Amount: 7}}})
		ledger.Add(1, &event.Event{Type: event.Reap, Tenant: "t", Sandbox: name, Time: origin + 10})
	}
	testkit.Check(t, ledger.Close())
	for want, bill := range map[string]struct {
		first, second, metered []event.Label
		diskUS                 int64
	}{
		"[]":                       {line("a", "eu"), line("b", "us"), nil, 30},
		"other sizes":              {line("a", "eu"), line("b", "us"), nil, 3},
		"other dimensions":         {line("a", "us"), line("b", "eu"), nil, 30},
		"line of other dimensions": {line("a", "eu"), line("b", "us"), line("a", "eu"), 30},
	} {
		var billed Account
		var metered Usage
		metered.AddValue("tokens", 14)
		ran := Size{2000, 512}.For(origin, origin+10)
		ran.AddSize("disk", bill.diskUS)
		billed.ChargeLine("t", LineOf(bill.first), ran)
		billed.ChargeLine("t", LineOf(bill.second), ran)
		billed.ChargeLine("t", LineOf(bill.metered), metered)
		if found := fmt.Sprint(Differences(&owed, &billed)); !strings.Contains(found, want) {
			t.Errorf("want %q, got %s", want, found)
		}
	}
}

func TestLedgerKeepsAFewStepsOfASandboxThatOnlyRenews(t *testing.T) {
	var got Account
	ledger := NewLedger(&got, origin.Add(1000*time.Second), false)
	e := event.Event{Type: event.Claim, Tenant: "t", Sandbox: "s", Values: terms(time.Minute)}
	for second := range 1000 {
		e.Time = origin.Add(time.Duration(second) * time.Second)
		ledger.Add(1, &e)
		ledger.Advance(e.Time)
		e.Type = event.Renew
	}
	if kept, err := ledger.steps, ledger.Close(); kept > 4 || err != nil || got.Running() != 1000 {
		t.Errorf("%d steps were kept, and %v s charged; %v", kept, got.Running(), err)
	}
}
