package store_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/store"
	"github.com/larchpoint/plimsoll/internal/sys/cellclient"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/sys/roster"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// cutLink holds up one request that is not a GET, whose sender gives it up.
type cutLink struct {
	http.RoundTripper
	armed atomic.Bool
	held  chan *http.Request
}

func cutLinkOf(network *link.Net) *cutLink {
	l := &cutLink{RoundTripper: network.Client().Transport, held: make(chan *http.Request, 1)}
	network.Client().Transport = l
	return l
}

func (l *cutLink) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Method == http.MethodGet || !l.armed.CompareAndSwap(true, false) {
		return l.RoundTripper.RoundTrip(r)
	}
	held := r.Clone(context.Background())
	if r.ContentLength > 0 {
		held.Body = io.NopCloser(bytes.NewReader(testkit.Must(io.ReadAll(r.Body))))
	}
	l.held <- held
	return nil, errors.New("the link is cut")
}

// mend delivers the request at last.
func (l *cutLink) mend(c *testCell) {
	c.Helper()
	reply, err := l.RoundTripper.RoundTrip((<-l.held).WithContext(testkit.Context(c)))
	c.check(err)
	c.check(reply.Body.Close())
}

const billerPath = "/v1/readers/biller"

func (c *testCell) laterThan(first cell.Cursor) (later cell.Cursor) {
	testkit.Eventually(c, "the log to grow", func() bool {
		later = c.watermark().Cursor
		return later.Index > first.Index
	})
	return later
}

func (c *testCell) wantReaders(want ...cell.Reader) {
	c.Helper()
	var list struct{ Readers []cell.Reader }
	if c.get("/v1/readers", &list); !slices.Equal(list.Readers, want) {
		c.Fatalf("the readers are %+v, want %+v", list.Readers, want)
	}
}

func TestADelayedRegistrationDoesNotUndoALaterOne(t *testing.T) {
	c := newCell(t, 1, store.Config{})
	network := c.net(link.Reader, "biller")
	cut, client := cutLinkOf(network), cellclient.New(network, roster.Target{Addrs: c.addrs})
	register := func(at cell.Cursor) {
		c.check(client.Call(testkit.Context(c), http.MethodPut, billerPath, cell.Reader{Cursor: at}, nil))
	}
	unregister := func() { c.check(client.Call(testkit.Context(c), http.MethodDelete, billerPath, nil, nil)) }
	first := c.watermark().Cursor
	later := c.laterThan(first)
	for _, story := range []struct {
		delayed, next func()
		want          []cell.Reader
	}{
		{func() { register(first) }, func() { register(later) }, []cell.Reader{{Name: "biller", Cursor: later}}},
		{func() { register(later) }, func() { register(first) }, []cell.Reader{{Name: "biller", Cursor: first}}},
		{unregister, func() { register(first) }, []cell.Reader{{Name: "biller", Cursor: first}}},
		{func() { register(first) }, unregister, nil},
		{func() { register(first) }, func() { register(later); c.stops[0](); c.start(0); c.watermark() }, []cell.Reader{{Name: "biller", Cursor: later}}},
	} {
		cut.armed.Store(true)
		story.delayed()
		story.next()
		cut.RoundTripper.(*http.Transport).CloseIdleConnections()
		cut.mend(c)
		c.wantReaders(story.want...)
	}
}

// The caller takes no turn, as a program that only follows the HTTP API.
func TestARegistrationThatAFollowerGaveUpDoesNotUndoALaterOne(t *testing.T) {
	c := newCell(t, 3, store.Config{})
	var status cell.Status
	first := c.watermark().Cursor
	testkit.Eventually(c, "a leader", func() bool { c.get("/v1/status", &status); return status.Leader != "" })
	follower := (slices.Index(c.addrs, status.Leader) + 1) % len(c.addrs)
	c.stops[follower]()
	c.configs[follower].Net = c.net(link.Replica, "replica")
	cut := cutLinkOf(c.configs[follower].Net)
	cut.armed.Store(true)
	c.start(follower)
	network := c.net(link.Reader, "biller")
	register := func(at cell.Cursor) {
		testkit.Retry(c, func() error {
			return network.Call(testkit.Context(c), c.addrs[follower], http.MethodPut, billerPath, cell.Reader{Cursor: at}, nil)
		})
	}
	register(first)
	for cut.armed.Load() { // it has come to lead, and forwarded nothing
		c.stops[follower]()
		c.watermark()
		c.start(follower)
		register(first)
	}
	later := c.laterThan(first)
	register(later)
	cut.mend(c)
	c.wantReaders(cell.Reader{Name: "biller", Cursor: later})
}
