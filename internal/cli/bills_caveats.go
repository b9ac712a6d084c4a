package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/core"
)

// A listing must not pass for more than it is. These checks refuse one that cannot be complete, and
// collect what a user must know about one that can, for standard error.

// noteDoubts notes the losses and unresolved entries in the range. For a follower, the range begins with its last rows.
func (l *listing) noteDoubts(ctx context.Context) error {
	from := l.From
	if l.AfterCommit != nil {
		reached, err := l.db.FirstWindowSince(ctx, *l.AfterCommit)
		if err != nil {
			return err
		}
		from = max(from, reached)
	}
	if from >= l.end {
		return nil
	}
	doubts, err := l.db.Doubts(ctx, l.Tenant, from, l.end)
	if err != nil {
		return err
	}
	missing, err := l.noteLosses(ctx, doubts)
	if err != nil {
		return err
	}
	if err := l.notePassed(ctx, doubts.Last, missing); err != nil {
		return err
	}
	if len(doubts.Drops) > 0 {
		drop := doubts.Drops[0]
		l.notef("usage that was never confirmed may be missing: the windows have drops of silent hosts, %d in all. The first is from %v (cell %q, host %q). `plimsoll bills --windows` lists them%s",
			len(doubts.Drops), drop.From, drop.Cell, drop.Host, l.onceWhole())
	}
	for first, err := range l.db.UnresolvedAbout(ctx, l.Tenant, from, l.end) {
		l.notef("a correction may be owed: the windows have unresolved entries, %d in all. The first is %s, for the window at %v. `plimsoll bills --unresolved --from %v` lists them",
			max(doubts.Unresolved, 1), first.Reason, first.For, first.Start)
		return err
	}
	return nil
}

// noteLosses says that usage may be missing, unless every lost host has since turned up and been billed. It returns the
// losses that stand.
func (l *listing) noteLosses(ctx context.Context, doubts billdb.Doubts) (missing []billdb.Loss, err error) {
	if len(doubts.Losses) == 0 {
		return nil, nil
	}
	hosts, err := l.db.LostHosts(ctx)
	if err != nil {
		return nil, err
	}
	latest, err := l.db.LastWindow(ctx, l.closed.Whole)
	billedThrough := l.closedThrough()
	if !latest.IsComplete() {
		billedThrough = latest.CompleteThrough
	}
	var madeGood event.Time
	for _, loss := range doubts.Losses {
		if madeGood = max(madeGood, hosts.MadeGoodAt(loss)); hosts.MadeGoodAt(loss) >= billedThrough {
			missing = append(missing, loss)
		}
	}
	if len(missing) > 0 {
		l.notef("usage may be missing: a loss is declared in %d of the windows. The first starts at %v (cell %q, host %q: %q). `plimsoll bills --windows` lists the losses%s",
			doubts.WindowsWithLosses, doubts.FirstWithLoss, missing[0].Cell, missing[0].Host, missing[0].Reason, l.onceWhole())
		return missing, err
	}
	billedBefore := core.Ceiling(madeGood+1, l.pin.Window())
	if len(l.pin.CloseAt) > 0 { // they may have been due later
		billedBefore = latest.End
	}
	l.notef("a loss is declared in %d of the windows, but each such host has returned, and the events in its journal have since been billed, in the windows before %v. "+
		"If a host came back from a backup or an image, what it saved after that is still missing",
		doubts.WindowsWithLosses, billedBefore)
	return nil, err
}

// notePassed says so if the range's last window was closed without some hosts, and whether their usage has been billed since.
func (l *listing) notePassed(ctx context.Context, last *billdb.Window, missing []billdb.Loss) error {
	if last == nil {
		return nil
	}
	latest, err := l.db.LastWindow(ctx, l.closed.Whole)
	if err != nil {
		return err
	}
	if latest.CompleteThrough >= last.End {
		fate := "whose usage has since been billed in later windows"
		if slices.ContainsFunc(last.Passed, func(p billdb.Passed) bool { return isLost(p, missing) }) {
			fate = "and not all of those came back. Later windows have only the usage that landed"
		}
		l.notef("the windows from %v were closed without some hosts, %s. `plimsoll bills --adjustments --from %v` lists it", last.CompleteThrough, fate, last.End)
		return nil
	}
	hosts := "some hosts"
	if away := slices.DeleteFunc(latest.Passed, func(p billdb.Passed) bool { return p.Bound >= last.End }); len(away) > 0 {
		hosts = fmt.Sprintf("some hosts, %d in all. The first has been missing since %v (cell %q, host %q)", len(away), away[0].Bound, away[0].Cell, away[0].Host)
	}
	l.notef("amounts may be too high or too low until adjustments follow: the bills are proven only through %v, and the later windows were closed without %s. "+
		"`plimsoll bills --windows` lists them", latest.CompleteThrough, hosts)
	return nil
}

// isLost reports whether one of some losses is of a passed host, or of its whole cell.
func isLost(p billdb.Passed, losses []billdb.Loss) bool {
	return slices.ContainsFunc(losses, func(loss billdb.Loss) bool { return loss.Cell == p.Cell && (loss.Host == "" || loss.Host == p.Host) })
}

// onceWhole qualifies the advice to use --windows, which lacks those that are closed only for some tenants.
func (l *listing) onceWhole() string {
	if l.end > l.closed.Whole {
		return ", once the windows are closed for every tenant"
	}
	return ""
}

// checkLeftOut refuses a range with an end that has windows which `tally --from` left out. If the range has only a start, it notes them.
func (l *listing) checkLeftOut(ctx context.Context) error {
	if l.From == event.Unset && l.To == event.Unset {
		return nil
	}
	first, err := l.db.LeftOutBefore(ctx)
	if err != nil || l.From >= first {
		return err
	}
	lack := fmt.Sprintf("`plimsoll tally --from` left out the windows before %v, so the database lacks their usage", first)
	if l.To != event.Unset {
		return errors.New(lack + "; give that time or a later one as --from")
	}
	l.notef("%s", lack)
	return nil
}

func (l *listing) notef(format string, args ...any) {
	l.notes = append(l.notes, fmt.Sprintf(format, args...))
}

// checkCommitNumber refuses a follower's number that cannot have been given out yet. A number is
// about the time of its commit, so that follower would get no row until that time.
func (l *listing) checkCommitNumber(now event.Time) error {
	const clocksDiffer = 5 * time.Second
	if l.AfterCommit == nil || *l.AfterCommit <= max(l.closed.Commit, int64(now.Add(clocksDiffer))) {
		return nil
	}
	return fmt.Errorf("--after-commit %d is from the future: a commit's number is about its time in microseconds, which is now %d, and the database's last is %d; "+
		"check this machine's clock and the stored number, or ask from --after-commit 0 and charge each window and tenant once", *l.AfterCommit, int64(now), l.closed.Commit)
}

// checkProvisionalReach refuses a --to that takes in windows which have begun and have no provisional
// rows. With no --to, it notes them.
func (l *listing) checkProvisionalReach(drafted, now event.Time) error {
	const refresh = 10 * time.Second // a window that has just begun has no rows yet
	reach := max(drafted, l.closed.Whole)
	if capped := reach >= l.closed.Whole.Add(billdb.MaxDrafts*l.pin.Window()) && l.closed.Whole != event.Unset; !capped {
		now = now.Add(-refresh)
	}
	if reach >= min(cmp.Or(l.To, now), now) {
		return nil
	}
	gap := fmt.Sprintf("there are no provisional rows after %v: the biller keeps them for the first %d open windows, and only while it runs and has caught up", reach, billdb.MaxDrafts)
	if l.To != event.Unset {
		return errors.New(gap + "; give that time as --to, or leave --to out")
	}
	l.notef("%s", gap)
	return nil
}

// checkExplained refuses to explain nothing where the range or the tenant's usage is only in open windows.
func (l *listing) checkExplained(ctx context.Context, stays []billing.Stay) error {
	if len(stays) > 0 || l.To != event.Unset { // checkRange has covered a range with an end
		return nil
	}
	open, err := l.db.Provisional(ctx)
	if err != nil {
		return err
	}
	hasOpenUsage := slices.ContainsFunc(open, func(row billing.Row) bool { return row.Tenant == l.Tenant && row.Start >= l.From && !l.isClosed(&row) })
	switch closed := l.closedThrough(); {
	case closed == event.Unset:
		return errors.New("--explain covers closed windows, and none is closed yet; --provisional has the open windows' rows")
	case l.From >= closed || hasOpenUsage:
		return fmt.Errorf("--explain covers closed windows, which end at %v, and there is no stay before that; --provisional has the open windows' rows", closed)
	}
	return nil
}
