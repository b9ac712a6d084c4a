package bucket

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// silence is the tests' timeout. Their slow servers pause for a twentieth of it at a time.
const silence = time.Second

// behindTLS returns a bucket on a server that offers HTTP/2, as a load balancer does.
func behindTLS(t *testing.T, wrap func(net.Conn) net.Conn, handler http.HandlerFunc) Bucket {
	testkit.Slow(t)
	t.Parallel()
	server := httptest.NewUnstartedServer(handler)
	server.Listener = wrappingListener{server.Listener, wrap}
	server.EnableHTTP2 = true
	server.TLS = &tls.Config{NextProtos: []string{"h2", "http/1.1"}}
	server.StartTLS()
	t.Cleanup(server.Close)
	b := testkit.Must(openS3("b", "", Options{Endpoint: server.URL, Timeout: silence, Getenv: getenv}))
	trusted := x509.NewCertPool()
	trusted.AddCert(server.Certificate())
	transport := b.client.Transport.(*http.Transport)
	transport.TLSClientConfig = &tls.Config{RootCAs: trusted}
	transport.ForceAttemptHTTP2 = true // which is the default with no TLSClientConfig
	return b
}

type wrappingListener struct {
	net.Listener
	wrap func(net.Conn) net.Conn
}

func (l wrappingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return l.wrap(conn), nil
}

// withSmallBuffer keeps the server's kernel from taking a request faster than its handler does.
func withSmallBuffer(conn net.Conn) net.Conn {
	testkit.OK(testkit.Must(conn.(*net.TCPConn).SyscallConn()).Control(func(fd uintptr) {
		testkit.OK(syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 64<<10))
	}))
	return conn
}

// mortalConn sends nothing once it is dead.
type mortalConn struct {
	net.Conn
	dead func() bool
}

func (c mortalConn) Write(p []byte) (int, error) {
	if c.dead() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func TestADeadConnectionIsReplaced(t *testing.T) {
	var generation atomic.Int32
	mortal := func(conn net.Conn) net.Conn {
		born := generation.Load()
		return mortalConn{conn, func() bool { return generation.Load() != born }}
	}
	b := behindTLS(t, mortal, func(http.ResponseWriter, *http.Request) {})
	for range 3 {
		testkit.Check(t, PutBytes(t.Context(), b, "k", []byte("content")))
		generation.Add(1)
	}
}

func TestASlowUploadOutlastsTheTimeout(t *testing.T) {
	var requests atomic.Int32
	b := behindTLS(t, withSmallBuffer, func(_ http.ResponseWriter, r *http.Request) {
		requests.Add(1)
		for err := error(nil); err == nil; time.Sleep(silence / 20) {
			_, err = io.CopyN(io.Discard, r.Body, 64<<10)
		}
	})
	if err := PutBytes(t.Context(), b, "k", make([]byte, 4<<20)); err != nil || requests.Load() != 1 {
		t.Fatalf("%d requests gave %v", requests.Load(), err)
	}
}

// S3 sends white space while it joins the parts.
func TestASlowCompletionOutlastsTheTimeout(t *testing.T) {
	var completions atomic.Int32
	b := behindTLS(t, withSmallBuffer, func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		if r.URL.Query().Has("uploads") {
			fmt.Fprint(w, "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>")
		} else if r.Method == http.MethodPost {
			completions.Add(1)
			for range 40 {
				fmt.Fprint(w, " ")
				_ = http.NewResponseController(w).Flush()
				time.Sleep(silence / 20)
			}
			fmt.Fprint(w, "<CompleteMultipartUploadResult/>")
		}
	})
	if err := PutBytes(t.Context(), b, "k", make([]byte, partBytes+1)); err != nil || completions.Load() != 1 {
		t.Fatalf("%d completions gave %v", completions.Load(), err)
	}
}

func TestAnAnswerThatStopsHalfWayTimesOut(t *testing.T) {
	b := behindTLS(t, withSmallBuffer, func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprint(w, "half")
		_ = http.NewResponseController(w).Flush()
		<-r.Context().Done()
	})
	if _, err := b.Get(t.Context(), "k"); err == nil || !strings.Contains(err.Error(), "silent for 1s") {
		t.Fatal(err)
	}
}
