package producer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/shipper"
	"github.com/larchpoint/plimsoll/internal/store"
	"github.com/larchpoint/plimsoll/internal/sys/cellclient"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/sys/roster"
	"github.com/larchpoint/plimsoll/internal/testing/e2e/celltest"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

// testCell is three real replicas in this process.
type testCell struct {
	*celltest.Cell
	t      testing.TB
	ctx    context.Context
	client *cellclient.Client
	named  atomic.Int64
}

func startCell(t testing.TB) *testCell {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	t.Cleanup(cancel)
	c := &testCell{t: t, ctx: ctx, Cell: celltest.Start(celltest.Options{})}
	t.Cleanup(c.Close)
	c.client = cellclient.New(testkit.Must(link.New(link.Options{})), roster.Target{Addrs: c.Addrs})
	return c
}

func (c *testCell) check(err error) { c.t.Helper(); testkit.Check(c.t, err) }

func (c *testCell) config(fs *memdisk.FS, cut bool) Config {
	var options link.Options
	if cut {
		options.Dial = func(context.Context, string) (net.Conn, error) { return nil, errors.New("cut off") }
	}
	return Config{Host: "h", Dir: "/j", Cell: celltest.Name, Replicas: c.Addrs[:1], Net: testkit.Must(link.New(options)), FS: fs}
}

func (c *testCell) open(cfg Config) *Producer {
	c.t.Helper()
	p, err := Open(cfg)
	c.check(err)
	c.t.Cleanup(func() { _ = p.Close() })
	c.check(p.WaitEnrolled(c.ctx))
	return p
}

func (c *testCell) events(n int) []event.Event {
	events := make([]event.Event, n)
	for i := range events {
		events[i] = event.Event{Type: event.Renew, Tenant: "t", Sandbox: fmt.Sprint(c.named.Add(1))}
	}
	return events
}

func (c *testCell) save(p *Producer, n int) {
	c.t.Helper()
	_, err := p.Append(c.ctx, c.events(n))
	c.check(err)
}

// saveCutOff starts an agent that cannot reach the store, saves events and stops it.
func (c *testCell) saveCutOff(fs *memdisk.FS, n int) {
	c.t.Helper()
	p := c.open(c.config(fs, true))
	c.save(p, n)
	c.check(p.Close())
}

func (c *testCell) eventually(what string, f func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !f(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.t.Fatalf("never saw %s; the epochs are %q", what, c.states())
		}
	}
}

func (c *testCell) states() string {
	var reply struct{ Hosts []cell.Host }
	c.check(c.client.Call(c.ctx, http.MethodGet, "/v1/hosts", nil, &reply))
	var states []string
	for _, h := range reply.Hosts {
		states = append(states, fmt.Sprint(h.State, " ", h.LandedSeq))
	}
	return strings.Join(states, ", ")
}

func (c *testCell) wantStates(want string) {
	c.t.Helper()
	c.eventually(want, func() bool { return c.states() == want })
}

func (c *testCell) watermark() (w cell.Watermark) {
	c.check(c.client.Call(c.ctx, http.MethodGet, "/v1/watermark", nil, &w))
	return w
}

func (c *testCell) wantWatermarkToPassNow() {
	c.t.Helper()
	now := event.TimeOf(time.Now())
	c.eventually("the watermark pass "+now.String(), func() bool { return c.watermark().Watermark > now })
}

func (c *testCell) change(epoch event.Epoch, action string) {
	c.eventually(action, func() bool {
		return c.client.Call(c.ctx, http.MethodPost, store.HostPath(event.Producer{Host: "h", Epoch: epoch}, action), store.HostChange{Reason: "test"}, nil) == nil
	})
}

// wantEachOnce reads the cell, and checks that it has all but so many of the events, once each.
func (c *testCell) wantEachOnce(lost int) {
	c.t.Helper()
	client := testkit.Must(reader.Open(reader.Options{Replicas: c.Addrs}))
	defer client.Close()
	stream := client.Stream(c.ctx, reader.StreamOptions{})
	defer stream.Close()
	seen, watermark := map[string]bool{}, event.Unset
	for {
		page, err := stream.Next(c.ctx)
		if errors.Is(err, io.EOF) {
			break
		}
		c.check(err)
		for _, b := range page.Batches {
			for _, e := range b.All() {
				if seen[e.Sandbox] || e.Time < watermark {
					c.t.Fatalf("%+v is late or doubled", e)
				}
				seen[strings.Clone(e.Sandbox)] = true
			}
		}
		watermark = page.Watermark
	}
	if want := int(c.named.Load()) - lost; len(seen) != want {
		c.t.Fatalf("%d events landed, want %d", len(seen), want)
	}
}

func TestP1ConcurrentAppendsLandOnceThroughAChangeOfLeader(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := startCell(t)
	cfg := c.config(memdisk.New(1), false)
	var landed atomic.Uint64
	cfg.OnLanded = func(_ event.Epoch, seq event.Seq) { landed.Store(uint64(seq)) }
	p := c.open(cfg)
	var writers sync.WaitGroup
	for range 8 {
		writers.Go(func() {
			for range 100 {
				if _, err := p.Append(c.ctx, c.events(5)); err != nil {
					t.Error(err)
				}
				time.Sleep(10 * time.Millisecond)
			}
		})
	}
	var status cell.Status
	c.eventually("a leader", func() bool {
		return c.client.Call(c.ctx, http.MethodGet, "/v1/status", nil, &status) == nil && status.Leader != "" && landed.Load() > 0
	})
	c.Stop(slices.Index(c.Addrs, status.Leader))
	writers.Wait()
	c.check(errors.Join(p.WaitLanded(c.ctx), p.Ping(c.ctx)))
	c.eventually("OnLanded", func() bool { return landed.Load() == 4000 })
	c.wantEachOnce(0)
	c.wantWatermarkToPassNow()
}

func TestP1ABacklogLandsOnCredit(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c, fs := startCell(t), memdisk.New(1)
	c.check(c.open(c.config(fs, false)).Close())
	p := c.open(c.config(fs, true))
	for range 150 {
		c.save(p, 1000)
	}
	c.check(errors.Join(p.Compact(c.ctx), p.Close()))
	time.Sleep(3100 * time.Millisecond)
	c.check(c.open(c.config(fs, false)).WaitLanded(c.ctx))
	c.wantEachOnce(0)
}

func TestP6RetireAndRejoin(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c, fs := startCell(t), memdisk.New(1)
	cfg := c.config(fs, false)
	p := c.open(cfg)
	c.save(p, 3)
	c.change(1, "fence")
	c.wantStates("retired 3")
	if _, err := p.Append(c.ctx, []event.Event{{Type: event.Reap, Tenant: "t", Sandbox: "s"}}); cell.CodeOf(err) != cell.Sealed {
		t.Fatalf("a retired host gave %v", err)
	}
	c.check(p.Close())
	cfg.Rejoin = true
	c.save(c.open(cfg), 2)
	c.wantStates("retired 3, live 2")
}

func TestP6TheWatermarkWaitsForTheAdoptedSeal(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c, fs := startCell(t), memdisk.New(1)
	c.check(c.open(c.config(fs, false)).Close())
	stopped := event.TimeOf(time.Now())
	c.saveCutOff(fs, 4)
	c.change(1, "fence")
	if err := c.adopt(fs.Copy()); err == nil || c.watermark().Watermark > stopped {
		t.Fatalf("adopting an unsealed copy gave %v, and the watermark is %v", err, c.watermark().Watermark)
	}
	for range 2 {
		c.check(c.adopt(fs))
		c.wantStates("retired 4")
	}
	c.wantWatermarkToPassNow()
	c.wantEachOnce(0)
}

func TestP1ForkRecoveryThroughTheReadService(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c, fs := startCell(t), memdisk.New(1)
	c.check(c.open(c.config(fs, false)).Close())
	c.saveCutOff(fs, 2)
	backup := fs.Copy()
	p := c.open(c.config(fs, false))
	c.save(p, 3)
	c.check(errors.Join(p.WaitLanded(c.ctx), p.Close()))

	c.saveCutOff(backup, 4)
	second := backup.Copy()
	c.saveCutOff(second, 1)
	first := c.open(c.config(backup, false))
	c.wantStates("live 5, live 4")
	// Until its bound has passed them, the first copy might still hold the second's other events.
	now := event.TimeOf(time.Now())
	c.eventually("the bound move on", func() bool { return first.Status().Bound > now })
	c.check(first.Close())
	c.open(c.config(second, false))
	c.wantStates("live 5, live 4, live 1")
	c.eventually("the reason", func() bool { return c.watermark().HeldBy[0].Reason == cell.Forked })
	c.change(1, "lost")
	c.check(c.adopt(fs))
	c.change(2, "lost")
	c.wantWatermarkToPassNow()
	c.wantEachOnce(0)
}

func TestAdoptingADamagedJournalSalvagesAndNamesTheGap(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c, fs := startCell(t), memdisk.New(1)
	c.check(c.open(c.config(fs, false)).Close())
	c.saveCutOff(fs, 2)
	c.saveCutOff(fs, 3)
	fs.FlipBitAt(fs.Paths()[0], 75)
	if err := c.adopt(fs); err == nil || !strings.Contains(err.Error(), "declare-lost h --epoch 1") {
		t.Fatalf("got %v", err)
	}
	c.wantStates("fenced 0, retired 3")
	c.eventually("the reason", func() bool { return c.watermark().HeldBy[0].Reason == cell.Damaged })
	c.change(1, "lost")
	c.check(c.adopt(fs))
	c.wantEachOnce(2)
}

func TestASlowLinkConnects(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := startCell(t)
	cfg := c.config(memdisk.New(1), false)
	cfg.Net = testkit.Must(link.New(link.Options{Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		clock.Sleep(ctx, 3*shipper.DialPatience)
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	}}))
	c.save(c.open(cfg), 1)
	c.wantStates("live 1")
}

// hangAtSync stops the whole disk at the next sync of a file that matches, until release is called.
func hangAtSync(fs *memdisk.FS, matches func(path string) bool) (release func()) {
	hung, released := make(signal, 1), make(chan struct{})
	fs.SetHook(func(op memdisk.Op, path string) error {
		if op == memdisk.OpSync && matches(path) {
			hung.raise()
			<-released
		}
		return nil
	})
	<-hung
	return sync.OnceFunc(func() { close(released) })
}

func pingBriefly(ctx context.Context, p *Producer) error {
	ctx, cancel := context.WithTimeout(ctx, 100*time.Millisecond)
	defer cancel()
	return p.Ping(ctx)
}

func TestPingNoticesAHungDisk(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c, fs := startCell(t), memdisk.New(1)
	p := c.open(c.config(fs, false))
	// The list of replicas is not the journal's, and no append waits for it.
	release := hangAtSync(fs, func(path string) bool { return !strings.HasPrefix(filepath.Base(path), "replicas") })
	err := pingBriefly(c.ctx, p)
	if release(); err == nil {
		t.Fatal("Ping passed a sync that never returns")
	}
	c.check(p.Ping(c.ctx))
}

func TestPingNoticesADiskThatHangsOutsideTheJournal(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c, fs := startCell(t), memdisk.New(1)
	p := c.open(c.config(fs, false))
	other, err := fs.Create("/other")
	c.check(err)
	go func() {
		for other.Sync() == nil {
			time.Sleep(time.Millisecond)
		}
	}()
	release := hangAtSync(fs, func(path string) bool { return path == "/other" })
	defer release()
	testkit.Eventually(t, "Ping to wait", func() bool { return pingBriefly(c.ctx, p) != nil })
	release()
	c.check(other.Close())
	c.check(p.Ping(c.ctx))
}

func (c *testCell) adopt(fs *memdisk.FS) error {
	_, err := Adopt(c.ctx, c.config(fs, false))
	return err
}
