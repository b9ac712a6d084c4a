package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

// After the restart no event gives a set, so only the checkpoint can say that the wake needs the archive.
func TestP9AWakeKeepsArchivedDimensionsAcrossARestart(t *testing.T) {
	const terms = " lease=300 size=2 memory_mib=1; "
	h := billingtest.Parse("a 0 claim"+terms+"a 10 hibernate; a 400 wake"+terms+"a 410 reap", time.Minute)
	h.Journals[0].Events[0].Dimensions = []event.Label{{Name: "region", Text: "eu"}}
	x := newTrial(t, h, 1)
	x.config.MaxDormant = 0
	endsBeforeTheWake := func(p reader.Page) bool { return p.Watermark == h.Journals[0].Events[2].Time }
	for !slices.ContainsFunc(x.cells[0], endsBeforeTheWake) {
		x.land()
	}
	pages := x.cells[0]
	x.cells[0] = pages[:1+slices.IndexFunc(pages, endsBeforeTheWake)]
	testkit.Check(t, x.finish().Save())
	x.cells[0] = pages
	x.finish()
	x.check(t.Name())
}
