package biller

import (
	"math/rand/v2"
	"testing"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/format/generation"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

func TestATailKeepsTheTableOfEachProducerInItsPages(t *testing.T) {
	t.Parallel()
	var builder event.Builder
	builder.Add(&event.Event{Time: 1, Type: event.Renew, Tenant: "acme", Sandbox: "s"})
	block := testkit.Must(new(generation.Encoder).Append(nil, 1, &builder.Columns))
	var batches []billing.Batch
	for i := range 6 {
		table := testkit.Must((*generation.Table)(nil).After(block))
		producer := event.Producer{Host: string(rune('a' + i/2)), Epoch: event.Epoch(1 + i%2)}
		batches = append(batches, billing.Batch{Producer: producer, Number: uint32(1 + i/2), Encoded: reader.Encoded{Table: table}})
	}
	const kept = 3
	var tables tailTables
	r, lastPages := rand.New(rand.NewPCG(1, 2)), map[int]int{}
	for page := range 200 {
		next := r.IntN(len(batches))
		if ended := tables.add(&batches[next], page, nil); len(ended) > 0 {
			t.Fatalf("page %d ended a generation", page)
		}
		lastPages[next] = page
		tables.dropBefore(page - kept)
		got := map[event.Producer]*generation.Table{}
		for _, open := range tables.all() {
			got[open.Producer] = open.table
		}
		for i, last := range lastPages {
			if (got[batches[i].Producer] == batches[i].Encoded.Table) != (last >= page-kept) {
				t.Fatalf("at page %d, %v of page %d has the table %p", page, batches[i].Producer, last, got[batches[i].Producer])
			}
		}
	}
}
