package link_test

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/user"
	"runtime"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/sys/localuser"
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

func TestBug2405AClientOnAPackagedMachineRefusesAPortThatAnotherUserHasTaken(t *testing.T) {
	if os.Geteuid() != 0 {
		testkit.Lacks(t, "root, to act as another user")
	}
	defer func(group string) { localuser.ServiceGroup = group }(localuser.ServiceGroup)
	nobody := testkit.Must(user.Lookup("nobody"))
	listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	go func() {
		runtime.LockOSThread() // as in dialAs
		testkit.OK(unix.Setfsuid(testkit.Must(strconv.Atoi(nobody.Uid))))
		_ = http.Serve(listener, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusNoContent) }))
	}()
	call := func(group string) error {
		localuser.ServiceGroup = group
		return testkit.Must(link.New(link.Options{})).Call(t.Context(), listener.Addr().String(), http.MethodGet, "/", nil, nil)
	}
	for group, want := range map[string]cell.Code{"root": cell.Forbidden, testkit.Must(user.LookupGroupId(nobody.Gid)).Name: ""} {
		if err := call(group); cell.CodeOf(err) != want {
			t.Errorf("if the services' group is %q: %v", group, err)
		}
	}
	var wrong error
	if call("no such group") == nil {
		wrong = errors.New("on a machine without the package, the client believes another user's server")
	}
	testkit.KnownBug(t, 2405, wrong)
}
