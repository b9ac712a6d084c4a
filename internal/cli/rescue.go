package cli

import (
	"context"
	"fmt"
	"os/exec"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/larchpoint/plimsoll/internal/rescue"
	"github.com/larchpoint/plimsoll/internal/sys/link"
)

const maxRescuesAtOnce = 1000

type rescueCmd struct {
	fleetFlags
	After   time.Duration `default:"2m" help:"How long a host must be seen disconnected."`
	Program string        `name:"run" required:"" help:"Reboots a machine or attaches its disk. It is run with no shell, and is given the cell, the host and the epoch." placeholder:"PROGRAM"`
	Timeout time.Duration `default:"10m" help:"Kill a program that has run this long."`
	AtOnce  int           `default:"8" help:"The most programs that run at once."`
	MaxAway int           `default:"100" help:"Run no program in a cell with more hosts than this away, nor in the other cells if together they have more. A host that has been rescued no longer counts."`
	// DeclareLost ends the stall of a destroyed disk with nobody paged; that gain was not measured. It is off because
	// a program that is wrong gives up events for good. Turn it on when its inventory is certain of each epoch's disk.
	// See journal/140-rescue.md and journal/bugs/bug-091-rescue-example-loses-intact-disk.md.
	DeclareLost bool `help:"Declare a disk lost when the program says that it is destroyed. That cannot be undone."`
	// DryRun shows which machines would be acted on, and has no gain to measure. It is off because it rescues nobody.
	// Turn it on while choosing --after and --max-away. See journal/140-rescue.md.
	DryRun bool `help:"Log each run of the program instead of making it."`
	metricsFlags
	netFlags
}

func (cmd *rescueCmd) checkFlags() error {
	switch {
	case cmd.AtOnce < 1 || cmd.AtOnce > maxRescuesAtOnce:
		return usagef("--at-once must be from 1 to %d", maxRescuesAtOnce)
	case cmd.MaxAway < 1:
		return usagef("--max-away must be at least 1")
	}
	if err := checkPositive("--after", cmd.After); err != nil {
		return err
	}
	if err := checkPositive("--timeout", cmd.Timeout); err != nil {
		return err
	}
	return cmd.metricsFlags.checkFlags()
}

func (cmd *rescueCmd) checkConfig() error {
	if _, err := exec.LookPath(cmd.Program); err != nil {
		return fmt.Errorf("--run takes one program, with no arguments: %w", err)
	}
	if err := cmd.allow(cmd.addrs()...); err != nil {
		return err
	}
	if err := cmd.checkCertificate(link.Use{Roles: []link.Role{link.Operator}}); err != nil {
		return err
	}
	return cmd.checkMetrics(cmd.netFlags)
}

func (cmd *rescueCmd) Run(ctx context.Context, c *console) error {
	// Otherwise a mistake would first show on the day that a host died.
	if err := cmd.checkConfig(); err != nil {
		return err
	}
	network, err := cmd.net()
	if err != nil {
		return err
	}
	config := rescue.Config{
		After: cmd.After, Program: cmd.Program, Timeout: cmd.Timeout, AtOnce: cmd.AtOnce, MaxAway: cmd.MaxAway,
		DeclareLost: cmd.DeclareLost, DryRun: cmd.DryRun, Net: network, Log: c.Log,
	}
	config.Cells = cmd.cells()
	registry := prometheus.NewRegistry()
	rescuer := rescue.New(config, registry)
	return cmd.serveBeside(ctx, cmd.netFlags, registry, rescuer.Ready, func(ctx context.Context) error {
		rescuer.Run(ctx)
		return nil
	})
}
