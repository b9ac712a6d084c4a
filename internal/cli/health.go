package cli

import (
	"fmt"
	"log/slog"
	"net"

	"github.com/alecthomas/kong"

	"github.com/larchpoint/plimsoll/internal/sys/health"
)

// healthFlags go with every service. The port is open before the service's Run begins, and Run calls probes.SetReady.
type healthFlags struct {
	HealthListen string `help:"Serve only /healthz and /readyz on this host:port, to anyone and with no TLS." placeholder:"ADDR"`

	probes *health.Probes // nil without the flag
}

func (f *healthFlags) health() *healthFlags { return f }

// healthFlagsOf returns the selected command's healthFlags, or empty ones if it has none.
func healthFlagsOf(parsed *kong.Context) *healthFlags {
	if cmd, ok := parsed.Selected().Target.Addr().Interface().(interface{ health() *healthFlags }); ok {
		return cmd.health()
	}
	return new(healthFlags)
}

// whileProbed answers probes for as long as the command runs.
func (f *healthFlags) whileProbed(log *slog.Logger, command func() error) error {
	if f.HealthListen == "" {
		return command()
	}
	listener, err := net.Listen("tcp", f.HealthListen)
	if err != nil {
		return fmt.Errorf("--health-listen: %w", err)
	}
	f.probes = health.Serve(listener, log)
	defer f.probes.Close()
	return command()
}
