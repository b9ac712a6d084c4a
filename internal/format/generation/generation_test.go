package generation_test

import (
	"errors"
	"flag"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"

	"pgregory.net/rapid"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/generation"
	"github.com/larchpoint/plimsoll/internal/testing/eventtest"
)

func init() { _ = flag.Set("rapid.seed", "1") }

const start = event.Time(1799000000e6)

// renews returns one for each of n sandboxes, numbered from first.
func renews(first, n int) []event.Event {
	events := make([]event.Event, n)
	for i := range events {
		events[i] = event.Event{
			Type: event.Renew, Tenant: fmt.Sprint("tenant-", (first+i)%7), Sandbox: fmt.Sprintf("%08x-0000-4000-8000-000000000000", first+i), Time: start,
			Values: []event.Value{{Name: event.LeaseMS, Amount: 9000}, {Name: event.MemoryMiB, Amount: 512}},
			Labels: []event.Label{{Name: "region", Text: "north"}},
		}
	}
	return events
}

type failer interface{ Fatalf(string, ...any) }

func encode(t failer, e *generation.Encoder, first event.Seq, events []event.Event) []byte {
	data, err := e.Append(nil, first, eventtest.Columns(events))
	if err != nil {
		t.Fatalf("encoding: %v", err)
	}
	return data
}

func after(t failer, table *generation.Table, data []byte) *generation.Table {
	table, err := table.After(data)
	if err != nil {
		t.Fatalf("following: %v", err)
	}
	return table
}

func expect(t failer, table *generation.Table, data []byte, first event.Seq, want []event.Event) {
	var c event.Columns
	if err := table.Expand(data, first, &c); err != nil {
		t.Fatalf("expanding: %v", err)
	}
	if got, want := eventtest.Events(&c), eventtest.Events(eventtest.Columns(want)); !reflect.DeepEqual(got, want) {
		t.Fatalf("got  %+v\nwant %+v", got, want)
	}
}

func check(s *generation.State, data []byte) error {
	h, err := generation.HeadOf(data)
	if err != nil {
		return err
	}
	return s.Check(&h, new(generation.Rows))
}

// related draws events that share sandboxes and parts of their shapes with earlier ones.
func related(t *rapid.T, earlier *[]event.Event) (events []event.Event) {
	for range rapid.IntRange(1, 8).Draw(t, "events") {
		e := eventtest.Unsigned(eventtest.AnyEvent.Draw(t, "event"))
		if len(*earlier) > 0 {
			other := rapid.SampledFrom(*earlier).Draw(t, "other")
			switch rapid.IntRange(0, 3).Draw(t, "shares") {
			case 1:
				e = other
			case 2:
				e.Labels = other.Labels
				fallthrough
			case 3:
				if e.Tenant = other.Tenant; other.Sandbox != "" {
					e.Sandbox = other.Sandbox
				}
			}
		}
		events, *earlier = append(events, e), append(*earlier, e)
	}
	return events
}

// The host sends blocks, of which only some land before each connection ends.
func TestEveryLandedBlockReadsBackAsItsEvents(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var encoder generation.Encoder
		var leader, follower generation.State
		var table *generation.Table
		var earlier []event.Event
		seq, connected, named := event.Seq(1), true, map[string]bool{}
		for range rapid.IntRange(1, 12).Draw(t, "blocks") {
			switch rapid.IntRange(0, 9).Draw(t, "step") {
			case 0:
				encoder.Begin()
			case 1:
				connected = false
			case 2, 3:
				encoder.Resume(leader.Mark)
				connected = true
			}
			events := related(t, &earlier)
			data, err := encoder.Append(nil, seq, eventtest.Columns(events))
			if errors.Is(err, generation.ErrUnfit) || err == nil && !connected {
				continue
			}
			if err := errors.Join(err, check(&leader, data)); err != nil {
				t.Fatal(err)
			}
			h, _ := generation.HeadOf(data)
			follower.Follow(&h)
			table = after(t, table, data)
			if follower.Mark != leader.Mark || table.Mark() != leader.Mark {
				t.Fatalf("the leader is at %v, a follower at %v and a reader at %v", leader.Mark, follower.Mark, table.Mark())
			}
			expect(t, table, data, seq, events)
			expect(t, after(t, nil, table.AppendPreface(nil, 0)), data, seq, events)
			expectBare(t, table, data, events)
			expectNamed(t, named, data, events)
			seq += event.Seq(len(events))
		}
	})
}

// expectNamed adds the names that a block defines to those of its generation, which must then have all of the events'.
func expectNamed(t *rapid.T, named map[string]bool, data []byte, events []event.Event) {
	if generation.Begins(data) {
		clear(named)
	}
	for tenant, sandbox := range generation.Defined(data) {
		named["tenant "+tenant], named["sandbox "+sandbox] = true, true
	}
	for _, e := range events {
		if !named["tenant "+e.Tenant] || e.Sandbox != "" && !named["sandbox "+e.Sandbox] {
			t.Fatalf("%q of %q is not among %v", e.Sandbox, e.Tenant, named)
		}
	}
}

// expectBare compares with what an ordinary block gives, once the ids have been cut.
func expectBare(t *rapid.T, table *generation.Table, data []byte, events []event.Event) {
	var got, want event.Columns
	cut := append(slices.Clip(block.BeforeIDs(data, nil)), block.NoIDs...)
	err := errors.Join(table.ExpandBare(cut, &got, nil), block.DecodeBare(block.Append(nil, eventtest.Columns(events)), &want))
	if err != nil || block.HasIDs(cut) || !reflect.DeepEqual(eventtest.Events(&got), eventtest.Events(&want)) {
		t.Fatalf("bare: %v\ngot  %+v\nwant %+v", err, eventtest.Events(&got), eventtest.Events(&want))
	}
}

func TestAKnownSandboxTakesAlmostNoBytes(t *testing.T) {
	var e generation.Encoder
	encode(t, &e, 1, renews(0, 1000))
	if data := encode(t, &e, 1001, renews(0, 1000)); len(data) > 40 || generation.Preface(data) != nil {
		t.Errorf("1,000 renews at one time take %d bytes", len(data))
	}
}

func TestAResumedGenerationDefinesOnlyWhatDidNotLand(t *testing.T) {
	var e generation.Encoder
	table := after(t, nil, encode(t, &e, 1, renews(0, 100)))
	lost := encode(t, &e, 101, renews(100, 1))
	e.Resume(table.Mark())
	again := encode(t, &e, 101, renews(0, 101))
	if len(generation.Preface(again)) != len(generation.Preface(lost)) {
		t.Errorf("it defines %d bytes, and %d were lost", len(generation.Preface(again)), len(generation.Preface(lost)))
	}
	expect(t, after(t, table, again), again, 101, renews(0, 101))
}

func TestMissedDefinitionsAreNamed(t *testing.T) {
	var e, other generation.Encoder
	first, _, third := encode(t, &e, 1, renews(0, 3)), encode(t, &e, 4, renews(3, 3)), encode(t, &e, 7, renews(0, 6))
	alike := after(t, after(t, nil, encode(t, &other, 1, renews(0, 3))), encode(t, &other, 4, renews(10, 3)))
	for name, table := range map[string]*generation.Table{"none": nil, "too few": after(t, nil, first), "others": alike} {
		if _, err := table.After(third); !errors.Is(err, generation.ErrUndefined) {
			t.Errorf("following with %s: %v", name, err)
		}
		if err := table.ExpandBare(third, new(event.Columns), nil); !errors.Is(err, generation.ErrUndefined) {
			t.Errorf("expanding with %s: %v", name, err)
		}
	}
	var s generation.State
	if err := errors.Join(check(&s, first), check(&s, third)); !errors.Is(err, generation.ErrUndefined) {
		t.Errorf("the leader: %v", err)
	}
	if err := block.Decode(third, new(event.Columns)); !errors.Is(err, generation.ErrUndefined) {
		t.Errorf("decoding as an ordinary block: %v", err)
	}
}

func TestAFlippedBitIsNeverMisread(t *testing.T) {
	var e generation.Encoder
	table := after(t, nil, encode(t, &e, 1, renews(0, 20)))
	events := renews(10, 20)
	slices.Reverse(events)
	data := encode(t, &e, 21, events)
	for i := range 8 * len(data) {
		damaged := slices.Clone(data)
		damaged[i/8] ^= 1 << (i % 8)
		if next, err := table.After(damaged); err == nil && next.Expand(damaged, 21, new(event.Columns)) == nil {
			expect(t, next, damaged, 21, events) // as when the unit of times that are all equal has changed
		}
	}
}

func TestTablesThatFollowOneTableAreIndependent(t *testing.T) {
	var wait sync.WaitGroup
	var first generation.Encoder
	table := after(t, after(t, nil, encode(t, &first, 1, renews(0, 9))), encode(t, &first, 10, renews(9, 1)))
	for i := range 4 {
		wait.Go(func() {
			var e generation.Encoder
			encode(t, &e, 1, renews(0, 9))
			early := encode(t, &e, 10, renews(9, 1))
			data := encode(t, &e, 11, renews(100+i, 1))
			next := after(t, table, data)
			expect(t, next, data, 11, renews(100+i, 1))
			expect(t, next, early, 10, renews(9, 1))
		})
	}
	wait.Wait()
}

func TestEventsThatDoNotFitLeaveTheGenerationAsItWas(t *testing.T) {
	var e generation.Encoder
	table := after(t, nil, encode(t, &e, 1, renews(0, 2)))
	long := renews(0, 1)
	long[0].Sandbox = strings.Repeat("x", 256)
	for _, events := range [][]event.Event{long, eventtest.Wide(0, 1, start), renews(0, generation.MaxEvents+1)} {
		if _, err := e.Append(nil, 3, eventtest.Columns(events)); !errors.Is(err, generation.ErrUnfit) {
			t.Fatal(err)
		}
	}
	expect(t, table, encode(t, &e, 3, renews(0, 2)), 3, renews(0, 2))
}

// Readers hold every open generation in memory.
func TestAGenerationOfStoppedSandboxesEndsEarly(t *testing.T) {
	var e generation.Encoder
	var table *generation.Table
	for i := range 100 {
		events := renews(100*i, 100)
		for j := range events {
			events[j].Type = event.Reap
		}
		if table = after(t, table, encode(t, &e, 1, events)); table.Subjects() > 1200 {
			t.Fatalf("it has %d subjects, and none is running", table.Subjects())
		}
	}
}

func TestAHostWhoseSandboxesOverfillAGenerationWaitsForTheNext(t *testing.T) {
	var e generation.Encoder
	var err error
	for i := 0; i < 30 && err == nil; i++ {
		events := renews(1000*i, 1000)
		for j := range events {
			events[j].Sandbox += strings.Repeat("x", 200)
		}
		_, err = e.Append(nil, 1, eventtest.Columns(events))
	}
	if !errors.Is(err, generation.ErrUnfit) {
		t.Fatalf("it goes on defining each sandbox for one event: %v", err)
	}
	e.Begin()
	encode(t, &e, 1, renews(0, 1))
}

// Whatever the leader lets in must be events that any reader can decode, and that an ordinary block can hold.
func FuzzWhatPassesTheCheckIsValid(f *testing.F) {
	for seed := range 20 {
		var e generation.Encoder
		var blocks [2][]byte
		for i := range blocks {
			events := eventtest.Batch(1, 6).Example(2*seed + i)
			for j := range events {
				events[j] = eventtest.Unsigned(events[j])
			}
			blocks[i], _ = e.Append(nil, 1, eventtest.Columns(events))
		}
		f.Add(blocks[0], blocks[1])
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		var s generation.State
		var table *generation.Table
		for _, data := range [][]byte{first, second} {
			data = generation.WithRightCRC(data, s.Mark)
			next, followErr := table.After(data)
			var c, back event.Columns
			expandErr := next.Expand(data, 1, &c)
			if check(&s, data) != nil {
				continue
			}
			if errors.Is(expandErr, generation.ErrChecksum) {
				expandErr = generation.ExpandUnchecked(next, data, &c)
			}
			if err := errors.Join(followErr, expandErr); err != nil {
				t.Fatal(err)
			}
			if err := block.Decode(block.Append(nil, &c), &back); err != nil {
				t.Fatalf("%v: %+v", err, eventtest.Events(&c))
			}
			table = next
		}
	})
}
