package block_test

import (
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/testing/eventtest"
)

func TestViewSmallFindsTheSameWeightAsWeight(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		data := block.Append(nil, eventtest.Columns(eventtest.Batch(1, 20).Draw(t, "events")))
		if got, err := block.ViewSmall(data, new(block.Glimpse), block.MaxBytes); err != nil || got != block.Weight(data) {
			t.Fatalf("got the weight %d, want %d: %v", got, block.Weight(data), err)
		}
	})
}

func TestViewSmallRefusesAFewBytesThatDecompressToMany(t *testing.T) {
	long := event.Event{Type: event.Renew, Tenant: "t", Sandbox: strings.Repeat("ab", 20_000), Time: 1}
	data := block.Append(nil, eventtest.Columns([]event.Event{long}))
	if _, err := block.ViewSmall(data, new(block.Glimpse), 10*len(data)); err == nil {
		t.Fatalf("a block of %d bytes was decoded", len(data))
	}
}
