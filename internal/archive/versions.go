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

	"golang.org/x/sync/errgroup"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/archive/bucket"
	"github.com/larchpoint/plimsoll/internal/format/export"
)

const (
	// So many windows are checked at once, while they are small. A large one uses all cores by itself.
	smallAtOnce = 16
	smallBytes  = 4 << 20
)

// version is one version of a window, as it is listed and then as it is found to be.
type version struct {
	stem        string
	start       event.Time
	manifestKey string // empty if it has no manifest
	events      *bucket.Object

	manifest storedManifest
	err      error
}

// listToCheck returns the windows under dir, in order.
func (a Archive) listToCheck(ctx context.Context, dir string) ([]*version, error) {
	objects, err := a.listToVerify(ctx, dir)
	if err != nil {
		return nil, err
	}
	byStem := map[string]*version{}
	for _, o := range objects {
		ext := path.Ext(o.Key)
		start, err := startOf(o.Key)
		if err != nil || ext != manifestExt && ext != eventsExt {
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
	return slices.SortedFunc(maps.Values(byStem), func(a, b *version) int { return strings.Compare(a.stem, b.stem) }), nil
}

// checkVersions returns the versions that start at since or later, and checks each that has a manifest.
func (a Archive) checkVersions(ctx context.Context, versions []*version, since event.Time) []*version {
	versions = slices.DeleteFunc(versions, func(v *version) bool { return v.start < since })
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
	_ = small.Wait() // each version keeps its own error
	return versions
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
