package webhook

import (
	"bytes"
	"errors"
	"net/http"
	"testing"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/internal/deliver"
	"github.com/larchpoint/plimsoll/internal/deliver/sample"
	"github.com/larchpoint/plimsoll/internal/deliver/state"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// restarting sends each page in a new run with the same state, to an endpoint that one row crashes.
func restarting(t *testing.T, bad bills.Row) (*state.Store, func(path string, rows []bills.Row) ([]deliver.Refusal, error)) {
	address := serve(t, func(w http.ResponseWriter, _ *http.Request, body []byte) {
		if bytes.Contains(body, []byte(bad.ID)) {
			w.WriteHeader(http.StatusInternalServerError)
		}
	}).(*Receiver).endpoint.address
	store := testkit.Must(state.InMemory(t.Context(), "webhook"))
	t.Cleanup(func() { testkit.Check(t, store.Close()) })
	return store, func(path string, rows []bills.Row) ([]deliver.Refusal, error) {
		return testkit.Must(Open(address.JoinPath(path), deliver.Options{State: store, Secret: newSecret})).SendRows(t.Context(), rows)
	}
}

func TestABadRowIsSetAsideThoughItIsTheFirstAfterARestart(t *testing.T) {
	rows := sample.Rows(1, 4)
	store, send := restarting(t, rows[1])
	testkit.Must(send("bills", rows[:1]))
	if refusals, err := send("bills", rows[1:]); err != nil || len(refusals) != 1 || refusals[0].ID != rows[1].ID {
		t.Errorf("the refusals are %v, and the error is %v", refusals, err)
	}
	if _, err := send("other", rows[1:2]); !errors.Is(err, deliver.ErrRefusesAll) {
		t.Errorf("an endpoint was tested with another's row: %v", err)
	}
	testkit.Check(t, store.Rewind(t.Context(), 0))
	if _, err := send("bills", rows[1:2]); !errors.Is(err, deliver.ErrRefusesAll) {
		t.Errorf("the endpoint was tested with a row from before starting over: %v", err)
	}
}

func TestABadRowIsSetAsideThoughTheEndpointHasNeverTakenOne(t *testing.T) {
	rows := sample.Rows(1, 4)
	_, send := restarting(t, rows[0])
	if refusals, err := send("bills", rows); err != nil || len(refusals) != 1 || refusals[0].ID != rows[0].ID {
		t.Errorf("the refusals are %v, and the error is %v", refusals, err)
	}
}
