package lines

import (
	"github.com/larchpoint/plimsoll/internal/biller/billing/sets"
	"github.com/larchpoint/plimsoll/internal/biller/billing/wide"
	"github.com/larchpoint/plimsoll/internal/biller/warm"
)

// Clerk adds to a Ledger for one worker. It gathers amounts until their stripe has enough to be worth the lock.
type Clerk struct {
	Ledger     *Ledger
	dictionary *dictionary // of those that wait
	waiting    [Stripes][]cell
}

// AddTime adds time that is charged with some further sizes and dimensions.
func (c *Clerk) AddTime(a Account, dimensions sets.Dimensions, sizes sets.Sizes, time *Time) {
	c.add(a.Tenant, kind{a.Window, timeUnit, dimensions, string(sizes)}, time)
}

// wholeAdjustment stands for all dimensions. No set is like it, since those are JSON objects.
const wholeAdjustment sets.Dimensions = "*"

// AddAdjusted adds to all the time of an account in an earlier window, whatever its sizes and dimensions.
func (c *Clerk) AddAdjusted(a Account, time *Time) { c.AddTime(a, wholeAdjustment, "", time) }

// AddMeter adds to a meter.
func (c *Clerk) AddMeter(a Account, dimensions sets.Dimensions, name string, sum wide.Sum) {
	c.add(a.Tenant, kind{a.Window, meterUnit, dimensions, name}, &Time{sum})
}

func (c *Clerk) addEntry(e *entry) { c.AddLine(e.Account, &e.Line) }

// AddLine adds all the amounts of a line.
func (c *Clerk) AddLine(a Account, l *Line) {
	if l.Time != (Time{}) {
		c.AddTime(a, l.Dimensions, "", &l.Time)
	}
	for _, size := range l.Sizes {
		c.add(a.Tenant, kind{a.Window, sizeUnit, l.Dimensions, size.Name}, &Time{size.Sum})
	}
	for _, meter := range l.Meters {
		c.AddMeter(a, l.Dimensions, meter.Name, meter.Sum)
	}
}

func (c *Clerk) add(tenant uint32, k kind, sums *Time) {
	if now := c.Ledger.dictionary.Load(); now != c.dictionary {
		c.Flush()
		c.dictionary = now
	}
	amount, allFit := cell{key: key{tenant, c.dictionary.number(k)}}, true
	for i := range sums {
		small, fits := sums[i].Int64()
		amount.sums[i], allFit = small, allFit && fits
	}
	if !allFit {
		c.Ledger.add(c.dictionary, []cell{{key: amount.key}}, sums)
		return
	}
	waiting := &c.waiting[tenant%Stripes]
	if *waiting = append(*waiting, amount); len(*waiting) == warm.Together {
		c.hand(waiting)
	}
}

func (c *Clerk) hand(waiting *[]cell) {
	c.Ledger.add(c.dictionary, *waiting, nil)
	*waiting = (*waiting)[:0]
}

// Flush adds to the Ledger all that the Clerk has gathered.
func (c *Clerk) Flush() {
	for i := range c.waiting {
		if len(c.waiting[i]) > 0 {
			c.hand(&c.waiting[i])
		}
	}
	c.dictionary = nil
}
