package shipper

import (
	"fmt"
	"time"

	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// A copy takes over its original's sandboxes once that has been adopted, retired or declared lost. Only a welcome says so.
// So while there are such sandboxes and other epochs, it asks for one when the minimum has shrunk, and now and then in case it missed that.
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
	w := down.Welcome
	if w.Heir && s.owner && s.j == s.own && !s.findings.unconfirmed {
		s.own.Inherit()
	}
	// A dropped original holds nothing that could end the wait. If it returns and leaves, the store ends this session.
	dropped := !w.Heir && len(w.Stranded)+len(w.Others) == 0
	open := s.own.State().Seal == nil && !dropped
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
