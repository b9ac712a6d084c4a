package stripe

import (
	"fmt"
	"math/big"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/testing/stripefake"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

var unbilledMapping = strings.Replace(usualMapping, "cus_acme", "unbilled", 1)

func (r *rig) startOver() {
	r.stop()
	r.start()
	r.courier.StartOver = true
}

func TestBug5042ARefundOfATenantThatIsNowUnbilledIsListed(t *testing.T) {
	simulate(t, func(r *rig) {
		r.bill("acme", tokens("small", 12))
		r.expect("tokens", "12")
		r.writeMapping(unbilledMapping)
		r.settle()
		r.bill("acme", tokens("small", 100))
		r.adjust("acme", tokens("small", 0), r.rows[1].Start, tokens("small", -50)) // of free time
		r.adjust("acme", tokens("small", 0), r.rows[0].Start, tokens("small", -11))
		listed := r.expect("tokens", "12", notSent)
		r.mentions(listed, "-11 of values.tokens")
		r.writeMapping(unbilledMapping + "settled: " + listed[0].Key)
		r.expect("tokens", "12")
	})
}

func TestBug5042AStateOfTheLastReleaseKnowsWhichWindowsWereCharged(t *testing.T) {
	simulate(t, func(r *rig) {
		r.bill("acme", tokens("small", 12))
		r.expect("tokens", "12")
		testkit.Must(r.courier.State.DB().Exec("DROP TABLE stripe_tenants"))
		r.restartWith(unbilledMapping)
		r.adjust("acme", tokens("small", 0), r.rows[0].Start, tokens("small", -11))
		r.expect("tokens", "12", notSent)
	})
}

// A tenant goes back and forth, and is adjusted for any earlier window, even one in which it had no row.
func TestEachAdjustmentIsChargedOrFreeAsItsWindowWasOrIsListed(t *testing.T) {
	for seed := range testkit.Seeds(uint64(20)) {
		simulate(t, func(r *rig) {
			random, billed := rand.New(rand.NewPCG(seed, 0)), true
			r.fake.AddCustomer(stripefake.Customer{ID: "cus_other", Began: time.Now().Add(-day)})
			r.writeMapping(usualMapping + "  other: cus_other\n")
			var wasBilled []bool // by row
			var owed int64
			adjustments := map[string][2]int64{} // by row: the amount, and what is owed for it
			for range 30 {
				amount := 1 + random.Int64N(99)
				switch choice := random.IntN(5); {
				case choice == 0:
					billed = !billed
					r.restartWith(map[bool]string{true: usualMapping, false: unbilledMapping}[billed] + "  other: cus_other\n")
					fallthrough
				case choice == 1, len(r.rows) == 0:
					r.bill("other", tokens("small", amount))
				case choice == 2:
					if r.bill("acme", tokens("small", amount)); billed {
						owed += amount
					}
				default:
					earlier := random.IntN(len(r.rows))
					r.adjust("acme", tokens("small", 0), r.rows[earlier].Start, tokens("small", amount))
					due := map[bool]int64{true: amount}[wasBilled[earlier]]
					adjustments[r.rows[len(r.rows)-1].ID], owed = [2]int64{amount, due}, owed+due
				}
				wasBilled = append(wasBilled, billed)
				testkit.Check(t, r.round())
			}
			r.settle()
			for _, f := range r.listed() {
				adjustment := adjustments[strings.TrimSuffix(f.Key, notSentSuffix)]
				r.mentions(f.Detail, fmt.Sprint(adjustment[0], " of values.tokens"))
				owed -= adjustment[1]
			}
			if got := r.fake.Invoiced("cus_acme", "tokens"); got.Cmp(big.NewRat(owed, 1)) != 0 {
				t.Errorf("seed %d: %v is invoiced, and %d is owed and not listed", seed, got, owed)
			}
		})
	}
}

func TestBug5043WindowsThatFromSkippedAreListedOnceItIncludesThem(t *testing.T) {
	simulate(t, func(r *rig) {
		from := func(t time.Time) string { return usualMapping + "from: " + stamp(t) + "\n" }
		r.writeMapping(from(time.Now().Add(30 * day)))
		r.bill("acme", tokens("small", 70_000))
		r.settle()
		r.bill("acme", tokens("small", 5000))
		r.expect("tokens", "0")

		r.writeMapping(from(r.rows[1].Start.Std()))
		r.mentions(r.expect("tokens", "0", skipped), "--start-over")
		r.startOver()
		r.expect("tokens", "5000")
		r.bill("acme", tokens("small", 1))
		r.expect("tokens", "5001")

		r.writeMapping(from(time.Now()))
		r.startOver()
		r.settle()
		r.writeMapping(usualMapping)
		listed := r.expect("tokens", "5001", skipped)
		r.mentions(listed, "the 1 from "+stamp(r.rows[0].Start.Std())) // and not those that were sent
		r.writeMapping(usualMapping + "settled: " + listed[0].Key)
		r.expect("tokens", "5001")
	})
}

func TestBug5523AWaitingEventIsSentOnceFromIsPutBack(t *testing.T) {
	for away, want := range map[time.Duration]string{time.Hour: "5", oldestEvent + 2*day: "0"} {
		simulate(t, func(r *rig) {
			r.fake.Inject = func(string) stripefake.Fault { return stripefake.Reject }
			r.bill("acme", tokens("small", 5))
			r.expect("tokens", "0", rejected)
			r.fake.Inject = nil
			r.writeMapping(usualMapping + "from: 2001-01-01")
			r.expect("tokens", "0")
			time.Sleep(away)
			r.expect("tokens", "0")
			r.writeMapping(usualMapping)
			r.expect("tokens", want)
			r.startOver()
			r.expect("tokens", want)
		})
	}
}

func TestBug5520SettledWindowsAreNeitherSentNorListedAgain(t *testing.T) {
	simulate(t, func(r *rig) {
		r.writeMapping(usualMapping + "from: 2001-01-01")
		r.bill("acme", tokens("small", 7))
		r.settle()
		r.bill("acme", tokens("small", 5000))
		r.expect("tokens", "0")
		later := usualMapping + "from: " + stamp(r.rows[1].Start.Std()) + "\n"
		r.writeMapping(later)
		settled := "settled: " + r.expect("tokens", "0", skipped)[0].Key
		r.writeMapping(later + settled)
		r.expect("tokens", "0")

		r.writeMapping(usualMapping + settled)
		r.mentions(r.expect("tokens", "0", skipped), "the 1 from "+stamp(r.rows[0].Start.Std()))
		r.startOver()
		if r.settle(); r.fake.Invoiced("cus_acme", "tokens").Cmp(big.NewRat(7, 1)) != 0 {
			t.Errorf("%v is invoiced", r.fake.Invoiced("cus_acme", "tokens"))
		}
	})
}
