package store_test

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/producer"
	"github.com/larchpoint/plimsoll/internal/cli"
	"github.com/larchpoint/plimsoll/internal/store"
	"github.com/larchpoint/plimsoll/internal/store/replica"
	"github.com/larchpoint/plimsoll/internal/sys/cellclient"
	"github.com/larchpoint/plimsoll/internal/sys/certs"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/sys/roster"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// testCell is real replicas in this process, on loopback and under TLS, with windows of a second.
type testCell struct {
	*testing.T
	ca       string
	ip       string // its own, so that nothing else takes a replica's port while it is free
	addrs    []string
	tlsDirs  []string // of the replicas
	configs  []store.Config
	stops    []func()
	operator *cellclient.Client
}

func newCell(t *testing.T, replicas int, base store.Config) *testCell {
	t.Parallel()
	return newLoneCell(t, replicas, base)
}

// newLoneCell is newCell for a test that needs all the cores, and so runs beside no other.
func newLoneCell(t *testing.T, replicas int, base store.Config) *testCell {
	testkit.Slow(t)
	c := &testCell{T: t, ca: t.TempDir(), stops: make([]func(), replicas)}
	c.ip = testkit.OwnIP()
	c.check(certs.NewCA(c.ca, time.Hour))
	for i := range replicas {
		cfg := base
		c.tlsDirs = append(c.tlsDirs, c.tlsDir(link.Replica, "replica"))
		cfg.Listen, cfg.Dir, cfg.WitnessDir, cfg.Net = testkit.FreeAddr(c.ip), t.TempDir(), t.TempDir(), testkit.Must(link.New(link.Options{TLSDir: c.tlsDirs[i]}))
		c.addrs, c.configs = append(c.addrs, cfg.Listen), append(c.configs, cfg)
		c.start(i)
	}
	network := c.net(link.Operator, "ops")
	c.operator = cellclient.New(network, roster.Target{Addrs: c.addrs})
	c.check(replica.Found(testkit.Context(c), network, c.addrs, "test", time.Second))
	return c
}

func (c *testCell) check(err error) { c.Helper(); testkit.Check(c, err) }

func (c *testCell) tlsDir(role link.Role, name string) string {
	dir := filepath.Join(c.ca, rand.Text())
	req := certs.Request{Role: role, Name: name, Valid: time.Hour}
	if role == link.Replica {
		req.Addrs = []string{c.ip}
	}
	c.check(certs.Issue(c.ca, dir, req))
	return dir
}

func (c *testCell) net(role link.Role, name string) *link.Net {
	network, err := link.New(link.Options{TLSDir: c.tlsDir(role, name)})
	c.check(err)
	return network
}

func (c *testCell) start(i int) {
	cfg := c.configs[i]
	c.stops[i] = testkit.Background(c, func(ctx context.Context) error { return store.Run(ctx, cfg) })
}

func (c *testCell) get(path string, out any) {
	c.Helper()
	c.check(c.operator.Call(testkit.Context(c), http.MethodGet, path, nil, out))
}

func (c *testCell) watermark() (w cell.Watermark) {
	c.Helper()
	c.get("/v1/watermark", &w)
	return w
}

// sealed waits for the manifest of the window that holds t.
func (c *testCell) sealed(t event.Time) (m cell.Manifest) {
	c.Helper()
	testkit.Eventually(c, "a window to seal", func() bool {
		c.get("/v1/windows/"+t.Window(time.Second).String()+"?resealed=true", &m)
		return m.Sealed
	})
	return m
}

// command runs the command line as an operator, and checks its status and what it prints.
func (c *testCell) command(status int, want string, args ...string) string {
	c.Helper()
	var out bytes.Buffer
	args = append(args, "--store", "test="+strings.Join(c.addrs, ","), "--tls-dir", c.tlsDir(link.Operator, "ops"))
	if got := cli.Main(testkit.Context(c), args, nil, &out, &out); got != status || !strings.Contains(out.String(), want) {
		c.Fatalf("%v: status %d and %q, want %d and %q", args, got, out.String(), status, want)
	}
	return out.String()
}

// host starts an enrolled host, in a new directory if dir is empty.
func (c *testCell) host(name, dir string) *producer.Producer {
	c.Helper()
	p, err := producer.Open(producer.Config{Host: name, Dir: cmp.Or(dir, c.TempDir()), Cell: "test", Replicas: c.addrs, Net: c.net(link.Host, name)})
	c.check(err)
	c.Cleanup(func() { _ = p.Close() })
	c.check(p.WaitEnrolled(testkit.Context(c)))
	return p
}

// save appends n events that each take at least size bytes, and returns the last one's time.
func (c *testCell) save(p *producer.Producer, n, size int) event.Time {
	c.Helper()
	events := make([]event.Event, n)
	for i := range events {
		noise := make([]byte, size)
		_, _ = rand.Read(noise)
		events[i] = event.Event{Type: event.Claim, Tenant: "acme", Sandbox: fmt.Sprintf("sb-%x", noise)}
	}
	saved, err := p.Append(testkit.Context(c), events)
	c.check(err)
	return saved[n-1].Time
}
