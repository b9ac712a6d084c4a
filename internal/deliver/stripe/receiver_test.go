package stripe

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/internal/testing/stripefake"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// failOnce makes the next call to create an event go wrong.
func (r *rig) failOnce(fault stripefake.Fault) {
	var used atomic.Bool
	r.fake.Inject = func(string) stripefake.Fault {
		if used.Swap(true) {
			return stripefake.NoFault
		}
		return fault
	}
}

func TestARemainderIsCarriedAcrossRestarts(t *testing.T) {
	simulate(t, func(r *rig) {
		for _, want := range []string{"0", "1", "2"} {
			r.bill("acme", gpus("a100", hourUS*2/3))
			r.expect("a100_hours", want)
			r.stop()
			r.start()
		}
	})
}

func TestATenantIsSentOnceItHasACustomer(t *testing.T) {
	simulate(t, func(r *rig) {
		r.bill("branch", gpus("h100", 2*hourUS))
		r.bill("staff", gpus("h100", 4*hourUS))
		r.bill("acme", gpus("h100", hourUS))
		r.expect("h100_hours", "1", noCustomer, noCustomer)
		r.writeMapping(usualMapping + "  branch: acme\n")
		r.mentions(r.expect("h100_hours", "1", badMapping, noCustomer, noCustomer), "stripe.yaml: line 7")
		r.writeMapping(usualMapping + "  branch: cus_acme\n  staff: unbilled\n")
		r.expect("h100_hours", "3")
	})
}

func TestAnAmountWithNoMeterWaitsWhileTheRestOfItsRowIsSent(t *testing.T) {
	simulate(t, func(r *rig) {
		r.bill("acme", gpus("b200", 2*hourUS), gpus("h100", hourUS))
		r.mentions(r.expect("h100_hours", "1", noMeter), `sizes_us.gpu with the dimensions {"type":"b200"}`)
		time.Sleep(2 * day)
		r.fake.AddMeter(stripefake.Meter{EventName: "counted", Formula: "count"})
		r.fake.AddMeter(stripefake.Meter{EventName: "b200_hours", Formula: "sum", CustomerKey: "who", ValueKey: "hours"})
		mapTo := func(name string) {
			r.writeMapping(strings.Replace(usualMapping, "\n", "\n  - {event_name: "+name+", amount: sizes_us.gpu, where: {type: b200}, unit: 1h}\n", 1))
		}
		mapTo("mistyped")
		r.mentions(r.expect("h100_hours", "1", noMeter), "line 2 of the mapping: Stripe has no active meter")
		mapTo("counted")
		r.mentions(r.expect("h100_hours", "1", noMeter), "does not sum")
		mapTo("b200_hours")
		r.expect("b200_hours", "2")
		r.expect("h100_hours", "1")
	})
}

func TestARepeatedRowIsSentOnceAndAChangedRowIsListed(t *testing.T) {
	simulate(t, func(r *rig) {
		r.bill("acme", tokens("small", 5))
		r.expect("tokens", "5")
		time.Sleep(3 * day)
		r.rows = append(r.rows, r.rows[0])
		r.expect("tokens", "5")
		r.rows = append(r.rows, r.rows[0])
		r.rows[2].Lines = []bills.Line{tokens("small", 6)}
		id := r.expect("tokens", "5", rowChanged)[0].Key
		r.writeMapping(usualMapping + "settled: " + id)
		r.expect("tokens", "5")
	})
}

func TestStartingOverSendsNoForgottenRowAgain(t *testing.T) {
	simulate(t, func(r *rig) {
		r.writeMapping(usualMapping + "late: next_invoice")
		r.bill("acme", tokens("small", 5))
		r.settle()
		time.Sleep(50 * day)
		r.settle()
		r.bill("acme", tokens("small", 1))
		r.expect("tokens", "6")
		var kept int
		testkit.Check(r.t, r.courier.State.DB().QueryRow("SELECT (SELECT count(*) FROM stripe_rows) + count(*) FROM stripe_events").Scan(&kept))
		if kept != 2 {
			r.t.Errorf("%d rows and events are kept", kept)
		}
		r.stop()
		r.start()
		r.courier.StartOver = true
		r.expect("tokens", "6")
	})
}

func TestACreditWaitsForUsageThatCoversIt(t *testing.T) {
	simulate(t, func(r *rig) {
		r.bill("acme", gpus("h100", 10*hourUS))
		r.expect("h100_hours", "10")
		time.Sleep(10 * day)
		r.bill("acme", gpus("h100", -7*hourUS))
		r.mentions(r.expect("h100_hours", "10", heldCredit), "-7 of h100_hours")
		r.bill("acme", gpus("h100", 3*hourUS))
		r.mentions(r.expect("h100_hours", "10", heldCredit), "-4 of h100_hours")
		time.Sleep(70 * day)
		r.bill("acme", gpus("h100", 5*hourUS))
		r.expect("h100_hours", "11")
	})
}

func TestACreditKeepsItsIdWhileItIsSentInPieces(t *testing.T) {
	simulate(t, func(r *rig) {
		r.bill("acme", tokens("small", -1000))
		id := r.expect("tokens", "0", heldCredit)[0].Key
		for range 2 {
			r.bill("acme", tokens("small", 10))
			r.expect("tokens", "0", heldCredit)
		}
		r.restartWith(usualMapping + "settled: " + id)
		r.bill("acme", tokens("small", 5000))
		r.expect("tokens", "5000")
	})
}

func TestAnEventThatMissesItsInvoiceIsListed(t *testing.T) {
	simulate(t, func(r *rig) {
		time.Sleep(9*day - time.Minute)
		r.bill("acme", tokens("small", 1))
		r.bill("first", tokens("small", 10))
		r.bill("second", tokens("small", 100))
		time.Sleep(50 * time.Minute)
		r.expect("tokens", "1", noCustomer, noCustomer)
		time.Sleep(10 * time.Minute)
		mapped := usualMapping + "  first: cus_acme\n  second: cus_acme\n"
		r.writeMapping(mapped)
		for _, late := range r.expect("tokens", "1", tooLate, tooLate) {
			r.mentions(late, "final from 2000-01-10T01:00:00Z")
			if late.Tenant == "first" {
				r.writeMapping(mapped + "late: next_invoice\nsettled: [" + late.Key + "]")
			}
		}
		r.mentions(r.expect("tokens", "1", unconfirmed), "has yet to confirm")
		time.Sleep(summaryLag)
		r.expect("tokens", "101")
	})
}

func TestABacklogOfManyCustomersNeedsFewReads(t *testing.T) {
	simulate(t, func(r *rig) {
		text, began := usualMapping, time.Now().AddDate(0, -1, 0)
		for c := range 300 { // periods that end 1, 3 and 5 hours from now
			name := fmt.Sprint("cus_", c)
			text += fmt.Sprintf("  %s: %[1]s\n", name)
			r.fake.AddCustomer(stripefake.Customer{ID: name, Began: began.Add(time.Duration(1+c%3*2) * time.Hour)})
			r.bill(name, tokens("small", 1))
		}
		r.stop()
		r.writeMapping(text)
		time.Sleep(3 * time.Hour)
		r.start()
		started := time.Now()
		testkit.Check(r.t, r.round())
		// Each late event is looked for in a summary, in case a lost state had sent it. That takes 5 s at 20 reads a second.
		if took := time.Since(started); took > 6*time.Second {
			r.t.Errorf("the backlog took %v", took)
		}
		counts, listed := r.fake.Counts(), r.listed()
		if counts != (stripefake.Counts{Accepted: 200, SubscriptionLists: 4, Summaries: 100 + probedLanes}) || strings.Count(fmt.Sprint(listed), "final from 2000-01-01T02") != 100 {
			r.t.Errorf("%d are listed, with %+v", len(listed), counts)
		}
	})
}

func TestUsageThatNoInvoiceCanHaveIsListed(t *testing.T) {
	simulate(t, func(r *rig) {
		r.fake.AddCustomer(stripefake.Customer{ID: "cus_new", Began: time.Now().Add(day)})
		r.fake.AddCustomer(stripefake.Customer{ID: "cus_gone", Began: time.Now(), Ended: time.Now().Add(day)})
		r.rows = append(r.rows, rowEnding(time.Now().Add(-36*day), "acme", tokens("small", 1)))
		r.bill("new", tokens("small", 1))
		r.bill("gone", tokens("small", 1))
		time.Sleep(2 * day)
		r.writeMapping(usualMapping + "  new: cus_new\n  gone: cus_gone\n")
		listed := r.expect("tokens", "0", tooLate, tooLate, tooLate)
		for _, reason := range []string{"35 days", "began only", "has ended"} {
			r.mentions(listed, reason)
		}
		r.writeMapping(usualMapping + "from: 2000-01-02")
		r.expect("tokens", "0")
		if counts := r.fake.Counts(); counts.Accepted != 0 {
			r.t.Errorf("%+v", counts)
		}
	})
}

func TestUsageAfterACancellationIsListed(t *testing.T) {
	simulate(t, func(r *rig) {
		began := time.Now()
		r.fake.AddCustomer(stripefake.Customer{ID: "cus_acme", Began: began, Ended: began.Add(time.Minute)})
		r.bill("acme", tokens("small", 5))
		r.settle()
		r.bill("acme", tokens("small", 2))
		r.mentions(r.expect("tokens", "5", tooLate), "2 of tokens")
		r.fake.AddCustomer(stripefake.Customer{ID: "cus_acme", Began: began, Ended: began.Add(time.Second)}) // as the first event was being sent
		time.Sleep(day + summaryLag)
		r.mentions(r.expect("tokens", "0", mismatch, tooLate), "no subscription covers 5 of that")
	})
}

func TestLinesPastStripesLimitsAreListed(t *testing.T) {
	simulate(t, func(r *rig) {
		var lines []bills.Line
		for i := range 101 {
			lines = append(lines, tokens(fmt.Sprint(i), 1))
		}
		r.bill("acme", lines...)
		r.bill("acme", tokens("0", 1_234_567_890_123_456))
		r.mentions(r.expect("tokens", "100", pastLimit, pastLimit), "100 combinations")
		r.writeMapping(strings.Replace(usualMapping, ", dimensions: [type]", "", 1))
		r.mentions(r.expect("tokens", "101", pastLimit), "15 digits")
	})
}

func TestCombinationsPastTheHourlyLimitGoInTheNextHour(t *testing.T) {
	testkit.Slow(t)
	simulate(t, func(r *rig) {
		text := usualMapping
		for c := range 101 {
			name := fmt.Sprint("cus_", c)
			text += fmt.Sprintf("  %s: %[1]s\n", name)
			r.fake.AddCustomer(stripefake.Customer{ID: name, Began: time.Now()})
			var lines []bills.Line
			for i := range 100 {
				lines = append(lines, tokens(fmt.Sprint(c, i), 1))
			}
			r.bill(name, lines...)
		}
		r.writeMapping(text)
		for hours, listed := range []int{100, 0} {
			r.settle()
			want := stripefake.Counts{Accepted: 10_100 - listed, SubscriptionLists: 2 * (1 + hours)}
			if counts := r.fake.Counts(); len(r.listed()) != listed || counts != want {
				r.t.Fatalf("%d are listed, with %+v", len(r.listed()), counts)
			}
			time.Sleep(time.Hour)
		}
	})
}

func TestAnErrorAfterA200IsListed(t *testing.T) {
	simulate(t, func(r *rig) {
		r.failOnce(stripefake.DropLater)
		r.bill("acme", tokens("small", 5))
		r.bill("acme", tokens("small", 2))
		r.mentions(r.expect("tokens", "2", errorReport), "meter_event_invalid_value")
		time.Sleep(3 * day)
		listed := r.expect("tokens", "2", mismatch)
		r.mentions(listed, "7 of tokens was sent for cus_acme on 2000-01-01; Stripe's summary has 2")
		r.writeMapping(usualMapping + "settled: " + listed[0].Key)
		r.expect("tokens", "2")
	})
}

func TestUsageOfAMistypedCustomerIsSentAgainOnceTheIdIsCorrected(t *testing.T) {
	simulate(t, func(r *rig) {
		r.writeMapping(usualMapping + "  branch: cus_acne\n")
		r.fake.AddCustomer(stripefake.Customer{ID: "cus_acne", Began: time.Now()})
		r.failOnce(stripefake.DropLater)
		r.bill("branch", tokens("small", 5))
		r.expect("tokens", "0", errorReport)
		r.restartWith(usualMapping + "  branch: cus_acm\n")
		r.bill("branch", tokens("small", 2))
		r.mentions(r.expect("tokens", "0", errorReport, rejected), "No such customer")
		r.writeMapping(usualMapping + "  branch: cus_acme\n")
		r.expect("tokens", "2", errorReport)
		time.Sleep(2 * day)
		r.expect("tokens", "7")
	})
}

func TestAnEventThatAlwaysFailsHoldsUpNoOther(t *testing.T) {
	for fault, kind := range map[stripefake.Fault]string{stripefake.FailBefore: unconfirmed, stripefake.Reject: rejected} {
		simulate(t, func(r *rig) {
			var first atomic.Value
			r.fake.Inject = func(identifier string) stripefake.Fault {
				if first.CompareAndSwap(nil, identifier); first.Load() == identifier {
					return fault
				}
				return stripefake.NoFault
			}
			r.bill("acme", tokens("small", 5))
			r.bill("acme", tokens("small", 2))
			for range serverErrors {
				_ = r.round()
			}
			r.expect("tokens", "2", kind)
			r.fake.Inject = nil
			time.Sleep(10 * time.Minute)
			r.expect("tokens", "7")
		})
	}
}

func TestAnUnansweredCallIsSettledByTheSummaries(t *testing.T) {
	for _, c := range []struct {
		fault    stripefake.Fault
		down     time.Duration
		invoiced string
		listed   []string
	}{
		{stripefake.LoseReply, 2 * day, "5", nil},
		{stripefake.LoseRequest, 2 * day, "5", nil},
		{stripefake.FailAfter, 20 * day, "5", nil},
		{stripefake.FailBefore, 20 * day, "0", []string{tooLate}},
	} {
		simulate(t, func(r *rig) {
			r.failOnce(c.fault)
			r.bill("acme", tokens("small", 5))
			if _, err := r.courier.Step(r.life); err == nil {
				r.t.Fatal("the step succeeded")
			}
			time.Sleep(c.down)
			r.expect("tokens", c.invoiced, c.listed...)
		})
	}
}

func TestAWrongKeyIsNamedAndNeverShown(t *testing.T) {
	simulate(t, func(r *rig) {
		r.bill("acme", tokens("small", 5))
		for key, says := range map[string]string{
			"rk_live_hidden": "Stripe answered 401", "sk_test_hidden": "another kind of key", "pk_live_hidden": "begins with sk_", "sk_live_hidden\nsk_live_b": "give one",
		} {
			r.stop()
			r.key = key
			err := r.tryStart()
			if err == nil {
				err = r.round()
			}
			if r.mentions(err, says); strings.Contains(fmt.Sprint(err, r.listed()), "hidden") {
				r.t.Errorf("the key is shown: %v", err)
			}
		}
		r.stop()
		r.key = stripefake.Key
		r.start()
		r.expect("tokens", "5")
	})
}

func TestParseURL(t *testing.T) {
	for to, want := range map[string]string{
		"stripe:":                         "https://api.stripe.com",
		"stripe:http://127.0.0.1:12111/":  "http://127.0.0.1:12111",
		"stripe:https://proxy.example":    "https://proxy.example",
		"stripe:http://proxy.example":     "",
		"stripe:ftp://127.0.0.1":          "",
		"stripe://127.0.0.1:12111":        "",
		"stripe:stripe.yaml":              "",
		"stripe:https://hidden@a.example": "",
	} {
		if got, err := ParseURL(to); got != want || (err == nil) != (want != "") || strings.Contains(fmt.Sprint(err), "hidden") {
			t.Errorf("%s gives %q, %v", to, got, err)
		}
	}
}
