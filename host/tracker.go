package host

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/tracker"
)

// Recorder is what a Tracker needs of a journal. Package memjournal has one for tests.
//
// A Recorder that wraps a Journal must pass on each event whole, and every field of the list. With Options.Grants it must
// also have AppendUngranted.
type Recorder interface {
	Append(ctx context.Context, events []event.Event) ([]Saved, error)
	Running() Running
}

// TrackOptions may all be left out.
type TrackOptions struct {
	// Name lets trackers share a journal. Each has its own sandboxes, and fences only earlier trackers of its name.
	// A name needs a cell of level 3.
	Name string
	// History is what really happened, by the daemon's own record or its runtime's. It has the changes
	// of every sandbox that is running, from the Start, Adopt or Wake of its present run or earlier,
	// and of every one whose stop Record has not confirmed, each sandbox's in the order in which they
	// happened. Those that were saved are not saved again. A running sandbox that the journal knows may be left out.
	History []Change
	// Lease is the most that a customer overpays if the host is destroyed. Zero is 30 s.
	Lease time.Duration
	// Alive, if given, is asked before each renew, so that a sandbox is not renewed between its
	// death and the daemon's report of it. It may wait for a lock that callers of Record hold.
	Alive func(Name) bool
	Log   *slog.Logger
}

// Tracker owns the events of a journal's sandboxes. It renews those that run, gives every event
// the lease and the size, and saves the changes in order through any outage.
// Its methods may be called concurrently.
type Tracker struct {
	driver *tracker.Tracker
}

// Track gives the journal the history, and returns once that is saved. running names every sandbox that runs now.
// Those are renewed, and Track fails if one is known neither to the history nor to the journal. Any other sandbox that has no
// stop is taken to have ended, and is charged up to its last renew, or until its machine went down.
//
// Track fences any earlier Tracker of the same name, whose Record then returns an error with the code TrackerFenced.
//
// A tracker needs a cell of level 2. Below that it saves nothing and keeps its changes queued. It logs why, and a
// call whose ctx ends meanwhile returns an error with the code Level.
func Track(ctx context.Context, journal Recorder, running []Name, o TrackOptions) (*Tracker, error) {
	for i := range o.History { // before an earlier tracker is fenced
		if err := o.History[i].CheckKept(); err != nil {
			return nil, err
		}
	}
	driver, err := tracker.New(ctx, journal, tracker.Options{Name: o.Name, Lease: o.Lease, Log: o.Log, Paced: true})
	if err != nil {
		return nil, err
	}
	if err = driver.AddHistory(ctx, bySandbox(o.History)); err == nil {
		err = driver.Vouch(running)
	}
	if err == nil {
		go driver.KeepAsking(o.Alive)
		err = driver.Start(ctx, true)
	}
	if err != nil {
		driver.Fence()
		return nil, err
	}
	return &Tracker{driver: driver}, nil
}

// bySandbox puts each sandbox's changes together, so that a tracker still remembers one when it meets the next.
func bySandbox(history []Change) []Change {
	return slices.SortedStableFunc(slices.Values(history), func(a, b Change) int {
		return cmp.Or(cmp.Compare(a.Tenant, b.Tenant), cmp.Compare(a.Sandbox, b.Sandbox))
	})
}

// Record saves a change. Give each sandbox's changes in order, as soon as they have happened.
//
// An error with the code Invalid, TooLarge, IDConflict or Taken is a refusal, and changes nothing. If ctx ends
// first, the change stays in the queue and is saved when the journal can, so there is no need to give it again.
// One that grows too old for the journal in the queue still takes effect, and is an error only if its meters could not be told from a retry.
func (t *Tracker) Record(ctx context.Context, c Change) error {
	if c.Step == Resize {
		t.driver.AwaitStop(ctx, c.Name)
	}
	err := t.driver.Record(ctx, c)
	if refusals, refused := errors.AsType[tracker.Refusals](err); refused {
		return refusals[0].Err
	}
	return err
}

// Close saves what is queued, unless ctx ends first, and stops renewing. Sandboxes are left
// running, for the next Track to take up. The journal stays open.
func (t *Tracker) Close(ctx context.Context) error { return t.driver.Close(ctx) }
