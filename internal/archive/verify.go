package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/archive/bucket"
	"github.com/larchpoint/plimsoll/internal/format/backup"
	"github.com/larchpoint/plimsoll/internal/format/export"
)

const (
	// So many windows are checked at once, while they are small. A large one uses all cores by itself.
	smallAtOnce = 16
	smallBytes  = 4 << 20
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

// version is one version of a window, as it is listed and then as it is found to be.
type version struct {
	stem        string
	start       event.Time
	manifestKey string // empty if it has no manifest
	events      *bucket.Object

	manifest storedManifest
	err      error
}

// Verify reads all the checkpoints and the log, and every window that starts at since or later.
func (a Archive) Verify(ctx context.Context, since event.Time) (*Report, error) {
	r := &Report{Cell: a.Cell, Notes: []string{}, Problems: []string{}}
	var id identity
	if err := a.getJSON(ctx, a.identityKey(), &id); err != nil {
		return nil, err
	}
	r.Checkpoint = a.verifyBackup(ctx, r.problem)
	first, err := a.checkVersions(ctx, a.windowsDir(), since)
	if err != nil {
		return nil, err
	}
	second, err := a.checkVersions(ctx, resealedDir+a.windowsDir(), since)
	if err != nil {
		return nil, err
	}
	r.addWindows(first, time.Duration(id.WindowSeconds)*time.Second)
	for _, v := range second {
		if v.err != nil {
			r.problem(v.err)
		} else if v.manifestKey != "" {
			r.Notes = append(r.Notes, fmt.Sprintf("the window at %s was sealed again with other events after a recovery: see %s", v.start, v.manifestKey))
		}
	}
	return r, ctx.Err()
}

func (a Archive) verifyBackup(ctx context.Context, problem func(error)) event.Time {
	b, err := a.Backup(ctx, problem)
	if err != nil {
		problem(err)
		return event.Unset
	}
	for _, err := range b.Log(ctx) {
		if err != nil {
			problem(err)
			return event.Unset
		}
	}
	b.readTheRest(ctx, problem)
	return b.Clock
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
			r.problem(fmt.Errorf("the windows from %s to %s are missing", r.To, v.start))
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

// checkVersions lists the windows under dir in order, and checks each that has a manifest.
func (a Archive) checkVersions(ctx context.Context, dir string, since event.Time) ([]*version, error) {
	objects, err := a.listToVerify(ctx, dir)
	if err != nil {
		return nil, err
	}
	byStem := map[string]*version{}
	for _, o := range objects {
		ext := path.Ext(o.Key)
		start, err := startOf(o.Key)
		if err != nil || start < since || ext != manifestExt && ext != eventsExt {
			continue
		}
		stem := stemOf(o.Key)
		if byStem[stem] == nil {
			byStem[stem] = &version{stem: stem, start: start}
		}
		if ext == manifestExt {
			byStem[stem].manifestKey = cmp.Or(byStem[stem].manifestKey, o.Key) // a misplaced one is listed later
		} else {
			byStem[stem].events = &o
		}
	}
	versions := slices.SortedFunc(maps.Values(byStem), func(a, b *version) int { return strings.Compare(a.stem, b.stem) })
	var small errgroup.Group
	small.SetLimit(smallAtOnce)
	for _, v := range versions {
		switch {
		case v.manifestKey == "":
		case v.events != nil && v.events.Size > smallBytes:
			v.err = a.check(ctx, v)
		default:
			small.Go(func() error {
				v.err = a.check(ctx, v)
				return nil
			})
		}
	}
	return versions, small.Wait()
}

func (a Archive) check(ctx context.Context, v *version) error {
	m := &v.manifest
	err := a.getJSON(ctx, v.manifestKey, m)
	if errors.Is(err, fs.ErrNotExist) { // an archiver may have moved a misplaced manifest since it was listed
		err = a.getJSON(ctx, manifestKey(v.stem), m)
	}
	if err != nil {
		return err
	}
	switch {
	case strings.TrimPrefix(v.stem, resealedDir) != a.windowStem(m.Manifest):
		return fmt.Errorf("%s is the manifest of another window", v.manifestKey)
	case v.events == nil && m.Events > 0:
		return fmt.Errorf("%s is missing, with %d events", v.stem+eventsExt, m.Events)
	case v.events == nil:
		return nil
	}
	file, err := a.openToCheck(ctx, *v.events)
	if err != nil {
		return naming(v.events.Key, err)
	}
	if m.Summed {
		if err := export.CheckParquet(file, v.events.Size); err != nil {
			return naming(v.events.Key, err)
		}
	}
	tally, err := export.TallyParquet(file, v.events.Size)
	if err == nil && tally != m.Tally {
		err = fmt.Errorf("it has %+v, and its manifest %+v", tally, m.Tally)
	}
	return naming(v.events.Key, err)
}

// openToCheck reads a small file in one request. A check reads its file twice, and in many pieces.
func (a Archive) openToCheck(ctx context.Context, o bucket.Object) (io.ReaderAt, error) {
	file := objectReader{ctx, a.bucket, o}
	if o.Size > smallBytes {
		return file, nil
	}
	data := make([]byte, o.Size)
	_, err := file.ReadAt(data, 0)
	return bytes.NewReader(data), err
}

// objectReader is an object as an io.ReaderAt.
type objectReader struct {
	ctx    context.Context
	bucket bucket.Bucket
	bucket.Object
}

func (r objectReader) ReadAt(p []byte, offset int64) (int, error) {
	n := int(max(min(int64(len(p)), r.Size-offset), 0))
	if n > 0 {
		if err := r.bucket.ReadAt(r.ctx, r.Key, p[:n], offset); err != nil {
			return 0, err
		}
	}
	if n < len(p) {
		return n, io.EOF
	}
	return n, nil
}
