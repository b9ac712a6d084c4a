package archive

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/larchpoint/plimsoll/internal/archive/bucket"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// slowVolume takes so long to create a file, for each write, and to sync it.
type slowVolume struct {
	bucket.Bucket
	create, write, sync time.Duration
}

func (v slowVolume) Put(_ context.Context, _ string, write func(io.Writer) error) error {
	time.Sleep(v.create)
	defer time.Sleep(v.sync)
	return write(v)
}

func (v slowVolume) Write(p []byte) (int, error) {
	time.Sleep(v.write)
	return len(p), nil
}

func TestAVolumeThatHangsIsNotReadyAndALongUploadIs(t *testing.T) {
	const slow, hangs = bucketPatience / 2, 4 * bucketPatience
	for volume, hung := range map[slowVolume]bool{
		{create: hangs}: true, {write: hangs}: true, {sync: hangs}: true, {create: slow, write: slow, sync: slow}: false,
	} {
		synctest.Test(t, func(t *testing.T) {
			var log strings.Builder
			a := New(Config{Bucket: volume, Log: slog.New(slog.NewTextHandler(&log, nil))}, prometheus.NewRegistry())
			a.checkpointsErr.Store(new(error))
			done := make(chan error, 1)
			go func() {
				done <- a.Bucket.Put(t.Context(), "key", func(w io.Writer) error {
					_, first := w.Write(nil)
					time.Sleep(hangs) // the cell is slow
					_, second := w.Write(nil)
					return errors.Join(first, second)
				})
			}()
			unready := false
			for ; len(done) == 0; time.Sleep(time.Second) {
				unready = unready || a.Ready() != nil
			}
			testkit.Check(t, errors.Join(<-done, a.Ready()))
			synctest.Wait()
			if unready != hung || strings.Contains(log.String(), "has not returned") != hung {
				t.Errorf("with %+v, it was not ready: %v, and logged %q", volume, unready, log.String())
			}
		})
	}
}
