package webhook

import "sync"

// An endpoint may need longer for a whole batch than its gateway or requestTimeout allows, so batches that time out are cut.
// An outage or a limit on the rate looks the same, so a limit on size is only ever a guess. It is dropped at the first
// success, and lasts longer each time that the timeouts lead back to it.

const (
	// timeoutsToShrink is how many tries of a page must time out. One may be chance, and its retry keeps the requests' ids.
	timeoutsToShrink = 2
	// mostPatience is the most batches that are cut before whole ones are tried again.
	mostPatience = 4096
	// loneEvent stands for the size of a request that cannot be cut.
	loneEvent = 1
)

// timeoutError is a failure that a smaller request might have avoided.
type timeoutError struct{ error }

// sizer guesses how large a batch the endpoint takes in time.
type sizer struct {
	mu       sync.Mutex
	limit    int // in bytes, or 0 for none
	worked   int // the last limit under which a cut batch was taken
	cuts     int // taken under the present limit
	patience int // the limit is dropped after more cuts than this
}

// fitting returns how many of a batch's first events to send together.
func (s *sizer) fitting(events [][]byte) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.limit == 0 {
		return len(events)
	}
	return fitting(events, s.limit)
}

// shrink halves a size that keeps timing out. If that size has worked or cannot be halved, the cause may be another, so the search begins again.
func (s *sizer) shrink(size int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch s.limit, s.cuts = size/2, 0; {
	case size <= s.worked, size == loneEvent:
		s.limit, s.worked, s.patience = 0, 0, 0
	case s.worked > 0:
		s.limit = min(s.limit, 2*s.worked)
	}
}

// tookCut notes that the endpoint took a part of a batch.
func (s *sizer) tookCut() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.limit == 0 {
		return
	}
	if s.limit == 2*s.worked { // the guess was too low
		s.patience = 0
	}
	if s.worked, s.cuts = s.limit, s.cuts+1; s.cuts > s.patience {
		s.limit, s.patience = 0, min(max(8*s.patience, lanes), mostPatience)
	}
}

// took notes the size of any request that the endpoint took.
func (s *sizer) took(size int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if size > 2*s.worked { // the guess was wrong
		s.worked, s.patience = 0, 0
	}
}

// fitting returns how many of the first events fit in a request of so many bytes. The first always does.
func fitting(events [][]byte, limit int) int {
	size := len("[") // each event is followed by a comma, or by the closing bracket
	for i, event := range events {
		if size += len(event) + len(","); size > limit && i > 0 {
			return i
		}
	}
	return len(events)
}
