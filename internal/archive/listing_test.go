package archive

import (
	"context"
	"slices"
	"strings"
	"testing"

	"github.com/larchpoint/plimsoll/internal/archive/bucket"
)

// slowToList lets something happen before a directory is listed.
type slowToList struct {
	bucket.Bucket
	dir       string
	meanwhile func()
}

func (b slowToList) List(ctx context.Context, prefix string) ([]bucket.Object, error) {
	if prefix == b.dir {
		b.meanwhile()
	}
	return b.Bucket.List(ctx, prefix)
}

func TestACheckpointThatIsPrunedWhileTheLogIsListedIsNotMissed(t *testing.T) {
	f := openFrozen(t)
	want := f.report().Checkpoint
	f.bucket = slowToList{f.bucket, f.logDir(), func() { f.remove(newestCheckpoint) }}
	if got := f.report(); len(got.Problems) > 0 || got.Checkpoint != want {
		t.Errorf("%+v", got)
	}
}

// catchingUp is a directory whose first listing of the windows has a later one, and nothing of one that is written meanwhile.
type catchingUp struct {
	bucket.Bucket
	dir    string
	listed *bool
}

func (b catchingUp) List(ctx context.Context, prefix string) ([]bucket.Object, error) {
	objects, err := b.Bucket.List(ctx, prefix)
	if prefix == b.dir && !*b.listed {
		*b.listed = true
		objects = slices.DeleteFunc(objects, func(o bucket.Object) bool { return strings.Contains(o.Key, "161512Z") })
	}
	return objects, err
}

func TestBug2085AWindowThatIsWrittenDuringAListingIsNotMissed(t *testing.T) {
	f := openFrozen(t)
	f.bucket = catchingUp{f.bucket, f.windowsDir(), new(bool)}
	if r := f.report(); len(r.Problems) > 0 || r.Events != 3 {
		t.Errorf("%+v", r)
	}
}
