package shipper

import (
	"errors"
	"fmt"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/format/wire"
)

var errPrecedents = errors.New("a copy has landed events that a wrong clock stamped, and their times must be read")

// checkPrecedents returns errPrecedents if the next attempt must read how a copy has shifted the journal's events.
func (s *Shipper) checkPrecedents(w *wire.Welcome) (err error) {
	r := &s.recalling
	if r.precedentsRead || s.j != s.own || s.own.State().Next != nil {
		r.precedentsRead = false
		return nil
	}
	var landed []journal.Stretch
	for _, at := range w.Findings.GetStretches() {
		landed = append(landed, journal.Stretch{
			Epoch: event.Epoch(at.Epoch), After: event.Seq(at.After), Through: event.Seq(at.Through), LandedAfter: event.Seq(at.LandedAfter),
		})
	}
	if r.precedents, err = s.own.SeekPrecedents(landed); r.precedents == nil {
		return err
	}
	r.request = &wire.ReadRequest{Version: wire.ReadVersion, Host: s.own.State().Host, Compare: true, From: int64(r.precedents.From)}
	return errPrecedents
}

// readPrecedents is Compare for that reading. If the cell will not give them, the journal makes its own guess.
func (s *Shipper) readPrecedents(frame *wire.ReadFrame) error {
	r := &s.recalling
	switch code := cell.Code(frame.ErrorCode); {
	case code == cell.Unavailable:
		return fmt.Errorf("reading a copy's times from the cell's log: %s", frame.ErrorMessage)
	case code == "" && frame.Life == s.life && r.read(frame, r.precedents) == nil && !frame.Done && !r.precedents.Complete():
		return nil
	}
	r.precedentsRead = true
	return fmt.Errorf("a copy's times have been read from the log: %w", ErrReconnect)
}
