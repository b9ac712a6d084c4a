package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/archive"
	"github.com/larchpoint/plimsoll/internal/archive/bucket"
	"github.com/larchpoint/plimsoll/internal/sys/cellclient"
	"github.com/larchpoint/plimsoll/internal/sys/link"
)

// s3Flags go with an archive's URL.
type s3Flags struct {
	Endpoint  string        `help:"The S3 server, if it is not Amazon's. Credentials come from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY." placeholder:"URL"`
	S3Timeout time.Duration `name:"s3-timeout" default:"1m" help:"How long a request to S3 may go with no byte sent or received."`
}

func (f *s3Flags) open(url string, insecure bool) (bucket.Bucket, error) {
	b, err := bucket.Open(bucket.Options{URL: url, Endpoint: f.Endpoint, Insecure: insecure, Timeout: f.S3Timeout, Getenv: os.Getenv})
	if err != nil {
		return nil, usage(err)
	}
	return b, checkPositive("--s3-timeout", f.S3Timeout)
}

// find returns the archive of the named cell, or those of all cells. There is at least one.
func (f *s3Flags) find(ctx context.Context, url, name string, insecure bool) ([]archive.Archive, error) {
	b, err := f.open(url, insecure)
	if err != nil {
		return nil, err
	}
	archives, err := archive.Find(ctx, b, name)
	switch {
	case err != nil || len(archives) > 0:
		return archives, err
	case name != "":
		return nil, fmt.Errorf("%s has no archive of a cell named %q", url, name)
	}
	return nil, fmt.Errorf("%s has no archive: give the URL that the archiver has as --to", url)
}

type archiveCmd struct {
	storeFlags
	To string `required:"" help:"The archive: file:///DIR or s3://BUCKET/PREFIX. Cells can share one." placeholder:"URL"`
	s3Flags
	Name   string        `help:"Its name as a registered reader (default: the certificate's name, or archive). A second archive of a cell needs another."`
	Every  time.Duration `default:"10s" help:"How often to archive the log and a checkpoint. A restored cell needs what came later from its hosts."`
	Retain time.Duration `default:"48h" help:"How much of the log a restored cell gets, at least. Windows are kept for ever."`
	volatileFlags
	metricsFlags
}

func (cmd *archiveCmd) checkFlags() error {
	_, err := cmd.open(cmd.To, cmd.Insecure)
	if err != nil {
		return err
	}
	if err := checkPositive("--every", cmd.Every); err != nil {
		return err
	}
	return cmd.metricsFlags.checkFlags()
}

func (cmd *archiveCmd) checkConfig() error {
	if err := cmd.storeFlags.checkConfig(); err != nil {
		return err
	}
	if err := cmd.checkCertificate(link.Use{Roles: []link.Role{link.Reader, link.Operator}}); err != nil {
		return err
	}
	if dir, _ := bucket.LocalDir(cmd.To); dir != "" { // checkFlags has refused a bad escape
		if err := cmd.checkDurable(dir); err != nil {
			return err
		}
	}
	return cmd.checkMetrics(cmd.netFlags)
}

func (cmd *archiveCmd) Run(ctx context.Context, c *console) error {
	b, err := cmd.open(cmd.To, cmd.Insecure)
	if err != nil {
		return err
	}
	if err := cmd.checkConfig(); err != nil {
		return err
	}
	network, err := cmd.net()
	if err != nil {
		return err
	}
	certified, err := cmd.certifiedName()
	if err != nil {
		return err
	}
	client, err := cmd.openReader(cmd.Store.Target)
	if err != nil {
		return err
	}
	defer client.Close()
	registry := prometheus.NewRegistry()
	archiver := archive.New(archive.Config{
		Bucket: b, Reader: client, Cell: cellclient.New(network, cmd.Store.Target),
		Name: cmp.Or(cmd.Name, certified, "archive"), Every: cmd.Every, Retain: cmd.Retain, Log: c.Log,
	}, registry)
	return cmd.serveBeside(ctx, cmd.netFlags, registry, archiver.Ready, archiver.Run)
}

type archiveVerifyCmd struct {
	To string `required:"" help:"The archive: file:///DIR or s3://BUCKET/PREFIX." placeholder:"URL"`
	s3Flags
	// Insecure reaches an S3 server that has no TLS; no gain in speed was measured. It is off because the archive
	// would cross the network in the clear. Turn it on only on a private network. The archive's design is in
	// journal/65-the-archive.md.
	Insecure bool        `help:"Allow an --endpoint other than loopback without TLS."`
	Cell     string      `help:"Only this cell." placeholder:"NAME"`
	Since    *event.Time `help:"Only the windows from this RFC 3339 time on." placeholder:"TIME"`
	reportFlags
}

func (cmd *archiveVerifyCmd) checkFlags() error {
	_, err := cmd.open(cmd.To, cmd.Insecure)
	return err
}

func (cmd *archiveVerifyCmd) Run(ctx context.Context, c *console) error {
	archives, err := cmd.find(ctx, cmd.To, cmd.Cell, cmd.Insecure)
	if err != nil {
		return err
	}
	var reports []*archive.Report
	var verdict error
	for _, a := range archives {
		r, err := a.Verify(ctx, *cmp.Or(cmd.Since, new(event.Unset)))
		if err != nil {
			return err
		}
		if len(r.Problems) > 0 {
			verdict = errors.New("the archive has problems")
		}
		if reports = append(reports, r); !cmd.JSON {
			printArchiveReport(c, r)
		}
	}
	if cmd.JSON {
		return cmp.Or(c.JSON(map[string]any{"cells": reports}), verdict)
	}
	return verdict
}

func printArchiveReport(c *console, r *archive.Report) {
	if r.To == event.Unset {
		fmt.Fprintf(c.Out, "Cell %s has no window there.\n", r.Cell)
	} else {
		fmt.Fprintf(c.Out, "Cell %s, from %s to %s: %d windows with %d events match their manifests.\n", r.Cell, r.From, r.To, r.Windows, r.Events)
	}
	if r.Checkpoint != event.Unset {
		fmt.Fprintf(c.Out, "It can be restored as of %s.\n", r.Checkpoint)
	}
	for _, note := range r.Notes {
		fmt.Fprintln(c.Out, "Note:", note)
	}
	for _, problem := range r.Problems {
		fmt.Fprintln(c.Out, "Problem:", problem)
	}
}
