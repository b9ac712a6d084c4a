package webhook

import (
	"errors"
	"sync"
)

// An endpoint may need longer for a full batch than its gateway or requestTimeout allows. Batches then get smaller, and slowly grow back.

// timeoutsToShrink is how often a batch must time out. Once may be chance, and its retry keeps the request's id.
const timeoutsToShrink = 2

// timeoutError is a failure that a smaller request might have avoided.
type timeoutError struct{ error }

// errTooLarge stands for the refusal of a batch that is halved without being sent.
var errTooLarge = &refusedError{error: errors.New("a batch of this size has timed out")}

// sizer knows how large a batch the endpoint takes in time.
type sizer struct {
	mu    sync.Mutex
	limit int // in bytes, or 0 for batchBytes
}

func (s *sizer) allows(batch message) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return batch.events <= 1 || s.limit == 0 || len(batch.body) <= s.limit
}

// timedOut takes note of a batch that has timed out so many times.
func (s *sizer) timedOut(batch message, times int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if batch.events > 1 && times >= timeoutsToShrink {
		s.limit = len(batch.body) * 2 / 3
	}
}

func (s *sizer) taken() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.limit += s.limit / 128; s.limit >= batchBytes {
		s.limit = 0
	}
}
