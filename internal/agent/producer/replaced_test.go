package producer

import (
	"context"
	"errors"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// unread returns an event that a host has landed, and the disk of its next journal, which has enrolled and stored none of its ids.
func (c *testCell) unread() ([]event.Event, *memdisk.FS) {
	landed, first := c.events(1), c.open(c.config(memdisk.New(1), false))
	landed[0].ID = "landed"
	testkit.Must(first.Append(c.ctx, landed))
	c.change(1, "fence")
	c.wantStates("retired 1")
	c.check(first.Close())

	fs := memdisk.New(2)
	fs.SetHook(func(_ memdisk.Op, path string) error {
		if strings.Contains(path, "ids-recalled-") {
			return syscall.EIO
		}
		return nil
	})
	c.check(c.open(c.config(fs, false)).Close())
	fs.SetHook(nil)
	return landed, fs
}

func TestBug4042ANewJournalThatRestartsInItsReadingTakesNoEventBeforeItsWelcome(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := startCell(t)
	landed, fs := c.unread()
	cfg, reachable := c.config(fs, false), make(chan struct{})
	cfg.welcomeWait = time.Hour
	cfg.Net = testkit.Must(link.New(link.Options{Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		select {
		case <-reachable:
		case <-ctx.Done():
		}
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	}}))
	p := testkit.Must(Open(cfg))
	defer p.Close()
	briefly, cancel := context.WithTimeout(c.ctx, 200*time.Millisecond)
	defer cancel()
	if saved, err := p.Append(briefly, landed); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("an append before the welcome gives %+v and %v", saved, err)
	}
	close(reachable)
	c.check(p.WaitEnrolled(c.ctx))
	if saved := testkit.Must(p.Append(c.ctx, landed)); !saved[0].Duplicate || saved[0].Epoch != 1 {
		t.Errorf("the retry gives %+v", saved)
	}
}

func TestANewJournalThatRestartsCutOffTakesEvents(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := startCell(t)
	_, fs := c.unread()
	cfg := c.config(fs, true)
	cfg.welcomeWait = 100 * time.Millisecond
	p := testkit.Must(Open(cfg))
	defer p.Close()
	c.save(p, 1)
}
