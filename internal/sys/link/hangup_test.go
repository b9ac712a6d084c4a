package link_test

import (
	"context"
	"errors"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// The handler leaves the body unread, so net/http never learns of the close.
func TestBug5421AClosedConnectionIsSeenWithNoRead(t *testing.T) {
	ca, plain := newCA(t), testkit.Must(link.New(link.Options{}))
	for name, c := range map[string]struct {
		server, client *link.Net
		addr           string
	}{
		"a socket": {plain, plain, filepath.Join(t.TempDir(), "s")},
		"a port":   {plain, plain, "127.0.0.1:0"},
		"TLS":      {issue(t, ca, t.TempDir(), link.Replica, "a"), issue(t, ca, t.TempDir(), link.Operator, "ops"), "127.0.0.1:0"},
	} {
		t.Run(name, func(t *testing.T) {
			l, requests := testkit.Must(c.server.Listen(c.addr)), make(chan *http.Request)
			testkit.Background(t, func(ctx context.Context) error {
				return c.server.Serve(ctx, l, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
					requests <- r
					<-ctx.Done()
				}))
			})
			ctx, giveUp := context.WithCancel(t.Context())
			defer giveUp()
			go func() {
				put := testkit.Must(http.NewRequestWithContext(ctx, "PUT", c.client.URL(l.Addr().String(), "/"), strings.NewReader("{}")))
				if reply, err := c.client.Client().Do(put); err == nil {
					reply.Body.Close()
				}
			}()
			r := <-requests
			if link.HasHungUp(r) {
				t.Error("a client that waits has hung up")
			}
			giveUp()
			testkit.Retry(t, func() error {
				if !link.HasHungUp(r) {
					return errors.New("the client is taken to wait")
				}
				return nil
			})
		})
	}
}
