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
	"github.com/larchpoint/plimsoll/internal/format/wire"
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

func TestThePiecesOfAFrameHaveEachEntryOnceAndSayWhereToGoOn(t *testing.T) {
	for entries := range uint64(9) {
		frame := &wire.ReadFrame{Life: 7, NextIndex: 2 * entries, Done: true}
		for i := range entries {
			frame.Entries = append(frame.Entries, &wire.Logged{Index: 2 * i, Entry: make([]byte, 12<<10)})
		}
		var next uint64
		done := false
		for piece := range piecesOf(frame) {
			for _, logged := range piece.Entries {
				if logged.Index != next {
					t.Fatalf("entry %d comes in place of %d", logged.Index, next)
				}
				next += 2
			}
			if done || piece.NextIndex != next || piece.Life != 7 || len(piece.Entries) > 3 {
				t.Fatalf("a piece of %d entries goes on from %d, and not %d", len(piece.Entries), piece.NextIndex, next)
			}
			done = piece.Done
		}
		if !done || next != 2*entries {
			t.Errorf("of %d entries, the pieces end at %d, done=%t", entries, next, done)
		}
	}
}

// A real reading goes beside a real session, in several pieces, and the journal then knows every id.
func TestBug3020ANewJournalIsEnrolledOnceItKnowsItsHostsIDs(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := startCell(t)
	first, events := c.open(c.config(memdisk.New(1), false)), c.events(10_000)
	for i := range events {
		events[i].ID = rand.Text()
	}
	for some := range slices.Chunk(events, 1000) {
		testkit.Must(first.Append(c.ctx, some))
		c.check(first.WaitLanded(c.ctx))
	}
	c.check(first.ForceRetire(c.ctx))
	saved := testkit.Must(c.open(c.config(memdisk.New(2), false)).Append(c.ctx, events))
	if i := slices.IndexFunc(saved, func(s Saved) bool { return !s.Duplicate }); i >= 0 {
		t.Errorf("retry %d is saved again", i)
	}
}
