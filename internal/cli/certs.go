package cli

import (
	"cmp"
	"fmt"
	"time"

	"github.com/larchpoint/plimsoll/internal/sys/certs"
	"github.com/larchpoint/plimsoll/internal/sys/link"
)

type certsCACmd struct {
	CADir string        `name:"ca-dir" required:"" help:"Where to put the CA. Keep it off the fleet." placeholder:"DIR"`
	Valid time.Duration `default:"87600h" help:"How long it is valid."`
}

func (cmd *certsCACmd) checkFlags() error { return checkPositive("--valid", cmd.Valid) }

func (cmd *certsCACmd) Run(c *console) error {
	if err := certs.NewCA(cmd.CADir, cmd.Valid); err != nil {
		return err
	}
	fmt.Fprintf(c.Out, "Made a CA in %s.\n", cmd.CADir)
	return nil
}

type certsIssueCmd struct {
	Role  link.Role     `arg:"" enum:"replica,host,reader,operator" help:"replica, host, reader or operator."`
	Name  string        `arg:"" help:"A replica's DNS name or IP address, a host's --host, or who the reader or operator is."`
	CADir string        `name:"ca-dir" required:"" help:"The CA's directory." placeholder:"DIR"`
	Out   string        `required:"" help:"The directory to fill." placeholder:"DIR"`
	Addr  []string      `help:"Other DNS names and IP addresses that it is reached by."`
	Valid time.Duration `default:"8760h" help:"How long it is valid."`
}

func (cmd *certsIssueCmd) checkFlags() error {
	return cmp.Or(usage(certs.Request{Role: cmd.Role, Name: cmd.Name}.Check()), checkPositive("--valid", cmd.Valid))
}

func (cmd *certsIssueCmd) Run(c *console) error {
	if err := certs.Issue(cmd.CADir, cmd.Out, certs.Request{Role: cmd.Role, Name: cmd.Name, Addrs: cmd.Addr, Valid: cmd.Valid}); err != nil {
		return err
	}
	fmt.Fprintf(c.Out, "Made a certificate for %s. Use it with --tls-dir %s.\n", link.Peer{Role: cmd.Role, Name: cmd.Name}, cmd.Out)
	return nil
}
