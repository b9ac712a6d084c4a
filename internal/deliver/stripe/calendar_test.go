package stripe

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/testing/stripefake"
)

func TestUsageFromBeforeItsPriceWasAddedIsListedOrMoved(t *testing.T) {
	for _, wait := range []time.Duration{5 * time.Minute, 3 * time.Hour} {
		simulate(t, func(r *rig) {
			r.bill("acme", tokens("small", 9000), gpus("h100", hourUS))
			time.Sleep(wait)
			r.fake.AddCustomer(stripefake.Customer{ID: "cus_acme", Began: time.Now().AddDate(0, -1, 9), Added: map[string]time.Time{"tokens": time.Now()}})
			r.mentions(r.expect("h100_hours", "1", tooLate), "began only")
			r.writeMapping(usualMapping + "late: next_invoice")
			r.expect("tokens", "9000")
		})
	}
}

// crowd bills a token to each of 30 further customers.
func (r *rig) crowd() {
	var text strings.Builder
	for c := range 30 {
		name := fmt.Sprint("cus_", c)
		fmt.Fprintf(&text, "  %s: %[1]s\n", name)
		r.fake.AddCustomer(stripefake.Customer{ID: name, Began: time.Now()})
		r.bill(name, tokens("small", 1))
	}
	r.restartWith(usualMapping + text.String())
}

func TestABacklogIsHeldForEachCustomerWithNoOpenInvoice(t *testing.T) {
	for _, kind := range []string{tooLate, noSubscription} {
		simulate(t, func(r *rig) {
			r.crowd()
			r.bill("acme", tokens("small", 500))
			acme := stripefake.Customer{ID: "cus_acme", Began: time.Now().AddDate(0, -1, 9), Ended: time.Now().Add(time.Minute), Unsubscribed: kind == noSubscription}
			r.fake.AddCustomer(acme)
			time.Sleep(3 * time.Hour)
			r.expect("tokens", "0", kind)
			if counts := r.fake.Counts(); counts.Accepted != 30 {
				r.t.Errorf("%+v", counts)
			}
			r.fake.AddCustomer(stripefake.Customer{ID: acme.ID, Began: acme.Began}) // a backdated subscription
			time.Sleep(day)
			r.expect("tokens", "500")
		})
	}
}

func TestACustomerThatCannotBeReadHoldsUpNoOther(t *testing.T) {
	simulate(t, func(r *rig) {
		broken := stripefake.Customer{ID: "cus_broken", Began: time.Now()}
		r.fake.AddCustomer(broken)
		r.restartWith(usualMapping + "  broken: cus_broken\n")
		r.bill("broken", tokens("small", 1))
		r.settle()
		broken.Unreadable = true
		r.fake.AddCustomer(broken)
		time.Sleep(day + summaryLag)
		r.bill("broken", tokens("small", 1))
		for range serverErrors {
			_ = r.round()
		}
		r.bill("acme", tokens("small", 5))
		r.expect("tokens", "5", unconfirmed)
	})
}

func TestUsageFromAPauseIsNotSentWithItsOwnDateOnResuming(t *testing.T) {
	simulate(t, func(r *rig) {
		r.fake.AddCustomer(stripefake.Customer{ID: "cus_acme", Began: time.Now().Add(10 * time.Minute), PausedFor: day})
		r.bill("acme", tokens("small", 5000))
		r.expect("tokens", "0", noSubscription)
		time.Sleep(10 * time.Minute)
		r.expect("tokens", "0", tooLate)
		r.restartWith(usualMapping + "late: next_invoice")
		r.expect("tokens", "5000")
	})
}

func TestUsageFromAPauseThatTheDeliveryNeverSawIsListedOrMoved(t *testing.T) {
	simulate(t, func(r *rig) {
		r.fake.AddCustomer(stripefake.Customer{ID: "cus_acme", Began: time.Now().Add(10 * time.Minute), PausedFor: day})
		r.bill("acme", tokens("small", 5000))
		time.Sleep(20 * time.Minute)
		r.mentions(r.expect("tokens", "0", tooLate), "begin anew")
		r.restartWith(usualMapping + "late: next_invoice")
		r.expect("tokens", "5000")
	})
}

func TestTheLastUsageOfAShortFirstPeriodReachesItsDraftInvoice(t *testing.T) {
	simulate(t, func(r *rig) {
		r.fake.AddCustomer(stripefake.Customer{ID: "cus_acme", Began: time.Now().Add(10 * time.Minute), ShortFirst: day})
		r.bill("acme", tokens("small", 5000))
		time.Sleep(20 * time.Minute)
		r.expect("tokens", "5000")
	})
}

func TestAKeyThatMayNotReadInvoicesIsNamedEarlyAndCostsNothingOnceMended(t *testing.T) {
	simulate(t, func(r *rig) {
		r.fake.NoInvoices = true
		r.mentions(r.expect("tokens", "0", noPermission), "let the key read invoices")
		r.fake.AddCustomer(stripefake.Customer{ID: "cus_acme", Began: time.Now().Add(10 * time.Minute), ShortFirst: day})
		r.bill("acme", tokens("small", 5000))
		time.Sleep(20 * time.Minute)
		r.mentions(r.expect("tokens", "0", noPermission, noPermission), "5000 of tokens for cus_acme: let the key read invoices before")
		r.fake.NoInvoices = false
		r.settle()
		time.Sleep(time.Hour)
		r.expect("tokens", "5000")
	})
}

func TestNoUsageIsMovedOutOfAFreeTrialOrIntoIt(t *testing.T) {
	for down, listed := range map[time.Duration][]string{0: nil, day + time.Minute: nil, 3 * day: nil, 40 * day: {tooLate}} {
		simulate(t, func(r *rig) {
			r.restartWith(usualMapping + "late: next_invoice")
			r.bill("acme", tokens("small", 7))
			r.fake.AddCustomer(stripefake.Customer{ID: "cus_acme", Began: time.Now().Add(day), TrialFor: day})
			time.Sleep(time.Minute)
			r.bill("acme", tokens("small", 5000))
			time.Sleep(down)
			r.settle()
			time.Sleep(day)
			r.expect("tokens", "7", listed...)
		})
	}
}

func TestNoUsageIsMovedOutOfTheFreeTrialOfAnEarlierSubscription(t *testing.T) {
	for _, paused := range []bool{false, true} {
		simulate(t, func(r *rig) {
			r.restartWith(usualMapping + "late: next_invoice")
			trial := stripefake.Customer{ID: "cus_acme", Began: time.Now().Add(time.Hour), TrialFor: day, Paused: paused}
			if !paused {
				trial.Ended = trial.Began
			}
			r.bill("acme", tokens("small", 5000))
			time.Sleep(2 * time.Hour)
			r.fake.AddCustomer(stripefake.Customer{ID: "cus_acme", Began: time.Now(), Earlier: &trial})
			time.Sleep(time.Minute)
			r.bill("acme", tokens("small", 7))
			r.settle()
			time.Sleep(day)
			r.mentions(r.expect("tokens", "7", tooLate), "free trial")
		})
	}
}

func TestPaidUsageIsMovedDespiteTheTrialOfAFlatPrice(t *testing.T) {
	for name, c := range map[string]struct {
		began, ended time.Duration // of the paid subscription, from the time of the usage
		want         string
		listed       []string
	}{
		"paid at the time": {-day, time.Hour, "900", nil},
		"ended before":     {-day, -time.Hour, "0", []string{tooLate}},
		"begun after":      {time.Minute, time.Hour, "0", []string{tooLate}},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(r *rig) {
				r.restartWith(usualMapping + "late: next_invoice")
				flat := stripefake.Customer{ID: "cus_acme", Began: time.Now().Add(5 * day), TrialFor: 10 * day, Unsubscribed: true}
				paid := stripefake.Customer{ID: "cus_acme", Began: time.Now().Add(c.began), Ended: time.Now().Add(c.ended), Earlier: &flat}
				r.bill("acme", tokens("small", 900))
				time.Sleep(2 * time.Hour)
				r.fake.AddCustomer(stripefake.Customer{ID: "cus_acme", Began: time.Now(), Earlier: &paid})
				time.Sleep(time.Minute)
				r.settle()
				time.Sleep(day)
				r.expect("tokens", c.want, c.listed...)
			})
		})
	}
}
