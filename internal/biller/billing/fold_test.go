package billing_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestSpansGiveTheLastFoldsEventsByWindow(t *testing.T) {
	hour := billingtest.Start.Window(time.Hour)
	next := hour.Add(time.Hour)
	host := event.Producer{Host: "a", Epoch: 1}
	batch := func(cell int, first event.Seq, minutes ...int) billing.Batch {
		var builder event.Builder
		for _, m := range minutes {
			builder.Add(&event.Event{Type: event.Renew, Tenant: "t", Sandbox: "s", Time: hour.Add(time.Duration(m) * time.Minute)})
		}
		return billing.Batch{Cell: cell, Producer: host, FirstSeq: first, Columns: &builder.Columns}
	}
	span := func(cell int, window event.Time, after, through event.Seq) billing.Span {
		return billing.Span{Cell: cell, Producer: host, Window: window, After: after, Through: through}
	}
	folder := billing.New(billing.Options{Cells: 2, Window: time.Hour, MaxBytes: 1 << 20}, 1).Folder()
	for i, c := range []struct {
		batches []billing.Batch
		want    []billing.Span
	}{
		{[]billing.Batch{batch(0, 1, 0, 20), batch(0, 3, 59, 60, 90)}, []billing.Span{span(0, hour, 0, 3), span(0, next, 3, 5)}},
		{[]billing.Batch{batch(0, 6, 91), batch(0, 9, 92)}, []billing.Span{span(0, next, 5, 6), span(0, next, 8, 9)}},
		{[]billing.Batch{batch(1, 1, 5)}, []billing.Span{span(1, hour, 0, 1)}},
		{nil, nil},
	} {
		_, err := folder.Fold(c.batches, hour)
		testkit.Check(t, err)
		if got := slices.Collect(folder.Spans); !slices.Equal(got, c.want) {
			t.Errorf("fold %d: got %v, want %v", i, got, c.want)
		}
	}
}
