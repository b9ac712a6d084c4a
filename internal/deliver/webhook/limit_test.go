package webhook

import (
	"bytes"
	"encoding/json"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/internal/deliver/sample"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestNoBatchPassesItsLimit(t *testing.T) {
	for size := batchBytes/2 - 3; size <= batchBytes/2; size++ {
		events := slices.Repeat([][]byte{make([]byte, size)}, 5)
		for from, to := range batches(events) {
			if length := len(newMessage(events[from:to]).body); length > batchBytes {
				t.Errorf("events of %d bytes make a request of %d", size, length)
			}
		}
	}
}

func TestAMarkerWithManyLossesAndDropsFitsAndCountsThemAll(t *testing.T) {
	for _, limit := range []int{1 << 20, 10_000} {
		markers := sample.Markers(1)
		markers[0].Losses, markers[0].Drops = make([]bills.Loss, 1500), make([]bills.Drop, 2000)
		var taken []struct {
			Data struct {
				Losses, Drops []any
				MoreLosses    int `json:"more_losses"`
				MoreDrops     int `json:"more_drops"`
			}
		}
		receiver := serve(t, func(w http.ResponseWriter, _ *http.Request, body []byte) {
			if len(body) > limit {
				w.WriteHeader(http.StatusRequestEntityTooLarge)
			} else if err := json.Unmarshal(body, &taken); err != nil || len(body) > batchBytes {
				t.Errorf("a request has %d bytes: %v", len(body), err)
			}
		})
		testkit.Check(t, receiver.Commit(t.Context(), markers, ""))
		if got := taken[0].Data; len(got.Losses)+got.MoreLosses != 1500 || len(got.Drops)+got.MoreDrops != 2000 || len(got.Losses) == 0 || len(got.Drops) == 0 {
			t.Errorf("the marker has %d + %d losses, and %d + %d drops", len(got.Losses), got.MoreLosses, len(got.Drops), got.MoreDrops)
		}
	}
}

func TestAMarkerWithManyPassedHostsFitsAndCountsThemAll(t *testing.T) {
	for _, limit := range []int{batchBytes, 1000} {
		markers := sample.Markers(1)
		markers[0].Window = sample.Unproven(markers[0].Window, 5000)
		var taken []struct{ Data bills.Window }
		receiver := serve(t, func(w http.ResponseWriter, _ *http.Request, body []byte) {
			if len(body) > limit {
				w.WriteHeader(http.StatusRequestEntityTooLarge)
			} else if err := json.Unmarshal(body, &taken); err != nil {
				t.Error(err)
			}
		})
		testkit.Check(t, receiver.Commit(t.Context(), markers, ""))
		got, want := taken[0].Data, markers[0]
		if len(got.Passed)+got.PassedOmitted != 5000 || got.Passed[0] != want.Passed[0] || got.CompleteThrough != want.CompleteThrough {
			t.Errorf("the marker has %d + %d hosts, and is complete through %v", len(got.Passed), got.PassedOmitted, got.CompleteThrough)
		}
	}
}

func TestBatchesThatOutlastAGatewayGetSmaller(t *testing.T) {
	for _, status := range []int{http.StatusGatewayTimeout, 0} {
		taken := 0
		receiver := serve(t, func(w http.ResponseWriter, _ *http.Request, body []byte) {
			switch events := bytes.Count(body, []byte("specversion")); {
			case events <= 20:
				taken += events
			case status == 0:
				panic(http.ErrAbortHandler)
			default:
				w.WriteHeader(status)
			}
		})
		rows := sample.Rows(1000, 1)
		_, err := receiver.SendRows(t.Context(), rows)
		for try := 0; err != nil && try < 40; try++ {
			_, err = receiver.SendRows(t.Context(), rows)
		}
		if err != nil || taken != len(rows) {
			t.Errorf("with the status %d, %d rows were taken: %v", status, taken, err)
		}
	}
}

// gateway answers every request with a status, after a delay.
type gateway struct {
	status int
	delay  time.Duration
}

func (g gateway) RoundTrip(*http.Request) (*http.Response, error) {
	time.Sleep(g.delay)
	return &http.Response{StatusCode: g.status, Body: http.NoBody}, nil
}

func TestOnlyASlow502Or503MakesBatchesSmaller(t *testing.T) {
	for _, g := range []gateway{{502, 0}, {503, 100 * time.Millisecond}, {502, 10 * time.Second}, {503, 10 * time.Second}} {
		receiver := serve(t, func(http.ResponseWriter, *http.Request, []byte) {}).(*Receiver)
		receiver.endpoint.client.Transport = g
		synctest.Test(t, func(t *testing.T) {
			for range 2 * timeoutsToShrink {
				if _, err := receiver.SendRows(t.Context(), sample.Rows(100, 1)); err == nil {
					t.Fatal("the rows were taken")
				}
			}
		})
		if shrank := receiver.size.limit != 0; shrank != (g.delay > time.Second) {
			t.Errorf("%+v leaves the limit %d", g, receiver.size.limit)
		}
	}
}
