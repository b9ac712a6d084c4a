package fleetpage

import (
	"context"
	"sync"
	"time"
)

const (
	// askEvery is how often a question is asked, however many look at the page. While none does, it is not asked.
	askEvery = 500 * time.Millisecond
	// usableFor is how old an answer may be. A question has less time than that.
	usableFor = 6 * time.Second
)

// latest is the last answer to a question that may be slow.
type latest[T any] struct {
	// ask may answer more than once, the better answer later.
	ask func(answer func(T))

	mu      sync.Mutex
	value   T
	at      time.Time     // when it came
	pending chan struct{} // closed when the question under way ends; nil if there is none
}

// get asks again if that is due, and waits for the answer until ctx ends. It reports whether the one that it returns is recent.
func (l *latest[T]) get(ctx context.Context) (value T, recent bool) {
	if pending := l.refresh(); pending != nil {
		select {
		case <-pending:
		case <-ctx.Done():
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.value, time.Since(l.at) < usableFor
}

func (l *latest[T]) refresh() <-chan struct{} {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.pending == nil && time.Since(l.at) > askEvery {
		l.pending = make(chan struct{})
		go func() {
			l.ask(l.set)
			l.mu.Lock()
			defer l.mu.Unlock()
			close(l.pending)
			l.pending = nil
		}()
	}
	return l.pending
}

func (l *latest[T]) set(value T) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.value, l.at = value, time.Now()
}
