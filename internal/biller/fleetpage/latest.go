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
	came    chan struct{} // closed at the first answer to the question under way
	pending chan struct{} // closed when the question under way ends; nil if there is none
}

// get asks again if that is due, and waits for the answer promptly. With no recent one to fall back on,
// it waits as long as a first answer may take. It reports whether the one that it returns is recent.
func (l *latest[T]) get(ctx context.Context) (value T, recent bool) {
	if pending, came := l.refresh(); pending != nil {
		await(ctx, pending, promptly)
		if _, recent := l.last(); !recent {
			await(ctx, came, patience)
		}
	}
	return l.last()
}

// peek is get for a caller that asks often. It waits only if there is no recent answer, or if the last answer is
// old because nobody has asked since.
func (l *latest[T]) peek(ctx context.Context) T {
	l.mu.Lock()
	age, isIdle := time.Since(l.at), l.pending == nil
	l.mu.Unlock()
	if age >= usableFor || isIdle && age > 2*askEvery {
		l.get(ctx)
	} else {
		l.refresh()
	}
	value, _ := l.last()
	return value
}

func await(ctx context.Context, done <-chan struct{}, longest time.Duration) {
	select {
	case <-done:
	case <-ctx.Done():
	case <-time.After(longest):
	}
}

func (l *latest[T]) last() (value T, recent bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.value, time.Since(l.at) < usableFor
}

func (l *latest[T]) refresh() (pending, came <-chan struct{}) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.pending == nil && time.Since(l.at) > askEvery {
		answered := make(chan struct{})
		l.pending, l.came = make(chan struct{}), answered
		tell := sync.OnceFunc(func() { close(answered) })
		go func() {
			l.ask(func(value T) { l.set(value); tell() })
			l.mu.Lock()
			defer l.mu.Unlock()
			close(l.pending)
			l.pending = nil
		}()
	}
	return l.pending, l.came
}

func (l *latest[T]) set(value T) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.value, l.at = value, time.Now()
}
