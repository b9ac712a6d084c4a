package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/archive/bucket"
	"github.com/larchpoint/plimsoll/internal/format/backup"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// Report is what Verify found in one cell's archive.
type Report struct {
	Cell    string     `json:"cell"`
	Windows int        `json:"windows"` // that match their manifests
	Events  uint64     `json:"events"`
	From    event.Time `json:"from,omitzero"`
	To      event.Time `json:"to,omitzero"`
	// Checkpoint is the cell clock at the checkpoint from which a recovery would start.
	Checkpoint event.Time `json:"checkpoint,omitzero"`
	Notes      []string   `json:"notes"`    // true of the cell, and no fault of the archive
	Problems   []string   `json:"problems"` // empty if the archive is sound
}

func (r *Report) problem(err error) { r.Problems = append(r.Problems, err.Error()) }

// Verify reads all the checkpoints and the log, and every window that starts at since or later.
func (a Archive) Verify(ctx context.Context, since event.Time) (*Report, error) {
	r := &Report{Cell: a.Cell, Notes: []string{}, Problems: []string{}}
	var id identity
	if err := a.getJSON(ctx, a.identityKey(), &id); errors.Is(err, fs.ErrNotExist) {
		r.problem(fmt.Errorf("%s is missing", a.identityKey()))
	} else if err != nil {
		r.problem(err)
	}
	if err := a.verifyBackup(ctx, r); errors.Is(err, errOvertaken) {
		r.Notes = append(r.Notes, err.Error()+", so the checkpoints and the log were checked only file by file")
		if c, err := a.readCatalog(ctx); err != nil {
			r.problem(err)
		} else {
			(&Backup{archive: a, older: c.checkpoints, stretches: c.stretches}).readTheRest(ctx, r.problem)
		}
	} else if err != nil {
		r.problem(err)
	}
	archived, err := a.readExtent(ctx) // before the listing, as it is written after its windows
	if err != nil {
		r.problem(err)
	}
	first, err := a.listToCheck(ctx, a.windowsDir())
	if err != nil {
		return nil, err
	}
	if len(first) > 0 {
		archived = archived.with(extent{From: first[0].start})
	}
	first = a.checkVersions(ctx, first, since)
	window := time.Duration(id.WindowSeconds) * time.Second
	for _, v := range first {
		window = cmp.Or(window, v.manifest.End.Sub(v.manifest.Start))
	}
	r.addWindows(first, window)
	required := since
	if since == event.Unset && r.To == event.Unset && (len(first) > 0 || bucket.IsDirectory(a.bucket)) {
		required = archived.From // no lifecycle rule deletes only the manifests, or works on a folder
	}
	if window > 0 {
		r.checkEnds(archived, required, window)
	}
	if err := a.verifyResealed(ctx, r, first, since); err != nil {
		return nil, err
	}
	return r, ctx.Err()
}

// shortestLifecycle is the least age at which a lifecycle rule of S3 deletes an object.
const shortestLifecycle = 24 * time.Hour

// checkEnds looks for archived windows before the first and after the last that were found.
func (r *Report) checkEnds(archived extent, since event.Time, window time.Duration) {
	from := max(archived.From, (since.Add(window) - 1).Window(window))
	expired := func(to event.Time) {
		r.Notes = append(r.Notes, fmt.Sprintf("the windows from %s to %s have been deleted, as by a lifecycle rule", from, to))
	}
	switch {
	case r.To == event.Unset && since == event.Unset && from < archived.To && time.Since(archived.To.Std()) > shortestLifecycle:
		expired(archived.To) // the cell has been shut down
		return
	case r.To == event.Unset || from >= r.From:
	case since == event.Unset:
		expired(r.From)
	default:
		r.missing(from, r.From)
	}
	if end := max(r.To, from); end < archived.To {
		r.missing(end, archived.To)
	}
}

func (r *Report) missing(from, to event.Time) {
	r.problem(fmt.Errorf("the windows from %s to %s are missing", from, to))
}

// verifyResealed checks the versions that queries do not see, given those that they do.
func (a Archive) verifyResealed(ctx context.Context, r *Report, seen []*version, since event.Time) error {
	versions, err := a.listToCheck(ctx, resealedDir+a.windowsDir())
	if err != nil {
		return err
	}
	for _, v := range a.checkVersions(ctx, versions, since) {
		// Events that are on their way to or from resealedDir are whole in the other place.
		moving := func(other *version) bool { return resealedDir+other.stem == v.stem && other.manifestKey != "" }
		switch {
		case v.err != nil:
			r.problem(v.err)
		case v.manifestKey != "":
			r.Notes = append(r.Notes, fmt.Sprintf("the window at %s was sealed again with other events after a recovery: see %s", v.start, v.manifestKey))
		case !slices.ContainsFunc(seen, moving) && !a.appearsSoon(ctx, manifestKey(v.stem)):
			r.problem(fmt.Errorf("%s has no manifest", v.events.Key))
		}
	}
	return nil
}

// appearsSoon gives a running archiver time to write a manifest after its events.
func (a Archive) appearsSoon(ctx context.Context, key string) bool {
	const looks, pause = 30, 100 * time.Millisecond
	for range looks {
		if _, err := a.bucket.Get(ctx, key); err == nil || !clock.Sleep(ctx, pause) {
			return err == nil
		}
	}
	return false
}

// verifyBackup returns why the cell cannot be restored, and reports any lesser fault.
func (a Archive) verifyBackup(ctx context.Context, r *Report) error {
	b, err := a.Backup(ctx, r.problem)
	if err != nil {
		return err
	}
	for _, err := range b.Log(ctx) {
		if err != nil {
			return err
		}
	}
	b.readTheRest(ctx, r.problem)
	if shortfall := b.Shortfall(); shortfall != "" {
		r.Notes = append(r.Notes, shortfall)
	}
	r.Checkpoint = b.Clock
	return nil
}

// readTheRest reads what a restore falls back on. An object that has gone since it was listed has only expired.
func (b *Backup) readTheRest(ctx context.Context, problem func(error)) {
	report := func(err error) {
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			problem(err)
		}
	}
	for _, name := range b.older {
		_, err := load(ctx, b.archive, b.archive.checkpointsDir()+name.String(), backup.DecodeCheckpoint)
		report(err)
	}
	used := map[stretchName]bool{}
	for _, p := range b.pieces {
		used[p.of] = true
	}
	for _, name := range b.stretches {
		if !used[name] {
			_, err := load(ctx, b.archive, b.archive.logDir()+name.String(), backup.DecodeStretch)
			report(err)
		}
	}
}

func (r *Report) addWindows(versions []*version, window time.Duration) {
	withDrops := 0
	for i, v := range versions {
		if v.manifestKey == "" {
			if newest := i == len(versions)-1 && v.start >= r.To; !newest { // which may be on its way
				r.problem(fmt.Errorf("%s has no manifest", v.events.Key))
			}
			continue
		}
		switch {
		case r.To == event.Unset:
			r.From = v.start
		case v.start < r.To:
			r.problem(fmt.Errorf("the window at %s is there twice, so queries count it twice: move one version to %s", v.start, resealedDir))
		case v.start > r.To:
			r.missing(r.To, v.start)
		}
		r.To = v.start.Add(window)
		if v.err != nil {
			r.problem(v.err)
			continue
		}
		r.Windows++
		r.Events += v.manifest.Events
		if len(v.manifest.Drops) > 0 {
			withDrops++
		}
		for _, loss := range v.manifest.Losses {
			note := fmt.Sprintf("windows from %s to %s may lack events of %s, which was declared lost", loss.From, loss.To, loss.Producer)
			if !slices.Contains(r.Notes, note) {
				r.Notes = append(r.Notes, note)
			}
		}
	}
	if withDrops > 0 {
		r.Notes = append(r.Notes, fmt.Sprintf("%d of the windows list dropped hosts, and lack any usage that those had not confirmed", withDrops))
	}
}
