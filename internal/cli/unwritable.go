package cli

import (
	"cmp"
	"context"
	"fmt"

	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// outOfUse goes into the notice that fences the producer, in the place of a seal on its own disk.
const outOfUse = "its disk cannot be written, and is out of use"

// copyOut returns a directory that stands in for a journal which cannot be written.
func (a *adoptCmd) copyOut(ctx context.Context, c *console) (string, error) {
	parent := cmp.Or(a.CopyTo, disk.LastingDir())
	if parent == "" {
		return "", usagef("nothing under /var/tmp can be written: give --copy-to")
	}
	from := journal.Options{FS: disk.ReadOnly{}, Dir: a.From, WitnessDirs: disk.WitnessDirs(a.From, a.WitnessDir)}
	dir, who, err := journal.CopyOut(from, disk.OS{}, parent)
	if err != nil || who.Epoch == 0 {
		return dir, err
	}
	return dir, hostAdmin{&a.storeFlags, c, who.Host}.change(ctx, who, "fence", outOfUse)
}

// adviseUnwritable adds the way on to an error from opening a journal that cannot be written.
func adviseUnwritable(err error) error {
	if !disk.CannotWrite(err) {
		return err
	}
	return fmt.Errorf("%w\nthe journal cannot be written, so it cannot be sealed: "+
		"if no agent will ever run on that disk again, land it with `plimsoll host adopt` and --out-of-use", err)
}
