package stripe

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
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
	for _, down := range []time.Duration{0, day + time.Minute, 3 * day, 40 * day} {
		simulate(t, func(r *rig) {
			r.restartWith(usualMapping + "late: next_invoice")
			r.bill("acme", tokens("small", 7))
			r.fake.AddCustomer(stripefake.Customer{ID: "cus_acme", Began: time.Now().Add(day), TrialFor: day})
			time.Sleep(time.Minute)
			r.bill("acme", tokens("small", 5000))
			time.Sleep(down)
			r.settle()
			time.Sleep(day)
			r.expect("tokens", "7")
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
			if paused { // which hides its prices
				r.mentions(r.expect("tokens", "7", tooLate), "free trial")
			} else {
				r.expect("tokens", "7")
			}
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

func TestAWindowInWhichATrialEndsIsFreeAndListedOnce(t *testing.T) {
	simulate(t, func(r *rig) {
		r.fake.AddCustomer(stripefake.Customer{ID: "cus_acme", Began: time.Now().Add(20 * time.Minute), TrialFor: day})
		for _, count := range []int64{9000, 5} {
			time.Sleep(time.Hour - time.Second)
			r.bill("acme", tokens("small", count), tokens("large", count))
			r.rows[len(r.rows)-1].Start = event.TimeOf(time.Now().Add(-time.Hour))
		}
		r.mentions(r.expect("tokens", "10", trialWindow), "nothing to settle")
		time.Sleep(trialWindowLife)
		r.bill("acme", tokens("small", 1))
		r.expect("tokens", "11")
	})
}

func TestNoRemainderOfAFreeTrialIsCharged(t *testing.T) {
	simulate(t, func(r *rig) {
		r.fake.AddCustomer(stripefake.Customer{ID: "cus_acme", Began: time.Now().Add(time.Minute), TrialFor: day})
		r.bill("acme", gpus("a100", hourUS*9/10))
		r.settle()
		r.bill("acme", gpus("a100", hourUS*3/2))
		r.expect("a100_hours", "1")
	})
}

func TestAnAdjustmentIsFreeOnlyIfItsOwnWindowIs(t *testing.T) {
	simulate(t, func(r *rig) {
		paid := event.TimeOf(time.Now().Add(-2 * day))
		r.fake.AddCustomer(stripefake.Customer{ID: "cus_acme", Began: time.Now().Add(10 * time.Minute), TrialFor: day})
		r.adjust("acme", tokens("small", 9000), paid, tokens("small", 300))
		r.expect("tokens", "0", tooLate)
		time.Sleep(3 * time.Hour)
		r.expect("tokens", "300")
		r.adjust("acme", tokens("small", 20), r.rows[0].Start, tokens("small", 5000))
		r.adjust("acme", tokens("small", 1), r.rows[0].Start, tokens("small", -1))
		r.expect("tokens", "321")
	})
}

func TestUsageThatAnEarlierTrialMayCoverWaitsForAPerson(t *testing.T) {
	const mapping = usualMapping + "late: next_invoice\n"
	for _, adjusts := range []bool{false, true} {
		simulate(t, func(r *rig) {
			r.restartWith(mapping)
			r.fake.AddCustomer(stripefake.Customer{ID: "cus_acme", Began: time.Now().Add(day), TrialFor: 2 * day})
			r.bill("acme", tokens("small", 9000))
			if adjusts {
				r.expect("tokens", "0")
			}
			time.Sleep(5 * day)
			r.fake.AddCustomer(stripefake.Customer{ID: "cus_acme", Began: time.Now().Add(-time.Hour), TrialFor: day, BeforeTrial: 5 * day})
			if adjusts {
				r.adjust("acme", tokens("small", 20), r.rows[0].Start, tokens("small", 9000))
			} else {
				r.bill("acme", tokens("small", 20))
			}
			held := r.expect("tokens", "20", earlierTrial)[0]
			r.mentions(held, "9000 of tokens")
			r.writeMapping(mapping + "send_as_listed: " + held.Key)
			r.expect("tokens", "9020")
		})
	}
}

func TestOnlyARealDifferenceIsListedAfterThePeriodsBeginAnewAndOnlyOnce(t *testing.T) {
	for _, lost := range []int{0, 1} {
		simulate(t, func(r *rig) {
			began := time.Now()
			acme := stripefake.Customer{ID: "cus_acme", Began: began, OldPrices: true}
			acme.Swapped = map[string]time.Time{"tokens": began.Add(time.Duration(lost) * time.Hour)}
			for n := range 50 {
				var listed []string
				if n == 12 {
					acme.Began = time.Now().Truncate(time.Second)
					acme.ShortFirst = acme.Began.Sub(began)
				} else if n > 12 && lost > 0 {
					listed = []string{invoiceDiffers}
				}
				r.fake.AddCustomer(acme)
				r.bill("acme", tokens("small", 1))
				r.expect("tokens", fmt.Sprint(n+1-lost), listed...)
				time.Sleep(day)
			}
		})
	}
}

func TestAnAdjustmentWaitsUntilASubscriptionShowsWhetherItIsFree(t *testing.T) {
	simulate(t, func(r *rig) {
		acme := stripefake.Customer{ID: "cus_acme", Began: time.Now(), TrialFor: day, Unsubscribed: true}
		r.fake.AddCustomer(stripefake.Customer{ID: acme.ID, Began: acme.Began, Unsubscribed: true})
		r.adjust("acme", tokens("small", 20), event.TimeOf(time.Now().Add(-time.Hour)), tokens("small", 5000))
		r.expect("tokens", "0", noSubscription, noSubscription)
		acme.Unsubscribed = false
		r.fake.AddCustomer(acme)
		time.Sleep(time.Hour)
		r.expect("tokens", "20")
	})
}

func TestTheLastUsageOfAPeriodWithANewPriceIsListedOrMoved(t *testing.T) {
	for _, ahead := range []time.Duration{0, 2 * time.Minute} {
		simulate(t, func(r *rig) {
			r.fake.AddCustomer(stripefake.Customer{ID: "cus_acme", Began: time.Now().AddDate(0, -1, 9), Added: map[string]time.Time{"tokens": time.Now()}})
			time.Sleep(9*day - time.Second - ahead)
			r.bill("acme", tokens("small", 9000))
			r.mentions(r.expect("tokens", "0", tooLate), "final from 2000-01-10T00:00:00Z")
			r.writeMapping(usualMapping + "late: next_invoice")
			r.settle()
			time.Sleep(3 * time.Hour)
			r.expect("tokens", "9000")
		})
	}
}

func TestUsageFromBeforeItsPriceWasPutOnAnItemIsListedOrMoved(t *testing.T) {
	simulate(t, func(r *rig) {
		r.bill("acme", tokens("small", 9000))
		time.Sleep(3 * time.Hour)
		r.fake.AddCustomer(stripefake.Customer{ID: "cus_acme", Began: time.Now().AddDate(0, -1, 9), Swapped: map[string]time.Time{"tokens": time.Now()}})
		r.mentions(r.expect("tokens", "0", tooLate), "began only")
		r.writeMapping(usualMapping + "late: next_invoice")
		r.expect("tokens", "9000")
	})
}

func TestUsageWaitsForASubscriptionsFirstPayment(t *testing.T) {
	for status, want := range map[string][]string{"": {"9000"}, "incomplete_expired": {"0", noSubscription}} {
		simulate(t, func(r *rig) {
			acme := stripefake.Customer{ID: "cus_acme", Began: time.Now(), Status: "incomplete"}
			r.fake.AddCustomer(acme)
			r.bill("acme", tokens("small", 9000))
			r.expect("tokens", "0", noSubscription)
			acme.Status = status
			r.fake.AddCustomer(acme)
			time.Sleep(time.Hour)
			r.expect("tokens", want[0], want[1:]...)
		})
	}
}

func TestCustomersOnATestClockGetTheirUsage(t *testing.T) {
	simulate(t, func(r *rig) {
		r.key = stripefake.SandboxKey
		r.restore(nil)
		r.fake.AddCustomer(stripefake.Customer{ID: "cus_acme", Began: time.Now(), TestClock: true})
		r.crowd()
		r.bill("acme", tokens("small", 300))
		if err := r.round(); err != nil || len(r.listed()) > 0 {
			r.t.Errorf("%v is listed, with %v", r.listed(), err)
		}
		r.expect("tokens", "300")
	})
}

func TestAFinalInvoiceThatDiffersFromWhatWasSentIsListed(t *testing.T) {
	simulate(t, func(r *rig) {
		r.bill("acme", tokens("small", 9000), gpus("h100", hourUS/2))
		time.Sleep(3 * time.Hour) // nothing that delivery reads shows when the price was changed
		r.fake.AddCustomer(stripefake.Customer{
			ID: "cus_acme", Began: time.Now().AddDate(0, -1, 9), Swapped: map[string]time.Time{"tokens": time.Now()}, OldPrices: true,
		})
		r.bill("acme", tokens("small", 5))
		r.settle()
		time.Sleep(2 * day)
		r.expect("tokens", "5")
		time.Sleep(8 * day)
		listed := r.expect("tokens", "5", invoiceDiffers)[0]
		r.mentions(listed, "tokens for cus_acme: 9005 was sent for the time from 1999-12-10T03:00:01Z until 2000-01-10T03:00:01Z")
		r.mentions(listed, "] have 5.")
		r.writeMapping(usualMapping + "settled: " + listed.Key)
		r.expect("tokens", "5")
	})
}

func TestAnInvoiceIsComparedOnlyOnceItIsFinalAndCanBeRead(t *testing.T) {
	simulate(t, func(r *rig) {
		r.fake.Grace = 3 * day
		r.bill("acme", tokens("small", 9000))
		r.settle()
		time.Sleep(2 * day)
		r.settle()
		r.fake.AddCustomer(stripefake.Customer{
			ID: "cus_acme", Began: r.rows[0].Start.Std().AddDate(0, -1, 9), Swapped: map[string]time.Time{"tokens": time.Now()}, OldPrices: true,
		})
		time.Sleep(8 * day)
		r.expect("tokens", "0")
		time.Sleep(3 * day)
		r.fake.NoInvoices = true
		r.mentions(r.expect("tokens", "0", invoiceDiffers, noPermission), "cannot be compared")
		r.fake.NoInvoices = false
		time.Sleep(day)
		r.mentions(r.expect("tokens", "0", invoiceDiffers), "9000 was sent")
	})
}
