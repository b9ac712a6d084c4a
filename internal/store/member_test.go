package store_test

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/store"
	"github.com/larchpoint/plimsoll/internal/sys/certs"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestAReplicasCertificateForAnotherAddressSpeaksForNobody(t *testing.T) {
	c, dir := newCell(t, 3, store.Config{}), t.TempDir()
	c.check(certs.Issue(c.ca, dir, certs.Request{Role: link.Replica, Name: "of-another-cell", Valid: time.Hour}))
	stranger := testkit.Must(link.New(link.Options{TLSDir: dir}))
	for _, route := range []string{"GET /v1/hosts", "POST /v1/hosts/h/1/lost", "POST /v1/cell/remove", "POST /v1/cell/vouch", "DELETE /v1/cell/dropped", "GET /v1/events"} {
		method, path, _ := strings.Cut(route, " ")
		request := testkit.Must(http.NewRequestWithContext(t.Context(), method, stranger.URL(c.addrs[0], path), nil))
		request.Header.Set("Plimsoll-Caller", "role=operator&name=ops")
		reply, err := stranger.Client().Do(request)
		c.check(err)
		if reply.Body.Close(); reply.StatusCode != http.StatusForbidden {
			t.Errorf("%s: %s", route, reply.Status)
		}
	}
	if _, err := stranger.Dial(t.Context(), c.addrs[0], "carried"); cell.CodeOf(err) != cell.Forbidden {
		t.Errorf("carrying a host: %v", err)
	}

	c.wantUnheard(stranger)
}

func TestBug2414AReplicaCannotSpeakForAnotherPortOfItsMachine(t *testing.T) {
	c := newCell(t, 3, store.Config{})
	certified := func(cell string) *link.Net {
		dir := t.TempDir()
		c.check(certs.Issue(c.ca, dir, certs.Request{Role: link.Replica, Name: c.ip, Cell: cell, Valid: time.Hour}))
		return testkit.Must(link.New(link.Options{TLSDir: dir}))
	}
	c.wantUnheard(certified("other"))

	c.stops[2]()
	c.configs[2].Net = certified("test")
	c.start(2)
	operator := c.net(link.Operator, "ops")
	testkit.Eventually(t, "the replica to serve with its own cell's certificate", func() bool {
		return operator.Call(t.Context(), c.addrs[2], http.MethodGet, "/readyz", nil, nil) == nil
	})
}

// wantUnheard restarts a replica with a stranger's certificate, so that the stranger gives a member's address as its own.
func (c *testCell) wantUnheard(stranger *link.Net) {
	operator := c.net(link.Operator, "ops")
	silent := func() bool {
		var status cell.Status
		c.check(operator.Call(c.Context(), c.addrs[0], http.MethodGet, "/v1/status", nil, &status))
		return slices.Contains(status.Silent, c.addrs[2])
	}
	c.stops[2]()
	testkit.Eventually(c, "the stopped replica to be missed", silent)
	c.configs[2].Net = stranger
	c.start(2)
	for range 20 {
		if time.Sleep(100 * time.Millisecond); !silent() {
			c.Fatal("it was taken for the member")
		}
	}
}
