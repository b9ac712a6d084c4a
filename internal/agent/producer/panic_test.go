package producer

import (
	"sync/atomic"
	"testing"

	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// panickyFS has files whose next write panics once armed is set.
type panickyFS struct {
	disk.FS
	armed *atomic.Bool
}

type panickyFile struct {
	disk.File
	armed *atomic.Bool
}

func (fs panickyFS) Create(path string) (disk.File, error) {
	f, err := fs.FS.Create(path)
	return panickyFile{f, fs.armed}, err
}

func (f panickyFile) WriteAt(p []byte, offset int64) (int, error) {
	if string(p[:min(len(p), 3)]) == "PLJ" && f.armed.Swap(false) {
		panic("in a commit")
	}
	return f.File.WriteAt(p, offset)
}

// A daemon that appends from a net/http handler recovers from panics without meaning to.
func TestP1NothingPassesAsSavedAfterARecoveredPanic(t *testing.T) {
	testkit.Slow(t)
	c, armed := startCell(t), new(atomic.Bool)
	cfg := c.config(nil, false)
	cfg.FS = panickyFS{memdisk.New(1), armed}
	p := c.open(cfg)
	armed.Store(true)
	for range 2 {
		func() {
			defer func() { _ = recover() }()
			if saved, err := p.Append(c.ctx, c.events(1)); err == nil {
				t.Errorf("the append returned %+v, and the journal has %d events", saved, p.Status().SavedSeq)
			}
		}()
	}
}
