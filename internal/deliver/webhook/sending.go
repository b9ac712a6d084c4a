package webhook

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"sync"

	"github.com/zeebo/xxh3"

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

	largestTimedOut int // of this call's requests, in bytes, or loneEvent
}

// noteSize records how the endpoint answered a request of some size.
func (s *sending) noteSize(batch message, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch _, timedOut := errors.AsType[*timeoutError](err); {
	case timedOut && batch.events <= 1:
		s.largestTimedOut = max(s.largestTimedOut, loneEvent)
	case timedOut:
		s.largestTimedOut = max(s.largestTimedOut, len(batch.body))
	case err == nil && batch.events > 1:
		s.size.took(len(batch.body))
	}
}

// blameSize counts a failed try against the size that timed out, unless the page got further, as it does under a limit on the rate.
func (s *sending) blameSize() {
	const key = "timeouts"
	if s.progressed {
		s.answers.put(key, answer{})
	}
	if s.progressed || s.largestTimedOut == 0 {
		return
	}
	tries := s.answers.get(key).failures + 1
	if s.answers.put(key, answer{failures: tries}); tries%timeoutsToShrink == 0 {
		s.size.shrink(s.largestTimedOut)
	}
}

// note saves an answer that brings the page nearer to its end.
func (s *sending) note(id string, known answer) {
	s.answers.put(id, known)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.progressed = true
}

// noteBusy keeps a deliver.BusyError for end, so that the other lanes go on. It returns any other error.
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

// end returns the error that noteBusy has kept, if any. Every lane must have ended.
func (s *sending) end() error {
	if s.busy == nil {
		return nil
	}
	s.blameSize()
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
	var send func(from, end int) error
	send = func(from, end int) error {
		for from < end {
			count, err := s.postFirst(events[from:end], func(count int) error { return post(from, from+count) })
			refusal, wasRefused := errors.AsType[*refusedError](err)
			switch {
			case err == nil:
				s.mu.Lock()
				s.anyTaken = true
				s.mu.Unlock()
			case !wasRefused:
			case count == 1:
				err = refused(from, refusal)
			default:
				if err = send(from, from+count/2); err == nil {
					err = send(from+count/2, from+count)
				}
			}
			if err != nil {
				return err
			}
			from += count
		}
		return nil
	}
	for from, to := range batches(events) {
		if err := send(from, to); err != nil {
			return err
		}
	}
	return nil
}

// postFirst posts as many of a batch's first events as the sizer allows, and returns their count.
// A later try cuts the batch at the same place only if the endpoint took or refused them.
func (s *sending) postFirst(batch [][]byte, post func(count int) error) (int, error) {
	key := fmt.Sprint("cut ", xxh3.Hash128(batch[0]), len(batch))
	if count := s.answers.get(key).events; count > 0 {
		return count, post(count)
	}
	count := s.size.fitting(batch)
	err := post(count)
	if err == nil || isRefusal(err) {
		s.answers.put(key, answer{stage: answered, refusal: err, events: count})
	}
	if err == nil && count < len(batch) {
		s.size.tookCut()
	}
	return count, err
}

// batches yields the bounds of consecutive runs of events that fit in a request.
func batches(events [][]byte) iter.Seq2[int, int] {
	return func(yield func(from, to int) bool) {
		for from, to := 0, 0; from < len(events); from = to {
			if to += fitting(events[from:], batchBytes); !yield(from, to) {
				return
			}
		}
	}
}
