package reader_test

import (
	"context"
	"crypto/rand"
	"net"
	"sync/atomic"
	"testing"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/feed/feedtest"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

type countingConn struct {
	net.Conn
	received *atomic.Int64
}

func (c countingConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.received.Add(int64(n))
	return n, err
}

func counting(received *atomic.Int64) func(context.Context, string) (net.Conn, error) {
	return func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		return countingConn{conn, received}, err
	}
}

func TestABareStreamIsSentNoIDs(t *testing.T) {
	const events = 10_000
	var b event.Builder
	for i := range events {
		b.Add(&event.Event{ID: rand.Text(), Type: event.Renew, Tenant: "t", Sandbox: "s", Time: feedtest.Origin + event.Time(i)})
	}
	log := feedtest.NewLog(1, 0)
	log.Add(&wire.Entry{Batches: []*wire.Landing{{Host: "h", Epoch: 1, FirstSeq: 1, Count: events, Block: block.Append(nil, &b.Columns)}}})
	var received atomic.Int64
	client := open(t, reader.Options{Replicas: []string{log.Serve(t, 1, link.Options{})[0].Addr}, Dial: counting(&received)})
	got, err := readAll(t, log, client, reader.StreamOptions{Bare: true})
	if err != nil || len(got.rows) != events || received.Load() > events {
		t.Errorf("%d events came in %d bytes: %v", len(got.rows), received.Load(), err)
	}
}

func TestP7ABareStreamAddsUpToItsManifests(t *testing.T) {
	log := feedtest.NewLog(3, 500)
	client := open(t, reader.Options{Replicas: []string{log.Serve(t, 1, link.Options{})[0].Addr}})
	manifests := testkit.Must(readAll(t, log, client, reader.StreamOptions{Bare: true})).sealed
	got := make([]event.Tally, len(manifests))
	testkit.Check(t, client.Stream(t.Context(), reader.StreamOptions{Bare: true}).Each(t.Context(), func(p *reader.Page) error {
		for i := range manifests {
			got[i].Add(p.Tally(&manifests[i]))
		}
		return nil
	}))
	for i, m := range manifests {
		if got[i] != m.Tally || m.Tally != log.Manifest(m.Start).Tally {
			t.Errorf("the window at %s adds up to %+v, and its manifest to %+v", m.Start, got[i], m.Tally)
		}
	}
	if len(manifests) == 0 {
		t.Error("no window was sealed")
	}
}
