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
	if err := l.noteLosses(ctx, from); err != nil {
		return err
	}
	return l.noteUnresolved(ctx, from)
}

func (l *listing) noteLosses(ctx context.Context, from event.Time) error {
	var first billdb.Window
	windows := 0
	for w, err := range l.db.WindowsWithLosses(ctx, from, l.end) {
		if err != nil {
			return err
		}
		if windows++; windows == 1 {
			first = w
		}
	}
	if windows > 0 {
		loss := first.Losses[0]
		l.notef("usage may be missing: a loss is declared in %d of the windows. The first starts at %v (cell %q, host %q: %q). `plimsoll bills --windows` lists the losses",
			windows, first.Start, loss.Cell, loss.Host, loss.Reason)
	}
	return nil
}

// noteUnresolved also counts what a window after the range has recorded about a window in it.
func (l *listing) noteUnresolved(ctx context.Context, from event.Time) error {
	var first billdb.Unresolved
	entries := 0
	for u, err := range l.db.Unresolved(ctx, from, event.Unset) {
		if err != nil {
			return err
		}
		inRange := u.Start < l.end || from <= u.For && u.For < l.end
		if !inRange || !l.concerns(u) {
			continue
		}
		if entries++; entries == 1 {
			first = u
		}
	}
	if entries > 0 {
		l.notef("a correction may be owed: the windows have unresolved entries, %d in all. The first is %s, for the window at %v. `plimsoll bills --unresolved --from %v` lists them",
			entries, first.Reason, first.For, first.Start)
	}
	return nil
}

// concerns allows for an entry with no tenant, which may concern any.
func (l *listing) concerns(u billdb.Unresolved) bool { return l.wants(u.Tenant) || u.Tenant == "" }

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
