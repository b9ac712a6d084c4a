package producer

import (
	"cmp"
	"context"
	"crypto/rand"
	"io"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// wantHeardAtWork waits until the leader has no session that it hears, and knows all the same that the journal is running.
func (c *testCell) wantHeardAtWork() {
	c.t.Helper()
	c.eventually("the host at work", func() bool {
		return slices.ContainsFunc(c.watermark().HeldBy, func(h cell.Holder) bool { return strings.Contains(h.Detail, "waiting for its disk") })
	})
}

func TestP11AHostIsHeardWhileItBeginsAnEpochOrReadsTheLog(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	for _, slowFile := range []string{".seg", "recalled.tmp"} {
		c, fs, hurry := startCell(t), memdisk.New(2), make(chan struct{})
		first := c.open(c.config(memdisk.New(1), false))
		c.save(first, 1)
		c.check(first.ForceRetire(c.ctx))
		fs.SetHook(func(_ memdisk.Op, path string) error {
			if strings.Contains(filepath.Base(path), slowFile) {
				<-hurry
			}
			return nil
		})
		second := testkit.Must(Open(c.config(fs, false)))
		t.Cleanup(func() {
			close(hurry)
			c.check(second.Close())
		})
		c.wantHeardAtWork()
	}
}

func TestP11ADisposableHostIsHeardWhileItsLockIsHeld(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := startCell(t)
	cfg := c.config(memdisk.New(1), false)
	cfg.Ack, cfg.FenceAfter = AckLanded, MaxFenceAfter
	p := c.open(cfg)
	c.wantWatermarkToPassNow()
	p.locked(c.wantHeardAtWork)
}

// smallReads is a connection whose path loses large packets on their way to the host, and so all that follows one.
type smallReads struct{ net.Conn }

func (c smallReads) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n <= 1280 {
		return n, err
	}
	_, err = io.Copy(io.Discard, c.Conn)
	return 0, cmp.Or(err, io.EOF)
}

func TestP11ADisposableHostThatCannotReadTheLogIsDropped(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := startCell(t)
	first := c.open(c.config(memdisk.New(1), false))
	events := c.events(1000)
	for i := range events {
		events[i].ID = rand.Text()
	}
	testkit.Must(first.Append(c.ctx, events))
	c.check(first.ForceRetire(c.ctx))
	cfg := c.config(memdisk.New(2), false)
	cfg.Ack, cfg.Net = AckLanded, testkit.Must(link.New(link.Options{Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		return smallReads{conn}, err
	}}))
	c.open(cfg)
	testkit.Eventually(t, "the drop", func() bool { return strings.Contains(c.states(), "dropped") })
}
