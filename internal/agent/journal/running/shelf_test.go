package running

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// crowd drives a table as a journal does, with names so long that the table holds a third of them.
type crowd struct {
	random *rand.Rand
	files  *memdisk.FS
	table  *Table
	now    event.Time
	sizes  map[Name]int64 // of the tracked sandboxes that run
	since  []event.Event  // what a start would replay
	reopen func() *Table  // from the list as it was last saved
}

const crowdNames = 900

func crowdName(i int) Name { return Name{"t", fmt.Sprint(i, strings.Repeat("x", 10_000))} }

func newCrowd(seed uint64) *crowd {
	c := &crowd{random: rand.New(rand.NewPCG(seed, 1)), files: memdisk.New(seed), now: 1e15, sizes: map[Name]int64{}}
	c.table = &Table{Shelf: NewShelf(c.files, "/shelf", 1<<30)}
	c.save()
	return c
}

func (c *crowd) apply(e *event.Event) {
	var b event.Builder
	b.Add(e)
	c.table.Note(&b.Columns, Source{})
}

func (c *crowd) note(kind event.Type, name Name, change string) {
	c.now = c.now.Add(time.Millisecond)
	e := event.Event{Type: kind, Tenant: name.Tenant, Sandbox: name.Sandbox, Time: c.now, Tracked: true, Change: change}
	if !Stops(kind) {
		e.Values = []event.Value{{Name: event.LeaseMS, Amount: 30_000}, {Name: event.VCPUMilli, Amount: c.sizes[name]}}
	}
	c.apply(&e)
	c.since = append(c.since, e)
}

// noteOlder saves a change that happened before the sandbox's last change.
func (c *crowd) noteOlder(kind event.Type, name Name, at event.Time) {
	e := event.Event{Type: kind, Tenant: name.Tenant, Sandbox: name.Sandbox, Time: at, Tracked: true, Change: "older"}
	if !Stops(kind) {
		e.Values = []event.Value{{Name: event.VCPUMilli, Amount: 9999}}
	}
	c.apply(&e)
	c.since = append(c.since, e)
}

func (c *crowd) step() {
	name := crowdName(c.random.IntN(crowdNames))
	switch dice := c.random.IntN(10); {
	case c.sizes[name] == 0:
		c.sizes[name] = 1 + c.random.Int64N(1000)
		c.note(event.Claim, name, "take")
	case dice == 0:
		delete(c.sizes, name)
		c.note(event.Reap, name, "stop")
	case dice < 4:
		c.sizes[name]++
		c.note(event.Renew, name, "resize")
	default:
		c.note(event.Renew, name, "")
	}
}

func (c *crowd) save() {
	t := c.table
	live, stopped := t.Store()
	count, dropped, incomplete, traced := t.SyncShelf(), t.Dropped(), t.Incomplete(), t.Traced()
	c.since, c.reopen = nil, func() *Table {
		t := &Table{Shelf: NewShelf(c.files, "/shelf", 1<<30)}
		t.Restore(append(live, stopped...), incomplete, Moment{})
		t.RestoreDropped(dropped, traced)
		t.ResumeShelf(count)
		return t
	}
}

func (c *crowd) restart() {
	c.table = c.reopen()
	for i := range c.since {
		c.apply(&c.since[i])
	}
}

// wrong returns how the table differs from the truth. A table may lack sandboxes only if it says so and has an excuse.
func (c *crowd) wrong(excused bool) error {
	got := map[Name]int64{}
	for part := range Parts {
		for _, f := range c.table.Tracked(part) {
			if one, _ := c.table.FindTracked(f.Name); got[f.Name] != 0 || f.VCPUMilli != c.sizes[f.Name] || one != f {
				return fmt.Errorf("%.9s is found twice, or at size %d and not %d", f.Name.Sandbox, f.VCPUMilli, c.sizes[f.Name])
			}
			got[f.Name] = f.VCPUMilli
		}
	}
	if lacks := c.table.MayLackTracked(); lacks && !excused || !lacks && !maps.Equal(got, c.sizes) {
		return fmt.Errorf("it has %d of %d, and MayLackTracked is %v", len(got), len(c.sizes), lacks)
	}
	return nil
}

// runCrowd calls plant before each check.
func runCrowd(seed uint64, plant func(*crowd)) error {
	c, damaged := newCrowd(seed), false
	for round := range 8 {
		for range 200 + c.random.IntN(1500) {
			c.step()
		}
		switch c.random.IntN(7) {
		case 0, 1, 2:
			c.save()
		case 3, 4:
			c.files.Crash()
			c.restart()
		case 5:
			c.files.Kill()
			c.restart()
		default:
			if damaged = damaged || c.table.Shelf.inUse(); c.table.Shelf.inUse() {
				c.files.FlipBit("/shelf")
			}
		}
		plant(c)
		if err := c.wrong(damaged); err != nil {
			return fmt.Errorf("seed %d, round %d: %w", seed, round, err)
		}
	}
	return nil
}

func TestTheShelfHasEachDroppedSandboxAtItsLastSizeOrSaysThatItMayNot(t *testing.T) {
	testkit.Slow(t)
	for seed := range uint64(12) {
		testkit.Check(t, runCrowd(seed, func(*crowd) {}))
	}
}

func TestACrowdCatchesAShelfThatHidesALostRecord(t *testing.T) {
	hide := func(c *crowd) {
		c.table.giveUpShelf()
		for i := range c.table.dropped {
			c.table.dropped[i].shelved = len(c.table.dropped[i].hashes)
		}
	}
	if runCrowd(1, hide) == nil {
		t.Error("the planted bug was not caught")
	}
}

func TestRenewsAddNothingToAShelfAndMendOneThatIsOutOfDate(t *testing.T) {
	c := newCrowd(1)
	renewAll := func() {
		for i := range crowdNames {
			c.note(event.Renew, crowdName(i), "")
		}
	}
	for i := range crowdNames {
		c.sizes[crowdName(i)] = 1
	}
	renewAll()
	renewAll()
	c.save()
	old, size := c.files.Clone(), c.table.Shelf.Bytes()
	if renewAll(); c.table.Shelf.Bytes() != size {
		t.Errorf("renews took the shelf from %d bytes to %d", size, c.table.Shelf.Bytes())
	}
	for i := range crowdNames {
		c.sizes[crowdName(i)] = 2
		c.note(event.Renew, crowdName(i), "resize")
	}
	c.save()
	c.files = old
	c.restart()
	testkit.Check(t, c.wrong(true))
	renewAll()
	testkit.Check(t, c.wrong(false))
}

func TestAShelfWithNoRoomSaysThatItLacksSandboxes(t *testing.T) {
	for _, fill := range []func(*crowd){func(c *crowd) { c.files.SetCapacity(1 << 20) }, func(c *crowd) { c.table.Shelf.limit = 1 << 20 }} {
		c := newCrowd(1)
		fill(c)
		for range 2000 {
			c.step()
		}
		if testkit.Check(t, c.wrong(true)); !c.table.MayLackTracked() || c.files.Used() > 1<<20 {
			t.Errorf("it takes %d bytes, and MayLackTracked is %v", c.files.Used(), c.table.MayLackTracked())
		}
	}
}

func TestBug736AnOlderChangeOfADroppedSandboxAltersNothing(t *testing.T) {
	testkit.Slow(t)
	name := crowdName(0)
	for state, prepare := range map[string]func(*crowd){
		"dropped":                 func(*crowd) {},
		"brought back by a renew": func(c *crowd) { c.note(event.Renew, name, "") },
		"brought back, before a restart": func(c *crowd) {
			c.note(event.Renew, name, "")
			c.save()
			c.restart()
		},
		"dropped again with a new record": func(c *crowd) {
			c.now = c.now.Add(2 * RecordAge)
			for i := range crowdNames {
				c.note(event.Renew, crowdName(i), "")
			}
		},
	} {
		for _, kind := range []event.Type{event.Renew, event.Reap, event.Claim} {
			c := newCrowd(1)
			before := c.now
			for i := range crowdNames {
				c.sizes[crowdName(i)] = 2
				c.note(event.Renew, crowdName(i), "resize")
			}
			prepare(c)
			c.noteOlder(kind, name, before)
			if err := c.wrong(false); err != nil {
				t.Errorf("%s, after an older %v: %v", state, kind, err)
			}
		}
	}
}

func TestOlderChangesAlterNothingThroughCrashes(t *testing.T) {
	testkit.Slow(t)
	for seed := range uint64(12) {
		c := newCrowd(seed)
		before := c.now
		for range 6000 {
			c.step()
			switch name := crowdName(c.random.IntN(crowdNames)); c.random.IntN(1000) {
			case 0:
				c.save()
			case 1:
				c.files.Crash()
				c.restart()
			default:
				if c.sizes[name] != 0 && c.random.IntN(10) == 0 {
					c.noteOlder([]event.Type{event.Renew, event.Reap, event.Claim}[c.random.IntN(3)], name, before)
				}
			}
		}
		if err := c.wrong(false); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

func FuzzAShelfOfAnyContentOpens(f *testing.F) {
	record := appendInts(appendNameAndTerms(nil, &entry{names: "ts", tenantBytes: 1, tracked: true}), 1, 1, 0)
	f.Add(record, []byte{1, 0, 0, 0})
	f.Fuzz(func(t *testing.T, body, tail []byte) {
		files := memdisk.New(1)
		shelf := NewShelf(files, "/shelf", 1<<30)
		shelf.add(body)
		shelf.unwritten = append(shelf.unwritten, tail...)
		testkit.Check(t, shelf.flush())
		table := Table{Shelf: NewShelf(files, "/shelf", 1<<30)}
		name := Name{"t", "s"}
		table.dropped.add(name.hash(), Moment{}, 1)
		table.ResumeShelf(1)
		if found, has := table.FindTracked(name); has && (found.Name != name || table.MayLackTracked()) {
			t.Errorf("it finds %+v", found)
		}
	})
}
