package rescue

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"
)

const (
	// windDown is how long a step has to end by itself, once its time is up.
	windDown = outputDelay + time.Second
	// maxHung limits the steps that are left behind for one target, each of which keeps a thread.
	maxHung = 8
)

var errHung = errors.New("it did not end when its time was up, as when a disk hangs, and was left behind")

// steps runs the parts of attempts. A read of a disk that hangs cannot be interrupted, nor can a program
// that waits for one be killed, so a step that outlasts its time is left behind.
type steps struct {
	mu      sync.Mutex
	running map[target]int
}

// ending is what a step came to: an outcome, or else an answer to act on.
type ending struct {
	outcome outcome
	err     error
	answer  answer
}

// within returns what step does, or errHung soon after the timeout or the end of ctx.
func (s *steps) within(ctx context.Context, t target, timeout time.Duration, step func(context.Context) ending) ending {
	if s.add(t, 1) > maxHung {
		s.add(t, -1)
		return ending{outcome: timedOut, err: fmt.Errorf("%d earlier attempts still hang: detach the disk, or restart the rescuer", maxHung)}
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	done := make(chan ending, 1)
	go func() {
		defer s.add(t, -1)
		done <- step(ctx)
	}()
	select {
	case e := <-done:
		return e
	case <-ctx.Done():
	}
	select {
	case e := <-done:
		return e
	case <-time.After(windDown):
		return ending{outcome: timedOut, err: errHung}
	}
}

// add changes the count of a target's steps, and returns it.
func (s *steps) add(t target, n int) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	n += s.running[t]
	if s.running[t] = n; n == 0 {
		delete(s.running, t)
	}
	return n
}
