package stripe

import (
	"flag"
	"fmt"
	"math/big"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/testing/stripefake"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

var (
	seeds     = flag.Uint64("seeds", 60, "how many stories the seeded test runs")
	firstSeed = flag.Uint64("first", 1, "the first story's seed")
)

// TestAKillAtEachStep kills a delivery at its first step, then at its second, and so on to its last.
func TestAKillAtEachStep(t *testing.T) {
	testkit.Slow(t)
	for _, down := range []time.Duration{time.Second, 2 * day, 12 * day} {
		t.Run(down.String(), func(t *testing.T) {
			t.Parallel()
			step := int64(0)
			for killed := true; killed && !t.Failed(); {
				step++
				simulate(t, func(r *rig) {
					r.bill("acme", gpus("a100", 3*hourUS/2), tokens("small", 3))
					r.bill("acme", gpus("a100", hourUS/2), tokens("small", -5))
					r.life.stepsLeft.Store(step)
					err := r.round()
					if killed = r.killed(); !killed {
						testkit.Check(r.t, err)
					}
					r.stop()
					time.Sleep(down)
					r.writeMapping(usualMapping + "late: next_invoice")
					r.start()
					r.bill("acme", tokens("small", 10))
					r.expect("tokens", "8")
					time.Sleep(2 * day)
					r.expect("a100_hours", "2")
				})
			}
			if t.Logf("%d steps", step); step < 20 {
				t.Error("the steps are not being counted")
			}
		})
	}
}

// story is a random month or two of usage, corrections, kills, outages and faulty calls. The seed
// fixes all of those, but not the order in which concurrent calls meet their faults.
type story struct {
	*rig
	random        *rand.Rand
	nextInvoice   bool
	losesState    bool // the state is sometimes replaced by an empty or old copy
	losesWitness  bool // together with the state; such a story has no corrections
	losses        int64
	more, answers string           // lines of the mapping
	oldState      []byte           // such a copy
	used          map[string]int64 // by tenant and event name
	prices
}

var storyCustomers = map[string][]string{"cus_acme": {"acme", "branch"}, "cus_other": {"other"}}

func (s *story) mapping() string {
	text := s.entries() + "customers:\n  acme: cus_acme\n  other: cus_other\n" + s.more + s.answers
	if s.nextInvoice {
		text += "late: next_invoice\n"
	}
	return text
}

// attend is a round with an operator, who answers a stop as it asks. Only a lost state may cause one.
func (s *story) attend() {
	err := s.round()
	s.followEdit(err)
	answer := answerTo(err)
	if answer == "" {
		return
	}
	if !s.losesState {
		s.t.Fatal("delivery stopped with its latest state")
	}
	s.answers = answer + as("send_differences", answer)
	s.restartWith(s.mapping())
}

// amount draws usage, or a correction of earlier usage.
func (s *story) amount(tenant, eventName string, least, unit int64) int64 {
	amount := least*unit + s.random.Int64N(3*unit)
	if used := s.used[tenant+eventName]; least == 0 && !s.losesWitness && s.random.IntN(5) == 0 {
		amount = -s.random.Int64N(used + 1)
	}
	s.used[tenant+eventName] += amount
	return amount
}

func (s *story) use(tenant string, least int64) {
	s.bill(tenant,
		gpus("a100", s.amount(tenant, "a100_hours", least, hourUS)), gpus("h100", s.amount(tenant, "h100_hours", least, hourUS)),
		tokens("large", s.amount(tenant, "tokens", least, 1)), tokens("small", s.amount(tenant, "tokens", least, 1)))
	s.noteUse()
}

func (s *story) passTime() {
	pauses := []time.Duration{0, 0, time.Minute, time.Hour, time.Hour, 22 * time.Hour, 25 * time.Hour, 4 * day}
	pause := pauses[s.random.IntN(len(pauses))]
	if s.random.IntN(15) == 0 { // to about when cus_acme's invoice becomes final
		soon := time.Now().UTC().AddDate(0, 0, 23)
		pause = time.Until(time.Date(soon.Year(), soon.Month(), 10, 0, 50+s.random.IntN(12), 0, 0, time.UTC))
	}
	time.Sleep(pause)
}

func (s *story) restart() {
	choice := s.random.IntN(4)
	if s.losesState && choice == 0 {
		s.oldState = s.backUp()
	}
	s.stop()
	if s.losesState && choice == 1 {
		if s.replaceState(s.oldState); s.losesWitness {
			s.witness = memoryWitness{}
			s.losses++
		}
	}
	s.start()
}

func (s *story) run() {
	var mu sync.Mutex
	faults := rand.New(rand.NewPCG(s.random.Uint64(), 0))
	s.fake.Inject = func(string) stripefake.Fault {
		mu.Lock()
		defer mu.Unlock()
		if s.rejectedTurns > 0 {
			return stripefake.Reject
		}
		if fault := stripefake.Fault(faults.IntN(20)); fault <= stripefake.FailAfter {
			return fault
		}
		return stripefake.NoFault
	}
	s.fake.Lag = time.Duration(s.random.Int64N(int64(50 * time.Minute)))
	s.beginPrices()
	s.writeMapping(s.mapping())
	tenants := []string{"acme", "branch", "other"}
	for turn := range 40 {
		if turn == 15 {
			s.more = "  branch: cus_acme\n"
			s.writeMapping(s.mapping())
		}
		s.editAtRandom()
		s.use(tenants[s.random.IntN(len(tenants))], 0)
		if s.random.IntN(8) == 0 { // as after a failover of the database
			s.rows = append(s.rows, s.rows[max(0, len(s.rows)-2):]...)
		}
		s.passTime()
		if s.random.IntN(2) == 0 {
			s.life.stepsLeft.Store(1 + s.random.Int64N(60))
			s.attend()
			s.restart()
			continue
		}
		s.attend()
	}
	s.fake.Inject = nil
	s.attend()
	s.endEdits()
	s.calmDays()
	for _, tenant := range tenants {
		s.use(tenant, 500) // covers every credit
		s.adjustEachEra(tenant)
	}
	s.calmDays()
}

func (s *story) calmDays() {
	for range 4 {
		if s.losesWitness { // Stripe may show the loss at any time
			for range 3 {
				s.attend()
				time.Sleep(time.Minute)
			}
		} else {
			s.settle()
		}
		time.Sleep(13 * time.Hour)
	}
}

// check compares a customer's invoices for a meter with the usage, of which each series is rounded down to the meter's last place.
func (s *story) check(customer, eventName string, unit, lastPlace int64) {
	missing := new(big.Rat).Neg(s.fake.Invoiced(customer, eventName))
	for _, sum := range s.owed(customer, eventName) {
		missing.Add(missing, big.NewRat(sum/lastPlace*lastPlace, unit))
	}
	listed := new(big.Rat)
	for _, f := range s.listed() {
		if value, _, ok := strings.Cut(f.Detail, fmt.Sprintf(" of %s for %s:", eventName, customer)); ok {
			exact, _ := new(big.Rat).SetString(value)
			listed.Add(listed, exact)
		}
	}
	right := missing.Cmp(listed) == 0
	if s.losesWitness { // then an event that Stripe has may be listed, and each loss may cost a remainder
		rounding := big.NewRat(s.losses*lastPlace*min(unit-1, 1), unit)
		right = new(big.Rat).Add(missing, rounding).Sign() >= 0 && missing.Cmp(rounding.Add(rounding, listed)) <= 0
	}
	if !right {
		s.t.Errorf("%s lacks %s of %s, and %s is listed", customer, missing.FloatString(6), eventName, listed.FloatString(6))
	}
	counted := map[string]bool{}
	for _, e := range s.fake.Events(customer, eventName) {
		if counted[e.Identifier] {
			s.t.Errorf("%+v is counted twice", e)
		}
		counted[e.Identifier] = true
	}
}

func TestInvoicesEqualTheBillsWhateverFails(t *testing.T) { testStories(t, false) }

func TestInvoicesEqualTheBillsThoughTheWitnessIsLostToo(t *testing.T) { testStories(t, true) }

func testStories(t *testing.T, losesWitness bool) {
	testkit.Slow(t)
	for seed := *firstSeed; seed < *firstSeed+testkit.Seeds(*seeds); seed++ {
		losesState := seed%3 == 0
		if losesWitness && !losesState {
			continue
		}
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			simulate(t, func(r *rig) {
				s := &story{rig: r, random: rand.New(rand.NewPCG(seed, 0)), nextInvoice: seed%2 == 0, used: map[string]int64{}}
				s.edits = rand.New(rand.NewPCG(seed, 1))
				s.losesState, s.losesWitness = losesState, losesWitness
				if seed%5 < 2 {
					s.addTrial(rand.New(rand.NewPCG(seed, 2)))
				}
				s.run()
				for customer := range storyCustomers {
					s.check(customer, "h100_hours", hourUS, hourUS/1_000_000)
					s.check(customer, "a100_hours", hourUS, hourUS)
					for eventName, unit := range s.units {
						s.check(customer, eventName, unit, unit)
					}
				}
				for _, f := range s.listed() {
					if expected := s.losesWitness || f.Kind == tooLate && !s.nextInvoice; !expected {
						r.t.Errorf("%+v is listed", f)
					}
				}
				if counts := s.fake.Counts(); counts.Dropped+counts.Replayed+counts.Overlapping+counts.Telemetry > 0 {
					r.t.Errorf("%+v", counts)
				}
			})
		})
	}
}
