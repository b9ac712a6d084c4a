package event_test

import (
	"flag"
	"iter"
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/eventtest"
)

func init() { _ = flag.Set("rapid.seed", "1") }

func TestColumnsKeepEventsThroughCutsAndJoins(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		events := eventtest.Batch(0, -1).Draw(t, "events")
		cut := rapid.IntRange(0, len(events)).Draw(t, "cut")
		head, tail := eventtest.Columns(events), eventtest.Columns(events)
		head.Truncate(cut)
		tail.Drop(cut)
		var joined event.Builder
		joined.AddColumns(head)
		joined.AddColumns(tail)
		if got := eventtest.Events(&joined.Columns); !reflect.DeepEqual(got, events) {
			t.Fatalf("got %+v", got)
		}
		whole := event.Sum(0).After(1, eventtest.Columns(events).Fingerprints(nil))
		if parts := event.Sum(0).After(1, head.Fingerprints(nil)).After(event.Seq(cut+1), tail.Fingerprints(nil)); parts != whole {
			t.Fatal("the checksum depends on batch boundaries")
		}
	})
}

func TestFingerprintFollowsContentAndNotMoves(t *testing.T) {
	fingerprint := func(e event.Event) event.Fingerprint { return eventtest.Columns([]event.Event{e}).Fingerprints(nil)[0] }
	rapid.Check(t, func(t *rapid.T) {
		e := eventtest.AnyEvent.Draw(t, "event")
		e.ReportedTime, e.ClockFault = event.Unset, false
		moved := e
		moved.ReportedTime, moved.Time = e.Time, e.Time+5
		if fingerprint(moved) != fingerprint(e) {
			t.Fatal("a move changed the fingerprint")
		}
		changes := []func(*event.Event){
			func(e *event.Event) { e.ID += "x" }, func(e *event.Event) { e.Tenant += "x" }, func(e *event.Event) { e.Sandbox += "x" },
			func(e *event.Event) { e.Time++ }, func(e *event.Event) { e.Type = e.Type%6 + 1 },
		}
		for i := range e.Values {
			changes = append(changes, func(e *event.Event) { e.Values[i].Amount++ })
		}
		for i := range e.Labels {
			changes = append(changes, func(e *event.Event) { e.Labels[i].Text += "x" })
		}
		for i, change := range changes {
			other := e.Clone()
			if change(&other); fingerprint(other) == fingerprint(e) {
				t.Fatalf("change %d kept the fingerprint", i)
			}
		}
	})
}

func TestTalliesMatchANaiveCount(t *testing.T) {
	key := event.Producer{Host: "h", Epoch: 2}.DigestKey()
	rapid.Check(t, func(t *rapid.T) {
		events := eventtest.Batch(0, -1).Draw(t, "events")
		want, got := map[event.Time]event.Tally{}, map[event.Time]event.Tally{}
		for i, e := range events {
			tally := want[e.Time/3e6*3e6]
			tally.Events++
			tally.Digest += key.Term(event.Seq(7+i), e.Time)
			if e.Moved() {
				tally.Moved++
			}
			want[e.Time/3e6*3e6] = tally
		}
		for start, part := range eventtest.Columns(events).Tallies(key, 7, 3*time.Second) {
			part.Add(got[start])
			got[start] = part
		}
		if !maps.Equal(got, want) {
			t.Fatalf("got %v, want %v", got, want)
		}
	})
}

func TestParseTime(t *testing.T) {
	for _, text := range []string{"2027-01-04T10:00:00.9Z", "2027-01-04t10:00:00.900000999z", "2027-01-04 11:30:00.900+01:30", "2027-01-04T11:30:00.9+0130"} {
		if got, err := event.ParseTime(text); err != nil || got.String() != "2027-01-04T10:00:00.900000Z" {
			t.Errorf("%s: %v, %v", text, got, err)
		}
	}
	if got, err := event.ParseTime("2016-12-31t23:59:60.5Z"); err != nil || got.String() != "2016-12-31T23:59:59.999999Z" {
		t.Errorf("a leap second gives %v, %v", got, err)
	}
	for _, text := range []string{"", "2027-01-04T10:00:00", "2027-01-04", "1969-12-31T23:59:59Z", "9999-12-31T23:59:59-01:00"} {
		if _, err := event.ParseTime(text); err == nil {
			t.Errorf("%q was accepted", text)
		}
	}
}

func TestNormalizeNamesTheCause(t *testing.T) {
	for cause, change := range map[string]func(*event.Event){
		`"type"`:      func(e *event.Event) { e.Type = event.Note + 1 },
		`"tenant"`:    func(e *event.Event) { e.Tenant = "" },
		"UTF-8":       func(e *event.Event) { e.Sandbox = "\xff" },
		"given twice": func(e *event.Event) { e.Values = []event.Value{{Name: "a"}, {Name: "b"}, {Name: "a"}} },
		"257 labels":  func(e *event.Event) { e.Labels = slices.Repeat([]event.Label{{}}, 257) },
		"set by the":  func(e *event.Event) { e.Labels = []event.Label{{Name: event.FirstTimeLabel}} },
		"65537 bytes": func(e *event.Event) { e.ID = strings.Repeat("x", event.MaxBytes-1) },
	} {
		e := event.Event{Type: event.Renew, Tenant: "t", Sandbox: "s"}
		change(&e)
		if err := e.Normalize(); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%s: got %v", cause, err)
		}
	}
}

func TestPackedEventsComeBackAndDrain(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var packed event.Packed
		var want []event.Event
		for range rapid.IntRange(0, 40).Draw(t, "events") {
			e := eventtest.AsGiven(eventtest.AnyEvent.Draw(t, "event"))
			e.Hold = strings.Repeat("h", rapid.IntRange(0, 40000).Draw(t, "hold"))
			if err := packed.Add(&e); err != nil {
				t.Fatal(err)
			}
			want = append(want, e)
		}
		if packed.Add(&event.Event{}) == nil || packed.Len() != len(want) {
			t.Fatalf("it holds %d events, of %d that are valid", packed.Len(), len(want))
		}
		for pass, all := range []iter.Seq2[int, *event.Event]{packed.All(), packed.Drain(), packed.All()} {
			var got []event.Event
			for i, e := range all {
				got = append(got[:i], e.Clone())
			}
			if pass == 2 {
				want = nil
			}
			if !reflect.DeepEqual(got, want) {
				t.Fatalf("pass %d gives %+v, want %+v", pass, got, want)
			}
		}
	})
}

// Journals and logs store this checksum, so a change would make every host look forked.
func TestTheRunningChecksumIsFrozen(t *testing.T) {
	events := []event.Event{
		{Type: event.Claim, Tenant: "acme", Sandbox: "sb-1", Time: 1_800_000_000_000_000},
		{
			ID: "0f8fad5b-d9cb-469f-a165-70867728950e", Type: event.Renew, Tenant: "株式会社", Sandbox: "sb-2", Time: 1_800_000_000_000_001,
			Values: []event.Value{{Name: "egress", Amount: -7}, {Name: event.LeaseMS, Amount: 30000}}, Labels: []event.Label{{Name: "k", Text: "v"}},
		},
		{ID: "a request of another style", Type: event.Reap, Tenant: "acme", Sandbox: "sb-1", Time: 1_800_000_000_000_002, ReportedTime: 5},
	}
	if sum := event.Sum(0).After(1, eventtest.Columns(events).Fingerprints(nil)); sum != 0x3c43a56f55acfd1a {
		t.Fatalf("the checksum is %#x", sum)
	}
}

func FuzzIDsAndTimes(f *testing.F) {
	for _, text := range []string{"0f8fad5b-d9cb-469f-a165-70867728950e", "0F8FAD5B-d9cb-469f-a165-70867728950e", "sixteen bytes...", "2027-01-04 10:00:00.9+05:30"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if back := event.UnpackID(nil, event.PackID(nil, text)); string(back) != text {
			t.Fatalf("the id came back as %q", back)
		}
		if parsed, err := event.ParseTime(text); err == nil {
			if back, err := event.ParseTime(parsed.String()); err != nil || back != parsed {
				t.Fatalf("%v came back as %v: %v", parsed, back, err)
			}
		}
	})
}
