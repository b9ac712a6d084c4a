package archive

import (
	"context"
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
