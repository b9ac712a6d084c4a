package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/alecthomas/kong"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/host"
	"github.com/larchpoint/plimsoll/internal/agent"
	"github.com/larchpoint/plimsoll/internal/agent/tracker"
	"github.com/larchpoint/plimsoll/internal/collect"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/sys/link"
)

// collectProgram has the collectors. In this program their libraries would cost every agent 6 MiB.
const collectProgram = "plimsoll-collect"

// collectCmd only gives that program a line in the help, since Main hands over before it parses.
type collectCmd struct{}

func (collectCmd) Run() error {
	return usagef("give `plimsoll collect kubernetes` or `plimsoll collect cgroup`, and then the flags")
}

// becomeCollector returns only if it fails.
func becomeCollector(args []string) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	path := filepath.Join(filepath.Dir(self), collectProgram)
	err = syscall.Exec(path, append([]string{path}, args...), os.Environ())
	return fmt.Errorf("the collectors are in the program %s, which must be installed beside this one: %s: %w", collectProgram, path, err)
}

// CollectMain is Main for that program, whose commands are the fields of grammar.
func CollectMain(ctx context.Context, grammar any, args []string, in io.Reader, out, errs io.Writer) int {
	return run(ctx, grammar, args, in, out, errs,
		kong.Name("plimsoll collect"), kong.Description("Meters a node's pods or a host's cgroups through the agent."))
}

// Console is what the Run method of a collector's command is given.
type Console = console

// CollectFlags go with every collector.
type CollectFlags struct {
	Agent string        `required:"" help:"The agent's socket, the directory that holds it, or its host:port." placeholder:"ADDR"`
	State string        `required:"" help:"A directory of this collector's own, for its history." placeholder:"DIR"`
	Name  string        `help:"The name of its tracker, if several collectors of one kind share the agent. By default it is the command's." placeholder:"NAME"`
	Lease time.Duration `help:"The most that a customer overpays if the host is destroyed. Sandboxes are renewed and metered every third of this." default:"30s"`
	netFlags
	metricsFlags
	volatileFlags
}

func (f *CollectFlags) checkFlags() error {
	if f.Lease < tracker.MinLease || f.Lease > 24*time.Hour {
		return usagef("--lease must be from %v to 24h", tracker.MinLease)
	}
	if err := checkAgentAddr("--agent", f.Agent); err != nil {
		return err
	}
	if err := event.CheckTracker(f.Name); err != nil {
		return usagef("--name: %w", err)
	}
	return f.metricsFlags.checkFlags()
}

func (f *CollectFlags) checkConfig() error { return f.checkMetrics(f.netFlags) }

// Collect runs a collector of some kind until ctx ends.
func (f *CollectFlags) Collect(ctx context.Context, c *Console, kind string, source collect.Source) error {
	if err := errors.Join(f.checkMetrics(f.netFlags), f.checkDurable(f.State)); err != nil {
		return err
	}
	client, err := f.client()
	if err != nil {
		return fmt.Errorf("--agent: %w", err)
	}
	registry := prometheus.NewRegistry()
	collector, err := collect.Open(collect.Options{
		Name: cmp.Or(f.Name, kind), Agent: client, Files: disk.OS{}, Dir: f.State, Lease: f.Lease, Log: c.Log, Metrics: registry,
		Now: func() (now collect.Moment) {
			now.At, now.Uptime = host.Now()
			return now
		},
	})
	if err != nil {
		return fmt.Errorf("--state: %w", err)
	}
	defer collector.Close()
	return f.serveBeside(ctx, f.netFlags, registry, collector.Ready, func(ctx context.Context) error { return collector.Run(ctx, source) })
}

// client refuses a path at which there is nothing, but not an agent that is away.
func (f *CollectFlags) client() (*agent.Client, error) {
	network, err := link.New(link.Options{TLSDir: f.TLSDir, Insecure: f.Insecure, ServerRole: link.Host})
	if err != nil {
		return nil, err
	}
	if agent.IsPath(f.Agent) {
		_, err = os.Stat(f.Agent)
	} else {
		err = network.Allow(f.Agent)
	}
	return agent.NewClient(network, f.Agent), err
}
