package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/store"
	"github.com/larchpoint/plimsoll/internal/store/intake"
)

type declareLostCmd struct {
	hostSet
	Reason string `required:"" help:"What happened. It goes into every window that may be short." placeholder:"TEXT"`
	Yes    bool   `help:"Go ahead. This cannot be undone. Without it, several hosts are only listed."`
}

func (d *declareLostCmd) checkFlags() error {
	if err := d.hostSet.checkFlags(); err != nil {
		return err
	}
	if strings.TrimSpace(d.Reason) == "" || d.Reason == "TEXT" || len(d.Reason) > intake.MaxTextBytes {
		return usagef("--reason must say what happened to the disk, in at most %d bytes", intake.MaxTextBytes)
	}
	if d.many() {
		return nil
	}
	named, _ := d.parse(d.Hosts) // checked above
	switch {
	case named[0].Epoch == 0:
		return usagef("say which journal was on the destroyed disk with --epoch, which counts from 1")
	case !d.Yes:
		return usagef("this seals windows without whatever %v has not landed, and cannot be undone; "+
			"if its disk can still be read, use `plimsoll host adopt`, and otherwise add --yes", named[0])
	}
	return nil
}

func (d *declareLostCmd) Run(ctx context.Context, c *console) error {
	targets, err := d.targets(ctx, c, d.chooseDestroyed)
	if err == nil && d.many() {
		err = showPlan(c, targets, d.Yes, "windows will be sealed without whatever it has not landed. That cannot be undone; if its disk can still be read, use `plimsoll host adopt`")
	}
	if err != nil {
		return err
	}
	forEach(targets, func(t *target) error {
		if err := t.admin.change(ctx, t.Producer, "lost", store.HostChange{Reason: d.Reason}); err != nil {
			return err
		}
		h, err := t.admin.find(ctx, t.Epoch)
		t.Host = h
		return err
	})
	return d.report(c, targets, func(h cell.Host) string {
		return fmt.Sprintf("%v is declared lost after seq %d. The windows from %v to the declaration say so.", h.Producer, h.LandedSeq, h.Bound)
	})
}

// chooseDestroyed guesses no epoch, and refuses a list that is out of date. An epoch that the cell
// does not list is for the cell to judge, since it may have forgotten it in a recovery.
func (d *declareLostCmd) chooseDestroyed(epochs []cell.Host, want event.Producer) (cell.Host, error) {
	if want.Epoch == 0 {
		return cell.Host{}, fmt.Errorf("%s has no epoch: give the journal that was on the destroyed disk, as HOST/EPOCH", want.Host)
	}
	i := slices.IndexFunc(epochs, func(h cell.Host) bool { return h.Producer == want })
	switch {
	case i < 0:
		return cell.Host{Producer: want, State: "unknown"}, nil
	case d.many() && running(epochs[i]):
		return cell.Host{}, fmt.Errorf("%v is connected, so its disk is not destroyed: take it off the list", want)
	}
	return epochs[i], nil
}
