package replica

import (
	"iter"
	"log/slog"
	"math/rand/v2"

	"github.com/larchpoint/plimsoll/internal/format/backup"
	"github.com/larchpoint/plimsoll/internal/store/consensus"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// Backup is consensus.Core.Backup, unless the replica does not serve. Call it only on the loop.
func (r *Replica) Backup() (func(*backup.Checkpoint), error) {
	if err := r.core.View().Serving; err != nil {
		return nil, err
	}
	return r.core.Backup(), nil
}

// Restore is consensus.Restore on the real disk.
func Restore(dir string, b *backup.Checkpoint, stretches iter.Seq2[*backup.Stretch, error], log *slog.Logger) error {
	return RestoreOn(disk.OS{}, dir, b, stretches, log)
}

// RestoreOn is Restore on any disk.
func RestoreOn(fs disk.FS, dir string, b *backup.Checkpoint, stretches iter.Seq2[*backup.Stretch, error], log *slog.Logger) error {
	cfg := consensus.Config{Dir: dir, FS: fs, Rand: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), Log: log}
	return consensus.Restore(cfg, b, stretches)
}
