package cli

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"

	"github.com/larchpoint/plimsoll/internal/store/consensus"
	"github.com/larchpoint/plimsoll/internal/sys/kube"
)

// podCommands are the steps that the Helm chart needs, and for which the image has no shell.
type podCommands struct {
	InitCell  podInitCellCmd  `cmd:"" help:"Do 'cell init', unless a ConfigMap records that a cell was made on other volumes."`
	PutSecret podPutSecretCmd `cmd:"" help:"Copy a file into a Secret."`
	OwnDirs   podOwnDirsCmd   `cmd:"" help:"Give directories to a user, since a kubelet makes a node's directories for root."`
	Idle      podIdleCmd      `cmd:"" help:"Keep a container running for 'kubectl exec'."`
}

// kubeFlags name a Kubernetes API server and an account there.
type kubeFlags struct {
	APIHost    string `name:"api-host" required:"" help:"The Kubernetes API server's address."`
	APIPort    string `name:"api-port" required:"" help:"The Kubernetes API server's port."`
	AccountDir string `required:"" help:"The service account's files." placeholder:"DIR"`
}

func (f *kubeFlags) api() (*kube.Client, error) {
	return kube.New(net.JoinHostPort(f.APIHost, f.APIPort), f.AccountDir)
}

type podInitCellCmd struct {
	cellInitCmd
	kubeFlags
	ConfigMap string `required:"" help:"The ConfigMap that records the cell." placeholder:"NAME"`
}

func (cmd *podInitCellCmd) Run(ctx context.Context, c *console) error {
	api, err := cmd.api()
	if err != nil {
		return err
	}
	return cmd.found(ctx, c, func(replicas []consensus.Member, empty bool) error {
		return cmd.recordOnce(ctx, api, replicas, empty)
	})
}

// recordOnce writes the replicas' ids down before a cell is made of them, and refuses any other set of empty replicas.
// An id is drawn when a volume is first used. So a job that was cut short can run again, but volumes that replace lost
// ones never become a second cell.
func (cmd *podInitCellCmd) recordOnce(ctx context.Context, api *kube.Client, replicas []consensus.Member, empty bool) error {
	var ids strings.Builder
	for _, m := range replicas {
		fmt.Fprintln(&ids, m.Addr, m.ID)
	}
	record, err := api.ConfigMap(ctx, cmd.ConfigMap)
	switch {
	case errors.Is(err, kube.ErrNotFound):
		return api.CreateConfigMap(ctx, cmd.ConfigMap, map[string]string{"cell": cmd.Name, "replicas": ids.String()})
	case err != nil:
		return err
	case empty && record["replicas"] != ids.String():
		return fmt.Errorf("every replica is empty, but the ConfigMap %s records that cell %q was made on other volumes: "+
			"bring those back, or restore the cell with `plimsoll cell recover --from`; only to give that cell up, delete the ConfigMap",
			cmd.ConfigMap, record["cell"])
	}
	return nil
}

type podPutSecretCmd struct {
	Secret string `arg:"" help:"The Secret, which must exist."`
	File   string `arg:"" help:"The file, whose base name is the key."`
	kubeFlags
}

func (cmd *podPutSecretCmd) Run(ctx context.Context) error {
	value, err := os.ReadFile(cmd.File)
	if err != nil {
		return err
	}
	api, err := cmd.api()
	if err != nil {
		return err
	}
	return api.PatchSecret(ctx, cmd.Secret, filepath.Base(cmd.File), value)
}

type podOwnDirsCmd struct {
	User int      `arg:"" help:"The user's number, which is also the group's."`
	Dirs []string `arg:"" help:"The directories. What is in them keeps its owner."`
}

func (cmd *podOwnDirsCmd) Run() error {
	for _, dir := range cmd.Dirs {
		if err := os.Chown(dir, cmd.User, cmd.User); err != nil {
			return err
		}
	}
	return nil
}

type podIdleCmd struct{}

func (podIdleCmd) Run(ctx context.Context) error {
	<-ctx.Done()
	return nil
}
