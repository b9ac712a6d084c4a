package archive

import (
	"context"
	"maps"
	"net/url"
	"slices"
	"strings"

	"github.com/larchpoint/plimsoll/internal/archive/bucket"
	"github.com/larchpoint/plimsoll/internal/format/backup"
)

// Find returns the archive of the named cell or, with no name, that of each cell that has any file in the bucket.
func Find(ctx context.Context, b bucket.Bucket, name string) ([]Archive, error) {
	names := map[string]bool{}
	for _, prefix := range []string{cellsDir, recoveryDir + "cell=", manifestsDir + "cell=", resealedDir + "cell=", "cell="} {
		objects, err := b.List(ctx, prefix+Archive{Cell: name}.escaped())
		if err != nil {
			return nil, err
		}
		for _, o := range objects {
			escaped, _, whole := strings.Cut(strings.TrimPrefix(o.Key, prefix), "/")
			if prefix == cellsDir {
				escaped, whole = strings.CutSuffix(escaped, manifestExt)
			}
			if found, err := url.PathUnescape(escaped); err == nil && whole && (name == "" || name == found) {
				names[found] = true
			}
		}
		if names[name] {
			break
		}
	}
	var all []Archive
	for _, name := range slices.Sorted(maps.Keys(names)) {
		all = append(all, Archive{b, name})
	}
	return all, nil
}

// findCellID returns the cell's id as a checkpoint or a manifest has it, or zero if none can be read.
func (a Archive) findCellID(ctx context.Context) (uint64, error) {
	checkpoints, err := a.listCheckpoints(ctx)
	if err != nil {
		return 0, err
	}
	for _, name := range checkpoints {
		if cp, err := load(ctx, a, a.checkpointsDir()+name.String(), backup.DecodeCheckpoint); err == nil {
			return cp.Cell, nil
		} else if !isLost(err) {
			return 0, err
		}
	}
	objects, err := a.listVersions(ctx, a.windowsDir())
	if err != nil {
		return 0, err
	}
	for _, o := range slices.DeleteFunc(objects, func(o bucket.Object) bool { return !isManifest(o) }) {
		var m storedManifest
		if err := a.getJSON(ctx, o.Key, &m); !isLost(err) {
			return m.ToCursor.Cell, err
		}
	}
	return 0, nil
}
