package store_test

import (
	"net/http"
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
}
