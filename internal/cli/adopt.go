package cli

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/producer"
	"github.com/larchpoint/plimsoll/internal/sys/cellclient"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

type adoptCmd struct {
	From    string        `required:"" help:"The journal's directory: on the host's own disk, or a copy made after sealing." placeholder:"DIR"`
	Timeout time.Duration `help:"Give up after this long. Running it again resumes." placeholder:"DURATION"`
	// OutOfUse lands a disk that cannot be sealed, which would otherwise be declared lost; there is no gain in speed
	// to measure. It is off because nothing stops an agent from saving more there. Turn it on when the disk is
	// read-only and its machine is off for good. See journal/91-a-file-copy-promises-nothing.md and
	// journal/bugs/bug-026-out-of-use-fences-first.md.
	OutOfUse bool   `help:"For a disk that can be read but not written: your word, in the place of a seal, that no agent will run on it again."`
	CopyTo   string `help:"With --out-of-use, where a copy of the journal is kept until it has landed (default: under /var/tmp)." placeholder:"DIR"`
	witnessFlags
	storeFlags
	reportFlags
}

func (a *adoptCmd) checkFlags() error {
	if a.CopyTo != "" && !a.OutOfUse {
		return usagef("--copy-to goes with --out-of-use")
	}
	return nil
}

func (a *adoptCmd) Run(ctx context.Context, c *console) error {
	landing := ctx
	if a.Timeout > 0 {
		var cancel context.CancelFunc
		landing, cancel = context.WithTimeout(ctx, a.Timeout)
		defer cancel()
	}
	status, err := a.land(landing, c)
	if err != nil {
		return err
	}
	// The host's replacement may well be running, but a journal that nothing ships may be on this same disk.
	adopted := event.Producer{Host: status.Host, Epoch: status.Epoch}
	if err := (hostAdmin{&a.storeFlags, c, status.Host}).checkOthers(ctx, adopted, true); err != nil {
		return fmt.Errorf("only %v has landed and left\n%w", adopted, err)
	}
	if a.JSON {
		return c.JSON(status)
	}
	_, err = fmt.Fprintf(c.Out, "%v has left the watermark. All %d of its events have landed.\n", adopted, status.LandedSeq)
	return err
}

func (a *adoptCmd) land(ctx context.Context, c *console) (status producer.Status, err error) {
	cfg := producer.Config{Dir: a.From, Cell: a.Store.Name, Replicas: a.Store.Addrs, WitnessDirs: disk.WitnessDirs(a.From, a.WitnessDir), Log: c.Log}
	cfg.WitnessPlaces = producer.AdoptersPlaces(a.From, a.WitnessDir)
	if cfg.Net, err = a.net(); err != nil {
		return status, err
	}
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	go func() {
		// The shipper would try for ever, as an agent must while certificates are being replaced.
		err := cellclient.New(cfg.Net, a.Store.Target).Call(ctx, http.MethodGet, "/v1/status", nil, nil)
		if cell.CodeOf(err) == cell.Forbidden {
			giveUp(err)
		}
	}()
	if a.OutOfUse {
		status, err = producer.OutOfUse{CopyTo: a.CopyTo}.Adopt(ctx, cfg)
	} else {
		status, err = producer.Adopt(ctx, cfg)
		err = adviseUnwritable(err)
	}
	if cause := context.Cause(ctx); err != nil && cell.CodeOf(cause) == cell.Forbidden {
		return status, cause
	}
	return status, err
}
