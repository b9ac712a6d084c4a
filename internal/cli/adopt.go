package cli

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/producer"
	"github.com/larchpoint/plimsoll/internal/sys/cellclient"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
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
		client := cellclient.New(cfg.Net, a.Store.Target)
		if err := client.Call(ctx, http.MethodGet, "/v1/status", nil, nil); cell.CodeOf(err) == cell.Forbidden {
			giveUp(err)
		}
		for wait := firstLookAtHolders; clock.Sleep(ctx, wait); wait = min(2*wait, time.Minute) {
			var w cell.Watermark
			if client.Call(ctx, http.MethodGet, "/v1/watermark", nil, &w) == nil {
				warnOfAwaitedHost(c.Log, w.HeldBy)
			}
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

const firstLookAtHolders = 5 * time.Second

// warnOfAwaitedHost tells an operator who adopts hosts one after another that this one may be waiting for the next.
func warnOfAwaitedHost(log *slog.Logger, holders []cell.Holder) {
	waits := slices.ContainsFunc(holders, func(h cell.Holder) bool { return h.Cause == cell.CauseAwaitsWatermark })
	if waits && (holders[0].Reason == cell.Unreachable || holders[0].Reason == cell.Fenced) {
		log.Warn("the store is small, so later events wait for a host that is away: if that is dead too, adopt it now, and leave this adoption running",
			"away", holders[0].Host)
	}
}
