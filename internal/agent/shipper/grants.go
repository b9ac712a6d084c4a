package shipper

import (
	"errors"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/agent/journal/grants"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

var errUngranted = errors.New("an event has no grant, and this journal cannot ask for one")

// welcomeGrants takes the store's list. Only the owner can change it, so any other journal ships no
// further than the list allows.
func (s *Shipper) welcomeGrants(w *wire.Welcome, landed event.Seq) error {
	stored := grants.StoredOf(w.Grants)
	if s.owner {
		s.own.GrantTable().Welcome(stored, event.Time(w.Published), s.own.Assigned())
		s.limit.lower(s.own.Liftable(landed), journal.ErrUnliftable)
		return nil
	}
	last, err := s.j.Ungranted(landed, stored)
	if last < s.j.Saved().Seq {
		s.limit.lower(last, errUngranted)
	}
	return err
}

// grantChange returns the asks and releases that are due, or nil. A claim waits for an ask, so they
// wait for no beat and no pace.
func (s *Shipper) grantChange(now clock.Now) *wire.GrantChange {
	if s.state != shipping || !s.owner {
		return nil
	}
	s.own.TendGrants(s.bound, now)
	return s.own.GrantTable().NextChange()
}

// read returns the next events to send, which may be none while they wait for a grant or another journal.
func (s *Shipper) read(through event.Seq, now clock.Now) (journal.Batch, error) {
	if !s.owner {
		return s.j.Read(s.sent.Seq, through)
	}
	through, err := s.withhold(through)
	if err != nil || through == s.sent.Seq {
		return journal.Batch{End: s.sent}, err
	}
	return s.j.Shippable(s.sent, through, s.promised, now)
}

// byGrant reports whether the store may have to check a batch tenant by tenant.
func (s *Shipper) byGrant() bool { return !s.owner || !s.own.GrantTable().Plain() }
