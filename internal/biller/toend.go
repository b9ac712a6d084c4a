package biller

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/reader"
)

// streamer is the part of a cell that readToEnd uses.
type streamer interface {
	Watermark(context.Context) (cell.Watermark, error)
	stream(ctx context.Context, options reader.StreamOptions, visit func(*reader.Page) error) error
}

var errUnopened = errors.New("the stream has not opened")

// readToEnd reads a stream that does not follow. A recovered cell opens none until its watermark is back, and
// may have no room to get there while this biller waits. So after patience it follows the cell instead,
// which is enough for a visit that finds what it looks for.
func readToEnd(ctx context.Context, c streamer, options reader.StreamOptions, patience time.Duration, visit func(*reader.Page) error) error {
	first, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(patience, func() { cancel(errUnopened) })
	defer timer.Stop()
	opened := false
	err := c.stream(first, options, func(page *reader.Page) error {
		if opened = opened || timer.Stop(); !opened {
			return errUnopened
		}
		return visit(page)
	})
	if opened || timer.Stop() || ctx.Err() != nil {
		return err
	}
	return followToEnd(ctx, c, options, visit)
}

// followToEnd gives io.EOF once it has passed a cursor at which the cell has shown its watermark.
func followToEnd(ctx context.Context, c streamer, options reader.StreamOptions, visit func(*reader.Page) error) error {
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var mu sync.Mutex
	var at, end cell.Cursor
	note := func(which *cell.Cursor, cursor cell.Cursor) {
		mu.Lock()
		defer mu.Unlock()
		if *which = cursor; !end.IsZero() && at.Life == end.Life && at.Compare(end) >= 0 {
			cancel(io.EOF)
		}
	}
	asking.Go(func() {
		for ctx.Err() == nil { // again after an answer too, as the cell may be recovered once more
			if w, err := c.Watermark(ctx); err == nil && w.Cursor.Life != end.Life {
				note(&end, w.Cursor)
			}
			clock.Sleep(ctx, time.Second)
		}
	})
	options.Follow = true
	err := c.stream(ctx, options, func(page *reader.Page) error {
		cursor := page.Cursor // the visit may release the page
		if err := visit(page); err != nil {
			return err
		}
		note(&at, cursor)
		return nil
	})
	if ctx.Err() != nil && errors.Is(err, context.Canceled) {
		return context.Cause(ctx)
	}
	return err
}
