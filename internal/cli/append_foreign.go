package cli

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/internal/agent"
	"github.com/larchpoint/plimsoll/internal/cli/attempt"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// A foreign run of append is one whose record this run cannot open, such as another user's or an earlier container's.
// The agent has a copy of that record. Nothing shows whether the run is still going, so only --resume goes on from it.

// foreignPatience is how long a foreign run of a file is given to finish, so that two which overlap need no choice.
const foreignPatience = 2 * time.Second

var errForeignRun = errors.New("an earlier append sent the same events, and another user or container may be running it, or have finished it; " +
	"give --resume if this is the same usage, or --no-resume to save every event anew; nothing was saved")

// findForeign returns the unfinished foreign runs whose first event was the same. If the agent keeps copies and has
// none of one of this user's runs, a foreign run may have finished that, so it counts as foreign too.
func (l *appendLoad) findForeign(ctx context.Context, dir, key string) (found []*attempt.Attempt, err error) {
	copies, err := l.client.Runs(ctx, l.first)
	for _, own := range l.interrupted {
		own.Foreign = copies != nil && copies[own.Name()] == nil
	}
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(copies)), func(name string) bool { return attempt.FromCopy(dir, key, name, copies[name]) == nil })
	// It asks again at least once, since a run of this user's may have finished between the answer and the look for its file.
	for began := time.Now(); len(names) > 0 && err == nil; clock.Sleep(ctx, foreignPatience/100) {
		copies, err = l.client.Runs(ctx, l.first)
		found = nil
		for _, name := range names {
			if foreign := attempt.FromCopy(dir, key, name, copies[name]); foreign != nil {
				found = append(found, foreign)
			}
		}
		if !slices.ContainsFunc(found, mayFinishSoon) || time.Since(began) > foreignPatience {
			break
		}
	}
	return found, err
}

func mayFinishSoon(a *attempt.Attempt) bool {
	return a.Input.Events > 0 && time.Since(time.Unix(a.SentAt+1, 0)) < foreignPatience
}

// checkOtherUsers is for an agent that has lost its copies, as with a new disk. Root can then still find the records
// of other users. Such a record could say anything, so it is followed only when --resume-dir names it.
func checkOtherUsers(ownDir, key string) error {
	for _, dir := range disk.AllLastingDirs() {
		if dir != ownDir && attempt.Unfinished(dir, key) {
			return fmt.Errorf("another user's append began with the same event, and has not finished; "+
				"give --resume-dir %s to go on from it, or --no-resume to save every event anew", dir)
		}
	}
	return nil
}

// saveRecord stores the attempt's record, and then the agent's copy.
func (l *appendLoad) saveRecord(ctx context.Context) error {
	if err := l.attempt.Save(); err != nil {
		return err
	}
	return l.client.KeepRun(ctx, l.first, l.attempt.Name(), l.attempt.Copy(agent.MaxRunBytes))
}

// finish forgets the run, so that the same input counts as new events from now on.
func (l *appendLoad) finish(ctx context.Context) error {
	if l.attempt == nil || !l.attempt.Stored() && !l.attempt.Foreign {
		return nil
	}
	if err := l.client.ForgetRun(ctx, l.first, l.attempt.Name()); err != nil {
		fmt.Fprintf(l.notes, "The agent still counts this run as unfinished, so the same input will need --no-resume: %v\n", err)
	}
	return l.attempt.Finish()
}
