// Package webhook delivers bills as batches of CloudEvents, signed as Standard Webhooks.
package webhook

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"net/url"
	"sync"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/internal/deliver"
	"github.com/larchpoint/plimsoll/internal/deliver/envelope"
)

const (
	// lanes is the most requests in flight. A tenant's rows all go in one lane, and so in order.
	lanes = 16
	// batchBytes limits a request, unless it has a single event. Express takes 100 KiB by default.
	batchBytes = 96 << 10
	// doubtAfter is how many rows may be refused, with none taken, before the endpoint itself is tested.
	doubtAfter = 1000
)

// Receiver is a deliver.Receiver for one URL.
type Receiver struct{ endpoint *endpoint }

// Open returns the receiver for a URL from ParseURL. It connects to nothing. A dry run needs no secret, but checks any that is given.
func Open(address *url.URL, options deliver.Options) (deliver.Receiver, error) {
	endpoint, err := newEndpoint(address, options.Secret)
	switch {
	case options.DryRun != nil && (err == nil || options.Secret == ""):
		return envelope.NewPrinter(options.DryRun), nil
	case err != nil:
		return nil, err
	}
	return &Receiver{endpoint: endpoint}, nil
}

// SendRows implements deliver.Receiver.
func (r *Receiver) SendRows(ctx context.Context, rows []bills.Row) ([]deliver.Refusal, error) {
	s := &sending{endpoint: r.endpoint}
	group, groupCtx := errgroup.WithContext(ctx)
	for _, lane := range intoLanes(rows) {
		group.Go(func() error { return s.sendLane(groupCtx, lane) })
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	if !s.anyTaken && len(s.refusals) > 0 {
		if err := s.testEndpoint(ctx); err != nil {
			return nil, err
		}
	}
	return s.refusals, nil
}

// Commit implements deliver.Receiver. It sends the markers in order, and a marker that is refused is a failure.
func (r *Receiver) Commit(ctx context.Context, markers []deliver.Marker, _ string) (err error) {
	events := make([][]byte, len(markers))
	for i, marker := range markers {
		if events[i], err = envelope.Marker(marker); err != nil {
			return err
		}
	}
	s := &sending{endpoint: r.endpoint}
	return s.sendEvents(ctx, events, func(i int, refusal *refusedError) error {
		return fmt.Errorf("the %s event for %v was refused: %w", envelope.WindowClosed, markers[i].Start, refusal)
	})
}

// Close implements deliver.Receiver.
func (r *Receiver) Close() error {
	r.endpoint.client.CloseIdleConnections()
	return nil
}

// intoLanes divides rows by tenant. A small page gets few lanes, so that its requests are not tiny.
func intoLanes(rows []bills.Row) [][]*bills.Row {
	const rowsPerLane = 100
	divided := make([][]*bills.Row, min(1+len(rows)/rowsPerLane, lanes))
	for i := range rows {
		lane := xxh3.HashString(rows[i].Tenant) % uint64(len(divided))
		divided[lane] = append(divided[lane], &rows[i])
	}
	return divided
}

// sending is one call of SendRows or Commit.
type sending struct {
	endpoint *endpoint

	mu       sync.Mutex
	anyTaken bool
	refusals []deliver.Refusal
}

func (s *sending) sendLane(ctx context.Context, rows []*bills.Row) error {
	events := make([][]byte, len(rows))
	var scratch []byte
	for i, row := range rows {
		scratch = envelope.AppendRow(scratch[:0], row)
		events[i] = bytes.Clone(scratch)
	}
	return s.sendEvents(ctx, events, func(i int, refusal *refusedError) error {
		s.mu.Lock()
		s.refusals = append(s.refusals, deliver.Refusal{ID: rows[i].ID, Code: fmt.Sprint("http_", refusal.status), Detail: refusal.Error()})
		doubtful := !s.anyTaken && len(s.refusals) == doubtAfter
		s.mu.Unlock()
		if doubtful {
			return s.testEndpoint(ctx)
		}
		return nil
	})
}

// sendEvents posts events in order. It halves a batch that is refused, and calls refused with the index of each event that is refused alone.
func (s *sending) sendEvents(ctx context.Context, events [][]byte, refused func(int, *refusedError) error) error {
	var send func(from, to int) error
	send = func(from, to int) error {
		err := s.endpoint.post(ctx, events[from:to])
		refusal, isRefusal := errors.AsType[*refusedError](err)
		switch {
		case err == nil:
			s.mu.Lock()
			defer s.mu.Unlock()
			s.anyTaken = true
			return nil
		case !isRefusal:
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

// testEndpoint posts an empty batch. Many endpoints answer a wrong signature with 400, which must not set every row aside.
func (s *sending) testEndpoint(ctx context.Context) error {
	err := s.endpoint.post(ctx, nil)
	if _, refused := errors.AsType[*refusedError](err); refused {
		return fmt.Errorf("%w, even an empty batch, as when it has another secret: %w", deliver.ErrRefusesAll, err)
	}
	return err
}

// batches yields the bounds of consecutive runs of events that fit in a request.
func batches(events [][]byte) iter.Seq2[int, int] {
	return func(yield func(from, to int) bool) {
		from, size := 0, 0
		for i, event := range events {
			if size += len(event) + len(","); size > batchBytes && i > from {
				if !yield(from, i) {
					return
				}
				from, size = i, len(event)+len(",")
			}
		}
		if from < len(events) {
			yield(from, len(events))
		}
	}
}
