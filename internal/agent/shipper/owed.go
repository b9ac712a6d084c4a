package shipper

import (
	"fmt"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// A read of a bad sector can take long, so the events that were left behind are tried ever less often.
const firstReread, lastReread = time.Second, 5 * time.Minute

// rereading is when those are next tried.
type rereading struct {
	events  map[event.Epoch]runs.Ranges
	at, gap time.Duration
}

// keepOwed has the journal keep the events of earlier epochs that the welcome says are missing, unless
// their loss has been declared.
func (s *Shipper) keepOwed(now clock.Now) {
	owed := map[event.Epoch]runs.Ranges{}
	for _, e := range s.findings.earlier {
		epoch, missing := event.Epoch(e.Epoch), runs.RangesOf(e.Missing)
		if len(s.kin.stranded) > 0 {
			owed[epoch] = missing
		}
	}
	s.own.KeepOwed(owed)
	s.rereading = rereading{events: map[event.Epoch]runs.Ranges{}, at: now.Boot + firstReread, gap: firstReread}
	for epoch, missing := range owed { // the welcome itself deals with those that can be read
		if view := s.own.ViewOf(epoch); view != nil && !view.CanReadAny(missing) {
			s.rereading.events[epoch] = missing
		}
	}
}

// reread ends the connection once some can be read again. The next welcome has a new epoch carry them.
func (s *Shipper) reread(now clock.Now) error {
	r := &s.rereading
	if len(r.events) == 0 || s.j != s.own || now.Boot < r.at {
		return nil
	}
	if len(s.kin.owing) == 0 { // a copy has landed them, or their loss has been declared
		r.events = nil
		s.own.KeepOwed(nil)
	}
	r.gap = min(r.gap+r.gap/4, lastReread)
	r.at = now.Boot + r.gap
	for _, past := range s.own.State().Past {
		if missing := r.events[past.Epoch]; len(missing) > 0 && s.own.View(past).CanReadAny(missing) {
			return fmt.Errorf("events of epoch %d can be read again: %w", past.Epoch, ErrReconnect)
		}
	}
	return nil
}
