package block_test

import (
	"fmt"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/testing/eventtest"
	"github.com/larchpoint/plimsoll/internal/testing/sim/traffic"
	"github.com/larchpoint/plimsoll/internal/testing/sim/workload"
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

// checkSkim wants Skim and Take to agree with DecodeBare, on a block that Decode accepts.
func checkSkim(fatalf func(string, ...any), skimmer *block.Skimmer, data []byte) {
	var want event.Columns
	_ = block.DecodeBare(data, &want)
	got, err := skimmer.Skim(data)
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
	meanings := map[block.Hash]string{}
	for _, s := range []*block.Skimmer{skimmer, &taker} {
		for i, shape := range want.Shapes {
			g := &s.Gists[i]
			if tenant, sandbox := s.Names(i); tenant != shape.Tenant || sandbox != shape.Sandbox || fmt.Sprintf("%+v", *s.Shape(i)) != fmt.Sprintf("%+v", shape) || formOf(*s.Shape(i)) != formOf(shape) {
				fatalf("shape %d is %+v, want %+v", i, s.Shape(i), shape)
			}
			if !reflect.DeepEqual([]any{g.Tracked(), g.Boot, g.Change, g.Down, g.Meters}, []any{shape.Tracked, shape.Boot, shape.Change, shape.Down, len(shape.Meters)}) ||
				!slices.Equal(g.Sizes(new([3]event.Value)), shape.Sizes) || g.Name != taker.Gists[i].Name {
				fatalf("gist %d is %+v, for %+v", i, g, shape)
			}
			for hash, meaning := range map[block.Hash]string{g.Name: fmt.Sprintf("%q %q", shape.Tenant, shape.Sandbox), g.Form: formOf(shape)} {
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
	rapid.Check(t, func(t *rapid.T) {
		events := eventtest.Batch(0, -1).Draw(t, "events")
		for _, text := range []string{"", "true", event.AtExit} {
			labels := []event.Label{{Name: "app", Text: event.AssumedLabel}, {Name: event.AssumedLabel, Text: text}}
			events = append(events, event.Event{Type: event.Reap, Tenant: "t", Sandbox: "s", Time: 1, Labels: labels[:1+min(len(text), 1)]})
		}
		checkSkim(t.Fatalf, &skimmer, block.Append(nil, eventtest.Columns(events)))
	})
}

func FuzzSkim(f *testing.F) {
	for seed := range 20 {
		f.Add(block.Append(nil, eventtest.Columns(slices.Repeat(eventtest.Batch(1, 4).Example(seed), 1+seed%2*300))))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var skimmer block.Skimmer
		if block.Decode(data, new(event.Columns)) == nil {
			checkSkim(t.Fatalf, &skimmer, data)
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
	for i := range encoded {
		var builder event.Builder
		var e event.Event
		for n := range events {
			host.Next(1799000000e6, &e)
			e.Time = 1799000000e6 + event.Time(1000*n)
			builder.Add(&e)
		}
		encoded[i] = block.Append(nil, &builder.Columns)
	}
	var c event.Columns
	var text []byte
	var skimmer block.Skimmer
	for name, read := range map[string]func([]byte) error{
		"view": func(data []byte) error { return block.ViewBare(data, &c, &text) },
		"skim": func(data []byte) error { _, err := skimmer.Skim(data); return err },
	} {
		b.Run(name, func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				if err := read(encoded[i%blocks]); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*events), "ns/event")
		})
	}
}
