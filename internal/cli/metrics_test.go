package cli

import (
	"context"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/larchpoint/plimsoll/internal/sys/certs"
	"github.com/larchpoint/plimsoll/internal/sys/health"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestBug2418AServiceWithNoMetricsIsNotReadyWhileItsTLSDirectoryDoesNotLoad(t *testing.T) {
	t.Parallel()
	ca, dir := t.TempDir(), t.TempDir()
	testkit.Check(t, certs.NewCA(ca, time.Hour))
	testkit.Check(t, certs.Issue(ca, dir, certs.Request{Role: link.Reader, Name: "billing", Valid: time.Hour}))
	plain := testkit.Must(link.New(link.Options{}))
	listener := testkit.Must(plain.Listen("127.0.0.1:0"))
	var flags metricsFlags
	flags.probes = health.Serve(listener, slog.New(slog.DiscardHandler))
	defer flags.probes.Close()
	probe := func() error {
		return plain.Call(t.Context(), listener.Addr().String(), http.MethodGet, "/readyz", nil, nil)
	}

	service := func(context.Context) error {
		testkit.Retry(t, probe)
		testkit.Check(t, os.WriteFile(filepath.Join(dir, link.RevokedFile), []byte("-----BEGIN X509 CRL-----\nMIH"), 0o600))
		testkit.Eventually(t, "/readyz to fail", func() bool { return probe() != nil })
		return nil
	}
	testkit.Check(t, flags.serveBeside(t.Context(), netFlags{TLSDir: dir}, prometheus.NewRegistry(), func() error { return nil }, service))
}
