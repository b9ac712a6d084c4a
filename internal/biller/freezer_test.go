package biller

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"testing"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// sender passes one of a connection's requests on to the server, when and as far as it likes.
type sender func(request []byte, server io.Writer)

// sendingBy returns a URL that leads to dsn, with a new sender for each connection.
func sendingBy(t *testing.T, dsn string, newSender func() sender) string {
	return startProxy(t, dsn, func(client net.Conn, socket string) { carry(client, "unix", socket, newSender()) })
}

// forward returns an address that leads each connection to wherever a function then says. It may have a freezer.
func forward(t testing.TB, f *freezer, to func() (network, address string)) string {
	listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			network, address := to()
			go carry(client, network, address, cmp.Or(f, new(freezer)).newSender())
		}
	}()
	return listener.Addr().String()
}

func carry(client net.Conn, network, address string, send sender) {
	defer func() { _ = client.Close() }()
	server, err := net.Dial(network, address)
	if err != nil {
		return
	}
	defer func() { _ = server.Close() }()
	go func() { _, _ = io.Copy(client, server); _ = client.Close() }()
	for buffer := make([]byte, 1<<16); ; {
		n, err := client.Read(buffer)
		if err != nil {
			return
		}
		send(buffer[:n], server)
	}
}

// freezer makes a biller look frozen to PostgreSQL: from some moment on, none of its connections sends anything.
// That moment is in the middle of a statement, or else just before that statement's transaction commits.
type freezer struct {
	statement     string
	midway        bool
	armed, frozen atomic.Bool
	thaw          chan struct{}
}

func (f *freezer) String() string { return fmt.Sprint(f.statement, ", midway ", f.midway) }

func (f *freezer) newSender() sender {
	found := false
	return func(request []byte, server io.Writer) {
		found = found || f.armed.Load() && bytes.Contains(request, []byte(f.statement))
		at := bytes.Index(request, []byte("\x00commit\x00")) // the text of a statement with no name
		if f.midway && at < 0 {
			at = len(request) - 1
		}
		if found && at >= 0 && !f.frozen.Swap(true) {
			_, _ = server.Write(request[:at])
			request = request[at:]
		}
		if f.frozen.Load() {
			<-f.thaw
		}
		_, _ = server.Write(request)
	}
}
