package store

import (
	"context"
	"errors"
	"time"

	"github.com/larchpoint/plimsoll/internal/store/seglog"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

const mendEvery = 500 * time.Millisecond

// patientFS waits for descriptors until ctx ends. A replica can bear a slow disk, and exits on a failed one.
func patientFS(ctx context.Context, cfg Config) disk.FS {
	return disk.Patient{FS: cfg.FS, Stop: ctx.Done(), Waiting: func(err error) {
		cfg.Log.Warn("waiting for a file descriptor: raise the limit on open files", "error", err)
	}}
}

// mendLog looks after the files of a log that takes no writes, as when every host is away.
func (s *server) mendLog(ctx context.Context) {
	for clock.Sleep(ctx, s.Net.Beat().Until(mendEvery)) {
		s.definitions.DropIdle()
		// A failed log stops the replica at its next write.
		if err := s.replica.Log().Mend(); err != nil && !errors.Is(err, seglog.ErrFailed) {
			s.Log.Warn("a deleted file of the log cannot be saved again", "error", err)
		}
	}
}
