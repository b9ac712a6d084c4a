// Package stall explains a cell's watermark: which producers hold it back, why, and what an operator can do.
//
// The leader makes a View for each question. Explaining changes nothing, and only Refusals has state.
//
// The invariants are:
//
//  1. Every producer in the minimum has exactly one cause. If several apply, the first in causeOf is named.
//  2. Every cause but the empty one has a remedy. No text from a host chooses the cause or the remedy.
//  3. A producer whose bound is old is never called healthy, even if the bound is rising.
//  4. The causes that outlast a leader, such as a fork or damage, are read from the ledger, so every leader names the same one.
package stall

import (
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/celltime"
	"github.com/larchpoint/plimsoll/internal/store/ledger"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// Leader is what a View asks of the leader's memory.
type Leader interface {
	// Connection describes the session that speaks for a producer. ok is false if the producer has no session that is heard.
	Connection(id event.Producer, now clock.Now) (c Connection, ok bool)
	// LastHeard is when any session of a producer last spoke in this term, by the cell clock, or Unset.
	LastHeard(id event.Producer) event.Time
	// AwaitsWelcome reports whether a hello from a host has yet to be answered.
	AwaitsWelcome(host string) bool
	// HearsAgent reports whether a host's own agent, and not an adopter, has a session that is heard or awaits its welcome.
	HearsAgent(host string, now clock.Now) bool
	// Readers describes the registered readers.
	Readers() []cell.ReaderStatus
}

// View is the leader's state at one moment. It must not be kept while that state changes.
type View struct {
	Leader Leader
	// Applied is the ledger as of the last applied entry.
	Applied *ledger.Ledger
	// Published is the highest watermark that an earlier life of the cell showed to readers.
	Published event.Time
	Now       clock.Now
	CellClock event.Time
	// Clocks says how well the replicas' clocks agree with CellClock.
	Clocks celltime.Verdict
	// Uncommitted is the age of the oldest proposed entry that has yet to commit, or zero if there is none.
	Uncommitted time.Duration
	// LastCommit is how long the last committed entry took.
	LastCommit time.Duration
	// Rest is how much later than usual idle hosts send their bounds at present.
	Rest time.Duration
	// Refusals has the hosts that were lately turned away.
	Refusals Refusals
	// Replicas returns the addresses that remedies name.
	Replicas func() []string
	// Lapsed returns when a host's certificate expired, if the host is being turned away for that. It may be nil.
	Lapsed func(host string) (time.Time, bool)
}

// Connection is what the leader knows about a connected producer.
type Connection struct {
	// Applied is the producer's row in the applied ledger.
	Applied      *ledger.Producer
	AgentVersion string
	// Trouble and Detail are from the host's last report.
	Trouble wire.Trouble
	Detail  string
	// Since is when the host's report last changed in kind.
	Since event.Time
	// Unlanded counts the events that the host has saved and that have not landed.
	Unlanded uint64
	// Backlog is true if the host has reported a backlog, or backlog from it is queued.
	Backlog bool
	// Queued is true if batches from the host wait for an entry.
	Queued bool
	// BoundInFlight is true if an entry that has yet to commit raises the producer's bound.
	BoundInFlight bool
	// LacksRoom is true if the store is too full for the host's events.
	LacksRoom bool
	// PastHorizon is true if the host's next batch waits for the watermark to come nearer.
	PastHorizon bool
	// AwaitsBiller is true if the host's backlog waits until a biller at the cutoff has room for it.
	AwaitsBiller bool
	// AwaitsRetries is true if the host keeps its bound still for its callers' retries.
	AwaitsRetries bool
	// SlowLink is true if a message from the host was lately slow to arrive.
	SlowLink bool
	// ClockBehind is how far the host's clock is behind the cell clock, or zero.
	ClockBehind time.Duration
	// MaxSkew is how far the host lets its wall clock be wrong. ClockBehind is no more.
	MaxSkew time.Duration
	// Grace is how far the host keeps its bound behind its clock on purpose.
	Grace time.Duration
	// Excused is the longest rest that the host has been allowed since it was last heard.
	Excused time.Duration
	// RisenAt is the boot time at which a higher bound last landed, or zero if none has in this term.
	RisenAt time.Duration
}
