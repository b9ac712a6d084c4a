// Package chore lets the parts of a replica do periodic disk work without a goroutine or a clock of their own.
package chore

import (
	"errors"
	"log/slog"
	"time"

	"github.com/larchpoint/plimsoll/internal/store/datadir"
	"github.com/larchpoint/plimsoll/internal/store/seglog"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// Timer is the boot time at which something is next due. The zero Timer is due at once.
type Timer time.Duration

// After returns a Timer that is due after a wait.
func After(now clock.Now, wait time.Duration) Timer { return Timer(now.Boot + wait) }

// Due reports whether t has passed. If it has, Due sets t to come again after every.
func (t *Timer) Due(now clock.Now, every time.Duration) bool {
	if now.Boot < time.Duration(*t) {
		return false
	}
	*t = After(now, every)
	return true
}

// Loop is a replica's loop.
type Loop interface {
	// Now is the time of the loop's present input.
	Now() clock.Now
	// Start has run called off the loop, and then done called on the loop with the result. Jobs may overlap, and end in any order.
	Start(run func() error, done func(error))
	// Fail stops the replica.
	Fail(err error)
}

// Runner starts chores. A chore is a job of which only one runs at a time.
type Runner struct {
	Loop
	Log *slog.Logger
}

// Run starts a job, and keeps busy true until the job has ended. If the job finds that the log has failed, the replica stops.
func (r Runner) Run(busy *bool, run func() error, done func(error)) {
	*busy = true
	r.Start(run, func(err error) {
		*busy = false
		if errors.Is(err, seglog.ErrFailed) {
			r.Fail(err)
		}
		done(err)
	})
}

// Warn logs an error, unless it is nil or says only that the disk is full. A full disk is reported by the replica's own writes.
func (r Runner) Warn(what string, err error) {
	if err != nil && !datadir.IsFull(err) {
		r.Log.Warn(what, "error", err)
	}
}
