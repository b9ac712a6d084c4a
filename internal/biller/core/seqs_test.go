package core

import (
	"testing"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/runs"
)

// A part goes to the writer with the closer's seqs added, and the closer goes on adding to its own.
func TestSeqsShareNoMapWithThoseAddedToThem(t *testing.T) {
	first, second := event.Producer{Host: "a", Epoch: 1}, event.Producer{Host: "b", Epoch: 1}
	closers := Seqs{first: runs.Between(0, 5)}
	parts := Seqs{}.with(closers)
	closers = closers.with(Seqs{second: runs.Between(0, 3)})
	if len(parts) != 1 || len(closers) != 2 {
		t.Fatalf("the part has %v, and the closer %v", parts, closers)
	}
}
