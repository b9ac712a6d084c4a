package localuser

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"testing"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// connect returns the client's end of a new connection, and the addresses of both ends.
func connect(t testing.TB, addr string) (conn net.Conn, client, server netip.AddrPort) {
	listener, err := net.Listen("tcp", addr)
	if err != nil {
		t.Skip(err) // a machine may have no IPv6
	}
	t.Cleanup(func() { _ = listener.Close() })
	if conn, err = net.Dial("tcp", listener.Addr().String()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	return conn, unmapped(conn.LocalAddr().(*net.TCPAddr).AddrPort()), unmapped(conn.RemoteAddr().(*net.TCPAddr).AddrPort())
}

var lookups = map[string]func(client, server netip.AddrPort) (int, error){"netlink": ownerByNetlink, "proc": ownerByProc}

func TestASocketHasAnOwnerOnlyWhileItIsOpen(t *testing.T) {
	testkit.Slow(t)
	for name, lookup := range lookups {
		for _, addr := range []string{"127.0.0.1:0", "127.1.2.3:0", "[::1]:0"} {
			t.Run(name+" "+addr, func(t *testing.T) {
				conn, client, server := connect(t, addr)
				if uid, err := lookup(client, server); err != nil || uid != os.Geteuid() {
					t.Errorf("an open socket has user %d and error %v", uid, err)
				}
				if uid, err := lookup(server, netip.AddrPortFrom(client.Addr(), 1)); !errors.Is(err, errNoOwner) {
					t.Errorf("a listener passes for a client, with user %d and error %v", uid, err)
				}
				_ = conn.Close()
				if uid, err := lookup(client, server); !errors.Is(err, errNoOwner) {
					t.Errorf("a closed socket has user %d and error %v", uid, err)
				}
			})
		}
	}
}

func BenchmarkOwner(b *testing.B) {
	for name, lookup := range lookups {
		b.Run(name, func(b *testing.B) {
			_, client, server := connect(b, "127.0.0.1:0")
			for b.Loop() {
				if _, err := lookup(client, server); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
