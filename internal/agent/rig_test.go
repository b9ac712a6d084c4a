package agent

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/host"
	"github.com/larchpoint/plimsoll/internal/sys/httpapi"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/e2e/celltest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

const renew = `{"type":"renew","tenant":"t","sandbox":"s"}` + "\n"

var quiet = slog.New(slog.DiscardHandler)

// shortDir leaves room in a socket's path, which t.TempDir may not.
func shortDir(t testing.TB) string {
	dir := testkit.Must(os.MkdirTemp("", "agent"))
	t.Cleanup(func() { testkit.OK(os.RemoveAll(dir)) })
	return dir
}

// startCell runs three replicas. Certificates, if any, are in a directory for each role under pki.
func startCell(t testing.TB, pki string) (addrs []string) {
	testkit.Slow(t)
	c := celltest.Start(celltest.Options{PKI: pki})
	t.Cleanup(c.Close)
	return c.Addrs
}

// rig is a running agent and a way to call it.
type rig struct {
	testing.TB
	cfg    Config
	client *Client
	stop   func()
}

func configFor(t testing.TB, replicas []string) Config {
	return Config{Options: host.Options{Host: "h", Dir: shortDir(t), AllowVolatile: true, Cell: celltest.Name, Replicas: replicas, Log: quiet}}
}

// start returns once the agent answers the path with a success.
func start(t testing.TB, cfg Config, path string) *rig {
	addr := cfg.Listen
	if addr == "" {
		addr = cfg.Dir
	}
	r := &rig{TB: t, cfg: cfg, client: NewClient(testkit.Must(link.New(link.Options{TLSDir: cfg.TLSDir, ServerRole: link.Host})), addr)}
	r.stop = testkit.Background(t, func(ctx context.Context) error { return Run(ctx, cfg) })
	testkit.Retry(t, func() error { return r.call("GET", path, nil, nil) })
	return r
}

func (r *rig) base() string { return strings.TrimSuffix(r.client.url, "/v1/events") }

func (r *rig) call(method, path string, body io.Reader, out any, header ...string) error {
	req := testkit.Must(http.NewRequest(method, r.base()+path, body))
	for i := 0; i < len(header); i += 2 {
		if req.Header.Set(header[i], header[i+1]); header[i] == "Host" {
			req.Host = header[i+1]
		}
	}
	resp, err := r.client.http.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode >= 300 {
		return httpapi.Refusal(resp)
	}
	reply, err := io.ReadAll(resp.Body)
	if text, ok := out.(*string); ok {
		*text = string(reply)
	} else if out != nil {
		err = errors.Join(err, json.Unmarshal(reply, out))
	}
	return err
}

func (r *rig) save(body string) []host.Saved {
	r.Helper()
	saved, err := r.client.Append(r.Context(), []byte(body), 0)
	if err != nil {
		r.Fatal(err)
	}
	return saved
}

func (r *rig) refuses(code cell.Code, says, path, body string, header ...string) {
	r.Helper()
	if err := r.call("POST", path, strings.NewReader(body), nil, header...); cell.CodeOf(err) != code || !strings.Contains(err.Error(), says) {
		r.Errorf("%.60q gives %s: %v, want %s: %s", body, cell.CodeOf(err), err, code, says)
	}
}

func (r *rig) status() (s host.Status) {
	testkit.OK(r.call("GET", "/v1/status", nil, &s))
	return s
}
