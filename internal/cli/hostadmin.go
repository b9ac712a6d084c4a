package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os/user"
	"slices"
	"strings"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/store"
	"github.com/larchpoint/plimsoll/internal/store/intake"
)

const (
	retireQuiet = 3 * time.Second // before a wait is explained
	retirePoll  = 100 * time.Millisecond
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
	if err == nil && len(reply.Hosts) == 0 {
		err = fmt.Errorf("the cell has no host %q", a.host)
	}
	return reply.Hosts, err
}

// running reports whether an agent ships the epoch.
func running(h cell.Host) bool { return inMinimum(h) && h.Connected && !stuck(h) }

// find returns an epoch of the host. Zero means the newest that is connected, or else the newest, and
// is refused if two machines run under the host's name.
func (a hostAdmin) find(ctx context.Context, epoch event.Epoch) (found cell.Host, err error) {
	epochs, err := a.epochs(ctx)
	if twins := slices.DeleteFunc(slices.Clone(epochs), func(h cell.Host) bool { return !running(h) }); epoch == 0 && len(twins) > 1 {
		return found, fmt.Errorf("%v and %v are both running under one name: say which with --epoch, which each agent gives in its status", twins[0].Producer, twins[1].Producer)
	}
	for _, h := range epochs {
		if h.Epoch == epoch || epoch == 0 && (h.Connected || !found.Connected) {
			found = h
		}
	}
	if err == nil && found.Epoch == 0 {
		err = fmt.Errorf("host %q has no epoch %d", a.host, epoch)
	}
	return found, err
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

// checkOthers fails if an epoch beside p is in the minimum, and names each with its remedy: success
// tells an operator that the disk can be wiped. With spareRunning, one that an agent ships does not count.
func (a hostAdmin) checkOthers(ctx context.Context, p event.Producer, spareRunning bool) error {
	epochs, err := a.epochs(ctx)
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

type retireCmd struct {
	Host    string        `arg:"" help:"The host's name."`
	Epoch   event.Epoch   `help:"Only this one of its journals. Without it, the command fails while any other has not left." placeholder:"N"`
	Timeout time.Duration `help:"Stop waiting after this long. The host stays fenced." placeholder:"DURATION"`
	Force   bool          `help:"Retire it even while sandboxes are running there. Each is then billed to the end of its lease."`
	storeFlags
	reportFlags
}

func (r *retireCmd) checkFlags() error { return usage(event.CheckHost(r.Host)) }

func (r *retireCmd) Run(ctx context.Context, c *console) error {
	admin := hostAdmin{&r.storeFlags, c, r.Host}
	h, err := admin.find(ctx, r.Epoch)
	if err != nil {
		return err
	}
	h, err = r.retire(ctx, admin, h)
	if r.Epoch == 0 && (err == nil || ctx.Err() == nil) {
		if others := admin.checkOthers(ctx, h.Producer, false); others != nil {
			return errors.Join(cmp.Or(err, fmt.Errorf("only %v has retired", h.Producer)), others)
		}
	}
	switch {
	case err != nil:
		return err
	case r.JSON:
		return c.JSON(h)
	}
	_, err = fmt.Fprintf(c.Out, "%v has retired, and all %d of its events have landed.\n", h.Producer, h.LandedSeq)
	return err
}

// retire fences one epoch, and waits until it has left.
func (r *retireCmd) retire(ctx context.Context, admin hostAdmin, h cell.Host) (cell.Host, error) {
	if err := admin.change(ctx, h.Producer, "fence", store.HostChange{IfIdle: !r.Force}); err != nil {
		return h, err
	}
	if inMinimum(h) && !h.Connected {
		fmt.Fprintf(admin.console.Err, "%v is fenced, but is not connected, so it was not asked about running sandboxes. Waiting for its agent to return, or for `plimsoll host adopt` to land its journal.\n", h.Producer)
	}
	for start, told := time.Now(), false; inMinimum(h); {
		if !told && time.Since(start) > retireQuiet && stuck(h) {
			told = true
			fmt.Fprintf(admin.console.Err, "%v is %s: %s. To end the wait: %s.\n", h.Producer, h.Reason, h.Detail, h.Remedy)
		}
		if r.Timeout > 0 && time.Since(start) > r.Timeout || ctx.Err() != nil {
			return h, fmt.Errorf("%v is fenced and has not left yet; it will once its sealed journal has landed", h.Producer)
		}
		time.Sleep(retirePoll)
		if now, err := admin.find(ctx, h.Epoch); err == nil {
			h = now
		} else if ctx.Err() == nil {
			return h, err
		}
	}
	if h.State == cell.StateLost {
		return h, fmt.Errorf("%v was declared lost, so it cannot retire", h.Producer)
	}
	return h, nil
}

type declareLostCmd struct {
	Host   string      `arg:"" help:"The host's name."`
	Epoch  event.Epoch `required:"" help:"The journal that was on the destroyed disk." placeholder:"N"`
	Reason string      `required:"" help:"What happened. It goes into every window that may be short." placeholder:"TEXT"`
	Yes    bool        `help:"Go ahead. This cannot be undone."`
	storeFlags
	reportFlags
}

func (d *declareLostCmd) checkFlags() error {
	switch {
	case d.Epoch == 0:
		return usagef("--epoch counts from 1")
	case strings.TrimSpace(d.Reason) == "" || d.Reason == "TEXT" || len(d.Reason) > intake.MaxTextBytes:
		return usagef("--reason must say what happened to the disk, in at most %d bytes", intake.MaxTextBytes)
	case !d.Yes:
		return usagef("this seals windows without whatever %s/%d has not landed, and cannot be undone; "+
			"if its disk can still be read, use `plimsoll host adopt`, and otherwise add --yes", d.Host, d.Epoch)
	}
	return usage(event.CheckHost(d.Host))
}

func (d *declareLostCmd) Run(ctx context.Context, c *console) error {
	admin := hostAdmin{&d.storeFlags, c, d.Host}
	if err := admin.change(ctx, event.Producer{Host: d.Host, Epoch: d.Epoch}, "lost", store.HostChange{Reason: d.Reason}); err != nil {
		return err
	}
	h, err := admin.find(ctx, d.Epoch)
	switch {
	case err != nil:
		return err
	case d.JSON:
		return c.JSON(h)
	}
	_, err = fmt.Fprintf(c.Out, "%v is declared lost after seq %d. The windows from %v to the declaration say so.\n", h.Producer, h.LandedSeq, h.Bound)
	return err
}
