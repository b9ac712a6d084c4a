package service

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/deliver"
	"github.com/larchpoint/plimsoll/internal/deliver/sample"
	"github.com/larchpoint/plimsoll/internal/deliver/state"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// oneRow is a source with a single row.
type oneRow struct{}

func (oneRow) Wait(ctx context.Context, cursor bills.Cursor, _ int, wait time.Duration) (*bills.Page, error) {
	if cursor == "" {
		return &bills.Page{Rows: sample.Rows(1, 1), Cursor: "end"}, nil
	}
	clock.Sleep(ctx, wait)
	return &bills.Page{Cursor: cursor}, nil
}

// moody asks for a pause at its first call, refuses the row at its second and third, and then takes the row.
type moody struct {
	calls int
	pause time.Duration
}

func (m *moody) SendRows(_ context.Context, rows []bills.Row) ([]deliver.Refusal, error) {
	switch m.calls++; m.calls {
	case 1:
		return nil, &deliver.BusyError{Err: errors.New("busy"), Pause: m.pause}
	case 2, 3:
		return []deliver.Refusal{{ID: rows[0].ID}}, nil
	}
	return nil, nil
}
func (*moody) Commit(context.Context, []deliver.Marker, string) error { return nil }
func (*moody) Close() error                                           { return nil }

func TestPausesAndRoundsOfRefusedRowsShowInTheMetrics(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := testkit.Must(state.InMemory(t.Context(), "test"))
		defer store.Close()
		registry := prometheus.NewRegistry()
		service := New(&deliver.Courier{Source: oneRow{}, Receiver: &moody{pause: 5 * time.Minute}, State: store}, slog.New(slog.DiscardHandler), registry)
		defer testkit.Background(t, service.Run)()
		after := func(d time.Duration, ready bool, want map[string]float64) {
			t.Helper()
			time.Sleep(d)
			synctest.Wait()
			for _, family := range testkit.Must(registry.Gather()) {
				name, metric := family.GetName()[len("plimsoll_deliver_"):], family.GetMetric()[0]
				if want[name] == metric.GetGauge().GetValue()+metric.GetCounter().GetValue() {
					delete(want, name)
				}
			}
			if err := service.Ready(); len(want) > 0 || ready != (err == nil) {
				t.Errorf("the metrics lack %v, and Ready gives %v", want, err)
			}
		}
		after(4*time.Minute, false, map[string]float64{"failures_total": 1, "behind_seconds": 240, "refused_rows": 0})
		testkit.Check(t, store.PutFinding(t.Context(), state.Finding{Kind: "late", Key: "k"}))
		after(90*time.Second, true, map[string]float64{"behind_seconds": 0, "refused_rows": 1, "rows_total": 0, "findings": 1})
		testkit.Check(t, store.ClearFinding(t.Context(), "late", "k"))
		after(time.Minute, true, map[string]float64{"refused_rows": 0, "rows_total": 1, "findings": 0})
	})
}

func TestALongRetryAfterIsObeyed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := testkit.Must(state.InMemory(t.Context(), "test"))
		defer store.Close()
		courier := &deliver.Courier{Source: oneRow{}, Receiver: &moody{pause: time.Hour}, State: store}
		service := New(courier, slog.New(slog.DiscardHandler), prometheus.NewRegistry())
		defer testkit.Background(t, service.Run)()
		time.Sleep(59 * time.Minute)
		before := service.Ready()
		time.Sleep(2 * time.Minute)
		if after := service.Ready(); before == nil || after != nil {
			t.Errorf("Ready gives %v before the hour, and %v after it", before, after)
		}
	})
}

func TestBug5068ARestartKeepsTheLag(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := testkit.Must(state.InMemory(t.Context(), "test"))
		defer store.Close()
		lagAfter := func(runFor, pause time.Duration) time.Duration {
			courier := &deliver.Courier{Source: oneRow{}, Receiver: &moody{pause: pause}, State: store}
			service := New(courier, slog.New(slog.DiscardHandler), prometheus.NewRegistry())
			defer testkit.Background(t, service.Run)()
			time.Sleep(runFor)
			return time.Duration(service.lag.seconds()) * time.Second
		}
		if first, second := lagAfter(10*time.Minute, time.Hour), lagAfter(10*time.Minute, time.Hour); first != 10*time.Minute || second != 20*time.Minute {
			t.Errorf("the lag is %v, and after a restart %v", first, second)
		}
		if caughtUp, restarted := lagAfter(10*time.Minute, 0), lagAfter(time.Millisecond, time.Hour); max(caughtUp, restarted) > saveLagEvery+time.Second {
			t.Errorf("once the row is delivered, the lag is %v, and after a restart %v", caughtUp, restarted)
		}
	})
}

// keptPlace has delivered one window, and takes no more.
type keptPlace struct{ moody }

func (*keptPlace) Resume(context.Context) (string, error) {
	return `{"cursor":"first","through":"1999-12-31T22:00:00Z"}`, nil
}

type secondWindow struct{ closedAt time.Time }

func (s secondWindow) Wait(context.Context, bills.Cursor, int, time.Duration) (*bills.Page, error) {
	return &bills.Page{Windows: []bills.Window{{ClosedAt: event.TimeOf(s.closedAt)}}, Cursor: "second"}, nil
}

func TestBug5068WithNoStateTheLagIsThatOfTheFirstWindowThatWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := testkit.Must(state.InMemory(t.Context(), "test"))
		defer store.Close()
		courier := &deliver.Courier{Source: secondWindow{time.Now().Add(-time.Hour)}, Receiver: &keptPlace{moody{pause: time.Hour}}, State: store, Volatile: true}
		service := New(courier, slog.New(slog.DiscardHandler), prometheus.NewRegistry())
		defer testkit.Background(t, service.Run)()
		if time.Sleep(time.Minute); service.lag.seconds() != 3660 {
			t.Errorf("the lag is %v s", service.lag.seconds())
		}
	})
}
