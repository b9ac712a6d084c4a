package store_test

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/producer"
	"github.com/larchpoint/plimsoll/internal/format/backup"
	"github.com/larchpoint/plimsoll/internal/store"
	"github.com/larchpoint/plimsoll/internal/store/replica"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

func smallDisk(bytes int64) *memdisk.FS {
	fs := memdisk.New(1)
	fs.SetCapacity(bytes)
	return fs
}

// land saves about 100 KiB in each round, and waits for that to land.
func (c *testCell) land(p *producer.Producer, rounds int) (last event.Time) {
	c.Helper()
	for range rounds {
		last = c.save(p, 10, 10<<10)
		c.check(p.WaitLanded(testkit.Context(c)))
	}
	return last
}

func TestADiskSmallerThanASegmentFreesItsOldEntries(t *testing.T) {
	c := newCell(t, 1, store.Config{FS: smallDisk(4 << 20), Retain: time.Millisecond})
	a := c.host("a", "")
	for range 4 { // each fits in a window, and together they are more than the disk
		c.sealed(c.land(a, 12))
	}
}

func TestBug2430TheReserveGrowsOnceTheDiskHasRoom(t *testing.T) {
	const size = 64 << 20
	fs := smallDisk(size / 16)
	c := newCell(t, 1, store.Config{FS: fs})
	fs.SetCapacity(size)
	testkit.Eventually(c, "a quarter of the disk to be reserved", func() bool {
		var metrics []byte
		c.get("/metrics", &metrics)
		_, value, _ := strings.Cut(string(metrics), "\nplimsoll_store_room_bytes ")
		var room float64
		_, _ = fmt.Sscan(value, &room) // there is none at first
		return room > size/2 && room <= size*3/4
	})
}

func TestAnArchiveLongerThanTheCellsRetentionIsRestored(t *testing.T) {
	const room = 3 << 20
	for name, cfg := range map[string]store.Config{
		"on a small disk":         {FS: smallDisk(room)},
		"under a low --max-bytes": {FS: memdisk.New(1), MaxBytes: room},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCell(t, 1, store.Config{})
			a := c.host("a", "")
			c.sealed(c.land(a, 50))
			unread := c.sealed(c.sealed(event.TimeOf(time.Now())).End)
			c.check(c.operator.Call(testkit.Context(c), http.MethodPut, "/v1/readers/biller", cell.Reader{Cursor: unread.ToCursor}, nil))
			needed := c.sealed(c.land(a, 3))

			var data []byte
			c.get("/v1/backup/checkpoint?retain=48h", &data)
			cp := testkit.Must(backup.DecodeCheckpoint(data))
			cp.Oldest = cp.Needed // as if only the archive had the rest
			cfg.Dir, cfg.Listen, cfg.Net, cfg.Retain = "/s", c.addrs[0], c.configs[0].Net, time.Millisecond
			c.check(replica.RestoreOn(cfg.FS, cfg.Dir, cp, func(yield func(*backup.Stretch, error) bool) {
				for next := uint64(1); next <= cp.Index; {
					c.get(fmt.Sprintf("/v1/backup/log?first=%d&last=%d", next, cp.Index), &data)
					s := testkit.Must(backup.DecodeStretch(data))
					if next = s.Last() + 1; !yield(s, nil) {
						return
					}
				}
			}, slog.New(slog.DiscardHandler)))
			c.stops[0]()
			c.configs[0] = cfg
			c.start(0)
			c.recover(event.TimeOf(time.Now()))
			c.confirm()
			c.sealed(c.land(a, 3))
			if again := c.sealed(needed.Start); again.Tally != needed.Tally {
				t.Errorf("before %+v, after %+v", needed, again)
			}
			c.get("/v1/events?limit=1&cursor="+unread.ToCursor.String(), nil)
		})
	}
}

func (c *testCell) recover(published event.Time) {
	c.Helper()
	c.command(0, "starts again", "cell", "recover", "--replica", c.addrs[0], "--watermark", published.String())
}

func (c *testCell) confirm() {
	c.Helper()
	c.command(0, "confirmed", "cell", "recover", "--replica", c.addrs[0], "--confirm")
}

// Retention waits for readers, so a cell that refused them all until its watermark was back might never get there.
func TestAConfirmedRecoveryCanBeFollowedBeforeItsWatermarkIsBack(t *testing.T) {
	c := newCell(t, 3, store.Config{})
	a := c.host("a", "")
	m := c.sealed(c.save(a, 3, 1))
	c.check(a.Close())
	testkit.Eventually(c, "the survivor to have the window", func() bool {
		return c.net(link.Reader, "r").Call(testkit.Context(c), c.addrs[0], http.MethodGet, "/v1/events?until="+m.ToCursor.String(), nil, nil) == nil
	})
	c.stops[0]()
	c.destroyAllButTheFirst()
	published := event.TimeOf(time.Now())
	c.recover(published)
	network := c.net(link.Reader, "r")
	ask := func(path string) error {
		return network.Call(testkit.Context(c), c.addrs[0], http.MethodGet, path, nil, nil)
	}
	followed := []string{"/v1/events?wait=1s", "/v1/events?until=" + m.ToCursor.String(), "/v1/windows/" + m.Start.String() + "?resealed=true"}
	wantRefused := func(paths ...string) {
		t.Helper()
		for _, path := range paths {
			if err := ask(path); cell.CodeOf(err) != cell.Unavailable {
				t.Fatalf("%s: %v", path, err)
			}
		}
	}
	wantRefused(followed...)
	c.confirm()
	for _, path := range followed {
		testkit.Retry(c, func() error { return ask(path) })
	}
	client := testkit.Must(reader.Open(reader.Options{Replicas: c.addrs, TLSDir: c.tlsDir(link.Reader, "r")}))
	defer client.Close()
	stream := client.Stream(testkit.Context(c), reader.StreamOptions{Follow: true})
	defer stream.Close()
	for page := new(reader.Page); page.Watermark < m.End; {
		page = testkit.Must(stream.Next(testkit.Context(c)))
	}
	wantRefused("/v1/watermark", "/v1/events", "/v1/windows/"+published.Window(time.Second).String())
	brief, cancel := context.WithTimeout(testkit.Context(c), time.Second)
	defer cancel()
	if err := client.Stream(brief, reader.StreamOptions{}).Each(brief, func(*reader.Page) error { return nil }); err == nil {
		t.Error("a stream has reached the end of a log that lacks what was published")
	}
}

func TestARetiredHostThatStillRunsLandsAgainWhatARecoveryForgot(t *testing.T) {
	c := newCell(t, 3, store.Config{})
	c.sealed(c.save(c.host("a", ""), 1, 1))
	c.stops[0]() // the survivor will know nothing of b
	b := c.host("b", "")
	c.save(b, 7, 1)
	c.command(0, "", "host", "retire", "b", "--force")
	testkit.Eventually(c, "b to know that it has left", func() bool { return b.Status().Left })
	published := c.watermark().Watermark
	c.destroyAllButTheFirst()
	c.recover(published)
	testkit.Eventually(c, "b to land its events and leave again", func() bool {
		var reply struct{ Hosts []cell.Host }
		c.get("/v1/hosts", &reply)
		return len(reply.Hosts) == 2 && reply.Hosts[1].LandedSeq == 7 && reply.Hosts[1].State == cell.StateRetired && b.Status().Left
	})
}
