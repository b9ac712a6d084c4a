// Package ahead fetches the next item of a sequence while the caller works on the present item.
package ahead

import (
	"context"
	"iter"
	"sync"
)

// Read yields what next returns, call after call. It calls next on another goroutine, which ends with the
// loop. The first error is the last thing that it yields, and the end of ctx is such an error.
func Read[T any](ctx context.Context, next func(context.Context) (T, error)) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		var fetching sync.WaitGroup
		defer fetching.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var failure error
		items := make(chan T)
		fetching.Go(func() {
			failure = send(ctx, next, items)
			close(items)
		})
		for item := range items {
			if !yield(item, nil) {
				return
			}
		}
		yield(*new(T), failure)
	}
}

func send[T any](ctx context.Context, next func(context.Context) (T, error), items chan<- T) error {
	for {
		item, err := next(ctx)
		if err != nil {
			return err
		}
		select {
		case items <- item:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// Pages is Read for items that decode into pages, which it does on the caller's goroutine. It skips the empty pages.
func Pages[T any, P interface{ Empty() bool }](ctx context.Context, next func(context.Context) (T, error), decode func(T) (P, error)) iter.Seq2[P, error] {
	return func(yield func(P, error) bool) {
		for item, err := range Read(ctx, next) {
			var page, none P
			if err == nil {
				page, err = decode(item)
			}
			if err != nil {
				yield(none, err)
				return
			}
			if !page.Empty() && !yield(page, nil) {
				return
			}
		}
	}
}
