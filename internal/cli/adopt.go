package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/producer"
)

type adoptCmd struct {
	From    string        `required:"" help:"The journal's directory: on the host's own disk, or a copy made after sealing." placeholder:"DIR"`
	Timeout time.Duration `help:"Give up after this long. Running it again resumes." placeholder:"DURATION"`
	storeFlags
	reportFlags
}

func (a *adoptCmd) Run(ctx context.Context, c *console) error {
	network, err := a.net()
	if err != nil {
		return err
	}
	landing := ctx
	if a.Timeout > 0 {
		var cancel context.CancelFunc
		landing, cancel = context.WithTimeout(ctx, a.Timeout)
		defer cancel()
	}
	status, err := producer.Adopt(landing, producer.Config{Dir: a.From, Replicas: a.Store, Net: network, Log: c.Log})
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
