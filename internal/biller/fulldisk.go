package biller

import (
	"context"
	"time"
)

// Garbage is swept between commits. A backup keeps it from being freed, and may so fill the database's disk. Once the backup has
// ended, the commit that waits needs that room, so a commit that fails or waits for pages frees it meanwhile.

// freeRoomEvery is how long a commit fails or waits between those attempts.
const freeRoomEvery = 2 * time.Second

func (w *writer) freeRoom(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, w.patience)
	defer cancel()
	w.spare()
	if err := w.session.EmptyGarbageBins(ctx); err != nil {
		w.Log.Debug("could not free old pages", "error", err) // the commit tells of a database that fails
	}
}

// askWithRoom is ask for a commit.
func (w *writer) askWithRoom(ctx context.Context, request func(context.Context) error) error {
	freedAt := time.Now()
	return w.ask(ctx, func(try context.Context) error {
		err := request(try)
		if err != nil && try.Err() == nil && time.Since(freedAt) >= freeRoomEvery {
			w.freeRoom(try)
			freedAt = time.Now()
		}
		return err
	})
}

// makingRoom returns a function like that of awaitPages, which may be nil.
func (w *writer) makingRoom(await func(context.Context) error) func(context.Context) error {
	if await == nil {
		return nil
	}
	return func(ctx context.Context) error {
		for {
			awhile, cancel := context.WithTimeout(ctx, freeRoomEvery)
			err := await(awhile)
			if cancel(); err == nil || ctx.Err() != nil {
				return err
			}
			w.freeRoom(ctx)
		}
	}
}
