package cli

import (
	"cmp"
	"context"
	"path/filepath"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/host"
	"github.com/larchpoint/plimsoll/internal/agent"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/sys/join"
)

// joinFlags let an agent get its name and its certificate from a signer.
type joinFlags struct {
	Join          string `help:"Get a name and a certificate from the signer at https://HOST:PORT, and renew it. They are kept in --tls-dir (default: DIR/tls)." placeholder:"URL"`
	JoinTokenFile string `help:"A file with the token for --join. Only the first start needs it." placeholder:"FILE"`
}

func (a *agentCmd) joinConfig() join.Config {
	return join.Config{Signer: a.Join, TokenFile: a.JoinTokenFile, Dir: cmp.Or(a.TLSDir, filepath.Join(a.Dir, host.JoinedTLSDir))}
}

// checkNaming requires exactly one source of the host's name.
func (a *agentCmd) checkNaming() error {
	switch {
	case a.Join != "" && a.Host != "":
		return usagef("--host cannot go with --join, which gives the host its name")
	case a.Join != "":
		return usage(a.joinConfig().CheckNames())
	case a.JoinTokenFile != "":
		return usagef("--join-token-file needs --join")
	case a.Host == "":
		return usagef("missing flags: --host=STRING or --join=URL")
	}
	return usage(event.CheckHost(a.Host))
}

// runJoined runs the agent under the name that joining gives. Renewal goes on while the agent retires.
func (a *agentCmd) runJoined(ctx context.Context, cfg agent.Config) error {
	if err := disk.CheckOwner(disk.OS{}, a.Dir, disk.Journal); err != nil {
		return err
	}
	membership, err := host.Join(ctx, &cfg.Options, a.Join, a.JoinTokenFile)
	if err != nil {
		return err
	}
	defer membership.Close()
	cfg.Metrics = append(cfg.Metrics, prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "plimsoll_certificate_renewal_failing_seconds", Help: "How long the agent has been unable to renew its certificate, or 0.",
	}, func() float64 { return membership.FailingFor().Seconds() }))
	cfg.Metrics = append(cfg.Metrics, join.TokenExpiry{File: a.JoinTokenFile})
	return agent.Run(ctx, cfg)
}
