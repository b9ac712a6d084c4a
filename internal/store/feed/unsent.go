package feed

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// Limits on the bytes of all frames that wait for their readers. Neither applies to a registered biller.
const (
	// Above scarceUnsent, a stream has only one frame at a time.
	scarceUnsent = 96 << 20
	// Above maxUnsent, a reader that needs another frame is sent to another replica.
	maxUnsent = 256 << 20

	drainPoll = 5 * time.Millisecond
)

// backlog counts the bytes of the frames that one connection has made and not yet sent.
type backlog struct {
	own atomic.Int64
	all *atomic.Int64 // of every connection
}

func (b *backlog) add(bytes int64) {
	b.own.Add(bytes)
	b.all.Add(bytes)
}

func entryBytes(frame *wire.ReadFrame) (bytes int64) {
	for _, logged := range slices.Concat(frame.Prefaces, frame.Entries) {
		bytes += int64(len(logged.Entry))
	}
	return bytes
}

// awaitRoom returns once the walk may make another frame.
func (b *backlog) awaitRoom(ctx context.Context, w *walk) error {
	if w.biller || b.all.Load() <= scarceUnsent {
		return nil
	}
	w.forget()
	for b.own.Load() > 0 && b.all.Load() > scarceUnsent {
		if !clock.Sleep(ctx, drainPoll) {
			return ctx.Err()
		}
	}
	return nil
}

// checkRoom refuses a frame while too many wait. One host's events are few, and the watermark may wait for a host that reads them.
func (s *server) checkRoom(w *walk) error {
	if w.biller || w.wanted.Host != "" || s.unsent.Load() <= maxUnsent {
		return nil
	}
	return cell.Errorf(cell.Unavailable, "this replica holds %d MiB of frames that its readers have not taken", maxUnsent>>20)
}
