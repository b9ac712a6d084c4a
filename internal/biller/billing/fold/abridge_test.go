package fold_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/biller/billing/fold"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
	"github.com/larchpoint/plimsoll/internal/biller/billing/sets"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

var abridgeSeeds = flag.Uint64("abridge-seeds", 42, "how many histories are abridged")

// billed prints all that the rules take from each event in [from, to), but for the meters.
func billed(b *billing.Batch, c *event.Columns, table *sets.Table, from, to event.Time) (text []string) {
	places := c.Times
	if len(c.Moves) > 0 {
		places = fold.PlacesOf(c, nil)
	}
	for i, at := range c.Times {
		kind, shape := c.Types[i], &c.Shapes[c.Refs[i]]
		if at < from || at >= to {
			continue
		}
		if text = append(text, fmt.Sprint(at, kind)); kind != event.Usage {
			step := rules.StepOf(kind, shape, places[i], b.FirstSeq+event.Seq(i), b.Level, table)
			text = append(text, fmt.Sprintf("%q %q %+v", shape.Tenant, shape.Sandbox, step))
		}
	}
	return append(text, fmt.Sprint(c.Moves))
}

// From the start of a leg on, the batches that have an event since then are all that a new folder gets.
func TestAbridgedBatchesGiveTheSameEventsFromAnyLeg(t *testing.T) {
	t.Parallel()
	kinds := []func(uint64) billingtest.History{
		billingtest.Generate, billingtest.GenerateLives, billingtest.GenerateTracked, billingtest.GenerateScrambled,
		billingtest.GenerateReboots, billingtest.GenerateExits, billingtest.GenerateMoves,
	}
	for seed := range *abridgeSeeds {
		h, r := kinds[seed%7](seed).WithSets(seed), rand.New(rand.NewPCG(seed, 1))
		h.Window = []time.Duration{h.Window, 90 * time.Second, 2 * time.Minute}[seed%3]
		book := billing.New(billing.Options{Cells: h.Cells, Window: h.Window, MaxBytes: 1 << 30}, 1)
		var whole []billing.Batch
		var columns []*event.Columns
		for slot := range h.Cells {
			for _, e := range h.Log(slot, r) {
				b := billing.Batch{Cell: slot, Producer: e.Producer, FirstSeq: e.FirstSeq, Columns: e.Columns, Level: e.Level}
				if b.Len() > 0 && seed%2 == 0 {
					b.Encoded, b.Columns = reader.Encoded{Block: block.Append(nil, e.Columns), Events: e.Len()}, nil
				}
				if b.Events() > 0 {
					whole, columns = append(whole, b), append(columns, e.Columns)
				}
			}
		}
		book.AsOf = billingtest.Start.Add(-24 * time.Hour).Window(h.Window)
		writer := book.Folder()
		writer.AbridgeFrom = event.Unset
		testkit.Must(writer.Fold(whole, book.AsOf))
		for range 3 {
			book.AsOf, _ = book.LegAt(whole[r.IntN(len(whole))].Highest)
			end, pasts := book.AsOf.Window(h.Window).Add(h.Window), map[string]*fold.Past{}
			f := book.Folder()
			for i, b := range whole {
				name := fmt.Sprint(b.Cell, b.Producer)
				if pasts[name] == nil && b.Highest >= book.AsOf {
					pasts[name] = new(fold.Past)
				}
				if b.Encoded.Events, b.Past = b.Events(), pasts[name]; b.Past == nil {
					continue
				}
				c, err := f.Expand(&b)
				if err != nil {
					t.Fatalf("seed %d: %v", seed, err)
				}
				if got, want := billed(&b, c, &book.Sets, book.AsOf, end), billed(&b, columns[i], &book.Sets, book.AsOf, end); !slices.Equal(got, want) {
					t.Fatalf("seed %d, from %v:\n%v\nbecame\n%v", seed, book.AsOf, want, got)
				}
			}
		}
	}
}

func TestALateEventIsAbridgedWithItsDueTimeAndItsPlace(t *testing.T) {
	placesOf := func(c *event.Columns) []event.Time { return fold.PlacesOf(c, slices.Clone(c.Times)) }
	for seed := range *abridgeSeeds {
		h, r := billingtest.Generate(seed), rand.New(rand.NewPCG(seed, 2))
		book := billing.New(billing.Options{Cells: h.Cells, Window: time.Minute, MaxBytes: 1 << 30, CloseAt: fold.CloseAt{{Cutoff: true}}}, 1)
		book.AsOf = billingtest.Start
		for _, e := range h.Log(0, r) {
			batches, writer := []billing.Batch{e.Batch}, book.Folder()
			b, places := &batches[0], placesOf(e.Columns)
			b.Cutoff, writer.AbridgeFrom = e.Times[r.IntN(e.Len())]+1, event.Unset
			testkit.Must(writer.Fold(batches, book.AsOf))
			b.Encoded.Events, b.Past = e.Len(), new(fold.Past)
			c := testkit.Must(book.Folder().Expand(b))
			for i, at := range c.Times {
				if at != max(e.Times[i], b.Cutoff) {
					t.Fatalf("seed %d: at the cutoff %v, %v is due at %v", seed, b.Cutoff, e.Times[i], at)
				}
			}
			if got := placesOf(c); !slices.Equal(got, places) {
				t.Fatalf("seed %d: the places %v became %v", seed, places, got)
			}
		}
	}
}

// abridgedRenews returns a batch in which so many sandboxes are claimed, and then renewed a millisecond apart.
func abridgedRenews(sandboxes, events int) billing.Batch {
	var builder event.Builder
	for i := range events {
		e := event.Event{
			Type: event.Renew, Tenant: "t", Sandbox: fmt.Sprint("sandbox-", i%sandboxes), Time: billingtest.Start.Add(time.Duration(i) * time.Millisecond),
			Values: []event.Value{{Name: event.LeaseMS, Amount: 60_000}}, Dimensions: []event.Label{{Name: "region", Text: "north"}},
		}
		if i < sandboxes {
			e.Type = event.Claim
		}
		builder.Add(&e)
	}
	batches, f := []billing.Batch{{FirstSeq: 1, Level: 2, Columns: &builder.Columns}}, newFolder()
	f.AbridgeFrom = event.Unset
	testkit.Must(f.Fold(batches, billingtest.Start))
	return batches[0]
}

func newFolder() *fold.Folder {
	return billing.New(billing.Options{Cells: 1, Window: time.Minute, MaxBytes: 1 << 30}, 1).Folder()
}

func TestAPlainRenewIsAbridgedToFourBytes(t *testing.T) {
	const sandboxes, renews = 1000, 5000
	if bytes := len(abridgedRenews(sandboxes, sandboxes+renews).Abridged) - len(abridgedRenews(sandboxes, sandboxes).Abridged); bytes > 4*renews {
		t.Errorf("%d renews take %d bytes", renews, bytes)
	}
}

func FuzzAbridged(f *testing.F) {
	f.Add(abridgedRenews(2, 5).Abridged, uint8(5))
	f.Fuzz(func(_ *testing.T, abridged []byte, events uint8) {
		batch := billing.Batch{FirstSeq: 1, Level: 2, Abridged: abridged, Past: new(fold.Past), Encoded: reader.Encoded{Events: 1 + int(events-1)}}
		_, _ = newFolder().Fold([]billing.Batch{batch}, event.MaxTime) // it must not panic
	})
}
