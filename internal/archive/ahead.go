package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/archive/bucket"
	"github.com/larchpoint/plimsoll/internal/format/backup"
)

const (
	// windowsAhead is how many windows are prepared at once. Most of a small window's time goes in waiting for replies.
	windowsAhead = 8
	// mostEventsAhead is the size up to which a prepared window's file is kept in memory.
	mostEventsAhead = 2000
)

// prepared is what is read of a window before it is written.
type prepared struct {
	at       time.Time
	found    []bucket.Object
	manifest cell.Manifest
	file     []byte // nil unless the window is small, and new to the archive
	fileErr  error  // why such a window has no file, which matters unless the archive has its events elsewhere
	err      error
}

// saveSealed archives the windows that a checkpoint has sealed. It prepares several at once, and writes them in
// order, so that a kill leaves no gap.
func (t *windowTask) saveSealed(ctx context.Context, cp *backup.Checkpoint) error {
	var preparing sync.WaitGroup
	defer preparing.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sealed := func(start event.Time) bool { return start.Add(cp.Window) <= cp.Watermark }
	waiting := map[event.Time]chan prepared{}
	for ahead := t.next; sealed(t.next); t.next = t.next.Add(cp.Window) {
		if t.archived[t.next] {
			t.extent = t.extent.with(extent{t.next, t.next.Add(cp.Window)})
			continue
		}
		for ahead = max(ahead, t.next); sealed(ahead) && len(waiting) < windowsAhead; ahead = ahead.Add(cp.Window) {
			if start := ahead; !t.archived[start] {
				result := make(chan prepared, 1)
				waiting[start] = result
				preparing.Go(func() { result <- t.prepare(ctx, start) })
			}
		}
		p := <-waiting[t.next]
		delete(waiting, t.next)
		if p.fileErr == nil && time.Since(p.at) > t.patience { // it waited behind a large window, and another archiver or a recovery may have acted since
			p = t.prepare(ctx, t.next)
		}
		if err := t.save(ctx, t.next, cp, p); err != nil {
			return fmt.Errorf("the window at %s: %w", t.next, err)
		}
	}
	return nil
}

func (t *windowTask) prepare(ctx context.Context, start event.Time) (p prepared) {
	p.at = time.Now()
	p.found, p.err = t.archive.listPlaced(ctx, t.archive.windowPrefix(start))
	if p.err != nil {
		return p
	}
	p.manifest, p.err = ask(ctx, func(ctx context.Context) (cell.Manifest, error) { return t.Reader.ResealedWindow(ctx, start) })
	if p.err == nil && !p.manifest.Sealed {
		p.err = errors.New("it is no longer sealed, as the cell was recovered")
	}
	if p.err != nil || len(p.found) > 0 || p.manifest.Events == 0 || p.manifest.Events > mostEventsAhead {
		return p
	}
	var file bytes.Buffer
	if p.fileErr = t.export(ctx, p.manifest, &file); p.fileErr == nil {
		p.file = file.Bytes()
	}
	return p
}
