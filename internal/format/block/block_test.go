package block_test

import (
	"flag"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/testing/eventtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func init() { _ = flag.Set("rapid.seed", "1") }

func TestEventsComeBackExactly(t *testing.T) {
	var reused event.Columns
	rapid.Check(t, func(t *rapid.T) {
		events := slices.Repeat(eventtest.Batch(0, -1).Draw(t, "events"), rapid.SampledFrom([]int{1, 300}).Draw(t, "times"))
		data := block.Append([]byte("before"), eventtest.Columns(events))[len("before"):]
		if err := block.Decode(data, &reused); err != nil || !reflect.DeepEqual(eventtest.Events(&reused), events) {
			t.Fatalf("got %+v, %v", eventtest.Events(&reused), err)
		}
		for i := range events {
			events[i].ID, events[i].Labels = "", nil
		}
		if err := block.DecodeBare(data, &reused); err != nil || !reflect.DeepEqual(eventtest.Events(&reused), events) {
			t.Fatalf("bare, got %+v, %v", eventtest.Events(&reused), err)
		}
	})
}

func TestBareEventsKeepOnlyTheLabelThatBillsDependOn(t *testing.T) {
	labels := []event.Label{{Name: "app", Text: "x"}, {Name: event.AssumedLabel, Text: "true"}, {Name: "zone", Text: "y"}}
	events := []event.Event{{Type: event.Reap, Tenant: "t", Sandbox: "s", Time: 1, Labels: labels}}
	var c event.Columns
	if err := block.DecodeBare(block.Append(nil, eventtest.Columns(events)), &c); err != nil || !slices.Equal(c.Shapes[0].Labels, labels[1:2]) {
		t.Errorf("got %+v, %v", c.Shapes, err)
	}
}

func TestAViewNeverWritesToItsBlock(t *testing.T) {
	var c event.Columns
	rapid.Check(t, func(t *rapid.T) {
		events := eventtest.Batch(2, 20).Draw(t, "events")
		data := block.Append(nil, eventtest.Columns(events))
		before := slices.Clone(data)
		to := rapid.IntRange(1, len(events)).Draw(t, "to")
		from := rapid.IntRange(0, to-1).Draw(t, "from")
		if err := block.View(data, &c); err != nil {
			t.Fatal(err)
		}
		c.Truncate(to)
		c.Drop(from)
		if got := eventtest.Events(&c); !reflect.DeepEqual(got, events[from:to]) {
			t.Fatalf("got %+v", got)
		}
		c.IDs.Packed = append(c.IDs.Packed, "more"...)
		slices.Reverse(events)
		if err := block.Decode(block.Append(nil, eventtest.Columns(events)), &c); err != nil || !slices.Equal(data, before) {
			t.Fatal("the block changed", err)
		}
	})
}

// Keys are checked several at a time, and times only if they could leave their range.
func TestOneBadKeyOrTimeIsRefusedWhereverItIs(t *testing.T) {
	testkit.Slow(t)
	const events, shapes = 303, 300
	for name, spoil := range map[string]func(c *event.Columns, i int){
		"shape":      func(c *event.Columns, i int) { c.Refs[i] = shapes },
		"type":       func(c *event.Columns, i int) { c.Types[i] = event.Note + 1 },
		"early time": func(c *event.Columns, i int) { c.Times[i] = 0 },
		"late time": func(c *event.Columns, i int) {
			for j := range c.Times {
				c.Times[j] = event.MaxTime
			}
			c.Times[i]++
		},
	} {
		for bad := range events {
			var b event.Builder
			for i := range events {
				b.Add(&event.Event{Type: event.Reap, Tenant: "t", Sandbox: fmt.Sprint(i % shapes), Time: 100})
			}
			spoil(&b.Columns, bad)
			if block.Decode(block.Append(nil, &b.Columns), new(event.Columns)) == nil {
				t.Fatalf("a bad %s at %d was accepted", name, bad)
			}
		}
	}
}

func TestFullBlocksDecode(t *testing.T) {
	for name, change := range map[string]func(e *event.Event, i int){
		"most events": func(*event.Event, int) {},
		"most shapes": func(e *event.Event, i int) { e.Sandbox = fmt.Sprint(i) },
		"longest ids": func(e *event.Event, _ int) { e.ID = strings.Repeat("x", event.MaxBytes-2) },
		"most meters and labels": func(e *event.Event, i int) {
			for j := range 256 {
				e.Values = append(e.Values, event.Value{Name: fmt.Sprintf("%03d", j), Amount: int64(i) << (j % 64)})
				e.Labels = append(e.Labels, event.Label{Name: fmt.Sprintf("%03d", j), Text: fmt.Sprint(i / 8)})
			}
		},
	} {
		var b event.Builder
		for b.Bytes() < block.FullBytes && b.Len() < event.MaxColumnEvents {
			e := event.Event{Type: event.Renew, Tenant: "t", Sandbox: "s", Time: 1}
			change(&e, b.Len())
			b.Add(&e)
		}
		var got event.Columns
		if err := block.Decode(block.Append(nil, &b.Columns), &got); err != nil || !slices.Equal(got.Fingerprints(nil), b.Fingerprints(nil)) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestNewerVersionIsRefusedByName(t *testing.T) {
	if err := block.Decode([]byte{99, 0}, new(event.Columns)); err == nil || !strings.Contains(err.Error(), "version 99") {
		t.Fatal(err)
	}
}

// Whatever decodes must be valid events that survive being encoded again.
func FuzzDecode(f *testing.F) {
	for seed := range 20 {
		f.Add(block.Append(nil, eventtest.Columns(slices.Repeat(eventtest.Batch(1, 4).Example(seed), 1+seed%2*300))))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var c, again event.Columns
		if block.Decode(data, &c) != nil {
			return
		}
		for _, e := range c.All() {
			given := eventtest.AsGiven(*e)
			if err := given.Normalize(); err != nil || !e.Time.Valid() {
				t.Fatalf("decoded %+v: %v", e, err)
			}
		}
		if err := block.Decode(block.Append(nil, &c), &again); err != nil || !reflect.DeepEqual(eventtest.Events(&again), eventtest.Events(&c)) {
			t.Fatal("the events changed", err)
		}
	})
}
