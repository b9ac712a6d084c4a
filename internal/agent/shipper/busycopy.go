package shipper

import (
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// copyReach is the last event that a copy will land under an epoch that the copy does not own, in one life of the cell.
type copyReach struct {
	epoch event.Epoch
	life  uint64
	seq   event.Seq
}

// limitBusyCopy holds a copy to the events that it had at its first welcome. A copy asks for an epoch of its own only once it has
// landed all that it may. If the cell lists the copy's present run, each welcome allows every event saved so far.
// A busy copy would then never catch up, and would hold the watermark for good.
func (s *Shipper) limitBusyCopy(w *wire.Welcome, landed event.Seq) {
	if s.j != s.own || w.Role != wire.Role_ROLE_COPY || s.own.State().Seal != nil {
		return
	}
	if epoch := s.own.State().Epoch; s.copyReach.epoch != epoch || s.copyReach.life != s.life {
		s.copyReach = copyReach{epoch, s.life, s.own.Saved().Seq}
	}
	s.limit.lower(max(s.copyReach.seq, landed), s.limit.why)
}
