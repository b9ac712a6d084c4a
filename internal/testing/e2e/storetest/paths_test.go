package storetest

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"regexp"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/producer"
	"github.com/larchpoint/plimsoll/internal/agent/shipper"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/sim/fault"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

// routes is a host's network, in which the way to each replica can be cut by itself.
type routes struct {
	net     *link.Net
	to      map[string]*fault.Net
	noDials atomic.Bool
}

func (c *testCell) routes() *routes {
	r := &routes{to: map[string]*fault.Net{}}
	for _, addr := range c.addrs() {
		r.to[addr] = fault.NewNet()
		c.Cleanup(func() { r.to[addr].Set(false, 0) })
	}
	r.net = testkit.Must(link.New(link.Options{Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		if r.noDials.Load() {
			return nil, errors.New("no new connections")
		}
		return r.to[addr].Dial(ctx, addr)
	}}))
	return r
}

func (r *routes) cutAll(cut bool) {
	for _, route := range r.to {
		route.Set(cut, 0)
	}
}

func (r *replica) metric(name string) float64 {
	resp, err := r.net.Client().Get(r.net.URL(r.addr, "/metrics"))
	r.check(err)
	defer resp.Body.Close()
	found := regexp.MustCompile(`(?m)^plimsoll_store_` + name + ` (\S+)$`).FindSubmatch(testkit.Must(io.ReadAll(resp.Body)))
	if found == nil {
		return -1
	}
	return testkit.Must(strconv.ParseFloat(string(found[1]), 64))
}

// lands saves an event, and waits until the watermark has passed it. The event is a stop, which even a full host takes.
func (c *testCell) lands(p *producer.Producer) {
	c.Helper()
	c.check(p.WaitEnrolled(testkit.Context(c)))
	saved, err := p.Append(testkit.Context(c), []event.Event{{Type: event.Reap, Tenant: "t", Sandbox: rand.Text()}})
	c.check(err)
	client, began := c.reader(nil), time.Now()
	testkit.Eventually(c, "the watermark to pass the event", func() bool {
		w, err := client.Watermark(testkit.Context(c))
		return err == nil && w.Watermark > saved[0].Time
	})
	c.Logf("the watermark passed after %v", time.Since(began))
}

func TestAHostThatIsCutOffFromTheLeaderAloneShipsThroughAFollower(t *testing.T) {
	c := newCell(t, 3)
	routes := c.routes()
	p := c.host(t.TempDir(), routes.net)
	c.lands(p)
	leader, others := c.roles()
	carried := func() float64 { return others[0].metric("carried_hosts") + others[1].metric("carried_hosts") }

	routes.to[leader.addr].Set(true, 0)
	c.lands(p)
	if now, _ := c.roles(); now == leader && carried() < 1 {
		t.Error("no follower says that it carries the host")
	}

	routes.to[leader.addr].Set(false, 0)
	testkit.Eventually(c, "the host to go back to the leader", func() bool { return carried() == 0 })
	c.lands(p)
}

func TestAHostFindsANewLeaderWithNoNewConnection(t *testing.T) {
	c := newCell(t, 3)
	routes := c.routes()
	p := c.host(t.TempDir(), routes.net)
	c.lands(p)
	for _, r := range c.replicas {
		testkit.Eventually(c, "a connection to each replica", func() bool { return r.metric("host_connections") == 1 })
	}
	routes.noDials.Store(true)
	leader, _ := c.roles()
	leader.kill()
	c.lands(p)
}

// The leader asks for copies only while several hosts' backlog queues at once. The hosts are welcomed seconds apart,
// because the disks are slow, so each keeps its backlog topped up until a copy has been used.
func TestP1BacklogThatIsCopiedToFollowersIsWholeOnEach(t *testing.T) {
	const backlog, each = 100_000, 20_000 // about 10 MB on each host
	c := newCell(t, 3, slowable)
	routes := c.routes()
	var hosts []*producer.Producer
	for i := range 4 {
		p, err := producer.Open(producer.Config{Host: "h" + strconv.Itoa(i), Dir: t.TempDir(), Cell: "test", Replicas: c.addrs(), Net: routes.net})
		c.check(err)
		c.Cleanup(func() { _ = p.Close() })
		c.check(p.WaitEnrolled(testkit.Context(c)))
		hosts = append(hosts, p)
	}
	routes.cutAll(true)
	sandboxes := map[string]bool{}
	topUp := func() {
		for _, p := range hosts {
			for status := p.Status(); status.SavedSeq-status.LandedSeq < backlog; status.SavedSeq += each {
				events := make([]event.Event, each)
				for i := range events {
					events[i] = event.Event{Type: event.Renew, Tenant: "t", Sandbox: rand.Text() + rand.Text() + rand.Text() + rand.Text() + rand.Text()[:20]}
					sandboxes[events[i].Sandbox] = true
				}
				_, err := p.Append(testkit.Context(c), events)
				c.check(err)
			}
		}
	}
	topUp()
	time.Sleep(shipper.BacklogAge)
	_, followers := c.roles()
	for _, r := range followers {
		r.syncsTake(700 * time.Millisecond) // so that backlog queues for the log
	}
	routes.cutAll(false)
	testkit.Eventually(c, "a follower to use a copy", func() bool {
		topUp()
		return followers[0].metric("copied_bytes_used_total")+followers[1].metric("copied_bytes_used_total") > 0
	})
	for _, r := range c.replicas {
		r.syncsTake(0)
	}
	for _, p := range hosts {
		c.lands(p)
	}
	for _, r := range c.replicas {
		c.wantSandboxes(r, sandboxes)
	}
}

// wantSandboxes checks that a replica's log has one event for each sandbox, and no other.
func (c *testCell) wantSandboxes(r *replica, sandboxes map[string]bool) {
	c.Helper()
	unread := maps.Clone(sandboxes)
	c.check(c.reader(r).Stream(testkit.Context(c), reader.StreamOptions{}).Each(testkit.Context(c), func(p *reader.Page) error {
		for _, b := range p.Batches {
			for _, e := range b.All() {
				if e.Type == event.Renew && !unread[e.Sandbox] {
					return fmt.Errorf("%s has an event for %q that is wrong or repeated", r.addr, e.Sandbox)
				}
				delete(unread, e.Sandbox)
			}
		}
		return nil
	}))
	if len(unread) > 0 {
		c.Errorf("%s lacks %d events", r.addr, len(unread))
	}
}
