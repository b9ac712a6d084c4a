package link_test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/user"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/sys/httpapi"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// dialAs connects with a socket that belongs to another user, as that user's programs would.
func dialAs(uid int, addr string) net.Conn {
	dialled := make(chan net.Conn)
	go func() {
		runtime.LockOSThread() // and never unlocked, so the thread ends with this goroutine
		testkit.OK(unix.Setfsuid(uid))
		dialled <- testkit.Must(net.Dial("tcp", addr))
	}()
	return <-dialled
}

func TestALoopbackPortWithNoTLSIsClosedToOtherUsers(t *testing.T) {
	if os.Geteuid() != 0 {
		testkit.Lacks(t, "root, to act as another user")
	}
	nobody := testkit.Must(user.Lookup("nobody"))
	other, group := testkit.Must(strconv.Atoi(nobody.Uid)), testkit.Must(user.LookupGroupId(nobody.Gid)).Name
	for name, c := range map[string]struct {
		options link.Options
		uid     int
		path    string
		status  int
	}{
		"the same user":           {uid: 0, path: "/v1/events", status: 200},
		"another user":            {uid: other, path: "/v1/events", status: 403},
		"a user with no account":  {uid: 54321, path: "/", status: 403},
		"a scraper":               {uid: other, path: "/metrics", status: 200},
		"a health check":          {uid: other, path: "/readyz", status: 200},
		"a member of the group":   {link.Options{LocalGroup: group}, other, "/v1/events", 200},
		"a user outside of it":    {link.Options{LocalGroup: "root"}, other, "/v1/events", 403},
		"a port for monitoring":   {link.Options{AnyLocalUser: true}, other, "/v1/status", 200},
		"a port that is insecure": {link.Options{Insecure: true}, other, "/v1/events", 200},
	} {
		t.Run(name, func(t *testing.T) {
			network := testkit.Must(link.New(c.options))
			listener := testkit.Must(network.Listen("127.0.0.1:0"))
			go func() {
				_ = network.Serve(t.Context(), listener, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
			}()
			conn := dialAs(c.uid, listener.Addr().String())
			defer conn.Close()
			replies := bufio.NewReader(conn)
			get := func(path string) int {
				fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: localhost\r\n\r\n", path)
				reply, err := http.ReadResponse(replies, nil)
				testkit.Check(t, err)
				defer reply.Body.Close()
				if why := string(testkit.Must(io.ReadAll(reply.Body))); reply.StatusCode == http.StatusForbidden && !strings.Contains(why, "/etc/group") {
					t.Errorf("the refusal does not say which groups count: %s", why)
				}
				return reply.StatusCode
			}
			get("/healthz") // must not admit the connection's later requests
			if status := get(c.path); status != c.status {
				t.Errorf("status %d, want %d", status, c.status)
			}
		})
	}
}

func TestBug2405PlainTCPIsRefusedByDefault(t *testing.T) {
	var reached atomic.Bool
	impostor := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { reached.Store(true) }))
	defer impostor.Close()
	addr := impostor.Listener.Addr().String()
	for _, c := range []struct {
		variable          string
		insecure, allowed bool
	}{{"", false, false}, {"false", false, false}, {"yes", false, false}, {"true", false, true}, {"", true, true}} {
		t.Setenv(link.LoopbackVariable, c.variable)
		reached.Store(false)
		network := testkit.Must(link.New(link.Options{Insecure: c.insecure}))
		listener, listening := network.Listen("localhost:0")
		if listening == nil {
			defer listener.Close()
		}
		for _, err := range []error{listening, network.Call(t.Context(), addr, http.MethodGet, "/", nil, nil)} {
			if c.allowed && err != nil || !c.allowed && (cell.CodeOf(err) != cell.Forbidden || !strings.Contains(err.Error(), link.LoopbackVariable+"=true")) {
				t.Errorf("%+v: %v", c, err)
			}
		}
		if reached.Load() != c.allowed {
			t.Errorf("%+v: the port was reached: %v", c, reached.Load())
		}
	}
}

func TestAUnixSocketNeedsNoFlagAndIsClosedToOtherUsers(t *testing.T) {
	t.Setenv(link.LoopbackVariable, "")
	network, dir := testkit.Must(link.New(link.Options{})), testkit.Must(os.MkdirTemp("", "link"))
	defer os.RemoveAll(dir)
	for _, name := range []string{"a", "b"} {
		path := filepath.Join(dir, name)
		listener := testkit.Must(network.Listen(path))
		testkit.Background(t, func(ctx context.Context) error {
			return network.Serve(ctx, listener, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { httpapi.Reply(w, name) }))
		})
		var said string
		if err := network.Call(t.Context(), path, http.MethodGet, "/", nil, &said); err != nil || said != name {
			t.Errorf("%s says %q: %v", name, said, err)
		}
		if mode := testkit.Must(os.Stat(path)).Mode().Perm(); mode != 0o600 {
			t.Errorf("the socket's mode is %v", mode)
		}
		if _, err := network.Listen(path); err == nil {
			t.Error("a second listener took the socket")
		}
	}
}
