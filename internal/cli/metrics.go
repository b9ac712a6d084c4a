package cli

import (
	"context"
	"errors"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"golang.org/x/sync/errgroup"

	"github.com/larchpoint/plimsoll/internal/sys/httpapi"
	"github.com/larchpoint/plimsoll/internal/sys/link"
)

// maxScrapers limits the connections to --metrics-listen. A browser on the fleet page keeps several.
const maxScrapers = 128

// metricsFlags go with a service that has no other port.
type metricsFlags struct {
	MetricsListen string `help:"Serve /metrics, /healthz and /readyz on this host:port. A biller also serves /v1/bills, /v1/usage and the fleet page there." placeholder:"ADDR"`
	healthFlags

	pagesGroup string // may see the service's pages on loopback with no TLS
	followers  int64  // connections beyond maxScrapers, for requests that wait
}

func (f *metricsFlags) checkFlags() error { return checkHostPort("--metrics-listen", f.MetricsListen) }

// checkMetrics refuses a port that no scraper could use.
func (f *metricsFlags) checkMetrics(security netFlags) error {
	if f.MetricsListen == "" {
		return nil
	}
	if err := security.allow(f.MetricsListen); err != nil {
		return err
	}
	return security.checkCertificate(link.Use{Serves: true})
}

// serveBeside runs a service, and serves its metrics, its health and any pages for as long as it runs.
func (f *metricsFlags) serveBeside(ctx context.Context, security netFlags, registry *prometheus.Registry, ready func() error, service func(context.Context) error, pages ...func(*http.ServeMux)) error {
	network, err := link.New(link.Options{TLSDir: security.TLSDir, Insecure: security.Insecure, LocalGroup: f.pagesGroup, MaxConnections: maxScrapers + f.followers})
	if err != nil {
		return err
	}
	readyToServe := func() error { return errors.Join(ready(), network.TLSFault()) }
	f.probes.SetReady(readyToServe)
	if f.MetricsListen == "" {
		return service(ctx)
	}
	listener, err := network.Listen(f.MetricsListen)
	if err != nil {
		return err
	}
	defer listener.Close()
	network.Register(registry)
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	mux := http.NewServeMux()
	httpapi.Health(mux, readyToServe, registry)
	for _, mount := range pages {
		mount(mux)
	}

	ctx, stop := context.WithCancel(ctx)
	defer stop()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return network.Serve(ctx, listener, mux) })
	group.Go(func() error {
		defer stop()
		return service(ctx)
	})
	return group.Wait()
}

// checkCertificate refuses a certificate that the other side would.
func (f *netFlags) checkCertificate(use link.Use) error {
	network, err := f.net()
	if err != nil {
		return err
	}
	return network.CheckCertificate(use)
}
