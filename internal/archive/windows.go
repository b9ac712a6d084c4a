package archive

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/archive/bucket"
	"github.com/larchpoint/plimsoll/internal/format/backup"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/export"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/reader"
)

// windowTask saves each sealed window, in order. It keeps no position but in memory: at a start, and
// in each new life of the cell, it compares all the windows that the cell retains with the archive.
type windowTask struct {
	*Archiver
	life uint64
	next event.Time // the first window that is not known to be archived; Unset until it is found
	// archived has the windows from next on that were found whole at the start of this life.
	archived map[event.Time]bool
	// extent covers the windows that the task has written, or found whole.
	extent extent
	// sweepAt is when to look for misplaced manifests again.
	sweepAt time.Time
}

// sweepShare is how much longer the task waits between two sweeps than it takes to list the archive.
const sweepShare = 1000

// sweep moves the manifests that an archiver of release 0.3 or earlier wrote, which may still be running.
// They are sound where they lie, so a failure does not hold up archiving.
func (t *windowTask) sweep(ctx context.Context) {
	began := time.Now()
	if began.Before(t.sweepAt) {
		return
	}
	objects, err := t.Bucket.List(ctx, t.archive.windowsDir())
	t.sweepAt = began.Add(min(sweepShare*time.Since(began), time.Hour))
	if err == nil {
		err = t.archive.placeManifests(ctx, objects)
	}
	if err != nil && ctx.Err() == nil {
		t.Log.Warn("cannot move an earlier release's manifests from among the Parquet files to "+manifestsDir, "error", err)
	}
}

func (t *windowTask) step(ctx context.Context) (err error) {
	var cp *backup.Checkpoint
	select {
	case cp = <-t.saved:
	case <-ctx.Done():
		return ctx.Err()
	}
	behind := cp.Watermark < cp.Published
	if behind && cp.Unconfirmed || cp.Watermark == event.Unset {
		return nil // the cell serves no readers yet
	}
	if cp.Life != t.life {
		first := event.Unset
		if behind { // the cell gives no list of windows yet, so only the archive can say where it begins
			if first, err = t.firstArchived(ctx); first == event.Unset {
				return err
			}
		}
		if err := t.register(ctx); err != nil { // the survivor may not have heard of this reader
			return err
		}
		oldest, opening, err := t.oldestWindow(ctx, cp.Window)
		if err == nil && !behind {
			first, err = t.afterCuts(ctx, oldest, opening)
		}
		if err != nil {
			return err
		}
		t.next = max(oldest, first)
		t.archived = nil
		if !behind {
			t.archived, err = t.findArchived(ctx, t.next, cp.Watermark.Window(cp.Window), cp.Window)
		}
		if err != nil && cell.CodeOf(err) != cell.CursorExpired { // save passes over what retention has dropped meanwhile
			return err
		}
		t.life = cp.Life
	}
	if err := t.saveSealed(ctx, cp); err != nil {
		t.windowNeedsRoom.Store(disk.IsFull(err))
		return err
	}
	t.archived = nil
	if err := t.archive.extend(ctx, t.extent); err != nil {
		return err
	}
	t.sweep(ctx)
	ctx, cancel := context.WithTimeout(ctx, cellPatience)
	defer cancel()
	err = t.Reader.RegisterClosed(ctx, t.position(), cell.Cursor{Cell: cp.Cell, Life: cp.Life, Index: cp.Unsealed}, t.next)
	if cell.CodeOf(err) == cell.CursorExpired {
		return nil // another archiver is further on
	}
	return err
}

// oldestWindow returns the first window that the retained log seals, and where that log begins. A cell's first entries have no
// watermark. They are read one at a time, since a page of many would pass over empty windows.
func (t *windowTask) oldestWindow(ctx context.Context, window time.Duration) (event.Time, cell.Cursor, error) {
	options := reader.StreamOptions{Follow: true, Bare: true, MaxDecoders: 1, GiveUp: t.patience}
	stream := t.Reader.Stream(ctx, options)
	page, err := stream.Next(ctx)
	stream.Close()
	if err != nil {
		return 0, cell.Cursor{}, err
	}
	options.Follow = false
	oldest, opening := page.Watermark, page.Cursor
	for options.From = page.Cursor; oldest == event.Unset && err == nil; options.From = options.Until {
		options.Until = options.From
		options.Until.Index++
		err = t.Reader.Stream(ctx, options).Each(ctx, func(page *reader.Page) error {
			if len(page.Sealed) > 0 {
				oldest = page.Sealed[0].Start
			}
			oldest = cmp.Or(oldest, page.Watermark)
			return nil
		})
	}
	return oldest.Window(window), opening, err
}

// firstArchived returns the start of the archive's first window, or Unset.
func (t *windowTask) firstArchived(ctx context.Context) (first event.Time, err error) {
	found, err := t.archive.listVersions(ctx, t.archive.windowsDir())
	if err != nil {
		return event.Unset, err
	}
	for _, o := range found {
		if start, err := startOf(o.Key); err == nil {
			first = min(cmp.Or(first, start), start)
		}
	}
	return first, nil
}

// afterCuts has an archive with no earlier window begin after the last one whose events start before the retained
// log. After a stall, earlier ones can be whole, and would leave a gap.
func (t *windowTask) afterCuts(ctx context.Context, oldest event.Time, opening cell.Cursor) (event.Time, error) {
	after, gap := oldest, false
	for from, more := event.Unset, true; more; {
		page, err := ask(ctx, func(ctx context.Context) (cell.Windows, error) { return t.Reader.WindowsPage(ctx, from, event.Unset) })
		if err != nil {
			return 0, err
		}
		for _, m := range page.Windows {
			if m.Sealed && m.End > after && m.FromCursor.Compare(opening) < 0 {
				after, gap = m.End, gap || m.Start > after
			}
		}
		from, more = page.Next, page.More(event.Unset)
	}
	if !gap {
		return oldest, nil
	}
	if first, err := t.firstArchived(ctx); err != nil || first != event.Unset && first < after {
		return oldest, err
	}
	t.Log.Warn("passing over windows, as the cell no longer retains them all in full", "from", oldest, "to", after)
	return after, nil
}

// save archives a window, unless that is done. If a recovery has changed it, the version that is
// billed belongs where queries find it. That is the first, unless the recovery's bills show that it is the present one.
func (t *windowTask) save(ctx context.Context, start event.Time, cp *backup.Checkpoint, p prepared) error {
	found, m, err := p.found, p.manifest, p.err
	billed := cp.Bills(start, m.Digest)
	if err == nil && billed {
		found, err = t.setAsideOthers(ctx, t.archive.windowStem(m), found)
	} else if err == nil {
		found, err = t.keepFirstVersion(ctx, m, found)
	}
	if err == nil {
		err = t.saveVersion(ctx, m, billed, found, p)
	}
	if err == nil {
		t.extent = t.extent.with(extent{m.Start, m.End})
	}
	if cell.CodeOf(err) != cell.CursorExpired {
		return err
	}
	if !slices.ContainsFunc(found, isManifest) {
		t.Log.Warn("passing over a window that the cell no longer retains in full", "start", start)
	}
	return nil
}

// keepFirstVersion gives a manifest to events that an earlier life sealed and may have billed, if they have lost
// theirs or never got it. The cell no longer has it, so it is the present one with the file's own count and digest.
func (t *windowTask) keepFirstVersion(ctx context.Context, m cell.Manifest, found []bucket.Object) (_ []bucket.Object, err error) {
	if len(found) != 1 || isManifest(found[0]) || found[0].Key == t.archive.windowStem(m)+eventsExt {
		return found, nil
	}
	file := objectReader{ctx, t.Bucket, found[0]}
	if m.Tally, err = export.TallyParquet(file, file.Size); err != nil {
		return nil, fmt.Errorf("%w; it is another version than the cell's, so delete it only if it is damaged", naming(file.Key, err))
	}
	stem := t.archive.windowStem(m)
	if file.Key != stem+eventsExt {
		return nil, fmt.Errorf("%s has other events than its name says: delete it", file.Key)
	}
	t.Log.Warn("writing a manifest for a window's first version, with the cursors and losses of its second", "start", m.Start)
	if err := t.archive.putJSON(ctx, manifestKey(stem), storedManifest{Manifest: m}); err != nil {
		return nil, err
	}
	return t.archive.listPlaced(ctx, t.archive.windowPrefix(m.Start))
}

// setAsideOthers moves each version of a window but one to resealedDir, and returns what is left.
func (t *windowTask) setAsideOthers(ctx context.Context, stem string, found []bucket.Object) ([]bucket.Object, error) {
	for _, manifest := range slices.Clone(found) {
		other := stemOf(manifest.Key)
		if !isManifest(manifest) || other == stem {
			continue
		}
		t.Log.Warn("a window was sealed again after a recovery, and the archived version is not the one that is billed; the archive keeps both", "first", resealedDir+other)
		objects := slices.DeleteFunc(slices.Clone(found), func(o bucket.Object) bool { return stemOf(o.Key) != other })
		if err := t.archive.move(ctx, objects, resealedDir); err != nil {
			return nil, err
		}
		found = slices.DeleteFunc(found, func(o bucket.Object) bool { return slices.Contains(objects, o) })
	}
	return found, nil
}

// bringBack moves a version out of resealedDir, if it is whole there. The cell may no longer retain its events.
func (a Archive) bringBack(ctx context.Context, stem string, m cell.Manifest) (done bool, _ error) {
	objects, err := a.bucket.List(ctx, resealedDir+stem)
	if err != nil || !slices.ContainsFunc(objects, isManifest) || m.Events > 0 && len(objects) < 2 {
		return false, err
	}
	return true, a.move(ctx, objects, "")
}

// move takes a manifest and any events after it to resealedDir, or back if dir is empty. They are whole there before
// the manifest goes. If it then fails, the events are strays, which saveVersion deletes if queries would find them.
func (a Archive) move(ctx context.Context, objects []bucket.Object, dir string) error {
	for _, o := range slices.Backward(objects) {
		stem := dir + strings.TrimPrefix(stemOf(o.Key), resealedDir)
		key := stem + eventsExt
		if isManifest(o) {
			key = manifestKey(stem)
		}
		if err := a.copyTo(ctx, key, o); err != nil {
			return err
		}
	}
	for _, o := range objects {
		if err := a.bucket.Delete(ctx, o.Key); err != nil {
			return err
		}
	}
	return nil
}

func (a Archive) copyTo(ctx context.Context, key string, o bucket.Object) error {
	const bytesPerRead = 8 << 20
	return a.bucket.Put(ctx, key, func(out io.Writer) error {
		_, err := io.CopyBuffer(out, io.NewSectionReader(objectReader{ctx, a.bucket, o}, 0, o.Size), make([]byte, min(o.Size+1, bytesPerRead)))
		return err
	})
}

// saveVersion writes the events, if they are missing, and then the manifest. It exports the events unless prepare has tried that.
func (t *windowTask) saveVersion(ctx context.Context, m cell.Manifest, billed bool, found []bucket.Object, p prepared) (err error) {
	stem := t.archive.windowStem(m)
	has := func(key string) bool {
		return slices.ContainsFunc(found, func(o bucket.Object) bool { return o.Key == key })
	}
	if !has(manifestKey(stem)) && slices.ContainsFunc(found, isManifest) {
		stem = resealedDir + stem
		t.Log.Warn("a window was sealed again with other events after a recovery; the archive keeps both", "start", m.Start, "second", stem)
		if found, err = t.Bucket.List(ctx, stem); err != nil {
			return err
		}
	}
	if has(manifestKey(stem)) && (m.Events == 0 || has(stem+eventsExt)) {
		return nil
	}
	for _, o := range found {
		// Events that an earlier life left with no manifest would count twice in queries.
		if other, ok := strings.CutSuffix(o.Key, eventsExt); ok && other != stem && !has(manifestKey(other)) {
			if err := t.Bucket.Delete(ctx, o.Key); err != nil {
				return err
			}
		}
	}
	if billed {
		if done, err := t.archive.bringBack(ctx, stem, m); done || err != nil {
			return err
		}
	}
	switch {
	case p.fileErr != nil:
		err = p.fileErr
	case p.file != nil:
		err = bucket.PutBytes(ctx, t.archive.bucket, stem+eventsExt, p.file)
	case m.Events > 0:
		err = t.archive.bucket.Put(ctx, stem+eventsExt, func(out io.Writer) error { return t.export(ctx, m, out) })
	}
	if err != nil {
		return err
	}
	if err := t.archive.putJSON(ctx, manifestKey(stem), storedManifest{m, m.Events > 0}); err != nil {
		return err
	}
	t.metrics.windows.Inc()
	t.metrics.events.Add(float64(m.Events))
	t.Log.Info("archived a window", "start", m.Start, "events", m.Events)
	return nil
}

// export writes a window as Parquet, and fails unless it matches its manifest.
func (t *windowTask) export(ctx context.Context, m cell.Manifest, out io.Writer) error {
	writer, err := export.NewWriter(out, "parquet", t.archive.Cell, entry.Wanted{From: m.Start, To: m.End})
	if err != nil {
		return err
	}
	var tally event.Tally
	var batches []export.Batch
	options := reader.StreamOptions{From: m.FromCursor, Until: m.ToCursor, Since: m.Start, Before: m.End, GiveUp: t.patience}
	err = t.Reader.Stream(ctx, options).Each(ctx, func(page *reader.Page) error {
		tally.Add(page.Tally(&m))
		batches = batches[:0]
		for _, b := range page.Batches {
			batches = append(batches, export.Batch{Producer: b.Producer, FirstSeq: b.FirstSeq, Columns: b.Columns})
		}
		return writer.Write(batches...)
	})
	if err != nil {
		return err
	}
	if tally != m.Tally || writer.Written() != m.Events {
		return fmt.Errorf("the cell gave %+v, and its manifest has %+v", tally, m.Tally)
	}
	return writer.Close()
}
