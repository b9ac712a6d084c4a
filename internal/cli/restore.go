package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/alecthomas/kong"

	"github.com/larchpoint/plimsoll/internal/store/replica"
)

// restoreFlags are those of `cell recover --from`.
type restoreFlags struct {
	From restoreURL `typed:"" help:"Only if every disk is destroyed, before the other steps: make a survivor in --dir from this archive." placeholder:"URL"`
	Dir  string     `help:"With --from, the empty directory of a replica that is not running." placeholder:"DIR"`
	Cell string     `help:"With --from, the cell, if the archive has several." placeholder:"NAME"`
	s3Flags
}

// restoreURL is the value of --from.
type restoreURL string

// BeforeApply is called by the parser if the flag is given. This step alone asks no replica.
func (restoreURL) BeforeApply(ctx *kong.Context) error {
	for _, flag := range ctx.Flags() {
		flag.Required = flag.Name == "dir"
	}
	return nil
}

func (f *restoreFlags) checkRestore(insecure bool) error {
	_, err := f.open(string(f.From), insecure)
	return err
}

func (f *restoreFlags) restore(ctx context.Context, c *console, insecure bool) error {
	archives, err := f.find(ctx, string(f.From), f.Cell, insecure)
	if err != nil {
		return err
	}
	if len(archives) > 1 {
		var names []string
		for _, a := range archives {
			names = append(names, a.Cell)
		}
		return usagef("the archive has several cells: give --cell with one of %q", names)
	}
	b, err := archives[0].Backup(ctx, func(err error) { c.Log.Warn("passing over a part of the archive", "error", err) })
	if err != nil {
		return err
	}
	if shortfall := b.Shortfall(); shortfall != "" {
		c.Log.Warn(shortfall)
	}
	c.Log.Info("restoring", "cell", b.Name, "as_of", b.Clock)
	if err := replica.Restore(f.Dir, b.Checkpoint, b.Log(ctx), c.Log); err != nil {
		return err
	}
	_, err = fmt.Fprintf(c.Out, "%s holds cell %s as of %s, with the watermark %s. Its replicas were at %s.\n"+
		"Readers have seen later watermarks, so that is not TIME: take the time at which the cell stopped.\n"+
		"Hosts have the events that landed later. The cell knows no host that first started later.\n"+
		"Start `plimsoll store` on this directory, and run:\n  plimsoll cell recover --store ADDR --replica ADDR --watermark TIME\n",
		f.Dir, b.Name, b.Clock, b.Watermark, strings.Join(b.Replicas, ", "))
	return err
}
