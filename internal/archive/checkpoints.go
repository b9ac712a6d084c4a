package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/archive/bucket"
	"github.com/larchpoint/plimsoll/internal/format/backup"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// listEvery is how long the catalog is trusted. Listing a long log takes many requests.
const listEvery = 10 * time.Minute

// checkpointTask keeps a recent checkpoint in the archive, with the log that leads to it.
type checkpointTask struct {
	*Archiver
	catalog  *catalog // it may lack what another archiver has written, and have what that has deleted
	listedAt time.Time
	life     uint64 // of the last checkpoint
	needed   uint64 // by it
}

// step saves a checkpoint whose log has every window that is yet to be archived, so that a restored cell
// can fill in the rest. That may be all that the cell retains, so an empty archive first gets one without.
func (t *checkpointTask) step(ctx context.Context) (err error) {
	defer func() {
		if err != nil { // it may have been listed while the archive was away
			t.catalog = nil
		}
	}()
	if t.empty {
		if _, err := t.save(ctx, t.Name); err != nil {
			return err
		}
		t.empty = false
	}
	cp, err := t.save(ctx, "")
	if err != nil {
		return err
	}
	select {
	case <-t.saved:
	default:
	}
	t.saved <- cp
	t.announce(ctx, cp)
	return t.prune(ctx)
}

// announce tells the cell of a saved checkpoint, for which `host retire` may be waiting.
func (t *checkpointTask) announce(ctx context.Context, cp *backup.Checkpoint) {
	ctx, cancel := context.WithTimeout(ctx, cellPatience)
	defer cancel()
	at := cell.Cursor{Cell: cp.Cell, Life: cp.Life, Index: cp.Index}
	_ = t.Cell.Call(ctx, http.MethodPut, "/v1/backup/archived/"+url.PathEscape(t.Name), at, nil) // the next checkpoint makes up for a failure
}

// save archives a checkpoint, and its log. The position of the ignored reader does not count.
func (t *checkpointTask) save(ctx context.Context, ignored string) (_ *backup.Checkpoint, err error) {
	takenAt := time.Now()
	query := url.Values{"reader": {ignored}, "owner": {cell.ArchiveOwner}, "retain": {t.Retain.String()}}
	cp, data, err := fetch(ctx, t.Archiver, "/v1/backup/checkpoint?"+query.Encode(), backup.DecodeCheckpoint)
	if err != nil {
		return nil, err
	}
	defer func() {
		if disk.IsFull(err) {
			err = errors.Join(err, t.makeRoom(ctx, cp))
		}
	}()
	if t.windowNeedsRoom.Swap(false) {
		if err := t.makeRoom(ctx, cp); err != nil {
			return nil, err
		}
	}
	had, err := t.archive.readContents(ctx)
	if err != nil && !errors.Is(err, backup.ErrDamaged) {
		return nil, err
	}
	needed, err := t.firstNeeded(ctx, cp, had)
	if err != nil {
		return nil, err
	}
	// Another archiver may have deleted what was not needed before.
	if t.catalog == nil || cp.Life != t.life || needed < t.needed || time.Since(t.listedAt) > listEvery {
		if t.catalog, err = t.archive.readCatalog(ctx); err != nil {
			return nil, err
		}
		t.listedAt = time.Now()
	}
	t.life, t.needed = cp.Life, needed
	next := contents{
		Life: cp.Life, LogFrom: min(t.logFrom(cp, needed, had), needed), Index: cp.Index, GivenUp: min(had.GivenUp, needed),
		Abandoned: had.abandonedBy(cp, t.catalog.checkpoints),
	}
	if next.Confirmed, err = had.Confirmed.after(cp); err == nil {
		err = t.checkNothingIsGivenUp(ctx, cp, had)
	}
	if err != nil {
		t.Cell.PassOver()
		return nil, err
	}
	if err := t.saveLog(ctx, cp, min(needed, max(next.LogFrom, cp.Oldest, cp.Retained))); err != nil {
		return nil, err
	}
	if err := bucket.PutBytes(ctx, t.archive.bucket, t.archive.checkpointsDir()+nameOf(cp).String(), data); err != nil {
		return nil, err
	}
	t.catalog.abandon(next.Abandoned)
	t.catalog.addCheckpoint(nameOf(cp))
	if had.Index == 0 { // from now on, Verify expects an extent
		if err := t.archive.extend(ctx, extent{}); err != nil {
			return nil, err
		}
	}
	if next.LogFrom = max(next.LogFrom, t.catalog.floor()); !next.equal(had) {
		if err := t.archive.putJSON(ctx, t.archive.contentsKey(), next); err != nil {
			return nil, err
		}
	}
	t.metrics.takenAt.Store(&takenAt)
	t.metrics.checkpoints.Inc()
	return cp, nil
}

// firstNeeded returns the entry from which the log is copied before cp is saved. The archive keeps what it has for every
// reader, but goes further back only for its own windows.
func (t *checkpointTask) firstNeeded(ctx context.Context, cp *backup.Checkpoint, had contents) (uint64, error) {
	if t.empty {
		return cp.Essential(), nil
	}
	from := cp.Needed
	if from < had.LogFrom {
		own, _, err := t.registration(ctx)
		if err != nil {
			return 0, err
		}
		from = max(from, min(had.LogFrom, cmp.Or(cp.Archivers[own.Name], own.Cursor.Index)))
	}
	return min(max(from, had.GivenUp), cp.Essential()), nil
}

// checkNothingIsGivenUp refuses a recovery that lacks archived events, while the archive can still be restored instead.
func (t *checkpointTask) checkNothingIsGivenUp(ctx context.Context, cp *backup.Checkpoint, had contents) error {
	if !cp.Unconfirmed || cp.Life == had.Life {
		return nil
	}
	for _, s := range t.catalog.stretches {
		shared, earlier := cp.Earlier[s.life]
		present := s.life == had.Life || s.life == had.Confirmed.Life || had.Life == 0 // release 0.2 did not say
		if !earlier || !present || s.last <= shared {
			continue
		}
		stretch, err := load(ctx, t.archive, t.archive.logDir()+s.String(), backup.DecodeStretch)
		if isLost(err) {
			continue
		} else if err != nil {
			return err
		}
		stretch.Cut(max(s.first, shared+1), s.last)
		if slices.ContainsFunc(stretch.Entries, hasEvents) {
			return fmt.Errorf("%w until its recovery is confirmed: the archive has events that its survivor lacks, so restore that instead if any of their hosts is gone", errOtherLife)
		}
	}
	return nil
}

func hasEvents(e backup.Entry) bool {
	var parsed entry.Entry
	return parsed.Parse(e.Data) == nil && parsed.Events > 0
}

// logFrom is the entry from which the archive's log should have no gap, once cp is in it.
func (t *checkpointTask) logFrom(cp *backup.Checkpoint, needed uint64, had contents) uint64 {
	unbroken := t.catalog.unbroken(cp, 1)
	if len(unbroken) == 0 {
		return needed
	}
	// What lies between the archive's end and the cell's oldest entry cannot be had, or has expired.
	if from := min(needed, max(cp.Oldest, cp.Retained, had.GivenUp)); unbroken[len(unbroken)-1].last+1 < from {
		return from
	}
	if had.Life == cp.Life {
		return had.LogFrom
	}
	return unbroken[0].first
}

// saveLog fills the gaps in a checkpoint's log, from an entry on.
func (t *checkpointTask) saveLog(ctx context.Context, cp *backup.Checkpoint, from uint64) error {
	for {
		first, last, found := t.catalog.firstGap(cp, from)
		if !found {
			return nil
		}
		if first < cp.Recent { // so that makeRoom can give up this part alone
			last = min(last, cp.Recent-1)
		}
		s, data, err := fetch(ctx, t.Archiver, fmt.Sprintf("/v1/backup/log?first=%d&last=%d&level=%d", first, last, cell.HighestLevel), backup.DecodeStretch)
		if err != nil {
			return err
		}
		if s.Life != cp.Life {
			return errors.New("the cell has just been recovered")
		}
		name := stretchName{s.First, s.Last(), s.Life}
		if err := bucket.PutBytes(ctx, t.archive.bucket, t.archive.logDir()+name.String(), data); err != nil {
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
