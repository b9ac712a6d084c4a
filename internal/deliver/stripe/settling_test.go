package stripe

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/internal/testing/stripefake"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// settlingStory is a few days in which an operator bills listed entries by hand, and the state is lost or restored at any moment.
type settlingStory struct {
	*rig
	random                  *rand.Rand
	branch, answer, consent string // lines of the mapping
	settled                 []string
	backups                 [][]byte
	used, byHand            int64
}

func (s *settlingStory) edit() {
	s.restartWith(usualMapping + s.branch + s.answer + s.consent + "settled: [" + strings.Join(s.settled, ", ") + "]\n")
}

func (s *settlingStory) attend() {
	if answer := answerTo(s.round()); answer != "" {
		s.answer = answer
		s.edit()
	}
}

func (s *settlingStory) use(tenant string, count int64) {
	s.used += count
	s.bill(tenant, tokens("small", count))
}

// settleListed bills some of the listed rows, rejected events and differences by hand.
func (s *settlingStory) settleListed() {
	for _, f := range s.listed() {
		if slices.Contains(s.settled, f.Key) || s.random.IntN(3) == 0 {
			continue
		}
		switch f.Kind {
		case noCustomer:
			s.byHand += s.rows[slices.IndexFunc(s.rows, func(row bills.Row) bool { return row.ID == f.Key })].Values["tokens"].Int64()
		case difference, rejected:
			s.byHand += testkit.Must(strconv.ParseInt(strings.Fields(f.Detail)[0], 10, 64))
		default:
			continue
		}
		s.settled = append(s.settled, f.Key)
	}
	s.edit()
}

// settleUnanswered lets a call go unanswered. The operator looks for the event in Stripe, and bills it by hand if it is not there.
func (s *settlingStory) settleUnanswered(count int64) {
	fault := []stripefake.Fault{stripefake.LoseReply, stripefake.LoseRequest}[s.random.IntN(2)]
	s.use("acme", count)
	s.fake.Inject = func(identifier string) stripefake.Fault {
		if s.settled = append(s.settled, identifier); fault == stripefake.LoseRequest {
			s.byHand += count
		}
		return fault
	}
	if _, err := s.courier.Step(s.life); err == nil {
		s.t.Fatal("the step succeeded")
	}
	s.fake.Inject = nil
	s.edit()
}

// catchUp waits until all that can be sent or compared has been.
func (s *settlingStory) catchUp() {
	for range 3 {
		s.use("acme", 0)
		s.attend()
		time.Sleep(summaryLag + 2*time.Minute)
	}
	s.attend()
}

func (s *settlingStory) turn() {
	count := []int64{1, 1, 30, 5000}[s.random.IntN(4)] // equal amounts can hide each other
	switch s.random.IntN(10) {
	case 0, 1:
		s.use([]string{"acme", "branch"}[s.random.IntN(2)], count)
		s.life.stepsLeft.Store(1 + s.random.Int64N(60))
		s.attend()
		s.edit()
	case 2:
		s.backups = append(s.backups, s.backUp())
	case 3, 4:
		s.restore(s.backups[s.random.IntN(len(s.backups))])
		s.use("acme", count)
		s.attend()
	case 5, 6:
		s.catchUp()
		s.settleListed()
	case 7:
		s.catchUp()
		s.settleUnanswered(count)
	case 8:
		s.consent = as("send_differences", s.answer)
		s.edit()
		s.catchUp()
	case 9:
		s.branch = "  branch: cus_acme\n"
		s.edit()
	}
}

var mostUnproven = regexp.MustCompile(`and (\d+) if all of it had`)

func TestNothingIsChargedTwiceOrLostInSilenceWhateverIsSettledAroundALoss(t *testing.T) {
	testkit.Slow(t)
	for seed := *firstSeed; seed < *firstSeed+testkit.Seeds(*seeds/3); seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			simulate(t, func(r *rig) {
				s := &settlingStory{rig: r, random: rand.New(rand.NewPCG(seed, 0)), backups: [][]byte{nil}}
				for range 24 {
					s.turn()
				}
				s.catchUp()
				s.branch, s.consent = "  branch: cus_acme\n", as("send_differences", s.answer)
				s.edit()
				s.catchUp()
				var listed int64
				for _, f := range s.listed() {
					most := mostUnproven.FindStringSubmatch(f.Detail)
					if most == nil {
						r.t.Fatalf("%+v is listed", f)
					}
					listed += testkit.Must(strconv.ParseInt(most[1], 10, 64))
				}
				if missing := s.used - s.byHand - s.fake.Invoiced("cus_acme", "tokens").Num().Int64(); missing < 0 || missing > listed {
					r.t.Errorf("%d tokens are not billed, and up to %d are listed; %v are settled", missing, listed, s.settled)
				}
			})
		})
	}
}
