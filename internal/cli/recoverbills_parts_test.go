package cli

import (
	"slices"
	"strings"
	"testing"

	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestEachEarlierLifeIsSentWithItsOwnHeldTenants(t *testing.T) {
	record := billdb.Record{Closed: billing.Progress{Through: nthHour(1)}, Names: runs.Set{1: runs.Between(0, 1)}, Earlier: []billdb.Earlier{
		{Names: runs.Set{1: runs.Between(0, 5)}, Held: []string{strings.Repeat("a", 20_000), "b"}},
		{Names: runs.Set{2: runs.Between(0, 7)}, Held: []string{"c"}},
	}}
	var events [3]uint64
	var except [3][]string
	parts := partsOf(record)
	for _, part := range parts {
		events[part.Earlier] += testkit.Must(runs.Decode(part.Names)).Count()
		except[part.Earlier] = append(except[part.Earlier], part.Except...)
	}
	if events != [3]uint64{1, 5, 7} || !slices.EqualFunc(except[:], [][]string{nil, record.Earlier[0].Held, record.Earlier[1].Held}, slices.Equal) {
		t.Errorf("%d parts have %v events", len(parts), events)
	}
	if last := parts[len(parts)-1]; last.Before != nthHour(1) {
		t.Errorf("the last part is closed before %v", last.Before)
	}
}
