package archive

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/larchpoint/plimsoll/internal/archive/bucket"
)

// bucketPatience is how long a call to the bucket may make no progress before it counts as hung.
const bucketPatience = 30 * time.Second

var errHung = errors.New("a call to the archive has not returned for " + bucketPatience.String() + "; check its volume or its server")

// watched is a bucket that tells when it hangs. A call to a dead volume cannot be given up, so it never fails.
type watched struct {
	bucket.Bucket
	log  *slog.Logger
	hung atomic.Int32 // calls
}

func (w *watched) err() error {
	if w.hung.Load() > 0 {
		return errHung
	}
	return nil
}

// begin times a wait for the bucket, until end is called.
func (w *watched) begin(key string) (end func()) {
	timer := time.AfterFunc(bucketPatience, func() {
		w.hung.Add(1)
		w.log.Warn("cannot archive; still waiting", "key", key, "error", errHung)
	})
	return func() {
		if !timer.Stop() {
			w.hung.Add(-1)
		}
	}
}

func (w *watched) List(ctx context.Context, prefix string) ([]bucket.Object, error) {
	defer w.begin(prefix)()
	return w.Bucket.List(ctx, prefix)
}

func (w *watched) Get(ctx context.Context, key string) ([]byte, error) {
	defer w.begin(key)()
	return w.Bucket.Get(ctx, key)
}

func (w *watched) ReadAt(ctx context.Context, key string, p []byte, offset int64) error {
	defer w.begin(key)()
	return w.Bucket.ReadAt(ctx, key, p, offset)
}

func (w *watched) Delete(ctx context.Context, key string) error {
	defer w.begin(key)()
	return w.Bucket.Delete(ctx, key)
}

// Put times each write by itself, and not what lies between them, since a window can take minutes to read.
func (w *watched) Put(ctx context.Context, key string, write func(io.Writer) error) error {
	end := w.begin(key)
	defer func() { end() }()
	return w.Bucket.Put(ctx, key, func(to io.Writer) error {
		end()
		defer func() { end = w.begin(key) }()
		return write(watchedWriter{to, w, key})
	})
}

type watchedWriter struct {
	io.Writer
	bucket *watched
	key    string
}

func (w watchedWriter) Write(p []byte) (int, error) {
	defer w.bucket.begin(w.key)()
	return w.Writer.Write(p)
}
