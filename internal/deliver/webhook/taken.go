package webhook

import (
	"context"
	"crypto/sha256"
	"sync/atomic"
	"time"

	"github.com/larchpoint/plimsoll/internal/deliver/state"
)

// takenRow is the event of a row that the endpoint has taken lately, with which to test the endpoint.
// The state has a copy for the next run, whose first row may be a bad one.
type takenRow struct {
	atomic.Pointer[[]byte]

	state   *state.Store      // nil to keep no copy
	address [sha256.Size]byte // hashed, since it may hold a token
	saved   *[]byte
	savedAt time.Time
}

func (t *takenRow) recall(ctx context.Context) error {
	if t.state == nil || t.Load() != nil {
		return nil
	}
	event, err := t.state.Taken(ctx, t.address[:])
	if len(event) > 0 {
		t.saved = &event
		t.Store(t.saved)
	}
	return err
}

// save writes at most once a minute, since any row that was taken will do.
func (t *takenRow) save(ctx context.Context) error {
	event := t.Load()
	if t.state == nil || event == t.saved || time.Since(t.savedAt) < time.Minute {
		return nil
	}
	if err := t.state.SaveTaken(ctx, t.address[:], *event); err != nil {
		return err
	}
	t.saved, t.savedAt = event, time.Now()
	return nil
}
