package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/producer"
	"github.com/larchpoint/plimsoll/internal/store"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

const (
	retireQuiet = 3 * time.Second // before a wait is explained
	retirePoll  = 100 * time.Millisecond
)

type retireCmd struct {
	hostSet
	Timeout time.Duration `help:"Stop waiting after this long. The hosts stay fenced." placeholder:"DURATION"`
	// Force ends the wait for a host's sandboxes; the gain was not measured. It is off because their stops are then
	// refused, and each is billed to the end of its lease. Turn it on when they will never be stopped. See
	// journal/142-leaving-without-an-operator.md and journal/bugs/bug-028-fence-if-idle.md.
	Force bool `help:"Retire a host even while sandboxes are running there. Each is then billed to the end of its lease."`
	Yes   bool `help:"With several hosts, go ahead. Without it, they are only listed."`
	// NoArchive saves up to one archiver's checkpoint, 10 s by default. It is off because a cell that is restored may then
	// lack a wiped host's events. Turn it on if the archiver is down. See journal/bugs/bug-2427-retired-before-the-archive-had-it.md.
	NoArchive bool `help:"Do not wait for the archive to have the host's events."`
}

func (r *retireCmd) Run(ctx context.Context, c *console) error {
	r.judgesDisks = true
	targets, err := r.targets(ctx, c, chooseEpoch)
	if err == nil && r.many() {
		err = showPlan(c, targets, r.Yes, "the journal will take no more events, land what it has, and leave the watermark for good")
	}
	if err != nil {
		return err
	}
	forEach(targets, func(t *target) error {
		return t.admin.change(ctx, t.Producer, "fence", store.HostChange{IfIdle: !r.Force})
	})
	start := time.Now()
	for waiting := slices.DeleteFunc(slices.Clone(targets), failed); len(waiting) > 0; waiting = followBranches(ctx, waiting) {
		if err := r.awaitLeaving(ctx, c, slices.Clone(waiting), start); err != nil {
			return err
		}
	}
	forEach(targets, func(t *target) error { return t.checkRetired(ctx) })
	if retired := slices.DeleteFunc(slices.Clone(targets), failed); len(retired) > 0 {
		if err := r.awaitSafeToWipe(ctx, c, start); err != nil {
			for _, t := range retired {
				t.err = fmt.Errorf("%v has retired, but do not wipe its disk yet: %w", t.Producer, err)
			}
		}
	}
	return r.report(c, targets, func(h cell.Host) string {
		return fmt.Sprintf("%v has retired, and all %d of its events have landed.", h.Producer, h.LandedSeq)
	})
}

// awaitSafeToWipe fails if the cell may yet need the disks of hosts that it lists as retired.
func (r *retireCmd) awaitSafeToWipe(ctx context.Context, c *console, start time.Time) error {
	var status cell.Status
	switch err := r.call(ctx, c, http.MethodGet, "/v1/status", nil, &status); {
	case err != nil:
		return err
	case status.Unconfirmed:
		return errors.New("the cell is being recovered, and may have forgotten a later epoch on that disk; run this again after `plimsoll cell recover --confirm`")
	case r.NoArchive:
		return nil
	}
	return r.awaitArchives(ctx, c, start)
}

func failed(t *target) bool { return t.err != nil }

// awaitLeaving waits for fenced epochs, which are in order of their names. One that has not left in time gets an error.
func (r *retireCmd) awaitLeaving(ctx context.Context, c *console, waiting []*target, start time.Time) error {
	for _, t := range waiting {
		unasked := "it was not asked about running sandboxes"
		if !r.Force && t.State == cell.StateLive { // an earlier fence may have had no condition, and none can be added
			unasked += ", and will seal only once it has none"
		}
		if inMinimum(t.Host) && !t.Connected {
			fmt.Fprintf(c.Err, "%v is fenced, but is not connected, so %s. Waiting for its agent to return, or for `plimsoll host adopt` to land its journal.\n", t.Producer, unasked)
		}
	}
	told := map[event.Producer]bool{}
	for len(waiting) > 0 && clock.Sleep(ctx, retirePoll) {
		staying, err := r.fenced(ctx, c, sharedPrefix(waiting[0].admin.host, waiting[len(waiting)-1].admin.host))
		if ctx.Err() != nil {
			break
		} else if err != nil {
			return err
		}
		waiting = slices.DeleteFunc(waiting, func(t *target) bool { return staying[t.Producer].Epoch == 0 })
		for _, t := range waiting {
			switch h := staying[t.Producer]; {
			case told[t.Producer] || time.Since(start) <= retireQuiet:
			case stuck(h):
				told[t.Producer] = t.explainWait(ctx)
			case h.Connected && h.Reason == cell.Healthy:
				told[t.Producer] = t.explainBusy(ctx)
			}
		}
		if r.Timeout > 0 && time.Since(start) > r.Timeout {
			break
		}
	}
	for _, t := range waiting {
		t.err = errNotLeft(t.Producer)
	}
	return nil
}

// followBranches moves each target whose journal has gone on under a fenced epoch to that one, and returns those.
func followBranches(ctx context.Context, targets []*target) []*target {
	targets = slices.DeleteFunc(targets, failed)
	before := map[*target]event.Epoch{}
	for _, t := range targets {
		before[t] = t.Epoch
	}
	forEach(targets, func(t *target) error {
		epochs, _ := t.admin.epochs(ctx) // checkRetired asks again
		for _, h := range continuations(epochs, t.Epoch) {
			if h.State == cell.StateFenced {
				t.left, t.Host = cmp.Or(t.left, t.Epoch), h
				break
			}
		}
		return nil
	})
	return slices.DeleteFunc(targets, func(t *target) bool { return t.Epoch == before[t] })
}

// continuations returns those of a host's epochs, which are in order, under which the journal of one may have gone on.
func continuations(epochs []cell.Host, of event.Epoch) (found []cell.Host) {
	closed := map[event.Epoch]bool{}
	for _, h := range epochs {
		if closed[h.BranchOf] {
			found = append(found, h)
		}
		closed[h.Epoch] = h.Closed && (h.Epoch == of || closed[h.BranchOf])
	}
	return found
}

// fenced returns the fenced epochs of the hosts with a prefix.
func (r *retireCmd) fenced(ctx context.Context, c *console, prefix string) (map[event.Producer]cell.Host, error) {
	hosts, err := r.listHosts(ctx, c, prefix, cell.StateFenced)
	byName := map[event.Producer]cell.Host{}
	for _, h := range hosts {
		byName[h.Producer] = h
	}
	return byName, err
}

func errNotLeft(p event.Producer) error {
	return fmt.Errorf("%v is fenced and has not left yet; it will once its sealed journal has landed", p)
}

func (t *target) explainWait(ctx context.Context) (told bool) {
	h, err := t.admin.find(ctx, t.Epoch) // a list has no remedies
	if err == nil {
		fmt.Fprintf(t.admin.console.Err, "%v is %s: %s. To end the wait: %s.\n", h.Producer, h.Reason, h.Detail, h.Remedy)
	}
	return err == nil
}

func (t *target) explainBusy(ctx context.Context) (told bool) {
	h, err := t.admin.find(ctx, t.Epoch) // a list has no details
	if told = err == nil && h.Detail != ""; told {
		fmt.Fprintf(t.admin.console.Err, "%v will seal once it is idle: %s. To end the wait: stop them, or run this again with --force.\n", h.Producer, h.Detail)
	}
	return told
}

// checkRetired fails unless the epoch has retired, and with it the whole host if that was named.
func (t *target) checkRetired(ctx context.Context) error {
	err := t.err
	if err == nil {
		err = t.refreshRetired(ctx)
	}
	if !t.whole || err != nil && ctx.Err() != nil {
		return err
	}
	if others := t.admin.checkOthers(ctx, t.Producer, false); others != nil {
		return errors.Join(cmp.Or(err, fmt.Errorf("only %v has retired", t.Producer)), others)
	}
	return err
}

func (t *target) refreshRetired(ctx context.Context) error {
	var h cell.Host
	epochs, err := t.admin.epochs(ctx)
	if err == nil {
		h, err = chooseEpoch(epochs, t.Producer)
	}
	switch {
	case err != nil:
		return fmt.Errorf("whether %v has retired is not known: %w", t.Producer, err)
	case inMinimum(h):
		return errNotLeft(h.Producer)
	case h.State == cell.StateDropped:
		return fmt.Errorf("%v was dropped, so it holds nothing up and cannot retire; if its agent runs again, it enrols a new epoch", h.Producer)
	case h.State == cell.StateLost:
		return fmt.Errorf("%v was declared lost, so it cannot retire", h.Producer)
	}
	named := event.Producer{Host: h.Host, Epoch: cmp.Or(t.left, t.Epoch)}
	for _, later := range continuations(epochs, named.Epoch) {
		if later.State != cell.StateRetired {
			return fmt.Errorf("do not wipe the disk of %v: its journal has gone on as %v, which is %s; see `plimsoll host retire %[2]v`", named, later.Producer, later.State)
		} else if !later.Closed { // it has the journal's seal
			h = later
		}
	}
	t.Host = h
	if events := leftOutBy(epochs, h); events > 0 {
		return producer.LeftOutError(h.Producer, events)
	}
	if t.whole {
		return nil
	}
	return checkSameDisk(epochs, named, max(t.newest, h.Epoch))
}

// leftOutBy counts the events of h's journal that can never land. The epochs of its host are in order.
func leftOutBy(epochs []cell.Host, h cell.Host) (events event.Seq) {
	earlier := map[event.Epoch]bool{h.Epoch: true, h.BranchOf: true}
	for _, other := range slices.Backward(epochs) {
		if earlier[other.Epoch] {
			earlier[other.BranchOf] = true
		}
	}
	for _, other := range epochs {
		if earlier[other.BranchOf] {
			events += other.LeftOut
		}
	}
	return events
}

// checkSameDisk fails if the disk of a retired epoch may hold unlanded events of another of its host's epochs, which are in order.
// The cell cannot tell on which disk a journal has rejoined, been restored or begun anew, so every epoch after newest counts.
func checkSameDisk(epochs []cell.Host, retired event.Producer, newest event.Epoch) error {
	suspects := slices.DeleteFunc(slices.Clone(epochs), func(h cell.Host) bool { return h.Epoch <= newest && h.Reason != cell.Damaged })
	for i, h := range suspects {
		// What a lost or dropped epoch still held has gone to the next, if there is one.
		if inMinimum(h) || h.State != cell.StateRetired && i == len(suspects)-1 {
			return fmt.Errorf("do not wipe the disk of %v: that epoch has retired, but the disk may also hold %v, which is %s; see `plimsoll host retire %[2]v`", retired, h.Producer, h.State)
		}
	}
	return nil
}
