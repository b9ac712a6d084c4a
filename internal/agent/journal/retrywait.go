package journal

import (
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

const (
	// RetryWait is the usual Options.RetryWait.
	RetryWait = 3 * time.Second
	// At most one wait begins in this long, so that a crash loop cannot freeze the cell.
	retryWaitEvery = time.Minute
)

// retryWait keeps the floor still after a start, or the first refusal for want of room. Callers have
// events that they could not save, and a retry can keep its time only until the floor catches up.
type retryWait struct {
	began  event.Time    // the last wait, of any process; it is kept in the mark
	until  time.Duration // on the boot-time clock
	wanted bool
	own    bool // this process began the last wait
}

// awaitingRetries reports whether the floor must stay, and begins a wait that is wanted and allowed.
func (j *Journal) awaitingRetries(now clock.Now) bool {
	w := &j.retries
	if w.wanted && j.opt.RetryWait > 0 {
		t := j.Time(now)
		if t.Sub(w.began).Abs() >= retryWaitEvery {
			w.began, w.own = t, true
		}
		if t >= w.began { // a restart within a wait gets the rest of it
			w.until = now.Boot + j.opt.RetryWait - t.Sub(w.began)
		}
	}
	w.wanted = false
	return j.AwaitsRetries(now)
}

// AwaitsRetries reports whether a wait for callers' retries is under way.
func (j *Journal) AwaitsRetries(now clock.Now) bool {
	return now.Boot < j.retries.until && j.state.Seal == nil
}

// NoteOpened takes the time at which Open returned. Nobody could retry before that, so a wait that
// Open began is counted from here. It must come before any other call.
func (j *Journal) NoteOpened(now clock.Now) {
	if w := &j.retries; w.own {
		w.began, w.until = j.Time(now), now.Boot+j.opt.RetryWait
	}
}

// refuseAsFull records why appends are refused, until there may be room.
func (j *Journal) refuseAsFull(refusal error) {
	j.retries.wanted = j.retries.wanted || j.full == nil
	j.full, j.attendance.unbroken = refusal, false
}
