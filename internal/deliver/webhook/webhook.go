// Package webhook delivers bills as batches of CloudEvents, signed as Standard Webhooks.
package webhook

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"sync"
	"sync/atomic"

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
type Receiver struct {
	endpoint *endpoint
	// answers has, by message id, nil or the *refusedError for each request of the present page that was answered so.
	// A page that fails goes on from there. Otherwise it would never get through an endpoint that limits its rate.
	answers sync.Map
	// lastTaken is the event of a row that the endpoint has taken lately; see testWithRow.
	lastTaken atomic.Pointer[[]byte]
}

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
	refusals, err := r.sendRows(ctx, rows)
	if errors.Is(err, deliver.ErrRefusesAll) { // those refusals say nothing about the rows
		r.forgetRefusals()
	}
	return refusals, err
}

func (r *Receiver) forgetRefusals() {
	for id, answer := range r.answers.Range {
		if answer != nil {
			r.answers.Delete(id)
		}
	}
}

func (r *Receiver) sendRows(ctx context.Context, rows []bills.Row) ([]deliver.Refusal, error) {
	s := &sending{Receiver: r}
	group, groupCtx := errgroup.WithContext(ctx)
	for _, lane := range intoLanes(rows) {
		group.Go(func() error { return s.noteBusy(s.sendLane(groupCtx, lane)) })
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	if err := s.busyError(); err != nil {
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
	s := &sending{Receiver: r}
	post := func(from, to int) error { return s.post(ctx, newMessage(events[from:to])) }
	err = s.noteBusy(s.sendEvents(events, post, func(i int, refusal *refusedError) error {
		return fmt.Errorf("the %s event for %v was refused: %w", envelope.WindowClosed, markers[i].Start, refusal)
	}))
	if busy := s.busyError(); busy != nil {
		return busy
	}
	r.answers.Clear()
	return err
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
