package producer

import (
	"cmp"
	"errors"
	"fmt"
	"time"
)

// Ack says what must have happened to an event before its append returns.
type Ack string

// The modes of acknowledgement.
const (
	AckLocal  Ack = "local"  // it is synced to the host's own disk
	AckLanded Ack = "landed" // it has landed in the cell
)

// The defaults and limits of AckLanded.
const (
	DefaultAckTimeout = 5 * time.Second
	DefaultFenceAfter = 5 * time.Second
	MinFenceAfter     = time.Second
	MaxFenceAfter     = 24 * time.Hour
)

func (c *Config) completeAck() error {
	c.Ack = cmp.Or(c.Ack, AckLocal)
	c.AckTimeout = cmp.Or(c.AckTimeout, DefaultAckTimeout)
	if c.FenceAfter != 0 && c.Ack == AckLocal {
		return errors.New("FenceAfter needs AckLanded: the cell never drops a host that confirms events from its own disk")
	}
	c.FenceAfter = cmp.Or(c.FenceAfter, DefaultFenceAfter)
	switch {
	case c.Ack != AckLocal && c.Ack != AckLanded:
		return fmt.Errorf("the mode of acknowledgement must be %q or %q, not %q", AckLocal, AckLanded, c.Ack)
	case c.Ack == AckLanded && c.Grants:
		return errors.New("a host that acknowledges only landed events cannot use grants: it holds up no tenant for longer than its time to be fenced")
	case c.AckTimeout < 0:
		return errors.New("the time that an append waits to land must not be negative")
	case c.FenceAfter < MinFenceAfter || c.FenceAfter > MaxFenceAfter:
		return fmt.Errorf("the silence after which a host is dropped must be from %v to %v, not %v", MinFenceAfter, MaxFenceAfter, c.FenceAfter)
	}
	return nil
}
