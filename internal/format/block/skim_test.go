package block_test

import (
	"fmt"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/generation"
	"github.com/larchpoint/plimsoll/internal/testing/eventtest"
	"github.com/larchpoint/plimsoll/internal/testing/sim/traffic"
	"github.com/larchpoint/plimsoll/internal/testing/sim/workload"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// formOf returns all that a Form stands for.
func formOf(s event.Shape) string {
	var sizes []string
	for _, size := range s.Sizes {
		sizes = append(sizes, size.Name)
	}
	gives := []bool{s.Tracked, s.Change != "", s.Tracker != "", s.Down != event.Unset, s.MoreSizes != nil, s.Dimensions != nil}
	return fmt.Sprintf("%q %q %q %#v %q %v %v", sizes, s.Meters, s.Labels, s.MoreSizes, s.Dimensions, s.Note, gives)
}

// checkSkim wants Skim and Take to agree with the bare decoding of a sound block. It adds what their hashes stand for to meanings.
func checkSkim(fatalf func(string, ...any), skimmer *block.Skimmer, data []byte, table *generation.Table, memo *block.Memo, meanings map[any]string) {
	var want event.Columns
	_ = block.DecodeBare(data, &want)
	got, err := skimmer.Skim(data)
	if table != nil {
		_ = table.ExpandBare(data, &want, nil)
		got, err = skimmer.SkimNumbered(data, table, memo)
		skimmer.FindGists(memo)
	}
	if err != nil || len(skimmer.Gists) != len(want.Shapes) {
		fatalf("%d gists for %d shapes: %v", len(skimmer.Gists), len(want.Shapes), err)
	}
	if !slices.Equal(got.Times, want.Times) || !slices.Equal(got.Types, want.Types) || !slices.Equal(got.Refs, want.Refs) ||
		!slices.Equal(got.Amounts, want.Amounts) || !slices.Equal(got.Moves, want.Moves) {
		fatalf("got %+v, want %+v", got, want)
	}
	if head := block.BeforeIDs(data, new(event.Columns)); len(head) != len(data)-skimmer.IDBytes {
		fatalf("%d of %d bytes are ids, and %d are not", skimmer.IDBytes, len(data), len(head))
	}
	var taker block.Skimmer
	taker.Take(&want)
	for _, s := range []*block.Skimmer{skimmer, &taker} {
		for i, shape := range want.Shapes {
			g := &s.Gists[i]
			if tenant, sandbox := s.Names(i); tenant != shape.Tenant || sandbox != shape.Sandbox || fmt.Sprintf("%+v", *s.Shape(i)) != fmt.Sprintf("%+v", shape) || formOf(*s.Shape(i)) != formOf(shape) {
				fatalf("shape %d is %+v, want %+v", i, s.Shape(i), shape)
			}
			if !reflect.DeepEqual([]any{g.HasSets(), g.Tracked(), g.Boot, g.Change, g.Down, g.Meters},
				[]any{shape.MoreSizes != nil || shape.Dimensions != nil, shape.Tracked, shape.Boot, shape.Change, shape.Down, len(shape.Meters)}) ||
				!slices.Equal(g.Sizes(new([3]event.Value)), shape.Sizes) || g.Name != taker.Gists[i].Name {
				fatalf("gist %d is %+v, for %+v", i, g, shape)
			}
			for hash, meaning := range map[any]string{g.Name: fmt.Sprintf("%q %q", shape.Tenant, shape.Sandbox), g.Form: formOf(shape)} {
				if earlier, found := meanings[hash]; found && earlier != meaning {
					fatalf("%s and %s have one hash", earlier, meaning)
				}
				meanings[hash] = meaning
			}
		}
	}
}

func TestASkimmerAgreesWithTheDecoder(t *testing.T) {
	var skimmer block.Skimmer
	var memo block.Memo
	rapid.Check(t, func(t *rapid.T) {
		events := eventtest.Batch(0, -1).Draw(t, "events")
		for _, text := range []string{"", "true", event.AtExit} {
			labels := []event.Label{{Name: "app", Text: event.AssumedLabel}, {Name: event.AssumedLabel, Text: text}}
			events = append(events, event.Event{Type: event.Reap, Tenant: "t", Sandbox: "s", Time: 1, Labels: labels[:1+min(len(text), 1)]})
		}
		meanings := map[any]string{}
		checkSkim(t.Fatalf, &skimmer, block.Append(nil, eventtest.Columns(events)), nil, nil, meanings)
		for i := range events {
			events[i] = eventtest.Unsigned(events[i])
		}
		var encoder generation.Encoder
		var table *generation.Table
		for part := range slices.Chunk(slices.Concat(events, events), 8) { // the second time, the memo has them
			if data, err := encoder.Append(nil, 1, eventtest.Columns(part)); err == nil {
				table = testkit.Must(table.After(data))
				checkSkim(t.Fatalf, &skimmer, data, table, &memo, meanings)
			}
		}
	})
}

func FuzzSkim(f *testing.F) {
	for seed := range 20 {
		f.Add(block.Append(nil, eventtest.Columns(slices.Repeat(eventtest.Batch(1, 4).Example(seed), 1+seed%2*300))))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var skimmer block.Skimmer
		if block.Decode(data, new(event.Columns)) == nil {
			checkSkim(t.Fatalf, &skimmer, data, nil, nil, map[any]string{})
		} else if _, err := skimmer.Skim(data); err == nil {
			for i := range skimmer.Gists {
				skimmer.Shape(i)
			}
		}
	})
}

// BenchmarkLiveBlock reads a quarter of a second of a host with 5,000 sandboxes.
func BenchmarkLiveBlock(b *testing.B) {
	const events, blocks = 250, 400
	model := traffic.NewModel(&workload.Workload{Seed: 1, Tenants: 100_000, TenantZipf: 1, SandboxesPerHost: 5000, Lifetime: 1 << 40, Labels: 3, Dimensions: 2, Sizes: 1, Usage: 0.2})
	host, encoded := model.Host(0, 0), make([][]byte, blocks)
	numbered, tables := make([][]byte, blocks), make([]*generation.Table, blocks)
	var encoder generation.Encoder
	for i := range encoded {
		var builder event.Builder
		var e event.Event
		for n := range events {
			host.Next(1799000000e6, &e)
			e.Time = 1799000000e6 + event.Time(1000*n)
			builder.Add(&e)
		}
		encoded[i] = block.Append(nil, &builder.Columns)
		numbered[i] = testkit.Must(encoder.Append(nil, 1, &builder.Columns))
		tables[i] = testkit.Must(tables[max(i-1, 0)].After(numbered[i]))
	}
	var c event.Columns
	var text []byte
	var glimpse block.Glimpse
	var memo block.Memo
	var skimmer block.Skimmer
	for name, read := range map[string]func(int) error{
		"view":            func(i int) error { return block.ViewBare(encoded[i], &c, &text) },
		"skim":            func(i int) error { _, err := skimmer.Skim(encoded[i]); return err },
		"expand numbered": func(i int) error { return tables[i].Expand(numbered[i], 1, &c) },
		"skim numbered": func(i int) error {
			_, err := skimmer.SkimNumbered(numbered[i], tables[i], &memo)
			skimmer.FindGists(&memo)
			return err
		},
		"number": func(i int) error {
			_, err := block.ViewSmall(encoded[i], &glimpse, block.MaxBytes)
			if err == nil {
				text, err = encoder.Append(text[:0], 1, &glimpse.Columns)
			}
			return err
		},
	} {
		b.Run(name, func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				if err := read(i % blocks); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*events), "ns/event")
		})
	}
}
