package stripe

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/deliver/stripe/account"
	"github.com/larchpoint/plimsoll/internal/testing/stripefake"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestARowThatWasBilledByHandIsNotSentAfterALoss(t *testing.T) {
	simulate(t, func(r *rig) {
		r.bill("branch", tokens("small", 5000))
		mapping := usualMapping + "  branch: cus_acme\nsettled:\n- " + r.expect("tokens", "0", noCustomer)[0].Key + "\n"
		r.restartWith(mapping)
		r.bill("branch", tokens("small", 100))
		r.expect("tokens", "100")
		r.restore(nil)
		r.bill("branch", tokens("small", 30))
		answer := as("send_differences", r.recover(mapping))
		r.mentions(r.expect("tokens", "100", difference), " 30 of tokens")
		r.restartWith(mapping + answer)
		rest := r.expect("tokens", "130", unproven)[0]
		r.mentions(rest, "0 is due if none of the settled usage had been sent, and 5000 if all")
		r.restartWith(mapping + "- " + rest.Key + "\n" + answer)
		r.expect("tokens", "130")
	})
}

func TestASettledDifferenceIsSentByNoCopyOfTheState(t *testing.T) {
	simulate(t, func(r *rig) {
		r.bill("acme", tokens("small", 100))
		r.settle()
		r.restore(nil)
		r.bill("acme", tokens("small", 5000))
		answer := r.recover(usualMapping)
		beforeListing := r.backUp()
		mapping := usualMapping + "settled: [" + r.expect("tokens", "100", difference)[0].Key + "]\n"
		r.restartWith(mapping + as("send_differences", answer))
		r.expect("tokens", "100")
		r.restore(beforeListing)
		r.expect("tokens", "100")

		for i, backup := range [][]byte{r.backUp(), nil} {
			r.bill("acme", tokens("small", 1))
			r.settle()
			r.restore(backup)
			r.bill("acme", tokens("small", 5000))
			r.restartWith(mapping + as("send_differences", r.recover(mapping)))
			r.mentions(r.expect("tokens", []string{"5101", "10102"}[i], unproven), "a further 0 is due if none")
		}
	})
}

func TestADifferenceThatWasPartlyCreditedAndThenRefundedIsNotCreditedAgain(t *testing.T) {
	simulate(t, func(r *rig) {
		r.bill("acme", tokens("small", 20))
		r.settle()
		r.restore(nil)
		r.bill("acme", tokens("small", -860))
		answer := as("send_differences", r.recover(usualMapping))
		r.restartWith(usualMapping + answer)
		mapping := usualMapping + "settled: [" + r.expect("tokens", "0", heldCredit)[0].Key + "]\n"
		r.restartWith(mapping + answer)
		r.bill("acme", tokens("small", 2000))
		r.expect("tokens", "2000")
		r.restore(nil)
		r.restartWith(mapping + as("send_differences", r.recover(mapping)))
		r.expect("tokens", "2000", unproven)
	})
}

func TestAMismatchThatWasBilledByHandIsNotSentAfterALoss(t *testing.T) {
	simulate(t, func(r *rig) {
		r.failOnce(stripefake.DropLater)
		r.bill("acme", tokens("small", 5))
		r.bill("acme", tokens("small", 2))
		r.settle()
		time.Sleep(3 * day)
		mapping := usualMapping + "settled: " + r.expect("tokens", "2", mismatch)[0].Key + "\n"
		r.restore(nil)
		r.restartWith(mapping + as("send_differences", r.recover(mapping)))
		r.mentions(r.expect("tokens", "2", unproven), "mismatches up to 2000-01-01")
	})
}

func TestAnUnansweredEventThatWasSettledBeforeTheBackupIsNotRefunded(t *testing.T) {
	simulate(t, func(r *rig) {
		r.failOnce(stripefake.LoseReply)
		r.bill("acme", tokens("small", 5000))
		if _, err := r.courier.Step(r.life); err == nil {
			r.t.Fatal("the step succeeded")
		}
		mapping := usualMapping + "settled: " + r.fake.Events("cus_acme", "tokens")[0].Identifier + "\n"
		r.restartWith(mapping)
		r.expect("tokens", "5000")
		backup := r.backUp()
		r.bill("acme", tokens("small", 100))
		r.settle()
		r.restore(backup)
		r.recover(mapping)
		r.expect("tokens", "5100")
	})
}

func TestASettledDifferenceStaysSettledThoughItsIdLeavesTheMapping(t *testing.T) {
	simulate(t, func(r *rig) {
		r.bill("acme", tokens("small", 100))
		r.settle()
		r.restore(nil)
		r.bill("acme", tokens("small", 5000))
		r.bill("branch", tokens("small", 7))
		answer := as("send_differences", r.recover(usualMapping))
		r.restartWith(usualMapping + answer + "settled: " + r.expect("tokens", "100", difference, noCustomer)[0].Key)
		r.expect("tokens", "100", noCustomer)
		r.restartWith(usualMapping + "  branch: cus_acme\n" + answer)
		r.expect("tokens", "107")
	})
}

// loseWith5000Unsent leaves Stripe with 100 tokens, and returns the line that sends the differences.
func (r *rig) loseWith5000Unsent() string {
	r.bill("acme", tokens("small", 100))
	r.settle()
	r.restore(nil)
	r.bill("acme", tokens("small", 5000))
	return as("send_differences", r.recover(usualMapping))
}

func TestADifferenceThatWasCorrectedInTheMeterAndSettledIsNotUndone(t *testing.T) {
	for value, want := range map[string][]string{"5000": {"5100"}, "2000": {"2100", unproven}} {
		simulate(t, func(r *rig) {
			answer := r.loseWith5000Unsent()
			id := r.expect("tokens", "100", difference)[0].Key
			testkit.Must(r.receiver.account.Send(r.life, r.receiver.meters["tokens"], account.Event{
				Identifier: "by-hand", Customer: "cus_acme", Value: value, Time: r.rows[1].Start.Std(), Dimensions: map[string]string{"type": "small"},
			}))
			time.Sleep(time.Minute)
			r.restartWith(usualMapping + answer + "settled: " + id)
			r.expect("tokens", want[0], want[1:]...)
		})
	}
}

func TestASettledCorrectionInTheMeterHidesNoLaterUsage(t *testing.T) {
	simulate(t, func(r *rig) {
		answer := r.loseWith5000Unsent()
		settled := "settled: " + r.expect("tokens", "100", difference)[0].Key + "\n"
		testkit.Must(r.receiver.account.Send(r.life, r.receiver.meters["tokens"], account.Event{
			Identifier: "by-hand", Customer: "cus_acme", Value: "5000", Time: r.rows[1].Start.Std(), Dimensions: map[string]string{"type": "small"},
		}))
		time.Sleep(time.Minute)
		r.restartWith(usualMapping + answer + settled)
		r.expect("tokens", "5100")

		r.restore(nil)
		r.bill("acme", tokens("small", 5000))
		r.restartWith(usualMapping + settled + as("send_differences", r.recover(usualMapping+settled)))
		r.mentions(r.expect("tokens", "5100", unproven), "0 is due if none of the settled usage had been sent, and 5000 if all")
	})
}

func TestAQueuedDifferenceThatWasSettledIsDeductedOnce(t *testing.T) {
	simulate(t, func(r *rig) {
		r.bill("branch", tokens("small", 7))
		answer := r.loseWith5000Unsent()
		r.failOnce(stripefake.Reject)
		r.restartWith(usualMapping + answer)
		answer += "settled: " + r.expect("tokens", "100", rejected, noCustomer)[0].Key
		r.restartWith(usualMapping + answer)
		r.expect("tokens", "100", noCustomer)
		r.restartWith(usualMapping + "  branch: cus_acme\n" + answer)
		r.expect("tokens", "107")
	})
}

func TestADifferenceThatMayBeOfAFreeTrialIsOnlyListed(t *testing.T) {
	simulate(t, func(r *rig) {
		r.fake.AddCustomer(stripefake.Customer{ID: "cus_acme", Began: time.Now().Add(30 * time.Minute), TrialFor: day})
		r.restartWith(usualMapping + r.loseWith5000Unsent())
		r.mentions(r.expect("tokens", "0", unproven), "5000 if all of it had, less what was used in the customer's free trial")
	})
}

func TestADifferenceWaitsUntilALaterFreeTrialHasEnded(t *testing.T) {
	simulate(t, func(r *rig) {
		answer := r.loseWith5000Unsent()
		r.fake.AddCustomer(stripefake.Customer{ID: "cus_acme", Began: time.Now().Add(day), TrialFor: day + time.Minute})
		r.restartWith(usualMapping + answer)
		r.expect("tokens", "0", tooLate) // the fake forgets the invoices from before a trial
		time.Sleep(day + time.Hour)
		r.expect("tokens", "5000")
	})
}

func TestADifferenceOfATrialThatEndedInAPauseIsOnlyListed(t *testing.T) {
	for _, after := range []stripefake.Customer{{Paused: true}, {Unsubscribed: true}} {
		simulate(t, func(r *rig) {
			trial := stripefake.Customer{ID: "cus_acme", Began: time.Now().Add(30 * time.Minute), TrialFor: day}
			r.fake.AddCustomer(trial)
			answer := r.loseWith5000Unsent()
			after.ID, after.Began, after.TrialFor = trial.ID, trial.Began, trial.TrialFor
			r.fake.AddCustomer(after)
			r.restartWith(usualMapping + answer)
			r.settle()
			r.fake.AddCustomer(trial)
			time.Sleep(day)
			r.expect("tokens", "0", unproven)
		})
	}
}

func TestASettledUnprovenTotalIsDeductedOnceByAnyLaterState(t *testing.T) {
	for copyOf := range 3 {
		simulate(t, func(r *rig) {
			r.fake.AddCustomer(stripefake.Customer{ID: "cus_acme", Began: time.Now().Add(time.Minute), TrialFor: day})
			answer := r.loseWith5000Unsent()
			beforeListing := r.backUp()
			mapping := usualMapping + "settled: " + r.expect("tokens", "0", unproven)[0].Key + "\n"
			afterListing := r.backUp()
			r.restartWith(mapping + answer)
			r.bill("acme", tokens("small", 1))
			r.expect("tokens", "1")

			r.restore([][]byte{nil, beforeListing, afterListing}[copyOf])
			r.bill("acme", tokens("small", 7))
			r.restartWith(mapping + as("send_differences", r.recover(mapping)))
			r.mentions(r.expect("tokens", "1", unproven), "a further 7 is due if none")
		})
	}
}

func TestTwoEqualUnprovenAmountsAreBothListed(t *testing.T) {
	simulate(t, func(r *rig) {
		r.fake.AddCustomer(stripefake.Customer{ID: "cus_acme", Began: time.Now().Add(time.Minute), TrialFor: day})
		r.bill("acme", tokens("small", 1))
		r.settle()
		r.bill("branch", tokens("small", 5000))
		answer := r.loseWith5000Unsent()
		answer += "settled: " + r.expect("tokens", "100", unproven, noCustomer)[0].Key
		r.restartWith(usualMapping + "  branch: cus_acme\n" + answer)
		r.mentions(r.expect("tokens", "100", unproven), "a further 5000 is due if none")
	})
}

func TestACopyFromAnEarlierStopSendsNothingThatWasSettledAfterALaterOne(t *testing.T) {
	simulate(t, func(r *rig) {
		r.bill("acme", tokens("small", 100))
		r.settle()
		r.restore(nil)
		r.expectStop()
		stopped := r.backUp()
		r.bill("acme", tokens("small", 5000))
		r.restore(nil)
		answer := r.recover(usualMapping)
		mapping := usualMapping + "settled: " + r.expect("tokens", "100", difference)[0].Key + "\n"
		r.writeMapping(mapping + answer)
		r.restore(stopped)
		r.recover(mapping)
		r.expect("tokens", "100", unproven)
	})
}
