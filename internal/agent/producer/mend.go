package producer

import (
	"io/fs"
	"time"

	"github.com/larchpoint/plimsoll/internal/sys/stamps"
)

// mending spares looking at each of the journal's files in every round. No file can be deleted or replaced without
// a change to its directory.
type mending struct {
	dirs  *stamps.Set // nil on a simulated file system
	whole bool        // the last look left every file in place
}

func newMending(cfg *Config) mending {
	files, ok := cfg.FS.(interface {
		Stat(path string) (fs.FileInfo, error)
	})
	if !ok {
		return mending{}
	}
	return mending{dirs: stamps.Follow(files.Stat, append([]string{cfg.Dir}, cfg.WitnessDirs...)...)}
}

// mend saves again any of the journal's files that have been deleted or replaced. The tender must be held.
func (p *Producer) mend() (err error) {
	if p.mending.dirs.Unchanged(time.Now()) && p.mending.whole {
		return nil
	}
	var mended bool
	p.locked(func() {
		mended, err = p.journal.Mend()
		p.mending.whole = err == nil && p.journal.Refusal() == nil // a journal that refuses appends may not have looked
	})
	if mended && err == nil {
		p.cfg.Log.Warn("something has deleted or replaced files of the open journal; those that were open have been saved again", "dir", p.cfg.Dir)
	}
	return err
}
