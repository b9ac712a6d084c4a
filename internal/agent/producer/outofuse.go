package producer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// outOfUse goes into the notice that fences the producer, in the place of a seal on its own disk.
const outOfUse = "its disk cannot be written, and is out of use"

// OutOfUse is an operator's word that no agent will run again on a disk that can only be read.
type OutOfUse struct {
	CopyTo string // where a copy is kept until it has landed; empty for disk.LastingDir
}

// Adopt is Adopt for such a disk. It lands a copy, which it finds again after any failure.
func (o OutOfUse) Adopt(ctx context.Context, cfg Config) (Status, error) {
	parent := cmp.Or(o.CopyTo, disk.LastingDir())
	if parent == "" {
		return Status{}, errors.New("nothing under /var/tmp can be written, to keep a copy of the journal: give --copy-to")
	}
	if cfg.WitnessDirs == nil {
		cfg.WitnessDirs, cfg.WitnessPlaces = disk.WitnessDirs(cfg.Dir, ""), AdoptersPlaces(cfg.Dir, "")
	}
	clocks := cmp.Or[clock.Clock](cfg.Clock, clock.System{})
	original := journal.Options{FS: disk.ReadOnly{}, Dir: cfg.Dir, BootID: clocks.BootID(), WitnessDirs: cfg.WitnessDirs, WitnessPlaces: cfg.WitnessPlaces}
	dirs, err := journal.CopyOut(original, disk.OS{}, parent, clocks.Now())
	if err != nil {
		return Status{}, err
	}
	cfg.WitnessDirs, cfg.WitnessPlaces = []string{}, journal.ChosenPlaces // the original's have been heard
	// Only the hello shows which producer is this journal's, and makes a recovered cell recall it.
	cfg.fenceReason = outOfUse
	var status Status
	for _, cfg.Dir = range dirs { // an earlier one fails for the events that only a later one has
		if status, err = Adopt(ctx, cfg); ctx.Err() != nil {
			break
		}
	}
	if err != nil {
		return status, fmt.Errorf("%w\nthe journal's copy stays in %s, and another try resumes with it", err, cfg.Dir)
	}
	if cfg.Dir != dirs[len(dirs)-1] {
		return status, ctx.Err()
	}
	for _, dir := range slices.Backward(dirs) {
		err = errors.Join(err, os.RemoveAll(dir))
	}
	return status, err
}
