package stripe

import (
	"fmt"
	"math/big"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/bills"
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
		{edit("unit", "where: {type: large}, unit"), "tokens", "11", []string{noMeter}},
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
		strings.Replace(tokenMeter, "name: tokens", "name: a100_hours", 1): {"0", "3"},
		strings.Replace(tokenMeter, "cus_acme", "unbilled", 1):             {"0", "0"},
		tokenMeter + freeSmall: {"1", "0"},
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
			r.expect("tokens", want[0])
			r.restartWith(switchAt(time.Now(), strings.Replace(mapping, "unbilled}", "cus_acme}", 1), "event_name: tokens, amount: values.tokens, unit: 10, decimals: 0"))
			r.bill("acme", tokens("large", 19)) // any remainder that was left behind would make that 2
			r.expect("tokens", map[string]string{"0": "1", "1": "2"}[want[0]])
		})
	}
}

// switchAt ends a mapping's only meter at a time, and begins another.
func switchAt(at time.Time, mapping, meter string) string {
	return strings.Replace(mapping, "}]", fmt.Sprintf(", until: %s}, {%s, from: %[1]s}]", stamp(at), meter), 1)
}

func TestTheRemainderOfALineThatHasLeftTheMappingHoldsUpNoLaterUsage(t *testing.T) {
	simulate(t, func(r *rig) {
		r.restartWith(tokenMeter)
		r.bill("acme", tokens("small", 3))
		r.expect("tokens", "0")
		r.restartWith(switchAt(time.Now(), tokenMeter, "event_name: tokens, amount: values.tokens, where: {type: large}, unit: 10, decimals: 0"))
		r.bill("acme", tokens("large", 9007))
		r.expect("tokens", "901")
	})
}

var dateToUse = regexp.MustCompile("^bad_mapping: .*`from: ([^`]+)`")

// refusalDate returns the date that a refused edit asks for, or the zero time if the error is no such refusal.
func refusalDate(err error) time.Time {
	if found := dateToUse.FindStringSubmatch(fmt.Sprint(err)); found != nil {
		return testkit.Must(time.Parse(time.RFC3339, found[1]))
	}
	return time.Time{}
}

func TestAnEditOfATriedWindowIsRefusedWithTheDateToUse(t *testing.T) {
	const renamed = "event_name: a100_hours, amount: values.tokens, unit: 1"
	edit := func(old, replacement string) string { return strings.Replace(tokenMeter, old, replacement, 1) }
	for _, mapping := range []string{
		edit("name: tokens", "name: a100_hours"), edit("unit: 10", "unit: 1"), edit("unit", "dimensions: [type], unit"), tokenMeter + freeSmall,
		edit("unit", "where: {type: large}, unit"), edit("}]", "}, {"+renamed+"}]"), edit("}]", "}, {event_name: h100_hours, amount: running_us, unit: 1s}]"),
		edit("unit", "from: 2001-01-01, unit"), edit("unit", "until: 1999-01-01, unit"),
	} {
		for _, fault := range []stripefake.Fault{stripefake.NoFault, stripefake.LoseReply} {
			if fault == stripefake.LoseReply && strings.Contains(mapping, "running_us") {
				continue // the row is still open, so it can be given to another meter too
			}
			simulate(t, func(r *rig) {
				r.restartWith(tokenMeter)
				r.failOnce(fault)
				r.bill("acme", tokens("small", 100))
				_, _ = r.courier.Step(r.life)
				r.restartWith(mapping)
				r.bill("acme", tokens("small", 7))
				date := refusalDate(r.round())
				if !date.Equal(r.rows[0].End.Std()) || r.listed()[0].Kind != badMapping {
					r.t.Fatalf("the date is %v, and %v is listed, for %s", date, r.listed(), mapping)
				}
				r.writeMapping(switchAt(date, tokenMeter, renamed))
				r.expect("tokens", "10")
				r.expect("a100_hours", "7")
			})
		}
	}
}

func TestAnEditCannotBothSettleUsageAndSendItToAnotherMeter(t *testing.T) {
	simulate(t, func(r *rig) {
		r.queue()
		r.restartWith(strings.Replace(tokenMeter, "name: tokens", "name: a100_hours", 1) + "settled: " + r.listed()[0].Key)
		if err := r.round(); refusalDate(err).IsZero() {
			r.t.Errorf("the edit gives %v", err)
		}
	})
}

func TestWaitingUsageAndAdjustmentsGoByTheEntriesOfTheirOwnWindows(t *testing.T) {
	simulate(t, func(r *rig) {
		r.restartWith(tokenMeter)
		r.bill("acme", tokens("small", 100))
		r.bill("branch", tokens("small", 2000))
		r.expect("tokens", "10", noCustomer)
		r.restartWith(switchAt(time.Now(), strings.Replace(tokenMeter, "{", "{branch: cus_acme, ", 1), "event_name: a100_hours, amount: values.tokens, unit: 1"))
		r.adjust("acme", tokens("small", 30), r.rows[0].Start, tokens("small", -30))
		r.expect("tokens", "207")
		r.expect("a100_hours", "30")
	})
}

func TestUsageIsNotSentInAnOldUnitOnceItsMeterHasANewOne(t *testing.T) {
	simulate(t, func(r *rig) {
		mapping := switchAt(time.Now().Add(time.Minute), tokenMeter, "event_name: tokens, amount: values.tokens, unit: 1000")
		r.restartWith(mapping)
		r.bill("acme", tokens("small", 100))
		r.settle()
		r.adjust("acme", tokens("small", 2000), r.rows[0].Start, tokens("small", 5000))
		held := r.expect("tokens", "12", noMeter)[0]
		r.mentions(held, "500 of tokens for cus_acme: the meter has another unit")
		r.restartWith(mapping + "send_as_listed: " + held.Key)
		r.expect("tokens", "512")
	})
}

func TestARowThatWaitsForItsMeterFollowsAChangeOfItsAmount(t *testing.T) {
	simulate(t, func(r *rig) {
		const mapping = "customers: {acme: cus_acme}\nmeters: [{event_name: tokens, amount: values.tokens, unit: 1}, {event_name: compute, amount: %s}]"
		r.restartWith(fmt.Sprintf(mapping, "running_us, unit: 1s"))
		line := tokens("small", 7)
		line.RunningUS, line.VCPUMilliUS = big.NewInt(1e6), big.NewInt(2000*1e6)
		r.bill("acme", line)
		r.expect("tokens", "7", noMeter)
		r.fake.AddMeter(stripefake.Meter{EventName: "compute", Formula: "sum", CustomerKey: "who", ValueKey: "count"})
		r.restartWith(fmt.Sprintf(mapping, "vcpu_milli_us, unit: 1000s"))
		r.expect("compute", "2")
		r.expect("tokens", "7")
		var open int
		testkit.Check(r.t, r.courier.State.DB().QueryRow("SELECT count(*) FROM stripe_open_rows").Scan(&open))
		if open != 0 {
			r.t.Errorf("%d rows are still kept", open)
		}
	})
}

func TestAnEditWhileItsPageIsBeingSentLosesNoRow(t *testing.T) {
	simulate(t, func(r *rig) {
		r.restartWith(tokenMeter)
		r.rows = []bills.Row{rowEnding(time.Now().Add(-time.Second), "acme", tokens("small", 10)), rowEnding(time.Now(), "acme", tokens("small", 20))}
		r.fake.Inject = func(string) stripefake.Fault {
			r.fake.Inject = nil
			r.writeMapping(strings.Replace(tokenMeter, "name: tokens", "name: a100_hours", 1))
			return stripefake.Reject
		}
		r.expect("a100_hours", "3")
		r.expect("tokens", "0")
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
		{[]string{running + counted, renamed + counted}, "a100_hours", "2", nil},
		{[]string{running + renamed, vcpu}, "h100_hours", "2", nil},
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
		added   = "{event_name: h100_hours, amount: vcpu_milli_us, unit: 1000s, from: 2000-01-01T00:01:00Z},"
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

func TestAnEditThatKeepsTheFilesSizeAndTimeIsFollowed(t *testing.T) {
	simulate(t, func(r *rig) {
		r.queue()
		path := filepath.Join(r.dir, "stripe.yaml")
		modified := testkit.Must(os.Stat(path)).ModTime()
		r.writeMapping(strings.Replace(tokenMeter, "unit: 10", "unit: 20", 1))
		testkit.Check(r.t, os.Chtimes(path, modified, modified))
		time.Sleep(time.Hour)
		r.expect("tokens", "50")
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

func TestAWindowWhoseRemainderHasBeenSentIsFixed(t *testing.T) {
	simulate(t, func(r *rig) {
		r.bill("acme", tokens("small", 6))
		r.bill("acme", tokens("large", 6))
		r.rows = []bills.Row{r.rows[1], r.rows[0]} // as when the first has waited
		r.restartWith(tokenMeter)
		r.expect("tokens", "1")
		r.restartWith(switchAt(r.rows[0].Start.Std(), tokenMeter, "event_name: a100_hours, amount: values.tokens, unit: 1"))
		if err := r.round(); !refusalDate(err).Equal(r.rows[0].End.Std()) {
			r.t.Errorf("the edit gives %v", err)
		}
	})
}
