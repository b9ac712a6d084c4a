package host

import "github.com/larchpoint/plimsoll/internal/agent/producer"

// Ack says what must have happened to an event before Append returns.
type Ack = producer.Ack

const (
	// AckLocal returns once the event is synced to the host's own disk. Time alone never removes such a host from its cell.
	AckLocal = producer.AckLocal
	// AckLanded returns once the event has landed in the cell, which may then drop the host if it falls silent. It needs a cell of level 2.
	AckLanded = producer.AckLanded
)
