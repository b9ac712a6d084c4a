// Package webhook delivers bills as batches of CloudEvents, signed as Standard Webhooks.
package webhook

import (
	"context"
	"crypto/sha256"
	"errors"
	"net/url"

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
	// pages has the answers of each unfinished page, by the id of its first row. Kept rows take turns with new ones.
	pages   map[string]*answers
	page    string // the present one
	answers *answers

	lastTaken takenRow
	size      sizer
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
	r := &Receiver{endpoint: endpoint, pages: map[string]*answers{}}
	r.lastTaken.state, r.lastTaken.address = options.State, sha256.Sum256([]byte(address.String()))
	r.turnTo(nil)
	return r, nil
}

// turnTo makes the rows the present page.
func (r *Receiver) turnTo(rows []bills.Row) {
	const mostPages = 8 // a page may never be tried again, as after a failover
	if len(r.pages) >= mostPages {
		clear(r.pages)
	}
	if r.page = ""; len(rows) > 0 {
		r.page = rows[0].ID
	}
	if r.pages[r.page] == nil {
		r.pages[r.page] = &answers{known: map[string]answer{}}
	}
	r.answers = r.pages[r.page]
}

// SendRows implements deliver.Receiver.
func (r *Receiver) SendRows(ctx context.Context, rows []bills.Row) ([]deliver.Refusal, error) {
	if len(rows) > 0 { // an empty call precedes starting over, after which the row may be in no bill
		if err := r.lastTaken.recall(ctx); err != nil {
			return nil, err
		}
	}
	r.turnTo(rows)
	refusals, err := r.sendRows(ctx, rows)
	return refusals, r.doubt(err)
}

// doubt forgets the refusals of an endpoint that refuses everything, since they say nothing about the events.
func (r *Receiver) doubt(err error) error {
	if errors.Is(err, deliver.ErrRefusesAll) {
		r.answers.forgetFailures()
	}
	return err
}

func (r *Receiver) sendRows(ctx context.Context, rows []bills.Row) ([]deliver.Refusal, error) {
	s := &sending{Receiver: r, rows: rows}
	group, groupCtx := errgroup.WithContext(ctx)
	for _, lane := range intoLanes(rows) {
		group.Go(func() error { return s.noteBusy(s.sendLane(groupCtx, lane)) })
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	if err := s.end(); err != nil {
		return nil, err
	}
	if !s.anyTaken && len(s.refusals) > 0 {
		if err := s.testRefusals(ctx, errors.New(s.refusals[0].Detail)); err != nil {
			return nil, err
		}
	}
	return s.refusals, r.lastTaken.save(ctx)
}

// Commit implements deliver.Receiver. It sends the markers in order.
func (r *Receiver) Commit(ctx context.Context, markers []deliver.Marker, _ string) error {
	if len(markers) > 0 {
		if err := r.lastTaken.recall(ctx); err != nil {
			return err
		}
	}
	s := &sending{Receiver: r}
	refused, err := s.sendMarkers(ctx, markers)
	if err := s.noteBusy(r.doubt(err)); err != nil {
		return err
	}
	if err := s.end(); err != nil {
		return err
	}
	delete(r.pages, r.page)
	if r.turnTo(nil); len(refused) > 0 {
		return refused
	}
	return nil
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
