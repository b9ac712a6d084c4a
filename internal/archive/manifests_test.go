package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"reflect"
	"sync/atomic"
	"testing"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/archive/bucket"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// interrupted calls before ahead of each call to a bucket, and fails the call with its error.
type interrupted struct {
	bucket.Bucket
	before func() error
}

func (b interrupted) List(ctx context.Context, prefix string) ([]bucket.Object, error) {
	if err := b.before(); err != nil {
		return nil, err
	}
	return b.Bucket.List(ctx, prefix)
}

func (b interrupted) Get(ctx context.Context, key string) ([]byte, error) {
	if err := b.before(); err != nil {
		return nil, err
	}
	return b.Bucket.Get(ctx, key)
}

func (b interrupted) Put(ctx context.Context, key string, write func(io.Writer) error) error {
	if err := b.before(); err != nil {
		return err
	}
	return b.Bucket.Put(ctx, key, write)
}

func (b interrupted) Delete(ctx context.Context, key string) error {
	if err := b.before(); err != nil {
		return err
	}
	return b.Bucket.Delete(ctx, key)
}

func (f frozen) sweepThrough(b bucket.Bucket) {
	task := windowTask{Archiver: &Archiver{Config: Config{Bucket: b, Log: slog.New(slog.DiscardHandler)}, archive: Archive{b, f.Cell}}}
	task.sweep(f.Context())
}

func TestASweepThatDiesAtAnyCallLosesNoManifest(t *testing.T) {
	testkit.Slow(t)
	want := openFrozen(t).report()
	for last, died := int32(0), true; died; last++ {
		f := openFrozen(t)
		var calls atomic.Int32
		f.sweepThrough(interrupted{f.bucket, func() error {
			if calls.Add(1) > last {
				return errors.New("killed")
			}
			return nil
		}})
		died = calls.Load() > last
		interim := f.report()
		f.sweepThrough(f.bucket)
		files := testkit.Must(fs.Glob(os.DirFS(f.dir), "cell=*/*/*"))
		if final := f.report(); !reflect.DeepEqual(interim, want) || !reflect.DeepEqual(final, want) || len(files) != 2 {
			t.Fatalf("after %d calls: %+v, and then %+v, with %v", last, interim, final, files)
		}
	}
}

func TestVerifyPassesWhileAnArchiverMovesManifestsAndAddsWindows(t *testing.T) {
	testkit.Slow(t)
	for moment, reached := int32(1), true; reached; moment++ {
		f := openFrozen(t)
		archive := func() {
			f.sweepThrough(f.bucket)
			for second := 22; second < 28; second += 2 {
				var m cell.Manifest
				testkit.OK(f.getJSON(t.Context(), manifestKey(f.windowPrefix(at("16:15:12"))+"fa420b96e4c0f458"), &m))
				m.Start = at(fmt.Sprint("16:15:", second))
				testkit.OK(bucket.PutBytes(t.Context(), f.bucket, f.windowStem(m)+eventsExt, testkit.Must(os.ReadFile(f.path(twoEvents)))))
				testkit.OK(f.putJSON(t.Context(), manifestKey(f.windowStem(m)), m))
			}
		}
		var calls atomic.Int32
		verifier := f
		verifier.bucket = interrupted{f.bucket, func() error {
			if calls.Add(1) == moment {
				archive()
			}
			return nil
		}}
		if r := verifier.report(); len(r.Problems) > 0 || r.Windows < 6 {
			t.Fatalf("before call %d: %+v", moment, r)
		}
		reached = calls.Load() >= moment
	}
}
