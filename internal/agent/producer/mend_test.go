package producer

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// lookedAt is the real file system. It counts the looks at single files, and can refuse to make files.
type lookedAt struct {
	disk.OS
	looks atomic.Int64
	full  atomic.Bool
}

func (d *lookedAt) Identity(path string) (string, error) {
	d.looks.Add(1)
	return d.OS.Identity(path)
}

func (d *lookedAt) Create(path string) (disk.File, error) {
	if d.full.Load() {
		return nil, syscall.ENOSPC
	}
	return d.OS.Create(path)
}

func TestP1AFileThatIsDeletedFromAQuietJournalIsBackInTheNextRound(t *testing.T) {
	if testing.Short() {
		t.Skip("waits for the directories' stamps to settle")
	}
	for _, pattern := range []string{"journal/*.seg", "journal/mark", "journal/lock", "journal/state.copy", "witness/journal-*"} {
		t.Run(pattern, func(t *testing.T) {
			t.Parallel()
			c, files, root := startCell(t), new(lookedAt), t.TempDir()
			cfg := c.config(nil, false)
			cfg.FS, cfg.Dir, cfg.WitnessDirs = files, root+"/journal", []string{root + "/witness"}
			p := c.open(cfg)
			c.save(p, 3)
			c.eventually("a round that looks at no file", func() bool {
				before := files.looks.Load()
				c.check(p.chores(false))
				return files.looks.Load() == before
			})

			path := testkit.Must(filepath.Glob(filepath.Join(root, pattern)))[0]
			modified := testkit.Must(os.Stat(filepath.Dir(path))).ModTime()
			files.full.Store(true)
			c.check(os.Remove(path))
			c.check(os.Chtimes(filepath.Dir(path), modified, modified)) // as rsync does
			if p.chores(false) == nil {
				t.Fatal("the round after the deletion did not try to save the file")
			}
			c.eventually("the directory settle again", func() bool {
				c.check(p.tender.enter(c.ctx))
				defer p.tender.leave()
				return p.mending.dirs.Unchanged(time.Now())
			})
			files.full.Store(false)
			c.check(p.chores(false))
			if _, err := os.Stat(path); err != nil {
				t.Fatalf("once the disk had room, the next round left this: %v", err)
			}
		})
	}
}
