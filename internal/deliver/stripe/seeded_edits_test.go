package stripe

import (
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/stripefake"
)

// prices is the part of a story in which an operator edits the mapping. Whatever the edits were, the
// invoices must end as the last mapping bills each usage in its own window.
type prices struct {
	edits         *rand.Rand
	eras          []era            // in order
	beforeEdit    []era            // set while the delivery has yet to take or refuse an edit in place
	units         map[string]int64 // by event name
	absent        []string         // the event names that Stripe lacks so far
	rejectedTurns int              // for which Stripe refuses every event, so that the next edit finds them waiting
	trial         [2]time.Time     // of cus_other
	usage         []usage
}

// era is how tokens and running time are billed from some time on.
type era struct {
	from      time.Time
	eventName string
	byTime    bool // running time is billed in place of tokens
	freeSmall bool
}

// usage is a line, and the window that it is for.
type usage struct {
	tenant string
	start  time.Time
	line   bills.Line
}

func (s *story) beginPrices() {
	s.eras, s.units = []era{{from: time.Now(), eventName: "tokens"}}, map[string]int64{"tokens": 1}
	other := stripefake.Customer{ID: "cus_other", Began: time.Now().Add(-100 * time.Hour)}
	if !s.losesState && s.edits.IntN(2) == 0 { // a total that includes a trial cannot be recovered
		other.Began, other.TrialFor = time.Now().Add(100*time.Hour), 200*time.Hour
		s.trial = [2]time.Time{other.Began.Add(-other.TrialFor), other.Began}
	}
	s.fake.AddCustomer(other)
}

// addTrial gives cus_acme a second subscription, of the same meters or of another product, which ends with its trial. It makes nothing free.
func (s *story) addTrial(random *rand.Rand) {
	end := time.Now().Add(time.Duration(random.IntN(600)) * time.Hour)
	s.fake.AddCustomer(paying(stripefake.Customer{Began: end, Ended: end, TrialFor: time.Duration(1+random.IntN(500)) * day, Unsubscribed: random.IntN(2) == 0}))
}

func (s *story) entries() string {
	meters, unbilled := usualMapping[:strings.Index(usualMapping, "  - {event_name: tokens")], "unbilled:\n"
	for i, e := range s.eras {
		dates := "from: " + stamp(e.from)
		if i+1 < len(s.eras) {
			dates += ", until: " + stamp(s.eras[i+1].from)
		}
		unit, amount := fmt.Sprint(s.units[e.eventName]), "values.tokens"
		if e.byTime {
			unit, amount = unit+"us", "running_us"
			unbilled += fmt.Sprintf("  - {amount: values.*, %s}\n", dates)
		}
		if e.freeSmall {
			unbilled += fmt.Sprintf("  - {amount: %s, where: {type: small}, %s}\n", amount, dates)
		}
		meters += fmt.Sprintf("  - {event_name: %s, amount: %s, unit: %s, decimals: 0, dimensions: [type], %s}\n", e.eventName, amount, unit, dates)
	}
	return meters + unbilled
}

// nextEra either keeps the last era's meter, or takes a new one, which Stripe may lack.
func (s *story) nextEra(from time.Time) era {
	next := s.eras[len(s.eras)-1]
	next.from, next.freeSmall = from, s.edits.IntN(3) == 0
	if s.edits.IntN(4) == 0 {
		return next
	}
	next.eventName, next.byTime = fmt.Sprint("meter_", len(s.units)), s.edits.IntN(3) == 0
	s.units[next.eventName] = []int64{1, 2, 5}[s.edits.IntN(3)]
	if s.losesWitness { // whose check allows for no remainders but the GPUs'
		s.units[next.eventName] = 1
	}
	if s.absent = append(s.absent, next.eventName); s.edits.IntN(3) > 0 {
		s.createMeters()
	}
	return next
}

func (s *story) createMeters() {
	for _, name := range s.absent {
		s.fake.AddMeter(stripefake.Meter{EventName: name, Formula: "sum", CustomerKey: "who", ValueKey: "count"})
	}
	s.absent = nil
}

// editAtRandom sometimes begins a new era, or changes the last in place. A state that has gone back cannot judge the latter.
func (s *story) editAtRandom() {
	s.rejectedTurns--
	last := len(s.eras) - 1
	switch choice := s.edits.IntN(9); {
	case s.beforeEdit != nil || choice > 2:
		return
	case choice == 0:
		s.eras = append(s.eras, s.nextEra(later(time.Now(), s.eras[last].from).Truncate(time.Second).Add(time.Duration(1+s.edits.IntN(3))*time.Second)))
		s.rejectedTurns = s.edits.IntN(6)
	case s.losesState:
		return
	default:
		s.beforeEdit = slices.Clone(s.eras)
		s.eras[last] = s.nextEra(s.eras[last].from)
	}
	s.writeMapping(s.mapping())
}

// followEdit takes the outcome of a round. If an edit in place is refused, the operator gives it the date that is asked for.
func (s *story) followEdit(err error) {
	date := refusalDate(err)
	switch {
	case date.IsZero():
		if !s.killed() {
			s.beforeEdit = nil
		}
	case s.beforeEdit == nil:
		s.t.Fatalf("an edit with a date is refused: %v", err)
	default:
		edited := s.eras[len(s.eras)-1]
		edited.from = date
		s.eras, s.beforeEdit = append(s.beforeEdit, edited), nil
		s.writeMapping(s.mapping())
	}
}

func (s *story) endEdits() {
	s.createMeters()
	time.Sleep(time.Minute)
	s.attend()
}

// noteUse notes the last row, and sometimes adds a row that adjusts an earlier window.
func (s *story) noteUse() {
	row := s.rows[len(s.rows)-1]
	for _, line := range row.Lines {
		s.usage = append(s.usage, usage{row.Tenant, row.Start.Std(), line})
	}
	if earlier := s.usage[s.edits.IntN(len(s.usage))]; s.edits.IntN(3) == 0 {
		count := s.edits.Int64N(9)
		if !s.losesWitness {
			count -= 4
		}
		s.adjustWindow(earlier.tenant, earlier.start, []string{"large", "small"}[s.edits.IntN(2)], count)
	}
}

func (s *story) adjustWindow(tenant string, start time.Time, kind string, count int64) {
	own, added := tokens(kind, s.edits.Int64N(4)), tokens(kind, count)
	added.RunningUS = big.NewInt(count)
	s.adjust(tenant, own, event.TimeOf(start), added)
	s.usage = append(s.usage, usage{tenant, s.rows[len(s.rows)-1].Start.Std(), own}, usage{tenant, start, added})
}

// adjustEachEra covers the credits of meters that take no new windows.
func (s *story) adjustEachEra(tenant string) {
	for _, u := range slices.CompactFunc(slices.Clone(s.usage), func(a, b usage) bool { return a.start.Equal(b.start) }) {
		if label := fmt.Sprint(tenant, s.eraOf(u.start), s.isFree(tenant, u.start)); s.used[label] == 0 {
			s.used[label] = 1
			s.adjustWindow(tenant, u.start, "large", 5000)
			s.adjustWindow(tenant, u.start, "small", 5000)
		}
	}
}

func (s *story) eraOf(start time.Time) (found era) {
	for _, e := range s.eras {
		if !start.Before(e.from) {
			found = e
		}
	}
	return found
}

func (s *story) isFree(tenant string, start time.Time) bool {
	return tenant == "other" && !start.Before(s.trial[0]) && start.Before(s.trial[1])
}

// owed returns a customer's usage of a meter, by tenant and type.
func (s *story) owed(customer, eventName string) map[[2]string]int64 {
	sums := map[[2]string]int64{}
	for _, u := range s.usage {
		kind, e := u.line.Dimensions["type"], s.eraOf(u.start)
		series := [2]string{u.tenant, kind}
		switch {
		case !slices.Contains(storyCustomers[customer], u.tenant), s.isFree(u.tenant, u.start):
		case eventName == kind+"_hours":
			sums[series] += u.line.SizesUS["gpu"].Int64()
		case eventName != e.eventName, e.freeSmall && kind == "small":
		case e.byTime:
			sums[series] += u.line.RunningUS.Int64()
		case u.line.Values != nil:
			sums[series] += u.line.Values["tokens"].Int64()
		}
	}
	return sums
}
