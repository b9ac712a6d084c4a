// Command plimsoll-collect meters Kubernetes pods or cgroups through a host's agent. `plimsoll collect` runs it.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"time"

	"github.com/fsnotify/fsnotify"
	"k8s.io/klog/v2"

	"github.com/larchpoint/plimsoll/host"
	"github.com/larchpoint/plimsoll/internal/cli"
	"github.com/larchpoint/plimsoll/internal/collect/cgroups"
	"github.com/larchpoint/plimsoll/internal/collect/pods"
)

type commands struct {
	Kubernetes kubernetesCmd `cmd:"" group:"Services" help:"Bill each pod of a node by its requests, from its first container's start until its last one's end."`
	Cgroup     cgroupCmd     `cmd:"" group:"Services" help:"Bill each cgroup that fits a path by its limits and its CPU time, while it has processes."`
}

type kubernetesCmd struct {
	Node        string           `required:"" help:"The node whose pods to bill. Run the collector on that node." placeholder:"NAME"`
	Kubeconfig  string           `help:"How to reach the API server. By default, as the pod's service account." placeholder:"FILE"`
	TenantLabel string           `help:"The pod's label that names its tenant. By default the tenant is the namespace." placeholder:"LABEL"`
	Dimension   []pods.Dimension `help:"Also bill by a label of the pod or the node. Repeat it for up to 8." placeholder:"NAME=pod:LABEL|NAME=node:LABEL"`
	cli.CollectFlags
}

func (cmd *kubernetesCmd) Validate() error {
	var names []string
	for _, d := range cmd.Dimension {
		if slices.Contains(names, d.Name) {
			return fmt.Errorf("--dimension has %s twice", d.Name)
		}
		names = append(names, d.Name)
	}
	return checkDimensions(names)
}

func (cmd *kubernetesCmd) Run(ctx context.Context, c *cli.Console) error {
	klog.SetSlogLogger(c.Log)
	api, err := pods.Connect(cmd.Kubeconfig, cmd.Node)
	if err != nil {
		return err
	}
	return cmd.Collect(ctx, c, "kubernetes", &pods.Source{API: api, TenantLabel: cmd.TenantLabel, Dimensions: cmd.Dimension})
}

type cgroupCmd struct {
	Path cgroups.Pattern `required:"" help:"Where the sandboxes are, as in '/sys/fs/cgroup/sandboxes/{tenant}/{sandbox}'. Any other name in braces is a dimension." placeholder:"PATTERN"`
	cli.CollectFlags
}

func (cmd *cgroupCmd) Validate() error { return checkDimensions(cmd.Path.Dimensions()) }

func (cmd *cgroupCmd) Run(ctx context.Context, c *cli.Console) error {
	notices, err := fsnotify.NewWatcher()
	if err != nil {
		return fmt.Errorf("inotify: %w", err)
	}
	defer notices.Close()
	watcher := cgroups.Watcher{Add: notices.Add, Remove: notices.Remove, Events: notices.Events, Errors: notices.Errors}
	return cmd.Collect(ctx, c, "cgroup", &cgroups.Source{Pattern: cmd.Path, Watcher: watcher})
}

// checkDimensions refuses names for which the agent would refuse every sandbox.
func checkDimensions(names []string) error {
	trial := host.Change{Name: host.Name{Tenant: "any", Sandbox: "any"}, Step: host.End, At: time.Now(), Dimensions: map[string]string{}}
	for _, name := range names {
		trial.Dimensions[name] = "any"
	}
	return trial.Check()
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal ends the process at once
	os.Exit(cli.CollectMain(ctx, new(commands), os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
}
