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
	"github.com/larchpoint/plimsoll/internal/deliver/envelope"
)

// An event is blamed for a failure only if the endpoint takes something else. Each step of that proof is
// noted in the page's answers, so that it goes on after a pause, as an endpoint that limits its rate demands.

const (
	trialRows = 8 // of the page, with which one try tests the endpoint
	// trialFailures is how often a trial may fail before the next is made. A single failure may be for the rate.
	trialFailures = 3
)

// crashError is a 500 with no Retry-After. An endpoint gives that when its own database is down, and
// also when one row makes its handler throw, as for an unknown customer.
type crashError struct{ error }

func isCrash(err error) bool {
	_, crashed := errors.AsType[*crashError](err)
	return crashed
}

func isRefusal(err error) bool {
	_, refused := errors.AsType[*refusedError](err)
	return refused
}

// post sends a batch, unless the endpoint has taken or refused it already. A crash counts as
// a refusal only if the endpoint then takes some row, and crashes on the batch again.
func (s *sending) post(ctx context.Context, batch message) error {
	for {
		known := s.answers.get(batch.id)
		switch known.stage {
		case answered:
			return known.refusal
		case crashed:
			if err := s.testEndpoint(ctx, s.rowTrials(), known.refusal); err != nil {
				return err
			}
			s.note(batch.id, answer{stage: suspected})
			continue
		}
		err := s.endpoint.post(ctx, batch)
		s.noteSize(batch, err)
		switch {
		case err == nil:
			s.note(batch.id, answer{stage: answered})
		case isRefusal(err):
			s.note(batch.id, answer{stage: answered, refusal: err})
		case !isCrash(err):
			return err
		case known.stage == suspected:
			s.note(batch.id, answer{stage: answered, refusal: &refusedError{error: err, status: http.StatusInternalServerError}})
		default:
			s.answers.put(batch.id, answer{stage: crashed, refusal: err})
		}
	}
}

// rowTrials returns the last row that was taken, and the first rows of some tenants in the page. An empty
// batch would say nothing about a crash, since it needs no database.
func (s *sending) rowTrials() []message {
	var firsts []*bills.Row
	seen := map[string]bool{}
	for i := range s.rows {
		if row := &s.rows[i]; !seen[row.Tenant] {
			firsts, seen[row.Tenant] = append(firsts, row), true
		}
	}
	// The last is always tried, since it may have come after all the others had failed.
	rand.Shuffle(max(len(firsts)-1, 0), func(i, j int) { firsts[i], firsts[j] = firsts[j], firsts[i] })
	trials := s.repeatTrial()
	for _, row := range slices.Backward(firsts[max(len(firsts)-trialRows, 0):]) {
		trials = append(trials, newMessage([][]byte{envelope.AppendRow(nil, row)}))
	}
	// If the endpoint has never taken a row, only a later row can show that it works. That row then comes before its turn.
	if len(s.rows) > len(firsts) && s.lastTaken.Load() == nil {
		trials = append(trials, newMessage([][]byte{envelope.AppendRow(nil, &s.rows[len(s.rows)-1])}))
	}
	return trials
}

func (s *sending) repeatTrial() []message {
	if taken := s.lastTaken.Load(); taken != nil {
		return []message{newMessage([][]byte{*taken})}
	}
	return nil
}

// testRefusals is for when nothing has been taken. Many endpoints answer a wrong signature with 400, which must not set every row aside.
func (s *sending) testRefusals(ctx context.Context, refusal error) error {
	const proof = "refusals"
	if s.answers.get(proof).stage == answered {
		return nil
	}
	err := s.testEndpoint(ctx, append([]message{newMessage(nil)}, s.repeatTrial()...), refusal)
	if err == nil {
		s.note(proof, answer{stage: answered, refusal: refusal})
	}
	return err
}

// testEndpoint returns nil once the endpoint takes one of the trials, and otherwise fails with the doubted reply.
func (s *sending) testEndpoint(ctx context.Context, trials []message, doubted error) error {
	for _, trial := range trials {
		key := "trial " + trial.id
		failures := s.answers.get(key).failures
		if failures >= trialFailures {
			continue
		}
		err := s.endpoint.post(ctx, trial)
		switch {
		case err == nil:
			if event := trial.body[1 : len(trial.body)-1]; len(event) > 0 {
				s.lastTaken.Store(&event)
			}
			s.answers.put(key, answer{})
			return nil
		case isRefusal(err), isCrash(err):
			s.answers.put(key, answer{failures: trialFailures})
		default:
			s.answers.put(key, answer{failures: failures + 1})
			return err
		}
	}
	return &deliver.BusyError{Err: fmt.Errorf("%w, as when it is down or has another secret: %s", deliver.ErrRefusesAll, doubted.Error())}
}
