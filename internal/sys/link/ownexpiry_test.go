package link_test

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/sys/certs"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// Its peer admitted it under the first certificate, and would let it go on leading.
func TestAReplicaEndsItsStreamsWhenAReplacedCertificateExpires(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	ca, dir := newCA(t), t.TempDir()
	addr := serve(t, issue(t, ca, t.TempDir(), link.Replica, "peer"), echoMux(link.Replica))
	conn := testkit.Must(issue(t, ca, dir, link.Replica, "leader").Dial(t.Context(), addr, "echo"))
	testkit.Check(t, certs.Issue(ca, dir, certs.Request{Role: link.Replica, Name: "leader", Addrs: []string{"127.0.0.1"}, Valid: 2 * time.Second}))
	testkit.Check(t, conn.SetReadDeadline(time.Now().Add(testkit.Patience)))
	if _, err := conn.RecvBytes(nil); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the stream is still open")
	}
}
