package archive

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"github.com/larchpoint/plimsoll/internal/archive/bucket"
	"github.com/larchpoint/plimsoll/internal/format/backup"
)

// listEvery is how long the catalog is trusted. Listing a long log takes many requests.
const listEvery = 10 * time.Minute

// checkpointTask keeps a recent checkpoint in the archive, with the log that leads to it.
type checkpointTask struct {
	*Archiver
	catalog  *catalog // it may lack what another archiver has written, and have what that has deleted
	listedAt time.Time
	needed   uint64 // by the last checkpoint
}

func (t *checkpointTask) step(ctx context.Context) error {
	takenAt := time.Now()
	query := url.Values{"reader": {t.Name}, "retain": {t.Retain.String()}}
	cp, data, err := fetch(ctx, t.Archiver, "/v1/backup/checkpoint?"+query.Encode(), backup.DecodeCheckpoint)
	if err != nil {
		return err
	}
	// Another archiver may have deleted what was not needed before.
	if t.catalog == nil || cp.Needed < t.needed || time.Since(t.listedAt) > listEvery {
		if t.catalog, err = t.archive.readCatalog(ctx); err != nil {
			return err
		}
		t.listedAt = time.Now()
	}
	t.needed = cp.Needed
	if err := t.saveLog(ctx, cp); err != nil {
		return err
	}
	if err := bucket.PutBytes(ctx, t.Bucket, t.archive.checkpointsDir()+nameOf(cp).String(), data); err != nil {
		return err
	}
	t.catalog.addCheckpoint(nameOf(cp))
	t.metrics.takenAt.Store(&takenAt)
	select {
	case <-t.saved:
	default:
	}
	t.saved <- cp
	return t.prune(ctx)
}

// saveLog fills the gaps in what a checkpoint needs, and between that and the archive's earlier log.
func (t *checkpointTask) saveLog(ctx context.Context, cp *backup.Checkpoint) error {
	from := cp.Needed
	if had := t.catalog.pieces(cp, 1); len(had) > 0 {
		from = min(from, max(had[len(had)-1].last+1, cp.Oldest, cp.Retained))
	}
	for {
		first, last, found := t.catalog.firstGap(cp, from)
		if !found {
			return nil
		}
		s, data, err := fetch(ctx, t.Archiver, fmt.Sprintf("/v1/backup/log?first=%d&last=%d", first, last), backup.DecodeStretch)
		if err != nil {
			return err
		}
		if s.Life != cp.Life {
			return errors.New("the cell has just been recovered")
		}
		name := stretchName{s.First, s.Last(), s.Life}
		if err := bucket.PutBytes(ctx, t.Bucket, t.archive.logDir()+name.String(), data); err != nil {
			return err
		}
		t.catalog.addStretch(name)
		from = name.last + 1
	}
}

// prune deletes checkpoints before the stretches that they stand on. What it fails to delete, it finds
// again in the next listing.
func (t *checkpointTask) prune(ctx context.Context) error {
	expired := t.catalog.expire()
	for _, name := range expired.checkpoints {
		if err := t.Bucket.Delete(ctx, t.archive.checkpointsDir()+name.String()); err != nil {
			return err
		}
	}
	for _, name := range expired.stretches {
		if err := t.Bucket.Delete(ctx, t.archive.logDir()+name.String()); err != nil {
			return err
		}
	}
	return nil
}

// fetch returns a reply of the cell, decoded and as it came.
func fetch[T any](ctx context.Context, a *Archiver, path string, decode func([]byte) (*T, error)) (_ *T, data []byte, _ error) {
	ctx, cancel := context.WithTimeout(ctx, cellPatience)
	defer cancel()
	if err := a.Cell.Call(ctx, http.MethodGet, path, nil, &data); err != nil {
		return nil, nil, err
	}
	decoded, err := decode(data)
	return decoded, data, naming(path, err)
}
