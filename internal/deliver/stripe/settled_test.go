package stripe

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/testing/stripefake"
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
			r.expect("tokens", []string{"5101", "10102"}[i])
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
