package stripe

import (
	"math/big"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/testing/stripefake"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

const (
	tokenMeter = "customers: {acme: cus_acme}\nmeters: [{event_name: tokens, amount: values.tokens, unit: 10, decimals: 0}]\n"
	freeSmall  = "unbilled: [{amount: values.tokens, where: {type: small}}]\n"
)

func TestUnbilledUsageIsFreeThoughAMeterPicksIt(t *testing.T) {
	onlyLarge := strings.Replace(tokenMeter, "unit", "where: {type: large}, unit", 1)
	for mapping, want := range map[string]string{
		tokenMeter + freeSmall:                             "10",
		tokenMeter + "unbilled: [{amount: values.tokens}]": "0",
		tokenMeter + "unbilled: [{amount: values.*}]":      "100",
		onlyLarge + "unbilled: [{amount: values.tokens}]":  "10",
	} {
		simulate(t, func(r *rig) {
			r.restartWith(mapping)
			r.bill("acme", tokens("large", 100), tokens("small", 900))
			r.expect("tokens", want)
		})
	}
}

// queue leaves an event that Stripe has refused, of 105 large and 902 small tokens. That is 100 tens, and 7 remain.
func (r *rig) queue() {
	r.restartWith(tokenMeter)
	r.failOnce(stripefake.Reject)
	r.bill("acme", tokens("large", 105), tokens("small", 902))
	r.expect("tokens", "0", rejected)
}

func TestAWaitingEventGoesByTheMappingAtTheTimeOfSending(t *testing.T) {
	edit := func(old, replacement string) string { return strings.Replace(tokenMeter, old, replacement, 1) }
	for _, c := range []struct {
		mapping, eventName, want string
		listed                   []string
	}{
		{edit("cus_acme", "unbilled"), "tokens", "0", nil},
		{edit("{acme", "{other"), "tokens", "0", []string{noCustomer, noCustomer}},
		{edit("unit", "where: {type: large}, unit"), "tokens", "1", []string{noMeter}},
		{tokenMeter + freeSmall, "tokens", "11", nil},
		{edit("unit: 10", "unit: 1"), "tokens", "1012", nil},
		{edit("name: tokens", "name: a100_hours"), "a100_hours", "101", nil},
	} {
		simulate(t, func(r *rig) {
			r.queue()
			r.restartWith(c.mapping)
			r.settle()
			r.bill("acme", tokens("large", 5))
			r.expect(c.eventName, c.want, c.listed...)
		})
	}
}

func TestAnEventOfTheLastReleaseIsHeldIfItMayHaveFreeUsage(t *testing.T) {
	simulate(t, func(r *rig) {
		r.queue()
		testkit.Must(r.courier.State.DB().Exec("ALTER TABLE stripe_events DROP COLUMN origin; ALTER TABLE stripe_events DROP COLUMN alias"))
		r.restartWith(tokenMeter + freeSmall)
		r.mentions(r.expect("tokens", "0", noMeter), "`unbilled` covers a part")
	})
}

func TestAnUnansweredCallIsNotRepeatedForATenantThatIsNowUnbilled(t *testing.T) {
	for fault, want := range map[stripefake.Fault]string{stripefake.LoseRequest: "0", stripefake.LoseReply: "5"} {
		simulate(t, func(r *rig) {
			r.failOnce(fault)
			r.bill("acme", tokens("small", 5))
			if _, err := r.courier.Step(r.life); err == nil {
				r.t.Fatal("the step succeeded")
			}
			r.restartWith(strings.Replace(usualMapping, "cus_acme", "unbilled", 1))
			r.expect("tokens", want, unconfirmed)
			time.Sleep(summaryLag)
			r.expect("tokens", want)
		})
	}
}

func TestWindowsThatRoundedToNothingFollowTheMappingToo(t *testing.T) {
	for mapping, want := range map[string][2]string{
		strings.Replace(tokenMeter, "name: tokens", "name: a100_hours", 1): {"1", "3"},
		strings.Replace(tokenMeter, "cus_acme", "unbilled", 1):             {"1", "0"},
		tokenMeter + freeSmall: {"2", "0"},
	} {
		simulate(t, func(r *rig) {
			r.restartWith(tokenMeter)
			r.fake.Inject = func(string) stripefake.Fault { return stripefake.Reject }
			for range 5 {
				for _, kind := range []string{"large", "small", "small"} {
					r.bill("acme", tokens(kind, 2))
				}
			}
			r.expect("tokens", "0", rejected, rejected, rejected)
			r.fake.Inject = nil
			r.restartWith(mapping)
			r.expect("a100_hours", want[1])
			r.restartWith(tokenMeter)
			r.bill("acme", tokens("large", 10))
			r.expect("tokens", want[0])
		})
	}
}

func TestTheRemainderOfALineThatHasLeftTheMappingHoldsUpNoLaterUsage(t *testing.T) {
	simulate(t, func(r *rig) {
		r.restartWith(tokenMeter)
		r.bill("acme", tokens("small", 3))
		r.expect("tokens", "0")
		r.restartWith(strings.Replace(tokenMeter, "unit", "where: {type: large}, unit", 1))
		r.bill("acme", tokens("large", 9007))
		r.expect("tokens", "901")
	})
}

func TestWaitingUsageIsBilledByTheAmountThatReplacesItsOwn(t *testing.T) {
	const (
		running = "{event_name: h100_hours, amount: running_us, unit: 1s, decimals: 0},"
		vcpu    = "{event_name: h100_hours, amount: vcpu_milli_us, unit: 1000s},"
		renamed = "{event_name: a100_hours, amount: vcpu_milli_us, unit: 1000s},"
		counted = "{event_name: tokens, amount: values.tokens, unit: 1},"
	)
	for _, c := range []struct {
		meters          []string // of each mapping in turn
		eventName, want string
		listed          []string
	}{
		{[]string{running, vcpu}, "h100_hours", "2", nil},
		{[]string{running, renamed}, "a100_hours", "2", nil},
		{[]string{running, vcpu, running}, "h100_hours", "1", nil},
		{[]string{running, counted}, "tokens", "14", nil},
		{[]string{running + counted, vcpu + counted}, "h100_hours", "2", nil},
		{[]string{running + counted, renamed + counted}, "a100_hours", "0", []string{noMeter}},
		{[]string{running + renamed, vcpu}, "h100_hours", "2", []string{noMeter}},
	} {
		simulate(t, func(r *rig) {
			halfSecond := tokens("small", 7) // the first rounds to nothing
			halfSecond.RunningUS, halfSecond.VCPUMilliUS = big.NewInt(500_000), big.NewInt(2000*500_000)
			r.bill("acme", halfSecond)
			r.bill("acme", halfSecond)
			r.fake.Inject = func(string) stripefake.Fault { return stripefake.Reject }
			for i, meters := range c.meters {
				if i == len(c.meters)-1 {
					r.fake.Inject = nil
				}
				r.restartWith("customers: {acme: cus_acme}\nunbilled: [{amount: values.*}]\nmeters: [" + meters + "]")
				r.settle()
			}
			r.expect(c.eventName, c.want, c.listed...)
		})
	}
}

func TestRenamingAMeterChargesNoWaitingUsageToAnAddedOne(t *testing.T) {
	const (
		counted = "{event_name: tokens, amount: values.tokens, unit: 1},"
		renamed = "{event_name: a100_hours, amount: values.tokens, unit: 1},"
		added   = "{event_name: h100_hours, amount: vcpu_milli_us, unit: 1000s},"
	)
	for _, mappings := range [][]string{
		{counted, renamed + added},
		{counted, counted + added, renamed + added},
		{counted, renamed, renamed + added},
	} {
		simulate(t, func(r *rig) {
			second := tokens("small", 7)
			second.RunningUS, second.VCPUMilliUS = big.NewInt(1_000_000), big.NewInt(2000*1_000_000)
			r.bill("acme", second)
			r.fake.Inject = func(string) stripefake.Fault { return stripefake.Reject }
			for i, meters := range mappings {
				if i == len(mappings)-1 {
					r.fake.Inject = nil
				}
				r.restartWith("customers: {acme: cus_acme}\nmeters: [" + meters + "]")
				r.settle()
			}
			r.expect("a100_hours", "7")
			r.expect("h100_hours", "0")
			r.bill("acme", second)
			r.expect("h100_hours", "2")
		})
	}
}

func TestAWaitingEventIsSplitByANewDimension(t *testing.T) {
	simulate(t, func(r *rig) {
		r.queue()
		r.restartWith(strings.Replace(tokenMeter, "unit", "dimensions: [type], unit", 1))
		r.expect("tokens", "100")
		var sent string
		testkit.Check(r.t, r.courier.State.DB().QueryRow("SELECT group_concat(dimensions || value) FROM stripe_events WHERE sent").Scan(&sent))
		r.mentions(sent, `{"type":"large"}10,{"type":"small"}90`)
	})
}

func TestAnEditStopsABacklogThatIsBeingSent(t *testing.T) {
	simulate(t, func(r *rig) {
		const slow = tokenMeter + "rate: 1\n"
		r.restartWith(slow)
		for range 60 {
			r.bill("acme", tokens("small", 10))
		}
		done := make(chan error)
		go func() { done <- r.round() }()
		time.Sleep(20 * time.Second)
		r.writeMapping(strings.Replace(slow, "cus_acme", "unbilled", 1))
		testkit.Check(r.t, <-done)
		r.settle()
		if got, _ := r.fake.Invoiced("cus_acme", "tokens").Float64(); got == 0 || got > 22 {
			r.t.Errorf("%v events were sent, at one a second, though the edit came after 20 s", got)
		}
	})
}

func TestTheFirstTryAfterAnEditFollowsIt(t *testing.T) {
	simulate(t, func(r *rig) {
		r.queue()
		r.writeMapping(strings.Replace(tokenMeter, "cus_acme", "unbilled", 1))
		time.Sleep(time.Hour)
		r.expect("tokens", "0")
	})
}

func TestRewritingTheSameMappingDelaysNothing(t *testing.T) {
	simulate(t, func(r *rig) {
		const slow = tokenMeter + "rate: 1\n"
		r.restartWith(slow)
		for range 20 {
			r.bill("acme", tokens("small", 10))
		}
		done := make(chan error, 1)
		go func() { done <- r.round() }()
		for range 50 {
			time.Sleep(777 * time.Millisecond)
			r.writeMapping(slow)
		}
		got := r.fake.Invoiced("cus_acme", "tokens").RatString()
		if err := <-done; err != nil || got != "20" {
			r.t.Errorf("%s of 20 events were sent during the rewrites: %v", got, err)
		}
	})
}
