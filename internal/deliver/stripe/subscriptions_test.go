package stripe

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/testing/stripefake"
)

// These are about customers with several subscriptions. A meter counts by customer, so each subscription to it is given all the usage.

// paying is the subscription that simulate gives cus_acme, beside another.
func paying(other stripefake.Customer) stripefake.Customer {
	other.ID = "cus_acme"
	return stripefake.Customer{ID: other.ID, Began: time.Date(1999, 1, 10, 0, 0, 0, 0, time.UTC), Earlier: &other}
}

func TestBug5040ATrialBesideAPaidSubscriptionMakesNothingFree(t *testing.T) {
	for name, trialFor := range map[string]time.Duration{"newer": 60 * day, "older": 1000 * day} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(r *rig) {
				r.restartWith(usualMapping + "late: next_invoice")
				r.fake.AddCustomer(paying(stripefake.Customer{Began: time.Now().Add(50 * day), TrialFor: trialFor}))
				r.bill("acme", tokens("small", 1000))
				r.adjust("acme", tokens("small", 1), r.rows[0].Start, tokens("small", 9000))
				r.expect("tokens", "10001")

				r.bill("acme", tokens("small", 20_000))
				time.Sleep(12 * day) // so it misses its invoice
				r.expect("tokens", "30001")
				time.Sleep(day)
				r.expect("tokens", "30001")
			})
		})
	}
}

func TestBug5040AnInvoiceIsComparedThoughAnotherSubscriptionIsOnTrial(t *testing.T) {
	simulate(t, func(r *rig) {
		customer := paying(stripefake.Customer{Began: time.Now().Add(50 * day), TrialFor: 60 * day})
		r.fake.AddCustomer(customer)
		r.bill("acme", tokens("small", 1000))
		r.expect("tokens", "1000")
		time.Sleep(2 * day)
		r.settle()
		customer.Swapped, customer.OldPrices = map[string]time.Time{"tokens": time.Now()}, true
		r.fake.AddCustomer(customer)
		time.Sleep(9 * day)
		r.expect("tokens", "0", invoiceDiffers)
	})
}

func TestBug5041ANewPriceMakesNoEarlierTimeFree(t *testing.T) {
	for name, c := range map[string]struct {
		otherProduct bool
		want         string
		listed       []string
	}{
		"beside another product's trial": {true, "9001", nil},
		// Stripe does not show whether the paid subscription had the meter before its present price.
		"beside a trial of the meter": {false, "1", []string{earlierTrial}},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(r *rig) {
				customer := paying(stripefake.Customer{Began: time.Now().Add(13 * day), TrialFor: 14 * day, Unsubscribed: c.otherProduct})
				r.fake.AddCustomer(customer)
				r.bill("acme", tokens("small", 1000))
				r.expect("tokens", "1000")
				customer.Swapped = map[string]time.Time{"tokens": time.Now()} // the fake then forgets the first 1,000
				r.fake.AddCustomer(customer)
				time.Sleep(time.Minute)
				r.adjust("acme", tokens("small", 1), r.rows[0].Start, tokens("small", 9000))
				r.expect("tokens", c.want, c.listed...)
			})
		})
	}
}

func TestBug5044TheUsageOfACancelledPeriodIsListedOnce(t *testing.T) {
	simulate(t, func(r *rig) {
		customer := stripefake.Customer{ID: "cus_acme", Began: time.Now().AddDate(-1, 0, 9), NoLastInvoice: true}
		r.bill("acme", tokens("small", 700))
		r.settle()
		time.Sleep(day + 2*time.Hour)
		r.bill("acme", tokens("small", 300))
		r.settle()
		customer.Ended = time.Now().Add(time.Hour)
		r.fake.AddCustomer(customer)
		time.Sleep(day)
		listed := r.expect("tokens", "1000", invoiceDiffers) // the fake counts what a last invoice would have had
		r.writeMapping(usualMapping + "settled: " + listed[0].Key)
		time.Sleep(20 * day)
		r.expect("tokens", "1000")
	})
}

func TestBug5045ANewSubscriptionsUsageIsNotMissedOnTheOldOnesInvoice(t *testing.T) {
	for name, overlap := range map[string]time.Duration{"made after the cancellation": 0, "made before it": time.Minute} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(r *rig) {
				old := stripefake.Customer{ID: "cus_acme", Began: time.Now().AddDate(-1, 0, 9), Invoiced: true}
				r.bill("acme", tokens("small", 700))
				r.settle()
				time.Sleep(day + 2*time.Hour)
				r.settle()
				old.Ended = time.Now().Truncate(time.Second)
				firstEnd := time.Date(2000, 1, 25, 0, 0, 0, 0, time.UTC)
				r.fake.AddCustomer(stripefake.Customer{ID: old.ID, Began: firstEnd, ShortFirst: firstEnd.Sub(old.Ended) + overlap, Earlier: &old})
				time.Sleep(time.Hour)
				r.bill("acme", tokens("small", 300))
				r.settle()
				time.Sleep(10 * day)
				r.expect("tokens", "300") // of the new subscription
			})
		})
	}
}

func TestBug5522AnEarlierSubscriptionOfTheSameDatesEndsNoCheckOfItsSuccessor(t *testing.T) {
	simulate(t, func(r *rig) {
		changed, end := time.Now().Truncate(time.Second), time.Date(2000, 1, 25, 0, 0, 0, 0, time.UTC)
		old := stripefake.Customer{ID: "cus_acme", Began: end.AddDate(-1, 0, 0), Ended: changed.Add(2 * time.Second)}
		customer := stripefake.Customer{ID: old.ID, Began: end, ShortFirst: end.Sub(changed), Earlier: &old, NoLastInvoice: true}
		r.fake.AddCustomer(customer)
		time.Sleep(time.Hour)
		r.bill("acme", tokens("small", 1000))
		r.settle()
		time.Sleep(2 * day)
		r.settle()
		customer.Ended = time.Now().Truncate(time.Second)
		r.fake.AddCustomer(customer)
		time.Sleep(30 * day)
		r.expect("tokens", "1000", invoiceDiffers) // the fake counts what a last invoice would have had
	})
}

func TestBug5524LateUsageOfAPausedSubscriptionsTrialIsNotCharged(t *testing.T) {
	simulate(t, func(r *rig) {
		trialEnd := time.Now().Add(time.Hour)
		customer := paying(stripefake.Customer{Began: trialEnd, TrialFor: 14 * day, Paused: true})
		r.bill("acme", tokens("small", 0))
		r.settle()
		time.Sleep(2 * time.Hour)
		customer.Added = map[string]time.Time{"tokens": time.Now()}
		r.fake.AddCustomer(customer)
		time.Sleep(time.Minute)
		r.adjust("acme", tokens("small", 1), r.rows[0].Start, tokens("small", 9000))
		r.expect("tokens", "1", earlierTrial)
	})
}
