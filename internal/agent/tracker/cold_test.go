package tracker

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// playPacking plays a seeded story to a Core, and returns all that can be seen of it. It calls idle whenever nothing is queued.
func playPacking(seed uint64, idle func(*Core)) (seen []string) {
	random := rand.New(rand.NewPCG(seed, 0))
	now := Now{Moment: Moment{Time: event.TimeOf(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC))}}
	var list journal.Running
	c := NewCore(Config{Lease: DefaultLease, List: func() journal.Running { return list }}, now)
	for range 150 {
		passed := time.Duration(random.IntN(2000)) * time.Millisecond
		now.Time, now.Steady = now.Time.Add(passed), now.Steady+passed
		if random.IntN(40) == 0 { // a suspension
			list.Breaks = append(list.Breaks, journal.Break{At: event.Uptime{Elapsed: now.Steady}, Shown: now.Time, Resumed: now.Time.Add(time.Minute)})
			now.Time = now.Time.Add(time.Minute)
		}
		c.Observe(now)
		name := Name{Tenant: strings.Repeat("t", 1+random.IntN(2)), Sandbox: strings.Repeat("t", 1+random.IntN(3))}
		change := Change{
			Name: name, Step: []Step{Start, Wake, Resize, Resize, Meter, Hibernate, End}[random.IntN(7)], Size: Size{VCPUMilli: 1 + random.Int64N(3)},
			At: now.Time.Std().Add(-time.Duration(random.IntN(2)*random.IntN(5000)) * time.Millisecond), Meters: map[string]int64{"m": 1},
			Dimensions: []map[string]string{nil, nil, {}, {"region": "eu"}}[random.IntN(4)],
		}
		switch random.IntN(10) {
		case 0:
			c.Start(true)
		case 1:
			_ = c.Replay([]Change{change}) // there is no limit
		case 2, 3, 4, 5:
			c.Record(&change)
		default:
			c.Report(now.Moment, name, random.IntN(3) > 0)
		}
		var saved []string
		for batch := c.Next(); batch != nil; batch = c.Next() {
			for _, e := range batch.Events {
				e.Hints = nil
				saved = append(saved, fmt.Sprintf("%+v", e))
			}
			_ = c.Settle(batch, nil, nil) // there is no refusal
		}
		slices.Sort(saved) // the order of different sandboxes is free
		seen = append(append(seen, saved...), fmt.Sprint(c.Status(), c.Runs(name)))
		if len(c.held) == 0 {
			idle(c)
		}
	}
	return seen
}

func TestPackingChangesNoEvent(t *testing.T) {
	seeds := testkit.Seeds(uint64(200))
	packed, caught := 0, 0
	for seed := range seeds {
		// A sandbox that has ever stopped stays unpacked while it is among the stopped ones, so those are let go.
		want := playPacking(seed, func(c *Core) { c.forgetStopped(0) })
		pack := func(c *Core) {
			c.forgetStopped(0)
			c.packAll()
			packed += c.cold.count
		}
		if got := playPacking(seed, pack); !slices.Equal(got, want) {
			t.Fatalf("seed %d: with packing\n%s\nand without\n%s", seed, strings.Join(got, "\n"), strings.Join(want, "\n"))
		}
		forgetsTheLastNo := func(c *Core) { // a planted bug
			for _, s := range c.sandboxes {
				s.missing = false
			}
			pack(c)
		}
		if !slices.Equal(playPacking(seed, forgetsTheLastNo), want) {
			caught++
		}
	}
	if packed == 0 || caught == 0 {
		t.Errorf("%d sandboxes were packed, and the planted bug was caught %d times", packed, caught)
	}
}

func TestPackingKnowsEveryField(t *testing.T) {
	if s, k := reflect.TypeFor[sandbox]().NumField(), reflect.TypeFor[known]().NumField(); s != 16 || k != 5 {
		t.Errorf("a sandbox has %d fields, and a change %d: make pack and unpack keep a new one, unless it is zero in an idle sandbox", s, k)
	}
}

func TestSandboxesWhoseNamesShareABucketStayApart(t *testing.T) {
	now := Now{Moment: Moment{Time: event.TimeOf(time.Now())}}
	c := NewCore(Config{Lease: DefaultLease, List: func() journal.Running { return journal.Running{} }}, now)
	const count = 3 * coldBuckets
	nameOf := func(i int) Name { return Name{Tenant: fmt.Sprint(i % 111), Sandbox: fmt.Sprint(i / 111)} }
	for i := range count {
		c.Record(&Change{Name: nameOf(i), Step: Start, At: now.Time.Std(), Size: Size{VCPUMilli: int64(1 + i)}})
		_ = c.Settle(c.Next(), nil, nil) // there is no refusal
		c.Observe(now)
	}
	if c.cold.count < count-packAfter {
		t.Errorf("only %d are packed", c.cold.count)
	}
	for i := range count {
		if s := c.get(nameOf(i)); s == nil || s.last().terms.VCPUMilli != int64(1+i) {
			t.Fatalf("%v is found as %+v", nameOf(i), s)
		}
	}
}
