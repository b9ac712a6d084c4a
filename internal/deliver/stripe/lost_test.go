package stripe

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/deliver"
	"github.com/larchpoint/plimsoll/internal/deliver/state"
	"github.com/larchpoint/plimsoll/internal/deliver/stripe/account"
	"github.com/larchpoint/plimsoll/internal/testing/stripefake"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

var recoverLine = regexp.MustCompile("^state_lost: .*`(recover: [^`]+)`")

// answerTo returns the line that a stop asks for, or "" if the error is no such stop.
func answerTo(err error) string {
	found := recoverLine.FindStringSubmatch(fmt.Sprint(err))
	if _, halts := errors.AsType[*deliver.HaltError](err); !halts || found == nil {
		return ""
	}
	return found[1] + "\n"
}

// as turns `recover: TIME` into another key with the same time.
func as(key, answer string) string { return strings.Replace(answer, "recover", key, 1) }

func (r *rig) backUp() []byte {
	backup := filepath.Join(r.t.TempDir(), "backup.db")
	testkit.Must(r.courier.State.DB().Exec("VACUUM INTO ?", backup))
	return testkit.Must(os.ReadFile(backup))
}

// restore starts again with a copy of the state, or with none.
func (r *rig) restore(backup []byte) {
	r.stop()
	r.replaceState(backup)
	r.start()
}

func (r *rig) restartWith(mapping string) {
	r.stop()
	r.writeMapping(mapping)
	r.start()
}

// expectStop checks that delivery stops with nothing new in Stripe, and stays so after a restart. It returns the line that is asked for.
func (r *rig) expectStop() string {
	r.t.Helper()
	before, first := r.fake.Counts().Accepted, r.round()
	r.stop()
	time.Sleep(time.Minute)
	r.start()
	answer := answerTo(r.round())
	if answer == "" || answer != answerTo(first) || r.fake.Counts().Accepted != before {
		r.t.Fatalf("%d events were sent, with %v, and then %q", r.fake.Counts().Accepted-before, first, answer)
	}
	r.mentions(r.listed(), stateLost)
	return answer
}

// recover answers a stop, and waits until the totals can be compared.
func (r *rig) recover(mapping string) (answer string) {
	r.t.Helper()
	answer = r.expectStop()
	r.restartWith(mapping + answer)
	r.bill("acme", gpus("h100", 0)) // so that a later window closes
	r.settle()
	time.Sleep(summaryLag + time.Minute)
	return answer
}

func TestALostStateStopsAndThenSendsExactlyWhatStripeLacks(t *testing.T) {
	for _, witnessToo := range []bool{false, true} {
		simulate(t, func(r *rig) {
			const mapping = usualMapping + "late: next_invoice\n"
			r.writeMapping(mapping)
			r.bill("acme", gpus("h100", hourUS))
			time.Sleep(10 * day)
			for range 3 {
				r.bill("acme", tokens("small", 5), tokens("large", 5))
				r.bill("acme", tokens("small", -2))
				r.settle()
				time.Sleep(20 * time.Hour)
			}
			if r.restore(nil); witnessToo {
				r.witness = memoryWitness{}
			}
			r.bill("acme", tokens("small", 100))
			answer := r.recover(mapping)
			r.bill("acme", tokens("small", 1000))
			r.mentions(r.expect("tokens", "1024", difference), " 100 of tokens for cus_acme")
			r.writeMapping(mapping + answer + as("send_differences", answer))
			r.expect("tokens", "1124")
			time.Sleep(2 * day)
			r.expect("h100_hours", "1")

			r.restore(nil) // the lines that are left in the mapping do not answer another loss
			r.recover(mapping + as("send_differences", answer))
			r.expect("tokens", "1124")
		})
	}
}

func TestACreditThatWentInPiecesIsGivenOnceThoughTheStateIsLostOrRestored(t *testing.T) {
	for _, restored := range []bool{false, true} {
		simulate(t, func(r *rig) {
			r.bill("acme", tokens("small", 900))
			r.settle()
			time.Sleep(10 * day)
			r.bill("acme", tokens("small", -860))
			r.settle()
			backup := r.backUp()
			r.bill("acme", tokens("small", 20))
			r.mentions(r.expect("tokens", "900", heldCredit), "-840")
			if !restored {
				backup = nil
			}
			r.restore(backup)
			answer := r.recover(usualMapping)
			r.mentions(r.expect("tokens", "900", difference), "-840")
			r.writeMapping(usualMapping + as("send_differences", answer))
			r.mentions(r.expect("tokens", "900", heldCredit), "-840")
			r.bill("acme", tokens("small", 2000))
			r.expect("tokens", "2060")
		})
	}
}

func TestARemainderIsNotChargedAgainByANewState(t *testing.T) {
	for _, witnessToo := range []bool{false, true} {
		simulate(t, func(r *rig) {
			const mapping = usualMapping + "  branch: cus_acme\n"
			r.bill("branch", gpus("a100", hourUS*6/10))
			r.expect("a100_hours", "0", noCustomer)
			r.restartWith(mapping)
			r.bill("branch", gpus("a100", hourUS*6/10))
			r.expect("a100_hours", "1")
			if r.restore(nil); witnessToo {
				r.witness = memoryWitness{}
				r.receiver.probed = true // as when the probe has met only other lanes
				r.mentions(r.expect("a100_hours", "1", unconfirmed), "made of remainders")
				return
			}
			r.recover(mapping)
			r.expect("a100_hours", "1")
		})
	}
}

func TestAHalfSentRowIsChargedOnceThoughTheStateIsLost(t *testing.T) {
	simulate(t, func(r *rig) {
		mapping := strings.Replace(tokenMeter, "}]", "}, {event_name: surcharge, amount: values.tokens, where: {type: large}, unit: 1}]", 1)
		r.restartWith(mapping)
		r.bill("acme", tokens("large", 500), tokens("small", 1000))
		r.expect("tokens", "100", noMeter)
		r.fake.AddMeter(stripefake.Meter{EventName: "surcharge", Formula: "sum", CustomerKey: "who", ValueKey: "count"})
		r.restore(nil)
		r.restartWith(mapping + as("send_differences", r.recover(mapping)))
		r.expect("tokens", "150")
		r.expect("surcharge", "500")
	})
}

func TestAStateThatIsRestoredWithItsMappingChargesNothingTwice(t *testing.T) {
	simulate(t, func(r *rig) {
		r.fake.AddCustomer(stripefake.Customer{ID: "cus_new", Began: time.Now()})
		r.bill("acme", tokens("small", 5))
		r.settle()
		backup := r.backUp()
		r.restartWith(strings.Replace(usualMapping, "cus_acme", "cus_new", 1) + "prefix: new\n")
		r.bill("acme", tokens("small", 70))
		r.settle()
		time.Sleep(2 * day)
		r.writeMapping(usualMapping)
		r.restore(backup)
		answer := r.recover(usualMapping)
		elsewhere := r.expect("tokens", "5", difference)[0]
		r.writeMapping(usualMapping + as("send_differences", answer) + "settled: " + elsewhere.Key)
		r.expect("tokens", "5")
	})
}

func TestALostStateStopsUnderAChangedMappingUnlessFromIsAfterAllThatWasSent(t *testing.T) {
	simulate(t, func(r *rig) {
		r.bill("acme", tokens("small", 5))
		r.expect("tokens", "5")
		const changed = usualMapping + "prefix: new\n"
		r.writeMapping(changed + "from: " + stamp(r.rows[0].Start.Std()))
		r.restore(nil)
		r.restartWith(changed + as("other_database", r.expectStop()))
		r.expectStop()
		r.restartWith(changed + "from: " + stamp(r.rows[0].End.Std()))
		r.bill("acme", tokens("small", 70))
		r.expect("tokens", "75")
		time.Sleep(2 * day)
		r.expect("tokens", "75")
	})
}

func TestAnEventThatWasMovedInTheSecondOfTheStopIsCounted(t *testing.T) {
	simulate(t, func(r *rig) {
		r.fake.Latency = 0
		r.bill("acme", tokens("small", 5))
		time.Sleep(10*day - time.Second) // to a whole minute
		r.restartWith(usualMapping + "late: next_invoice\n")
		testkit.Check(r.t, r.round())
		r.restore(nil)
		r.recover(usualMapping)
		r.expect("tokens", "5")
	})
}

func TestACreditHidesNoUsageThatWasSentByAStateLostWithItsWitness(t *testing.T) {
	simulate(t, func(r *rig) {
		for _, count := range []int64{5, -5} {
			r.bill("acme", tokens("small", count))
			r.settle()
		}
		time.Sleep(2 * day)
		r.witness = memoryWitness{}
		r.restore(nil)
		r.expectStop()
	})
}

func TestAStateLostWithItsWitnessChargesNothingTwiceUnderAChangedMapping(t *testing.T) {
	simulate(t, func(r *rig) {
		r.bill("acme", tokens("small", 5))
		r.settle()
		r.writeMapping(usualMapping + "prefix: new\n")
		r.witness = memoryWitness{}
		r.restore(nil)
		r.recover(usualMapping + "prefix: new\n")
		r.expect("tokens", "5")
	})
}

func TestAnOldEventIsLookedForInALaneThatWasNotProbed(t *testing.T) {
	simulate(t, func(r *rig) {
		r.bill("acme", tokens("small", 5))
		r.settle()
		time.Sleep(2 * identifierLife)
		r.witness = memoryWitness{}
		r.restore(nil)
		r.receiver.probed = true
		r.expectStop()
	})
}

func TestAStateRestoredWithItsWitnessStopsUnderANewPrefix(t *testing.T) {
	simulate(t, func(r *rig) {
		r.bill("acme", tokens("small", 5))
		r.settle()
		backup, mark := r.backUp(), r.witness
		r.bill("acme", tokens("small", 70))
		r.settle()
		r.writeMapping(usualMapping + "prefix: new\n")
		r.witness = mark
		r.restore(backup)
		r.recover(usualMapping + "prefix: new\n")
		r.expect("tokens", "75")
	})
}

func TestAStateLostWithItsWitnessChargesNothingTwiceUnderANewCustomer(t *testing.T) {
	simulate(t, func(r *rig) {
		r.fake.AddCustomer(stripefake.Customer{ID: "cus_new", Began: time.Now()})
		r.bill("acme", tokens("small", 5))
		r.expect("tokens", "5")
		time.Sleep(2 * identifierLife)
		r.writeMapping(strings.Replace(usualMapping, "cus_acme", "cus_new", 1))
		r.witness = memoryWitness{}
		r.restore(nil)
		r.expectStop()
	})
}

func TestAStateRestoredWithItsWitnessChargesNothingTwiceUnderANewCustomer(t *testing.T) {
	simulate(t, func(r *rig) {
		r.fake.AddCustomer(stripefake.Customer{ID: "cus_new", Began: time.Now()})
		r.bill("acme", gpus("h100", hourUS))
		r.settle()
		backup, mark := r.backUp(), r.witness
		r.bill("acme", tokens("small", 5))
		r.expect("tokens", "5")
		time.Sleep(2 * identifierLife)
		r.writeMapping(strings.Replace(usualMapping, "cus_acme", "cus_new", 1))
		r.witness = mark
		r.restore(backup)
		r.goBack(r.rows[0].End, r.rows[1].End)
		r.recover(strings.Replace(usualMapping, "cus_acme", "cus_new", 1))
		r.mentions(r.expect("tokens", "5", difference), "5 of tokens for cus_new")
		if counts := r.fake.Counts(); counts.Accepted != 2 {
			r.t.Errorf("%+v", counts)
		}
	})
}

// goBack has the cells say that the billing database has lost some windows, just after it closed the last of them.
func (r *rig) goBack(from, through event.Time) {
	r.setbacks = append(r.setbacks, bills.Setback{From: from, Through: through, HeardAt: through, NoticedAt: event.TimeOf(time.Now())})
}

func TestASetbackStopsOnlyAStateThatMayHaveGoneBackToo(t *testing.T) {
	for name, story := range map[string]func(*rig){
		"it has run all along": func(r *rig) {
			time.Sleep(shortSetback)
			r.goBack(r.rows[0].End, r.rows[1].End)
		},
		"it has all that the database had": func(r *rig) {
			r.settle()
			time.Sleep(shortSetback)
			r.restartWith(usualMapping)
			r.goBack(r.rows[0].End, r.rows[1].End)
		},
		"it has restarted during a failover": func(r *rig) {
			r.restartWith(usualMapping)
			r.goBack(r.rows[0].End, r.rows[1].End)
		},
		"it is past the backup": func(r *rig) {
			time.Sleep(shortSetback)
			r.restartWith(usualMapping)
			r.goBack(r.rows[0].Start, r.rows[1].End)
		},
		"it is past the backup, and starts over": func(r *rig) {
			time.Sleep(shortSetback)
			r.restartWith(usualMapping)
			r.courier.StartOver = true
			r.goBack(r.rows[0].Start, r.rows[1].End)
		},
		"the database may not have gone back": func(r *rig) {
			time.Sleep(shortSetback)
			r.restartWith(usualMapping)
			r.goBack(r.rows[0].End, r.rows[1].End)
			r.setbacks[0].Unproven = true
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(r *rig) {
				r.bill("acme", tokens("small", 5))
				r.settle()
				r.bill("acme", tokens("small", 70))
				story(r)
				listed := []string{state.NotCompared}
				if name == "it has run all along" || name == "it has all that the database had" {
					listed = nil
				}
				r.expect("tokens", "75", listed...)
				r.restartWith(usualMapping)
				r.expect("tokens", "75", listed...)
			})
		})
	}
}

func TestAStateThatIsRestoredFromMinutesAgoStopsWhateverHasChanged(t *testing.T) {
	for _, mapping := range []string{
		tokenMeter, tokenMeter + "prefix: new\n", strings.Replace(tokenMeter, "cus_acme", "cus_new", 1),
		switchAt(time.Date(2000, 1, 1, 0, 1, 0, 0, time.UTC), tokenMeter, "event_name: a100_hours, amount: values.tokens, unit: 1"),
	} {
		simulate(t, func(r *rig) {
			r.fake.AddCustomer(stripefake.Customer{ID: "cus_new", Began: time.Now()})
			r.restartWith(tokenMeter)
			r.bill("acme", tokens("small", 50))
			r.settle()
			backup, mark := r.backUp(), r.witness
			r.bill("acme", tokens("small", 700))
			r.settle()
			r.writeMapping(mapping)
			r.witness = mark
			r.restore(backup)
			r.goBack(r.rows[0].End, r.rows[1].End)
			r.expectStop()
		})
	}
}

func TestAStateThatWentBackWithAnEditOfItsMappingStops(t *testing.T) {
	for _, lostEdit := range []string{renamedTokens(), tokenMeter + "prefix: new\n"} {
		for _, databaseIsOlder := range []bool{false, true} {
			simulate(t, func(r *rig) {
				r.restartWith(tokenMeter)
				r.bill("acme", tokens("small", 50))
				r.settle()
				backup, mark := r.backUp(), r.witness
				r.restartWith(lostEdit)
				r.bill("acme", tokens("small", 700))
				r.settle()
				r.writeMapping(tokenMeter)
				r.witness = mark
				r.restore(backup)
				r.goBack(map[bool]event.Time{false: r.rows[0].End, true: r.rows[0].Start}[databaseIsOlder], r.rows[1].End)
				r.expectStop()
			})
		}
	}
}

func TestAFirstDeliveryPassesASetbackFromBeforeItsFrom(t *testing.T) {
	simulate(t, func(r *rig) {
		r.bill("acme", tokens("small", 5))
		r.goBack(r.rows[0].Start, r.rows[0].End)
		r.bill("acme", tokens("small", 70))
		r.restartWith(usualMapping + "from: " + stamp(r.rows[1].Start.Std()))
		r.settle()
		time.Sleep(2 * summaryLag)
		r.expect("tokens", "70")
	})
}

func TestUsageThatWentAsADifferenceIsNotSentAgainThoughTheWitnessIsLost(t *testing.T) {
	simulate(t, func(r *rig) {
		r.bill("acme", gpus("h100", hourUS))
		r.settle()
		backup := r.backUp()
		r.restore(nil)
		r.bill("acme", tokens("small", 5))
		r.restartWith(usualMapping + as("send_differences", r.recover(usualMapping)))
		r.expect("tokens", "5")
		r.witness = memoryWitness{}
		r.restore(backup)
		r.recover(usualMapping)
		r.expect("tokens", "5")
	})
}

func TestACopyFromTheMiddleOfARecoveryDoesNotSendItsDifferenceAgain(t *testing.T) {
	simulate(t, func(r *rig) {
		r.bill("acme", gpus("h100", hourUS))
		r.settle()
		r.restore(nil)
		r.bill("acme", tokens("small", 5))
		answer := r.recover(usualMapping)
		backup := r.backUp()
		r.restartWith(usualMapping + as("send_differences", answer))
		r.expect("tokens", "5")
		r.witness = memoryWitness{}
		r.restore(backup)
		r.expect("tokens", "5", unconfirmed)
	})
}

func TestSettlingADifferenceDropsTheAmountThatItsIdWasListedWith(t *testing.T) {
	simulate(t, func(r *rig) {
		r.bill("acme", tokens("small", 100))
		r.settle()
		r.restore(nil)
		r.bill("acme", tokens("small", 5000))
		r.bill("branch", tokens("small", 7))
		answer := r.recover(usualMapping)
		id := r.expect("tokens", "100", difference, noCustomer)[0].Key
		const mapping = usualMapping + "  branch: cus_acme\n"
		r.restartWith(mapping)
		r.mentions(r.expect("tokens", "100", difference), "5007")
		r.restartWith(mapping + as("send_differences", answer) + "settled: " + id)
		r.expect("tokens", "107")
	})
}

func TestASentRowThatIsNowSettledOrBeforeFromMakesNoDifference(t *testing.T) {
	for _, settles := range []bool{false, true} {
		simulate(t, func(r *rig) {
			r.bill("acme", tokens("small", 100))
			r.settle()
			backup := r.backUp()
			r.bill("acme", tokens("small", 5000))
			r.bill("acme", tokens("small", 1))
			r.settle()
			mapping := usualMapping + "from: " + stamp(r.rows[1].End.Std()) + "\n"
			if settles {
				mapping = usualMapping + "settled: " + r.rows[1].ID + "\n"
			}
			r.writeMapping(mapping)
			r.restore(backup)
			r.recover(mapping)
			r.expect("tokens", "5101")
		})
	}
}

func TestASentEventThatWasSettledMakesNoDifference(t *testing.T) {
	simulate(t, func(r *rig) {
		r.bill("acme", tokens("small", 100))
		r.bill("acme", tokens("small", 5000))
		r.settle()
		r.restore(nil)
		r.recover(usualMapping + "settled: " + r.fake.Events("cus_acme", "tokens")[1].Identifier + "\n")
		r.expect("tokens", "5100")
	})
}

func TestAWitnessThatGoesBackStopsNothingAndIsBroughtUpToDate(t *testing.T) {
	simulate(t, func(r *rig) {
		r.bill("acme", tokens("small", 5))
		r.settle()
		r.witness = memoryWitness{}
		r.expect("tokens", "5")
		r.writeMapping(usualMapping + "prefix: new\n")
		r.restore(nil)
		r.expectStop()
	})
}

func TestAnotherDatabasesEventIsNotTakenForThisOnes(t *testing.T) {
	simulate(t, func(r *rig) {
		r.bill("acme", tokens("small", 5))
		r.settle()
		r.rows[0], r.witness = rowEnding(r.rows[0].End.Std(), "acme", tokens("small", 70)), memoryWitness{}
		r.restore(nil)
		r.restartWith(usualMapping + "prefix: second\n" + as("other_database", r.expectStop()))
		r.expect("tokens", "75")
	})
}

func TestARestartGoesOnThoughAnotherDatabaseBillsTheSameCustomer(t *testing.T) {
	simulate(t, func(r *rig) {
		other := &rig{t: r.t, fake: r.fake, dir: r.t.TempDir(), key: r.key}
		other.writeMapping(usualMapping + "prefix: other\n")
		other.start()
		defer other.stop()
		r.bill("acme", tokens("small", 100))
		r.settle()
		r.bill("acme", tokens("small", 20))
		other.bill("acme", tokens("small", 900))
		other.settle()
		r.restartWith(usualMapping)
		r.expect("tokens", "1020")
	})
}

func TestALossThatTheLastReleaseWentOnFromIsComparedAfterTheUpgrade(t *testing.T) {
	simulate(t, func(r *rig) {
		r.bill("acme", tokens("small", 5))
		r.settle()
		testkit.Must(r.courier.State.DB().Exec(`INSERT OR REPLACE INTO stripe_facts VALUES ('loss_seen', ?); DELETE FROM stripe_facts WHERE name = 'lost_before';
			ALTER TABLE stripe_events DROP COLUMN origin; ALTER TABLE stripe_events DROP COLUMN alias; UPDATE stripe_events SET value = '7';
			CREATE TABLE stripe_checks (day, customer, meter, event_name, tenant, due, listed)`, time.Now().Unix()))
		r.restartWith(usualMapping)
		time.Sleep(2 * summaryLag)
		r.bill("acme", tokens("small", 70))
		r.mentions(r.expect("tokens", "75", difference), " 2 of tokens")
	})
}

func TestAnEventOfRemaindersIsComparedThoughANewStateMakesNone(t *testing.T) {
	simulate(t, func(r *rig) {
		r.bill("acme", gpus("a100", hourUS*6/10))
		r.bill("acme", gpus("a100", -hourUS*5/10))
		r.bill("acme", gpus("a100", hourUS*6/10))
		inOrder := r.rows
		r.rows = []bills.Row{inOrder[0], inOrder[2]}
		r.expect("a100_hours", "1")
		r.rows = inOrder
		r.restore(nil)
		r.recover(usualMapping)
		r.mentions(r.expect("a100_hours", "1", difference), "-1 of a100_hours")
	})
}

// goBackWithoutTheBills restores a state and its witness, after a later copy has sent 700 tokens by a mapping of its own.
func (r *rig) goBackWithoutTheBills(lost, present string, away time.Duration) {
	r.fake.AddCustomer(stripefake.Customer{ID: "cus_new", Began: time.Now().AddDate(0, 0, -1)})
	r.restartWith(tokenMeter)
	r.bill("acme", tokens("small", 50))
	r.settle()
	backup, mark := r.backUp(), r.witness
	r.restartWith(lost)
	r.bill("acme", tokens("small", 700))
	testkit.Check(r.t, r.round())
	if sent := r.fake.Counts().Accepted; sent != 2 {
		r.t.Fatalf("%d events were sent", sent)
	}
	time.Sleep(away)
	r.writeMapping(present)
	r.witness = mark
	r.restore(backup)
}

func renamedTokens() string {
	return switchAt(time.Date(2000, 1, 1, 0, 1, 0, 0, time.UTC), tokenMeter, "event_name: a100_hours, amount: values.tokens, unit: 1")
}

func withNewCustomer(mapping string) string {
	return strings.Replace(mapping, "cus_acme", "cus_new", 1)
}

func TestBug3644AStateThatWentBackWithoutTheBillsChargesNothingTwice(t *testing.T) {
	for name, c := range map[string]struct{ lost, present string }{
		"a lost rename":                   {renamedTokens(), tokenMeter},
		"a lost prefix":                   {tokenMeter + "prefix: new\n", tokenMeter},
		"a lost customer":                 {withNewCustomer(tokenMeter), tokenMeter},
		"a later rename":                  {tokenMeter, renamedTokens()},
		"a later customer":                {tokenMeter, withNewCustomer(tokenMeter)},
		"a later rename, with a customer": {tokenMeter, withNewCustomer(renamedTokens())},
	} {
		for _, away := range []time.Duration{time.Minute, 2 * identifierLife} {
			t.Run(fmt.Sprint(name, " ", away), func(t *testing.T) {
				simulate(t, func(r *rig) {
					r.goBackWithoutTheBills(c.lost, c.present, away)
					r.expectStop()
				})
			})
		}
	}
}

func TestBug3644WhatStripesSummariesLackedAtTheStartIsFoundLater(t *testing.T) {
	simulate(t, func(r *rig) {
		r.goBackWithoutTheBills(renamedTokens(), tokenMeter, 0)
		r.expect("tokens", "75")
		time.Sleep(summaryLag)
		r.expectStop()
	})
}

func TestASetbackThatStripeDoesNotShowIsListedUntilItIsSettled(t *testing.T) {
	simulate(t, func(r *rig) {
		r.goBackWithoutTheBills(withNewCustomer(renamedTokens()), tokenMeter, time.Minute)
		r.goBack(r.rows[0].End, r.rows[1].End)
		listed := r.expect("tokens", "75", state.NotCompared)[0]
		r.mentions(listed, "until "+r.rows[1].End.String())
		r.writeMapping(tokenMeter + "settled: " + listed.Key)
		r.expect("tokens", "75")
	})
}

func TestAMeterThatOthersFeedStopsNoRestart(t *testing.T) {
	simulate(t, func(r *rig) {
		other := func() { // another product, which reports in the minute of each window
			e := account.Event{Identifier: time.Now().String(), Customer: "cus_acme", Value: "3", Time: time.Now().Add(-time.Second)}
			testkit.Must(r.receiver.account.Send(r.t.Context(), testkit.Must(r.activeMeters())["a100_hours"], e))
		}
		for range 3 {
			r.restartWith(tokenMeter)
			other()
			time.Sleep(2 * summaryLag)
			r.bill("acme", tokens("small", 50))
			other()
			time.Sleep(time.Minute)
			r.restartWith(tokenMeter)
			r.settle()
			time.Sleep(summaryLag)
			r.settle()
		}
		r.expect("tokens", "15")
	})
}

func (r *rig) activeMeters() (map[string]account.Meter, error) {
	meters, _, err := r.receiver.account.Meters(r.t.Context())
	return meters, err
}

// Every file goes back but the billing database's own. The probe cannot find what the later copy sent.
func TestBug3645ALostEditOfBothMeterAndCustomerChargesNothingTwice(t *testing.T) {
	path := filepath.Join(t.TempDir(), "bills.db")
	db := testkit.Must(billdb.Open(t.Context(), path))
	testkit.Must(db.Pin(t.Context(), billdb.Pin{Cells: []billdb.Cell{{ID: 1, Name: "c"}}, WindowSeconds: 3600}))
	testkit.Check(t, db.Close())
	simulate(t, func(r *rig) {
		r.bills = path
		r.goBackWithoutTheBills(withNewCustomer(renamedTokens()), tokenMeter, time.Minute)
		for _, beside := range testkit.Must(filepath.Glob(path + "?*")) {
			testkit.Check(t, os.Remove(beside))
		}
		r.expectStop()
	})
}
