package cli

import (
	"strings"
	"testing"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/sys/survey"
)

func TestStatusSaysWhenTheStoreKeepsABacklogOut(t *testing.T) {
	var h survey.Holder
	h.Reason, h.Cause, h.Detail, h.BacklogEvents = cell.Backlog, cell.CauseStoreFull, "the store is too full", 9
	var table strings.Builder
	printHolders(&table, []survey.Holder{h}, func(h survey.Holder) string { return h.Host })
	if !strings.Contains(table.String(), "the store is too full; 9 events to land") {
		t.Error(table.String())
	}
}
