package link_test

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/sys/cellclient"
	"github.com/larchpoint/plimsoll/internal/sys/certs"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/sys/httpapi"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/sys/roster"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func newCA(t *testing.T) string {
	dir := t.TempDir()
	testkit.Must(0, certs.NewCA(dir, time.Hour))
	return dir
}

func issue(t *testing.T, ca, dir string, role link.Role, name string) *link.Net {
	testkit.Must(0, certs.Issue(ca, dir, certs.Request{Role: role, Name: name, Addrs: []string{"127.0.0.1"}, Valid: time.Hour}))
	return testkit.Must(link.New(link.Options{TLSDir: dir}))
}

func replyWho(w http.ResponseWriter, r *http.Request) { httpapi.Reply(w, link.PeerOf(r)) }

func whoMux() *http.ServeMux {
	mux := echoMux(link.Host)
	mux.HandleFunc("/who", link.Require(replyWho, link.Operator))
	return mux
}

func TestOtherAddressesNeedTLSOrInsecure(t *testing.T) {
	plain := testkit.Must(link.New(link.Options{}))
	for _, addr := range []string{":0", "0.0.0.0:0", "[::]:0", "store.example:7400", "127.0.0.1.example:1"} {
		if err := plain.Allow(addr); cell.CodeOf(err) != cell.Forbidden {
			t.Errorf("%s: %v", addr, err)
		}
		if err := testkit.Must(link.New(link.Options{Insecure: true})).Allow(addr); err != nil {
			t.Errorf("%s with Insecure: %v", addr, err)
		}
	}
	if _, err := plain.Listen(":0"); err == nil || !strings.Contains(err.Error(), "--tls-dir") {
		t.Errorf("listening on every address: %v", err)
	}
}

func TestCertificatesDecide(t *testing.T) {
	ca := newCA(t)
	addr := serve(t, issue(t, ca, t.TempDir(), link.Replica, "a"), whoMux())
	operator, host := issue(t, ca, t.TempDir(), link.Operator, "ops"), issue(t, ca, t.TempDir(), link.Host, "h1")
	var who link.Peer
	if err := operator.Call(t.Context(), addr, "GET", "/who", nil, &who); err != nil || who != (link.Peer{Role: link.Operator, Name: "ops"}) {
		t.Fatal(who, err)
	}
	testkit.Must(host.Dial(t.Context(), addr, "echo")).Close()
	_, operatorShips := operator.Dial(t.Context(), addr, "echo")
	for name, err := range map[string]error{
		"a host as operator":  host.Call(t.Context(), addr, "GET", "/who", nil, nil),
		"an operator as host": operatorShips,
		"another CA":          issue(t, newCA(t), t.TempDir(), link.Operator, "ops").Call(t.Context(), addr, "GET", "/who", nil, nil),
		"a host as the store": operator.Call(t.Context(), serve(t, host, whoMux()), "GET", "/who", nil, nil),
		"a store without TLS": operator.Call(t.Context(), serve(t, testkit.Must(link.New(link.Options{})), whoMux()), "GET", "/who", nil, nil),
		"a client without":    testkit.Must(link.New(link.Options{})).Call(t.Context(), addr, "GET", "/who", nil, nil),
	} {
		if cell.CodeOf(err) != cell.Forbidden {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestCertificatesReloadWithoutARestart(t *testing.T) {
	testkit.Slow(t)
	dir, next := t.TempDir(), newCA(t)
	addr := serve(t, issue(t, newCA(t), dir, link.Replica, "a"), whoMux())
	operator := issue(t, next, t.TempDir(), link.Operator, "ops")
	if operator.Call(t.Context(), addr, "GET", "/who", nil, nil) == nil {
		t.Fatal("the new CA was trusted before it was installed")
	}
	issue(t, next, dir, link.Replica, "a")
	time.Sleep(1100 * time.Millisecond)
	testkit.Must(0, operator.Call(t.Context(), addr, "GET", "/who", nil, nil))
}

func TestWebPagesAreRefused(t *testing.T) {
	n := testkit.Must(link.New(link.Options{}))
	addr := serve(t, n, whoMux())
	for _, c := range []struct {
		method, host string
		header       http.Header
		want         int
	}{
		{"POST", addr, http.Header{}, 200},
		{"GET", "localhost:1", http.Header{"Sec-Fetch-Site": {"same-origin"}}, 200},
		{"GET", addr, http.Header{"Sec-Fetch-Site": {"cross-site"}, "Sec-Fetch-Dest": {"document"}}, 200},
		{"POST", addr, http.Header{"Sec-Fetch-Site": {"cross-site"}, "Sec-Fetch-Dest": {"document"}}, 403},
		{"GET", addr, http.Header{"Sec-Fetch-Site": {"same-site"}, "Sec-Fetch-Dest": {"script"}}, 403},
		{"POST", addr, http.Header{"Origin": {"http://localhost:3000"}}, 403},
		{"POST", addr, http.Header{"Origin": {"null"}}, 403},
		{"GET", "rebound.example", http.Header{"Sec-Fetch-Site": {"same-origin"}}, 403},
	} {
		req := testkit.Must(http.NewRequestWithContext(t.Context(), c.method, n.URL(addr, "/who"), nil))
		req.Host, req.Header = c.host, c.header
		resp, err := n.Client().Do(req)
		testkit.Must(0, err)
		resp.Body.Close()
		if resp.StatusCode != c.want {
			t.Errorf("%+v: got %d", c, resp.StatusCode)
		}
	}
}

func TestOpenStreamsEndWhenTheirCAIsDroppedOrTheirCertificateExpires(t *testing.T) {
	testkit.Slow(t)
	dir, old, kept, briefDir := t.TempDir(), newCA(t), newCA(t), t.TempDir()
	trust := func(dir string, cas ...string) {
		var bundle []byte
		for _, ca := range cas {
			bundle = append(bundle, testkit.Must(os.ReadFile(filepath.Join(ca, link.CAFile)))...)
		}
		testkit.Must(0, disk.Replace(disk.OS{}, filepath.Join(dir, link.CAFile), bundle))
	}
	trust(old, old, kept)
	issue(t, kept, dir, link.Replica, "a")
	trust(dir, old, kept)
	server := testkit.Must(link.New(link.Options{TLSDir: dir}))
	addr := serve(t, server, whoMux())
	revoked := testkit.Must(issue(t, old, t.TempDir(), link.Host, "revoked").Dial(t.Context(), addr, "echo"))
	good := testkit.Must(issue(t, kept, t.TempDir(), link.Host, "good").Dial(t.Context(), addr, "echo"))
	testkit.Must(0, certs.Issue(kept, briefDir, certs.Request{Role: link.Host, Name: "brief", Valid: 4 * time.Second}))
	expired := testkit.Must(testkit.Must(link.New(link.Options{TLSDir: briefDir})).Dial(t.Context(), addr, "echo"))
	trust(dir, kept)
	for name, conn := range map[string]*link.Conn{"revoked": revoked, "expired": expired} {
		testkit.Must(0, conn.SetReadDeadline(time.Now().Add(15*time.Second)))
		if _, err := conn.RecvBytes(nil); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("the %s certificate's stream is still open", name)
		}
	}
	testkit.Must(0, good.SendBytes([]byte("still")))
	testkit.Must(good.RecvBytes(nil))
	if _, turnedAway := server.Lapsed("brief"); turnedAway {
		t.Error("a host counts as turned away before it has shown whether it has renewed")
	}
}

func TestLargeHeadersAndNewerStreamsAreRefused(t *testing.T) {
	addr := serve(t, testkit.Must(link.New(link.Options{})), whoMux())
	for header, want := range map[string]string{
		"X: " + strings.Repeat("x", 8<<10): "431 Request Header Fields Too Large",
		"X: " + strings.Repeat("x", 8000):  "400 Bad Request",
		"Upgrade: plimsoll/2":              "this release speaks the stream protocol plimsoll/1",
	} {
		conn := testkit.Must(net.Dial("tcp", addr))
		defer conn.Close()
		testkit.Must(fmt.Fprintf(conn, "GET /v1/streams/echo HTTP/1.0\r\nHost: localhost\r\n%s\r\n\r\n", header))
		if reply, _ := io.ReadAll(conn); !strings.Contains(string(reply), want) {
			t.Errorf("got %s, want %s", reply, want)
		}
	}
}

func TestOneReplicaWithABadCertificateDoesNotFailACall(t *testing.T) {
	ca := newCA(t)
	addrs := []string{serve(t, issue(t, newCA(t), t.TempDir(), link.Replica, "a"), whoMux())}
	for range 2 {
		addrs = append(addrs, serve(t, issue(t, ca, t.TempDir(), link.Replica, "b"), whoMux()))
	}
	for role, want := range map[link.Role]cell.Code{link.Operator: "", link.Reader: cell.Forbidden} {
		if err := cellclient.New(issue(t, ca, t.TempDir(), role, "x"), roster.Target{Addrs: addrs}).Call(t.Context(), "GET", "/who", nil, nil); cell.CodeOf(err) != want {
			t.Errorf("%s: %v", role, err)
		}
	}
}
