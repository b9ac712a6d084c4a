// Command audit checks Plimsoll's promises from outside. It imports none of Plimsoll's packages:
// it records what clients send and get back, and then checks the record against the docs.
//
// A record is a file of JSON Lines, one call and its reply on each. See audit/README.md.
package main

import (
	"context"
	"errors"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/alecthomas/kong"
)

type recording struct {
	Out string        `required:"" help:"The file to record in. It must not exist."`
	For time.Duration `default:"1m" help:"How long to go on, unless interrupted."`
}

func (r recording) run(record func(context.Context, *recorder) error) error {
	rec, err := newRecorder(r.Out)
	if err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	ctx, cancel := context.WithTimeout(ctx, r.For)
	defer cancel()
	return errors.Join(record(ctx, rec), rec.close())
}

type writeCommand struct {
	Writer    writer    `embed:""`
	Recording recording `embed:""`
}

func (c *writeCommand) Run() error { return c.Recording.run(c.Writer.record) }

type watchCommand struct {
	Watcher   watcher   `embed:""`
	Recording recording `embed:""`
}

func (c *watchCommand) Run() error { return c.Recording.run(c.Watcher.record) }

type billsCommand struct {
	Watcher   billWatcher `embed:""`
	Recording recording   `embed:""`
}

func (c *billsCommand) Run() error { return c.Recording.run(c.Watcher.record) }

type checkCommand struct {
	Records   []string `arg:"" help:"Every file of one run."`
	Destroyed []string `help:"Hosts whose disks lost saved events."`
	Forked    []string `help:"Hosts whose journals were cloned, restored or damaged, or came back after being declared lost."`
	Declared  []string `help:"Hosts that an operator declared lost."`
	Recovered []string `help:"Cells on which 'cell recover' was run."`
	Grants    bool     `help:"The agents ran with --grants."`
	LocalIDs  bool     `name:"local-ids" help:"Some ran with --local-ids."`
}

func (c *checkCommand) Run() error {
	lines, err := load(c.Records...)
	if err != nil {
		return err
	}
	for kind, targets := range map[string][]string{faultDestroyed: c.Destroyed, faultForked: c.Forked, faultDeclared: c.Declared, faultRecovered: c.Recovered} {
		for _, target := range targets {
			lines = append(lines, line{Fault: &fault{Kind: kind, Target: target}})
		}
	}
	for kind, given := range map[string]bool{faultGrants: c.Grants, faultLocalIDs: c.LocalIDs} {
		if given {
			lines = append(lines, line{Fault: &fault{Kind: kind}})
		}
	}
	return check(lines).report(os.Stdout)
}

func main() {
	var commands struct {
		Run   runCommand   `cmd:"" help:"Start cells on this machine, break them, record and check."`
		Write writeCommand `cmd:"" help:"Append to one agent, and record it."`
		Watch watchCommand `cmd:"" help:"Read one cell, and record it."`
		Bills billsCommand `cmd:"" help:"List the bills again and again, and record it."`
		Check checkCommand `cmd:"" help:"Check records against the promises."`
	}
	command := kong.Parse(&commands, kong.Description("Checks Plimsoll's promises from outside."))
	command.FatalIfErrorf(command.Run())
}
