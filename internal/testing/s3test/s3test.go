// Package s3test runs Garage, a real S3 server, on loopback, behind a proxy that tests make fail.
package s3test

import (
	"context"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// Bucket is the name of the server's one bucket.
const Bucket = "usage"

// Env has the server's credentials.
var Env = map[string]string{
	"AWS_ACCESS_KEY_ID":     "GK" + strings.Repeat("1", 24),
	"AWS_SECRET_ACCESS_KEY": strings.Repeat("2", 64),
}

const config = `metadata_dir = "meta"
data_dir = "data"
db_engine = "lmdb"
lmdb_map_size = "1G"
replication_factor = 1
rpc_bind_addr = "%s:%d"
rpc_public_addr = "%[1]s:%[2]d"
rpc_secret = "%s"
[s3_api]
s3_region = "us-east-1"
api_bind_addr = "%[1]s:%[4]d"
`

// Fault takes a request in the server's place. It may pass it to the server.
type Fault func(w http.ResponseWriter, r *http.Request, server http.Handler)

// Server is a running server.
type Server struct {
	Direct   string // its own URL
	Endpoint string // the proxy's
	fault    atomic.Pointer[Fault]
}

// Start returns a server that lasts as long as the test, or skips the test if Garage is not installed.
func Start(t testing.TB) *Server {
	testkit.Slow(t)
	if _, err := exec.LookPath("garage"); err != nil {
		testkit.Lacks(t, "garage")
	}
	dir, ip := t.TempDir(), testkit.OwnIP()
	port := testkit.FreePorts(ip, 2)
	testkit.Check(t, os.WriteFile(filepath.Join(dir, "garage.toml"), fmt.Appendf(nil, config, ip, port, strings.Repeat("3", 64), port+1), 0o600))
	garage := func(ctx context.Context, args ...string) *exec.Cmd {
		cmd := exec.CommandContext(ctx, "garage", append([]string{"-c", "garage.toml"}, args...)...)
		cmd.Dir, cmd.SysProcAttr = dir, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		return cmd
	}
	run := func(args ...string) (out []byte) {
		testkit.Retry(t, func() (err error) {
			out, err = garage(t.Context(), args...).Output()
			return err
		})
		return out
	}
	server := garage(t.Context(), "server")
	testkit.Check(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() }) // the context's end has killed it
	run("status")
	run("layout", "assign", "-z", "a", "-c", "100G", string(run("node", "id", "-q")[:16]))
	run("layout", "apply", "--version", "1")
	run("key", "import", "--yes", Env["AWS_ACCESS_KEY_ID"], Env["AWS_SECRET_ACCESS_KEY"])
	run("bucket", "create", Bucket)
	run("bucket", "allow", "--read", "--write", Bucket, "--key", Env["AWS_ACCESS_KEY_ID"])

	s := &Server{Direct: fmt.Sprintf("http://%s:%d", ip, port+1)}
	forward := httputil.NewSingleHostReverseProxy(testkit.Must(url.Parse(s.Direct))) // it keeps the host, which is signed
	forward.ErrorLog = log.New(io.Discard, "", 0)
	s.Inject(nil)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { (*s.fault.Load())(w, r, forward) }))
	t.Cleanup(proxy.Close)
	s.Endpoint = proxy.URL
	return s
}

// Inject gives every later request to a fault, or to the server if that is nil.
func (s *Server) Inject(fault Fault) {
	if fault == nil {
		fault = Pass
	}
	s.fault.Store(&fault)
}

// Pass is no fault.
func Pass(w http.ResponseWriter, r *http.Request, server http.Handler) { server.ServeHTTP(w, r) }

// Refuse answers that the server is unavailable.
func Refuse(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
	w.WriteHeader(http.StatusServiceUnavailable)
}

// Stall takes the request, and never answers.
func Stall(_ http.ResponseWriter, r *http.Request, _ http.Handler) {
	_, _ = io.Copy(io.Discard, r.Body) // only then is a hang-up noticed
	<-r.Context().Done()
}

// BreakOff lets the server act, and hangs up half way through its answer.
func BreakOff(w http.ResponseWriter, r *http.Request, server http.Handler) {
	answer := httptest.NewRecorder()
	server.ServeHTTP(answer, r)
	if body := answer.Body.Bytes(); len(body) > 0 {
		w.WriteHeader(answer.Code)
		_, _ = w.Write(body[:len(body)/2])
		_ = http.NewResponseController(w).Flush()
	}
	panic(http.ErrAbortHandler)
}
