package health

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func serve(t *testing.T, log io.Writer) (p *Probes, addr string) {
	listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	p = Serve(listener, slog.New(slog.NewTextHandler(log, nil)))
	t.Cleanup(func() { testkit.Check(t, p.Close()) })
	return p, listener.Addr().String()
}

func expect(t *testing.T, addr, path string, status int) (body string) {
	t.Helper()
	reply, err := http.Get("http://" + addr + path)
	testkit.Check(t, err)
	defer reply.Body.Close()
	if reply.StatusCode != status {
		t.Errorf("%s gives %d, and not %d", path, reply.StatusCode, status)
	}
	return string(testkit.Must(io.ReadAll(reply.Body)))
}

func TestAStartingServiceIsAliveAndNotReady(t *testing.T) {
	p, addr := serve(t, io.Discard)
	expect(t, addr, "/healthz", 200)
	expect(t, addr, "/readyz", 503)
	p.SetReady(func() error { return nil })
	expect(t, addr, "/readyz", 200)
	p.SetAlive(func() error { return errors.New("hung") })
	expect(t, addr, "/healthz", 503)
	for _, path := range []string{"/", "/metrics", "/v1/status", "/debug/pprof/"} {
		expect(t, addr, path, 404)
	}
}

func TestTheReasonIsLoggedOnceAndNeverSent(t *testing.T) {
	var log bytes.Buffer
	p, addr := serve(t, &log)
	p.SetReady(func() error { return errors.New("private") })
	for range 3 {
		if body := expect(t, addr, "/readyz", 503); strings.Contains(body, "private") {
			t.Errorf("the reply is %q", body)
		}
	}
	if strings.Count(log.String(), "private") != 1 {
		t.Errorf("the log is:\n%s", &log)
	}
}

func TestIdleConnectionsCannotFailAProbe(t *testing.T) {
	p, addr := serve(t, io.Discard)
	for range 4 * maxConnections {
		defer testkit.Must(net.Dial("tcp", addr)).Close()
	}
	expect(t, addr, "/healthz", 200)
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.open) > maxConnections {
		t.Errorf("%d connections are open", len(p.open))
	}
}
