package fold

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/biller/billing/memory"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// Each weeding copies a producer's text twice, and any worker may do one.
func TestLongNamesStayWithNeitherTheProducerNorTheWorker(t *testing.T) {
	const batches, perBatch, nameBytes = 4, 100, 30_000
	now := event.TimeOf(time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC))
	f := New(Config{Cells: 1, Grid: new(NewGrid(time.Hour, 0, 0)), Names: new(ident.Names), Budget: &memory.Budget{MaxBytes: 1 << 30}}, event.Unset)
	for i := range batches {
		var b event.Builder
		for n := range perBatch {
			b.Add(&event.Event{Type: event.Claim, Tenant: "t", Sandbox: fmt.Sprint(i, n, strings.Repeat("x", nameBytes)), Time: now})
		}
		testkit.Must(f.Fold([]Batch{{Producer: event.Producer{Host: "h", Epoch: 1}, FirstSeq: event.Seq(1 + i*perBatch), Columns: &b.Columns}}, now))
	}
	if own, lent := cap(f.all[0].text), cap(f.workers[0].desk.text); own+lent >= perBatch*nameBytes {
		t.Errorf("the producer keeps %d bytes of text, and the worker %d", own, lent)
	}
	if f.bytes() < batches*perBatch*nameBytes {
		t.Errorf("only %d bytes are counted", f.bytes())
	}
}
