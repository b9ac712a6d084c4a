package producer

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestAnAppendReturnsAtItsDeadlineWhileItsSyncHangs(t *testing.T) {
	testkit.Slow(t)
	c, files := startCell(t), memdisk.New(1)
	cfg := c.config(nil, false)
	cfg.FS = files
	p := c.open(cfg)
	var hung atomic.Bool
	resume := make(chan struct{})
	files.SetHook(func(op memdisk.Op, path string) error {
		if op == memdisk.OpSync && strings.HasSuffix(path, ".seg") && !hung.Swap(true) {
			<-resume
		}
		return nil
	})
	ctx, cancel := context.WithTimeout(c.ctx, 100*time.Millisecond)
	defer cancel()
	_, err := p.Append(ctx, c.events(1))
	close(resume)
	if !errors.Is(err, context.DeadlineExceeded) || !strings.Contains(err.Error(), "may or may not be saved") {
		t.Fatalf("got %v", err)
	}
	if saved := testkit.Must(p.Append(c.ctx, c.events(1))); saved[0].Seq != 2 {
		t.Fatalf("the next event is %+v", saved[0])
	}
}

func TestAnAppendReturnsAtItsDeadlineWhileTheLockIsHeld(t *testing.T) {
	testkit.Slow(t)
	c := startCell(t)
	p := c.open(c.config(memdisk.New(1), false))
	ctx, cancel := context.WithTimeout(c.ctx, 100*time.Millisecond)
	defer cancel()
	var err error
	p.locked(func() { _, err = p.Append(ctx, c.events(1)) })
	if !errors.Is(err, context.DeadlineExceeded) || p.Status().SavedSeq != 0 {
		t.Fatalf("got %v, and %+v", err, p.Status())
	}
}
