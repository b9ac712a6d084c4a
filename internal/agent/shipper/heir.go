package shipper

import (
	"fmt"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// A copy takes over its original's sandboxes once no other epoch of its host is in the minimum. Only a welcome says so.
// So while there are such sandboxes, it asks for one when the minimum has shrunk, and now and then in case it missed that.
const leastHeirWait, longestHeirWait = 2 * time.Second, 5 * time.Minute

var errMayInherit = fmt.Errorf("this copy's original may have left its sandboxes behind: %w", ErrReconnect)

// heir is that wait.
type heir struct {
	waits   bool
	doubts  bool // the journal marks some stops meanwhile, which is less urgent
	since   time.Duration
	minimum uint32 // its size at the last standing
	shrank  bool
}

func (s *Shipper) inherit(down *wire.Down, now time.Duration) {
	disposable := func(p journal.Past) bool { return p.Enrolment.Ack.Landed }
	if s.own.AcksLanded() || slices.ContainsFunc(s.own.State().Past, disposable) {
		s.heir = heir{}
		return // an original that was dropped has left the minimum, and may still be running
	}
	alone := len(down.Welcome.Stranded)+len(down.Welcome.Others) == 0
	if alone && s.owner && s.j == s.own && !s.findings.unconfirmed {
		s.own.Inherit()
	}
	open := s.own.State().Seal == nil
	s.heir = heir{waits: open && s.own.HasUnclaimed(), doubts: open && s.own.MayHaveOriginal(), since: now, minimum: down.Hosts}
}

// hear takes a standing, and ends the connection if a welcome is due.
func (h *heir) hear(down *wire.Down, now time.Duration) error {
	h.shrank, h.minimum = h.shrank || down.Hosts < h.minimum, down.Hosts
	if waited := now - h.since; h.waits && h.shrank && waited >= leastHeirWait || (h.waits || h.doubts) && waited >= longestHeirWait {
		return errMayInherit
	}
	return nil
}
