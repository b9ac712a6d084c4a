// Package logqueue keeps a log that nobody reads from stopping the work that it describes.
//
// Lines wait in a bounded queue for one goroutine, which alone can block. When the queue is full,
// new lines are dropped and counted.
package logqueue

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"
)

const (
	maxLines = 1024
	// flushTimeout is how long a process that is ending waits for its log.
	flushTimeout = time.Second
)

var droppedInProcess atomic.Uint64

// Dropped counts the lines that all of this process's queues have dropped.
func Dropped() uint64 { return droppedInProcess.Load() }

// Queue puts out lines in order. It has a goroutine only while lines wait.
type Queue struct {
	direct *slog.Logger // tells of dropped lines, on the queue's goroutine

	mu      sync.Mutex
	waiting []func()
	dropped uint64        // since that was last told
	drained chan struct{} // closed when the goroutine ends; nil if there is none
}

// New returns a queue that tells direct how many lines it has dropped, once lines flow again.
func New(direct *slog.Logger) *Queue { return &Queue{direct: direct} }

func (q *Queue) add(line func()) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.waiting) == maxLines {
		q.dropped++
		droppedInProcess.Add(1)
		return
	}
	q.waiting = append(q.waiting, line)
	if q.drained == nil {
		q.drained = make(chan struct{})
		go q.drain()
	}
}

func (q *Queue) drain() {
	for {
		lines, dropped := q.take()
		if len(lines) == 0 {
			return
		}
		for _, line := range lines {
			line()
		}
		if dropped > 0 {
			q.direct.Warn("log lines were dropped, as the log was not being read", "lines", dropped)
		}
	}
}

// take empties the queue. If it was empty, the goroutine must end.
func (q *Queue) take() (lines []func(), dropped uint64) {
	q.mu.Lock()
	defer q.mu.Unlock()
	lines, dropped = q.waiting, q.dropped
	q.waiting, q.dropped = nil, 0
	if len(lines) == 0 {
		close(q.drained)
		q.drained = nil
	}
	return lines, dropped
}

// Flush waits until the queue is empty, but only briefly.
func (q *Queue) Flush() {
	q.mu.Lock()
	drained := q.drained
	q.mu.Unlock()
	if drained == nil {
		return
	}
	select {
	case <-drained:
	case <-time.After(flushTimeout):
	}
}

// Writer returns a writer that queues each write to w as a line. It never fails.
func (q *Queue) Writer(w io.Writer) io.Writer { return writer{q, w} }

type writer struct {
	queue *Queue
	to    io.Writer
}

func (w writer) Write(p []byte) (int, error) {
	line := bytes.Clone(p)
	w.queue.add(func() { _, _ = w.to.Write(line) }) // there is nowhere to report a failure
	return len(p), nil
}

// Logger returns a logger that queues each record for the one given to New. It is for a caller's
// logger, whose writer is out of reach. A record is formatted later, so its values must not change.
func (q *Queue) Logger() *slog.Logger { return slog.New(handler{q, q.direct.Handler()}) }

type handler struct {
	queue *Queue
	slog.Handler
}

func (h handler) Handle(ctx context.Context, record slog.Record) error {
	record = record.Clone()
	h.queue.add(func() { _ = h.Handler.Handle(ctx, record) }) // slog ignores this error too
	return nil
}

func (h handler) WithAttrs(attrs []slog.Attr) slog.Handler {
	return handler{h.queue, h.Handler.WithAttrs(attrs)}
}

func (h handler) WithGroup(name string) slog.Handler {
	return handler{h.queue, h.Handler.WithGroup(name)}
}
