package producer

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// heldPacks is a disk on which a compaction waits before it writes its result.
type heldPacks struct {
	disk.FS
	reached func()
	resume  <-chan struct{}
}

func (h heldPacks) Create(path string) (disk.File, error) {
	if strings.HasSuffix(path, ".pack.tmp") {
		h.reached()
		<-h.resume
	}
	return h.FS.Create(path)
}

// Each takes about 12 MiB, and the agent's 64 have no room for both.
func TestAVeryLargeAppendWaitsForACompaction(t *testing.T) {
	testkit.Slow(t)
	c, fs := startCell(t), memdisk.New(1)
	c.check(c.open(c.config(fs, false)).Close())
	compacting, reached := context.WithCancel(c.ctx)
	defer reached()
	resume := make(chan struct{})
	cfg := c.config(fs, true)
	cfg.FS = heldPacks{fs, reached, resume}
	p := c.open(cfg)
	release := sync.OnceFunc(func() { close(resume) })
	defer release()
	c.save(p, 1)
	c.save(p, bulkyEvents)
	c.save(p, 1) // which closes the segment
	<-compacting.Done()

	c.save(p, 1)
	events, before := c.events(bulkyEvents), p.Status().SavedSeq
	brief, cancel := context.WithTimeout(c.ctx, 2*time.Second)
	defer cancel()
	if _, err := p.Append(brief, events); !errors.Is(err, context.DeadlineExceeded) || p.Status().SavedSeq != before {
		t.Fatalf("beside a compaction, it gives %v", err)
	}
	release()
	c.save(p, bulkyEvents)
}
