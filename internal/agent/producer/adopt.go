package producer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/sys/cellclient"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// Adopt fences, seals and lands the journal in cfg.Dir, whichever host it belongs to, and returns
// its status when it has left the minimum. It can be run again after any failure.
func Adopt(ctx context.Context, cfg Config) (Status, error) {
	cfg.Host, cfg.Rejoin, cfg.Grants = "", false, false
	if cfg.FS == nil && cfg.WitnessDirs == nil {
		cfg.WitnessDirs = disk.WitnessDirs(cfg.Dir, "")
	}
	if err := checkConvertible(ctx, cfg); err != nil {
		return Status{}, err
	}
	p, err := open(cfg, true)
	if err != nil {
		return Status{}, err
	}
	err = p.awaitLeft(ctx)
	return p.Status(), errors.Join(err, p.Close())
}

// checkConvertible leaves a journal of an earlier release as it is, until its cell is known to run
// this one. Otherwise neither release could land it.
func checkConvertible(ctx context.Context, cfg Config) error {
	if !journal.OfEarlierRelease(cmp.Or[disk.FS](cfg.FS, disk.ReadOnly{}), cfg.Dir) {
		return nil
	}
	var status cell.Status
	if err := cellclient.New(cfg.Net, cfg.Replicas).Call(ctx, http.MethodGet, "/v1/status", nil, &status); err != nil {
		return err
	}
	if status.ShipVersion == 0 {
		runs := "0.2"
		if status.Version == "" {
			runs = "0.1"
		}
		return fmt.Errorf("replica %s runs release %s: adopt with that release's program, or upgrade the replicas first; the journal has not been changed", status.Replica, runs)
	}
	return nil
}

// awaitLeft returns once a sealed journal has left the minimum, or says why waiting will not bring that about.
func (p *Producer) awaitLeft(ctx context.Context) error {
	var outcome error
	err := p.until(ctx, func() bool {
		status, who := p.shipper.Status(), p.journal.Producer()
		outcome = p.fatal
		if status.Left && len(status.Stranded) > 0 {
			outcome = fmt.Errorf("all that this journal holds has landed, and %v has left, but epoch %d is still in the watermark, "+
				"as the journal is damaged, forked, restored or was copied unsealed: unless the original is running, adopt the original or another copy, or run `plimsoll host declare-lost %s --epoch %[2]d`",
				who, status.Stranded[0], who.Host)
		}
		return status.Left || outcome != nil
	})
	return errors.Join(err, outcome)
}
