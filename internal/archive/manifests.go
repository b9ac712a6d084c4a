package archive

import (
	"context"
	"errors"
	"io/fs"
	"path"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/larchpoint/plimsoll/internal/archive/bucket"
)

// Readers of a Parquet dataset take every file in its directory, so manifests have a tree of their
// own. Releases up to 0.3 wrote each manifest beside its events. Such a manifest is called misplaced
// here: verify reads it where it lies, and the archiver moves it.

// movesAtOnce is how many misplaced manifests are moved at a time.
const movesAtOnce = 16

// manifestKey returns the key of the manifest of the version with this stem. Nothing queries
// resealedDir, so there the manifest lies beside the events.
func manifestKey(stem string) string {
	if strings.HasPrefix(stem, resealedDir) {
		return stem + manifestExt
	}
	return manifestsDir + stem + manifestExt
}

// stemOf returns the stem of the version to which a manifest or a file of events belongs.
func stemOf(key string) string {
	return strings.TrimSuffix(strings.TrimPrefix(key, manifestsDir), path.Ext(key))
}

func isManifest(o bucket.Object) bool { return strings.HasSuffix(o.Key, manifestExt) }

func isMisplaced(o bucket.Object) bool {
	_, err := startOf(o.Key)
	return err == nil && isManifest(o) && o.Key != manifestKey(stemOf(o.Key))
}

// listVersions returns the manifests and then the files of events whose stems start with prefix, outside resealedDir.
// It lists the events first, so a manifest that another archiver moves meanwhile is in one list or both.
func (a Archive) listVersions(ctx context.Context, prefix string) ([]bucket.Object, error) {
	events, err := a.bucket.List(ctx, prefix)
	if err != nil {
		return nil, err
	}
	manifests, err := a.bucket.List(ctx, manifestsDir+prefix)
	return append(manifests, events...), err
}

// listPlaced is listVersions, after it has moved any misplaced manifest.
func (a Archive) listPlaced(ctx context.Context, prefix string) ([]bucket.Object, error) {
	found, err := a.listVersions(ctx, prefix)
	if err != nil || !slices.ContainsFunc(found, isMisplaced) {
		return found, err
	}
	if err := a.placeManifests(ctx, found); err != nil {
		return nil, err
	}
	return a.listPlaced(ctx, prefix)
}

// placeManifests moves the misplaced manifests among some objects. One that fails does not stop the others.
func (a Archive) placeManifests(ctx context.Context, objects []bucket.Object) error {
	var moves errgroup.Group
	moves.SetLimit(movesAtOnce)
	for _, o := range objects {
		if isMisplaced(o) && ctx.Err() == nil {
			moves.Go(func() error { return a.placeManifest(ctx, o.Key) })
		}
	}
	return errors.Join(moves.Wait(), ctx.Err())
}

// placeManifest copies a misplaced manifest byte for byte, unless its place is taken, and then deletes it.
func (a Archive) placeManifest(ctx context.Context, key string) error {
	text, err := a.bucket.Get(ctx, key)
	if errors.Is(err, fs.ErrNotExist) {
		return nil // another archiver has moved it
	}
	if err != nil {
		return err
	}
	place := manifestKey(stemOf(key))
	_, err = a.bucket.Get(ctx, place)
	if errors.Is(err, fs.ErrNotExist) {
		err = bucket.PutBytes(ctx, a.bucket, place, text)
	}
	if err != nil {
		return err
	}
	return a.bucket.Delete(ctx, key)
}

// listToVerify lists the windows under dir while archivers write. A listing may show any part of what is written
// meanwhile. But windows are written in order, so a second one has all those before the last that the first has shown.
func (a Archive) listToVerify(ctx context.Context, dir string) ([]bucket.Object, error) {
	earlier, err := a.listVersions(ctx, dir)
	if err != nil {
		return nil, err
	}
	last := "" // stems sort by their windows' starts
	for _, o := range earlier {
		if _, err := startOf(o.Key); err == nil {
			last = max(last, stemOf(o.Key))
		}
	}
	objects, err := a.listVersions(ctx, dir)
	return slices.DeleteFunc(objects, func(o bucket.Object) bool { return stemOf(o.Key) > last }), err
}
