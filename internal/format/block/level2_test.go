package block_test

import (
	"bytes"
	"fmt"
	"os"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/testing/eventtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func encode(events []event.Event) []byte { return block.Append(nil, eventtest.Columns(events)) }

// A replica or reader of release 0.3 must be able to read every block that has no event of level 2.
func TestEventsOfLevel1AreStillWrittenAsTheFrozenVersion2(t *testing.T) {
	if !bytes.Equal(encode(frozenEvents()), testkit.Must(os.ReadFile("testdata/v2.block"))) {
		t.Fatal("the bytes differ")
	}
}

func TestABlockHasTheLevelThatItsEventsNeed(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		events := rapid.SliceOfN(rapid.OneOf(eventtest.Event, eventtest.AnyEvent), 1, 4).Draw(t, "events")
		c, dropped := eventtest.Columns(events), rapid.IntRange(0, len(events)-1).Draw(t, "dropped")
		c.Drop(dropped) // the shapes of those events stay in c
		events, want := events[dropped:], 1
		if slices.ContainsFunc(events, func(e event.Event) bool { return e.NeedsLevel2() }) {
			want = 2
		}
		if slices.ContainsFunc(events, func(e event.Event) bool { return e.NeedsLevel3() }) {
			want = 3
		}
		data, got := block.Append(nil, c), new(event.Columns)
		if err := block.Decode(data, got); err != nil || block.Level(data) != want || !reflect.DeepEqual(eventtest.Events(got), events) {
			t.Fatalf("level %d, want %d; got %+v, %v", block.Level(data), want, eventtest.Events(got), err)
		}
		// A cell goes by the version, so that must not be able to hide an event of a higher level.
		for level := 1; level <= 2; level++ {
			data[0] = byte(level + 1)
			if err := block.DecodeBare(data, got); (err == nil) != (want <= level) {
				t.Fatalf("a block of level %d, relabelled as of level %d, gives %v", want, level, err)
			}
		}
	})
}

func TestAnEventThatBreaksARuleOfLevel2IsRefused(t *testing.T) {
	valid := event.Event{Type: event.Usage, Tenant: "t", Time: 1}
	for name, e := range map[string]event.Event{
		"a renew with no sandbox": {Type: event.Renew},
		"usage with a lease":      {Type: event.Usage, Values: []event.Value{{Name: event.LeaseMS}}},
		"a reap with sizes":       {Type: event.Reap, Sandbox: "s", Sizes: []event.Value{}},
		"a negative size":         {Type: event.Claim, Sandbox: "s", Sizes: []event.Value{{Name: "gpu", Amount: -1}}},
		"dimensions out of order": {Type: event.Claim, Sandbox: "s", Dimensions: []event.Label{{Name: "b"}, {Name: "a"}}},
		"a short boot":            {Type: event.Claim, Sandbox: "s", Tracked: true, Boot: "abc"},
		"a change with no boot":   {Type: event.Claim, Sandbox: "s", Change: "0123456789ab"},
		"a note of no kind":       {Type: event.Note, Sandbox: "s", Tracked: true},
		"a note with an id":       {Type: event.Note, Sandbox: "s", Tracked: true, Note: event.Sign, ID: "a"},
		"a renew with a note":     {Type: event.Renew, Sandbox: "s", Tracked: true, Note: event.Sign},
	} {
		e.Tenant, e.Time = "t", 1
		if block.Decode(encode([]event.Event{valid, e}), new(event.Columns)) == nil {
			t.Errorf("%s was accepted", name)
		}
	}
}

func TestABootCostsNextToNothingInALargeBlock(t *testing.T) {
	const events = 1000
	var plain, tracked []event.Event
	for i := range events {
		e := event.Event{
			Type: event.Renew, Tenant: fmt.Sprint("tenant-", i%50), Sandbox: fmt.Sprintf("sb-%08d", i), Time: 1799000000e6 + event.Time(i*9973),
			Values: []event.Value{{Name: event.LeaseMS, Amount: 30000}, {Name: event.VCPUMilli, Amount: 2000}},
		}
		plain = append(plain, e)
		e.Tracked, e.Boot = true, "0a1b2c3d"
		tracked = append(tracked, e)
	}
	for _, n := range []int{1, 12, events} {
		t.Logf("%d renews of as many sandboxes: %d bytes, and %d with a boot", n, len(encode(plain[:n])), len(encode(tracked[:n])))
	}
	if more := len(encode(tracked)) - len(encode(plain)); more > events/10 {
		t.Errorf("the boot takes %d bytes", more)
	}
}

// frozenEventsOfLevel2 are the frozen events of level 1, with every field of level 2 in each of its states.
func frozenEventsOfLevel2() []event.Event {
	events := frozenEvents()
	for i := range events {
		e := &events[i]
		e.Tracked = i%7 > 0
		if e.Tracked {
			e.Boot = []event.Boot{"0a1b2c3d", "~a1b2c3d", ""}[i%3]
		}
		if e.Tracked && i%5 == 0 {
			e.Change = fmt.Sprintf("%012x", i*i)
		}
		e.Dimensions = [][]event.Label{nil, {}, {{Name: "gpu_type", Text: ""}, {Name: "région", Text: "eu"}}}[i/6%3]
		switch {
		case i%11 == 0:
			*e = event.Event{Type: event.Usage, ID: e.ID, Tenant: e.Tenant, Sandbox: e.Sandbox[:i%2*8], Time: e.Time, Values: e.Values[:1], Dimensions: e.Dimensions}
		case i%13 == 0:
			*e = event.Event{Type: event.Note, Tenant: e.Tenant, Sandbox: e.Sandbox, Time: e.Time, Tracked: true, Boot: e.Boot, Note: event.Heard + event.NoteKind(i%3)}
			if e.Note == event.Heard {
				e.Change = "0123456789ab"
			}
		case !e.Type.IsStop():
			e.Sizes = [][]event.Value{nil, {}, {{Name: "disk_gib", Amount: 1 << (i % 63)}, {Name: "gpu"}}}[i/18%3]
		}
	}
	return events
}

func TestAFrozenBlockOfVersion3DecodesWhole(t *testing.T) {
	const path = "testdata/v3.block"
	if *freeze {
		testkit.Check(t, os.WriteFile(path, encode(frozenEventsOfLevel2()), 0o600))
	}
	var c event.Columns
	testkit.Check(t, block.Decode(testkit.Must(os.ReadFile(path)), &c))
	if !reflect.DeepEqual(eventtest.Events(&c), frozenEventsOfLevel2()) {
		t.Fatal("the events differ")
	}
}

func TestAFrozenBlockOfVersion4DecodesWhole(t *testing.T) {
	const path = "testdata/v4.block"
	events := frozenEventsOfLevel2()
	for i := range events {
		e := &events[i]
		if e.Tracked {
			e.Tracker = []string{"", "k8s", "cgroup-2.x"}[i/2%3]
		}
		if e.Type.IsLifecycle() && i%4 == 0 {
			e.Down = e.Time - event.Time(i)
		}
	}
	if *freeze {
		testkit.Check(t, os.WriteFile(path, encode(events), 0o600))
	}
	var c event.Columns
	testkit.Check(t, block.Decode(testkit.Must(os.ReadFile(path)), &c))
	if !reflect.DeepEqual(eventtest.Events(&c), events) {
		t.Fatal("the events differ")
	}
}
