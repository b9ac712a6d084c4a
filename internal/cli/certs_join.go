package cli

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/larchpoint/plimsoll/internal/sys/certs"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/sys/join"
	"github.com/larchpoint/plimsoll/internal/sys/link"
)

type certsSignerCmd struct {
	CADir string   `name:"ca-dir" required:"" help:"The CA's directory." placeholder:"DIR"`
	Out   string   `required:"" help:"The directory to fill." placeholder:"DIR"`
	Addr  []string `help:"The DNS names and IP addresses at which its metrics are scraped."`
}

func (cmd *certsSignerCmd) Run(c *console) error {
	added, err := certs.AddJoiningCA(cmd.CADir)
	if err != nil {
		return err
	}
	if added {
		fmt.Fprintf(c.Out, "Made a joining CA. Copy %s into the --tls-dir of every replica.\n", filepath.Join(cmd.CADir, link.HostCAFile))
	}
	if err := certs.IssueSigner(cmd.CADir, cmd.Out, cmd.Addr); err != nil {
		return err
	}
	fmt.Fprintf(c.Out, "Made a signer's directory. Use it with `plimsoll certs serve --tls-dir %s`.\n", cmd.Out)
	return nil
}

type certsServeCmd struct {
	TLSDir   string        `name:"tls-dir" required:"" help:"The directory that 'certs signer' filled." placeholder:"DIR"`
	StateDir string        `help:"Where to keep a copy of the revocations, so that an old crl.pem undoes none (default: --tls-dir)." placeholder:"DIR"`
	Listen   string        `required:"" help:"The host:port at which hosts join, such as 0.0.0.0:7410." placeholder:"ADDR"`
	Valid    time.Duration `default:"720h" help:"How long each certificate is valid, and so how long an outage of the signer a host outlasts."`
	metricsFlags
}

func (cmd *certsServeCmd) checkFlags() error {
	const least = 3 * time.Second // a certificate's dates are in whole seconds
	if cmd.Valid < least {
		return usagef("--valid must be at least %v", least)
	}
	if err := checkHostPort("--listen", cmd.Listen); err != nil {
		return err
	}
	return cmd.metricsFlags.checkFlags()
}

func (cmd *certsServeCmd) checkConfig() error {
	if _, err := join.NewSigner(cmd.TLSDir, "", cmd.Valid, slog.Default()); err != nil {
		return err
	}
	return cmd.checkMetrics(netFlags{TLSDir: cmd.TLSDir})
}

func (cmd *certsServeCmd) Run(ctx context.Context, c *console) error {
	signer, err := join.NewSigner(cmd.TLSDir, cmp.Or(cmd.StateDir, cmd.TLSDir), cmd.Valid, c.Log)
	if err != nil {
		return err
	}
	listener, err := (&net.ListenConfig{}).Listen(ctx, "tcp", cmd.Listen)
	if err != nil {
		return err
	}
	defer listener.Close()
	registry := prometheus.NewRegistry()
	signer.Register(registry)
	return cmd.serveBeside(ctx, netFlags{TLSDir: cmd.TLSDir}, registry, signer.Ready, func(ctx context.Context) error {
		c.Log.Info("signer is listening", "address", listener.Addr().String())
		return signer.Serve(ctx, listener)
	})
}

type certsTokenCmd struct {
	CADir  string        `name:"ca-dir" required:"" help:"The CA's directory, or a signer's." placeholder:"DIR"`
	Prefix string        `required:"" help:"What the names of its hosts begin with."`
	Valid  time.Duration `default:"24h" help:"For how long hosts can join with it. Hosts that have joined no longer need it."`
	Out    string        `help:"Write the token to this file, and do not print it." placeholder:"FILE"`
}

func (cmd *certsTokenCmd) checkFlags() error {
	if err := certs.CheckPrefix(cmd.Prefix); err != nil {
		return usagef("--prefix: %w", err)
	}
	return checkPositive("--valid", cmd.Valid)
}

func (cmd *certsTokenCmd) Run(c *console) error {
	token, err := join.NewToken(cmd.CADir, cmd.Prefix, time.Now().Add(cmd.Valid))
	if err != nil {
		return err
	}
	if cmd.Out != "" {
		err = disk.Replace(disk.OS{}, cmd.Out, []byte(token.Secret()+"\n"))
	} else {
		_, err = fmt.Fprintln(c.Out, token.Secret())
	}
	if err != nil {
		return err
	}
	fmt.Fprintf(c.Err, "Made the token with the id %s, which is valid until %s.\n", token.ID, token.Expires.Format(time.RFC3339))
	return nil
}

type certsRevokeTokenCmd struct {
	CADir string `name:"ca-dir" required:"" help:"The CA's directory." placeholder:"DIR"`
	ID    string `name:"id" xor:"token" required:"" help:"The token's id, which 'certs token' printed and the signer logs."`
	File  string `xor:"token" required:"" help:"A file with the token." placeholder:"FILE"`
}

func (cmd *certsRevokeTokenCmd) checkFlags() error {
	if cmd.File == "" && !join.IsTokenID(cmd.ID) {
		return usagef("--id is not a token's id, which has 12 capital letters and digits")
	}
	return nil
}

func (cmd *certsRevokeTokenCmd) Run(c *console) error {
	id := cmd.ID
	if cmd.File != "" {
		token, err := join.ReadToken(cmd.File)
		if err != nil {
			return err
		}
		id = token.ID
	}
	if err := certs.RevokeJoined(cmd.CADir, "token "+id, certs.TokenSerial(id)); err != nil {
		return err
	}
	fmt.Fprintf(c.Out, "Revoked the token %s. The hosts that have joined with it are not revoked.\n", id)
	fmt.Fprintf(c.Out, "A signer refuses it once %s is in its --tls-dir. Copy it to every signer now.\n", filepath.Join(cmd.CADir, link.RevokedFile))
	return nil
}
