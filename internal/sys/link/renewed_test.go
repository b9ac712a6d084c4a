package link_test

import (
	"crypto/tls"
	"errors"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestBug2417AnAlertThatIsNotAboutTheCertificateIsNoRefusalOfIt(t *testing.T) {
	dir := t.TempDir()
	host, renewed := issue(t, newCA(t), dir, link.Host, "h"), link.Renew(dir)
	proxy := httptest.NewUnstartedServer(nil)
	proxy.Config.ErrorLog = log.New(io.Discard, "", 0)
	proxy.TLS = &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) { return nil, errors.New("no backend") }}
	proxy.StartTLS()
	defer proxy.Close()
	testkit.Eventually(t, "the alert", func() bool {
		err := host.Call(t.Context(), proxy.Listener.Addr().String(), http.MethodGet, "/who", nil, nil)
		return err != nil && strings.Contains(err.Error(), "remote error")
	})
	if renewed.Refused() {
		t.Error("the certificate counts as refused, though nobody has seen it")
	}
}
