package archive

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/archive/bucket"
	"github.com/larchpoint/plimsoll/internal/format/backup"
	"github.com/larchpoint/plimsoll/internal/store/feed/feedtest"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

// counting counts the listings of Parquet files and the writes. Each try at a window begins with one or the other.
type counting struct {
	bucket.Bucket
	tries atomic.Int32
}

func (c *counting) List(ctx context.Context, prefix string) ([]bucket.Object, error) {
	if !strings.HasPrefix(prefix, manifestsDir) {
		c.tries.Add(1)
	}
	return c.Bucket.List(ctx, prefix)
}

func (c *counting) Put(ctx context.Context, key string, write func(io.Writer) error) error {
	c.tries.Add(1)
	return c.Bucket.Put(ctx, key, write)
}

func TestBug4001TheFirstFailureToReadAWindowIsReported(t *testing.T) {
	replica := feedtest.NewLog(1, 200).Serve(t, 1, link.Options{})[0]
	client := testkit.Must(reader.Open(reader.Options{Replicas: []string{replica.Addr}}))
	defer client.Close()
	m := testkit.Must(client.Window(testkit.Context(t), feedtest.Origin.Add(feedtest.Window)))
	replica.Damaged.Store(m.FromCursor.Index)
	volume := &counting{Bucket: testkit.Must(bucket.Open(bucket.Options{URL: "file://" + t.TempDir()}))}
	a := New(Config{Bucket: volume, Reader: client, Log: slog.New(slog.DiscardHandler)}, prometheus.NewRegistry())
	a.archive, a.patience = Archive{volume, "test"}, 100*time.Millisecond

	task := &windowTask{Archiver: a, next: m.Start}
	err := task.saveSealed(testkit.Context(t), &backup.Checkpoint{Window: feedtest.Window, Watermark: m.End})
	if cell.CodeOf(err) != cell.Unavailable || !strings.Contains(err.Error(), fmt.Sprint(m.Start)) || volume.tries.Load() != 1 {
		t.Errorf("after %d tries, the task reports %v", volume.tries.Load(), err)
	}
}
