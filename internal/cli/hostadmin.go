package cli

import (
	"context"
	"fmt"
	"net/http"
	"os/user"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/store"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// hostAdmin asks a cell about one host.
type hostAdmin struct {
	*storeFlags
	console *console
	host    string
}

// epochs returns all of the host's epochs, the oldest first.
func (a hostAdmin) epochs(ctx context.Context) ([]cell.Host, error) {
	var reply struct{ Hosts []cell.Host }
	err := a.call(ctx, a.console, http.MethodGet, "/v1/hosts?host="+a.host, nil, &reply)
	return reply.Hosts, err
}

// running reports whether an agent ships the epoch.
func running(h cell.Host) bool { return inMinimum(h) && h.Connected && !stuck(h) }

// find returns an epoch of the host, as chooseEpoch does.
func (a hostAdmin) find(ctx context.Context, epoch event.Epoch) (cell.Host, error) {
	epochs, err := a.epochs(ctx)
	if err != nil {
		return cell.Host{}, err
	}
	return chooseEpoch(epochs, event.Producer{Host: a.host, Epoch: epoch})
}

// chooseEpoch picks one of a host's epochs. Zero means the newest that is connected, or else the
// newest, and is refused if two machines run under the host's name.
func chooseEpoch(epochs []cell.Host, want event.Producer) (found cell.Host, err error) {
	twins := slices.DeleteFunc(slices.Clone(epochs), func(h cell.Host) bool { return !running(h) })
	if want.Epoch == 0 && len(twins) > 1 {
		return found, fmt.Errorf("%v and %v are both running under one name: say which with --epoch, which each agent gives in its status", twins[0].Producer, twins[1].Producer)
	}
	for _, h := range epochs {
		if h.Epoch == want.Epoch || want.Epoch == 0 && (h.Connected || !found.Connected) {
			found = h
		}
	}
	switch {
	case len(epochs) == 0:
		return found, fmt.Errorf("the cell has no host %q", want.Host)
	case found.Epoch == 0:
		return found, fmt.Errorf("host %q has no epoch %d", want.Host, want.Epoch)
	}
	return found, nil
}

func inMinimum(h cell.Host) bool { return h.State == cell.StateLive || h.State == cell.StateFenced }

// stuck reports whether waiting will not make a producer leave.
func stuck(h cell.Host) bool { return h.Reason == cell.Forked || h.Reason == cell.Damaged }

func (a hostAdmin) change(ctx context.Context, p event.Producer, action string, change store.HostChange) error {
	if u, err := user.Current(); err == nil {
		change.By = u.Username
	}
	return a.call(ctx, a.console, http.MethodPost, store.HostPath(p, action), change, nil)
}

// reconnectPatience is how long an agent may be away to read the ids that an adoption has just landed.
const reconnectPatience = 3 * time.Second

// checkOthers fails if an epoch beside p is in the minimum, and names each with its remedy: success
// tells an operator that the disk can be wiped. With spareRunning, one that an agent ships does not count.
func (a hostAdmin) checkOthers(ctx context.Context, p event.Producer, spareRunning bool) error {
	epochs, err := a.epochs(ctx)
	away := func(h cell.Host) bool {
		return spareRunning && h.Producer != p && inMinimum(h) && !h.Connected && !stuck(h)
	}
	for end := time.Now().Add(reconnectPatience); err == nil && slices.ContainsFunc(epochs, away) && time.Now().Before(end) && clock.Sleep(ctx, reconnectPatience/50); {
		epochs, err = a.epochs(ctx)
	}
	if err != nil {
		return fmt.Errorf("whether %s has other epochs is not known: %w", a.host, err)
	}
	var others string
	for _, h := range epochs {
		switch {
		case h.Producer == p || !inMinimum(h) || running(h) && spareRunning:
		case running(h):
			others += fmt.Sprintf("\n  %v is connected: run `plimsoll host retire %s --epoch %d`", h.Producer, h.Host, h.Epoch)
		default:
			others += fmt.Sprintf("\n  %v is %s: %s", h.Producer, h.Reason, h.Remedy)
		}
	}
	if others == "" {
		return nil
	}
	return fmt.Errorf("do not wipe %s: other epochs of it are still in the watermark, and may have events that have not landed:%s", a.host, others)
}
