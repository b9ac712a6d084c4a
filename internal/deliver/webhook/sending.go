package webhook

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"sync"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/internal/deliver"
	"github.com/larchpoint/plimsoll/internal/deliver/envelope"
)

// sending is one call of SendRows or Commit.
type sending struct {
	*Receiver
	rows []bills.Row // the page's

	mu         sync.Mutex
	anyTaken   bool
	progressed bool               // this call has added to answers
	busy       *deliver.BusyError // the failure that asks for the longest pause
	refusals   []deliver.Refusal
}

// note saves an answer that brings the page nearer to its end.
func (s *sending) note(id string, known answer) {
	s.answers.put(id, known)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.progressed = true
}

// noteBusy keeps a deliver.BusyError for busyError, so that the other lanes go on. It returns any other error.
func (s *sending) noteBusy(err error) error {
	busy, ok := errors.AsType[*deliver.BusyError](err)
	if !ok {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.busy == nil || busy.Pause > s.busy.Pause {
		s.busy = busy
	}
	return nil
}

// busyError returns the error that noteBusy has kept, if any. Every lane must have ended.
func (s *sending) busyError() error {
	if s.busy == nil {
		return nil
	}
	s.busy.Progressed = s.progressed
	return s.busy
}

func (s *sending) sendLane(ctx context.Context, rows []*bills.Row) error {
	events := make([][]byte, len(rows))
	var scratch []byte
	for i, row := range rows {
		scratch = envelope.AppendRow(scratch[:0], row)
		events[i] = bytes.Clone(scratch)
	}
	post := func(from, to int) error {
		err := s.post(ctx, newMessage(events[from:to]))
		if err == nil {
			s.lastTaken.Store(new(events[from]))
		}
		return err
	}
	return s.sendEvents(events, post, func(i int, refusal *refusedError) error {
		s.mu.Lock()
		s.refusals = append(s.refusals, deliver.Refusal{ID: rows[i].ID, Code: fmt.Sprint("http_", refusal.status), Detail: refusal.Error()})
		doubtful := !s.anyTaken && len(s.refusals) == doubtAfter
		s.mu.Unlock()
		if doubtful {
			return s.testRefusals(ctx, refusal)
		}
		return nil
	})
}

func (s *sending) sendMarkers(ctx context.Context, markers []deliver.Marker) (refused deliver.RefusedMarkers, err error) {
	events := make([][]byte, len(markers))
	for i, marker := range markers {
		if events[i], err = envelope.Marker(marker, batchBytes-len("[]")); err != nil {
			return nil, err
		}
	}
	post := func(from, to int) error {
		err := s.post(ctx, newMessage(events[from:to]))
		if !isRefusal(err) || to-from > 1 {
			return err
		}
		shortest, err := envelope.Marker(markers[from], 0) // the endpoint's limit may be lower
		if err != nil {
			return err
		}
		return s.post(ctx, newMessage([][]byte{shortest}))
	}
	refused = deliver.RefusedMarkers{}
	var last error
	err = s.sendEvents(events, post, func(i int, refusal *refusedError) error {
		refused[markers[i].Start], last = refusal.Error(), refusal
		return nil
	})
	if err == nil && last != nil && !s.anyTaken {
		err = s.testRefusals(ctx, last)
	}
	return refused, err
}

// sendEvents posts events in order. It halves a batch that is refused, and calls refused with the index of each event that is refused alone.
func (s *sending) sendEvents(events [][]byte, post func(from, to int) error, refused func(int, *refusedError) error) error {
	var send func(from, to int) error
	send = func(from, to int) error {
		err := post(from, to)
		refusal, wasRefused := errors.AsType[*refusedError](err)
		switch {
		case err == nil:
			s.mu.Lock()
			defer s.mu.Unlock()
			s.anyTaken = true
			return nil
		case !wasRefused:
			return err
		case to-from == 1:
			return refused(from, refusal)
		}
		middle := (from + to) / 2
		if err := send(from, middle); err != nil {
			return err
		}
		return send(middle, to)
	}
	for from, to := range batches(events) {
		if err := send(from, to); err != nil {
			return err
		}
	}
	return nil
}

// batches yields the bounds of consecutive runs of events that fit in a request.
func batches(events [][]byte) iter.Seq2[int, int] {
	return func(yield func(from, to int) bool) {
		from, size := 0, len("[") // each event is followed by a comma, or by the closing bracket
		for i, event := range events {
			if size += len(event) + len(","); size > batchBytes && i > from {
				if !yield(from, i) {
					return
				}
				from, size = i, len("[")+len(event)+len(",")
			}
		}
		if from < len(events) {
			yield(from, len(events))
		}
	}
}
