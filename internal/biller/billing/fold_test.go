package billing_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/biller/billing/fold"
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
	span := func(cell int, window event.Time, after, through event.Seq) fold.Span {
		return fold.Span{Cell: cell, Producer: host, Window: window, After: after, Through: through}
	}
	folder := billing.New(billing.Options{Cells: 2, Window: time.Hour, MaxBytes: 1 << 20}, 1).Folder()
	for i, c := range []struct {
		batches []billing.Batch
		want    []fold.Span
	}{
		{[]billing.Batch{batch(0, 1, 0, 20), batch(0, 3, 59, 60, 90)}, []fold.Span{span(0, hour, 0, 3), span(0, next, 3, 5)}},
		{[]billing.Batch{batch(0, 6, 91), batch(0, 9, 92)}, []fold.Span{span(0, next, 5, 6), span(0, next, 8, 9)}},
		{[]billing.Batch{batch(1, 1, 5)}, []fold.Span{span(1, hour, 0, 1)}},
		{nil, nil},
	} {
		_, err := folder.Fold(c.batches, hour)
		testkit.Check(t, err)
		if got := slices.Collect(folder.Spans); !slices.Equal(got, c.want) {
			t.Errorf("fold %d: got %v, want %v", i, got, c.want)
		}
	}
}

func TestSlicesShrinkTowardTheEndOfALongWindow(t *testing.T) {
	for window, want := range map[time.Duration][]time.Duration{
		time.Hour:        append(slices.Repeat([]time.Duration{5 * time.Minute}, 11), 275*time.Second, 20*time.Second, 4*time.Second, time.Second),
		time.Minute:      {55 * time.Second, 4 * time.Second, time.Second},
		10 * time.Second: {10 * time.Second},
	} {
		start := billingtest.Start.Window(window)
		folder := billing.New(billing.Options{Cells: 1, Window: window, MaxBytes: 1 << 20}, 1).Folder()
		var got []time.Duration
		for now, sealed, seq := start, start, event.Seq(1); sealed < start.Add(window); now, seq = now.Add(time.Second), seq+1 {
			var builder event.Builder
			builder.Add(&event.Event{Type: event.Renew, Tenant: "t", Sandbox: "s", Time: now})
			testkit.Must(folder.Fold([]billing.Batch{{Producer: event.Producer{Host: "a", Epoch: 1}, FirstSeq: seq, Columns: &builder.Columns}}, now))
			if slice := folder.Seal(sealed, now); slice != nil {
				got, sealed = append(got, slice.End.Sub(slice.Start)), slice.End
			}
		}
		if !slices.Equal(got, want) {
			t.Errorf("a window of %v has slices of %v, want %v", window, got, want)
		}
	}
}
