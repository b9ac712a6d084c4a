package archive

import (
	"context"
	"io"
	"log/slog"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/larchpoint/plimsoll/internal/archive/bucket"
	"github.com/larchpoint/plimsoll/internal/sys/cellclient"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/sys/roster"
	"github.com/larchpoint/plimsoll/internal/testing/e2e/celltest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

// fillingVolume takes nothing once it is full, until something is deleted.
type fillingVolume struct {
	bucket.Bucket
	full bool
}

func (v *fillingVolume) Put(ctx context.Context, key string, write func(io.Writer) error) error {
	if v.full {
		return syscall.ENOSPC
	}
	return v.Bucket.Put(ctx, key, write)
}

func (v *fillingVolume) Delete(ctx context.Context, key string) error {
	v.full = false
	return v.Bucket.Delete(ctx, key)
}

func TestAFullVolumeGivesUpItsExpiredLogAndCanStillBeRestored(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c, ctx := celltest.Start(celltest.Options{}), testkit.Context(t)
	defer c.Close()
	client := testkit.Must(reader.Open(reader.Options{Replicas: c.Addrs}))
	defer client.Close()
	volume := &fillingVolume{Bucket: testkit.Must(bucket.Open(bucket.Options{URL: "file://" + t.TempDir()}))}
	task := &checkpointTask{Archiver: New(Config{
		Bucket: volume, Reader: client, Cell: cellclient.New(testkit.Must(link.New(link.Options{})), roster.Target{Addrs: c.Addrs}),
		Name: "archive", Retain: time.Hour, Log: slog.New(slog.DiscardHandler),
	}, prometheus.NewRegistry())}
	testkit.Check(t, task.begin(ctx))
	testkit.Check(t, client.Unregister(ctx, task.Name)) // as if every window were archived
	testkit.Eventually(t, "a checkpoint that can do without a stretch", func() bool {
		testkit.Check(t, task.step(ctx))
		b := testkit.Must(task.archive.Backup(ctx, func(err error) { t.Error(err) }))
		return b.stretches[0].last < b.Needed
	})

	volume.full = true
	if task.step(ctx) == nil || !volume.full {
		t.Fatal("it has deleted some of the log before that expired")
	}
	task.Retain = 0
	if task.step(ctx) == nil || volume.full {
		t.Fatal("it has made no room")
	}
	for _, err := range testkit.Must(task.archive.Backup(ctx, func(error) {})).Log(ctx) {
		testkit.Check(t, err)
	}
	testkit.Check(t, task.step(ctx))
	testkit.Must(task.archive.Backup(ctx, func(err error) { t.Error(err) }))
}
