package replica

import (
	"context"
	"time"

	"github.com/larchpoint/plimsoll/internal/store/catalog"
	"github.com/larchpoint/plimsoll/internal/store/seglog"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

const (
	indexEvery = 250 * time.Millisecond
	// Indexing reads a backlog again, so it waits this long after one, while billers finish with it.
	indexAfterBurst = 10 * time.Second
)

// Index is the catalogs of the log's finished segments.
func (r *Replica) Index() *catalog.Index { return r.index }

// indexSegments gives each segment that is in its final form a catalog, until the replica stops.
// It rests for as long as it has worked, so it takes at most half a core.
func (r *Replica) indexSegments(ctx context.Context) {
	client := supplyClient{net: r.cfg.Net}
	defer client.close()
	r.index.Borrow = func(s seglog.Segment) []byte { return r.borrowCatalog(ctx, &client, s) }
	for pause := indexEvery; r.sleep(pause) == nil; {
		began := time.Now()
		rest := func() error {
			err := r.sleep(time.Since(began))
			for err == nil && r.final.Load() == 0 {
				err = r.sleep(indexEvery)
			}
			began = time.Now()
			return err
		}
		more, err := r.index.Step(r.final.Load(), r.Identity().Window, rest)
		if err != nil && !r.noteDamage(err) && !disk.IsFull(err) && r.sleep(0) == nil {
			r.cfg.Log.Warn("a segment could not be indexed, so searches will read it", "error", err)
		}
		if pause = r.cfg.Net.Beat().Until(indexEvery); more && err == nil {
			pause = time.Since(began)
		}
	}
}

// sleep fails once the replica has stopped.
func (r *Replica) sleep(d time.Duration) error {
	select {
	case <-r.stopped:
	case <-time.After(d):
	}
	select {
	case <-r.stopped:
		return r.errStopped()
	default:
		return nil
	}
}
