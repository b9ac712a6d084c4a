package feed

import (
	"time"

	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// The leader already sends every byte to each follower. It sends away a reader that takes more
// than heavyBytes in heavySpan. One that finds no follower comes back, having lost a moment.
const heavyBytes, heavySpan = 64 << 20, 2 * time.Second

// meter counts what a stream sends.
type meter struct {
	since time.Time
	bytes int
}

// heavy counts a frame, and reports whether it ends a span of heavy reading.
func (m *meter) heavy(frame *wire.ReadFrame, now time.Time) bool {
	for _, logged := range frame.Entries {
		m.bytes += len(logged.Entry)
	}
	if now.Sub(m.since) < heavySpan {
		return false
	}
	sent := m.bytes
	*m = meter{since: now}
	return sent > heavyBytes
}

func (s *server) leadsOthers() bool {
	id, err := s.src.Identity()
	return err == nil && id.Leads && len(id.Replicas) > 1
}
