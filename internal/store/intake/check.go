package intake

import (
	"errors"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/checked"
)

// Checker does the part of checking one producer's messages that needs no shared state, which is
// all the work done per event. It is safe for concurrent use, but Check takes messages only in their order.
type Checker struct {
	batches checked.Checker
	// Reserve, if set, is the store's. One batch must not overrun a small store, so a block
	// that is large beside the reserve is split, and lands a part at a time.
	Reserve int64
	// Retain, if set, is the store's. A block that spans more time than that is split too, so that its first
	// events can land without the events that are past the horizon.
	Retain time.Duration
}

// NewChecker returns the checker for a session that was welcomed as p.
func NewChecker(p event.Producer, window time.Duration) Checker {
	return Checker{batches: checked.NewChecker(p, window)}
}

// Resume prepares for the messages of a session whose welcome is being sent. It may be called off the loop.
func (c Checker) Resume(s *Session) { c.batches.Resume(s.generation) }

// Message is a message from a host that has been through Check.
type Message struct {
	report  *wire.Report
	running *wire.Running
	grants  *wire.GrantChange
	seen    uint64
	batch   *checked.Batch
	parts   []*checked.Batch // in place of batch, if it was split
	err     error
}

// Check decodes a message that follows the welcome, and takes it over.
func (c Checker) Check(up *wire.Up) Message {
	m := checkHead(up)
	if m.err == nil && up.Batch != nil {
		m.batch, m.parts, m.err = c.batches.Receive(up.Batch, c.limits())
	}
	return m
}

// CheckSmall is Check for a caller that cannot wait. If it returns false, the message needs Check.
// Otherwise call Pass once the message is known to be the next.
func (c Checker) CheckSmall(up *wire.Up) (m Message, ok bool) {
	if m = checkHead(up); m.err != nil || up.Batch == nil {
		return m, true
	}
	m.batch = c.batches.ReceiveSmall(up.Batch, c.limits())
	return m, m.batch != nil
}

// Pass follows CheckSmall.
func (c Checker) Pass(m Message) {
	if m.batch != nil {
		c.batches.Pass(m.batch)
	}
}

func (c Checker) limits() checked.Limits {
	return checked.Limits{Load: lastPart(c.Reserve) / 2, Span: c.Retain}
}

// checkHead checks all of a message but its batch.
func checkHead(up *wire.Up) Message {
	m := Message{report: up.Report, running: up.Running, grants: up.Grants, seen: up.Seen, err: checkGrantChange(up.Grants)}
	if up.Hello != nil {
		m.err = errors.New("a second hello")
	}
	return m
}
