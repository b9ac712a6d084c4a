package tracker

import (
	"context"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// grantPause is for how long no grant is waited for, after a wait that failed.
const grantPause = 10 * time.Second

// Recorder is what a tracker needs of a journal.
type Recorder interface {
	Append(ctx context.Context, events []event.Event) ([]journal.Saved, error)
	Running() journal.Running
}

// The methods that a tracker uses if its Recorder has them.
type (
	ungrantedRecorder interface {
		AppendUngranted(ctx context.Context, events []event.Event) ([]journal.Saved, error)
	}
	breakFinder interface {
		BreaksSince(at event.Time, uptime event.Uptime) []journal.Break
	}
	bootWatcher interface {
		LastBoot() event.Boot
	}
	floorWatcher interface {
		FloorUptime() time.Duration
	}
	idKeeper interface {
		MayHaveID(id string) bool
	}
	uptimeKeeper interface {
		OwnUptime(t event.Time, read event.Uptime) event.Uptime
	}
	clockKeeper interface {
		Clock() clock.Clock
	}
	orderKeeper interface {
		KeepInOrder(readings []journal.Reading)
	}
)

// Connect returns the configuration with the questions that a Core asks of a journal.
func (cfg Config) Connect(r Recorder) Config {
	cfg.List = r.Running
	source := r.Running().Source
	if finder, can := methodsOf[breakFinder](r, source); can {
		cfg.BreaksSince = func(at Moment) int { return len(finder.BreaksSince(at.Time, at.Uptime)) }
	}
	if watcher, can := methodsOf[bootWatcher](r, source); can {
		cfg.LastBoot = watcher.LastBoot
	}
	if watcher, can := methodsOf[floorWatcher](r, source); can {
		cfg.FloorUptime = watcher.FloorUptime
	}
	if keeper, can := methodsOf[uptimeKeeper](r, source); can {
		cfg.OwnUptime = keeper.OwnUptime
	}
	if keeper, can := methodsOf[idKeeper](r, source); can {
		cfg.MayHaveID = keeper.MayHaveID
	}
	if keeper, can := methodsOf[orderKeeper](r, source); can {
		cfg.KeepInOrder = keeper.KeepInOrder
	}
	return cfg
}

// methodsOf looks for optional methods on a Recorder, and then on its list's source, which is the journal behind a wrapper.
func methodsOf[Methods any](r Recorder, source any) (Methods, bool) {
	if found, can := r.(Methods); can {
		return found, true
	}
	found, can := source.(Methods)
	return found, can
}

// Sender appends a tracker's batches. It does without a grant that cannot be had, since a change has already happened.
type Sender struct {
	Journal       Recorder
	noGrantsUntil time.Duration
}

// Send makes one append. It takes a function that reads the steady clock.
func (s *Sender) Send(ctx context.Context, b *Batch, steady func() time.Duration) ([]journal.Saved, error) {
	if len(b.Events) == 0 {
		return nil, nil
	}
	ungranted, can := s.Journal.(ungrantedRecorder)
	if !can || steady() >= s.noGrantsUntil {
		saved, err := s.Journal.Append(ctx, b.Events)
		if !can || cell.CodeOf(err) != cell.NoGrant {
			return saved, err
		}
		s.noGrantsUntil = steady() + grantPause
	}
	return ungranted.AppendUngranted(ctx, b.Events)
}
