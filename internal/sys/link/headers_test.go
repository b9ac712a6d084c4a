package link_test

import (
	"bufio"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestLargeHeadersShareABudgetThatOrdinaryRequestsDoNotNeed(t *testing.T) {
	mux, answered := http.NewServeMux(), make(chan struct{})
	mux.HandleFunc("GET /", func(http.ResponseWriter, *http.Request) {})
	mux.HandleFunc("POST /", func(http.ResponseWriter, *http.Request) { close(answered) })
	addr := serve(t, testkit.Must(link.New(link.Options{MaxConnections: 16})), mux)
	dial := func() net.Conn {
		conn := testkit.Must(net.Dial("tcp", addr))
		t.Cleanup(func() { _ = conn.Close() })
		return conn
	}
	send := func(conn net.Conn, method string, bodyBytes, lines int) {
		testkit.Must(fmt.Fprintf(conn, "%s / HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n%s\r\n", method, bodyBytes, strings.Repeat("a:\r\n", lines)))
	}
	status := func(conn net.Conn, lines int) int {
		send(conn, "GET", 0, lines)
		resp, err := http.ReadResponse(bufio.NewReader(conn), nil)
		testkit.OK(err)
		defer resp.Body.Close()
		return resp.StatusCode
	}
	const large = 600 // lines, which take most of the budget
	kept := dial()
	for i := range 5 {
		if got := status(kept, large); got != http.StatusOK {
			t.Fatalf("request %d of a connection got %d, so an earlier one kept its share", i, got)
		}
	}
	send(kept, "POST", 10, large) // the server holds its headers while it waits for the body
	<-answered
	if refused, ordinary := status(dial(), large), status(dial(), 20); refused != http.StatusServiceUnavailable || ordinary != http.StatusOK {
		t.Fatalf("with the budget spent, large headers get %d and ordinary ones %d", refused, ordinary)
	}
	testkit.OK(kept.Close())
	testkit.Retry(t, func() error {
		conn := dial()
		defer conn.Close()
		if status(conn, large) != http.StatusOK {
			return errors.New("the budget has not come back")
		}
		return nil
	})
}
