package event_test

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/eventtest"
)

const aChange = "0123456789ab"

func sizes(names ...string) (values []event.Value) {
	for _, name := range names {
		values = append(values, event.Value{Name: name, Amount: 1})
	}
	return values
}

func TestNormalizeNamesTheFieldOfLevel2ThatIsWrong(t *testing.T) {
	long := strings.Repeat("x", event.MaxTermBytes+1)
	for cause, e := range map[string]event.Event{
		`"vcpu_milli" is a size`:              {Type: event.Usage, Values: sizes("tokens", event.VCPUMilli)},
		`usage event has no "boot"`:           {Type: event.Usage, Tracked: true},
		`"sizes" is for a claim`:              {Type: event.Usage, Sizes: sizes("gpu")},
		`type is hibernate`:                   {Type: event.Hibernate, Sizes: []event.Value{}},
		`too large: 9 "sizes"`:                {Type: event.Claim, Sizes: sizes(strings.Split("abcdefghi", "")...)},
		`too large: 9 "dimensions"`:           {Type: event.Claim, Dimensions: make([]event.Label, 9)},
		`too large: its name has 65 bytes`:    {Type: event.Claim, Sizes: sizes(long)},
		`too large: its text has 65 bytes`:    {Type: event.Reap, Dimensions: []event.Label{{Name: "a", Text: long}}},
		`size "gpu" is -1`:                    {Type: event.Wake, Sizes: []event.Value{{Name: "gpu", Amount: -1}}},
		`size "lease_ms" is built in`:         {Type: event.Renew, Sizes: sizes(event.LeaseMS)},
		`size "a" is given twice`:             {Type: event.Adopt, Sizes: sizes("a", "b", "a")},
		`a dimension needs a name`:            {Type: event.Usage, Dimensions: []event.Label{{Text: "eu"}}},
		`dimension "a" must be valid UTF-8`:   {Type: event.Usage, Dimensions: []event.Label{{Name: "a", Text: "\xff"}}},
		`"boot" must be empty`:                {Type: event.Renew, Tracked: true, Boot: "01234567"},
		`"change" and "note" need "boot"`:     {Type: event.Claim, Change: aChange},
		`must be 12 lower-case hex digits`:    {Type: event.Claim, Tracked: true, Change: "0123456789AB"},
		`"change" is "0123456789é"`:           {Type: event.Claim, Tracked: true, Change: "0123456789é"},
		`"note" is for the type note`:         {Type: event.Renew, Tracked: true, Note: event.Sign},
		`"note" is required`:                  {Type: event.Note, Tracked: true},
		`a note needs "boot"`:                 {Type: event.Note, Note: event.Sign},
		`a note has no "id"`:                  {Type: event.Note, Tracked: true, Note: event.Sign, ID: "a"},
		`a note has no "values"`:              {Type: event.Note, Tracked: true, Note: event.Sign, Values: sizes("n")},
		`a note has no "dimensions"`:          {Type: event.Note, Tracked: true, Note: event.Sign, Dimensions: []event.Label{}},
		`heard needs the "change"`:            {Type: event.Note, Tracked: true, Note: event.Heard},
		`the note missing has no "change"`:    {Type: event.Note, Tracked: true, Note: event.Missing, Change: aChange},
		`too large: 65537 bytes, the limit i`: {Type: event.Renew, Tracked: true, ID: strings.Repeat("x", event.MaxBytes-event.BootBytes-1)},
	} {
		e.Tenant, e.Sandbox = "t", "s"
		err := e.Normalize()
		if err == nil || !strings.Contains(err.Error(), cause) || errors.Is(err, event.ErrTooLarge) != strings.HasPrefix(cause, "too large") {
			t.Errorf("%s: got %v", cause, err)
		}
	}
}

func TestNormalizeOrdersSizesAndDimensionsInACopy(t *testing.T) {
	given := sizes("b", "a")
	e := event.Event{Type: event.Claim, Tenant: "t", Sandbox: "s", Sizes: given, Dimensions: []event.Label{{Name: "z"}, {Name: "y"}}}
	if err := e.Normalize(); err != nil || !slices.Equal(e.Sizes, sizes("a", "b")) || e.Dimensions[0].Name != "y" || given[0].Name != "b" {
		t.Fatalf("got %+v and %v, and the caller has %v", e, err, given)
	}
}

func TestTheFingerprintCoversEveryFieldOfLevel2ButTheTextOfTheBoot(t *testing.T) {
	base := event.Event{Type: event.Renew, Tenant: "t", Sandbox: "s", Time: 2}
	note := func(e *event.Event) { e.Type, e.Tracked, e.Note = event.Note, true, event.Sign }
	seen := map[event.Fingerprint]int{}
	for i, change := range []func(*event.Event){
		func(*event.Event) {},
		func(e *event.Event) { e.Type = event.Usage },
		func(e *event.Event) { e.Type, e.Sandbox = event.Usage, "" },
		func(e *event.Event) { e.Tracked = true },
		func(e *event.Event) { e.Tracked, e.Change = true, aChange },
		func(e *event.Event) { e.Tracked, e.Change = true, "ba9876543210" },
		func(e *event.Event) { e.Sizes = []event.Value{} },
		func(e *event.Event) { e.Sizes = sizes("a") },
		func(e *event.Event) { e.Sizes = sizes("b") },
		func(e *event.Event) { e.Sizes = []event.Value{{Name: "a", Amount: 2}} },
		func(e *event.Event) { e.Dimensions = []event.Label{} },
		func(e *event.Event) { e.Dimensions = []event.Label{{Name: "a"}} },
		func(e *event.Event) { e.Dimensions = []event.Label{{Name: "a", Text: "b"}} },
		func(e *event.Event) { e.Labels = []event.Label{{Name: "a", Text: "b"}} },
		note,
		func(e *event.Event) { note(e); e.Time++ },
		func(e *event.Event) { note(e); e.Note = event.Missing },
	} {
		e := base
		change(&e)
		rebooted := e
		if e.Tracked {
			rebooted.Boot = "~1234567"
		}
		prints := eventtest.Columns([]event.Event{e, rebooted}).Fingerprints(nil)
		if other, twice := seen[prints[0]]; twice || prints[1] != prints[0] {
			t.Errorf("change %d has the fingerprints %x; the same as change %d: %v", i, prints, other, twice)
		}
		seen[prints[0]] = i
	}
}

// Journals and logs store this checksum, and consumers hold the fingerprints in the ids of CloudEvents.
func TestTheRunningChecksumOfLevel2IsFrozen(t *testing.T) {
	events := []event.Event{
		{
			Type: event.Claim, Tenant: "acme", Sandbox: "sb-1", Time: 1_800_000_000_000_000, Tracked: true, Boot: "01234567", Change: aChange,
			Sizes: sizes("gpu"), Dimensions: []event.Label{{Name: "region", Text: "eu"}},
		},
		{Type: event.Note, Tenant: "acme", Sandbox: "sb-1", Time: 1_800_000_000_000_001, Tracked: true, Change: aChange, Note: event.Heard},
		{Type: event.Usage, Tenant: "acme", Time: 1_800_000_000_000_002, Values: sizes("tokens"), Dimensions: []event.Label{}},
	}
	if sum := event.Sum(0).After(1, eventtest.Columns(events).Fingerprints(nil)); sum != 0xcf3d046b3ed6f851 {
		t.Fatalf("the checksum is %#x", sum)
	}
}

func TestColumnsNeedLevel2OnlyForTheEventsThatTheyStillHave(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		events := rapid.SliceOfN(rapid.OneOf(eventtest.Event, eventtest.AnyEvent), 1, 4).Draw(t, "events")
		c, kept := eventtest.Columns(events), rapid.IntRange(0, len(events)).Draw(t, "kept")
		c.Truncate(kept)
		if want := slices.ContainsFunc(events[:kept], func(e event.Event) bool { return e.NeedsLevel2() }); c.NeedsLevel2() != want {
			t.Fatalf("want %v", want)
		}
	})
}

func TestUsageWithNoSandboxStoresEachShapeOnce(t *testing.T) {
	const tenants, models = 40, 20
	var events []event.Event
	for i := range 3 * tenants * models {
		model := []event.Label{{Name: "model", Text: fmt.Sprint(i / tenants % models)}}
		events = append(events, event.Event{Type: event.Usage, Tenant: fmt.Sprint(i % tenants), Time: 1, Values: sizes("tokens"), Dimensions: model})
	}
	c := eventtest.Columns(events)
	if len(c.Shapes) != tenants*models || !reflect.DeepEqual(eventtest.Events(c), events) {
		t.Fatalf("%d shapes, or the events differ", len(c.Shapes))
	}
}

// Events that are drawn one by one hardly ever share a sandbox and all but one field.
func TestEventsThatDifferInOneFieldOfLevel2KeepTheirOwnShapes(t *testing.T) {
	base := event.Event{Type: event.Renew, Tenant: "t", Sandbox: "s", Time: 1, Tracked: true}
	sign := base
	sign.Type, sign.Note = event.Note, event.Sign
	for name, change := range map[string]func(*event.Event){
		"tracked":       func(e *event.Event) { e.Tracked = false },
		"boot":          func(e *event.Event) { e.Boot = "01234567" },
		"change":        func(e *event.Event) { e.Change = aChange },
		"note":          func(e *event.Event) { *e = sign },
		"no sizes":      func(e *event.Event) { e.Sizes = []event.Value{} },
		"sizes":         func(e *event.Event) { e.Sizes = sizes("gpu") },
		"no dimensions": func(e *event.Event) { e.Dimensions = []event.Label{} },
		"dimensions":    func(e *event.Event) { e.Dimensions = []event.Label{{Name: "a"}} },
	} {
		other := base
		change(&other)
		events := []event.Event{base, other, base, other}
		if c := eventtest.Columns(events); len(c.Shapes) != 2 || !reflect.DeepEqual(eventtest.Events(c), events) {
			t.Errorf("%s: %d shapes give %+v", name, len(c.Shapes), eventtest.Events(c))
		}
	}
}
