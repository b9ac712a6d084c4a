package state

import (
	"testing"

	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/biller/billing/memory"
	"github.com/larchpoint/plimsoll/internal/biller/guard"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestBug5841ASnapshotKeepsItsShardsThoughAnotherIsMade(t *testing.T) {
	st := New(Config{Cells: 1, Names: new(ident.Names), Budget: &memory.Budget{MaxBytes: 1 << 30}, Guard: new(guard.Guard)}, 1)
	first, second := testkit.Must(st.Snapshot()), testkit.Must(st.Snapshot())
	st.Shards[0].Abandon(new(ident.Key))
	for i, s := range []*Snapshot{first, second} {
		testkit.Check(t, s.images[0].open())
		if s.images[0].abandoned != nil {
			t.Errorf("snapshot %d has a later change", i+1)
		}
	}
}
