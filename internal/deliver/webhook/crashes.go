package webhook

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/internal/deliver"
)

// crashError is a 500 with no Retry-After. An endpoint gives that when its own database is down, and
// also when one row makes its handler throw, as for an unknown customer.
type crashError struct{ error }

func isCrash(err error) bool {
	_, crashed := errors.AsType[*crashError](err)
	return crashed
}

// postRows posts the events of some rows as one batch. A crash counts as a refusal of the batch
// only if the endpoint then takes some row, and crashes on the batch again.
func (s *sending) postRows(ctx context.Context, rows []*bills.Row, events [][]byte) error {
	batch := newMessage(events)
	err := s.post(ctx, batch)
	if isCrash(err) {
		if err := s.testWithRow(ctx, rows, events); err != nil {
			return err
		}
		err = s.post(ctx, batch)
	}
	if crash, crashed := errors.AsType[*crashError](err); crashed {
		err = &refusedError{error: crash.error, status: http.StatusInternalServerError}
		s.noteAnswer(batch, err)
	}
	if err == nil {
		s.lastTaken.Store(new(events[0]))
	}
	return err
}

// testWithRow returns nil if the endpoint takes a row now. An empty batch would prove nothing, since it
// needs no database. It repeats the last row that was taken, and then tries a random tenant's first row in the batch.
func (s *sending) testWithRow(ctx context.Context, rows []*bills.Row, events [][]byte) (err error) {
	var trials [][]byte
	if taken := s.lastTaken.Load(); taken != nil {
		trials = append(trials, *taken)
	}
	tenant := rows[rand.N(len(rows))].Tenant
	first := slices.IndexFunc(rows, func(row *bills.Row) bool { return row.Tenant == tenant })
	for _, trial := range append(trials, events[first]) {
		err = s.endpoint.post(ctx, newMessage([][]byte{trial}))
		if err == nil {
			s.lastTaken.Store(&trial)
		}
		if _, refused := errors.AsType[*refusedError](err); !refused && !isCrash(err) {
			return err
		}
	}
	return &deliver.BusyError{Err: fmt.Errorf("%w: %s", deliver.ErrRefusesAll, err.Error())}
}
