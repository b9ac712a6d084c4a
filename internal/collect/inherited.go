package collect

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/host"
)

// Any book may be from a backup, so something else may have counted the CPU time that followed its last save.
//
//   - If that was a later process, its tracker has fenced the book's, unless the journal is new or restored too. See checkInherited.
//   - If it was the process that saved the book, its next meter began at the book's reading. That reading is a meter's id.
//     This process's first meter has the same id, and gives the time of the save as its IDSince. So the journal
//     refuses it if it has that id, or may have forgotten it.

// inherit prepares a book that has just been read.
func (b *Book) inherit(now Moment) {
	if b.Inherited.IsZero() {
		b.Inherited = b.Saved
	}
	if !b.Closed {
		b.idSince = b.Vouched.At                                              // and not Saved, since a process may save the book before it has counted
		if vouched := b.Vouched.Uptime; vouched.BootID == now.Uptime.BootID { // the wall clock may have been set since
			b.idSince = now.At.Add(vouched.Elapsed - now.Uptime.Elapsed)
		}
	}
	for _, s := range b.Sandboxes {
		s.idSince = b.idSince
	}
	b.Closed = false
}

// checkInherited comes before a process's first report. Unless the agent's last tracker is one of the book's,
// the counters start from their present readings.
func (s *sender) checkInherited(ctx context.Context) error {
	var tokens []string
	var saved time.Time
	s.Update(func(b *Book) {
		if b.hasCounters() {
			tokens, saved = b.Tokens, b.Inherited
		}
	})
	if saved.IsZero() || slices.Contains(tokens, s.token) {
		return nil
	}
	for _, token := range tokens {
		var standing struct {
			Latest bool `json:"latest"`
		}
		path := s.pathOf(token, "") + "&ran_at=" + event.TimeOf(saved).String()
		if err := s.ask(ctx, http.MethodGet, path, nil, &standing); err != nil || standing.Latest {
			return err
		}
	}
	s.Update(func(b *Book) {
		for key, sandbox := range b.Sandboxes {
			if amount := sandbox.dropMetersAfter(saved) + sandbox.Counter - sandbox.Metered; amount > 0 {
				b.CountFrom(sandbox, sandbox.Counter)
				b.LeaveOut(sandbox.Name.Tenant+"/"+sandbox.Name.Sandbox, "amount", amount, "state_saved", saved)
			}
			if sandbox.Gone {
				b.Forget(key)
			}
		}
		b.Inherited = time.Time{}
	})
	return nil
}

func (b *Book) hasCounters() bool {
	for _, s := range b.Sandboxes {
		if s.Counter > 0 {
			return true
		}
	}
	return false
}

// dropMetersAfter takes unconfirmed meters out of the history, and returns their sum. Those from before the book was
// inherited can stay, since the journal refuses a meter that is as old as an id which it has forgotten.
func (s *Sandbox) dropMetersAfter(inherited time.Time) (sum int64) {
	kept := slices.DeleteFunc(s.History[s.Confirmed:], func(c host.Change) bool {
		if c.Step != host.Meter || !c.At.After(inherited) {
			return false
		}
		for _, amount := range c.Meters {
			sum += amount
		}
		return true
	})
	s.History = s.History[:s.Confirmed+len(kept)]
	return sum
}
